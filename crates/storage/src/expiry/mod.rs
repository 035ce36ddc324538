//! The expiry of rows by a time column.
//!
//! An expiry is a commit, so no replica consults a clock (I2). It names a bound and the commits that
//! it has seen. At a cut that holds it, no row with a time below the bound is visible.
//!
//! Its purge (`purging`) *erases* the operations of a key that the expiry has seen, if none in the purge's
//! frontier writes a time from the bound on (`rule`, `classification`). An expiry of an earlier version
//! of the rule is its own purge, and its frontier is what it has seen. Erased operations are in no replay, digest or export. Whether one is
//! erased depends on no other erased one, so replicas can remove them in any order and at any time
//! (`reclamation`), and still exchange ranges. `planning` decides when to commit an expiry, and `rows`
//! finds the affected rows of a segment. A change of the time column limits earlier bounds (`bounds`).

mod bounds;
mod classification;
mod planning;
mod purging;
mod reclamation;
mod rows;
mod rule;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use itertools::Itertools;
use rumordb_catalog::{build_entry_schema, parse_entry_row};
use rumordb_types::{
    ColumnDefinition, CommitId, HybridTimestamp, RetryReason, SqlError, SqlResult, SqlState,
    TableId, TableSchema, VersionVector,
};
use serde::{Deserialize, Deserializer, Serialize};

use crate::replica::{Replica, Table, visit_operations};
use crate::stored_segment::StoredSegment;

pub(crate) use classification::KeyExpiries;
pub use planning::{ExpiryRound, ExpirySummary, TimeProbe, TimeReport};
pub use purging::UnpurgedExpiries;
pub(crate) use reclamation::{Reclamation, Release, ReleaseTimes, SegmentChecks};
pub(crate) use rule::{ExpirySet, ExpiryState};

pub(crate) const EXPIRY_TABLE_ID: TableId = TableId(3);

static EXPIRY_SCHEMA: LazyLock<Arc<TableSchema>> =
    LazyLock::new(|| build_entry_schema(EXPIRY_TABLE_ID, "expiries"));

/// A row of the table of expiries.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ExpiryEntry {
    /// One generation of a table.
    table: TableId,
    column: ColumnDefinition,
    /// From the previous bound to the new one, in the unit of the column.
    times: Range<i64>,
    /// The time of the cluster, in microseconds since the Unix epoch.
    issue_time: i64,
    seen: VersionVector,
    /// The part of `seen` that was committed at least one retention period earlier.
    aged: VersionVector,
    /// The entries of release 0.1 end before this field.
    #[serde(deserialize_with = "deserialize_optional_rule")]
    rule: ExpiryRule,
}

/// The version of the rule of one expiry. A stored expiry keeps its effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum ExpiryRule {
    Version1,
    /// The expiry erases no deletion, because an erasure may depend on that.
    Version2,
    /// In addition, no insert that it has not seen yields to an expired row.
    Version3,
    /// The entry has no bound, and closes the expiries of other columns (`bounds`).
    ColumnChange,
    /// The expiry erases nothing. An insert follows it if its timestamp does.
    Version4,
    /// The entry repeats that of the commit `expiry`, which has version 4, and erases as version 3 does.
    /// Any operation in `frontier` can keep its key live.
    Purge {
        expiry: CommitId,
        frontier: VersionVector,
    },
}

/// An entry with the commit that inserted it.
#[derive(Debug)]
pub(crate) struct Expiry {
    commit: CommitId,
    timestamp: HybridTimestamp,
    entry: ExpiryEntry,
}

impl Replica {
    /// Parses the rows of `segments`, which belong to the table of expiries.
    pub fn extend_expiries(&mut self, segments: &[Arc<StoredSegment>]) -> SqlResult<()> {
        let expiries = Arc::make_mut(&mut self.expiries);
        visit_operations(segments, |provenance, row| {
            let (commit, timestamp) = (provenance.commit.id, provenance.commit.timestamp);
            let expiry = Expiry { commit, timestamp, entry: parse_entry_row(&row)? };
            expiries.entry(expiry.entry.table).or_default().push(Arc::new(expiry));
            Ok(())
        })
    }

    /// Returns the expiries of `table` in `cut`.
    pub fn list_expiries(&self, table: TableId, cut: &VersionVector) -> Vec<Arc<Expiry>> {
        let expiries = self.expiries.get(&table).into_iter().flatten();
        expiries.filter(|expiry| cut.contains_commit(expiry.commit)).cloned().collect_vec()
    }

    /// Iterates over the frontiers of the expiries in `cut`.
    pub fn list_expiry_frontiers(
        &self,
        cut: &VersionVector,
    ) -> impl Iterator<Item = &VersionVector> {
        let expiries = self.expiries.values().flatten();
        expiries
            .filter(|expiry| cut.contains_commit(expiry.commit))
            .map(|expiry| expiry.entry.get_frontier())
    }

    /// Returns `table` with what determines its rows at `cut`: the expiries, and if it has any, the
    /// erasures. An operation that one of those erases may have been what kept its key from expiring.
    pub fn add_expiries<'a>(&self, table: &'a Table, cut: &VersionVector) -> Cow<'a, Table> {
        let table = self.add_pending_expiries(table, cut);
        if table.expiries.is_empty() { table } else { self.add_erasures(table, cut) }
    }

    /// Returns `table` with the expiries in `cut`, which must hold those that it has already.
    fn add_pending_expiries<'a>(&self, table: &'a Table, cut: &VersionVector) -> Cow<'a, Table> {
        let expiries = self.list_expiries(table.schema.id, cut);
        match table.expiries.build_superset(expiries) {
            Some(expiries) => {
                Cow::Owned(Table { expiries, versions: Arc::default(), ..table.clone() })
            }
            None => Cow::Borrowed(table),
        }
    }

    /// Fails if `table` may lack operations because of an expiry outside `cut` (I6).
    pub fn check_expiries(&self, table: &Table, cut: &VersionVector) -> SqlResult<()> {
        let commits = table.reclamation.expiry_commits.iter();
        let mut commits = commits.map(|(origin, sequence)| CommitId { origin, sequence });
        let Some(commit) = commits.find(|&commit| !cut.contains_commit(commit)) else {
            return Ok(());
        };
        let message = format!(
            "rows of table \"{}\" were erased or expired in commit {commit} after the cut, and the \
             replica of partition {} has discarded them",
            table.schema.name, self.partition.id
        );
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message)
            .with_retry_reason(RetryReason::DiscardedRows))
    }
}

/// Decodes the last field of an entry, which is the first version if the entry lacks it.
fn deserialize_optional_rule<'a, D: Deserializer<'a>>(input: D) -> Result<ExpiryRule, D::Error> {
    Ok(ExpiryRule::deserialize(input).unwrap_or(ExpiryRule::Version1))
}
