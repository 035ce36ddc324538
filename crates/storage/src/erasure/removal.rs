//! The removal of erased operations from the files of a replica.
//!
//! An erasure is released like an expiry, once all cuts in use hold it. Maintenance then takes three
//! steps. After a restart it repeats them from the first.
//!
//! 1. Each table with a deletion or a marked write refuses the cuts that lack the erasure (I6), and replays the deleted
//!    keys, so that their summaries and conflict flags depend on no erased operation.
//! 2. Each segment with an erased operation, or with an outdated row of such a key, is rewritten.
//! 3. The erasure counts as finished, and a checkpoint removes the replaced files and the log, whose blocks are merged first.
//!
//! A deletion can have seen a void commit that the replica lacks. If that arrives after all, the replica
//! repeats all its erasures, as a new replica would.

use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_types::{CommitId, PartitionId, SqlResult, TableId, VersionVector};

use super::{ErasureScope, Erasures};
use crate::expiry::Release;
use crate::files::FileId;
use crate::keys::KeyBatch;
use crate::maintenance::BatchSize;
use crate::merge::Omission;
use crate::merge_policy::count_input_bytes;
use crate::replica::{Replica, Table};
use crate::state::State;
use crate::storage::Storage;

/// The rows that must leave one segment.
#[derive(Debug)]
pub(crate) struct Rewrite {
    partition: PartitionId,
    table: TableId,
    segment_id: u64,
    rows: RoaringBitmap,
}

impl Storage {
    /// Lets maintenance remove the operations of some erasures without the usual delay, and returns
    /// whether they have left all files. Each entry of `commits` is an erasure that all cuts in use hold.
    pub fn expedite_erasures(&self, commits: &VersionVector) -> SqlResult<bool> {
        let result = self.release_awaited_erasures(commits);
        let is_awaited = result == Ok(false);
        self.erasure_progress.set_poll_time(is_awaited.then(|| self.clock.get_unix_microseconds()));
        result
    }

    fn release_awaited_erasures(&self, commits: &VersionVector) -> SqlResult<bool> {
        let state = self.state.load();
        if let Some(error) = self.maintenance.try_lock().and_then(|idle| idle.get_failure()) {
            return Err(error);
        }
        let is_discarded = self.expedite_discards(commits);
        let is_finished = |replica: &Arc<Replica>| {
            replica.erasures.finished_commits.covers(commits) && !replica.has_outdated_erasures()
        };
        if !state.replicas.values().all(is_finished) {
            let now = self.clock.get_unix_microseconds();
            let release_time = now.wrapping_sub(self.options.discard_delay_microseconds);
            let commits = commits.iter().map(|(origin, sequence)| CommitId { origin, sequence });
            self.release_times
                .lock()
                .extend(commits.map(|commit| (commit, Release::new(release_time))));
            return Ok(false);
        }
        self.remove_erased_aggregates();
        // A log outlives its checkpoint while it holds a block of any table that is not yet merged.
        let Some(_exclusion) = self.checkpoint_lock.try_lock() else { return Ok(false) };
        let writer = self.writer.lock();
        let is_old_log = |file: &FileId| matches!(*file, FileId::Log(number) if number < writer.erasure_file_number);
        Ok(is_discarded
            && writer.manifest_file_number >= writer.erasure_file_number
            && !self.files.list_files()?.iter().any(is_old_log))
    }

    /// Returns whether each replica holds the erasures in `commits`, and all commits that they depend on.
    pub fn holds_erased_commits(&self, commits: &VersionVector) -> bool {
        let state = self.state.load();
        state.replicas.values().all(|replica| {
            let required = replica.erasures.join_dependencies(commits);
            replica.vector.covers(&state.seals.select_valid_commits(&required))
        })
    }

