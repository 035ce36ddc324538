//! Sets the storage parameters of a table, which are those of its retention policy.

use rumordb_catalog::{CatalogTable, RetentionPeriod, RetentionPolicy};
use rumordb_sql::parse_text;
use rumordb_types::{ColumnId, ColumnType, SqlError, SqlResult, SqlState, Value};

use super::Session;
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
        self.change_catalog(|catalog| catalog.build_retention_mutation(table, policy))?;
        policy.map_or(Ok(()), |policy| self.close_former_bounds(table, policy.column))
    }

    /// Exempts later writes to `table` from the bounds of columns other than `column_id`.
    fn close_former_bounds(&mut self, table: &CatalogTable, column_id: ColumnId) -> SqlResult<()> {
        let Some(index) = table.schema.find_column_by_id(column_id) else { return Ok(()) };
        let replication = &self.node.replication;
        let mut cut = (self.transaction.cut.clone())
            .unwrap_or_else(|| replication.get_view().get_readable_cut().clone());
        cut.join(&self.token);
        let (storage, column) = (replication.get_storage(), &table.schema.columns[index]);
        if let Some(mutation) = storage.build_column_change(table, column, &cut.vector) {
            self.transaction.writes.add_mutation(&self.node, mutation)?;
            self.join_token(&cut);
        }
        Ok(())
    }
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
