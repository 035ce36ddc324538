//! Measures the size and the speed of a segment of one partition's sales.
//!
//! Usage: `cargo run --release -p rumordb-segment --example measure_segment [narrow|wide]`

use std::hint::black_box;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use rumordb_filesystem::{DiskFileSystem, FileSystem};
use rumordb_segment::*;
use rumordb_types::hash::hash_array;
use rumordb_types::{ColumnId, ColumnType, SqlResult};
use rumordb_workload::{Dataset, Table};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PARTITION_COUNT: u64 = 12;
const MAIN_QUERY_COLUMNS: [u64; 5] = [1, 2, 4, 5, 6];
const REPETITION_COUNT: usize = 7;

fn main() -> SqlResult<()> {
    let is_wide = std::env::args().nth(1).is_some_and(|argument| argument == "wide");
    let batch = generate_partition(is_wide, if is_wide { 200_000 } else { TARGET_ROW_COUNT })?;
    let directory = tempfile::tempdir()?;
    let file_system = DiskFileSystem::open(directory.path())?;
    let schema = build_sales_schema();
    measure_encoding(&schema, &batch)?;

    let file = file_system.create_file(Path::new("sales"))?;
    file.write_all_at(&encode_segment(&schema, std::slice::from_ref(&batch), &[])?, 0)?;
    let cache = PageCache::new(64 << 20);
    report_time("open, per segment", 1, || Segment::open_file(Arc::clone(&file), &cache))?;
    let segment = Segment::open_file(file, &cache)?;
    measure_scans(&segment)?;
    measure_probes(&segment, batch.column(0))?;

    let block_size = batch.num_rows() / 10;
    let blocks = (0..10).map(|index| {
        Segment::open_bytes(encode_segment(
            &schema,
            &[batch.slice(index * block_size, block_size)],
            &[],
        )?)
    });
    let blocks = blocks.collect::<SqlResult<Vec<_>>>()?;
    report_time("merge ten segments, per row", batch.num_rows(), || {
        let file = file_system.create_file(Path::new("merged"))?;
        let mut writer = SegmentWriter::for_file(schema.clone(), file);
        writer.append_segments(&blocks.iter().map(|block| (block, None)).collect::<Vec<_>>())?;
        writer.finish_segment(&[], &cache)
    })
}

fn measure_encoding(schema: &SegmentSchema, batch: &RecordBatch) -> SqlResult<()> {
    let measure = |name: &str, schema: &SegmentSchema, batch: RecordBatch| {
        let (row_count, batches) = (batch.num_rows(), [batch]);
        let byte_count = encode_segment(schema, &batches, &[])?.len() as f64 / row_count as f64;
        let name = format!("encode {name} ({byte_count:.2} bytes), per row");
        report_time(&name, row_count, || encode_segment(schema, &batches, &[]))
    };
    for (index, field) in batch.schema().fields().iter().enumerate() {
        let key_columns = if index == 0 { schema.key_columns.clone() } else { Vec::new() };
        let schema = SegmentSchema { columns: vec![schema.columns[index]], key_columns };
        measure(field.name(), &schema, batch.project(&[index])?)?;
    }
    for row_count in [10, 1000, 100_000, batch.num_rows()] {
        measure(&format!("{row_count} rows"), schema, batch.slice(0, row_count))?;
    }
    Ok(())
}

