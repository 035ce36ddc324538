//! The extraction of commit ranges from stored segments, so that any replica can supply any range.
//!
//! Origins are interleaved in storage, so a call reads all requested origins together, oldest page
//! first, instead of reading each page once for each origin. An origin is complete up to the
//! sequence before the lowest one in any page that is not yet read.
//!
//! The rows travel as segments, which the receiver stores as they are. Pages of long values, which
//! are most of a wide table, are copied without being decompressed.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_segment::{SegmentSchema, SegmentWriter, VECTOR_SIZE};
use rumordb_types::error::build_corruption_error;
use rumordb_types::{
    CommitId, Distribution, HashRange, OriginId, PartitionId, SqlResult, TableSchema, VersionVector,
};

use crate::blocks::MAX_BLOCK_ROW_COUNT;
use crate::commit_index::{CommitIndexWriter, CommitSummary, Page, Run};
use crate::expiry::Reclamation;
use crate::partitions::hash_rows;
use crate::replica::Replica;
use crate::segment_delta::{NewSegment, SegmentDelta, SequenceRange};
use crate::stored_segment::{SegmentKind, StoredSegment};

/// A row counts as at least this many bytes, which bounds the keys that the receiver probes at once.
const MIN_ROW_SIZE: u64 = 32;

/// The sequences `(from, to]` of each origin.
type SequenceRanges = BTreeMap<OriginId, (u64, u64)>;

/// A run, with its segment.
#[derive(Clone)]
struct Piece<'a> {
    segment: &'a StoredSegment,
    run: Run,
}

pub(crate) fn read_delta(
    replica: &Replica,
    (partition, hash_range): (PartitionId, &HashRange),
    after: &VersionVector,
    up_to: &VersionVector,
    byte_limit: u64,
) -> SqlResult<Option<SegmentDelta>> {
    let ranges = up_to.iter().map(|(origin, to)| {
        (origin, (after.get_sequence(origin), to.min(replica.vector.get_sequence(origin))))
    });
    let mut ranges: SequenceRanges = ranges.filter(|(_, (from, to))| from < to).collect();
    if ranges.is_empty() {
        return Ok(None);
    }
    let mut pieces = match *hash_range == replica.partition.hash_range {
        true => select_pieces(replica, &mut ranges, byte_limit)?,
        // At most half of the rows are in `hash_range`.
        false => select_pieces(replica, &mut ranges, byte_limit.saturating_mul(2))?,
    };
    let filter = Some(hash_range).filter(|&range| *range != replica.partition.hash_range);
    pieces.sort_by_key(|piece| {
        (piece.segment.schema.id, piece.get_kind(), piece.segment.id, piece.run.rows.start)
    });
    let groups = group_pieces(pieces);
    let segments =
        groups.iter().map(|pieces| build_segment(pieces, filter)).flatten_ok().try_collect()?;
    let discard_markers = list_discard_markers(replica, &ranges);
    let reclamations = list_reclamations(replica, &ranges);
    let ranges = ranges.into_iter().map(|(origin, (from, to))| SequenceRange { origin, from, to });
    let ranges = ranges.filter(|range| range.from < range.to).collect();
    Ok(Some(SegmentDelta { partition, ranges, segments, discard_markers, reclamations }))
}

/// Returns the runs of about `byte_limit` bytes of whole commits, at least one, in the order of
/// commit id, table and ordinal. Shortens `ranges` to those commits.
fn select_pieces<'a>(
    replica: &'a Replica,
    ranges: &mut SequenceRanges,
    byte_limit: u64,
) -> SqlResult<Vec<Piece<'a>>> {
    let pages = list_pages(replica, ranges)?;
    let mut unread = &pages[..];
    let mut pieces = Vec::new();
    for page_count in (0..).map(|round| 1 << round) {
        let batch;
        (batch, unread) = unread.split_at(unread.len().min(page_count));
        for &(segment, ref directory, index) in batch {
            let runs = segment.commits.read_page(&directory[index])?;
            let runs = runs.iter().filter(|run| contains_commit(ranges, run.first.commit.id));
            pieces.extend(runs.map(|run| Piece { segment, run: run.clone() }));
        }
        let mut complete = ranges.clone();
        for (_, directory, index) in unread {
            for (origin, sequences) in &directory[*index].summary.sequences {
                if let Some((from, to)) = complete.get_mut(origin)
                    && sequences.end() > from
                {
                    *to = (sequences.start() - 1).clamp(*from, *to);
                }
            }
        }
        let is_complete = |piece: &Piece| contains_commit(&complete, piece.get_commit_id());
        let sizes = pieces.iter().filter(|piece| is_complete(piece)).map(Piece::estimate_size);
        if unread.is_empty() || sizes.sum::<u64>() > byte_limit {
            pieces.retain(is_complete);
            *ranges = complete;
            break;
        }
    }
    pieces.sort_by_key(Piece::get_commit_id);
    shorten_ranges(&pieces, ranges, byte_limit);
    pieces.retain(|piece| contains_commit(ranges, piece.get_commit_id()));
    Ok(pieces)
}

