//! Small files that are replaced as a whole: a CRC-32, followed by the encoding of one value.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rumordb_filesystem::{File, FileSystem};
use rumordb_types::SqlResult;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::{decode_value, encode_value};

/// Returns the value in the file `name`, unless that is missing or damaged.
pub(crate) fn read_value<T: DeserializeOwned>(
    file_system: &dyn FileSystem,
    name: &str,
) -> SqlResult<Option<T>> {
    let encoding = read_encoding(file_system, name)?;
    encoding.map(|encoding| decode_value(&encoding, &format!("the {name} file"))).transpose()
}

/// Returns the same without decoding it.
pub(crate) fn read_encoding(
    file_system: &dyn FileSystem,
    name: &str,
) -> SqlResult<Option<Vec<u8>>> {
    let contents = match file_system.read_file(Path::new(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    // The previous process may have ended before the file's name was durable.
    file_system.sync_directory(Path::new(""))?;
    match contents.split_first_chunk() {
        Some((checksum, encoded)) if *checksum == crc32fast::hash(encoded).to_le_bytes() => {
            Ok(Some(encoded.to_vec()))
        }
        _ => {
            tracing::error!("ignoring the {name} file, whose checksum does not match");
            Ok(None)
        }
    }
}

/// Replaces the file `name` by one that holds `value`.
pub(crate) fn write_value(
    file_system: &dyn FileSystem,
    name: &str,
    value: &impl Serialize,
) -> SqlResult<()> {
    write_encoding(file_system, name, &encode_value(value))
}

/// Does the same with a value that is already encoded.
pub(crate) fn write_encoding(
    file_system: &dyn FileSystem,
    name: &str,
    encoded: &[u8],
) -> SqlResult<()> {
    Ok(file_system.replace_file(Path::new(name), &prepend_checksum(encoded))?)
}

fn prepend_checksum(encoded: &[u8]) -> Vec<u8> {
    [&crc32fast::hash(encoded).to_le_bytes()[..], encoded].concat()
}

/// A file that is overwritten in place, without a synchronization. It survives the end of the process. After a
/// power loss it has an earlier value, or a checksum that does not match.
pub(crate) struct UnsyncedFile {
    name: &'static str,
    file: Option<Arc<dyn File>>,
}

impl UnsyncedFile {
    pub fn new(name: &'static str) -> Self {
        Self { name, file: None }
    }

    /// Overwrites the file with `value`, in the format that [`read_value`] reads.
    pub fn write_value(
        &mut self,
        file_system: &dyn FileSystem,
        value: &impl Serialize,
    ) -> SqlResult<()> {
        let file = match self.file.take() {
            Some(file) => file,
            None => file_system.create_file(Path::new(self.name))?,
        };
        let contents = prepend_checksum(&encode_value(value));
        file.write_all_at(&contents, 0)?;
        file.set_length(contents.len() as u64)?;
        self.file = Some(file);
        Ok(())
    }
}
