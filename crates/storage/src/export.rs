//! The canonical bytes of a replica: equal for all replicas that hold the same commits (I2).
//!
//! A header is followed by [`Record`]s in postcard's encoding: the version vector; the tables by id,
//! each with its keys in order; and the conflicts by id. A key has its operations in replay order,
//! and then its current row as scans read it. Of a dropped table only the operations that are
//! conflicts remain, and of any table none that an expiry or a deletion has erased.

use std::io::{BufWriter, Write};

use bytes::Bytes;
use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_types::{HashRange, Seals, SqlResult, TableId, VersionVector};
use serde::{Deserialize, Serialize};

use crate::conflicts::{Conflict, visit_conflicts};
use crate::digest::ProvenanceEncoder;
use crate::encoding::encode_value;
use crate::external_sort::ExternalSorter;
use crate::files::FileStore;
use crate::keys::MAX_KEY_BATCH_SIZE;
use crate::operation::{Key, Position, extract_key};
use crate::replica::{Replica, Table};
use crate::stored_segment::SegmentKind;

const FORMAT_HEADER: &[u8] = b"rumordb replica 1\n";

/// `values` are encoded pairs of column id and value, by id and without NULLs.
#[derive(Serialize)]
enum Record<'a> {
    Replica {
        hash_range: &'a HashRange,
        vector: &'a VersionVector,
    },
    Table(TableId),
    Operation {
        provenance: &'a Bytes,
        values: &'a Bytes,
    },
    /// `values` is None if they are those of the key's last operation.
    Row {
        values: Option<&'a Bytes>,
    },
    Conflict(&'a Bytes),
    End,
}

/// A stored row, in the order of the export.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SortedRow {
    key: Key,
    /// The position and the encoded provenance, unless the row is the result of a replay.
    operation: Option<(Position, Bytes)>,
    values: Bytes,
    is_current: bool,
}

/// Writes the canonical bytes, with about `memory_limit` bytes of memory for sorting.
pub(crate) fn export_replica(
    replica: &Replica,
    files: &FileStore,
    memory_limit: usize,
    output: &mut dyn Write,
) -> SqlResult<()> {
    let mut output = BufWriter::new(output);
    output.write_all(FORMAT_HEADER)?;
    let mut write_record = |record: Record| Ok(output.write_all(&encode_value(&record))?);
    write_record(Record::Replica {
        hash_range: &replica.partition.hash_range,
        vector: &replica.vector,
    })?;
    for (&id, table) in &replica.tables {
        let mut sorter = ExternalSorter::new(files, memory_limit);
        let seen_by_drop = replica.catalog.find_drop(id);
        let marked = replica.find_marked_operations(table, seen_by_drop, &replica.vector)?;
        for (index, deleted) in table.find_deleted_operations()?.into_iter().enumerate() {
            if table.segments[index].kind != SegmentKind::Summaries {
                add_rows(table, (index, &(deleted | &marked[index])), seen_by_drop, &mut sorter)?;
            }
        }
        write_table(id, sorter, &mut write_record)?;
    }
    let mut sorter = ExternalSorter::new(files, memory_limit);
    let mut add_conflict = |mut conflict: Conflict| {
        // Replicas learn of added columns in any order, and of a dropped table's maybe never.
        for values in [&mut conflict.lost_values, &mut conflict.winning_values] {
            values.retain(|value| !value.is_missing_value);
            values.sort_by_cached_key(encode_value);
        }
        let encoded = Bytes::from(encode_value(&conflict));
        sorter.add_item((conflict.id, encoded.clone()), encoded.len())
    };
    visit_conflicts(replica, &replica.vector, &Seals::default(), &Default::default(), |batch| {
        batch.into_iter().try_for_each(&mut add_conflict)
    })?;
    sorter.visit_in_order(|(_, encoded)| write_record(Record::Conflict(&encoded)))?;
    write_record(Record::End)?;
    Ok(output.flush()?)
}

/// Adds the rows of the segment with `segment_index`, without the `deleted` ones.
fn add_rows(
    table: &Table,
    (segment_index, deleted): (usize, &RoaringBitmap),
    seen_by_drop: Option<&VersionVector>,
    sorter: &mut ExternalSorter<SortedRow>,
) -> SqlResult<()> {
    let segment = &table.segments[segment_index];
    let invisible = table.expiries.find_hidden_rows(segment)? | &*segment.flags.masked;
    let mut exported_rows = match seen_by_drop {
        Some(seen) => table.find_rows_after_drop(segment, seen)?,
        None if segment.has_operations() => {
            segment.list_all_rows() - table.find_erased_rows(segment_index)?
        }
        None => segment.list_all_rows() - &invisible,
    };
    exported_rows -= deleted;
    let columns = table.schema.columns.iter().map(|column| column.id).enumerate();
    let columns = columns.sorted_by_key(|&(_, id)| id).collect_vec();
    let mut encoder = ProvenanceEncoder::default();
    while !exported_rows.is_empty() {
        let mut row_indices = exported_rows.iter().take(MAX_KEY_BATCH_SIZE).collect_vec();
        let rows = segment.read_first_rows(&table.schema, &row_indices)?;
        row_indices.truncate(rows.len());
        exported_rows.remove_smallest(rows.len() as u64);
        let mut provenances = segment.read_provenances(&row_indices)?.into_iter();
        for (row_index, row) in row_indices.into_iter().zip(rows) {
            // A replica that does not know a column yet exports the same bytes.
            let is_set = |index: usize| row[index] != table.schema.columns[index].missing_value;
            let values = columns.iter().filter(|&&(index, _)| is_set(index));
            let values = encode_value(&values.map(|&(index, id)| (id, &row[index])).collect_vec());
            let operation = provenances.next().map(|provenance| {
                (provenance.get_position(), Bytes::from(encoder.encode_provenance(&provenance)))
            });
            let key = extract_key(&row, &table.schema);
            let heap_size = values.capacity() + size_of_val(&*key) + size_of::<SortedRow>();
            let is_current = seen_by_drop.is_none() && !invisible.contains(row_index);
            sorter.add_item(
                SortedRow { key, operation, values: values.into(), is_current },
                heap_size,
            )?;
        }
    }
    Ok(())
}

fn write_table(
    id: TableId,
    sorter: ExternalSorter<SortedRow>,
    write_record: &mut impl FnMut(Record) -> SqlResult<()>,
) -> SqlResult<()> {
    let mut previous: Option<SortedRow> = None;
    let mut current_rows = Vec::new();
    let mut visit_row = |next: Option<SortedRow>| {
        match &previous {
            None if next.is_some() => write_record(Record::Table(id))?,
            Some(last) if next.as_ref().is_none_or(|next| next.key != last.key) => {
                for values in current_rows.drain(..) {
                    write_record(Record::Row {
                        values: (values != last.values).then_some(&values),
                    })?;
                }
            }
            _ => {}
        }
        if let Some(SortedRow { operation, values, is_current, .. }) = &next {
            current_rows.extend(is_current.then(|| values.clone()));
            if let Some((_, provenance)) = operation {
                write_record(Record::Operation { provenance, values })?;
            }
        }
        previous = next;
        Ok(())
    };
    sorter.visit_in_order(|row| visit_row(Some(row)))?;
    visit_row(None)
}
