//! The qualifying rows of a dimension, indexed by key for the duration of a query.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use itertools::Itertools;
use rumordb_kernels::{
    IntegerVector, NO_POSITION, PackedBits, PackedSequence, build_bitmap, filter_values,
    gather_values, list_set_bits, pack_bits, scatter_values, search_sorted_hashes, take_bits,
};
use rumordb_sql::convert_error;
use rumordb_storage::TableSnapshot;
use rumordb_types::SqlResult;

use super::check_words::compute_checksum;
use super::entries::Entries;
use super::key_index::KeyIndex;
use super::keys::{EncodedKeys, Keys, convert_key_columns};
use super::prefixes::KeyProof;
use super::primary_key::PrimaryKeyIndex;
use super::protocol::{PartitionReply, ReplyColumn, ReplyMatches};
use super::row_ranges::{RowCollector, RowRanges};
use crate::resources::reserve_memory;
use crate::scan::{Encoding, IntegerExpression, Program, SegmentScan};
use crate::specification::Dimension;
use crate::wire::build_protocol_error;

const PURPOSE: &str = "dimension rows of a lookup";
/// Indexing a qualifying row costs about as much as using this many rows of a cached index.
const CACHED_ROWS_PER_INDEXED_ROW: usize = 16;
/// Searching a key among sorted entries costs about as much as probing for this many entries.
const PROBES_PER_SEARCH: usize = 16;
/// With fewer rows for each value, different partitions have few values in common.
const MIN_ROWS_PER_SHARED_VALUE: usize = 2;
/// A reply has a dictionary of its own if the shared one has more values for each of its rows.
const MAX_SHARED_VALUES_PER_ROW: usize = 2;

pub(super) struct DimensionIndex {
    keys: Arc<KeyIndex>,
    /// Which positions of `keys` have a qualifying row, unless all have.
    qualifying: Option<BooleanBuffer>,
    /// The rows of each position, if a key can have several. Otherwise each position is a row.
    row_ranges: Option<RowRanges>,
    /// The value of each output in each row.
    columns: Vec<IntegerVector>,
    encodings: Vec<Encoding>,
    /// Whether the partitions of this node share each of `encodings`.
    is_shared: Vec<bool>,
    _reservation: MemoryReservation,
    /// That of `keys`, if other queries share them.
    _key_reservation: Option<Arc<MemoryReservation>>,
}

/// The result of a lookup for consecutive entries.
#[derive(Clone)]
pub(super) struct MatchedEntries {
    pub matches: BooleanBuffer,
    /// One value per match: the outputs, or the [`RowRanges`] of keys that can have several rows.
    pub columns: Vec<IntegerVector>,
}

/// Keys, each with one value per output.
pub(super) type DimensionRows = (Keys, Vec<IntegerVector>);

impl DimensionIndex {
    /// Evaluates the filters and outputs of `dimension` on `snapshot`, and indexes the result. `pool` is that of the node.
    pub async fn scan_dimension(
        dimension: &Dimension,
        snapshot: TableSnapshot,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let table = &dimension.table;
        let (scans, [keys, outputs]) = compile_dimension(dimension, snapshot, pool)?;
        let cached = match has_many_qualifying_rows(&scans)? {
            true => {
                let index =
                    PrimaryKeyIndex::load_index(table, &scans[0].segment_group.segments, pool)?;
                let reservation = index.share_reservation(pool)?;
                Some((index, reservation))
            }
            false => None,
        };
        let reservation = reserve_memory(pool, PURPOSE, 0)?;
        let (mut key_pieces, mut column_pieces, mut positions) =
            (Vec::new(), Vec::new(), Vec::new());
        for scan in scans {
            scan.visit_vectors(scan.program.get_steps(), |reader| {
                if let Some((index, _)) = &cached {
                    let segment_positions = index.get_positions(&scan.segment);
                    positions.extend(gather_values(
                        segment_positions,
                        &reader.list_rows(),
                        |position| position,
                    ));
                } else {
                    let values = IntegerExpression::evaluate_all(&keys, reader)?;
                    key_pieces.push(Keys::from_columns(
                        dimension,
                        &convert_key_columns(&keys, &values)?,
                    )?);
                }
                column_pieces.push(IntegerExpression::evaluate_all(&outputs, reader)?);
                let byte_count = 8 * reader.get_row_count() * (keys.len() + outputs.len());
                reservation.try_grow(byte_count).map_err(convert_error)
            })
            .await?;
        }
        let encodings = outputs.into_iter().map(|output| output.encoding).collect();
        let Some((PrimaryKeyIndex { index, .. }, index_reservation)) = cached else {
            return Self::build_index(
                dimension,
                key_pieces.into_iter().zip(column_pieces).collect(),
                encodings,
                pool,
            );
        };
        let (mut rows, mut next_rows) = (vec![NO_POSITION; index.get_key_count()], 0..);
        scatter_values(&mut rows, &positions, &positions, |_, _| next_rows.next().unwrap_or(0));
        let qualifying =
            (positions.len() < rows.len()).then(|| pack_bits(&rows, |row| row != NO_POSITION));
        let index =
            Self::add_columns(index, reservation.new_empty(), &column_pieces, &rows, encodings)?;
        Ok(Self { qualifying, _key_reservation: Some(index_reservation), ..index })
    }

