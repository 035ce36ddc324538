//! Keeps the partial aggregates of views in files, which outlast a crash and an eviction from memory (I10).
//!
//! The file of a view is a version, a [`Header`], and one [`SavedPartial`] after another, each as a record with
//! a checksum. It is replaced periodically, so that its labels stay recent. A file needs no invalidation:
//! a partial aggregate names its segments by digest, its view has the columns that it reads, and its label is
//! corrected like one in memory. Storage removes the files of a partition at an erasure, and on a full disk.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::Executor;
use rumordb_segment::Segment;
use rumordb_storage::{AggregateFile, SnapshotPart, Storage};
use rumordb_types::{SqlError, SqlResult, VersionVector};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::PartialAggregates;
use super::cache::{MAX_VIEW_COUNT, RETENTION_PERIOD, ViewCache, ViewKey};
use super::partial::{Members, Partial};
use super::saved_partial::SavedPartial;
use super::view::{Purpose, View};
use crate::resources::reserve_memory;
use crate::saved_records::{read_record, write_record};
use crate::specification::ScanSpecification;

/// Raise it whenever a record changes. Another release may also compile a view to other groups.
const FORMAT_VERSION: (u32, &str) = (1, env!("CARGO_PKG_VERSION"));
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two writes of a view whose partial aggregates have only been corrected. A restart
/// corrects them for the changes of this period.
const SAVE_INTERVAL: Duration = Duration::from_secs(10);
/// The pause after a write, as a multiple of its duration. It limits the share of the disk that this task takes.
const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A view of fewer rows is built in a few milliseconds.
const MIN_SAVED_ROW_COUNT: usize = 1 << 19;

/// The views that have a file, by [`ViewKey::compute_hash`]. The first use reads the headers of an earlier process.
#[derive(Default)]
pub(super) struct SavedViews(OnceCell<Mutex<HashMap<u64, SavedView>>>);

#[derive(Clone)]
pub(super) struct SavedView {
    file: AggregateFile,
    /// The numbers of its slope files.
    slope_numbers: Vec<u64>,
    /// The size in memory of the view when it was written.
    byte_count: usize,
    /// The partial aggregates when this process last wrote the file, each with its label if the file has it.
    contents: Vec<(Weak<Members>, Option<VersionVector>)>,
    save_time: Option<Instant>,
    /// When the view was last in memory, or the node started.
    use_time: Instant,
}

#[derive(Serialize, Deserialize)]
struct Header {
    /// The result of [`AggregateFile::format_name`].
    file_name: String,
    specification: ScanSpecification,
    has_served: bool,
    needs_all_slopes: bool,
    byte_count: usize,
    slope_numbers: Vec<u64>,
}

impl SavedViews {
    /// Returns the entry of the view with `key`, if that has a file.
    pub async fn find_view(&self, key: &ViewKey, executor: &Arc<Executor>) -> Option<SavedView> {
        self.load_entries(executor)
            .await
            .lock()
            .get(&key.compute_hash())
            .filter(|one| one.file.exists())
            .cloned()
    }

    /// Returns the number of segments whose partial aggregates this process has written and still keeps.
    pub fn count_segments(&self) -> usize {
        let Some(entries) = self.0.get().map(Mutex::lock) else { return 0 };
        let contents =
            entries.values().filter(|one| one.file.exists()).flat_map(|one| &one.contents);
        let members = contents.filter_map(|(members, label)| label.as_ref().and(members.upgrade()));
        members.map(|members| members.segments.len()).sum()
    }

    async fn load_entries(&self, executor: &Arc<Executor>) -> &Mutex<HashMap<u64, SavedView>> {
        let read_all = || async {
            let executor = Arc::clone(executor);
            let entries = tokio::task::spawn_blocking(move || read_headers(&executor)).await;
            Mutex::new(entries.unwrap_or_default())
        };
        self.0.get_or_init(read_all).await
    }
}

