//! The index of a column: posting lists in a file beside its segment (I10).
//!
//! A row's *list* is its dictionary code, or, without a dictionary, a prefix of its value's hash. A *posting*
//! has the list in its upper 32 bits and the row index in its lower ones. The file has the ascending postings
//! in pages, then a [`Directory`] of those, and then the location of that. So a search reads the pages of its
//! lists, and only the directory is cached. After any error of the file, the search compares all rows.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use rumordb_filesystem::File;
use rumordb_types::hash::{NULL_HASH, hash_array};
use rumordb_types::{SqlResult, SqlState};
use serde::{Deserialize, Serialize};

use crate::cache::{CacheKey, Cacheable};
use crate::footer::{HashPage, read_serialized_page, write_serialized_page};
use crate::hash_list::{HASH_BLOCK_SIZE, find_hash_pages};
use crate::page::{PageLocation, PageReader, PageSink, PageSource};
use crate::{Column, VECTOR_SIZE, check_integrity, decode_hashes, encode_hashes};

/// Raise it whenever the file changes. The index of another version is built again.
const FORMAT_VERSION: u32 = 1;
/// The length and the checksum of the directory, and the format version.
const TRAILER_LENGTH: usize = 12;
/// A smaller segment is searched about as fast without an index.
const MIN_INDEXED_ROW_COUNT: usize = 4 * VECTOR_SIZE;
/// A page has 3 to 4 KiB.
const POSTINGS_PER_PAGE: usize = 2 * HASH_BLOCK_SIZE;
/// The number of hash prefixes for each row. Another value with the same prefix costs a read of the column.
const PREFIXES_PER_ROW: u64 = 32;

/// The files with the indexes of one segment, by the index of their column.
pub trait IndexFiles: Debug + Send + Sync {
    /// Returns whether the complete file exists, without I/O.
    fn has_file(&self, column_index: usize) -> bool;
    /// Opens the file. A missing one is reported as corruption.
    fn open_file(&self, column_index: usize) -> SqlResult<Arc<dyn File>>;
    /// Creates the file with `write`, unless another call is doing so or the segment has been removed.
    fn write_file(
        &self,
        column_index: usize,
        write: &dyn Fn(Arc<dyn File>) -> SqlResult<()>,
    ) -> SqlResult<()>;
    /// Removes the file, if it exists.
    fn remove_file(&self, column_index: usize);
}

#[derive(Serialize, Deserialize)]
struct Directory {
    /// [`Column::compute_digest`] of the indexed column.
    column_digest: u64,
    pages: Vec<HashPage>,
}

impl Cacheable for Directory {
    fn get_byte_count(&self) -> usize {
        self.pages.capacity() * size_of::<HashPage>()
    }
}

/// The outcome of [`Column::search_index`].
pub(crate) enum IndexSearch {
    /// Ascending indices.
    Rows(Vec<u32>),
    TooManyRows,
    /// The column has no readable index.
    Unavailable,
}

impl Column {
    /// The temporary memory of [`Self::build_index`].
    pub const INDEX_BUILD_BYTES_PER_ROW: usize = 2 * size_of::<u64>();
    /// An upper estimate of the size of an index.
    pub const INDEX_FILE_BYTES_PER_ROW: usize = 4;

    /// Returns whether the column lacks an index, and can have one.
    pub fn needs_index(&self) -> bool {
        self.is_searchable()
            && self.get_row_count() >= MIN_INDEXED_ROW_COUNT
            && self.get_index_files().is_some_and(|files| !files.has_file(self.get_index()))
    }

    /// Returns true, for one caller, each time that searches have compared all rows `search_count` times.
    pub fn claim_index_build(&self, search_count: usize) -> bool {
        let min_count = search_count * self.get_row_count();
        let reset_count = |count| (count >= min_count).then_some(0);
        self.get_searched_row_count().fetch_update(Relaxed, Relaxed, reset_count).is_ok()
    }

    /// Writes the index if the column needs one, unless another thread is doing so.
    pub fn build_index(&self) -> SqlResult<()> {
        match self.get_index_files().filter(|_| self.needs_index()) {
            Some(files) => files.write_file(self.get_index(), &|file| self.write_index(file)),
            None => Ok(()),
        }
    }

