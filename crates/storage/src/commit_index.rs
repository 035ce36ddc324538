//! The map from the rows of a segment to the commits that wrote them.
//!
//! Consecutive rows of one commit and action form a run, so a block is one run. Runs are stored
//! in compressed pages, followed by a directory. The index and each page have a summary of their
//! commits, and only the first stays in memory: a cut that covers it needs no page.

use std::collections::{BTreeMap, HashSet};
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rumordb_filesystem::File;
use rumordb_types::commit_list::Interner;
use rumordb_types::error::build_corruption_error;
use rumordb_types::{
    CommitId, ConflictRule, Dependencies, HybridTimestamp, OriginId, Seals, SqlResult,
    VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::commit_cache::CommitCache;
use crate::conflicts::void_reads::list_seen_void_commits;
use crate::encoding::{
    compress_value, decompress_extended_value, decompress_value, verify_checksum,
};
use crate::files::{Blob, FileStore, convert_read_error};
use crate::operation::{Action, CommitHeader, Position, Provenance};

/// A page ends at this many runs, or at this size of their assignments.
const PAGE_RUN_COUNT: usize = 2048;
const PAGE_ASSIGNMENT_BYTE_COUNT: usize = 256 << 10;
const MIN_COPIED_RUN_COUNT: usize = PAGE_RUN_COUNT / 4;
const DESCRIPTION: &str = "the commit index of a segment";

/// Consecutive rows whose provenance differs only by consecutive ordinals.
#[derive(Clone, Debug)]
pub(crate) struct Run {
    pub rows: Range<u32>,
    /// The provenance of the first row.
    pub first: Provenance,
}

/// The bounds of a set of commits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommitSummary {
    /// Sorted by origin.
    pub sequences: Vec<(OriginId, RangeInclusive<u64>)>,
    pub min_timestamp: HybridTimestamp,
    pub max_timestamp: HybridTimestamp,
}

/// An entry of the directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub summary: CommitSummary,
    run_count: usize,
    pub rows: Range<u32>,
    bytes: Range<u64>,
}

/// What the manifest holds of an index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CommitIndexDescriptor {
    pub blob: Blob,
    pub summary: CommitSummary,
    directory_bytes: Range<u64>,
}

#[derive(Debug)]
pub(crate) struct CommitIndex {
    pub descriptor: CommitIndexDescriptor,
    file: Option<Arc<dyn File>>,
    pub cache: Arc<CommitCache>,
    cache_id: u64,
    /// The first rows of the pages that were loaded into `cache`. They leave it with the index.
    loaded_pages: Mutex<HashSet<u32>>,
    deletion_rows: OnceLock<RoaringBitmap>,
    /// The last result of `find_void_readers`, with its argument.
    void_readers: Mutex<Option<(Seals, RoaringBitmap)>>,
}

impl Drop for CommitIndex {
    fn drop(&mut self) {
        self.cache.directories.remove(&self.cache_id);
        for first_row in self.loaded_pages.get_mut().drain() {
            self.cache.pages.remove(&(self.cache_id, first_row));
        }
    }
}

/// Builds an index from runs in row order.
#[derive(Default)]
pub(crate) struct CommitIndexWriter {
    bytes: Vec<u8>,
    pages: Vec<Page>,
    runs: Vec<Run>,
    assignment_byte_count: usize,
    row_count: u32,
}

/// A page stores each distinct dependency vector once.
#[derive(Default, Serialize, Deserialize)]
struct EncodedPage {
    #[serde(with = "rumordb_types::vector_list")]
    vectors: Vec<Arc<VersionVector>>,
    runs: Vec<EncodedRun>,
}

/// The conflict rules of the runs, which follow an [`EncodedPage`]. A page of release 0.1 has none.
#[derive(Serialize, Deserialize)]
struct EncodedRules {
    rules: Vec<ConflictRule>,
    /// One for each run.
    rule_indices: Vec<usize>,
}

/// Differences wrap, and are relative to the previous run of the page unless named otherwise.
#[derive(Serialize, Deserialize)]
struct EncodedRun {
    row_count: u32,
    /// An index into the page's summary.
    origin_index: usize,
    /// Relative to the previous run of the origin.
    sequence_difference: i64,
    timestamp_difference: i64,
    /// The sequence minus the highest one that the commit has seen of its origin.
    own_sequence_distance: u64,
    vector_index: usize,
    ordinal: u64,
    action: Action,
}