/// Returns the entries of the stored files, and opens the views that have served queries. The
/// maintenance then restores those.
fn read_headers(executor: &Executor) -> HashMap<u64, SavedView> {
    let (cache, mut entries) = (executor.get_node_state::<ViewCache>(), HashMap::new());
    for file in executor.get_replication().get_storage().list_view_files() {
        let Ok((header, _)) = open_view_file(&file) else { continue };
        let Header { specification, has_served, slope_numbers, byte_count, .. } = header;
        let (partition, erasure_count) = (file.get_partition(), file.get_erasure_count());
        if has_served {
            cache.open_view(&specification, partition, erasure_count).record_hit(Purpose::Query);
        }
        let (contents, use_time) = (Vec::new(), Instant::now());
        entries.insert(
            ViewKey::new(&specification, partition, erasure_count).compute_hash(),
            SavedView { file, slope_numbers, byte_count, contents, save_time: None, use_time },
        );
    }
    entries
}

/// Returns the header of `file`, and a reader of the records after that.
fn open_view_file(file: &AggregateFile) -> SqlResult<(Header, impl std::io::Read + use<>)> {
    let mut input = file.open_reader(0)?;
    let version = read_record::<(u32, String)>(&mut input)?;
    if version.is_some_and(|(number, release)| (number, release.as_str()) == FORMAT_VERSION)
        && let Some(header) = read_record::<Header>(&mut input)?
        && header.file_name == file.format_name()
    {
        return Ok((header, input));
    }
    Err(SqlError::internal("a file of partial aggregates has another version or name"))
}

impl SavedView {
    /// Inserts the saved partial aggregates whose members are among `parts` into `view`, with their old labels.
    /// It omits the damaged ones. Fails only if the node lacks the memory now.
    pub fn load_partials(
        &self,
        view: &View,
        parts: &[SnapshotPart],
        executor: &Executor,
    ) -> SqlResult<()> {
        let _reservation = reserve_memory(
            executor.get_memory_pool(),
            "saved partial aggregates",
            self.byte_count,
        )?;
        let segments = parts.iter().map(|part| (part.segment.compute_digest(), &part.segment));
        let mut segments: HashMap<_, _> = segments.collect();
        let mut load_all = || -> SqlResult<()> {
            let (compiled, (header, mut input)) =
                (view.load_program()?, open_view_file(&self.file)?);
            let erasure_count = self.file.get_erasure_count();
            if ViewKey::new(&header.specification, self.file.get_partition(), erasure_count)
                != ViewKey::new(&view.specification, view.partition, view.erasure_count)
            {
                return Err(SqlError::internal(
                    "the file belongs to another view with the same hash",
                ));
            }
            if header.needs_all_slopes {
                view.require_all_slopes();
            }
            while let Some(saved) = read_record::<SavedPartial>(&mut input)? {
                match saved.decode_partial(&mut segments, &compiled, &self.file) {
                    Ok(partial) => partial.into_iter().for_each(|one| view.insert_partial(one)),
                    Err(error) => tracing::info!(%error, "cannot restore a partial aggregate"),
                }
                view.record_progress();
            }
            Ok(())
        };
        if let Err(error) = load_all() {
            tracing::info!(%error, "cannot restore all partial aggregates of a view");
        }
        Ok(())
    }

    /// Returns whether the file should be replaced by one with `partials`.
    fn is_outdated(&self, partials: &[Partial]) -> bool {
        let find_label = |partial: &Partial| {
            let is_same = |members: &Weak<_>| members.as_ptr() == Arc::as_ptr(&partial.members);
            self.contents.iter().find(|(members, _)| is_same(members)).map(|(_, label)| label)
        };
        let is_old = self.save_time.is_none_or(|time| time.elapsed() >= SAVE_INTERVAL);
        let has_changed = |partial: &Partial| match find_label(partial) {
            Some(label) => is_old && label.as_ref() != Some(&partial.label.cut.vector),
            None => is_old || count_member_rows(partial) >= MIN_SAVED_ROW_COUNT,
        };
        partials.iter().any(has_changed)
            || is_old && (partials.len() != self.contents.len() || !self.file.exists())
    }
}