    /// Returns whether the file of the index exists.
    pub fn has_index(&self) -> bool {
        self.get_index_files().is_some_and(|files| files.has_file(self.get_index()))
    }

    /// Removes the file of the index, if it exists.
    pub fn remove_index(&self) {
        self.get_index_files().inspect(|files| files.remove_file(self.get_index()));
        let source = self.get_source();
        source.cache.iter().for_each(|cache| cache.remove_entry(source.id, self.build_index_key()));
    }

    /// Finds the rows of the ascending `vector_indices` with `hashes`, whose dictionary codes are
    /// `codes`, unless `is_too_many` holds for the length of their lists.
    pub(crate) fn search_index(
        &self,
        hashes: &[u64],
        codes: Option<&[u32]>,
        vector_indices: &[usize],
        is_too_many: impl Fn(usize) -> bool,
    ) -> SqlResult<IndexSearch> {
        let files = self.get_index_files().filter(|files| files.has_file(self.get_index()));
        let Some(files) = files else { return Ok(IndexSearch::Unavailable) };
        let Some((first, last)) = vector_indices.first().zip(vector_indices.last()) else {
            return Ok(IndexSearch::Rows(Vec::new()));
        };
        let range = (first * VECTOR_SIZE) as u32..((last + 1) * VECTOR_SIZE) as u32;
        let list_prefixes =
            || hashes.iter().map(|&hash| self.compute_prefix(hash)).dedup().collect();
        let lists: Vec<u32> = codes.map_or_else(list_prefixes, <[u32]>::to_vec);
        let mut rows = match self.read_lists(files, &lists, range, is_too_many) {
            Ok(Some(rows)) => rows,
            Ok(None) => return Ok(IndexSearch::TooManyRows),
            Err(error) => {
                if error.state == SqlState::DATA_CORRUPTED {
                    tracing::warn!(%error, "removing an index that is damaged or missing");
                    self.remove_index();
                }
                return Ok(IndexSearch::Unavailable);
            }
        };
        rows.sort_unstable();
        if vector_indices.len() <= last - first {
            rows.retain(|&row| vector_indices.binary_search(&(row as usize / VECTOR_SIZE)).is_ok());
        }
        if codes.is_none() && !rows.is_empty() {
            let mut row_hashes =
                hash_array(&self.open_cursor().take_distinct_rows(&rows)?)?.into_iter();
            rows.retain(|_| {
                row_hashes.next().is_some_and(|hash| hashes.binary_search(&hash).is_ok())
            });
        }
        Ok(IndexSearch::Rows(rows))
    }

    /// Returns the rows in `range` of the ascending `lists`, or `None` if `is_too_many` holds for their count.
    fn read_lists(
        &self,
        files: &dyn IndexFiles,
        lists: &[u32],
        range: Range<u32>,
        is_too_many: impl Fn(usize) -> bool,
    ) -> SqlResult<Option<Vec<u32>>> {
        let file = files.open_file(self.get_index())?;
        let load_directory = || self.read_directory(&file);
        let directory = self.get_source().get_or_load(self.build_index_key(), load_directory)?;
        let pages = &directory.pages;
        let locate_list = |&list: &u32| {
            let bounds = build_posting(list, range.start)..=build_posting(list, range.end - 1);
            (find_hash_pages(pages, &bounds), bounds)
        };
        let lists = lists.iter().map(locate_list).collect_vec();
        // Only the first and the last page of a list have other postings.
        let inner_page_counts = lists.iter().map(|(indices, _)| indices.len().saturating_sub(2));
        if is_too_many(inner_page_counts.sum::<usize>() * POSTINGS_PER_PAGE) {
            return Ok(None);
        }
        let length = pages.last().map_or(0, |last| last.page.offset + u64::from(last.page.length));
        // Without a cache, a failed read does not count as damage of the segment.
        let mut reader = PageReader::new(&Arc::new(PageSource::for_file(file, 0..length, None)));
        let (mut rows, mut postings, mut decoded_index) = (Vec::new(), Vec::new(), None);
        for (page_indices, bounds) in lists {
            pages[page_indices.clone()].last().inspect(|last| reader.prefetch_through(last.page));
            for page_index in page_indices {
                if decoded_index.replace(page_index) != Some(page_index) {
                    postings.clear();
                    decode_hashes(reader.read_page(pages[page_index].page)?, &mut postings)?;
                }
                let start = postings.partition_point(|posting| posting < bounds.start());
                let end = postings.partition_point(|posting| posting <= bounds.end());
                rows.extend(postings[start..end].iter().map(|&posting| posting as u32));
            }
        }
        Ok((!is_too_many(rows.len())).then_some(rows))
    }

