//! Finds a key that has two values for one column, in a load of files with only some columns.
//!
//! The rows of those files update existing ones. So a later chunk would read the row of an earlier one, and
//! overwrite it without a conflict. The check sorts 16 bytes of hashes for each row, one bucket at a time.

use std::collections::BTreeMap;
use std::io::{BufWriter, Read, Seek, Write};
use std::sync::{Arc, Mutex};

use arrow::array::RecordBatch;
use arrow::row::{RowConverter, SortField};
use arrow::util::display::array_value_to_string;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rumordb_types::{SqlError, SqlResult, SqlState};
use tempfile::SpooledTempFile;

use crate::source::{Source, stream_pieces};
use crate::table::Table;
use crate::{get_core_count, run_blocking};

const BUCKET_COUNT: usize = 128;
/// A larger bucket moves to a temporary file.
const MAX_BUCKET_BYTE_COUNT: usize = 2 << 20;
/// The low bits of a digest are a hash of the row's values. The others identify its key.
const VALUE_BIT_COUNT: u32 = 32;

/// Fails with SQLSTATE 21000 if `sources` have such a key of `table`.
pub async fn check_duplicate_keys(table: &Table, sources: &[Arc<Source>]) -> SqlResult<()> {
    let (key_columns, other_columns): (Vec<_>, Vec<_>) =
        table.columns.iter().partition(|column| column.is_primary_key);
    let key_names: Arc<[String]> = key_columns.iter().map(|column| column.name.clone()).collect();
    // The columns that the same files supply are compared in one pass.
    let mut names_by_sources = BTreeMap::<_, Vec<_>>::new();
    for column in other_columns {
        let has_column = |source: &Arc<Source>| {
            let schema = source.get_schema();
            table.is_key_supplied(schema) && schema.index_of(&column.name).is_ok()
        };
        let indices = sources.iter().positions(has_column).collect_vec();
        names_by_sources.entry(indices).or_default().push(column.name.clone());
    }
    for (indices, names) in names_by_sources {
        let sources = indices.into_iter().map(|index| sources[index].clone()).collect_vec();
        if sources.iter().any(|source| table.is_partial_row(source.get_schema())) {
            compare_columns(&sources, key_names.clone(), names.into()).await?;
        }
    }
    Ok(())
}

/// Fails if `sources` have a key with different values in the columns `value_names`.
async fn compare_columns(
    sources: &[Arc<Source>],
    key_names: Arc<[String]>,
    value_names: Arc<[String]>,
) -> SqlResult<()> {
    let create_bucket = |_| BufWriter::new(SpooledTempFile::new(MAX_BUCKET_BYTE_COUNT));
    let buckets = Arc::new(Mutex::new((0..BUCKET_COUNT).map(create_bucket).collect_vec()));
    let (names, output) = ([key_names.clone(), value_names.clone()], buckets.clone());
    visit_batches(sources, move |batch| {
        let digests = compute_digests(&batch, &names[0], &names[1])?;
        let mut buckets = output.lock().expect("no holder panics");
        for digest in digests {
            let index = (digest >> VALUE_BIT_COUNT) as usize % BUCKET_COUNT;
            buckets[index].write_all(&digest.to_le_bytes())?;
        }
        Ok(())
    })
    .await?;
    let buckets = std::mem::take(&mut *buckets.lock().expect("no holder panics"));
    let Some(key_hash) = run_blocking(|| find_duplicate_key(buckets)).await? else { return Ok(()) };
    visit_batches(sources, move |batch| {
        let digests = compute_digests(&batch, &key_names, &value_names)?;
        let Some(row) = digests.iter().position(|digest| digest >> VALUE_BIT_COUNT == key_hash)
        else {
            return Ok(());
        };
        let values = key_names.iter().map(|name| array_value_to_string(&batch[name.as_str()], row));
        let (names, values) =
            (key_names.join(", "), values.try_collect::<_, Vec<_>, _>()?.join(", "));
        let message = format!("key ({names})=({values:.200}) occurs twice with different values");
        Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message))
    })
    .await
}

/// Passes the rows of `sources` to `visit_batch` on several threads, and returns the first error in file order.
async fn visit_batches(
    sources: &[Arc<Source>],
    visit_batch: impl Fn(RecordBatch) -> SqlResult<()> + Clone + Send + 'static,
) -> SqlResult<()> {
    let tasks = stream_pieces(sources).map(|piece| {
        let visit_batch = visit_batch.clone();
        run_blocking(move || piece?.read_batches(visit_batch))
    });
    tasks.buffered(get_core_count()).try_collect().await
}

/// Returns a digest of the columns `key_names` and `value_names` in each row of `batch`.
fn compute_digests(
    batch: &RecordBatch,
    key_names: &[String],
    value_names: &[String],
) -> SqlResult<Vec<u128>> {
    let hash_rows = |columns: &[String]| -> SqlResult<Vec<u128>> {
        let arrays = columns.iter().map(|name| batch[name.as_str()].clone()).collect_vec();
        let fields = arrays.iter().map(|array| SortField::new(array.data_type().clone()));
        let rows = RowConverter::new(fields.collect())?.convert_columns(&arrays)?;
        let hash_row = |row: arrow::row::Row| {
            let hash = blake3::hash(row.data());
            u128::from_le_bytes(hash.as_bytes().as_chunks().0[0])
        };
        Ok(rows.iter().map(hash_row).collect())
    };
    let hashes = hash_rows(key_names)?.into_iter().zip(hash_rows(value_names)?);
    Ok(hashes
        .map(|(key, row)| key << VALUE_BIT_COUNT | row >> (u128::BITS - VALUE_BIT_COUNT))
        .collect())
}

/// Returns the hash of a key that has different digests in `buckets`.
fn find_duplicate_key(buckets: Vec<BufWriter<SpooledTempFile>>) -> SqlResult<Option<u128>> {
    for bucket in buckets {
        let (mut file, mut bytes) =
            (bucket.into_inner().map_err(|error| error.into_error())?, Vec::new());
        file.rewind()?;
        file.read_to_end(&mut bytes)?;
        let digests = bytes.as_chunks().0.iter().map(|&bytes| u128::from_le_bytes(bytes));
        let key_hashes = digests.sorted_unstable().dedup().map(|digest| digest >> VALUE_BIT_COUNT);
        if let Some((key_hash, _)) = key_hashes.tuple_windows().find(|(left, right)| left == right)
        {
            return Ok(Some(key_hash));
        }
    }
    Ok(None)
}