impl Run {
    pub fn get_provenance(&self, row_index: u32) -> Provenance {
        Provenance { ordinal: self.get_position(row_index).2, ..self.first.clone() }
    }

    pub fn get_position(&self, row_index: u32) -> Position {
        let (timestamp, commit, ordinal) = self.first.get_position();
        (timestamp, commit, ordinal.wrapping_add((row_index - self.rows.start).into()))
    }
}

impl CommitSummary {
    pub fn is_covered_by(&self, vector: &VersionVector) -> bool {
        let mut read_sequence = vector.create_sequence_reader();
        self.sequences.iter().all(|(origin, range)| *range.end() <= read_sequence(*origin))
    }

    /// Returns whether `vector` holds at least one of the commits.
    pub fn intersects(&self, vector: &VersionVector) -> bool {
        let mut read_sequence = vector.create_sequence_reader();
        self.sequences.iter().any(|(origin, range)| *range.start() <= read_sequence(*origin))
    }

    /// Returns the share of the sequences that `outside` lacks, and `within` holds if it is given.
    fn estimate_share(&self, within: Option<&VersionVector>, outside: &VersionVector) -> f64 {
        let (mut selected_count, mut total_count) = (0.0, 0.0);
        let mut read_within = within.map(VersionVector::create_sequence_reader);
        let mut read_outside = outside.create_sequence_reader();
        for (origin, range) in &self.sequences {
            let (from, to) = (range.start().saturating_sub(1), *range.end());
            let last = read_within.as_mut().map_or(to, |read| to.min(read(*origin)));
            selected_count += last.saturating_sub(from.max(read_outside(*origin))) as f64;
            total_count += to.saturating_sub(from) as f64;
        }
        selected_count / f64::max(total_count, 1.0)
    }

    fn from_bounds(
        sequences: impl Iterator<Item = (OriginId, RangeInclusive<u64>)>,
        timestamps: impl Iterator<Item = HybridTimestamp> + Clone,
    ) -> Self {
        let mut ranges = BTreeMap::new();
        for (origin, added) in sequences {
            let range = ranges.entry(origin).or_insert_with(|| added.clone());
            *range = *range.start().min(added.start())..=*range.end().max(added.end());
        }
        Self {
            sequences: ranges.into_iter().collect(),
            min_timestamp: timestamps.clone().min().unwrap_or_default(),
            max_timestamp: timestamps.max().unwrap_or_default(),
        }
    }
}

impl CommitIndexDescriptor {
    pub fn get_byte_count(&self) -> u64 {
        self.directory_bytes.end
    }
}

impl CommitIndex {
    pub fn open(descriptor: CommitIndexDescriptor, files: &FileStore) -> SqlResult<Self> {
        static NEXT_CACHE_ID: AtomicU64 = AtomicU64::new(0);
        Ok(Self {
            file: descriptor.blob.get_file().map(|id| files.open_file(id)).transpose()?,
            descriptor,
            cache: files.commit_cache.clone(),
            cache_id: NEXT_CACHE_ID.fetch_add(1, Ordering::Relaxed),
            loaded_pages: Mutex::default(),
            deletion_rows: OnceLock::new(),
            void_readers: Mutex::default(),
        })
    }

    pub fn get_summary(&self) -> &CommitSummary {
        &self.descriptor.summary
    }

    pub fn get_byte_count(&self) -> u64 {
        self.descriptor.get_byte_count()
    }

    pub fn read_directory(&self) -> SqlResult<Arc<[Page]>> {
        self.cache.directories.get_or_insert_with(&self.cache_id, || {
            Ok(self.read_value::<Vec<Page>>(&self.descriptor.directory_bytes)?.into())
        })
    }

    /// Returns the runs of `page`, through the cache.
    pub fn read_page(&self, page: &Page) -> SqlResult<Arc<[Run]>> {
        let key = (self.cache_id, page.rows.start);
        self.cache.pages.get_or_insert_with(&key, || {
            self.loaded_pages.lock().insert(page.rows.start);
            Ok(self.decode_page(page)?.into())
        })
    }

    /// Visits all runs in row order, without filling the cache.
    pub fn visit_runs(&self, mut visit_run: impl FnMut(Run) -> SqlResult<()>) -> SqlResult<()> {
        let directory: Vec<Page> = self.read_value(&self.descriptor.directory_bytes)?;
        let mut pages = directory.iter();
        pages.try_for_each(|page| self.decode_page(page)?.into_iter().try_for_each(&mut visit_run))
    }