    /// Takes the first step for the erasures in `released`.
    pub(crate) fn start_erasures(&self, released: &VersionVector) -> SqlResult<()> {
        let state = self.state.load_full();
        for (&partition, replica) in &state.replicas {
            let Erasures { finished_commits, started_commits, .. } = &*replica.erasures;
            if started_commits.is_none() && replica.has_outdated_erasures() {
                self.change_erasures(partition, |erasures| {
                    (erasures.finished_commits, erasures.sealed_ends) = Default::default();
                });
                continue;
            }
            let previous = started_commits.as_ref().unwrap_or(finished_commits);
            let mut commits = previous.clone();
            for CommitId { origin, sequence } in replica.erasures.list_commits(released) {
                commits.advance_origin(origin, sequence);
            }
            // An operation or a marker that arrived after the rewrite would have no effect.
            let is_complete = |_: &Arc<ErasureScope>| {
                let required = replica.erasures.join_dependencies(&commits);
                replica.vector.covers(&state.seals.select_valid_commits(&required))
            };
            if commits != *previous
                && let Some(scope) = replica.erasures.build_scope(&commits).filter(is_complete)
            {
                for (&id, table) in &replica.tables {
                    if scope.has_deletions(table)?
                        || find_marked_rows(replica, table, &commits)?
                            .iter()
                            .any(|rows| !rows.is_empty())
                    {
                        let table = self.set_erasure_scope(partition, id, &commits, &scope)?;
                        table.visit_deleted_keys(|batch| self.replay_keys(partition, id, batch))?;
                    }
                }
                let sealed_origins = state.seals.iter().map(|(origin, _)| origin);
                let ends =
                    sealed_origins.map(|origin| (origin, replica.vector.get_sequence(origin)));
                self.change_erasures(partition, |erasures| {
                    erasures.started_commits = Some(commits);
                    erasures.sealed_ends = erasures.sealed_ends.iter().chain(ends).collect();
                });
            }
        }
        Ok(())
    }

    /// Performs a batch of `rewrites`, or plans further ones, or takes the third step. Returns false
    /// if there was nothing to do.
    pub(crate) fn continue_erasures(&self, rewrites: &mut Vec<Rewrite>) -> SqlResult<bool> {
        if !rewrites.is_empty() {
            return self.run_rewrite_batch(rewrites).map(|()| true);
        }
        let state = self.state.load_full();
        for (&partition, replica) in &state.replicas {
            let Some(commits) = &replica.erasures.started_commits else { continue };
            let tables = replica.tables.iter().filter(|(_, table)| table.erasure_scope.is_some());
            let is_resolving =
                |table: &Table| table.discarded.is_none() && table.has_pending_rows();
            if tables.clone().any(|(_, table)| is_resolving(table)) {
                continue;
            }
            for (&id, table) in tables {
                let planned = plan_rewrites(replica, table, commits)?;
                if planned.is_empty() {
                    self.change_table(&mut self.writer.lock(), partition, id, |table| {
                        (table.erasure_scope, table.versions) = Default::default();
                    });
                }
                rewrites.extend(planned);
            }
            if rewrites.is_empty() {
                let mut writer = self.writer.lock();
                writer.erasure_file_number = self.files.allocate_number();
                drop(writer);
                // Without a scope, nothing distinguishes the prefixes from before the erasure.
                self.files.commit_cache.prefixes.clear();
                self.change_erasures(partition, |erasures| {
                    (erasures.finished_commits, erasures.started_commits) = (commits.clone(), None);
                });
                self.writer.lock().merge_count += 1;
            }
            return Ok(true);
        }
        drop(state);
        self.merge_blocks_of_erased_logs()
    }

    /// Merges some blocks of the logs that precede the last erasure, which stay while they hold a block of any
    /// table. Returns false if there are none, or if the disk has no room for them.
    fn merge_blocks_of_erased_logs(&self) -> SqlResult<bool> {
        let (file_number, policy) =
            (self.writer.lock().erasure_file_number, self.build_merge_policy());
        let state = self.state.load_full();
        let choose_merge = |file_number| {
            state.list_tables().find_map(|(replica, table)| {
                let inputs = policy.choose_blocks_before(table, file_number)?;
                self.has_space_beside_commits(count_input_bytes(&inputs)).then(|| {
                    (replica.partition.id, table.schema.id, table.discarded.clone(), inputs)
                })
            })
        };
        let segments = state.list_tables().flat_map(|(_, table)| &table.segments);
        let oldest_log = segments.filter_map(|segment| segment.find_log_number()).min();
        // If all logs do not fit at once, the checkpoint that removes the oldest makes room for the next.
        let merge = oldest_log
            .filter(|&number| number < file_number)
            .and_then(|number| choose_merge(file_number).or_else(|| choose_merge(number + 1)));
        drop(state);
        let Some((partition, id, discarded, inputs)) = merge else { return Ok(false) };
        self.run_background_merge(partition, id, inputs, Omission::Commits(discarded.as_ref()))?;
        self.erasure_progress.add_step();
        Ok(true)
    }

    fn run_rewrite_batch(&self, rewrites: &mut Vec<Rewrite>) -> SqlResult<()> {
        let (mut batch_size, is_space_ample) =
            (BatchSize::default(), self.is_space_ample_for_erasures());
        while !batch_size.is_full()
            && let Some(Rewrite { partition, table, segment_id, mut rows }) = rewrites.pop()
        {
            let state = self.state.load_full();
            let stored = state.replicas.get(&partition).and_then(|found| found.tables.get(&table));
            // If a merge has replaced the segment, the next plan finds its rows again.
            if let Some(stored) = stored
                && let Some(index) = stored.segments.iter().position(|found| found.id == segment_id)
            {
                // The disk may have no room for a copy of the expired rows.
                if !is_space_ample && stored.is_reclaimable() {
                    rows |= stored.find_reclaimable_rows(index, || Ok(()))?;
                }
                let segment = stored.segments[index].clone();
                drop(state);
                batch_size.add_rewrite(segment.get_byte_count());
                self.rewrite_segment(partition, table, segment, &rows)?;
                self.erasure_progress.add_step();
            }
        }
        Ok(())
    }

