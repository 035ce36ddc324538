//! Foreign keys. Replicas accept writes without coordination, so none can be enforced.

use datafusion::sql::sqlparser::ast::{self, ColumnOption, TableConstraint};
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::parser::syntax::{self, TableName};

/// A `FOREIGN KEY ... NOT ENFORCED`.
pub struct ForeignKeyPlan {
    pub column_names: Vec<String>,
    pub referenced_table: TableName,
    /// Empty for the primary key.
    pub referenced_names: Vec<String>,
}

impl ForeignKeyPlan {
    /// Plans `key`, which is on the columns with `names`.
    pub(super) fn build(key: &ast::ForeignKeyConstraint, names: &[ast::Ident]) -> SqlResult<Self> {
        if key.characteristics.as_ref().and_then(|listed| listed.enforced) != Some(false) {
            let message = "a foreign key is not supported: replicas accept writes without \
                           coordination, so none can check that the referenced row exists";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_hint("Add NOT ENFORCED, or omit the constraint."));
        }
        let normalize_names =
            |names: &[ast::Ident]| names.iter().map(syntax::normalize_identifier).collect();
        Ok(Self {
            column_names: normalize_names(names),
            referenced_table: syntax::get_table_name(&key.foreign_table)?,
            referenced_names: normalize_names(&key.referred_columns),
        })
    }

    /// Returns the foreign keys among the options of `columns` and among `constraints`.
    pub(super) fn list_declared(
        columns: &[ast::ColumnDef],
        constraints: &[TableConstraint],
    ) -> SqlResult<Vec<Self>> {
        let mut keys = Vec::new();
        for column in columns {
            for option in &column.options {
                if let ColumnOption::ForeignKey(key) = &option.option {
                    keys.push(Self::build(key, std::slice::from_ref(&column.name))?);
                }
            }
        }
        for constraint in constraints {
            if let TableConstraint::ForeignKey(key) = constraint {
                keys.push(Self::build(key, &key.columns)?);
            }
        }
        Ok(keys)
    }
}
