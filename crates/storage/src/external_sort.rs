//! A sort in bounded memory: sorted runs in a temporary file, then one merge.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_filesystem::File;
use rumordb_types::SqlResult;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::encoding::{compress_value, decompress_value};
use crate::files::FileStore;

/// The merge holds one chunk of each run, so it stays within the limit up to this many runs.
const CHUNKS_PER_RUN: usize = 512;

pub(crate) struct ExternalSorter<'a, T> {
    files: &'a FileStore,
    byte_limit: usize,
    items: Vec<T>,
    byte_count: usize,
    file: Option<Arc<dyn File>>,
    /// The locations of the chunks of each run.
    runs: Vec<Vec<Range<u64>>>,
}

impl<'a, T: Ord + Serialize + DeserializeOwned> ExternalSorter<'a, T> {
    pub fn new(files: &'a FileStore, byte_limit: usize) -> Self {
        Self { files, byte_limit, items: Vec::new(), byte_count: 0, file: None, runs: Vec::new() }
    }

    /// Adds `item`, which owns about `heap_size` bytes.
    pub fn add_item(&mut self, item: T, heap_size: usize) -> SqlResult<()> {
        self.items.push(item);
        self.byte_count += size_of::<T>() + heap_size;
        if self.byte_count > self.byte_limit { self.write_run() } else { Ok(()) }
    }

    pub fn visit_in_order(
        mut self,
        mut visit_item: impl FnMut(T) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let Some(file) = self.file.clone() else {
            return self.items.into_iter().sorted_unstable().try_for_each(visit_item);
        };
        self.write_run()?;
        let read_chunk = |location: Range<u64>| {
            let mut bytes = vec![0; (location.end - location.start) as usize];
            file.read_exact_at(&mut bytes, location.start)?;
            decompress_value::<Vec<T>>(&bytes, "a temporary file")
        };
        let runs = self.runs.into_iter().map(|run| run.into_iter().map(read_chunk).flatten_ok());
        let mut items = runs.kmerge_by(|left, right| match (left, right) {
            (Ok(left), Ok(right)) => left < right,
            (left, _) => left.is_err(),
        });
        items.try_for_each(|item| visit_item(item?))
    }

    fn write_run(&mut self) -> SqlResult<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(self.files.plan_temporary_file()()?),
        };
        self.items.sort_unstable();
        let mut offset = file.get_length()?;
        let mut run = Vec::new();
        for chunk in self.items.chunks(self.items.len().div_ceil(CHUNKS_PER_RUN).max(1)) {
            let bytes = compress_value(&chunk)?;
            file.write_all_at(&bytes, offset)?;
            run.push(offset..offset + bytes.len() as u64);
            offset += bytes.len() as u64;
        }
        self.runs.push(run);
        self.items.clear();
        self.byte_count = 0;
        Ok(())
    }
}
