//! The file of a slope table: its pages, and then a record that lists them.
//!
//! Slopes never change, so the file is written once. It then takes over the pages of the cache file.

use std::sync::Arc;

use parking_lot::RwLock;
use rumordb_storage::{AggregateFile, CachedBytes, Storage};
use rumordb_types::SqlResult;
use rumordb_types::error::build_corruption_error;
use rumordb_types::hash::hash_bytes;
use serde::{Deserialize, Serialize};

use super::{PAGE_OVERHEAD_BYTES, PageBytes, SlopeTable, StoredPage};
use crate::saved_records::{read_record, write_record};

/// A page that is not in memory.
pub(super) enum FilePage {
    Temporary(CachedBytes),
    Saved { file: Arc<AggregateFile>, offset: u64, checksum: u64 },
}

/// Where a table has been saved.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlopeLocation {
    /// That of the [`AggregateFile`], which is random.
    pub file_number: u64,
    directory_offset: u64,
}

#[derive(Serialize, Deserialize)]
struct Directory {
    location: SlopeLocation,
    covered_hashes: Option<Vec<u64>>,
    result_count: usize,
    pages: Vec<PageDescriptor>,
}

#[derive(Serialize, Deserialize)]
struct PageDescriptor {
    first_hash: u64,
    key_count: u32,
    byte_count: u32,
    checksum: u64,
    is_in_memory: bool,
}

impl FilePage {
    pub fn read_page(&self, byte_count: u32) -> SqlResult<Vec<u8>> {
        let mut bytes = vec![0; byte_count as usize];
        match self {
            Self::Temporary(cached) => cached.read_bytes(&mut bytes)?,
            Self::Saved { file, offset, checksum } => {
                file.read_bytes(&mut bytes, *offset)?;
                if hash_bytes(&bytes) != *checksum {
                    let cause =
                        format!("the checksum of the page at offset {offset} does not match");
                    return Err(build_corruption_error("a file of slopes", cause));
                }
            }
        }
        Ok(bytes)
    }
}

impl SlopeTable {
    /// Writes the table to a new file beside `view_file`, unless its earlier one still exists.
    pub fn save_table(
        &self,
        view_file: &AggregateFile,
        storage: &Storage,
    ) -> SqlResult<SlopeLocation> {
        let saved = *self.saved_location.lock();
        if let Some(location) = saved.filter(|one| view_file.open_slopes(one.file_number).exists())
        {
            return Ok(location);
        }
        let directory_offset = self.pages.iter().map(|page| u64::from(page.byte_count)).sum();
        let location = SlopeLocation { file_number: rand::random(), directory_offset };
        let file = Arc::new(view_file.open_slopes(location.file_number));
        let (covered_hashes, result_count) = (self.covered_hashes.clone(), self.result_count);
        let mut directory = Directory { location, covered_hashes, result_count, pages: Vec::new() };
        storage.write_aggregate_file(&file, directory_offset, |output| {
            for page in &self.pages {
                let (&StoredPage { first_hash, key_count, byte_count, .. }, bytes) =
                    (page, page.read_bytes()?);
                output.write_all(&bytes)?;
                directory.pages.push(PageDescriptor {
                    first_hash,
                    key_count,
                    byte_count,
                    checksum: hash_bytes(&bytes),
                    is_in_memory: matches!(page.bytes, PageBytes::Memory(_)),
                });
            }
            write_record(output, &directory)
        })?;
        for (page, saved) in self.pages.iter().zip(directory.list_file_pages(&file)) {
            if let PageBytes::File(file_page) = &page.bytes {
                *file_page.write() = saved;
            }
        }
        *self.saved_location.lock() = Some(location);
        Ok(location)
    }

    /// Opens the result of [`Self::save_table`]. It reads only the pages that were in memory.
    pub fn load_table(view_file: &AggregateFile, location: SlopeLocation) -> SqlResult<Self> {
        let file = Arc::new(view_file.open_slopes(location.file_number));
        let directory =
            read_record::<Directory>(&mut file.open_reader(location.directory_offset)?)?;
        let directory = directory.filter(|directory| directory.location == location);
        let directory = directory
            .ok_or_else(|| build_corruption_error("a file of slopes", "it has no directory"))?;
        let mut byte_count = directory.covered_hashes.as_deref().map_or(0, size_of_val);
        let load_page = |(descriptor, page): (&PageDescriptor, FilePage)| {
            let &PageDescriptor { first_hash, key_count, is_in_memory, .. } = descriptor;
            byte_count += PAGE_OVERHEAD_BYTES;
            let bytes = if is_in_memory {
                byte_count += descriptor.byte_count as usize;
                PageBytes::Memory(page.read_page(descriptor.byte_count)?.into())
            } else {
                PageBytes::File(RwLock::new(page))
            };
            Ok(StoredPage { first_hash, key_count, byte_count: descriptor.byte_count, bytes })
        };
        let pages = directory.pages.iter().zip(directory.list_file_pages(&file));
        let pages = pages.map(load_page).collect::<SqlResult<_>>()?;
        let Directory { covered_hashes, result_count, .. } = directory;
        let saved_location = Some(location).into();
        Ok(Self { covered_hashes, result_count, pages, byte_count, saved_location })
    }

    /// Returns the number of the file that [`Self::save_table`] has written.
    pub fn find_file_number(&self) -> Option<u64> {
        self.saved_location.lock().map(|location| location.file_number)
    }

    /// Starts to read the saved pages of the ascending `hashes` from the device, all at once.
    pub fn prefetch_pages(&self, hashes: impl Iterator<Item = u64>) {
        let mut previous_count = 0;
        for hash in hashes {
            let page_count = self.pages.partition_point(|page| page.first_hash <= hash);
            if std::mem::replace(&mut previous_count, page_count) != page_count
                && let StoredPage { bytes: PageBytes::File(page), byte_count, .. } =
                    &self.pages[page_count - 1]
                && let FilePage::Saved { file, offset, .. } = &*page.read()
            {
                file.prefetch_range(*offset..offset + u64::from(*byte_count));
            }
        }
    }
}

impl Directory {
    fn list_file_pages(&self, file: &Arc<AggregateFile>) -> impl Iterator<Item = FilePage> {
        self.pages.iter().scan(0, |end, &PageDescriptor { byte_count, checksum, .. }| {
            let offset = std::mem::replace(end, *end + u64::from(byte_count));
            Some(FilePage::Saved { file: Arc::clone(file), offset, checksum })
        })
    }
}