    /// Returns the provenance of each of the ascending `row_indices`.
    pub fn read_provenances(&self, row_indices: &[u32]) -> SqlResult<Vec<Provenance>> {
        let directory = self.read_directory()?;
        let mut provenances = Vec::with_capacity(row_indices.len());
        let mut remaining = row_indices;
        while let Some(&first) = remaining.first() {
            let page = directory.get(directory.partition_point(|page| page.rows.end <= first));
            let page = page.filter(|page| page.rows.contains(&first));
            let page = page.ok_or_else(|| build_corruption_error(DESCRIPTION, "it lacks a row"))?;
            let runs = self.read_page(page)?;
            let in_page;
            (in_page, remaining) =
                remaining.split_at(remaining.partition_point(|&row| row < page.rows.end));
            provenances.extend(in_page.iter().map(|&row| {
                runs[runs.partition_point(|run| run.rows.end <= row)].get_provenance(row)
            }));
        }
        Ok(provenances)
    }

    /// Returns the rows whose action is a deletion. The first call reads all pages.
    pub fn find_deletions(&self) -> SqlResult<&RoaringBitmap> {
        if let Some(rows) = self.deletion_rows.get() {
            return Ok(rows);
        }
        let mut rows = RoaringBitmap::new();
        self.visit_runs(|run| {
            if run.first.action.is_deletion() {
                rows.insert_range(run.rows);
            }
            Ok(())
        })?;
        Ok(self.deletion_rows.get_or_init(|| rows))
    }

    /// Returns the updates, deletions and conditional inserts that have seen a void commit. The first call with
    /// these `seals` reads all pages.
    pub fn find_void_readers(&self, seals: &Seals) -> SqlResult<RoaringBitmap> {
        if let Some((cached_seals, rows)) = &*self.void_readers.lock()
            && cached_seals == seals
        {
            return Ok(rows.clone());
        }
        let mut rows = RoaringBitmap::new();
        self.visit_runs(|run| {
            let Provenance { commit, action, .. } = &run.first;
            if (action.is_deletion()
                || action.get_assignments().is_some()
                || *action == Action::InsertIfAbsent && commit.lists_unread_values())
                && !list_seen_void_commits(seals, commit).is_empty()
            {
                rows.insert_range(run.rows);
            }
            Ok(())
        })?;
        *self.void_readers.lock() = Some((seals.clone(), rows.clone()));
        Ok(rows)
    }

    /// Returns the rows whose commits `vector` does not hold.
    pub fn find_rows_outside(&self, vector: &VersionVector) -> SqlResult<RoaringBitmap> {
        let mut rows = RoaringBitmap::new();
        if self.get_summary().is_covered_by(vector) {
            return Ok(rows);
        }
        for page in self.read_directory()?.iter() {
            if !page.summary.intersects(vector) {
                rows.insert_range(page.rows.clone());
            } else if !page.summary.is_covered_by(vector) {
                for run in self.read_page(page)?.iter() {
                    if !vector.contains_commit(run.first.commit.id) {
                        rows.insert_range(run.rows.clone());
                    }
                }
            }
        }
        Ok(rows)
    }

    /// Returns the rows whose commits are in `within` and not in `outside`.
    pub fn find_rows_between(
        &self,
        outside: &VersionVector,
        within: &VersionVector,
    ) -> SqlResult<RoaringBitmap> {
        Ok(self.find_rows_outside(outside)? - self.find_rows_outside(within)?)
    }

    /// Estimates the number of rows whose commits `outside` lacks, and `within` holds if it is given.
    pub fn estimate_row_count(
        &self,
        within: Option<&VersionVector>,
        outside: &VersionVector,
    ) -> SqlResult<u64> {
        if self.get_summary().estimate_share(within, outside) == 0.0 {
            return Ok(0);
        }
        let mut row_count = 0;
        for page in self.read_directory()?.iter() {
            let share = page.summary.estimate_share(within, outside);
            // Most rows of a page with long runs may belong to one commit.
            if 0.0 < share && share < 1.0 && page.rows.len() > 2 * PAGE_RUN_COUNT {
                let is_selected = |id| {
                    !outside.contains_commit(id)
                        && within.is_none_or(|vector| vector.contains_commit(id))
                };
                let runs = self.read_page(page)?;
                let runs = runs.iter().filter(|run| is_selected(run.first.commit.id));
                row_count += runs.map(|run| run.rows.len() as u64).sum::<u64>();
            } else {
                row_count += (share * page.rows.len() as f64).ceil() as u64;
            }
        }
        Ok(row_count)
    }

