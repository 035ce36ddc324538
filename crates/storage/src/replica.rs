//! The state of one replica. It is immutable: a writer changes a copy and publishes it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_catalog::{CATALOG_TABLE_ID, Catalog, CatalogRecord};
use rumordb_types::{
    OriginId, Partition, RetryReason, Seals, SqlError, SqlResult, SqlState, TableId, TableSchema,
    VersionVector,
};

use crate::conflicts::DELETION_TABLE_ID;
use crate::conflicts::archive::ARCHIVE_TABLE_ID;
use crate::erasure::{
    ERASURE_TABLE_ID, ErasureScope, Erasures, MARKER_TABLE_ID, REPLICATED_MARKER_TABLE_ID,
};
use crate::expiry::{EXPIRY_TABLE_ID, Expiry, ExpirySet, Reclamation};
use crate::operation::{Key, Provenance, Row};
use crate::stored_segment::StoredSegment;
use crate::versions::TableVersion;

#[derive(Clone, Debug)]
pub(crate) struct Replica {
    pub partition: Partition,
    pub vector: VersionVector,
    /// The origins of the large deltas that are being resolved, each with the sequence before them.
    pub unreported: BTreeMap<OriginId, u64>,
    pub tables: BTreeMap<TableId, Arc<Table>>,
    /// The parsed rows of the catalog table.
    pub catalog_records: imbl::Vector<CatalogRecord>,
    /// The catalog at `vector`.
    pub catalog: Arc<Catalog>,
    /// The parsed rows of the table of expiries, by the table that they concern.
    pub expiries: Arc<BTreeMap<TableId, Vec<Arc<Expiry>>>>,
    pub erasures: Arc<Erasures>,
    /// Makes concurrent summaries wait for the digests that the first one computes.
    pub summary_lock: Arc<Mutex<()>>,
}

/// The rows of one table in one replica.
#[derive(Clone, Debug)]
pub(crate) struct Table {
    /// Has every column of every segment.
    pub schema: Arc<TableSchema>,
    /// In arrival order.
    pub segments: Vec<Arc<StoredSegment>>,
    /// Oldest first.
    pub versions: Arc<Vec<TableVersion>>,
    /// The keys whose pending operations wait for a replay by maintenance.
    pub deferred_keys: Arc<BTreeSet<Key>>,
    /// Whether release 0.1, which stored no summaries, has resolved some of the keys.
    pub has_unsummarized_keys: bool,
    /// Set once a dropped table can no longer be read: the commits whose rows may be gone.
    pub discarded: Option<VersionVector>,
    /// The expiries that the flags reflect. A reader's copy also has the pending ones of its cut.
    pub expiries: ExpirySet,
    /// The deletions of the erasures that are being removed. A reader's copy has those of all
    /// unfinished erasures in its cut.
    pub erasure_scope: Option<Arc<ErasureScope>>,
    pub reclamation: Reclamation,
}

impl Replica {
    pub fn new(partition: Partition) -> Self {
        Self {
            partition,
            vector: VersionVector::default(),
            unreported: BTreeMap::new(),
            tables: BTreeMap::new(),
            catalog_records: imbl::Vector::new(),
            catalog: Arc::default(),
            expiries: Arc::default(),
            erasures: Arc::default(),
            summary_lock: Arc::default(),
        }
    }

    /// Returns the vector that replication learns. It lacks a large delta until that is resolved,
    /// so that no query has to compute its rows.
    pub fn build_reported_vector(&self) -> VersionVector {
        let mut vector = self.vector.clone();
        for (&origin, &sequence) in &self.unreported {
            vector.remove_origin(origin);
            vector.advance_origin(origin, sequence);
        }
        vector
    }

