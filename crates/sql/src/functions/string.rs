//! Functions of text, byte strings and UUIDs.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use itertools::Itertools;
use rumordb_types::{SqlError, SqlResult, SqlState, Value};
use uuid::Uuid as RandomUuid;

use super::builtin::{Arguments, declare_builtins};
use super::result_size::ResultSize;
use crate::text::parse_escaped_bytes;

declare_builtins! {
    ascii(Text) -> Integer = DataFusion("ascii");
    bit_length(Text) -> Integer = DataFusion("bit_length");
    btrim(Text) -> Text = DataFusion("btrim");
    btrim(Text, Text) -> Text = DataFusion("btrim");
    char_length(Text) -> Integer = DataFusion("character_length");
    character_length(Text) -> Integer = DataFusion("character_length");
    chr(Integer) -> Text = Rows(convert_code_point);
    decode(Text, Text) -> Bytea = Rows(decode_text);
    encode(Bytea, Text) -> Text = Rows(encode_bytes);
    gen_random_uuid() -> Uuid = Rows(|_| Ok(Value::Uuid(RandomUuid::new_v4().into_bytes())));
    left(Text, Integer) -> Text = DataFusion("left");
    length(Text) -> Integer = DataFusion("character_length");
    length(Bytea) -> Integer = Rows(|row| Ok(Value::Integer(row.get_bytes(0).len() as i64)));
    lpad(Text, Integer) -> Text = DataFusion("lpad");
    lpad(Text, Integer, Text) -> Text = DataFusion("lpad");
    ltrim(Text) -> Text = DataFusion("ltrim");
    ltrim(Text, Text) -> Text = DataFusion("ltrim");
    md5(Text) -> Text = DataFusion("md5");
    md5(Bytea) -> Text = DataFusion("md5");
    octet_length(Text) -> Integer = DataFusion("octet_length");
    octet_length(Bytea) -> Integer = Rows(|row| Ok(Value::Integer(row.get_bytes(0).len() as i64)));
    overlay(Text, Text, Integer) -> Text = DataFusion("overlay");
    overlay(Text, Text, Integer, Integer) -> Text = DataFusion("overlay");
    quote_literal(Text) -> Text = Rows(|row| Ok(Value::Text(quote_literal(row.get_text(0)))));
    repeat(Text, Integer) -> Text = DataFusion("repeat");
    replace(Text, Text, Text) -> Text = DataFusion("replace");
    reverse(Text) -> Text = DataFusion("reverse");
    right(Text, Integer) -> Text = DataFusion("right");
    rpad(Text, Integer) -> Text = DataFusion("rpad");
    rpad(Text, Integer, Text) -> Text = DataFusion("rpad");
    rtrim(Text) -> Text = DataFusion("rtrim");
    rtrim(Text, Text) -> Text = DataFusion("rtrim");
    sha256(Bytea) -> Bytea = DataFusion("sha256");
    split_part(Text, Text, Integer) -> Text = DataFusion("split_part");
    starts_with(Text, Text) -> Boolean = DataFusion("starts_with");
    strpos(Text, Text) -> Integer = DataFusion("strpos");
    substr(Text, Integer) -> Text = DataFusion("substr");
    substr(Text, Integer, Integer) -> Text = DataFusion("substr");
    substring(Text, Integer) -> Text = DataFusion("substr");
    substring(Text, Integer, Integer) -> Text = DataFusion("substr");
    to_hex(BigInt) -> Text = Rows(|row| Ok(Value::Text(format!("{:x}", row.get_integer(0)))));
    to_hex(Integer) -> Text = Rows(|row| Ok(Value::Text(format!("{:x}", row.get_integer(0) as i32))));
    translate(Text, Text, Text) -> Text = DataFusion("translate");
}

fn convert_code_point(row: &Arguments) -> SqlResult<Value> {
    let code_point = row.get_integer(0);
    let character =
        u32::try_from(code_point).ok().and_then(char::from_u32).filter(|_| code_point != 0);
    let state =
        if code_point < 0 { SqlState::INVALID_PARAMETER_VALUE } else { SqlState(*b"54000") };
    character
        .map(|character| Value::Text(character.into()))
        .ok_or_else(|| SqlError::new(state, format!("{code_point} is not a valid character")))
}

fn encode_bytes(row: &Arguments) -> SqlResult<Value> {
    use base64::Engine;
    /// PostgreSQL starts a new line after the encoding of this many bytes.
    const BASE64_LINE_BYTE_COUNT: usize = 57;
    let encode_line = |bytes: &[u8]| {
        base64::engine::general_purpose::STANDARD.encode(bytes)
            + if bytes.len() == BASE64_LINE_BYTE_COUNT { "\n" } else { "" }
    };
    match row.get_text(1).to_ascii_lowercase().as_str() {
        "hex" => Ok(Value::Text(hex::encode(row.get_bytes(0)))),
        "base64" => Ok(Value::Text(
            row.get_bytes(0).chunks(BASE64_LINE_BYTE_COUNT).map(encode_line).collect(),
        )),
        "escape" => Ok(Value::Text(row.get_bytes(0).iter().copied().map(escape_byte).collect())),
        other => Err(build_encoding_error(other)),
    }
}

