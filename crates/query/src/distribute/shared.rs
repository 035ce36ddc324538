//! Stages with several consumers. Each task's output is read by the task with the same index in each
//! consumer, which prefers the same node, so sharing ships no rows.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_plan::Partitioning;
use datafusion::physical_plan::repartition::RepartitionExec;
use rumordb_execution::{Routing, StageIndex};

use super::Distributor;
use super::fragment::{Fragment, Location};
use super::lowering::list_columns;
use crate::shared_plan::SharedPlan;

impl Distributor<'_> {
    /// Returns a reader of the stage of `shared`. The first call for it adds that stage.
    pub(super) fn read_shared_plan(
        &mut self,
        shared: &SharedPlan,
        preferred_columns: &[usize],
    ) -> Result<Fragment> {
        if !self.shared_stages.contains_key(&shared.name) {
            let rows = self.distribute_node(&shared.plan, preferred_columns)?;
            let reader = self.store_rows(Fragment { estimate: shared.estimate.clone(), ..rows })?;
            self.shared_stages.insert(shared.name.clone(), (self.stages.len() - 1, reader));
        }
        Ok(self.shared_stages[&shared.name].1.clone())
    }

    pub(super) fn is_shared_stage(&self, stage: StageIndex) -> bool {
        self.shared_stages.values().any(|shared| shared.0 == stage)
    }

    /// Closes the stage of `rows`, and returns a reader with the same location and split.
    fn store_rows(&mut self, mut rows: Fragment) -> Result<Fragment> {
        // A consumer's list of partitions could grow, and its tasks would then have other indices.
        if matches!(rows.location, Location::Replicated | Location::Partitions(Some(_))) {
            rows = self.gather_on_coordinator(rows)?;
        }
        let (location, split) = (rows.location.clone(), rows.split.clone());
        let thread_count = self.choose_thread_count(rows.estimate.row_count, &location);
        let rows = rows.add_note("computed once for several readers");
        let mut reader = self.exchange_rows(rows, Routing::Gather, location, 1)?;
        self.stage_work[self.stages.len() - 1].transfer_cost = 0.0;
        if thread_count > 1 {
            let columns = list_columns(&reader.plan);
            let partitioning = match split.as_ref().filter(|split| split.is_split_among_threads) {
                Some(split) => {
                    let keys = split.key_columns.iter().map(|copies| columns[copies[0]].clone());
                    Partitioning::Hash(keys.collect(), thread_count)
                }
                None => Partitioning::RoundRobinBatch(thread_count),
            };
            reader.plan = Arc::new(RepartitionExec::try_new(reader.plan, partitioning)?);
        }
        Ok(Fragment { split, ..reader })
    }
}
