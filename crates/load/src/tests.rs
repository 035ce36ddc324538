//! Tests of reading and converting files, without a server.

use std::io::Write;
use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{Int32Type, IntervalDayTime};
use clap::Parser;
use futures::TryStreamExt;
use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use parquet::data_type::{FixedLenByteArrayType, Int96Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use rumordb_sql::format_value;
use rumordb_types::array::read_value;
use rumordb_types::{SqlResult, Value};

use crate::cluster::parse_column_type;
use crate::source::{Source, stream_pieces};
use crate::table::{Table, TableColumn};
use crate::{FormatOptions, LoadError, validate_sources};

const SALES: &str = "sale_id: bigint!; note: varchar(12); price: numeric(10,2); sold_at: timestamp";
const CLEAN_FILE: &str = "sale_id,note,price,sold_at\n1,é b,1234.50,2026-04-03 10:00:00\n2,,,\n";
const CLEAN_ROWS: [&str; 2] = ["1|é b|1234.50|2026-04-03 10:00:00", "2|NULL|NULL|NULL"];

#[test]
fn saved_files_give_the_rows_of_the_clean_file() {
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    gzip.write_all(CLEAN_FILE.as_bytes()).unwrap();
    let utf16 = format!("\u{feff}{CLEAN_FILE}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        CLEAN_FILE.to_owned(),
        CLEAN_FILE.trim_end().to_owned(),
        CLEAN_FILE.replace(',', ";"),
        CLEAN_FILE.replace(',', "\t"),
        CLEAN_FILE.replace(',', ", "),
        CLEAN_FILE.replace('\n', "\r\n"),
        CLEAN_FILE.replace('\n', "\r"),
        CLEAN_FILE.replace('\n', ",\n"),
        format!("\n{}", CLEAN_FILE.replace('\n', "\n\n,,,\n  \n")),
        CLEAN_FILE.replace("2026-04-03", "3 Apr 2026"),
        CLEAN_FILE.replace("sale_id,note", "Sale ID,\"NOTE\""),
        CLEAN_FILE.replace("\n2,,,", "\n2.0,,\"\", "),
        format!("\u{feff}{CLEAN_FILE}"),
        format!(
            "sep=:\n{}",
            CLEAN_FILE.replace("2026-04-03 10:00:00", "\"2026-04-03T10:00:00Z\"").replace(',', ":")
        ),
        "price,sold_at,note,sale_id\n1234.500,2026-04-03 10:00,é b,1\n,,,2".to_owned(),
    ];
    for contents in texts.map(String::into_bytes).into_iter().chain([gzip.finish().unwrap(), utf16])
    {
        assert_eq!(
            read_rows(SALES, &contents, "").unwrap(),
            CLEAN_ROWS,
            "{}",
            contents.escape_ascii()
        );
    }
}

#[test]
fn ambiguous_file_names_the_option_that_decides_it() {
    let edit = |from, to| CLEAN_FILE.replace(from, to).into_bytes();
    let cases = [
        (edit("sale_id,", "Sales of April\n\nsale_id,"), "--skip-lines 2"),
        (edit("sale_id,note,price,sold_at\n", ""), "--no-header"),
        (edit("2026-04-03", "03/04/2026"), "--date-order dmy"),
        (edit("2026-04-03", "03/04/26"), "--date-order dmy"),
        (edit("2026-04-03", "3. 4. 2026"), "--date-order dmy"),
        (edit("2026-04-03", "4/3/2026"), "--date-order mdy"),
        (edit("1234.50", "\"1,234.50\""), "--decimal-separator point"),
        (edit("1234.50", "\"1.234,5\""), "--decimal-separator comma"),
        (edit("2,,,", r#""2","","","""#), "--quoted-empty null"),
        (edit("1234.50", "1234.499"), "--allow-lossy"),
        (edit("10:00:00", "10:00:00+02"), "--allow-lossy"),
        (edit("2,,,", "2,,NA,NA"), "--null NA"),
        (edit("2,,,", "2,NULL,,"), "--null NULL"),
        (edit("\n", ",extra\n"), "--ignore-column extra"),
        (CLEAN_FILE.chars().map(|character| character as u8).collect(), "--encoding windows-1252"),
    ];
    for (contents, option) in cases {
        let hint = read_rows(SALES, &contents, "").unwrap_err().hint.unwrap_or_default();
        assert!(hint.replace('\'', "").contains(option), "{option}: {hint}");
        assert_eq!(read_rows(SALES, &contents, option).unwrap(), CLEAN_ROWS, "{option}");
    }
}

#[test]
fn file_without_header_is_split_into_a_row_of_the_table() {
    let read_row = |columns, text: &str| read_rows(columns, text.as_bytes(), "--no-header");
    for (text, expected) in [
        ("1,Tea; green", "1|Tea; green"),
        ("1;Tea, green", "1|Tea, green"),
        ("1, \"Rye, dark\"", "1|Rye, dark"),
        ("1,\" Rye\"", "1| Rye"),
    ] {
        assert_eq!(read_row("id: int; name: text", text).unwrap(), [expected], "{text}");
    }
    assert_eq!(read_row("sku: text; name: text", "A,\"b;c\"").unwrap(), ["A|b;c"]);
    let error = read_row("sku: text; price: numeric(10,2)", "A-1;2,49").unwrap_err();
    assert!(error.hint.unwrap().contains("--delimiter"));
}

#[test]
fn interval_with_a_fraction_is_stored_exactly_or_refused() {
    let read_interval =
        |text| read_rows("value: interval", format!("value\n{text}").as_bytes(), "");
    for text in ["1.5 years", "P0.25Y", "0.1 months", "1.3 weeks", "0.001 ms", "1.0 microseconds"] {
        assert!(read_interval(text).is_ok(), "{text}");
    }
    for text in ["1.01 years", "P0.01Y", "0.001 centuries", "1 day 0.0015 ms"] {
        assert!(read_interval(text).unwrap_err().hint.unwrap().contains("--allow-lossy"), "{text}");
    }
}

#[test]
fn bad_line_is_reported_with_its_position_and_value() {
    let cases = [
        (
            "x,,,",
            "line 203, column \"sale_id\": invalid input syntax for type bigint: \"x\" (SQLSTATE 22P02)",
        ),
        (
            ",a,,",
            "line 203, column \"sale_id\": null value violates not-null constraint (SQLSTATE 23502)",
        ),
        ("3,abcdefghijklm,,", "\"abcdefghijklm\" (SQLSTATE 22001)"),
        ("3,,100000000,", "\"100000000\" is out of range for type numeric(10,2) (SQLSTATE 22003)"),
        ("3,,,2026-02-30", "\"2026-02-30\" (SQLSTATE 22008)"),
        ("3,a\0,,", "(SQLSTATE 22021)"),
        ("3,,", "line 203: missing data for column \"sold_at\" (SQLSTATE 22P04)"),
        ("3,,1,5,", "line 203: extra data in field 5"),
        ("3,\"open,,", "line 203: unterminated CSV quoted field (SQLSTATE 22P04)"),
    ];
    for line_end in ["\n", "\r\n", "\r"] {
        for (line, expected) in cases {
            let records = "1,\"two\nlines\",,\n".repeat(50) + &"2,,,\n".repeat(100);
            let contents = format!("sale_id,note,price,sold_at\n{records}\n{line}\n4,,,\n")
                .replace('\n', line_end);
            let message =
                LoadError(read_rows(SALES, contents.as_bytes(), "").unwrap_err()).to_string();
            assert!(message.contains("input: line 203") && message.contains(expected), "{message}");
        }
    }
}

#[test]
fn quoted_fields_survive_block_boundaries() {
    let notes: Vec<String> =
        (0..300).map(|length| "a,\"\n".chars().cycle().take(length).collect()).collect();
    let records = notes.iter().map(|note| format!("\"{}\"\n", note.replace('"', "\"\"")));
    let contents: String = ["note\n".to_owned()].into_iter().chain(records).collect();
    assert_eq!(read_rows("note: text!", contents.as_bytes(), "").unwrap(), notes);
}

#[test]
fn undecodable_byte_is_an_error() {
    let error = read_rows("note: text", b"note\na\n\xff\n", "--encoding shift_jis").unwrap_err();
    assert!(error.message.contains("line 3: invalid byte sequence"), "{error}");
}

#[test]
fn misplaced_group_separator_is_an_error() {
    for price in ["1.5", "0.125", "1234.567", "1.2345"] {
        let contents = format!("price\n{price}\n");
        let error =
            read_rows("price: numeric(12,4)", contents.as_bytes(), "--decimal-separator comma")
                .unwrap_err();
        assert!(error.message.contains(price));
    }
}

#[test]
fn parquet_values_convert_exactly_or_fail() {
    let decimals = |value: i128, scale| {
        Arc::new(Decimal128Array::from(vec![value]).with_precision_and_scale(20, scale).unwrap())
    };
    let nanoseconds =
        |value: i64| Arc::new(TimestampNanosecondArray::from(vec![value]).with_timezone("+02:00"));
    let cases: [(ArrayRef, &str, Result<&str, &str>); _] = [
        (Arc::new(Int32Array::from(vec![-7])), "bigint", Ok("-7")),
        (Arc::new(Int64Array::from(vec![7])), "numeric(4,2)", Ok("7.00")),
        (Arc::new(Int64Array::from(vec![100])), "numeric(4,2)", Err("22003")),
        (Arc::new(UInt32Array::from(vec![u32::MAX])), "integer", Err("22003")),
        (Arc::new(Int64Array::from(vec![(1 << 53) + 1])), "double precision", Err("22003")),
        (Arc::new(Int64Array::from(vec![7])), "timestamp", Err("42804")),
        (Arc::new(Int64Array::from(vec![7])), "text", Ok("7")),
        (Arc::new(Float64Array::from(vec![5.0])), "integer", Ok("5")),
        (Arc::new(Float64Array::from(vec![5.5])), "integer", Err("22P02")),
        (Arc::new(Float64Array::from(vec![19.99])), "numeric", Ok("19.99")),
        (Arc::new(Float64Array::from(vec![19.999])), "numeric(10,2)", Err("22003")),
        (decimals(12_500, 3), "numeric(10,2)", Ok("12.50")),
        (decimals(12_505, 3), "numeric(10,2)", Err("22003")),
        (nanoseconds(1000), "timestamp", Err("22008")),
        (nanoseconds(0), "text", Ok("1970-01-01 00:00:00+00")),
        (nanoseconds(-7_200_000_000_000), "date", Ok("1970-01-01")),
        (
            Arc::new(TimestampMillisecondArray::from(vec![1]).with_timezone("UTC")),
            "timestamp",
            Ok("1970-01-01 00:00:00.001"),
        ),
        (Arc::new(TimestampMicrosecondArray::from(vec![i64::MAX - 1])), "timestamp", Err("22008")),
        (Arc::new(IntervalYearMonthArray::from(vec![-14])), "text", Ok("-1 years -2 mons")),
        (Arc::new(DurationNanosecondArray::from(vec![1500])), "interval", Err("22008")),
        (Arc::new(Int32Array::from(vec![16_777_217])), "real", Err("22003")),
        (decimals(123_456_789, 2), "real", Err("22003")),
        (Arc::new(TimestampMicrosecondArray::from(vec![i64::MAX])), "timestamp", Ok("infinity")),
        (Arc::new(TimestampNanosecondArray::from(vec![-i64::MAX])), "timestamp", Ok("-infinity")),
        (Arc::new(Date32Array::from(vec![-i32::MAX])), "timestamp", Ok("-infinity")),
        (nanoseconds(1000), "timestamptz", Ok("1970-01-01 00:00:00.000001+00")),
        (nanoseconds(1001), "timestamp", Err("22008")),
        (nanoseconds(1000), "date", Err("22008")),
        (Arc::new(Date32Array::from(vec![1])), "timestamp", Ok("1970-01-02 00:00:00")),
        (
            Arc::new(IntervalDayTimeArray::from(vec![IntervalDayTime::new(2, 0)])),
            "interval",
            Ok("2 days"),
        ),
        (Arc::new(DictionaryArray::<Int32Type>::from_iter(["12"])), "smallint", Ok("12")),
        (Arc::new(LargeStringArray::from(vec!["abc"])), "varchar(2)", Err("22001")),
        (Arc::new(StringArray::from(vec!["a\0"])), "text", Err("22021")),
        (Arc::new(BinaryArray::from_vec(vec![b"\xff"])), "text", Err("22021")),
        (Arc::new(NullArray::new(1)), "text", Ok("NULL")),
    ];
    for (array, sql_type, expected) in cases {
        let result = read_rows(&format!("value: {sql_type}"), &write_parquet(array.clone()), "");
        let actual = result.map(|rows| rows.concat()).map_err(|error| error.state.to_string());
        assert_eq!(actual.as_deref().map_err(String::as_str), expected, "{array:?} as {sql_type}");
    }
}

#[test]
fn null_in_a_late_row_group_is_found_before_loading() {
    let contents = write_parquet(Arc::new(Int64Array::from_iter(
        (1..=35).map(|value| (value != 27).then_some(value)),
    )));
    let expected: Vec<String> =
        (1..=35).map(|value| value.to_string().replace("27", "NULL")).collect();
    assert_eq!(read_rows("value: bigint", &contents, "").unwrap(), expected);
    let error = read_rows("value: bigint!", &contents, "").unwrap_err();
    assert!(error.message.contains("row 27, column \"value\": null value"), "{error}");
    let error = read_rows("value: bigint", &contents[..contents.len() - 9], "").unwrap_err();
    assert!(error.message.contains("not valid Parquet"), "{error}");
}

#[test]
fn zoned_timestamp_keeps_its_local_time_if_loss_is_allowed() {
    for zone in ["Europe/Helsinki", "+02:00"] {
        let file =
            write_parquet(Arc::new(TimestampMicrosecondArray::from(vec![0]).with_timezone(zone)));
        assert_eq!(
            read_rows("value: timestamp", &file, "--allow-lossy").unwrap(),
            ["1970-01-01 02:00:00"]
        );
    }
}

#[test]
fn parquet_interval_keeps_all_its_fields() {
    let bytes = [14, 3, 3_600_000_000_u32].map(u32::to_le_bytes).concat();
    let file = write_physical_value::<FixedLenByteArrayType>(
        "fixed_len_byte_array(12) value (INTERVAL)",
        bytes.into(),
    );
    for columns in ["value: interval", "value: text"] {
        assert_eq!(read_rows(columns, &file, "").unwrap(), ["1 year 2 mons 3 days 1000:00:00"]);
    }
}

#[test]
fn int96_timestamp_neither_overflows_nor_is_rounded() {
    let write_int96 =
        |words: [u32; 3]| write_physical_value::<Int96Type>("int96 value", words.to_vec().into());
    for (julian_day, expected) in
        [(5_373_484, "9999-12-31 00:00:00"), (1_721_426, "0001-01-01 00:00:00")]
    {
        for columns in ["value: timestamp", "value: text"] {
            assert_eq!(
                read_rows(columns, &write_int96([0, 0, julian_day]), "").unwrap(),
                [expected]
            );
        }
    }
    let file = write_int96([1600, 0, 2_440_588]);
    assert!(read_rows("value: timestamp", &file, "").unwrap_err().message.contains(".000001600"));
    assert_eq!(
        read_rows("value: timestamp", &file, "--allow-lossy").unwrap(),
        ["1970-01-01 00:00:00.000002"]
    );
}

#[test]
fn wrong_page_checksum_is_found_before_loading() {
    // One uncompressed page with a checksum, written by PyArrow.
    let mut file = include_bytes!("parquet_file/page_checksum.parquet").to_vec();
    assert_eq!(read_rows("value: bigint", &file, "").unwrap(), ["1000000"]);
    let offset = file.windows(8).position(|bytes| bytes == 1_000_000_i64.to_le_bytes()).unwrap();
    file[offset] += 1;
    assert!(read_rows("value: bigint", &file, "").unwrap_err().message.contains("checksum"));
}

#[test]
fn wrong_row_count_in_the_footer_is_found_before_loading() {
    let file = write_parquet(Arc::new(Int64Array::from_iter_values(0..6)));
    // Thrift's encoding of the count 6: in the file, in the column chunk and in the row group.
    let offsets: Vec<usize> = file.windows(2).positions(|bytes| bytes == [0x16, 12]).collect();
    assert_eq!(offsets.len(), 3);
    for (row_count, changed_count) in [0, 4, 9].into_iter().cartesian_product([1, 3]) {
        let mut file = file.clone();
        offsets[..changed_count].iter().for_each(|&offset| file[offset + 1] = 2 * row_count);
        let error = read_rows("value: bigint", &file, "").unwrap_err();
        assert!(error.message.contains(&format!("row count is {row_count}")), "{error}");
    }
}

#[test]
fn backslash_before_a_quote_needs_an_option() {
    let cases = [
        (r#""say \"hi\" now""#, r#"say "hi" now"#),
        (r#"say \"hi\""#, r#"say "hi""#),
        (r#""5\"""#, r#"5""#),
        (r#""a\",\"b\\ \n""#, r#"a","b\ \n"#),
    ];
    for (field, expected) in cases {
        let contents = format!("note,id\n{}", format!("{field},1\n").repeat(40));
        let read_notes = |option| read_rows("note: text; id: integer", contents.as_bytes(), option);
        assert!(
            read_notes("").unwrap_err().hint.unwrap().contains("--escape backslash"),
            "{field}"
        );
        assert_eq!(read_notes("--escape backslash").unwrap(), vec![format!("{expected}|1"); 40]);
    }
    let read_note =
        |field, option| read_rows("note: text", format!("note\n{field}\n").as_bytes(), option);
    assert_eq!(read_note(r#""C:\""#, "").unwrap(), [r"C:\"]);
    assert_eq!(read_note(r#"a\"b"#, "--escape quote").unwrap(), [r#"a\"b"#]);
    assert!(read_note(r#""say "hi" now""#, "").unwrap_err().message.contains("not escaped"));
}

#[test]
fn empty_row_that_the_table_can_hold_needs_an_option() {
    let cases = [
        ("a: integer; b: text", "a,b\n1,x\n,\n\n,\n", "1|x", "NULL|NULL"),
        ("a: integer", "a\n1\n\n\n", "1", "NULL"),
    ];
    for ((columns, contents, row, null_row), line_end) in
        cases.into_iter().cartesian_product(["\n", "\r\n", "\r"])
    {
        let contents = contents.replace('\n', line_end);
        let read_file = |option| read_rows(columns, contents.as_bytes(), option);
        assert!(read_file("").unwrap_err().message.contains("line 3: an empty row"));
        assert_eq!(read_file("--empty-rows skip").unwrap(), [row]);
        assert_eq!(read_file("--empty-rows load").unwrap(), [row, null_row, null_row]);
    }
}

#[test]
fn float_column_refuses_digits_that_it_cannot_hold() {
    let cases = [
        ("real", "16777217", None),
        ("real", "3.14159265358979", None),
        ("real", "19.990000000", Some("19.99")),
        ("real", "0.100000001", Some("0.1")),
        ("real", "-Infinity", Some("-Infinity")),
        ("double precision", "9007199254740993", None),
        ("double precision", "0.10000000000000001", Some("0.1")),
    ];
    for (sql_type, text, expected) in cases {
        let rows = read_rows(&format!("a: {sql_type}"), format!("a\n{text}").as_bytes(), "");
        assert_eq!(rows.ok().map(|rows| rows.concat()).as_deref(), expected, "{text}");
    }
}

/// Returns a file without Arrow metadata, whose only column has the Parquet `declaration`.
fn write_physical_value<T: parquet::data_type::DataType>(
    declaration: &str,
    value: T::T,
) -> Vec<u8> {
    let schema =
        parse_message_type(&format!("message file {{ required {declaration}; }}")).unwrap();
    let mut writer = SerializedFileWriter::new(Vec::new(), schema.into(), Arc::default()).unwrap();
    let mut row_group = writer.next_row_group().unwrap();
    let mut column = row_group.next_column().unwrap().unwrap();
    column.typed::<T>().write_batch(&[value], None, None).unwrap();
    column.close().unwrap();
    row_group.close().unwrap();
    writer.into_inner().unwrap()
}

fn write_parquet(array: ArrayRef) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter_with_nullable([("Value", array, true)]).unwrap();
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(10)).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    format: FormatOptions,
}

/// Returns the rows of a file as text in table order. Only the validation pass may fail.
/// `columns` is `name: type; ...`, with `!` after the type for NOT NULL.
#[tokio::main]
async fn read_rows(columns: &str, contents: &[u8], arguments: &str) -> SqlResult<Vec<String>> {
    let parse_column = |definition: &str| {
        let (name, sql_type) = definition.split_once(": ").unwrap();
        TableColumn {
            name: name.to_owned(),
            column_type: parse_column_type(sql_type.trim_end_matches('!')).unwrap(),
            is_nullable: !sql_type.ends_with('!'),
            has_default: false,
            is_primary_key: false,
        }
    };
    let table = Table {
        is_restored: false,
        schema_name: "public".into(),
        name: "sales".to_owned(),
        columns: columns.split("; ").map(parse_column).collect(),
    };
    let options =
        Arguments::parse_from(["load"].into_iter().chain(arguments.split_whitespace())).format;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("input");
    std::fs::write(&path, contents).unwrap();
    let max_chunk_weight = 256;
    let sources = [Arc::new(Source::open(
        crate::location::InputFile::open(&crate::location::Location::Local(path))?,
        &table,
        &options,
        max_chunk_weight,
    )?)];
    validate_sources(&sources).await?;
    let mut rows = Vec::new();
    for piece in stream_pieces(&sources).try_collect::<Vec<_>>().await.unwrap() {
        let append_rows = |batch: RecordBatch| {
            rows.extend((0..batch.num_rows()).map(|row| format_row(&table, &batch, row)));
            Ok(())
        };
        piece.read_batches(append_rows).unwrap();
    }
    Ok(rows)
}

fn format_row(table: &Table, batch: &RecordBatch, row: usize) -> String {
    let format_cell = |column: &TableColumn| {
        let value = read_value(batch.column_by_name(&column.name).unwrap(), row).unwrap();
        if value == Value::Null {
            "NULL".to_owned()
        } else {
            format_value(column.column_type, &value)
        }
    };
    table.columns.iter().map(format_cell).collect::<Vec<_>>().join("|")
}
