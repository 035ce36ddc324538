//! Finds the written rows that a scan has omitted, if its result does not name its rows.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{Operation, TableSchema};

use super::operations::{RowId, identify_row, overwrites_values};
use super::scanned_keys::MAX_KEY_COUNT;
use super::selections::Selections;
use super::{ReadSet, RowReader, ScannedKeys};
use crate::Row;

impl Selections {
    /// Returns whether a query other than a keyed scan is known to have selected `row`.
    fn has_other_selection(&self, row @ (table, key_hash): RowId) -> bool {
        self.selections.contains_key(&(table, Some(key_hash)))
            || self.selections.get(&(table, None)).is_some_and(|scan| !scan.is_aggregated)
            || self.earlier_rows.contains_key(&row)
            || self.evicted_reads.find_selection(row).is_some()
    }
}

impl ReadSet {
    /// Records in the session's scans which of the rows that `operations` overwrite they have omitted.
    pub async fn record_omitted_rows(
        &mut self,
        reader: &impl RowReader,
        schema: &Arc<TableSchema>,
        operations: &[Operation],
    ) {
        let Selections { keyed_scans, deferred_scans, .. } = &self.selections;
        let mut scans = (self.returned_rows.list_scans())
            .chain(keyed_scans.iter().map(|(table, keys, _)| (*table, keys)))
            .chain(deferred_scans.iter().map(|(table, keys)| (*table, keys)))
            .filter_map(|(table, keys)| (table == schema.id).then_some(keys))
            .unique_by(|keys| Arc::as_ptr(keys).addr())
            .cloned()
            .collect_vec();
        // A recent scan is also the source of the rows that it has omitted, unless they have another.
        let has_several_scans = scans.len() > 1
            || keyed_scans
                .iter()
                .any(|(table, _, scan)| *table == schema.id && !self.selections.is_recent(scan));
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
        let keys: Vec<Row> = (operations.iter().filter(has_other_source).take(MAX_KEY_COUNT))
            .map(|operation| operation.iter_key(schema).cloned().collect())
            .collect();
        // The columns of a scan of an earlier definition do not apply to the rows.
        for scan in scans.extract_if(.., |scan| scan.schema != *schema) {
            scan.check_rows(&keys, &[]);
        }
        if !keys.is_empty() {
            Box::pin(exclude_keys(reader, schema, &keys, &scans)).await;
        }
    }
}

/// Removes `keys` from those of `scans` that have omitted their rows. A key stays if its row cannot be read.
async fn exclude_keys(
    reader: &impl RowReader,
    schema: &Arc<TableSchema>,
    keys: &[Row],
    scans: &[Arc<ScannedKeys>],
) -> Option<()> {
    let scans = Vec::from_iter(scans.iter().filter_map(|scan| Some((scan, scan.cut.get()?))));
    let (first_cut, last_cut) = (scans.first()?.1, scans.last()?.1);
    let (last_rows, _reservation) = reader.read_rows(schema, keys, last_cut).await.ok()?;
    // Usually the rows have not changed between the scans, so that two reads serve all.
    let is_unchanged = first_cut == last_cut
        || (reader.read_rows(schema, keys, first_cut).await)
            .is_ok_and(|(rows, _)| rows == last_rows);
    let last_rows = last_rows.into_iter().flatten().collect_vec();
    for (scan, cut) in scans {
        let earlier_rows;
        let rows = if is_unchanged || cut == last_cut {
            &last_rows
        } else if let Ok((rows, reservation)) = reader.read_rows(schema, keys, cut).await {
            earlier_rows = (rows.into_iter().flatten().collect_vec(), reservation);
            &earlier_rows.0
        } else {
            continue;
        };
        scan.check_rows(keys, rows);
    }
    Some(())
}
