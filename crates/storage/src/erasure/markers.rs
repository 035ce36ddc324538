//! The *markers* of the writes that an erasure removes although no deletion has seen them.
//!
//! A `DROP` or `TRUNCATE` on the other side of a network partition can have seen such a deletion, and
//! not the write. Its purge then discards the deletion, at some replicas before the erasure arrives.
//! Those could not tell that the others have erased the write. So commits before each erasure insert a
//! marker for it into an internal table, and in a discarded generation a marked write counts as erased.
//!
//! A marker has its generation and two hashes of the key. It follows the copy of its write, if that is a
//! conflict. The deletion has the key itself until the generation ends. The next erasure then
//! [sweeps](crate::conflicts::sweep) both the generation and its markers.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_catalog::build_internal_schema;
use rumordb_types::hash::invert_integer_hash;
use rumordb_types::{
    ColumnType, CommitId, Distribution, Mutation, MutationBody, Operation, SqlError, SqlResult,
    TableId, TableSchema, Value, VersionVector,
};

use super::{Deletions, ErasureScope};
use crate::conflicts::hash_distribution_key;
use crate::encoding::hash_to_integer;
use crate::keys::{BatchSizer, KeyBatch, MAX_KEY_BATCH_SIZE, OperationFilter, visit_operations};
use crate::operation::Key;
use crate::replica::{Replica, Table, is_internal_table};

pub(crate) const MARKER_TABLE_ID: TableId = TableId(6);
pub(crate) const REPLICATED_MARKER_TABLE_ID: TableId = TableId(7);
/// The number of markers in one commit. It keeps the commit out of the bulk lane.
const COMMIT_MARKER_COUNT: usize = 8192;

static MARKER_SCHEMAS: LazyLock<[Arc<TableSchema>; 2]> = LazyLock::new(|| {
    let columns = ["key", "generation", "write_hash"].map(|name| (name, ColumnType::BigInt));
    [
        (MARKER_TABLE_ID, "erased_writes", Distribution::Hash(vec![0])),
        (REPLICATED_MARKER_TABLE_ID, "erased_replicated_writes", Distribution::Replicated),
    ]
    .map(|(id, name, placement)| {
        build_internal_schema(id, name, &columns, vec![0, 1, 2], placement)
    })
});

/// Returns the schema that stores the markers of `table` in the partitions that store its rows.
fn get_marker_schema(table: &Table) -> &'static Arc<TableSchema> {
    &MARKER_SCHEMAS[usize::from(table.schema.distribution == Distribution::Replicated)]
}

/// Returns the marker of the writes of `commit` to `key`.
fn build_marker(table: &Table, key: &Key, commit: CommitId) -> Key {
    let key_hash = hash_distribution_key(&table.schema, key);
    let write_hash = hash_to_integer(&(table.schema.id, key, commit));
    let values = [invert_integer_hash(key_hash), table.schema.id.0 as i64, write_hash as i64];
    values.map(Value::Integer).to_vec()
}

/// Returns the generation of the write that `marker` marks.
fn parse_generation(marker: &Key) -> SqlResult<TableId> {
    match marker[..] {
        [_, Value::Integer(id), _] => Ok(TableId(id as u64)),
        _ => Err(SqlError::internal("a marker has no generation")),
    }
}

/// Passes the writes that insert `markers` into the table with `schema` to `commit_markers`.
fn insert_markers(
    schema: &Arc<TableSchema>,
    markers: impl IntoIterator<Item = Key>,
    mut commit_markers: impl FnMut(Mutation) -> SqlResult<()>,
) -> SqlResult<()> {
    let inserts = markers.into_iter().map(|row| Operation::Insert { row });
    inserts.chunks(COMMIT_MARKER_COUNT).into_iter().try_for_each(|inserts| {
        let body = MutationBody::Operations(inserts.collect());
        commit_markers(Mutation { schema: schema.clone(), body })
    })
}