    /// Indexes `pieces`.
    pub fn build_index(
        dimension: &Dimension,
        pieces: Vec<DimensionRows>,
        encodings: Vec<Encoding>,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let (keys, column_pieces): (Vec<_>, Vec<_>) = pieces.into_iter().unzip();
        let keys = Keys::concatenate_keys(dimension, &keys);
        let (index, rows, row_ranges) = if dimension.has_duplicate_keys() {
            let (sorted, rows) = keys.sort_keys();
            let starts = sorted.list_run_starts();
            let (index, runs) = KeyIndex::build_index(&sorted.take_keys(&starts));
            let row_ranges = RowRanges::new(starts, rows.len(), &runs);
            (index, rows, Some(row_ranges))
        } else {
            let (index, rows) = KeyIndex::build_index(&keys);
            (index, rows, None)
        };
        let range_byte_count = row_ranges.as_ref().map_or(0, RowRanges::get_byte_count);
        let reservation = reserve_memory(pool, PURPOSE, index.get_byte_count() + range_byte_count)?;
        let index = Self::add_columns(index.into(), reservation, &column_pieces, &rows, encodings)?;
        Ok(Self { row_ranges, ..index })
    }

    /// `reservation` grows by the outputs, and `rows` has the row at each position of `keys`. Each of
    /// `pieces` has consecutive rows of each output.
    fn add_columns(
        keys: Arc<KeyIndex>,
        reservation: MemoryReservation,
        pieces: &[Vec<IntegerVector>],
        rows: &[u32],
        encodings: Vec<Encoding>,
    ) -> SqlResult<Self> {
        let build_column = |index: usize| {
            let pieces: Vec<_> = pieces.iter().map(|columns| columns[index].clone()).collect();
            IntegerVector::build_table(&[IntegerVector::build_table(&pieces).take_values(rows)])
        };
        let columns: Vec<_> = (0..encodings.len()).map(build_column).collect();
        reservation
            .try_grow(columns.iter().map(IntegerVector::get_byte_count).sum())
            .map_err(convert_error)?;
        let is_shared = vec![false; encodings.len()];
        Ok(Self {
            keys,
            qualifying: None,
            row_ranges: None,
            columns,
            encodings,
            is_shared,
            _reservation: reservation,
            _key_reservation: None,
        })
    }

    /// Converts the interned outputs whose values repeat to `shared_encodings`, so that the replies
    /// of several partitions need one dictionary.
    pub fn share_encodings(&mut self, shared_encodings: &[Encoding]) -> SqlResult<()> {
        for (index, shared) in shared_encodings.iter().enumerate() {
            let (column, encoding) = (&mut self.columns[index], &mut self.encodings[index]);
            if encoding.count_values() <= Some(column.get_length() / MIN_ROWS_PER_SHARED_VALUE)
                && let Some(values) = encoding.list_values()?
            {
                let ids = shared.encode_array(&values)?.take_values(&column.to_indices(0, 0));
                *column =
                    IntegerVector::build_table(&[ids.with_nulls(column.get_nulls().cloned())]);
                (*encoding, self.is_shared[index]) = (shared.clone(), true);
            }
        }
        Ok(())
    }

    /// Matches `entries` on the node that needs the result.
    pub fn match_entries(&self, entries: &Entries) -> SqlResult<MatchedEntries> {
        let (matches, positions) = match entries.read_keys()? {
            (Keys::Hashes(hashes), true)
                if self.keys.get_key_count() * PROBES_PER_SEARCH < hashes.len() =>
            {
                let (own_keys, positions) = self.sort_qualifying_keys();
                let codes = search_sorted_hashes(&hashes, own_keys.get_hashes());
                let is_found = pack_bits(&codes, |code| code != NO_POSITION);
                (
                    build_bitmap(hashes.len(), filter_values(&codes, &is_found)),
                    filter_values(&positions, &is_found),
                )
            }
            (keys, _) => self.find_positions(&keys),
        };
        let columns = match &self.row_ranges {
            Some(ranges) => ranges.take_ranges(&positions),
            None => self.columns.iter().map(|column| column.take_values(&positions)).collect(),
        };
        Ok(MatchedEntries { matches, columns })
    }

