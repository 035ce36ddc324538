//! The index that pandas stores only in the metadata of a file, because its values are equally spaced.

use parquet::file::metadata::FileMetaData;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::table::{FieldMapping, Table};

/// Fails if such an index names a column of `table` that `mapping` lacks, and none of `ignored_names`.
pub fn refuse_range_index(
    metadata: &FileMetaData,
    table: &Table,
    mapping: &FieldMapping,
    ignored_names: &[String],
) -> SqlResult<()> {
    let mut entries = metadata.key_value_metadata().into_iter().flatten();
    let text = entries.find(|entry| entry.key == "pandas").and_then(|entry| entry.value.as_deref());
    let description: serde_json::Value =
        text.and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default();
    let indexes = description["index_columns"].as_array().into_iter().flatten();
    for name in
        indexes.filter(|index| index["kind"] == "range").filter_map(|index| index["name"].as_str())
    {
        if let Some(column) = table.find_column(name)
            && mapping.fields.iter().all(|(_, mapped)| mapped != column)
            && !ignored_names.iter().any(|ignored| table.is_name_of_field(ignored, name))
        {
            let message = format!("the file has no values for its pandas RangeIndex \"{name}\"");
            return Err(SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
                .with_hint("Write it with to_parquet(index=True), or pass --ignore-column."));
        }
    }
    Ok(())
}
