//! Text forms of the cells of a result column.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Decimal256Type};
use rumordb_types::array::read_value;
use rumordb_types::{ColumnType, SqlResult};

use super::array::format_lists;
use super::{format_text_in_zone, number};
use crate::cast::cast_array;
use crate::sql_type::ROUNDED_NUMERIC_SCALE;
use crate::{TimeZone, check_allocation};

/// An array of any type that a query can produce, prepared for output as text.
pub struct TextColumn {
    array: ArrayRef,
    column_type: ColumnType,
    zone: TimeZone,
}

impl TextColumn {
    /// Prepares `array`, whose SQL type is `column_type`.
    pub fn new(array: &ArrayRef, column_type: ColumnType, zone: TimeZone) -> SqlResult<Self> {
        if let ColumnType::Char { length } = column_type {
            // The array holds the values without their padding.
            check_allocation(array.len().saturating_mul(length as usize))?;
        }
        let array = match array.data_type() {
            DataType::Decimal256(..) => array.clone(),
            DataType::List(_) => Arc::new(format_lists(array.as_list(), column_type, zone)?),
            _ => cast_array(array, &column_type.to_arrow())?,
        };
        Ok(Self { array, column_type, zone })
    }

    /// Returns whether the cell at `row` is NULL.
    pub fn is_null(&self, row: usize) -> bool {
        self.array.is_null(row)
    }

    /// Appends the text of the cell at `row`, which must not be NULL, to `output`.
    pub fn write_text(&self, row: usize, output: &mut String) {
        match *self.array.data_type() {
            DataType::Decimal256(_, scale) => {
                let unscaled = self.array.as_primitive::<Decimal256Type>().value(row);
                // Writing to a String cannot fail.
                let _ = if scale == ROUNDED_NUMERIC_SCALE {
                    number::write_quotient(unscaled, scale, output)
                } else {
                    number::write_decimal(unscaled, scale, output)
                };
            }
            DataType::Utf8 if !matches!(self.column_type, ColumnType::Char { .. }) => {
                output.push_str(self.array.as_string::<i32>().value(row));
            }
            _ => {
                let value = read_value(&self.array, row).expect("the array has a column type");
                format_text_in_zone(self.column_type, &value, self.zone, output);
            }
        }
    }
}