/// Writes the files of the views and removes the obsolete ones, until `executor` is dropped.
pub(super) async fn save_periodically(weak_executor: Weak<Executor>) {
    loop {
        let Some(executor) = weak_executor.upgrade() else { return };
        let saved_views = executor.get_node_state::<SavedViews>();
        let entries = saved_views.load_entries(&executor).await;
        let views = executor.get_node_state::<ViewCache>().list_keyed_views();
        drop(executor);
        for (key, view) in views {
            // The file of a view that has yet to restore it stays as it is.
            let view = view.upgrade().filter(|view| view.is_restored());
            let Some((view, executor)) = view.zip(weak_executor.upgrade()) else { continue };
            let (partials, start_time) = (view.list_newest_partials(), Instant::now());
            let previous = entries.lock().get_mut(&key).map(|entry| {
                entry.use_time = start_time;
                entry.clone()
            });
            let is_forced = view.specification.partial_aggregates == PartialAggregates::Always;
            let min_row_count = if is_forced { 1 } else { MIN_SAVED_ROW_COUNT };
            if partials.iter().map(count_member_rows).sum::<usize>() < min_row_count {
                entries.lock().remove(&key);
            } else if previous.as_ref().is_none_or(|entry| entry.is_outdated(&partials)) {
                let storage = executor.get_replication().get_storage();
                let file = previous.as_ref().map_or_else(
                    || storage.open_view_file(view.partition, view.erasure_count, rand::random()),
                    |entry| entry.file.clone(),
                );
                let save = move || save_view(&view, &partials, file, previous, &executor);
                let Ok(entry) = tokio::task::spawn_blocking(save).await else { continue };
                entries.lock().insert(key, entry);
                tokio::time::sleep(MAX_PAUSE.min(PAUSE_FACTOR * start_time.elapsed())).await;
            }
        }
        let Some(executor) = weak_executor.upgrade() else { return };
        let kept_files = list_kept_files(&mut entries.lock());
        let remove_others = move || {
            let storage = executor.get_replication().get_storage();
            storage.retain_aggregate_files(|name| kept_files.contains(name));
        };
        let _ = tokio::task::spawn_blocking(remove_others).await;
        tokio::time::sleep(ROUND_INTERVAL).await;
    }
}

/// Removes the entries of the views that have left the memory long ago, and returns the files of the others.
fn list_kept_files(entries: &mut HashMap<u64, SavedView>) -> HashSet<String> {
    let use_times = entries.values().map(|entry| entry.use_time);
    let excess_time = use_times.sorted_unstable().rev().nth(MAX_VIEW_COUNT);
    entries.retain(|_, entry| {
        entry.use_time.elapsed() < RETENTION_PERIOD && Some(entry.use_time) > excess_time
    });
    let list_files = |SavedView { file, slope_numbers, .. }: &SavedView| {
        let slope_files = slope_numbers.iter().map(|&number| file.open_slopes(number));
        slope_files.chain([file.clone()]).map(|one| one.format_name()).collect_vec()
    };
    entries.values().flat_map(list_files).collect()
}

