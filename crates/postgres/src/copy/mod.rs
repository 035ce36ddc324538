//! The data formats of `COPY`.

mod arrow_output;
mod arrow_sizes;
mod arrow_stream;
mod binary;
mod lines;
mod output;

use arrow::array::RecordBatch;
pub use arrow_output::ArrowEncoder;
pub use output::CopyWriter;
use rumordb_sql::TimeZone;
use rumordb_statement::{
    ColumnMapping, CopyDecoder, CopyInPlan, Encoding, Row, build_batch, describe_columns,
};
use rumordb_types::{SqlError, SqlResult, SqlState};

/// Returns a decoder at the start of the data of `plan`.
pub fn build_decoder(plan: &CopyInPlan, zone: TimeZone) -> Box<dyn CopyDecoder> {
    let mapping = plan.mapping.clone();
    match plan.format.encoding {
        Encoding::Text | Encoding::Csv => {
            Box::new(lines::LineDecoder::new(mapping, plan.format.clone(), zone))
        }
        Encoding::Binary => Box::new(binary::BinaryDecoder::new(mapping)),
        Encoding::Arrow => Box::new(arrow_stream::ArrowDecoder::new(mapping, plan.is_restore())),
    }
}

/// Returns `rows`, which have the columns of `mapping`, as the result of a decoder.
fn build_batches(mapping: &ColumnMapping, rows: &[Row]) -> SqlResult<Vec<RecordBatch>> {
    Ok(vec![build_batch(&describe_columns(&mapping.table.schema, &mapping.targets), rows)?])
}

fn build_format_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}

/// Fails if the incomplete `unit` at the end of the data so far has more than `limit` bytes.
fn check_pending_size(unit: &str, byte_count: usize, limit: usize) -> SqlResult<()> {
    if byte_count <= limit {
        return Ok(());
    }
    let message = format!("a {unit} of COPY data exceeds the limit of {} MiB", limit >> 20);
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}
