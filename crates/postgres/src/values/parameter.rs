//! Decodes the values of a prepared statement's parameters.

use bytes::Buf;
use rumordb_sql::{PgType, TimeZone, parse_elements, parse_text_in_zone};
use rumordb_statement::limits::MAX_TOKEN_COUNT;
use rumordb_statement::{Argument, ParameterType, TypeFamily, add_location, get_type_family};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use super::{Format, decode_binary, decode_utf8};

/// Decodes the values of one parameter.
pub struct ArgumentDecoder<'a>(pub &'a ParameterType);

impl ArgumentDecoder<'_> {
    /// Decodes the value of the parameter with the zero-based `index`. `None` is NULL.
    pub fn decode_argument(
        &self,
        index: usize,
        format: Format,
        bytes: Option<&[u8]>,
        zone: TimeZone,
    ) -> SqlResult<Argument> {
        let argument = match (bytes, format) {
            (Some(bytes), Format::Text) if self.0.is_array => self.decode_text_array(bytes, zone),
            (Some(bytes), Format::Binary) if self.0.is_array => self.decode_binary_array(bytes),
            (None, _) => Ok(self.0.build_null()),
            _ => self.decode_scalar(format, bytes, zone),
        };
        argument.map(|argument| self.apply_string_type(argument)).map_err(|error| {
            let column = self.0.column_name.as_ref().map(|name| format!(", column \"{name}\""));
            add_location(
                error,
                format_args!("parameter ${}{}", index + 1, column.unwrap_or_default()),
            )
        })
    }

    /// Gives the strings of `argument` this type, which decides whether trailing spaces
    /// count in a comparison.
    fn apply_string_type(&self, argument: Argument) -> Argument {
        match argument {
            _ if !self.0.has_typed_strings => argument,
            Argument::Untyped(text)
                if PgType::find_by_oid(self.0.oid)
                    .is_some_and(|(found, _)| !found.is_catalog_type()) =>
            {
                Argument::Typed(self.0.column_type, Value::Text(text))
            }
            Argument::Array(element_type, Some(elements)) => {
                let elements = elements.into_iter().map(|element| self.apply_string_type(element));
                Argument::Array(element_type, Some(elements.collect()))
            }
            _ => argument,
        }
    }

    fn decode_scalar(
        &self,
        format: Format,
        bytes: Option<&[u8]>,
        zone: TimeZone,
    ) -> SqlResult<Argument> {
        let Some(bytes) = bytes else {
            return Ok(Argument::Typed(self.0.column_type, Value::Null));
        };
        if format == Format::Binary {
            if let Ok(oid) = bytes.try_into()
                && self.0.column_type == ColumnType::BigInt
                && PgType::find_by_oid(self.0.oid).is_some_and(|(found, _)| found.is_catalog_type())
            {
                let oid = Value::Integer(u32::from_be_bytes(oid).into());
                return Ok(Argument::Typed(self.0.column_type, oid));
            }
            return decode_binary(self.0.column_type, bytes);
        }
        let text = decode_utf8(bytes)?;
        Ok(match get_type_family(self.0.column_type) {
            TypeFamily::Character => Argument::Untyped(text.to_owned()),
            TypeFamily::Numeric => Argument::Numeric(text.trim_ascii().to_owned()),
            _ => Argument::Typed(
                self.0.column_type,
                parse_text_in_zone(self.0.column_type, text, zone)?,
            ),
        })
    }

    /// Decodes a one-dimensional array such as `{1,NULL,"a b"}`.
    fn decode_text_array(&self, bytes: &[u8], zone: TimeZone) -> SqlResult<Argument> {
        check_element_count(memchr::memchr_iter(b',', bytes).count())?;
        let decode_element = |text: &Option<String>| {
            self.decode_scalar(Format::Text, text.as_deref().map(str::as_bytes), zone)
        };
        let elements = parse_elements(decode_utf8(bytes)?)?
            .iter()
            .map(decode_element)
            .collect::<SqlResult<_>>()?;
        Ok(Argument::Array(self.0.column_type, Some(elements)))
    }

    pub(super) fn decode_binary_array(&self, mut bytes: &[u8]) -> SqlResult<Argument> {
        let build_error = || {
            let message = "incorrect binary data format for a one-dimensional array";
            SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, message)
        };
        // The dimension count, flags and element type, then each dimension's length and lower bound.
        let mut read_field = || bytes.try_get_u32().map_err(|_| build_error());
        let (dimension_count, _flags, element_oid) = (read_field()?, read_field()?, read_field()?);
        self.check_element_oid(element_oid)?;
        let (element_count, lower_bound) = match dimension_count {
            0 => (0, 1),
            1 => (read_field()?, read_field()?),
            _ => return Err(SqlError::unsupported("an array with several dimensions")),
        };
        if element_count > 0 && lower_bound != 1 {
            let bound = lower_bound.cast_signed();
            return Err(SqlError::unsupported(format_args!(
                "an array with the lower bound {bound}"
            )));
        }
        let mut elements = Vec::new();
        while !bytes.is_empty() {
            check_element_count(elements.len())?;
            let length = usize::try_from(bytes.try_get_i32().map_err(|_| build_error())?).ok();
            let element = length.map(|length| bytes.split_off(..length).ok_or_else(build_error));
            elements.push(self.decode_scalar(
                Format::Binary,
                element.transpose()?,
                TimeZone::UTC,
            )?);
        }
        if elements.len() != element_count as usize {
            return Err(build_error());
        }
        Ok(Argument::Array(self.0.column_type, Some(elements)))
    }

    /// Fails unless `element_oid`, from the header of a binary array, is this type's element type.
    /// The character types are interchangeable, because inference does not tell their arrays apart.
    fn check_element_oid(&self, element_oid: u32) -> SqlResult<()> {
        let is_character = |column_type| get_type_family(column_type) == TypeFamily::Character;
        match PgType::find_by_oid(element_oid) {
            Some((found, false))
                if found.array_oid == self.0.oid
                    || is_character(found.column_type) && is_character(self.0.column_type) =>
            {
                Ok(())
            }
            _ => {
                let message = format!(
                    "binary data has array element type {element_oid} instead of expected {}",
                    self.0.column_type
                );
                Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message))
            }
        }
    }
}

/// Fails if an array with `element_count` elements has room for no other.
fn check_element_count(element_count: usize) -> SqlResult<()> {
    if element_count < MAX_TOKEN_COUNT {
        return Ok(());
    }
    let message = format!("array exceeds the limit of {MAX_TOKEN_COUNT} elements");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}