/// A page of a segment, as an index into its directory.
type PageReference<'a> = (&'a StoredSegment, Arc<[Page]>, usize);

/// Returns the pages that may have commits in `ranges`, oldest first.
fn list_pages<'a>(
    replica: &'a Replica,
    ranges: &SequenceRanges,
) -> SqlResult<Vec<PageReference<'a>>> {
    let overlaps = |summary: &CommitSummary| {
        summary.sequences.iter().any(|(origin, sequences)| {
            ranges
                .get(origin)
                .is_some_and(|(from, to)| sequences.end() > from && sequences.start() <= to)
        })
    };
    let mut pages = Vec::new();
    for segment in replica.tables.values().flat_map(|table| &table.segments) {
        if overlaps(segment.commits.get_summary()) {
            let directory = segment.commits.read_directory()?;
            let indices = directory.iter().positions(|page| overlaps(&page.summary));
            pages.extend(indices.map(|index| (&**segment, directory.clone(), index)));
        }
    }
    pages.sort_by_key(|(_, directory, index)| directory[*index].summary.min_timestamp);
    Ok(pages)
}

/// Ends each range before its first commit that is beyond `byte_limit` in timestamp order.
fn shorten_ranges(pieces: &[Piece], ranges: &mut SequenceRanges, byte_limit: u64) {
    let origins =
        pieces.chunk_by(|left, right| left.get_commit_id().origin == right.get_commit_id().origin);
    let commits = origins
        .map(|pieces| pieces.chunk_by(|left, right| left.get_commit_id() == right.get_commit_id()))
        .kmerge_by(|left, right| {
            left[0].run.first.get_position() < right[0].run.first.get_position()
        });
    let mut byte_count = 0;
    for commit in commits {
        let id = commit[0].get_commit_id();
        if byte_count <= byte_limit {
            byte_count += commit.iter().map(Piece::estimate_size).sum::<u64>();
        } else if let Some((_, to)) = ranges.get_mut(&id.origin) {
            *to = (id.sequence - 1).min(*to);
        }
    }
}

fn contains_commit(ranges: &SequenceRanges, commit: CommitId) -> bool {
    ranges
        .get(&commit.origin)
        .is_some_and(|&(from, to)| from < commit.sequence && commit.sequence <= to)
}

/// Divides `pieces` into the inputs of segments: one kind, one schema and at most
/// [`MAX_BLOCK_ROW_COUNT`] rows. One commit can have more rows than a segment may.
fn group_pieces(pieces: Vec<Piece>) -> Vec<Vec<Piece>> {
    let (mut groups, mut row_count) = (Vec::<Vec<Piece>>::new(), 0);
    for Piece { segment, run } in pieces {
        for start in run.rows.clone().step_by(MAX_BLOCK_ROW_COUNT) {
            let rows = start..run.rows.end.min(start.saturating_add(MAX_BLOCK_ROW_COUNT as u32));
            row_count += rows.len();
            let piece = Piece { segment, run: Run { rows, first: run.get_provenance(start) } };
            match groups.last_mut() {
                Some(group)
                    if row_count <= MAX_BLOCK_ROW_COUNT
                        && group[0].get_kind() == piece.get_kind()
                        && group[0].segment.schema == segment.schema =>
                {
                    group.push(piece)
                }
                _ => {
                    row_count = piece.run.rows.len();
                    groups.push(vec![piece]);
                }
            }
        }
    }
    groups
}