    fn read_value<T: serde::de::DeserializeOwned>(&self, range: &Range<u64>) -> SqlResult<T> {
        self.read_range(range, decompress_value)
    }

    /// Passes the bytes in `range` and their description to `decode`.
    fn read_range<T>(
        &self,
        range: &Range<u64>,
        decode: impl FnOnce(&[u8], &str) -> SqlResult<T>,
    ) -> SqlResult<T> {
        match (&self.descriptor.blob, &self.file) {
            (Blob::File(location), Some(file)) => {
                if range.start.max(range.end)
                    > location.bytes.end.saturating_sub(location.bytes.start)
                {
                    return Err(build_corruption_error(DESCRIPTION, "a page is outside it"));
                }
                let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
                let path = location.file.build_path();
                let description = format!("the commit index in {}", path.display());
                (file.read_exact_at(&mut bytes, location.bytes.start + range.start))
                    .map_err(|error| convert_read_error(&description, error))
                    .and_then(|()| decode(&bytes, &description))
                    .inspect_err(|_| self.cache.has_read_failure.store(true, Ordering::Relaxed))
            }
            (Blob::Memory(bytes), _) => {
                let bytes = bytes.get(range.start as usize..range.end as usize);
                decode(bytes.unwrap_or_default(), DESCRIPTION)
            }
            (Blob::File(_), None) => unreachable!("open opens the file of the blob"),
        }
    }

    fn decode_page(&self, page: &Page) -> SqlResult<Vec<Run>> {
        let (EncodedPage { vectors, runs }, rules) =
            self.read_range(&page.bytes, decompress_extended_value)?;
        let get_rule = |run_index: usize| match &rules {
            Some(EncodedRules { rules, rule_indices }) => {
                rules.get(*rule_indices.get(run_index)?).cloned()
            }
            None => Some(ConflictRule::Version1),
        };
        let origins = &page.summary.sequences;
        let mut sequences: Vec<_> = origins.iter().map(|(_, range)| *range.start()).collect();
        let (mut row_index, mut timestamp) = (page.rows.start, page.summary.min_timestamp);
        let decode_run = |(run_index, run): (usize, EncodedRun)| {
            let sequence = sequences.get_mut(run.origin_index)?;
            *sequence = sequence.wrapping_add_signed(run.sequence_difference);
            timestamp.0 = timestamp.0.wrapping_add_signed(run.timestamp_difference);
            let rows = row_index..row_index.checked_add(run.row_count)?;
            row_index = rows.end;
            let commit = CommitHeader {
                id: CommitId { origin: origins[run.origin_index].0, sequence: *sequence },
                timestamp,
                dependencies: Dependencies {
                    own_sequence: sequence.wrapping_sub(run.own_sequence_distance),
                    other_origins: vectors.get(run.vector_index)?.clone(),
                    rule: get_rule(run_index)?,
                },
            };
            Some(Run {
                rows,
                first: Provenance { commit, ordinal: run.ordinal, action: run.action },
            })
        };
        let runs: Option<Vec<_>> = runs.into_iter().enumerate().map(decode_run).collect();
        runs.filter(|_| row_index == page.rows.end)
            .ok_or_else(|| build_corruption_error(DESCRIPTION, "a page contradicts its directory"))
    }
}

impl CommitIndexWriter {
    /// Appends `row_count` rows, the first of which has the provenance `first`.
    pub fn append_rows(&mut self, first: Provenance, row_count: u32) -> SqlResult<()> {
        let rows = self.row_count..self.row_count + row_count;
        self.row_count = rows.end;
        if let Some(last) = self.runs.last_mut()
            && last.first.commit.id == first.commit.id
            && last.first.ordinal.wrapping_add(last.rows.len() as u64) == first.ordinal
            && last.first.action == first.action
        {
            last.rows.end = rows.end;
        } else if row_count > 0 {
            if self.runs.len() == PAGE_RUN_COUNT
                || self.assignment_byte_count >= PAGE_ASSIGNMENT_BYTE_COUNT
            {
                self.write_page()?;
            }
            self.assignment_byte_count += first.action.measure_assignments();
            self.runs.push(Run { rows, first });
        }
        Ok(())
    }

