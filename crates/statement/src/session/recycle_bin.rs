//! Lists `system.recycle_bin`, and executes `PURGE`.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::RetiredGeneration;
use rumordb_maintenance::{ForceReason, Urgency, purge_generations};
use rumordb_types::{SqlError, SqlResult, SqlState, Value};

use super::Session;
use crate::parser::syntax::TableName;
use crate::plan::build_undefined_table_error;
use crate::system::TableSizes;
use crate::values::Row;

/// The name that stands for all generations of the role in a `PURGE`.
const RECYCLE_BIN_NAME: &str = "system.recycle_bin";

impl Session {
    /// Returns the rows of `system.recycle_bin`. The sizes are NULL while a partition is unreachable.
    pub(super) async fn list_recycle_bin(&mut self) -> SqlResult<Vec<Row>> {
        self.refresh_catalog().await?;
        self.check_catalog_is_received()?;
        let sizes = TableSizes::fetch_sizes(&self.node.replication).await.ok();
        let build_row = |retired: Arc<RetiredGeneration>| {
            let size = sizes.as_ref().map(|sizes| sizes.get_size(retired.get_relation()));
            let counts = [size.map(|size| size.row_count), size.map(|size| size.byte_count)];
            let mut row = vec![
                Value::Text(retired.get_relation().name.clone()),
                Value::Text(retired.table_name.clone()),
                Value::Text(if retired.is_truncated { "TRUNCATE" } else { "DROP TABLE" }.into()),
                Value::Integer(retired.unix_microseconds as i64),
            ];
            row.extend(
                counts.map(|count| count.map_or(Value::Null, |count| Value::Integer(count as i64))),
            );
            row
        };
        Ok(self.list_own_generations().into_iter().map(build_row).collect())
    }

    /// Purges the generations with `names` now, also if a member does not confirm that.
    pub(super) async fn execute_purge(&mut self, names: &[TableName]) -> SqlResult<()> {
        self.check_transaction_is_writable("PURGE")?;
        if self.is_in_transaction_block() {
            let message = "PURGE cannot run inside a transaction block";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.refresh_recycle_bin().await?;
        let (catalog, mut generations) = (self.get_catalog(), Vec::new());
        for name in names.iter().map(TableName::to_string) {
            if name == RECYCLE_BIN_NAME {
                generations.extend(self.list_own_generations());
                continue;
            }
            let retired = catalog.find_retired_relation(&name).ok_or_else(|| {
                build_undefined_table_error(&name)
                    .with_hint("PURGE takes a recycled_name of system.recycle_bin, or that table.")
            })?;
            self.require_ownership(retired.get_relation())?;
            generations.push(retired.clone());
        }
        let generations = generations.into_iter().unique_by(|retired| retired.id).collect();
        self.purge_own_generations(generations, Urgency::Forced(ForceReason::Operator)).await
    }

    /// Purges the recycle bin of all roles for a `VACUUM`, unless a member does not confirm that.
    pub(super) async fn vacuum_recycle_bin(&mut self) -> SqlResult<()> {
        self.refresh_recycle_bin().await?;
        let result = self.purge_own_generations(self.list_own_generations(), Urgency::Due).await;
        if let Err(error) = result {
            let message = format!("the tables in system.recycle_bin stay: {}", error.message);
            self.add_warning(SqlState::WARNING, message);
        }
        Ok(())
    }

    /// Commits the earlier statements of the same message, which may have retired a generation, and
    /// updates the catalog. The session then pins no cut, which would block its own purge.
    async fn refresh_recycle_bin(&mut self) -> SqlResult<()> {
        self.commit_implicit_transaction().await?;
        self.refresh_catalog().await?;
        self.scope.cut_pin = None;
        Ok(())
    }

    async fn purge_own_generations(
        &mut self,
        generations: Vec<Arc<RetiredGeneration>>,
        urgency: Urgency,
    ) -> SqlResult<()> {
        let (token, result) = purge_generations(&self.node.maintenance, generations, urgency).await;
        if self.join_token(&token) {
            self.wait_for_ddl_visibility().await;
        }
        result
    }

    /// Returns the generations that the role may read, oldest first.
    fn list_own_generations(&self) -> Vec<Arc<RetiredGeneration>> {
        let catalog = self.get_catalog();
        let generations = catalog.list_retired_generations();
        let owned =
            generations.filter(|retired| self.require_ownership(retired.get_relation()).is_ok());
        owned.cloned().sorted_by_key(|retired| retired.cut.timestamp).collect()
    }
}
