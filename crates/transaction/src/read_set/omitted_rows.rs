//! Finds the written rows that a scan has omitted, if its result does not name its rows.

use std::sync::Arc;

use itertools::{Either, Itertools};
use rumordb_types::{Operation, TableSchema, VersionVector};

use super::operations::{RowId, identify_row, overwrites_values};
use super::own_writes::WrittenRow;
use super::selections::{KeyedScan, Selections};
use super::{KEYS_PER_READ, ReadSet, RowReader, ScannedKeys};
use crate::Row;

impl Selections {
    /// Returns whether a query other than a keyed scan may have selected `row`.
    fn has_other_selection(&self, row: RowId) -> bool {
        self.lookups.contains_key(&row)
            || self.evicted_reads.find_selection(row).is_some()
            || self.writes.rows.get(&row).is_some_and(WrittenRow::has_reselection)
            || self.replaced_tables.get(&row.0).is_some_and(|tables| !tables.is_empty())
    }
}

impl ReadSet {
    /// Records in the session's scans which of the rows that `operations` overwrite they have omitted. Without a
    /// `reader`, that is unknown.
    pub async fn record_omitted_rows(
        &mut self,
        reader: Option<&impl RowReader>,
        schema: &Arc<TableSchema>,
        operations: &[Operation],
    ) {
        let Selections { keyed_scans, deferred_scans, .. } = &self.selections;
        let mut scans = (self.returned_rows.list_scans())
            .chain(keyed_scans.iter().map(|scan| (scan.selection.table, &scan.keys)))
            .chain(deferred_scans.iter().map(|(table, keys)| (*table, keys)))
            .filter_map(|(table, keys)| (table == schema.id).then_some(keys))
            .unique_by(|keys| Arc::as_ptr(keys).addr())
            .cloned()
            .collect_vec();
        // A recent scan is also the source of the rows that it has omitted, unless they have another.
        let has_several_scans = scans.len() > 1
            || keyed_scans.iter().any(|KeyedScan { selection, .. }| {
                selection.table == schema.id && !self.selections.is_recent(selection)
            });
        scans.retain(|keys| keys.needs_rows());
        if scans.is_empty() {
            return;
        }
        let has_other_source = |operation: &&Operation| {
            let row = identify_row(schema, operation);
            overwrites_values(operation)
                && (has_several_scans
                    || self.selections.has_other_selection(row)
                    || self.returned_rows.contains_row(row))
        };
        let keys: Vec<Row> = (operations.iter().filter(has_other_source))
            .map(|operation| operation.iter_key(schema).cloned().collect())
            .collect();
        // The columns of a scan of an earlier definition do not apply to the rows.
        let (scans, unchecked_scans): (Vec<_>, Vec<_>) = scans.iter().partition_map(|scan| {
            match scan.get_cut().filter(|_| scan.values.schema == *schema) {
                Some(cut) => Either::Left((&**scan, cut)),
                None => Either::Right(scan),
            }
        });
        let mut reader = reader;
        for keys in keys.chunks(KEYS_PER_READ) {
            unchecked_scans.iter().for_each(|scan| scan.check_rows(keys, &[]));
            if let Some(found) = reader
                && Box::pin(exclude_keys(found, schema, keys, &scans)).await.is_some()
            {
                continue;
            }
            scans.iter().for_each(|(scan, _)| scan.check_rows(keys, &[]));
            reader = None;
        }
    }
}

/// Removes `keys` from those of `scans` that have omitted their rows. Returns `None` if it has checked no scan.
async fn exclude_keys(
    reader: &impl RowReader,
    schema: &Arc<TableSchema>,
    keys: &[Row],
    scans: &[(&ScannedKeys, &VersionVector)],
) -> Option<()> {
    let (first_cut, last_cut) = (scans.first()?.1, scans.last()?.1);
    let (last_rows, _reservation) = reader.read_rows(schema, keys, last_cut).await.ok()?;
    // Usually the rows have not changed between the scans, so that two reads serve all.
    let is_unchanged = first_cut == last_cut
        || (reader.read_rows(schema, keys, first_cut).await)
            .is_ok_and(|(rows, _)| rows == last_rows);
    let last_rows = last_rows.into_iter().flatten().collect_vec();
    for &(scan, cut) in scans {
        if is_unchanged || cut == last_cut {
            scan.check_rows(keys, &last_rows);
        } else {
            let (rows, _reservation) =
                reader.read_rows(schema, keys, cut).await.unwrap_or_default();
            scan.check_rows(keys, &rows.into_iter().flatten().collect_vec());
        }
    }
    Some(())
}