    /// Appends all rows of `source`. Its larger pages are copied as stored.
    pub fn append_index(&mut self, source: &CommitIndex) -> SqlResult<()> {
        for page in source.read_value::<Vec<Page>>(&source.descriptor.directory_bytes)? {
            if page.run_count < MIN_COPIED_RUN_COUNT {
                let mut runs = source.decode_page(&page)?.into_iter();
                runs.try_for_each(|run| self.append_rows(run.first, run.rows.len() as u32))?;
                continue;
            }
            self.write_page()?;
            let start = self.bytes.len() as u64;
            source.read_range(&page.bytes, |bytes, description| {
                verify_checksum(bytes, description).map(|_| self.bytes.extend_from_slice(bytes))
            })?;
            let rows = self.row_count..self.row_count + page.rows.len() as u32;
            self.row_count = rows.end;
            self.pages.push(Page { rows, bytes: start..self.bytes.len() as u64, ..page });
        }
        Ok(())
    }

    /// Returns the index, in memory.
    pub fn finish_index(mut self) -> SqlResult<CommitIndexDescriptor> {
        self.write_page()?;
        let summaries = self.pages.iter().map(|page| &page.summary);
        let summary = CommitSummary::from_bounds(
            summaries.clone().flat_map(|summary| summary.sequences.iter().cloned()),
            summaries.flat_map(|summary| [summary.min_timestamp, summary.max_timestamp]),
        );
        let directory_bytes = append_value(&mut self.bytes, &self.pages)?;
        let blob = Blob::Memory(self.bytes.into_boxed_slice().into());
        Ok(CommitIndexDescriptor { blob, summary, directory_bytes })
    }

    fn write_page(&mut self) -> SqlResult<()> {
        let (Some(first), Some(last)) = (self.runs.first(), self.runs.last()) else {
            return Ok(());
        };
        let rows = first.rows.start..last.rows.end;
        let commits = self.runs.iter().map(|run| &run.first.commit);
        let summary = CommitSummary::from_bounds(
            commits
                .clone()
                .map(|commit| (commit.id.origin, commit.id.sequence..=commit.id.sequence)),
            commits.map(|commit| commit.timestamp),
        );
        let run_count = self.runs.len();
        let page = encode_page(self.runs.drain(..), &summary);
        let bytes = append_value(&mut self.bytes, &page)?;
        self.pages.push(Page { summary, run_count, rows, bytes });
        self.assignment_byte_count = 0;
        Ok(())
    }
}

fn append_value(bytes: &mut Vec<u8>, value: &impl Serialize) -> SqlResult<Range<u64>> {
    let start = bytes.len() as u64;
    bytes.extend(compress_value(value)?);
    Ok(start..bytes.len() as u64)
}

fn encode_page(
    runs: impl Iterator<Item = Run>,
    summary: &CommitSummary,
) -> (EncodedPage, EncodedRules) {
    let mut page = EncodedPage::default();
    let (mut vectors, mut rules) = (Interner::default(), Interner::default());
    let mut rule_indices = Vec::new();
    let mut sequences: Vec<_> = summary.sequences.iter().map(|(_, range)| *range.start()).collect();
    let mut previous_timestamp = summary.min_timestamp;
    for Run { rows, first: Provenance { commit, ordinal, action } } in runs {
        let CommitHeader { id, timestamp, dependencies } = commit;
        rule_indices.push(rules.intern_value(&dependencies.rule));
        let origin_index = summary.sequences.partition_point(|(origin, _)| *origin < id.origin);
        page.runs.push(EncodedRun {
            row_count: rows.len() as u32,
            origin_index,
            sequence_difference: id.sequence.wrapping_sub(sequences[origin_index]) as i64,
            timestamp_difference: timestamp.0.wrapping_sub(previous_timestamp.0) as i64,
            own_sequence_distance: id.sequence.wrapping_sub(dependencies.own_sequence),
            vector_index: vectors.intern_value(&dependencies.other_origins),
            ordinal,
            action,
        });
        (sequences[origin_index], previous_timestamp) = (id.sequence, timestamp);
    }
    page.vectors = vectors.values;
    (page, EncodedRules { rules: rules.values, rule_indices })
}