fn measure_scans(segment: &Segment) -> SqlResult<()> {
    let row_count = segment.get_row_count();
    let columns =
        MAIN_QUERY_COLUMNS.map(|id| segment.get_column(ColumnId(id)).expect("a sales column"));
    report_time("unpack the main query's columns, per row", row_count, || {
        let mut cursors = columns.map(Column::open_cursor);
        for vector_index in 0..segment.get_vector_count() {
            for cursor in &mut cursors {
                black_box(cursor.unpack_vector(vector_index)?);
            }
        }
        Ok(())
    })?;
    let read_arrays = |columns: &[&Column]| {
        columns.iter().try_for_each(|column| {
            let mut cursor = column.open_cursor();
            (0..segment.get_vector_count())
                .try_for_each(|index| cursor.read_array(index).map(|array| drop(black_box(array))))
        })
    };
    report_time("the same as Arrow arrays, per row", row_count, || read_arrays(&columns))?;
    let receipts = segment.get_column(ColumnId(7)).expect("a sales column");
    report_time("receipts as Arrow arrays, per row", row_count, || read_arrays(&[receipts]))?;

    let dictionary = columns[1].get_dictionary().expect("item_id has a dictionary");
    let (entry_count, mut encoded, mut hashes) =
        (dictionary.get_entry_count(), Vec::new(), Vec::new());
    for owner_count in [12, 300] {
        report_time(
            &format!("slice item_id for {owner_count} owners, per entry"),
            entry_count,
            || {
                encoded.clear();
                let width = u64::MAX / owner_count;
                (0..owner_count).try_for_each(|owner| {
                    dictionary
                        .encode_hash_slice(owner * width..=(owner + 1) * width - 1, &mut encoded)
                        .map(drop)
                })
            },
        )?;
        println!(
            "{entry_count} entries of {:.1} bits",
            8.0 * encoded.len() as f64 / entry_count as f64
        );
    }
    report_time("decode the slices, per entry", entry_count, || {
        hashes.clear();
        decode_hashes(&encoded, &mut hashes)
    })
}

fn measure_probes(segment: &Segment, keys: &ArrayRef) -> SqlResult<()> {
    let mut row = 0;
    report_time("find and read one row, per key", 1000, || {
        (0..1000).try_for_each(|_| {
            row = (row + 1_000_003) % keys.len();
            let matches = segment.find_keys(&KeyProbe::new(vec![keys.slice(row, 1)])?)?;
            segment.take_rows(&segment.get_schema().columns, &[matches[0].row_index]).map(drop)
        })
    })?;
    for key_count in [1000, 100_000] {
        let probe = KeyProbe::new(vec![keys.slice(0, key_count)])?;
        report_time(&format!("probe {key_count} present keys, per key"), key_count, || {
            segment.find_keys(&probe)
        })?;
    }
    Ok(())
}

/// Prints the median time of `operation`, divided by `unit_count`.
fn report_time<T>(
    name: &str,
    unit_count: usize,
    mut operation: impl FnMut() -> SqlResult<T>,
) -> SqlResult<()> {
    let mut durations = Vec::new();
    for _ in 0..REPETITION_COUNT {
        let start = Instant::now();
        black_box(operation()?);
        durations.push(start.elapsed().as_nanos() as f64 / unit_count as f64);
    }
    durations.sort_by(f64::total_cmp);
    println!("{:>10.2} ns  {name}", durations[REPETITION_COUNT / 2]);
    Ok(())
}

fn generate_partition(is_wide: bool, row_count: usize) -> SqlResult<RecordBatch> {
    const BATCH_SIZE: u64 = 100_000;
    let dataset = Dataset { scale: 0.1, seed: 1, is_wide };
    let batches = (0..row_count as u64 * PARTITION_COUNT / BATCH_SIZE).map(|index| {
        let batch =
            dataset.generate_batch(Table::Sales, index * BATCH_SIZE..(index + 1) * BATCH_SIZE);
        let hashes = hash_array(batch.column(0))?;
        let is_included: Vec<bool> =
            hashes.iter().map(|&hash| hash < u64::MAX / PARTITION_COUNT).collect();
        Ok(filter_record_batch(&batch, &BooleanArray::from(is_included))?)
    });
    let batches = batches.collect::<SqlResult<Vec<_>>>()?;
    Ok(concat_batches(&batches[0].schema(), &batches)?)
}

fn build_sales_schema() -> SegmentSchema {
    use ColumnType::*;
    let money = Numeric { precision: 10, scale: 2 };
    let types = [BigInt, Integer, BigInt, BigInt, Timestamp, Integer, money, Text];
    SegmentSchema {
        columns: (0..).map(ColumnId).zip(types).collect(),
        key_columns: vec![ColumnId(0)],
    }
}
