//! The columns of a partitioned data set, which are in the directory names of a file's path, as in
//! `sales/region=north/part-0.parquet`. Hive, Spark, DuckDB and PyArrow write that layout.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::SchemaRef;
use percent_encoding::percent_decode;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::cluster::print_warning;
use crate::convert::{ColumnBuilder, build_null_ambiguity_error, can_be_blank};
use crate::location::Location;
use crate::table::{FieldMapping, Table, TableColumn, build_schema};
use crate::{FormatOptions, add_location};

const NULL_PARTITION: &[u8] = b"__HIVE_DEFAULT_PARTITION__";
/// Earlier releases of DuckDB name the partition of NULL so.
const AMBIGUOUS_NULL_PARTITION: &str = "NULL";

/// A directory called `name=value`.
pub struct PartitionDirectory {
    pub name: String,
    /// The value with its percent-encoding.
    encoded_value: Vec<u8>,
}

/// The values that a file's path gives to all its rows.
#[derive(Debug)]
pub struct PartitionColumns {
    /// One array of length 1 for each column.
    values: Vec<ArrayRef>,
    /// The columns of the file, followed by those of its path.
    pub schema: SchemaRef,
}

/// Returns the names of the directories that lead to the absolute `path`, and to the target of each
/// symbolic link in it. They include the last component if `is_directory`.
fn list_directory_names(path: &Path, is_directory: bool) -> io::Result<Vec<OsString>> {
    let Some(parent) = path.parent() else { return Ok(Vec::new()) };
    let Some(name) = path.file_name() else {
        // The last component is `..`.
        return match parent.parent() {
            Some(ancestor) if parent.file_name().is_some() && !parent.is_symlink() => {
                list_directory_names(ancestor, true)
            }
            _ => list_directory_names(&path.canonicalize()?, true),
        };
    };
    let mut names = list_directory_names(parent, true)?;
    names.extend(is_directory.then(|| name.to_owned()));
    if path.is_symlink() {
        let target = parent.canonicalize()?.join(path.read_link()?);
        names.extend(list_directory_names(&target, is_directory)?);
    }
    Ok(names)
}

/// Returns the directories `name=value` that lead to the existing file `location`.
pub fn list_partition_directories(location: &Location) -> SqlResult<Vec<PartitionDirectory>> {
    let names = match location {
        Location::Local(path) => list_directory_names(&std::path::absolute(path)?, false)?,
        Location::Object(_, key) => {
            Path::new(key.as_ref()).with_file_name("").iter().map(ToOwned::to_owned).collect()
        }
    };
    let parse_name = |name: &[u8]| {
        let index = name.iter().position(|&byte| byte == b'=').filter(|&index| index > 0)?;
        Some(PartitionDirectory {
            name: percent_decode(&name[..index]).decode_utf8_lossy().into_owned(),
            encoded_value: name[index + 1..].to_vec(),
        })
    };
    Ok(names.iter().map(|name| name.as_bytes()).filter_map(parse_name).collect())
}

impl PartitionDirectory {
    fn parse_value(&self, column: &TableColumn, options: &FormatOptions) -> SqlResult<ArrayRef> {
        let text = percent_decode(&self.encoded_value).decode_utf8().map_err(|_| {
            SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, "the value is not valid UTF-8")
        })?;
        let is_null = match &options.null_text {
            _ if self.encoded_value == NULL_PARTITION => true,
            _ if text == AMBIGUOUS_NULL_PARTITION && !can_be_blank(column.column_type) => true,
            None if text == AMBIGUOUS_NULL_PARTITION => {
                return Err(build_null_ambiguity_error(&text));
            }
            null_text => !text.is_empty() && null_text.as_deref() == Some(&text),
        };
        // The writer of a data set formats the numbers in its paths without a locale.
        let options = FormatOptions { decimal_separator: None, ..options.clone() };
        let mut builder = ColumnBuilder::new(column, &options);
        builder.append_text((!is_null).then_some(&text))?;
        builder.finish_array()
    }
}

impl PartitionColumns {
    /// Reads the columns of `table` that `directories` name and that `mapping` lacks.
    pub fn from_directories(
        directories: &[PartitionDirectory],
        mapping: &FieldMapping,
        table: &Table,
        options: &FormatOptions,
    ) -> SqlResult<Self> {
        let mut columns: Vec<_> = mapping.fields.iter().map(|(_, column)| column).collect();
        let mut values = Vec::new();
        for directory in directories {
            let name = &directory.name;
            if options.ignored_columns.iter().any(|ignored| table.is_name_of_field(ignored, name)) {
                continue;
            }
            let Some(column) = table.find_column(name) else {
                print_warning(&format!(
                    "the values of the directories \"{name}=...\" are not loaded, because table \"{}\" has no such column",
                    table.name
                ));
                continue;
            };
            let locate_error =
                |error| add_location(error, format_args!("directory of column \"{name}\""));
            let parse_value = || directory.parse_value(column, options).map_err(locate_error);
            match columns.iter().position(|known| *known == column) {
                None => {
                    values.push(parse_value()?);
                    columns.push(column);
                }
                Some(index) if index < mapping.fields.len() => {}
                Some(index) if *values[index - mapping.fields.len()] == *parse_value()? => {}
                Some(_) => {
                    let message = "the path has two different values";
                    return Err(locate_error(SqlError::new(SqlState::DUPLICATE_COLUMN, message)));
                }
            }
        }
        Ok(Self { values, schema: build_schema(columns) })
    }

    /// Returns `batch`, which has the columns of the file, with those of the path after them.
    pub fn extend_batch(&self, batch: RecordBatch) -> SqlResult<RecordBatch> {
        let (_, mut arrays, row_count) = batch.into_parts();
        for value in &self.values {
            arrays.push(take(value, &UInt32Array::from_value(0, row_count), None)?);
        }
        Ok(RecordBatch::try_new(self.schema.clone(), arrays)?)
    }
}