impl Replica {
    /// Passes the writes that insert the missing markers for an erasure with the frontier `cut` to
    /// `commit_markers`.
    pub(crate) fn mark_unseen_writes(
        &self,
        cut: &VersionVector,
        mut commit_markers: impl FnMut(Mutation) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let catalog = self.build_catalog(cut);
        for schema in &*MARKER_SCHEMAS {
            let (stored, mut markers) = (self.find_internal_rows(schema.id, cut)?, BTreeSet::new());
            let mut flush_markers = |markers: &mut BTreeSet<Key>| -> SqlResult<()> {
                let markers = std::mem::take(markers).into_iter().collect_vec();
                let are_stored = match &stored {
                    Some(stored) => stored.contains_keys(&markers)?,
                    None => vec![false; markers.len()],
                };
                let missing = markers.into_iter().zip(are_stored).filter(|(_, stored)| !stored);
                insert_markers(schema, missing.map(|(marker, _)| marker), &mut commit_markers)
            };
            for (&id, table) in &self.tables {
                if get_marker_schema(table).id == schema.id
                    && !is_internal_table(id)
                    && catalog.find_drop(id).is_none()
                    && table.has_deletions()?
                    && let Some(table) = self.find_readable_table(id, cut)?
                {
                    self.visit_markers(table, cut, |found| {
                        markers.extend(found);
                        match markers.len() < COMMIT_MARKER_COUNT {
                            true => Ok(()),
                            false => flush_markers(&mut markers),
                        }
                    })?;
                }
            }
            flush_markers(&mut markers)?;
        }
        Ok(())
    }

    /// Passes the markers that `table` needs at `cut` to `visit_batch`, some repeatedly. It skips the keys
    /// without an operation since the last erasure that had markers.
    fn visit_markers(
        &self,
        mut table: Cow<Table>,
        cut: &VersionVector,
        mut visit_batch: impl FnMut(Vec<Key>) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let (id, mut sizer) = (table.schema.id, BatchSizer::default());
        let erasures = self.erasures.list_erasures(cut).filter(|erasure| erasure.has_markers());
        let previous = erasures.max_by_key(|erasure| erasure.timestamp);
        let marked = previous.map(|erasure| self.limit_to_removal(id, &erasure.frontier));
        let (marked, frontier) = (marked.unwrap_or_default(), self.limit_to_removal(id, cut));
        table.to_mut().erasure_scope = Some(Arc::new(ErasureScope::from_cut(&frontier)));
        let is_selected = |key: &Key| {
            self.partition.hash_range.contains(&hash_distribution_key(&table.schema, key))
        };
        for segment in table.segments.iter().filter(|segment| segment.has_operations()) {
            let (commits, flags) = (&segment.commits, &segment.flags);
            if commits.get_summary().is_covered_by(&marked) {
                continue;
            }
            let rows = (&*flags.replayed | &*flags.pending) & commits.find_rows_outside(&marked)?;
            for rows in &rows.iter().chunks(MAX_KEY_BATCH_SIZE) {
                let keys = segment.read_keys(&rows.collect_vec())?.into_iter().dedup();
                sizer.process_keys(&table.schema, keys.filter(is_selected), |batch| {
                    visit_batch(list_markers(&table, batch, &frontier)?)
                })?;
            }
        }
        Ok(())
    }

    /// Returns the rows of each segment of `table` that the markers in `cut` erase. `seen_by_drop` is the
    /// result of [`crate::Catalog::find_drop`] at `cut`.
    pub(crate) fn find_marked_operations(
        &self,
        table: &Table,
        seen_by_drop: Option<&VersionVector>,
        cut: &VersionVector,
    ) -> SqlResult<Vec<RoaringBitmap>> {
        let (schema, segments) = (get_marker_schema(table), &table.segments);
        let mut marked_rows = vec![RoaringBitmap::new(); segments.len()];
        let seen = seen_by_drop.filter(|_| !is_internal_table(table.schema.id));
        let Some((seen, stored)) =
            seen.and_then(|seen| Some((seen, self.find_stored_rows(schema.id, cut)?)))
        else {
            return Ok(marked_rows);
        };
        for (segment, marked) in segments.iter().zip(&mut marked_rows) {
            if !segment.has_operations() {
                continue;
            }
            let commits = &segment.commits;
            let writes = commits.find_rows_outside(seen)? - commits.find_deletions()?;
            for rows in &writes.iter().chunks(MAX_KEY_BATCH_SIZE) {
                let rows = rows.collect_vec();
                let writes =
                    segment.read_keys(&rows)?.into_iter().zip(segment.read_provenances(&rows)?);
                let markers = writes.map(|(key, write)| build_marker(table, &key, write.commit.id));
                let are_stored = stored.contains_keys(&markers.collect_vec())?;
                marked.extend(
                    are_stored.into_iter().positions(|stored| stored).map(|index| rows[index]),
                );
            }
        }
        Ok(marked_rows)
    }