    fn read_directory(&self, file: &Arc<dyn File>) -> SqlResult<Directory> {
        let source = Arc::new(PageSource::for_file(file.clone(), 0..file.get_length()?, None));
        let trailer_offset = source.length.saturating_sub(TRAILER_LENGTH as u64);
        let trailer = source.read_bytes(trailer_offset, TRAILER_LENGTH)?;
        let [length, checksum, version] =
            std::array::from_fn(|index| u32::from_le_bytes(trailer.as_chunks().0[index]));
        check_integrity(version == FORMAT_VERSION, "an index has another format version")?;
        let location =
            PageLocation { offset: trailer_offset.wrapping_sub(length.into()), length, checksum };
        let directory: Directory = read_serialized_page(&source, location)?;
        let is_current = directory.column_digest == self.compute_digest();
        check_integrity(is_current, "an index belongs to another column")?;
        Ok(directory)
    }

    fn write_index(&self, file: Arc<dyn File>) -> SqlResult<()> {
        let mut postings = self.list_postings()?;
        // The sort is stable, so the rows of each list ascend.
        radsort::sort_by_key(&mut postings, |posting| (posting >> 32) as u32);
        let mut sink = PageSink::new(Some(file));
        let write_page = |postings: &[u64]| {
            let page = sink.write_page(|output| encode_hashes(postings, output))?;
            Ok(HashPage { page, first_hash: postings[0] })
        };
        let pages = postings.chunks(POSTINGS_PER_PAGE).map(write_page).collect::<SqlResult<_>>()?;
        let directory = Directory { column_digest: self.compute_digest(), pages };
        let location = write_serialized_page(&directory, &mut sink)?;
        let trailer = [location.length, location.checksum, FORMAT_VERSION];
        sink.write_page(|output| output.extend(trailer.map(u32::to_le_bytes).as_flattened()))?;
        sink.into_source(None).map(drop)
    }

    /// Returns the posting of each row that is not NULL, in the order of the rows.
    fn list_postings(&self) -> SqlResult<Vec<u64>> {
        let (mut cursor, row_count) = (self.open_cursor(), self.get_row_count());
        let mut postings = Vec::with_capacity(row_count - self.get_null_count());
        self.prefetch_vectors(0..row_count.div_ceil(VECTOR_SIZE));
        for vector_index in 0..row_count.div_ceil(VECTOR_SIZE) {
            let rows = (vector_index * VECTOR_SIZE) as u32..;
            if let Some(dictionary) = self.get_dictionary() {
                let codes = cursor.unpack_vector(vector_index)?;
                let listed = (codes.iter().zip(rows))
                    .filter(|(code, _)| (**code as usize) < dictionary.get_entry_count());
                postings.extend(listed.map(|(&code, row)| build_posting(code, row)));
                continue;
            }
            let values = cursor.read_array(vector_index)?;
            let listed = (hash_array(&values)?.into_iter().zip(rows)).filter(|&(hash, row)| {
                hash != NULL_HASH || values.is_valid(row as usize % VECTOR_SIZE)
            });
            postings
                .extend(listed.map(|(hash, row)| build_posting(self.compute_prefix(hash), row)));
        }
        Ok(postings)
    }

    fn get_index_files(&self) -> Option<&dyn IndexFiles> {
        self.get_source().index_files.get().map(Box::as_ref)
    }

    fn build_index_key(&self) -> CacheKey {
        CacheKey::IndexDirectory { column_index: self.get_index() }
    }

    /// Maps `hash` to a list of a column without a dictionary. The result ascends with `hash`.
    fn compute_prefix(&self, hash: u64) -> u32 {
        (((hash >> 32) * PREFIXES_PER_ROW * self.get_row_count() as u64) >> 32) as u32
    }
}

fn build_posting(list: u32, row_index: u32) -> u64 {
    u64::from(list) << 32 | u64::from(row_index)
}