    /// Returns the rows that the ranges from [`Self::match_entries`] refer to.
    pub fn get_columns(&self) -> &[IntegerVector] {
        &self.columns
    }

    /// Answers a [`super::protocol::PartitionRequest`] for `keys`.
    pub fn build_reply(&self, keys: Option<&EncodedKeys>) -> SqlResult<PartitionReply> {
        let (matches, positions) = match keys {
            Some(keys) => {
                let (matches, positions) = self.find_positions(&keys.decode_keys()?);
                (ReplyMatches::ByPosition(PackedBits::pack_bits(&matches)), positions)
            }
            None => {
                let (keys, positions) = self.sort_qualifying_keys();
                (ReplyMatches::ByKey(Keys::encode_lists(&[keys])), positions)
            }
        };
        self.attach_columns(matches, &positions)
    }

    /// Answers a request for `lists` of prefixes.
    pub fn build_prefix_reply(&self, lists: &[PackedSequence]) -> SqlResult<PartitionReply> {
        let Some(index) = self.keys.get_integer_index() else {
            return Err(build_protocol_error("prefixes need an integer key"));
        };
        let prefixes = lists
            .iter()
            .map(PackedSequence::unpack_values)
            .process_results(|lists| lists.concat())?;
        let Some(found) = index.find_prefixes(&prefixes) else {
            return Ok(PartitionReply { matches: ReplyMatches::Ambiguous, columns: Vec::new() });
        };
        let matches = self.find_qualifying(&found.positions);
        let proof = KeyProof::build_proof(&found, &matches);
        let positions = retain_matches(found.positions, &matches);
        self.attach_columns(
            ReplyMatches::ByPrefix(PackedBits::pack_bits(&matches), proof),
            &positions,
        )
    }

    /// Answers a request for the fingerprints with `abbreviations`.
    pub fn build_abbreviation_reply(
        &self,
        abbreviations: &EncodedKeys,
    ) -> SqlResult<PartitionReply> {
        let abbreviations = abbreviations.decode_keys()?;
        let Some(positions) = self.keys.find_abbreviations(abbreviations.get_hashes()) else {
            return Ok(PartitionReply { matches: ReplyMatches::Ambiguous, columns: Vec::new() });
        };
        let matches = self.find_qualifying(&positions);
        let positions = retain_matches(positions, &matches);
        let checksum = compute_checksum(&self.keys.take_check_words(&positions)[..]);
        let matches = ReplyMatches::ByAbbreviation(PackedBits::pack_bits(&matches), checksum);
        self.attach_columns(matches, &positions)
    }

    fn attach_columns(
        &self,
        matches: ReplyMatches,
        positions: &[u32],
    ) -> SqlResult<PartitionReply> {
        // A relay forwards the rows of each partition without the shared dictionaries.
        let may_share = !matches!(matches, ReplyMatches::ByKey(_));
        let expansion = self.row_ranges.as_ref().map(|ranges| ranges.list_rows(positions));
        let rows = expansion.as_ref().map_or(positions, |(rows, _)| rows);
        let encode_column = |(index, encoding): (usize, &Encoding)| {
            let values = self.columns[index].take_values(rows);
            let max_value_count = rows.len() * MAX_SHARED_VALUES_PER_ROW;
            match may_share
                && self.is_shared[index]
                && encoding.count_values() <= Some(max_value_count)
            {
                true => Ok(ReplyColumn::encode_shared_column(&values)),
                false => ReplyColumn::encode_column(&values, encoding),
            }
        };
        let row_counts =
            expansion.iter().map(|(_, counts)| Ok(ReplyColumn::encode_integers(counts)));
        let columns = self.encodings.iter().enumerate().map(encode_column).chain(row_counts);
        Ok(PartitionReply { matches, columns: columns.collect::<SqlResult<_>>()? })
    }

    /// Returns whether each of `keys` has a qualifying row, and the position of each that has.
    fn find_positions(&self, keys: &Keys) -> (BooleanBuffer, Vec<u32>) {
        let positions = self.keys.find_positions(keys);
        let matches = self.find_qualifying(&positions);
        let positions = retain_matches(positions, &matches);
        (matches, positions)
    }

    /// Returns whether each of `positions` has a qualifying row.
    fn find_qualifying(&self, positions: &[u32]) -> BooleanBuffer {
        let matches = pack_bits(positions, |position| position != NO_POSITION);
        match &self.qualifying {
            Some(qualifying) => &matches & &take_bits(qualifying, positions),
            None => matches,
        }
    }

