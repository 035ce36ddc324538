//! Checkpoints, merges and the reclamation of space.
//!
//! A checkpoint gives every large segment in memory a file, replaces the manifest, and then removes
//! the files that it does not need: the logs before it and the inputs of merges. A merge changes no
//! content, so it need not be durable until then.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use parking_lot::MutexGuard;
use rumordb_types::{PartitionId, SqlError, SqlResult, SqlState, TableId, VersionVector};

use crate::digest::compute_segment_digest;
use crate::erasure::Rewrite;
use crate::expiry::SegmentChecks;
use crate::files::{Blob, FileId};
use crate::manifest::Manifest;
use crate::merge::{Destination, Merge, Omission};
use crate::merge_policy::{MergeInputs, MergePolicy, count_input_bytes};
use crate::replica::{Replica, Table};
use crate::resolution::is_damage;
use crate::state::State;
use crate::storage::{Storage, Writer};
use crate::stored_segment::StoredSegment;

/// The longest time for which a delta stays in the log, which bounds the time of a restart.
const CHECKPOINT_INTERVAL_MICROSECONDS: u64 = 30_000_000;
/// The shortest time between checkpoints that only release the inputs of merges.
const CLEANUP_INTERVAL_MICROSECONDS: u64 = 2_000_000;
/// The time for which a deferred key is left alone while late operations keep arriving.
const REPLAY_DELAY_MICROSECONDS: u64 = 1_000_000;
const RETRY_DELAY_MICROSECONDS: u64 = 5_000_000;
/// Each step of maintenance visits all tables, so it performs a batch of small rewrites. The batch
/// ends once its inputs have this size.
const BATCH_BYTE_COUNT: u64 = 1 << 20;
/// The size that a smaller rewrite counts as.
const MIN_REWRITE_BYTE_COUNT: u64 = 4096;

/// The total input size of the rewrites of one step.
#[derive(Default)]
pub(crate) struct BatchSize(u64);

impl BatchSize {
    pub fn add_rewrite(&mut self, byte_count: u64) {
        self.0 += byte_count.max(MIN_REWRITE_BYTE_COUNT);
    }

    pub fn is_full(&self) -> bool {
        self.0 >= BATCH_BYTE_COUNT
    }
}

/// The state of the thread that runs maintenance. Times are microseconds since the Unix epoch.
#[derive(Debug, Default)]
pub(crate) struct Maintenance {
    /// The end time and the error of the last task, if that has failed.
    failure: Option<(u64, SqlError)>,
    /// When each dropped table that is not yet discarded was first noticed.
    drop_times: HashMap<(PartitionId, TableId), u64>,
    segment_checks: SegmentChecks,
    /// The remaining work of the running erasures.
    rewrites: Vec<Rewrite>,
    /// The number of replays of deferred keys that later arrivals made useless, and the last's end.
    failed_replay_count: usize,
    failed_replay_time: u64,
}

impl Maintenance {
    pub fn get_failure(&self) -> Option<SqlError> {
        self.failure.as_ref().map(|(_, error)| error.clone())
    }
}

impl Storage {
    /// Performs one checkpoint or batch of merges, and returns false if none was due. After an error
    /// none is due for a few seconds.
    pub fn run_maintenance(&self) -> SqlResult<bool> {
        self.remove_erased_aggregates();
        self.check_derived_files();
        self.evict_derived_files();
        let mut maintenance = self.maintenance.lock();
        let now = self.clock.get_unix_microseconds();
        if maintenance
            .failure
            .as_ref()
            .is_some_and(|(time, _)| now.abs_diff(*time) < RETRY_DELAY_MICROSECONDS)
        {
            return Ok(false);
        }
        self.erasure_progress.set_step_start_time(Some(now));
        self.discard_dropped_tables(&mut maintenance, now);
        self.drop_obsolete_versions(now);
        self.close_salvaged_replicas();
        let result = self.run_next_task(&mut maintenance, now);
        self.erasure_progress.set_step_start_time(None);
        maintenance.failure =
            result.clone().err().map(|error| (self.clock.get_unix_microseconds(), error));
        result
    }

