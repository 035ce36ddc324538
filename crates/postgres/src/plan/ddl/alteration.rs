//! Plans `ALTER TABLE`, `ALTER VIEW` and `COMMENT`.

use itertools::Itertools;
use rumordb_storage::ColumnSpecification;
use rumordb_types::{ColumnType, SqlError, SqlResult};

use super::{DdlPlan, table};
use crate::parser::syntax::{self, TableName};
use crate::parser::{AlterAction, AlterStatement, StorageParameters};

/// An [`AlterStatement`] without syntax trees.
pub struct AlterPlan {
    pub command: &'static str,
    pub name: TableName,
    pub if_exists: bool,
    pub is_view: Option<bool>,
    pub actions: Vec<ActionPlan>,
}

/// An [`AlterAction`] that is supported.
pub enum ActionPlan {
    Rename(String),
    SetSchema(String),
    SetOwner(String),
    SetParameters(StorageParameters),
    SetComment(Option<String>, Option<String>),
    AddColumn { column: ColumnSpecification, if_not_exists: bool },
    DropColumn { name: String, if_exists: bool, is_cascading: bool },
    RenameColumn(String, String),
    SetDefault(String, Option<String>),
    SetType(String, ColumnType),
}

impl DdlPlan {
    pub(in crate::plan) fn build_alter(statement: AlterStatement) -> SqlResult<Self> {
        let AlterStatement { command, name, if_exists, is_view, actions } = statement;
        let actions = order_actions(actions.into_iter().map(plan_action).try_collect()?);
        Ok(Self::Alter(AlterPlan {
            command,
            name: syntax::get_table_name(&name)?,
            if_exists,
            is_view,
            actions,
        }))
    }
}

/// Moves each drop before the action that it would undo, because PostgreSQL runs drops first.
fn order_actions(actions: Vec<ActionPlan>) -> Vec<ActionPlan> {
    use ActionPlan::{AddColumn, DropColumn, SetDefault};
    let mut ordered_actions = Vec::new();
    for action in actions {
        let undone_index = ordered_actions.iter().position(|earlier| match (earlier, &action) {
            (AddColumn { column, .. }, DropColumn { name, .. }) => column.name == *name,
            (SetDefault(column_name, Some(_)), SetDefault(name, None)) => column_name == name,
            _ => false,
        });
        if let (Some(index), DropColumn { name, .. }) = (undone_index, &action) {
            // These concern the dropped column, not the added one.
            let is_obsolete = |other: &mut _| matches!(other, SetDefault(column_name, None) if column_name == name);
            ordered_actions.extract_if(index.., is_obsolete).for_each(drop);
        }
        ordered_actions.insert(undone_index.unwrap_or(ordered_actions.len()), action);
    }
    ordered_actions
}

fn plan_action(action: AlterAction) -> SqlResult<ActionPlan> {
    Ok(match action {
        AlterAction::Rename(name) => ActionPlan::Rename(name),
        AlterAction::SetSchema(name) => ActionPlan::SetSchema(name),
        AlterAction::SetOwner(name) => ActionPlan::SetOwner(name),
        AlterAction::SetParameters(parameters) => ActionPlan::SetParameters(parameters),
        AlterAction::SetComment(column, text) => ActionPlan::SetComment(column, text),
        AlterAction::AddColumn { column, if_not_exists } => {
            ActionPlan::AddColumn { column: table::build_added_column(&column)?, if_not_exists }
        }
        AlterAction::DropColumn { name, if_exists, is_cascading } => {
            ActionPlan::DropColumn { name, if_exists, is_cascading }
        }
        AlterAction::RenameColumn(name, new_name) => ActionPlan::RenameColumn(name, new_name),
        AlterAction::SetDefault(name, default) => {
            ActionPlan::SetDefault(name, default.as_deref().map(table::format_default).transpose()?)
        }
        AlterAction::SetType(name, data_type) => {
            ActionPlan::SetType(name, table::convert_column_type(&data_type)?)
        }
        AlterAction::Unsupported(feature) => return Err(SqlError::unsupported(feature)),
    })
}