    /// Returns the keys of the qualifying rows in ascending order, and the position of each.
    fn sort_qualifying_keys(&self) -> (Keys, Vec<u32>) {
        let list_positions = || (0..self.keys.get_key_count() as u32).collect();
        let positions = self.qualifying.as_ref().map_or_else(list_positions, list_set_bits);
        let (keys, indices) = self.keys.take_keys(&positions).sort_keys();
        (keys, gather_values(&positions, &indices, |position| position))
    }
}

/// The scans of a dimension's segments, and the expressions of its keys and of its outputs.
type CompiledDimension = (Vec<Arc<SegmentScan>>, [Vec<IntegerExpression>; 2]);

pub(super) fn compile_dimension(
    dimension: &Dimension,
    snapshot: TableSnapshot,
    pool: &Arc<dyn MemoryPool>,
) -> SqlResult<CompiledDimension> {
    let (program, expressions) =
        Program::compile_program(&dimension.build_scan(), pool, |compiler| {
            let keys = compiler.compile_join_keys(&dimension.list_keys())?;
            Ok([keys, compiler.compile_values(&dimension.outputs)?])
        })?;
    Ok((SegmentScan::list_scans(&Arc::new(program), snapshot.parts), expressions))
}

fn retain_matches(positions: Vec<u32>, matches: &BooleanBuffer) -> Vec<u32> {
    if matches.count_set_bits() < positions.len() {
        filter_values(&positions, matches)
    } else {
        positions
    }
}

fn has_many_qualifying_rows(scans: &[Arc<SegmentScan>]) -> SqlResult<bool> {
    let segments = scans.iter().take(1).flat_map(|scan| &scan.segment_group.segments);
    let stored_row_count: usize = segments.map(|segment| segment.get_row_count()).sum();
    let estimates = scans.iter().map(|scan| scan.estimate_selected_rows(scan.program.get_steps()));
    Ok(estimates.sum::<SqlResult<usize>>()? * CACHED_ROWS_PER_INDEXED_ROW > stored_row_count)
}

impl MatchedEntries {
    /// Decodes the reply to a request for `key_count` keys or prefixes. If a key can have several
    /// rows, they are added to `collector`.
    pub fn decode_reply(
        reply: &PartitionReply,
        key_count: usize,
        encodings: &[Encoding],
        collector: Option<&RowCollector>,
    ) -> SqlResult<Self> {
        let (matches, entry_count) = match &reply.matches {
            ReplyMatches::ByPosition(matches) | ReplyMatches::ByAbbreviation(matches, _) => {
                (matches, key_count)
            }
            ReplyMatches::ByPrefix(matches, proof) => {
                (matches, key_count + proof.alternatives.len())
            }
            _ => {
                return Err(build_protocol_error("expected matches by position"));
            }
        };
        let matches = matches
            .unpack_bits(entry_count)?
            .unwrap_or_else(|| BooleanBuffer::new_set(entry_count));
        let columns = match collector {
            Some(collector) => {
                collector.add_reply(&reply.columns, matches.count_set_bits(), encodings)?
            }
            None => decode_columns(&reply.columns, matches.count_set_bits(), encodings)?,
        };
        Ok(Self { matches, columns })
    }

    /// Returns consecutive pieces with `entry_counts`.
    pub fn split_entries(&self, entry_counts: &[usize]) -> Vec<Self> {
        let (mut first_entry, mut first_match) = (0, 0);
        let take_piece = |&entry_count: &usize| {
            let matches = self.matches.slice(first_entry, entry_count);
            let match_count = matches.count_set_bits();
            let columns = self
                .columns
                .iter()
                .map(|column| column.slice_values(first_match, match_count))
                .collect();
            (first_entry, first_match) = (first_entry + entry_count, first_match + match_count);
            Self { matches, columns }
        };
        entry_counts.iter().map(take_piece).collect()
    }
}

/// Decodes the reply to a request for all qualifying rows.
pub(super) fn decode_rows(
    reply: &PartitionReply,
    encodings: &[Encoding],
) -> SqlResult<DimensionRows> {
    let ReplyMatches::ByKey(keys) = &reply.matches else {
        return Err(build_protocol_error("expected the keys of the qualifying rows"));
    };
    let keys = keys.decode_keys()?;
    let columns = decode_columns(&reply.columns, keys.get_count(), encodings)?;
    Ok((keys, columns))
}

pub(super) fn decode_columns(
    columns: &[ReplyColumn],
    row_count: usize,
    encodings: &[Encoding],
) -> SqlResult<Vec<IntegerVector>> {
    if columns.len() != encodings.len() {
        return Err(build_protocol_error(format!("expected {} columns", encodings.len())));
    }
    let columns = columns.iter().zip(encodings);
    columns.map(|(column, encoding)| column.decode_column(row_count, encoding)).collect()
}