    /// Fails if the replica has discarded markers that `table` may have at `cut` (I6).
    pub(crate) fn check_markers(&self, table: &Table, cut: &VersionVector) -> SqlResult<()> {
        self.find_internal_rows(get_marker_schema(table).id, cut).map(drop)
    }

    /// Returns the generations that have ended in `cut` and have markers, and the tables of those markers.
    pub(crate) fn list_obsolete_markers(
        &self,
        cut: &VersionVector,
    ) -> SqlResult<BTreeSet<TableId>> {
        let (catalog, mut ids) = (LazyCell::new(|| self.build_catalog(cut)), BTreeSet::new());
        for schema in &*MARKER_SCHEMAS {
            let Some(stored) = self.find_stored_rows(schema.id, cut) else { continue };
            stored.visit_keys(|marker| {
                let generation = parse_generation(&marker)?;
                if catalog.find_drop(generation).is_some() {
                    ids.extend([generation, schema.id]);
                }
                Ok(())
            })?;
        }
        Ok(ids)
    }

    /// Passes the writes that repeat the markers which must outlast a sweep of `generations` at `cut` to
    /// `commit_markers`. A marker follows its write, so the sweep of a generation discards that.
    pub(crate) fn copy_markers(
        &self,
        cut: &VersionVector,
        generations: &BTreeSet<TableId>,
        mut commit_markers: impl FnMut(Mutation) -> SqlResult<()>,
    ) -> SqlResult<()> {
        for schema in MARKER_SCHEMAS.iter().filter(|schema| generations.contains(&schema.id)) {
            let Some(stored) = self.find_internal_rows(schema.id, cut)? else { continue };
            let mut markers = BTreeSet::new();
            stored.visit_keys(|marker| {
                if !generations.contains(&parse_generation(&marker)?) {
                    markers.insert(marker);
                }
                match markers.len() < COMMIT_MARKER_COUNT {
                    true => Ok(()),
                    false => {
                        insert_markers(schema, std::mem::take(&mut markers), &mut commit_markers)
                    }
                }
            })?;
            insert_markers(schema, markers, &mut commit_markers)?;
        }
        Ok(())
    }
}

/// Returns the markers of the writes in `frontier` to the keys of `batch` that precede a deletion in the
/// scope of `table`, and that none has seen.
fn list_markers(table: &Table, batch: &KeyBatch, frontier: &VersionVector) -> SqlResult<Vec<Key>> {
    let batch = &Deletions::select_deleted_keys(table, batch)?;
    let (deletions, mut markers) = (Deletions::load(table, batch)?, Vec::new());
    let filter = OperationFilter { within: Some(frontier), ..Default::default() };
    visit_operations(table, batch, &filter, |chunk| {
        for found in chunk.operations {
            let (index, write, position) =
                (found.key_index, &found.run.first, found.get_position());
            let deletion = deletions.find_erasing_deletion(index, position, frontier);
            if write.action.is_erasable()
                && deletion.is_some_and(|commit| commit != write.commit.id)
                && !deletions.is_erased(index, write, position)
            {
                batch.charge_bytes(size_of::<(Key, [Value; 3])>())?;
                markers.push(build_marker(table, &batch.keys[index], write.commit.id));
            }
        }
        Ok(())
    })?;
    Ok(markers)
}
