//! The two Parquet types of 12 bytes, which are read as bytes and decoded here.
//!
//! The library's decoder drops the months of an `INTERVAL`, and converts an `INT96` timestamp to
//! 64-bit nanoseconds, which overflow outside the years 1677 to 2262.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, IntervalMonthDayNanoArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, IntervalMonthDayNano, TimeUnit};
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::basic::Type as PhysicalType;
use parquet::schema::types::{SchemaDescriptor, Type};
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::FormatOptions;
use crate::convert::{MICROSECONDS_PER_DAY, RowError};

const VALUE_LENGTH: i32 = 12;
const JULIAN_DAY_OF_1970: i128 = 2_440_588;

/// The meaning of a field that is read as bytes.
#[derive(Debug)]
pub enum RawType {
    /// Months, days and milliseconds. They are unsigned, but Arrow's writer stores signed ones.
    Interval { is_signed: bool },
    /// The nanoseconds of the day and the Julian day.
    Int96 { time_zone: Option<Arc<str>> },
}

impl RawType {
    /// Returns the raw type of each top-level field that has one.
    pub fn list_types(metadata: &ArrowReaderMetadata) -> Vec<Option<Self>> {
        let entries = metadata.metadata().file_metadata().key_value_metadata();
        let is_signed =
            entries.into_iter().flatten().any(|entry| entry.key == ARROW_SCHEMA_META_KEY);
        let parquet_fields = metadata.parquet_schema().root_schema().get_fields();
        (metadata.schema().fields().iter().zip(parquet_fields))
            .map(|(field, parquet_field)| {
                let value_type = match field.data_type() {
                    DataType::Dictionary(_, value_type) => value_type,
                    value_type => value_type,
                };
                match value_type {
                    DataType::Interval(_) => Some(Self::Interval { is_signed }),
                    DataType::Timestamp(_, time_zone)
                        if parquet_field.get_physical_type() == PhysicalType::INT96 =>
                    {
                        Some(Self::Int96 { time_zone: time_zone.clone() })
                    }
                    _ => None,
                }
            })
            .collect()
    }

    /// Decodes `array`, whose values have 12 bytes each.
    pub fn decode_array(
        &self,
        array: &ArrayRef,
        options: &FormatOptions,
    ) -> Result<ArrayRef, RowError> {
        Ok(match self {
            Self::Interval { is_signed } => {
                let intervals: IntervalMonthDayNanoArray =
                    decode_values(array, |words| decode_interval(words, *is_signed))?;
                Arc::new(intervals)
            }
            Self::Int96 { time_zone } => {
                let timestamps: TimestampMicrosecondArray =
                    decode_values(array, |words| decode_int96(words, options.allow_lossy))?;
                Arc::new(timestamps.with_timezone_opt(time_zone.clone()))
            }
        })
    }
}

/// Fails if the field with `field_index` is a list of `INT96` timestamps that the library's decoder can overflow.
pub fn refuse_int96_elements(metadata: &ArrowReaderMetadata, field_index: usize) -> SqlResult<()> {
    let (field, schema) = (metadata.schema().field(field_index), metadata.parquet_schema());
    let is_int96_leaf = |leaf| {
        schema.get_column_root_idx(leaf) == field_index
            && schema.column(leaf).physical_type() == PhysicalType::INT96
    };
    if let DataType::List(element) | DataType::LargeList(element) = field.data_type()
        && *element.data_type() == DataType::Timestamp(TimeUnit::Nanosecond, None)
        && (0..schema.num_columns()).any(is_int96_leaf)
    {
        let message = format!("field \"{}\" is a list of INT96 timestamps", field.name());
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message)
            .with_hint("Write the file with 64-bit timestamps."));
    }
    Ok(())
}

/// Returns `schema` with plain bytes as the type of each field that has one of `raw_types`.
pub fn build_raw_schema(
    schema: &SchemaDescriptor,
    raw_types: &[Option<RawType>],
) -> parquet::errors::Result<Arc<SchemaDescriptor>> {
    let mut fields = schema.root_schema().get_fields().to_vec();
    for (field, _) in fields.iter_mut().zip(raw_types).filter(|(_, raw_type)| raw_type.is_some()) {
        let builder =
            Type::primitive_type_builder(field.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY)
                .with_length(VALUE_LENGTH)
                .with_repetition(field.get_basic_info().repetition());
        *field = Arc::new(builder.build()?);
    }
    let root = Type::group_type_builder(schema.name()).with_fields(fields).build()?;
    Ok(Arc::new(SchemaDescriptor::new(Arc::new(root))))
}

fn decode_values<T, A: FromIterator<Option<T>>>(
    array: &ArrayRef,
    decode_words: impl Fn([u32; 3]) -> SqlResult<T>,
) -> Result<A, RowError> {
    let decode_value = |bytes: &[u8]| {
        decode_words(std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index])))
    };
    (array.as_fixed_size_binary().iter().enumerate())
        .map(|(row, bytes)| bytes.map(decode_value).transpose().map_err(|error| (row, error)))
        .collect()
}

fn decode_interval(words: [u32; 3], is_signed: bool) -> SqlResult<IntervalMonthDayNano> {
    let [months, days, milliseconds] =
        words.map(|word| if is_signed { i64::from(word as i32) } else { i64::from(word) });
    match (i32::try_from(months), i32::try_from(days)) {
        (Ok(months), Ok(days)) => {
            Ok(IntervalMonthDayNano::new(months, days, milliseconds * 1_000_000))
        }
        _ => Err(SqlError::new(
            SqlState::DATETIME_FIELD_OVERFLOW,
            format!("an interval of {months} months and {days} days is out of range"),
        )),
    }
}

/// Returns the microseconds since 1970.
fn decode_int96([low, high, julian_day]: [u32; 3], allow_lossy: bool) -> SqlResult<i64> {
    let nanoseconds = i128::from(i64::from(high) << 32 | i64::from(low));
    if nanoseconds % 1000 != 0 && !allow_lossy {
        let message = format!(
            "the fraction .{:09} of an INT96 timestamp would be rounded to microseconds",
            nanoseconds.rem_euclid(1_000_000_000)
        );
        return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
            .with_hint("To accept that, pass --allow-lossy."));
    }
    let days = i128::from(julian_day as i32) - JULIAN_DAY_OF_1970;
    let microseconds =
        days * i128::from(MICROSECONDS_PER_DAY) + (nanoseconds + 500).div_euclid(1000);
    microseconds.try_into().map_err(|_| {
        let message = format!("the INT96 timestamp of Julian day {julian_day} is out of range");
        SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
    })
}