    /// Returns whether small segments arrive faster than they are merged, or a key awaits its replay.
    pub fn has_merge_backlog(&self) -> bool {
        let policy = self.build_merge_policy();
        self.state
            .load()
            .list_tables()
            .any(|(_, table)| policy.has_backlog(table) || !table.deferred_keys.is_empty())
    }

    /// Returns the number of tables, once for each replica, whose segments will be merged without a further write.
    pub fn count_pending_merges(&self) -> usize {
        let (state, policy) = (self.state.load_full(), self.build_merge_policy());
        state.list_tables().filter(|(_, table)| policy.has_pending_merge(table)).count()
    }

    /// Performs the merges that the tables of `partition` need and that cost little.
    pub(crate) fn run_foreground_merges(
        &self,
        writer: &mut Writer,
        partition: PartitionId,
    ) -> SqlResult<()> {
        loop {
            let replica = self.get_replica(partition)?;
            let policy = self.build_merge_policy();
            let mut tables = replica.tables.values();
            let Some((table, inputs)) =
                tables.find_map(|table| Some((table, policy.choose_foreground_merge(table)?)))
            else {
                return Ok(());
            };
            let omission = Omission::Commits(table.discarded.as_ref());
            let merge = Merge::write_outputs(inputs, omission, Destination::Memory, &self.files)?;
            self.change_table(writer, partition, table.schema.id, |table| {
                merge.install_outputs(table)
            });
        }
    }

    /// Writes a checkpoint if `is_due` holds once any other checkpoint has ended.
    pub(crate) fn write_checkpoint(&self, is_due: impl Fn(&Writer) -> bool) -> SqlResult<bool> {
        let _exclusion = self.checkpoint_lock.lock();
        let writer = self.writer.lock();
        if !is_due(&writer) {
            return Ok(false);
        }
        let result = self.replace_checkpoint(writer);
        let lacks_space = result.as_ref().is_err_and(|error| error.state == SqlState::DISK_FULL);
        self.lacks_checkpoint_space.store(lacks_space, Ordering::Relaxed);
        result.map(|()| true)
    }

    fn replace_checkpoint(&self, mut writer: MutexGuard<Writer>) -> SqlResult<()> {
        writer.log.close_file();
        let (state, file_number) = (self.state.load_full(), self.files.allocate_number());
        let (log_byte_count, merge_count) = (writer.log_byte_count, writer.merge_count);
        let first_retained_number = writer.merge_file_number.unwrap_or(file_number);
        drop(writer);

        let mut created_files = Vec::new();
        let moved = self.move_to_files(&state, &mut created_files).inspect_err(|_| {
            created_files.iter().for_each(|&file| self.files.remove_file(file));
        })?;
        let replicas = state.replicas.values().map(Arc::as_ref);
        let manifest = Manifest::describe_replicas(file_number, replicas, |segment| {
            moved.get(&segment.id).unwrap_or(segment).build_descriptor()
        });
        manifest.write_to(&self.files)?;

        let mut writer = self.writer.lock();
        self.install_locations(&mut writer, &moved);
        writer.log_byte_count -= log_byte_count;
        writer.merge_count -= merge_count;
        writer.manifest_file_number = file_number;
        writer.checkpoint_time = self.clock.get_unix_microseconds();
        drop(writer);

        // The earlier versions of tables read their files through open handles.
        let referenced_files = manifest.list_referenced_files();
        created_files.retain(|file| !referenced_files.contains(file));
        created_files.into_iter().for_each(|file| self.files.remove_file(file));
        let result = manifest.remove_obsolete_files(&self.files, first_retained_number);
        self.files.remove_orphaned_indexes();
        result
    }