fn escape_byte(byte: u8) -> String {
    match byte {
        0 | 0x80.. => format!("\\{byte:03o}"),
        b'\\' => r"\\".into(),
        _ => char::from(byte).into(),
    }
}

fn build_encoding_error(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("unrecognized encoding: \"{name}\""))
}

fn decode_text(row: &Arguments) -> SqlResult<Value> {
    use base64::Engine;
    use base64::engine::general_purpose::{GeneralPurpose, PAD};
    const BASE64: GeneralPurpose =
        GeneralPurpose::new(&base64::alphabet::STANDARD, PAD.with_decode_allow_trailing_bits(true));
    let (format, parts) =
        (row.get_text(1).to_ascii_lowercase(), row.get_text(0).split([' ', '\t', '\n', '\r']));
    let bytes = match format.as_str() {
        // A space cannot divide the two digits of a byte.
        "hex" => {
            parts.map(hex::decode).flatten_ok().try_collect().map_err(|error| error.to_string())
        }
        "base64" => BASE64.decode(parts.collect::<String>()).map_err(|error| error.to_string()),
        "escape" => {
            return parse_escaped_bytes(row.get_text(0)).map(Value::Bytes).ok_or_else(|| {
                let message = "invalid escape data: a backslash must precede a backslash or three octal digits";
                SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
            });
        }
        other => return Err(build_encoding_error(other)),
    };
    bytes.map(Value::Bytes).map_err(|reason| {
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid {format} data: {reason}"))
    })
}

/// Computes [`super::internal::InternalFunction::Format`].
pub(super) fn format_rows(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let total_size = ResultSize::default();
    let format_row = |row| {
        let texts = arguments
            .iter()
            .map(|array| array.is_valid(row).then(|| array.as_string::<i32>().value(row)));
        let texts: Vec<_> = texts.collect();
        texts[0].map(|template| fill_template(template, &texts[1..], &total_size)).transpose()
    };
    Ok(Arc::new((0..arguments[0].len()).map(format_row).collect::<SqlResult<StringArray>>()?))
}

/// Replaces each `%[position$][-][width]type` of `template`, where the type is `s`, `I` or `L`.
/// Adds the bytes of the replacements to `total_size`.
fn fill_template(
    mut template: &str,
    values: &[Option<&str>],
    total_size: &ResultSize,
) -> SqlResult<String> {
    let build_error = |message: &str| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message);
    let (mut output, mut position) = (String::new(), 0);
    while let Some((literal, rest)) = template.split_once('%') {
        output.push_str(literal);
        let ending = rest.trim_start_matches(|character: char| {
            character.is_ascii_digit() || "$-".contains(character)
        });
        let options = &rest[..rest.len() - ending.len()];
        let conversion = ending
            .chars()
            .next()
            .ok_or_else(|| build_error("unterminated format() type specifier"))?;
        template = &ending[conversion.len_utf8()..];
        if conversion == '%' && options.is_empty() {
            output.push('%');
            continue;
        }
        let width_text;
        (position, width_text) =
            options.split_once('$').map_or((position + 1, options), |(position, width)| {
                (position.parse().unwrap_or(0), width)
            });
        let value = values
            .get(usize::wrapping_sub(position, 1))
            .ok_or_else(|| build_error("too few arguments for format()"))?;
        let digits = format!("0{}", width_text.trim_start_matches('-'));
        let (text, width) = match (conversion, digits.parse::<u16>().map(usize::from)) {
            ('s', Ok(width)) => (value.unwrap_or_default().to_owned(), width),
            ('L', Ok(width)) => (value.map_or("NULL".into(), quote_literal), width),
            ('I', Ok(width)) => {
                let message = "null values cannot be formatted as an SQL identifier";
                let name = value.ok_or_else(|| SqlError::new(SqlState(*b"22004"), message))?;
                (crate::quote_identifier(name), width)
            }
            ('s' | 'L' | 'I' | '*', _) => {
                return Err(SqlError::unsupported(format_args!(
                    "the format() specifier %{options:.20}{conversion}"
                )));
            }
            _ => {
                return Err(build_error(&format!(
                    "unrecognized format() type specifier \"{conversion}\""
                )));
            }
        };
        total_size.add_bytes(text.len().max(width))?;
        output += &if width_text.starts_with('-') {
            format!("{text:<width$}")
        } else {
            format!("{text:>width$}")
        };
    }
    Ok(output + template)
}

fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}
