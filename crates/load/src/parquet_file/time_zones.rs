//! The time zones in the Arrow schema that a Parquet file embeds.
//!
//! The library's decoder reports UTC instead if the writer has converted a timestamp's unit.

use std::sync::Arc;

use arrow::datatypes::DataType;
use arrow::ipc::convert::try_schema_from_ipc_buffer;
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::file::metadata::FileMetaData;

/// Returns the time zone of each top-level field, or nothing for a file without an Arrow schema.
pub fn list_time_zones(metadata: &FileMetaData) -> anyhow::Result<Vec<Option<Arc<str>>>> {
    let mut entries = metadata.key_value_metadata().into_iter().flatten();
    let entry = entries.find(|entry| entry.key == ARROW_SCHEMA_META_KEY);
    let Some(encoded) = entry.and_then(|entry| entry.value.as_ref()) else { return Ok(Vec::new()) };
    let schema = try_schema_from_ipc_buffer(&BASE64_STANDARD.decode(encoded)?)?;
    Ok(schema.fields().iter().map(|field| find_time_zone(field.data_type())).collect())
}

fn find_time_zone(data_type: &DataType) -> Option<Arc<str>> {
    match data_type {
        DataType::Dictionary(_, values) => find_time_zone(values),
        DataType::Timestamp(_, zone) => zone.clone(),
        _ => None,
    }
}
