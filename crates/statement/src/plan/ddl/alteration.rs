//! Plans `ALTER TABLE`, `ALTER VIEW` and `COMMENT`.

use itertools::Itertools;
use rumordb_catalog::{ColumnSpecification, RelationKind};
use rumordb_types::{ColumnType, SqlError, SqlResult};

use super::{DdlPlan, ForeignKeyPlan, Redefinition, table};
use crate::id_generator::NEXT_ID_CALL;
use crate::parser::syntax::{self, TableName};
use crate::parser::{AlterAction, AlterStatement, StorageParameters};

/// An [`AlterStatement`] without syntax trees.
pub struct AlterPlan {
    pub command: &'static str,
    pub name: TableName,
    pub if_exists: bool,
    pub kind: Option<RelationKind>,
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
    Redefine(Redefinition),
    AddForeignKeys(Vec<ForeignKeyPlan>),
}

impl DdlPlan {
    pub(in crate::plan) fn build_alter(statement: AlterStatement) -> SqlResult<Self> {
        let AlterStatement { command, name, if_exists, kind, actions } = statement;
        let mut plans = Vec::new();
        for action in actions {
            if let AlterAction::AddColumn { column, .. } = &action {
                let keys = ForeignKeyPlan::list_declared(std::slice::from_ref(column), &[])?;
                plans.extend((!keys.is_empty()).then_some(ActionPlan::AddForeignKeys(keys)));
            }
            plans.push(plan_action(action)?);
        }
        let actions = order_actions(plans);
        Ok(Self::Alter(AlterPlan {
            command,
            name: syntax::get_table_name(&name)?,
            if_exists,
            kind,
            actions,
        }))
    }
}

/// The phases in which PostgreSQL runs the actions of one statement.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    Drop,
    Type,
    Addition,
    Default,
    Constraint,
    ForeignKey,
    Owner,
}

impl ActionPlan {
    fn find_column_name(&self) -> Option<&String> {
        match self {
            Self::AddColumn { column, .. } => Some(&column.name),
            Self::DropColumn { name, .. } | Self::SetDefault(name, _) | Self::SetType(name, _) => {
                Some(name)
            }
            _ => None,
        }
    }
}

/// Sorts `actions` by their passes, and keeps the written order within a pass.
///
/// The drop of a column that no other action names has the same result in any pass. It keeps its position
/// among the additions and parameters, which may replace it as the only column or as the retention column.
fn order_actions(actions: Vec<ActionPlan>) -> Vec<ActionPlan> {
    let action_counts = actions.iter().filter_map(ActionPlan::find_column_name).cloned().counts();
    let get_pass = |action: &ActionPlan| match action {
        ActionPlan::DropColumn { name, .. } if action_counts[name] > 1 => Pass::Drop,
        ActionPlan::SetDefault(_, None) => Pass::Drop,
        ActionPlan::SetType(..) => Pass::Type,
        ActionPlan::SetDefault(_, Some(_)) => Pass::Default,
        ActionPlan::Redefine(Redefinition::SetNullability(_, true)) => Pass::Drop,
        ActionPlan::Redefine(_) => Pass::Constraint,
        ActionPlan::AddForeignKeys(_) => Pass::ForeignKey,
        ActionPlan::SetOwner(_) => Pass::Owner,
        _ => Pass::Addition,
    };
    actions.into_iter().sorted_by_key(get_pass).collect()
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
            ActionPlan::SetType(name, rumordb_sql::convert_declared_type(&data_type)?)
        }
        AlterAction::AddIdentity(name) => {
            ActionPlan::SetDefault(name, Some(NEXT_ID_CALL.to_owned()))
        }
        AlterAction::AddPrimaryKey(names) => {
            ActionPlan::Redefine(Redefinition::AddPrimaryKey(names))
        }
        AlterAction::SetNullability(name, is_nullable) => {
            ActionPlan::Redefine(Redefinition::SetNullability(name, is_nullable))
        }
        AlterAction::AddForeignKey(key) => {
            ActionPlan::AddForeignKeys(vec![ForeignKeyPlan::build(&key, &key.columns)?])
        }
        AlterAction::Unsupported(feature) => return Err(SqlError::unsupported(feature)),
    })
}