/// Encodes `pieces`, which have one kind and schema, and are sorted by segment and row. With a
/// `filter` it keeps the rows that a partition with those hashes stores, which may be none.
fn build_segment(pieces: &[Piece], filter: Option<&HashRange>) -> SqlResult<Option<NewSegment>> {
    let (kind, schema) = (pieces[0].get_kind(), pieces[0].segment.schema.clone());
    let (mut commits, mut sources) = (CommitIndexWriter::default(), Vec::new());
    for pieces in pieces.chunk_by(|left, right| left.segment.id == right.segment.id) {
        let mut rows = RoaringBitmap::new();
        for Piece { run, .. } in pieces {
            if run.rows.end > pieces[0].segment.get_row_count() {
                return Err(build_corruption_error("a commit index", "it has too many rows"));
            }
            rows.insert_range(run.rows.clone());
        }
        let data = &*pieces[0].segment.data;
        if let (Some(hash_range), Distribution::Hash(columns)) = (filter, &schema.distribution) {
            let hashes = hash_rows(data, &schema, columns, &rows.iter().collect_vec())?;
            let selected = rows.iter().zip(hashes).filter(|(_, hash)| hash_range.contains(hash));
            rows = selected.map(|(row, _)| row).collect();
        }
        for Piece { run, .. } in pieces {
            let row_count =
                filter.map_or(run.rows.len() as u64, |_| rows.range_cardinality(run.rows.clone()));
            if row_count > 0 {
                commits.append_rows(run.first.clone(), row_count as u32)?;
            }
        }
        if !rows.is_empty() {
            sources.push((data, rows));
        }
    }
    if sources.is_empty() {
        return Ok(None);
    }
    let data = SegmentWriter::encode_selected_rows(SegmentSchema::from(&*schema), &sources)?;
    // Like those of a load, the segments of a long transfer are merged once, into full ones.
    let row_count: u64 = sources.iter().map(|(_, rows)| rows.len()).sum();
    let is_block = kind == SegmentKind::Inserted && row_count >= VECTOR_SIZE as u64;
    Ok(Some(NewSegment { kind, schema, data, commits: commits.finish_index()?, is_block }))
}

/// Tells the receiver of which dropped tables the ranges may lack rows, so that it refuses to
/// read them even before it holds the `DROP` (I3, I6).
fn list_discard_markers(
    replica: &Replica,
    ranges: &SequenceRanges,
) -> Vec<(Arc<TableSchema>, CommitId)> {
    let mut markers = Vec::new();
    for table in replica.tables.values() {
        for (origin, sequence) in table.discarded.iter().flat_map(VersionVector::iter) {
            let Some(&(from, to)) = ranges.get(&origin) else { continue };
            let commit = CommitId { origin, sequence: sequence.min(to) };
            markers.extend((commit.sequence > from).then(|| (table.schema.clone(), commit)));
        }
    }
    markers
}

/// Does the same for expired operations.
fn list_reclamations(
    replica: &Replica,
    ranges: &SequenceRanges,
) -> Vec<(Arc<TableSchema>, Reclamation)> {
    let tables = replica.tables.values().filter(|table| {
        let erased = &table.reclamation.erased_commits;
        ranges.iter().any(|(&origin, &(from, _))| erased.get_sequence(origin) > from)
    });
    tables.map(|table| (table.schema.clone(), table.reclamation.clone())).collect()
}

impl Piece<'_> {
    fn get_commit_id(&self) -> CommitId {
        self.run.first.commit.id
    }

    /// Returns the kind that the rows have on arrival. The receiver masks them by its own replay.
    fn get_kind(&self) -> SegmentKind {
        if self.run.first.action.has_row() { SegmentKind::Inserted } else { SegmentKind::History }
    }

    fn estimate_size(&self) -> u64 {
        let stored_size =
            self.segment.get_byte_count() / u64::from(self.segment.get_row_count().max(1));
        let assignment_size = self.run.first.action.measure_assignments() as u64;
        (stored_size.max(MIN_ROW_SIZE) + assignment_size) * self.run.rows.len() as u64
    }
}
