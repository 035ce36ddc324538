//! Reads the conflicts of a backup, as calls of `restore_catalog`.

use anyhow::{Context, Result};
use arrow::array::{AsArray, RecordBatch};
use itertools::Itertools;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rumordb_catalog::CatalogDump;
use tokio::sync::mpsc;

use super::catalog_calls::format_restore_calls;
use crate::location::InputFile;

/// The size of the conflicts in one transaction, unless a single one is larger.
const TRANSACTION_BYTES: usize = 512 << 10;
/// The size of the largest conflict whose call fits in a protocol message, also after its quotes are escaped.
const MAX_CONFLICT_BYTES: usize = 15 << 20;
const ROWS_PER_BATCH: usize = 64;

/// Sends the statements of each transaction that restores some conflicts of `file`. It blocks.
pub(super) fn read_conflict_calls(
    file: &InputFile,
    sender: &mpsc::Sender<Vec<String>>,
) -> Result<()> {
    let path = &file.location;
    let batches = ParquetRecordBatchReaderBuilder::try_new(file.open_reader()?)?;
    let batches = batches.with_batch_size(ROWS_PER_BATCH).build()?;
    let send_calls = |conflicts| {
        file.check_version().map_err(crate::LoadError)?;
        let calls = format_restore_calls(&CatalogDump { conflicts, ..Default::default() })?;
        anyhow::Ok(sender.blocking_send(calls)?)
    };
    let (mut conflicts, mut byte_count) = (Vec::new(), 0);
    for batch in batches {
        for row in list_rows(&batch?).with_context(|| format!("{path} has other columns"))? {
            let row_size = row.iter().map(String::len).sum::<usize>();
            if row_size > MAX_CONFLICT_BYTES {
                let [id, table_name, ..] = &row;
                eprintln!(
                    "warning: conflict {id} of table \"{table_name}\" exceeds {MAX_CONFLICT_BYTES} bytes and is not restored; its values stay in {path}"
                );
                continue;
            }
            if byte_count + row_size > TRANSACTION_BYTES && !conflicts.is_empty() {
                send_calls(std::mem::take(&mut conflicts))?;
                byte_count = 0;
            }
            byte_count += row_size;
            conflicts.push(row);
        }
    }
    send_calls(conflicts)
}

fn list_rows(batch: &RecordBatch) -> Option<Vec<[String; 6]>> {
    let read_row = |index| {
        let columns = batch.columns().iter().filter_map(|column| column.as_string_opt::<i32>());
        columns.map(|column| column.value(index).to_owned()).collect_array()
    };
    (0..batch.num_rows()).map(read_row).collect()
}
