//! The command line of `rumordb load`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use clap::{Args, ValueEnum};
use encoding_rs::Encoding;
use rumordb_sql::TimeZone;

/// What to load, and where.
#[derive(Args, Clone, Debug)]
pub struct LoadOptions {
    /// Connection string of any node, such as postgresql://rumordb:PASSWORD@HOST:5433/rumordb
    #[arg(long)]
    pub dsn: String,
    /// Existing table that receives the rows
    #[arg(long)]
    pub table: String,
    /// Parquet or CSV files, or directories of them, local or s3://BUCKET/PATH, whose columns are matched by name. A directory NAME=VALUE supplies a column. CSV may be compressed with gzip
    #[arg(value_name = "FILE", required = true)]
    pub files: Vec<PathBuf>,
    /// Number of parallel connections [default: one per core]
    #[arg(long, value_name = "COUNT")]
    pub connections: Option<NonZeroUsize>,
    /// How to read the files.
    #[command(flatten)]
    pub format: FormatOptions,
}

impl LoadOptions {
    /// Returns the options that load `files` into `table` with default settings.
    pub fn new(dsn: String, table: String, files: Vec<PathBuf>) -> Self {
        Self { dsn, table, files, connections: None, format: FormatOptions::default() }
    }
}

/// The options that decide what a file leaves ambiguous.
#[derive(Args, Clone, Debug, Default)]
#[command(next_help_heading = "File format")]
pub struct FormatOptions {
    /// Column of the files that is not loaded (repeatable)
    #[arg(long = "ignore-column", value_name = "NAME")]
    pub ignored_columns: Vec<String>,
    /// Round numbers, and drop times of day and time zones that a column cannot hold, as COPY does
    #[arg(long)]
    pub allow_lossy: bool,
    /// Order of the fields in dates such as 03/04/2026
    #[arg(long, value_name = "ORDER")]
    pub date_order: Option<DateOrder>,
    /// Decimal separator of numbers. The other character, or a space, may then group thousands
    #[arg(long, value_name = "SEPARATOR")]
    pub decimal_separator: Option<DecimalSeparator>,
    /// Meaning of quotes and backslashes in a text file [default: csv, unless the file is ambiguous]
    #[arg(long, value_name = "NAME")]
    pub dialect: Option<TextDialect>,
    /// CSV field delimiter, or "tab" [default: detected among comma, semicolon, tab and |]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    pub delimiter: Option<u8>,
    /// Number of lines before the CSV header
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub skip_lines: usize,
    /// The CSV has no header: its fields are the table's columns in order
    #[arg(long)]
    pub no_header: bool,
    /// Unquoted CSV text that means NULL, as an empty field does
    #[arg(long = "null", value_name = "TEXT")]
    pub null_text: Option<String>,
    /// Meaning of "" in a text column [default: an empty text, unless the line quotes every field]
    #[arg(long, value_name = "MEANING")]
    pub quoted_empty: Option<EmptyValue>,
    /// Meaning of an empty field in a text column [default: null, unless the file is ambiguous]
    #[arg(long, value_name = "MEANING")]
    pub unquoted_empty: Option<EmptyValue>,
    /// Meaning of a CSV row without values [default: skip, if the table cannot hold such a row]
    #[arg(long, value_name = "ACTION")]
    pub empty_rows: Option<EmptyRows>,
    /// Character that precedes a double quote inside a CSV value [default: quote, unless the file is ambiguous]
    #[arg(long, value_name = "CHARACTER")]
    pub escape: Option<Escape>,
    /// True for the files of a backup, whose values are restored without a range check.
    #[arg(skip)]
    pub is_backup: bool,
    /// The zone of a `TIMESTAMPTZ` value without an offset, which is the session's. The default is UTC.
    #[arg(skip)]
    pub time_zone: Option<TimeZone>,
    /// CSV encoding, such as windows-1252 [default: UTF-8, or that of the byte-order mark]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    pub encoding: Option<&'static Encoding>,
}

impl FormatOptions {
    pub(crate) fn get_time_zone(&self) -> TimeZone {
        self.time_zone.unwrap_or(TimeZone::UTC)
    }
}

/// How a text file represents delimiters and line breaks inside a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum TextDialect {
    /// Double quotes can enclose a field
    Csv,
    /// Quotes and backslashes are ordinary characters
    Unquoted,
    /// The text format of COPY: tabs, escape sequences such as \n, and \N for NULL
    Copy,
}

/// The order of the fields of a date that ends with its year.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum DateOrder {
    /// Day, month, year
    Dmy,
    /// Month, day, year
    Mdy,
}

/// The character between the whole part and the fraction of a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum DecimalSeparator {
    /// As in 1,234.56
    Point,
    /// As in 1.234,56
    Comma,
}

/// What an empty field stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum EmptyValue {
    /// NULL
    Null,
    /// An empty text
    Text,
}

/// What a CSV row without values stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum EmptyRows {
    /// It is a row of NULLs
    Load,
    /// It is not a row
    Skip,
}

/// How a CSV value represents a double quote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Escape {
    /// "" is a quote, and a backslash is an ordinary character
    Quote,
    /// A backslash precedes each quote and each backslash
    Backslash,
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        &[delimiter] if !b"\"\r\n".contains(&delimiter) => Ok(delimiter),
        _ => Err("expected one ASCII character other than a quote or a line break, or \"tab\""),
    }
}

fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or("expected an encoding such as utf-8, utf-16le, windows-1252 or shift_jis")
}
