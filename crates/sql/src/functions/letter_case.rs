//! Upper and lower case, as in PostgreSQL's locale `C.UTF-8`.
//!
//! That locale uses Unicode's *simple* mappings, which replace one character with one character
//! whatever its neighbors are. So `upper('straße')` is `STRAßE`, where `str::to_uppercase` gives `STRASSE`.

use std::fmt::Write;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, StringArray, StringBuilder};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use regex::{Captures, Regex};
use rumordb_types::{SqlResult, Value};

use super::builtin::declare_builtins;

/// The letters and digits of all scripts, as a class of the crate `regex`.
pub(super) const ALPHANUMERIC_CLASS: &str = r"[\p{Alphabetic}\p{Nd}]";

declare_builtins! {
    initcap(Text) -> Text = Rows(|row| Ok(Value::Text(capitalize_words(row.get_text(0)))));
    lower(Text) -> Text = Arrays(|arrays| convert_texts(&arrays[0], <[u8]>::to_ascii_lowercase, convert_to_lowercase));
    upper(Text) -> Text = Arrays(|arrays| convert_texts(&arrays[0], <[u8]>::to_ascii_uppercase, convert_to_uppercase));
}

pub(super) fn convert_to_lowercase(character: char) -> char {
    // Only `İ` has a full mapping of two characters. The first, `i`, is its simple mapping.
    character.to_lowercase().next().unwrap_or(character)
}

pub(super) fn convert_to_uppercase(character: char) -> char {
    let mut full_mapping = character.to_uppercase();
    let simple_mapping = match u32::from(character) {
        _ if full_mapping.len() == 1 => full_mapping.next(),
        // Of the characters with a longer full mapping, Greek vowels with an iota subscript have a simple one.
        code @ (0x1F80..=0x1F87 | 0x1F90..=0x1F97 | 0x1FA0..=0x1FA7) => char::from_u32(code + 8),
        code @ (0x1FB3 | 0x1FC3 | 0x1FF3) => char::from_u32(code + 9),
        _ => None,
    };
    simple_mapping.unwrap_or(character)
}

/// Applies `convert_character` to each text of `array`, or `convert_ascii` to all if they are ASCII.
fn convert_texts(
    array: &ArrayRef,
    convert_ascii: fn(&[u8]) -> Vec<u8>,
    convert_character: impl Fn(char) -> char,
) -> SqlResult<ArrayRef> {
    let array = arrow::compute::cast(array, &DataType::Utf8)?;
    let texts = array.as_string::<i32>();
    let offsets = texts.value_offsets();
    let bytes = &texts.value_data()[offsets[0] as usize..offsets[texts.len()] as usize];
    if bytes.is_ascii() {
        let offsets = OffsetBuffer::from_lengths(texts.offsets().lengths());
        let nulls = texts.nulls().cloned();
        return Ok(Arc::new(StringArray::try_new(offsets, convert_ascii(bytes).into(), nulls)?));
    }
    let mut builder = StringBuilder::with_capacity(texts.len(), bytes.len());
    for text in texts {
        for character in text.unwrap_or_default().chars() {
            builder.write_char(convert_character(character)).expect("a builder accepts any text");
        }
        builder.append_option(text.map(|_| ""));
    }
    Ok(Arc::new(builder.finish()))
}

fn capitalize_words(text: &str) -> String {
    static WORD: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(&format!("{ALPHANUMERIC_CLASS}+")).expect("the class is valid")
    });
    let capitalize_word = |word: &Captures| -> String {
        let mut characters = word[0].chars();
        let initial = characters.next().map(convert_to_uppercase);
        initial.into_iter().chain(characters.map(convert_to_lowercase)).collect()
    };
    WORD.replace_all(text, capitalize_word).into_owned()
}
