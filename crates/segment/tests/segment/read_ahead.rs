//! The ranges that a column asks the device to read ahead.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use arrow::array::Int64Array;
use rumordb_filesystem::File;
use rumordb_segment::{PageCache, Segment, SegmentSchema, SegmentWriter, VECTOR_SIZE};
use rumordb_types::{ColumnId, ColumnType};

/// A read-only file that adds up the lengths of the prefetched ranges.
#[derive(Debug)]
struct RecordingFile {
    bytes: Vec<u8>,
    prefetched_length: Mutex<u64>,
}

impl File for RecordingFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        buffer.copy_from_slice(&self.bytes[offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn prefetch_range(&self, range: Range<u64>) {
        *self.prefetched_length.lock().unwrap() += range.end - range.start;
    }

    fn write_all_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.bytes.len() as u64)
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn only_the_requested_pages_outside_the_cache_are_prefetched() {
    let columns = vec![(ColumnId(1), ColumnType::BigInt)];
    let mut writer = SegmentWriter::for_memory(SegmentSchema { columns, key_columns: vec![] });
    // Each value needs one byte.
    let values = (0..150 * VECTOR_SIZE as i64).map(|row| row % 256);
    writer.append_rows(&[Arc::new(Int64Array::from_iter_values(values))]).unwrap();
    let bytes = writer.finish_block().unwrap().to_vec();
    let file = Arc::new(RecordingFile { bytes, prefetched_length: Mutex::default() });
    let segment = Segment::open_file(file.clone(), &PageCache::new(64 << 20)).unwrap();
    let column = segment.get_column(ColumnId(1)).unwrap();
    let count_prefetched_vectors = |vector_indices| {
        *file.prefetched_length.lock().unwrap() = 0;
        column.prefetch_vectors(vector_indices);
        *file.prefetched_length.lock().unwrap() as usize / VECTOR_SIZE
    };
    assert_eq!(count_prefetched_vectors(10..140), 130);
    // This caches the group of the vectors from 64 to 127.
    column.open_scan_cursor(150).unpack_vector(70).unwrap();
    assert_eq!(count_prefetched_vectors(10..140), 66);
}
