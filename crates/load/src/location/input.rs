//! Blocking reads of a local file or an object, at any position.
//!
//! An object is fetched in blocks. They are cached, because the Parquet decoder reads each page
//! separately, and several threads read one row group.

use std::fs::{File, Metadata};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use object_store::{GetOptions, ObjectMeta, ObjectStoreExt};
use parquet::file::reader::{ChunkReader, Length};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Location;
use super::bucket::{Bucket, convert_error};

const BLOCK_LENGTH: u64 = 2 << 20;
const CACHED_BLOCK_COUNT: u64 = 256;
const CHANGED_FILE_MESSAGE: &str = "the file has changed during the load";

/// The blocks by [`Object::id`] and index. A block is used for a short time, so the oldest is evicted.
static BLOCKS: LazyLock<Cache<(u64, u64), Bytes>> = LazyLock::new(|| {
    let mut builder = OptionsBuilder::new();
    builder.shards(1).weight_capacity(CACHED_BLOCK_COUNT).hot_allocation(0.1);
    let options = builder.build().expect("the options are valid");
    Cache::with_options(options, UnitWeighter, Default::default(), DefaultLifecycle::default())
});

/// One version of a file. It holds no file descriptor.
#[derive(Clone, Debug)]
pub struct InputFile {
    pub location: Location,
    pub length: u64,
    version: Version,
}

#[derive(Clone, Debug)]
enum Version {
    Local(std::path::PathBuf, Metadata),
    Object(Arc<Object>),
}

#[derive(Debug)]
struct Object {
    id: u64,
    bucket: Arc<Bucket>,
    metadata: ObjectMeta,
}

/// An open file. Its clones share its position.
#[derive(Clone)]
pub struct FileReader {
    contents: Contents,
    length: u64,
    position: Arc<AtomicU64>,
}

#[derive(Clone)]
enum Contents {
    Local(Arc<File>),
    Object(Arc<Object>),
}

impl InputFile {
    /// Reads the current version of the file at `location`.
    pub fn open(location: &Location) -> SqlResult<Self> {
        static NEXT_OBJECT_ID: AtomicU64 = AtomicU64::new(0);
        let (length, version) = match location {
            Location::Local(path) => {
                let metadata = std::fs::metadata(path)?;
                if !metadata.is_file() {
                    return Err(SqlError::new(SqlState::IO_ERROR, "not a regular file")
                        .with_hint("A pipe cannot be loaded, because files are read twice."));
                }
                (metadata.len(), Version::Local(path.clone(), metadata))
            }
            Location::Object(bucket, key) => {
                let metadata =
                    bucket.runtime.block_on(bucket.store.head(key)).map_err(convert_error)?;
                let (id, bucket) = (NEXT_OBJECT_ID.fetch_add(1, Ordering::Relaxed), bucket.clone());
                (metadata.size, Version::Object(Object { id, bucket, metadata }.into()))
            }
        };
        Ok(Self { location: location.clone(), length, version })
    }

    /// Fails if a local file has been changed or replaced.
    pub fn open_reader(&self) -> io::Result<FileReader> {
        let contents = match &self.version {
            Version::Local(path, metadata) => {
                let file = File::open(path)?;
                compare_versions(&file.metadata()?, metadata)?;
                Contents::Local(file.into())
            }
            Version::Object(object) => Contents::Object(object.clone()),
        };
        Ok(FileReader { contents, length: self.length, position: Arc::default() })
    }

    /// Fails if a local file has been changed or replaced. Each request for an object checks that itself.
    pub fn check_version(&self) -> SqlResult<()> {
        let Version::Local(path, metadata) = &self.version else { return Ok(()) };
        Ok(compare_versions(&std::fs::metadata(path)?, metadata)?)
    }
}

fn compare_versions(actual: &Metadata, expected: &Metadata) -> io::Result<()> {
    let get_version = |file: &Metadata| (file.dev(), file.ino(), file.len(), file.modified().ok());
    if get_version(actual) == get_version(expected) {
        return Ok(());
    }
    Err(io::Error::other(CHANGED_FILE_MESSAGE))
}

impl Object {
    fn read_at(&self, buffer: &mut [u8], position: u64) -> io::Result<usize> {
        if position >= self.metadata.size {
            return Ok(0);
        }
        let index = position / BLOCK_LENGTH;
        let block = BLOCKS.get_or_insert_with(&(self.id, index), || {
            self.bucket.runtime.block_on(self.fetch_block(index)).map_err(|error| match error {
                object_store::Error::Precondition { .. } => io::Error::other(CHANGED_FILE_MESSAGE),
                error => io::Error::other(error),
            })
        })?;
        let mut rest = block.get((position % BLOCK_LENGTH) as usize..).unwrap_or_default();
        rest.read(buffer)
    }

    async fn fetch_block(&self, index: u64) -> object_store::Result<Bytes> {
        let ObjectMeta { location, size, e_tag, .. } = &self.metadata;
        let range = index * BLOCK_LENGTH..((index + 1) * BLOCK_LENGTH).min(*size);
        let options =
            GetOptions { if_match: e_tag.clone(), range: Some(range.into()), ..Default::default() };
        let object = self.bucket.store.get_opts(location, options).await?;
        // Some servers ignore `If-Match`.
        if object.meta.size != *size
            || object
                .meta
                .e_tag
                .as_ref()
                .zip(e_tag.as_ref())
                .is_some_and(|(actual, expected)| actual != expected)
        {
            let (path, source) = (location.to_string(), CHANGED_FILE_MESSAGE.into());
            return Err(object_store::Error::Precondition { path, source });
        }
        object.bytes().await
    }
}

impl FileReader {
    pub fn get_position(&self) -> u64 {
        self.position.load(Ordering::Relaxed)
    }

    /// Returns a reader with its own position, which starts as `position`.
    pub fn start_at(&self, position: u64) -> Self {
        Self { position: Arc::new(position.into()), ..self.clone() }
    }
}

impl Read for FileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = match &self.contents {
            Contents::Local(file) => file.read_at(buffer, self.get_position())?,
            Contents::Object(object) => object.read_at(buffer, self.get_position())?,
        };
        self.position.fetch_add(byte_count as u64, Ordering::Relaxed);
        Ok(byte_count)
    }
}

impl Length for FileReader {
    fn len(&self) -> u64 {
        self.length
    }
}

impl ChunkReader for FileReader {
    type T = BufReader<Self>;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        Ok(BufReader::new(self.start_at(start)))
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        if start.saturating_add(length as u64) > self.length {
            let message = format!("{length} bytes at offset {start} exceed the length of the file");
            return Err(parquet::errors::ParquetError::EOF(message));
        }
        let mut buffer = vec![0; length];
        self.start_at(start).read_exact(&mut buffer)?;
        Ok(buffer.into())
    }
}