    /// Makes the table `id` require the erasures in `commits`, and returns it.
    fn set_erasure_scope(
        &self,
        partition: PartitionId,
        id: TableId,
        commits: &VersionVector,
        scope: &Arc<ErasureScope>,
    ) -> SqlResult<Table> {
        let mut writer = self.writer.lock();
        let replica = self.get_replica(partition)?;
        // The earlier expiries determine which deletions erase anything.
        let mut expiry_cut = scope.within.clone();
        expiry_cut.join(&replica.tables[&id].expiries.commits);
        let mut table = replica.apply_expiries(&replica.tables[&id], &expiry_cut)?;
        table.reclamation.expiry_commits.join(&table.expiries.commits);
        table.reclamation.expiry_commits.join(commits);
        table.erasure_scope = Some(replica.limit_scope(scope.clone(), &table));
        self.change_table(&mut writer, partition, id, |stored| *stored = table.clone());
        Ok(table)
    }

    /// Resolves the deletions of the keys of `batch` again. They do not follow the summaries that
    /// already hold them, so that replays the keys.
    fn replay_keys(&self, partition: PartitionId, id: TableId, batch: &KeyBatch) -> SqlResult<()> {
        let (mut writer, mut addresses) = (self.writer.lock(), Vec::new());
        self.get_replica(partition)?.tables[&id].visit_deletions(batch, |found| {
            addresses.push(found.address);
            Ok(())
        })?;
        self.change_table(&mut writer, partition, id, |table| {
            for address in addresses {
                let flags = &mut Arc::make_mut(&mut table.segments[address.segment_index]).flags;
                Arc::make_mut(&mut flags.pending).insert(address.row_index);
            }
        });
        drop(writer);
        self.erasure_progress.add_step();
        self.resolve_pending_rows().map(drop)
    }

    fn change_erasures(&self, partition: PartitionId, change: impl FnOnce(&mut Erasures)) {
        let _writer = self.writer.lock();
        let mut state = State::clone(&self.state.load());
        if let Some(replica) = state.replicas.get_mut(&partition) {
            change(Arc::make_mut(&mut Arc::make_mut(replica).erasures));
        }
        self.state.store(Arc::new(state));
    }
}

/// Returns the writes in each segment of `table` that the erasures in `commits` have marked, if the
/// replica may have discarded the deletions that erase them.
fn find_marked_rows(
    replica: &Replica,
    table: &Table,
    commits: &VersionVector,
) -> SqlResult<Vec<RoaringBitmap>> {
    let Some(discarded) = &table.discarded else { return Ok(Vec::new()) };
    let cut = replica.erasures.join_dependencies(commits);
    replica.find_marked_operations(table, Some(discarded), &cut)
}

fn plan_rewrites(
    replica: &Replica,
    table: &Table,
    commits: &VersionVector,
) -> SqlResult<Vec<Rewrite>> {
    let (partition, mut removed_rows) = (replica.partition.id, table.find_deleted_operations()?);
    for (rows, marked) in removed_rows.iter_mut().zip(find_marked_rows(replica, table, commits)?) {
        *rows |= marked;
    }
    if table.discarded.is_some() {
        let segments = table.segments.iter().zip(&mut removed_rows);
        for (segment, rows) in segments.filter(|(segment, _)| !segment.has_operations()) {
            *rows = segment.list_all_rows();
        }
    }
    table.visit_deleted_keys(|batch| {
        for (segment, rows) in table.segments.iter().zip(&mut removed_rows) {
            if !segment.has_operations() {
                let key_rows = batch.find_rows(segment)?;
                let indices = key_rows.iter_range(0..segment.get_row_count());
                let indices = indices.map(|found| found.row_index);
                rows.extend(indices.filter(|&row_index| segment.flags.masked.contains(row_index)));
            }
        }
        Ok(())
    })?;
    let rewrites = table.segments.iter().zip(removed_rows).map(|(segment, rows)| Rewrite {
        partition,
        table: table.schema.id,
        segment_id: segment.id,
        rows,
    });
    Ok(rewrites.filter(|rewrite| !rewrite.rows.is_empty()).collect_vec())
}
