//! The name of a file or a directory, on the local disk or in a bucket.
//!
//! In a bucket, a directory is the common prefix of its objects. Local files are not accessed through
//! `object_store`, because they need permissions and `fsync`.

mod bucket;
mod input;
mod output;

use std::fmt;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use object_store::path::{Path as ObjectKey, PathPart};
use rumordb_types::{SqlError, SqlResult, SqlState};

use self::bucket::Bucket;
pub use self::input::{FileReader, InputFile};
use self::output::INCOMPLETE_MARKER;
use crate::cluster::print_warning;
use crate::{add_location, run_blocking};

const S3_PREFIX: &str = "s3://";
/// The directories of the table formats whose files include deleted rows.
const TABLE_LOG_DIRECTORIES: [&str; 2] = ["_delta_log", ".hoodie"];
/// Spark writes this empty file after a data set.
const SUCCESS_MARKER: &str = "_SUCCESS";

#[derive(Clone, Debug)]
pub enum Location {
    Local(PathBuf),
    Object(Arc<Bucket>, ObjectKey),
}

impl Location {
    /// Parses a local path or `s3://BUCKET/KEY`. Any other URL and the form `host:/path` are refused,
    /// because the file system would take them for local paths.
    pub fn parse(argument: &Path) -> SqlResult<Self> {
        let text = argument.to_string_lossy();
        if let Some(rest) = text.strip_prefix(S3_PREFIX) {
            let (name, key) = rest.split_once('/').unwrap_or((rest, ""));
            let key = ObjectKey::parse(key).map_err(|error| {
                SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("{text}: {error}"))
            })?;
            let bucket = Bucket::connect(name).map_err(|error| add_location(error, &text))?;
            return Ok(Self::Object(bucket.into(), key));
        }
        let has_scheme = text.split('/').next().is_some_and(|name| name.ends_with(':'));
        if has_scheme || text.contains("://") {
            return Err(SqlError::unsupported(format_args!("the URL {text}"))
                .with_hint("Name a local path, or s3://BUCKET/PATH."));
        }
        Ok(Self::Local(argument.to_owned()))
    }

    /// Returns the location of the relative `path` in this directory.
    pub fn join_path(&self, path: impl AsRef<Path>) -> Self {
        match self {
            Self::Local(directory) => Self::Local(directory.join(path)),
            Self::Object(bucket, prefix) => {
                let mut parts = prefix.parts().collect_vec();
                for component in path.as_ref().components() {
                    match component {
                        Component::ParentDir => drop(parts.pop()),
                        // A key is not percent-encoded. An invalid part names no object in either form.
                        name => parts.push(
                            (name.as_os_str().to_str())
                                .and_then(|name| PathPart::parse(name).ok())
                                .unwrap_or_else(|| name.as_os_str().as_bytes().into()),
                        ),
                    }
                }
                Self::Object(bucket.clone(), parts.into_iter().collect())
            }
        }
    }

    /// Returns the relative path from this directory to `other`, if both have the same parent.
    pub fn find_sibling_path(&self, other: &Self) -> Option<PathBuf> {
        let resolve_path = |location: &Self| match location {
            Self::Local(path) => path.canonicalize().ok().or_else(|| {
                let path = std::path::absolute(path).ok()?;
                Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
            }),
            Self::Object(bucket, key) => {
                (!key.as_ref().is_empty()).then(|| Path::new(&bucket.name).join(key.as_ref()))
            }
        };
        let (path, other_path) = (resolve_path(self)?, resolve_path(other)?);
        let name = other_path.file_name().filter(|_| path.parent() == other_path.parent())?;
        Some(Path::new("..").join(name))
    }

    /// Returns this file, or the data files below this directory in name order.
    pub async fn list_data_files(&self) -> SqlResult<Vec<Self>> {
        let entries = match self {
            Self::Local(path) if !path.is_dir() => return Ok(vec![self.clone()]),
            Self::Object(bucket, key) if bucket.has_object(key).await? => {
                return Ok(vec![self.clone()]);
            }
            _ => self.list_entries(usize::MAX).await?,
        };
        let mut files = Vec::new();
        for Entry { location, relative_path, length } in entries {
            if is_data_file(&relative_path, length)? {
                files.push(location);
            }
        }
        if files.is_empty() {
            let message = "no such file, and no directory with data files";
            return Err(SqlError::new(SqlState::IO_ERROR, message));
        }
        Ok(files)
    }

    /// Returns the directories that contain this location, also through a symbolic link.
    pub fn list_ancestors(&self) -> Vec<Self> {
        match self {
            Self::Local(path) => {
                let path = path.canonicalize().unwrap_or_default();
                path.ancestors().skip(1).map(|path| Self::Local(path.to_owned())).collect()
            }
            Self::Object(bucket, key) => (0..key.parts().count())
                .map(|length| Self::Object(bucket.clone(), key.parts().take(length).collect()))
                .collect(),
        }
    }

    /// Fails if no file below this directory may be loaded. An entry that cannot be read counts as absent,
    /// because a user needs no permission for the directories above the files.
    pub async fn check_markers(&self) -> SqlResult<()> {
        for name in TABLE_LOG_DIRECTORIES.into_iter().chain([INCOMPLETE_MARKER]) {
            let marker = self.join_path(name);
            let is_present = match &marker {
                Self::Local(path) => path.exists(),
                Self::Object(bucket, key) if name == INCOMPLETE_MARKER => {
                    bucket.has_object(key).await.unwrap_or(false)
                }
                Self::Object(..) => {
                    marker.list_entries(1).await.is_ok_and(|files| !files.is_empty())
                }
            };
            if is_present {
                is_data_file(Path::new(name), 0).map_err(|error| add_location(error, self))?;
            }
        }
        Ok(())
    }

    /// Returns at most `limit` of the files below this directory, in name order.
    async fn list_entries(&self, limit: usize) -> SqlResult<Vec<Entry>> {
        let mut entries: Vec<Entry> = match self.clone() {
            Self::Local(directory) => {
                run_blocking(move || walk_directory(&directory, limit)).await?
            }
            Self::Object(bucket, prefix) => {
                let objects = bucket.store.list(Some(&prefix)).take(limit);
                let entries = objects.map_ok(|object| Entry {
                    relative_path: (object.location.parts().skip(prefix.parts().count()))
                        .map(|part| part.as_ref().to_owned())
                        .collect(),
                    location: Self::Object(bucket.clone(), object.location),
                    length: object.size,
                });
                entries.try_collect().await.map_err(bucket::convert_error)?
            }
        };
        entries.sort_by(|left, right| left.relative_path.cmp(&right.relative_path));
        Ok(entries)
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Local(path) => path.display().fmt(formatter),
            Self::Object(bucket, key) => write!(formatter, "{S3_PREFIX}{}/{key}", bucket.name),
        }
    }
}

