//! How a session learns that writes are missing: `rumordb.complete_until()`, `rumordb.max_staleness`,
//! and the notice of a commit.

use std::collections::BTreeMap;

use rumordb_replication::CutCompleteness;
use rumordb_types::{NodeId, SqlError, SqlResult, SqlState};

use super::Session;
use super::cut::ReadKind;
use crate::plan::query::BoundQuery;

#[derive(Default)]
pub(super) struct StalenessState {
    /// That of the transaction's cut, or else of an earlier transaction's.
    completeness: CutCompleteness,
    /// The outage of each node that the notice of a commit has last named.
    reported_outages: BTreeMap<NodeId, u64>,
}

impl Session {
    /// Returns the completeness of the transaction's cut, if it has one.
    pub(super) fn get_cut_completeness(&self) -> Option<CutCompleteness> {
        self.transaction.cut.as_ref().map(|_| self.staleness.completeness)
    }

    /// Records the `completeness` of the cut that the transaction is about to fix, unless it has one.
    pub(super) fn record_completeness(&mut self, completeness: CutCompleteness) {
        self.staleness.completeness = self.get_cut_completeness().unwrap_or(completeness);
    }

    /// Fixes the transaction's cut before `query` runs, because its plan depends on that cut.
    pub(super) async fn fix_query_cut(&mut self, query: &BoundQuery) -> SqlResult<()> {
        self.refuse_at_store("rumordb.complete_until()")?;
        let relations = [&query.stored_tables[..], &query.relations.views].concat();
        self.refresh_token(ReadKind::Scan, &relations).await?;
        let plan = self.choose_read_plan(ReadKind::Scan).await?;
        self.fix_unread_cut(plan);
        Ok(())
    }

    /// Fails with SQLSTATE 58R01 if the cut of a read exceeds `rumordb.max_staleness`. That is the
    /// transaction's cut, or else the one with `completeness`. `notices` name the missing regions.
    pub(super) fn check_staleness(
        &self,
        completeness: CutCompleteness,
        notices: &[String],
    ) -> SqlResult<()> {
        let Some(limit) = self.get_settings().get_max_staleness() else { return Ok(()) };
        let age = match self.get_cut_completeness().unwrap_or(completeness).compute_staleness() {
            Some(staleness) if staleness <= limit => return Ok(()),
            Some(staleness) => format!("the last {:.1} s", staleness.as_secs_f64()),
            None => "any age".to_owned(),
        };
        let causes: String = notices.iter().map(|notice| format!("; {notice}")).collect();
        let message = format!(
            "the cut may lack writes of {age}, and rumordb.max_staleness is {limit:?}{causes}"
        );
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message)
            .with_hint("SET rumordb.max_staleness = 0 to read without those writes."))
    }

    /// Records that a commit may precede its client's writes at `nodes`, and returns whether it needs a
    /// notice. A connection gets one for each outage of a node that is down.
    pub(super) fn record_unordered_nodes(&mut self, nodes: &[NodeId]) -> bool {
        let (view, reported) =
            (self.node.replication.get_view(), &mut self.staleness.reported_outages);
        let record_node = |&node: &NodeId| {
            view.find_outage_id(node).is_none_or(|id| reported.insert(node, id) != Some(id))
        };
        nodes.iter().map(record_node).filter(|&is_new| is_new).count() > 0
    }
}