/// Replaces `file` by one with `partials`, and returns the entry that follows `previous`. After an error the
/// old file stays, and the next attempt is due only after [`SAVE_INTERVAL`].
fn save_view(
    view: &View,
    partials: &[Partial],
    file: AggregateFile,
    previous: Option<SavedView>,
    executor: &Executor,
) -> SavedView {
    let mut slope_numbers = previous.map(|entry| entry.slope_numbers).unwrap_or_default();
    let result = write_view_file(view, partials, &file, &mut slope_numbers, executor);
    let result =
        result.inspect_err(|error| tracing::debug!(%error, "cannot save partial aggregates"));
    let saved_indices = result.unwrap_or_default();
    let list_label = |(index, partial): (usize, &Partial)| {
        let label = saved_indices.contains(&index).then(|| partial.label.cut.vector.clone());
        (Arc::downgrade(&partial.members), label)
    };
    let contents = partials.iter().enumerate().map(list_label).collect();
    let (byte_count, use_time) = (view.measure_size(), Instant::now());
    SavedView { file, slope_numbers, byte_count, contents, save_time: Some(use_time), use_time }
}

/// Returns the indices of those of `partials` that it has written. Keeps the numbers of the slope files that
/// `file` or the memory refers to in `slope_numbers`.
fn write_view_file(
    view: &View,
    partials: &[Partial],
    file: &AggregateFile,
    slope_numbers: &mut Vec<u64>,
    executor: &Executor,
) -> SqlResult<Vec<usize>> {
    let (storage, byte_count) = (executor.get_replication().get_storage(), view.measure_size());
    // An unfinished erasure leaves its values in the segments, from whose dictionaries slopes take their keys.
    storage.check_aggregate_file(file)?;
    let _reservation =
        reserve_memory(executor.get_memory_pool(), "saved partial aggregates", 2 * byte_count)?;
    let stored = storage.list_scanned_segments(view.partition, &view.specification.table)?;
    let (compiled, mut records, mut new_numbers) = (view.load_program()?, Vec::new(), Vec::new());
    for (index, partial) in partials.iter().enumerate() {
        let Some(segments) = find_current_members(partial, &stored, view, storage) else {
            continue;
        };
        match SavedPartial::encode_partial(partial, &segments, &compiled, file, storage) {
            Ok(saved) => {
                new_numbers.extend(saved.slopes.map(|location| location.file_number));
                records.push((index, saved));
            }
            Err(error) => tracing::debug!(%error, "cannot save a partial aggregate"),
        }
    }
    drop(stored);
    *slope_numbers = slope_numbers.iter().chain(&new_numbers).copied().unique().collect();
    // A partial aggregate that is omitted may still read its slopes from a file.
    let tables = partials.iter().flat_map(|partial| &partial.slopes);
    let used_numbers = tables.filter_map(|table| table.find_file_number()).collect_vec();
    let header = Header {
        file_name: file.format_name(),
        specification: view.specification.clone(),
        has_served: view.get_usage().hit_time.is_some(),
        needs_all_slopes: view.needs_all_slopes(),
        byte_count,
        slope_numbers: new_numbers,
    };
    storage.write_aggregate_file(file, byte_count as u64, |output| {
        write_record(output, &FORMAT_VERSION)?;
        write_record(output, &header)?;
        records.iter().try_for_each(|(_, record)| write_record(output, record))
    })?;
    *slope_numbers = used_numbers;
    Ok(records.into_iter().map(|(index, _)| index).collect())
}

/// Returns the members of `partial`, unless it may have values that have left the replica, whose
/// segments are `stored`, or a dimension.
fn find_current_members(
    partial: &Partial,
    stored: &[Arc<Segment>],
    view: &View,
    storage: &Storage,
) -> Option<Vec<Arc<Segment>>> {
    let is_erased = |table| storage.may_have_erased_rows(table, &partial.label.cut.vector);
    if view.specification.list_lookups().any(|lookup| is_erased(lookup.dimension.table.id)) {
        return None;
    }
    let find_segment = |id| stored.iter().find(|segment| segment.get_id() == id).cloned();
    partial.members.list_ids().map(find_segment).collect()
}

fn count_member_rows(partial: &Partial) -> usize {
    let segments = partial.members.segments.iter().filter_map(|(_, segment)| segment.upgrade());
    segments.map(|segment| segment.get_row_count()).sum()
}