    fn run_next_task(&self, maintenance: &mut Maintenance, now: u64) -> SqlResult<bool> {
        let is_checkpoint_due = |writer: &Writer| {
            let age = now.abs_diff(writer.checkpoint_time);
            writer.log_byte_count >= self.options.checkpoint_byte_count
                || (writer.log_byte_count > 0 && age >= CHECKPOINT_INTERVAL_MICROSECONDS)
                || (writer.merge_count > 0 && age >= CLEANUP_INTERVAL_MICROSECONDS)
        };
        match self.write_checkpoint(is_checkpoint_due) {
            Ok(false) => {}
            // The checkpoint may have no room for rows that are to be discarded.
            Err(_) if self.remove_discarded_segments(now)? => return Ok(true),
            result => return result,
        }
        let due_commits = self.take_due_commits(now);
        self.start_erasures(&due_commits)?;
        let has_applied_expiries = self.apply_released_expiries(&due_commits)?;
        maintenance.segment_checks.are_outdated |= has_applied_expiries || !due_commits.is_empty();
        match self.run_resolution(maintenance, now) {
            // The next expiry may already be due, and cause another resolution.
            Ok(true) if has_applied_expiries => {
                self.run_next_rewrite(maintenance, now).map(|_| true)
            }
            Ok(true) => Ok(true),
            Ok(false) => self.run_next_rewrite(maintenance, now),
            // A damaged table must not stop the merges of the others.
            Err(error) if is_damage(&error) && self.run_next_rewrite(maintenance, now)? => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Performs one step of an erasure or an expiry, or a batch of merges, and returns false if none
    /// was due. Erasures are first, because `VACUUM` waits for them and expiries never end.
    fn run_next_rewrite(&self, maintenance: &mut Maintenance, now: u64) -> SqlResult<bool> {
        let erasure_result = match self.has_merge_backlog() {
            true => Ok(false),
            false => self.continue_erasures(&mut maintenance.rewrites),
        };
        // An erasure that has failed may need the disk space of expired rows.
        if matches!(erasure_result, Ok(true))
            || self.reclaim_segment(&mut maintenance.segment_checks, erasure_result.is_ok())?
            || erasure_result?
        {
            return Ok(true);
        }
        let (state, policy) = (self.state.load_full(), self.build_merge_policy());
        let merges = state.list_tables().filter_map(|(replica, table)| {
            Some((replica.partition.id, table, policy.choose_background_merge(table, now)?))
        });
        let (mut batch, mut batch_size) = (Vec::new(), BatchSize::default());
        // The table with the most segments first, so that none starves.
        for (partition, table, inputs) in
            merges.sorted_by_key(|(_, table, _)| table.segments.len()).rev()
        {
            if let Some(inputs) = self.fit_merge_to_space(table, inputs) {
                batch_size.add_rewrite(count_input_bytes(&inputs));
                batch.push((partition, table.schema.id, table.discarded.clone(), inputs));
            }
            if batch_size.is_full() {
                break;
            }
        }
        if !batch.is_empty() {
            // The state keeps the files of all replaced segments open.
            drop(state);
            for (partition, id, discarded, inputs) in batch {
                let omission = Omission::Commits(discarded.as_ref());
                self.run_background_merge(partition, id, inputs, omission)?;
            }
            return Ok(true);
        }
        // Without this, the first digest after a load would have to read all rows.
        let mut segments = state.list_tables().flat_map(|(_, table)| &table.segments);
        let unhashed = segments.find(|segment| {
            segment.has_operations() && segment.digest.get().is_none() && policy.is_final(segment)
        });
        unhashed.map_or(Ok(false), |segment| compute_segment_digest(segment).map(|_| true))
    }

    /// Runs the merges that are due for discarded tables, and returns whether there were any.
    fn remove_discarded_segments(&self, now: u64) -> SqlResult<bool> {
        let (policy, mut has_merged) = (self.build_merge_policy(), false);
        let choose_merge = |(replica, table): (&Replica, &Table)| {
            let discarded = table.discarded.clone()?;
            Some((
                replica.partition.id,
                table.schema.id,
                policy.choose_background_merge(table, now)?,
                discarded,
            ))
        };
        while let Some((partition, id, inputs, discarded)) =
            self.state.load_full().list_tables().find_map(choose_merge)
        {
            self.run_background_merge(partition, id, inputs, Omission::Commits(Some(&discarded)))?;
            has_merged = true;
        }
        Ok(has_merged)
    }

    /// Resolves pending operations that no writer is resolving, and returns whether there were any.
    fn run_resolution(&self, maintenance: &mut Maintenance, now: u64) -> SqlResult<bool> {
        let state = self.state.load_full();
        let has_writer = state.replicas.values().any(|replica| !replica.unreported.is_empty());
        let has_deferred_keys =
            state.list_tables().any(|(_, table)| !table.deferred_keys.is_empty());
        drop(state);
        if !has_writer && self.resolve_pending_rows()? {
            return Ok(true);
        }
        let is_due = has_deferred_keys
            && now.abs_diff(maintenance.failed_replay_time) >= REPLAY_DELAY_MICROSECONDS;
        if is_due && !self.replay_deferred_key(maintenance.failed_replay_count)? {
            maintenance.failed_replay_count += 1;
            maintenance.failed_replay_time = self.clock.get_unix_microseconds();
        }
        Ok(is_due)
    }

    fn drop_obsolete_versions(&self, now: u64) {
        let (state, delay) = (self.state.load_full(), self.options.discard_delay_microseconds);
        for (replica, table) in state.list_tables() {
            if table.count_obsolete_versions(&state, delay, now) == 0 {
                continue;
            }
            let mut writer = self.writer.lock();
            self.change_table(&mut writer, replica.partition.id, table.schema.id, |table| {
                let count = table.count_obsolete_versions(&state, delay, now);
                Arc::make_mut(&mut table.versions).drain(..count);
            });
        }
    }

    pub(crate) fn run_background_merge(
        &self,
        partition: PartitionId,
        table: TableId,
        inputs: MergeInputs,
        omission: Omission,
    ) -> SqlResult<()> {
        self.writer.lock().merge_file_number = Some(self.files.allocate_number());
        let mut created_files = Vec::new();
        let destination = Destination::Files(&mut created_files);
        let mut merge = Merge::write_outputs(inputs, omission, destination, &self.files);
        // Other writers may have taken space meanwhile.
        if !created_files.is_empty() && !matches!(omission, Omission::Commits(Some(_))) {
            merge = merge.and_then(|merge| self.check_merge_space(0).map(|()| merge));
        }
        if merge.is_err() {
            created_files.into_iter().for_each(|file| self.files.remove_file(file));
        }
        let mut writer = self.writer.lock();
        writer.merge_file_number = None;
        let merge = merge?;
        self.change_table(&mut writer, partition, table, |table| merge.install_outputs(table));
        writer.merge_count += 1;
        Ok(())
    }

    /// Returns, by id, file-backed copies of the large segments of `state` that are in memory.
    fn move_to_files(
        &self,
        state: &State,
        created_files: &mut Vec<FileId>,
    ) -> SqlResult<HashMap<u64, StoredSegment>> {
        let mut moved = HashMap::new();
        for segment in state.list_tables().flat_map(|(_, table)| table.list_retained_segments()) {
            let Blob::Memory(bytes) = &segment.location else { continue };
            if moved.contains_key(&segment.id)
                || segment.log_copy.is_none() && !self.files.needs_file(segment.get_byte_count())
            {
                continue;
            }
            let mut descriptor = segment.build_descriptor();
            if let Some(location) = &segment.log_copy {
                descriptor.data = Blob::File(location.clone());
            } else {
                let id = FileId::Segment(self.files.allocate_number());
                created_files.push(id);
                let file = self.files.create_file(id)?;
                file.write_all_at(bytes, 0)?;
                descriptor.finish_file(id, &*file)?;
            }
            moved.insert(segment.id, StoredSegment::open(descriptor, &self.files)?);
        }
        self.files.sync_directory()?;
        Ok(moved)
    }

    /// Makes the segments that still exist read from the files of their copies in `moved`.
    fn install_locations(&self, writer: &mut Writer, moved: &HashMap<u64, StoredSegment>) {
        for (replica, table) in self.state.load_full().list_tables() {
            if !table.list_retained_segments().any(|segment| moved.contains_key(&segment.id)) {
                continue;
            }
            self.change_table(writer, replica.partition.id, table.schema.id, |table| {
                let versions = Arc::make_mut(&mut table.versions).iter_mut();
                for segment in
                    versions.flat_map(|version| &mut version.segments).chain(&mut table.segments)
                {
                    if let Some(copy) = moved.get(&segment.id) {
                        let StoredSegment { data, commits, location, .. } = copy.clone();
                        let rest = StoredSegment::clone(segment);
                        *segment = Arc::new(StoredSegment {
                            data,
                            commits,
                            location,
                            log_copy: None,
                            ..rest
                        });
                    }
                }
            });
        }
    }

    /// Returns the commits of the catalog, if a dropped table has rows.
    pub fn list_ddl_before_discard(&self) -> Option<VersionVector> {
        let state = self.state.load();
        let has_dropped_rows = state.list_tables().any(|(_, table)| {
            state.catalog.find_drop(table.schema.id).is_some_and(|seen| {
                !seen.is_empty()
                    && table.discarded.as_ref().is_none_or(|discarded| !discarded.covers(seen))
            })
        });
        has_dropped_rows.then(|| state.catalog.get_version().clone())
    }

    /// Sets the DDL that all cuts in use hold. From the first call on, only that or a full disk discards a table.
    pub fn set_confirmed_ddl(&self, commits: VersionVector) {
        let _writer = self.writer.lock();
        let confirmed_ddl = Some(Arc::new(commits));
        self.state.store(Arc::new(State { confirmed_ddl, ..State::clone(&self.state.load()) }));
    }

    /// Lets merges remove the rows that the purge of their generation, or the `DROP` of a temporary table, discards.
    fn discard_dropped_tables(&self, maintenance: &mut Maintenance, now: u64) {
        let state = self.state.load_full();
        // A replica with a full disk holds back the stable cut until the others have discarded the table.
        let cut = state.readable_cut.as_deref().or(state.stable_cut.as_deref());
        let (is_disk_full, delay) =
            (LazyCell::new(|| self.is_disk_full()), self.options.discard_delay_microseconds);
        let mut confirmed_catalogs = HashMap::new();
        for (replica, table) in state.list_tables() {
            let (partition, id) = (replica.partition.id, table.schema.id);
            // The catalog of a replica also has the void commits.
            let Some(seen) = state.catalog.find_drop(id) else { continue };
            // A generation that has only lost to a concurrent one has nothing to discard, and can still win.
            if seen.is_empty()
                || table.discarded.as_ref().is_some_and(|discarded| discarded.covers(seen))
            {
                continue;
            }
            let is_visible = replica.catalog.find_drop(id).is_some()
                && cut.is_none_or(|cut| cut.covers(&state.seals.select_valid_commits(seen)));
            if !is_visible && !*is_disk_full {
                continue;
            }
            let drop_time = maintenance.drop_times.entry((partition, id)).or_insert(now);
            let is_awaited = self.is_discard_awaited.load(Ordering::Relaxed);
            if now.abs_diff(*drop_time) < delay && !is_awaited {
                continue;
            }
            let seen = if *is_disk_full {
                state.find_committed_drop(id)
            } else {
                // A `DROP` that some partition lacks can still become void.
                let catalog = confirmed_catalogs.entry(partition).or_insert_with(|| {
                    let mut commits =
                        state.irrevocable_commits.as_deref().unwrap_or(&replica.vector).clone();
                    state.confirmed_ddl.iter().for_each(|confirmed| commits.meet(confirmed));
                    replica.build_catalog(&commits)
                });
                catalog.find_drop(id).cloned()
            };
            let Some(seen) = seen.filter(|seen| !seen.is_empty()) else {
                *drop_time = now.wrapping_sub(delay.saturating_sub(RETRY_DELAY_MICROSECONDS));
                continue;
            };
            maintenance.drop_times.remove(&(partition, id));
            self.change_table(&mut self.writer.lock(), partition, id, |table| {
                table.start_discarding().join(&seen);
            });
        }
    }

    /// Publishes a changed copy of a table. The writer's lock orders all changes of the state.
    pub(crate) fn change_table(
        &self,
        _writer: &mut Writer,
        partition: PartitionId,
        table: TableId,
        change: impl FnOnce(&mut Table),
    ) {
        let mut state = State::clone(&self.state.load());
        let replica: Option<&mut Replica> = state.replicas.get_mut(&partition).map(Arc::make_mut);
        if let Some(table) = replica.and_then(|replica| replica.tables.get_mut(&table)) {
            change(Arc::make_mut(table));
        }
        self.state.store(Arc::new(state));
    }

    pub(crate) fn build_merge_policy(&self) -> MergePolicy {
        MergePolicy { full_size: self.options.segment_row_count as u64 }
    }
}
