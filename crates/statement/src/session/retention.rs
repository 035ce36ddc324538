//! Sets the storage parameters of a table, which are those of its retention policy, and keeps the bounds
//! of its expiries right when the policy changes or the table is copied.

use std::sync::Arc;

use rumordb_catalog::{
    Catalog, CatalogTable, RetentionPeriod, RetentionPolicy, list_tables_with_new_policy,
};
use rumordb_sql::parse_text;
use rumordb_types::{ColumnType, Mutation, SqlError, SqlResult, SqlState, Value};

use super::Session;
use super::copy_races::CopyScope;
use super::rewrite::{build_outage_error, list_copy_steps};
use crate::parser::StorageParameters;
use crate::values::find_column_id;

const COLUMN_PARAMETER: &str = RetentionPolicy::COLUMN_PARAMETER;
const PERIOD_PARAMETER: &str = RetentionPolicy::PERIOD_PARAMETER;

impl Session {
    /// Changes the named `parameters` of `table`, and keeps the others.
    pub(super) fn set_storage_parameters(
        &mut self,
        table: &CatalogTable,
        parameters: &StorageParameters,
    ) -> SqlResult<()> {
        if parameters.is_empty() {
            return Ok(());
        }
        let (mut column, mut period) =
            table.retention.map(|policy| (policy.column, policy.period)).unzip();
        let find_id = |name| find_column_id(&table.schema, name);
        for (name, value) in parameters {
            match name.as_str() {
                COLUMN_PARAMETER => column = value.as_deref().map(find_id).transpose()?,
                PERIOD_PARAMETER => period = value.as_deref().map(parse_period).transpose()?,
                _ => return Err(SqlError::unsupported(format!("storage parameter \"{name}\""))),
            }
        }
        let policy = column.zip(period).map(|(column, period)| RetentionPolicy { column, period });
        if policy.is_none() && parameters.iter().any(|(_, value)| value.is_some()) {
            let message = format!("retention needs both {COLUMN_PARAMETER} and {PERIOD_PARAMETER}");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        self.change_catalog(|catalog| catalog.build_retention_mutation(table, policy))
    }

    /// Completes the `mutations` of the transaction with `catalog`: each of its `copies` keeps the bounds of
    /// its source, and a new policy of a `committed` table exempts later writes from those of other columns.
    pub(super) async fn add_retention_bounds(
        &mut self,
        [catalog, committed]: [&Catalog; 2],
        copies: &CopyScope,
        mutations: &mut Vec<Mutation>,
    ) -> SqlResult<()> {
        let mut changed_ids = list_tables_with_new_policy(mutations);
        if changed_ids.is_empty() && copies.rewritten_tables.is_empty() {
            return Ok(());
        }
        // The commit can give a new table another generation than the transaction has used.
        let final_catalog = committed.apply_transaction(&*mutations)?;
        let is_changed =
            |table: &&Arc<CatalogTable>| changed_ids.contains(&table.get_original_id());
        let altered = final_catalog.list_tables().filter(is_changed);
        changed_ids = Vec::from_iter(
            altered
                .filter(|table| committed.has_creation(table))
                .map(|table| table.get_original_id()),
        );
        let storage = self.node.replication.get_storage().clone();
        for rewritten in &copies.rewritten_tables {
            let Some(copy) = catalog.find_relation_by_privilege_id(rewritten.table.privilege_id)
            else {
                continue;
            };
            let Some(steps) =
                list_copy_steps(&copies.steps, rewritten.table.schema.id, copy.schema.id)
            else {
                continue;
            };
            let Some(table) = final_catalog.find_relation_by_privilege_id(copy.privilege_id) else {
                continue;
            };
            self.synchronize_catalog().await;
            let (source, seen) = (rewritten.table.schema.id, &self.token.vector);
            let bounds = storage.list_copied_bounds(source, &rewritten.read_cut, seen);
            for bound in bounds.ok_or_else(|| build_outage_error(rewritten.command))? {
                let column_id = steps.iter().fold(bound.column, |id, step| step.map_column(id));
                let index = table.schema.find_column_by_id(column_id);
                // No expiry can have seen the rows of this commit, so the expired ones would be conflicts.
                let has_rows = mutations.iter().any(|write| write.schema.id == table.schema.id);
                if bound.has_advanced() && (has_rows || index.is_none()) {
                    return Err(build_expiry_error(&table.name, rewritten.command));
                }
                let Some(column) = index.map(|index| &table.schema.columns[index]) else {
                    continue;
                };
                mutations.push(storage.build_copied_expiry(
                    &bound,
                    (table.schema.id, column),
                    seen,
                ));
                if table.retention.is_some_and(|policy| policy.column != column_id) {
                    changed_ids.push(table.get_original_id());
                }
            }
        }
        for table in final_catalog.list_tables() {
            if changed_ids.contains(&table.get_original_id()) && table.has_other_time_column() {
                let cut = self.node.replication.get_view().get_readable_cut().clone();
                self.join_token(&cut);
                mutations.extend(storage.build_column_change(table, &self.token.vector));
            }
        }
        Ok(())
    }
}

fn build_expiry_error(table_name: &str, command: &str) -> SqlError {
    let message = format!(
        "rows of table \"{table_name}\" have expired during {command}, which has changed nothing"
    );
    SqlError::new(SqlState::OBJECT_IN_USE, message).with_hint("Repeat the statement.")
}

fn parse_period(text: &str) -> SqlResult<RetentionPeriod> {
    let convert_interval = |value| match value {
        // As an interval a bare number is seconds, which deletes the rows of someone who means days.
        Value::Interval { months, days, nanoseconds } if text.trim().parse::<f64>().is_err() => {
            Some(RetentionPeriod {
                months: months.try_into().ok()?,
                days: days.try_into().ok()?,
                microseconds: (nanoseconds / 1000).try_into().ok()?,
            })
        }
        _ => None,
    };
    convert_interval(parse_text(ColumnType::Interval, text)?).ok_or_else(|| {
        let message = format!(
            "{PERIOD_PARAMETER} \"{text}\" must be a positive interval with a unit, such as '90 days'"
        );
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
    })
}