/// A file below a directory.
struct Entry {
    location: Location,
    relative_path: PathBuf,
    length: u64,
}

fn walk_directory(directory: &Path, limit: usize) -> SqlResult<Vec<Entry>> {
    let describe_entry = |entry: walkdir::DirEntry| {
        Ok(Entry {
            relative_path: entry.path().iter().skip(directory.iter().count()).collect(),
            length: entry.metadata()?.len(),
            location: Location::Local(entry.into_path()),
        })
    };
    let entries = walkdir::WalkDir::new(directory).follow_links(true).into_iter();
    let files = entries.filter_ok(|entry| !entry.file_type().is_dir()).take(limit);
    let entries: walkdir::Result<_> = files.map(|entry| entry.and_then(describe_entry)).collect();
    entries.map_err(|error| SqlError::new(SqlState::IO_ERROR, error.to_string()))
}

/// Returns whether a load reads the file with `relative_path` and `length` in a directory. As in Spark,
/// an empty file is skipped, and so is a name that starts with `.` or `_` unless it is a partition.
fn is_data_file(relative_path: &Path, length: u64) -> SqlResult<bool> {
    for name in relative_path.iter().map(|name| name.to_string_lossy()) {
        if TABLE_LOG_DIRECTORIES.contains(&&*name) {
            return Err(SqlError::unsupported(format_args!("a table with the log {name}"))
                .with_hint("Its files can hold deleted rows. Export the table as plain Parquet."));
        } else if name == INCOMPLETE_MARKER {
            let message = format!(
                "the export or backup is incomplete, because {} exists",
                relative_path.display()
            );
            return Err(SqlError::new(SqlState::IO_ERROR, message));
        } else if name.starts_with('.') || name == SUCCESS_MARKER {
            return Ok(false);
        } else if name.starts_with('_') && !name.contains('=') {
            print_warning(&format!("{name} is not loaded, because its name starts with \"_\""));
            return Ok(false);
        }
    }
    Ok(length > 0)
}