    /// Fails unless the replica holds every commit of `cut` (I6).
    pub fn check_cut(&self, cut: &VersionVector) -> SqlResult<()> {
        let get_held = |origin| self.vector.get_sequence(origin);
        let Some((origin, sequence)) =
            cut.iter().find(|&(origin, needed)| get_held(origin) < needed)
        else {
            return Ok(());
        };
        let message = format!(
            "the replica of partition {} holds origin {origin} up to sequence {}, \
             but the cut needs {sequence}",
            self.partition.id,
            get_held(origin)
        );
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message))
    }

    /// Returns the table `id` if it has rows. Fails unless they can be read at `cut` (I6).
    pub fn find_readable_table(
        &self,
        id: TableId,
        cut: &VersionVector,
    ) -> SqlResult<Option<Cow<'_, Table>>> {
        self.check_cut(cut)?;
        let Some(table) = self.tables.get(&id) else { return Ok(None) };
        if table.discarded.is_some() {
            return Err(self.build_discarded_error(table));
        }
        self.check_expiries(table, cut).map(|()| Some(self.add_expiries(table, cut)))
    }

    pub fn build_discarded_error(&self, table: &Table) -> SqlError {
        let message = format!(
            "table \"{}\" was dropped or truncated after the cut, and the replica of partition {} \
             has discarded its rows",
            table.schema.name, self.partition.id
        );
        SqlError::new(SqlState::DATA_UNAVAILABLE, message)
            .with_retry_reason(RetryReason::DiscardedTable)
    }

    pub fn build_catalog(&self, cut: &VersionVector) -> Arc<Catalog> {
        let is_in_cut = |record: &&CatalogRecord| cut.contains_commit(record.provenance.commit.id);
        if cut.covers(self.catalog.get_version()) {
            return self.catalog.clone();
        }
        Arc::new(
            self.catalog
                .replay_records(self.catalog_records.iter().filter(is_in_cut), &Seals::default()),
        )
    }

    /// Parses the rows of the new `segments` of the table `id`, if it is an internal table of entries.
    pub fn parse_entries(&mut self, id: TableId, segments: &[Arc<StoredSegment>]) -> SqlResult<()> {
        match id {
            CATALOG_TABLE_ID => self.extend_catalog(segments),
            EXPIRY_TABLE_ID => self.extend_expiries(segments),
            ERASURE_TABLE_ID => Arc::make_mut(&mut self.erasures).add_segments(segments),
            _ => Ok(()),
        }
    }

    fn extend_catalog(&mut self, segments: &[Arc<StoredSegment>]) -> SqlResult<()> {
        let (known_count, records) = (self.catalog_records.len(), &mut self.catalog_records);
        visit_operations(segments, |provenance, row| {
            CatalogRecord::parse_row(provenance, &row).map(|record| records.push_back(record))
        })?;
        let appended =
            self.catalog.append_records(records.skip(known_count).iter(), &Seals::default());
        let replay = || self.catalog.replay_records(records.iter(), &Seals::default());
        self.catalog = Arc::new(appended.unwrap_or_else(replay));
        Ok(())
    }
}

impl Table {
    pub fn new(schema: Arc<TableSchema>) -> Self {
        let (segments, versions, deferred_keys, discarded, expiries, reclamation) =
            Default::default();
        Self {
            schema,
            segments,
            versions,
            deferred_keys,
            has_unsummarized_keys: false,
            discarded,
            expiries,
            erasure_scope: None,
            reclamation,
        }
    }

    /// Returns whether each key has a stored summary, unless its only resolved operation is an
    /// insert or it has none. An expiry discards all summaries.
    pub fn has_all_summaries(&self) -> bool {
        !self.has_unsummarized_keys && self.expiries.is_empty()
    }

    pub fn has_pending_rows(&self) -> bool {
        self.segments.iter().any(|segment| !segment.flags.pending.is_empty())
    }

    /// Returns whether a segment from `first_segment` on has operations that the writer must resolve.
    pub fn needs_resolution(&self, first_segment: usize) -> bool {
        self.discarded.is_none()
            && self.segments[first_segment..].iter().any(|segment| segment.needs_resolution())
    }

    /// Removes the segments of resolved rows or summaries that have all been replaced.
    pub fn remove_obsolete_segments(&mut self) {
        self.segments.retain(|segment| segment.has_operations() || !segment.is_fully_masked());
    }

    /// Makes the table unreadable, and returns the commits whose rows may be gone.
    pub fn start_discarding(&mut self) -> &mut VersionVector {
        (self.versions, self.deferred_keys) = Default::default();
        self.discarded.get_or_insert_default()
    }

    /// Adds the columns of `schema` that the table lacks. Older rows have their missing values.
    pub fn merge_schema(&mut self, schema: &TableSchema) -> SqlResult<()> {
        let mut is_compatible = schema.primary_key == self.schema.primary_key;
        for (index, column) in schema.columns.iter().enumerate() {
            let known_index = self.schema.find_column_by_id(column.id);
            is_compatible &= known_index == Some(index) || !schema.primary_key.contains(&index);
            if let Some(known_index) = known_index {
                is_compatible &= self.schema.columns[known_index].column_type == column.column_type;
            } else {
                Arc::make_mut(&mut self.schema).columns.push(column.clone());
            }
        }
        is_compatible.then_some(()).ok_or_else(|| {
            SqlError::internal(format!("a write changes the key or a type of table {}", schema.id))
        })
    }

    pub fn count_current_rows(&self) -> u64 {
        self.segments.iter().map(|segment| segment.count_current_rows()).sum()
    }
}

/// Returns whether storage itself defines the table `id`, and no user.
pub fn is_internal_table(id: TableId) -> bool {
    [
        CATALOG_TABLE_ID,
        DELETION_TABLE_ID,
        EXPIRY_TABLE_ID,
        ERASURE_TABLE_ID,
        ARCHIVE_TABLE_ID,
        MARKER_TABLE_ID,
        REPLICATED_MARKER_TABLE_ID,
    ]
    .contains(&id)
}

/// Passes each operation of `segments`, which are small, to `visit_operation`.
pub(crate) fn visit_operations(
    segments: &[Arc<StoredSegment>],
    mut visit_operation: impl FnMut(Provenance, Row) -> SqlResult<()>,
) -> SqlResult<()> {
    for segment in segments.iter().filter(|segment| segment.has_operations()) {
        let row_indices = (0..segment.get_row_count()).collect_vec();
        let rows = segment.read_rows(&segment.schema, &row_indices)?;
        let mut operations = segment.commits.read_provenances(&row_indices)?.into_iter().zip(rows);
        operations.try_for_each(|(provenance, row)| visit_operation(provenance, row))?;
    }
    Ok(())
}
