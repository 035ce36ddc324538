//! The functions of regular expressions.

mod matcher;
mod translation;

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Int32Array, ListBuilder, StringArray, StringBuilder,
    new_empty_array,
};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use rumordb_types::{SqlResult, Value};

use self::matcher::{MAX_UNCANCELLABLE_LENGTH, Matcher};
use super::builtin::declare_builtins;
use super::result_size::ResultSize;
use crate::cancellation::{check_cancellation, run_blocking};

/// The sum of the squared text lengths of a batch above which the other tasks of its thread move to
/// another one. Each match can take a pass over its text.
const MAX_BLOCKING_COST: usize = 1 << 30;

/// The largest matcher that a thread keeps for its next batch, in bytes.
const MAX_RETAINED_SIZE: usize = 256 << 10;

thread_local! {
    static LAST_MATCHER: Cell<Option<Box<Matcher>>> = const { Cell::new(None) };
}

declare_builtins! {
    translate_regex(Text, Text, Boolean) -> Text = Rows(|row| translation::translate_pattern(row.get_text(0), row.get_text(1), *row.get_value(2) == Value::Boolean(true)).map(Value::Text));
}

/// Returns whether the translation of `pattern` exceeds the size limit of DataFusion's operator `~`.
pub(crate) fn exceeds_default_size_limit(pattern: &str, flags: &str) -> bool {
    translation::translate_pattern(pattern, flags, false).is_ok_and(|pattern| {
        matches!(regex::Regex::new(&pattern), Err(regex::Error::CompiledTooBig(_)))
    })
}

/// Computes [`super::internal::InternalFunction::RegexFunction`].
pub(super) fn apply_function(
    arguments: &[ArrayRef],
    result_type: &DataType,
) -> SqlResult<ArrayRef> {
    let Some(Some(name)) = arguments[0].as_string::<i32>().iter().next() else {
        return Ok(new_empty_array(result_type));
    };
    let read_texts = |index: usize| {
        cast(&arguments[index], &DataType::Utf8).map(|array| array.as_string::<i32>().clone())
    };
    let (texts, patterns) = (&read_texts(1)?, &read_texts(2)?);
    let total_size = ResultSize::default();
    Ok(match name {
        "regexp_count" => {
            Arc::new(Int32Array::from(map_rows(texts, patterns, |_, text, matcher| {
                Some(matcher.find_matches(text).count() as i32)
            })?))
        }
        "regexp_like" => {
            Arc::new(BooleanArray::from(map_rows(texts, patterns, |_, text, matcher| {
                Some(matcher.find_matches(text).next().is_some())
            })?))
        }
        "regexp_substr" => {
            Arc::new(StringArray::from(map_rows(texts, patterns, |_, text, matcher| {
                Some(&text[matcher.find_matches(text).next()?])
            })?))
        }
        "regexp_replace" => {
            let (replacements, is_global) = (read_texts(3)?, arguments[4].as_boolean());
            let replacements: Vec<_> = replacements.iter().collect();
            let results = map_rows(texts, patterns, |row, text, matcher| {
                let limit = if is_global.value(row) { usize::MAX } else { 1 };
                Some(replace_matches(text, matcher, replacements[row]?, limit, &total_size))
            })?;
            Arc::new(
                results.into_iter().map(Option::transpose).collect::<SqlResult<StringArray>>()?,
            )
        }
        "regexp_matches" => {
            let (mut lists, is_global) = (
                ListBuilder::new(ListBuilder::new(StringBuilder::new())),
                arguments[3].as_boolean(),
            );
            let rows = map_rows(texts, patterns, |row, text, matcher| {
                let matches = matcher.find_matches(text).take(if is_global.value(row) {
                    usize::MAX
                } else {
                    1
                });
                let groups =
                    matches.map(|span| list_groups(text, matcher, span, &total_size).map(Some));
                Some(groups.collect::<SqlResult<Vec<_>>>())
            })?;
            lists.extend(rows.into_iter().map(Option::transpose).collect::<SqlResult<Vec<_>>>()?);
            Arc::new(lists.finish())
        }
        _ => {
            let mut lists = ListBuilder::new(StringBuilder::new());
            let rows = map_rows(texts, patterns, |_, text, matcher| {
                if name == "regexp_split_to_array" {
                    return Some(split_text(text, matcher, &total_size));
                }
                Some(list_groups(text, matcher, matcher.find_matches(text).next()?, &total_size))
            })?;
            lists.extend(rows.into_iter().map(Option::transpose).collect::<SqlResult<Vec<_>>>()?);
            Arc::new(lists.finish())
        }
    })
}

/// Calls `compute` with the index, the text and the compiled pattern of each row that has both.
fn map_rows<'a, T>(
    texts: &'a StringArray,
    patterns: &StringArray,
    compute: impl Fn(usize, &'a str, &Matcher) -> Option<T>,
) -> SqlResult<Vec<Option<T>>> {
    let mut compiled = LAST_MATCHER.take();
    let compute_row = |(row, (text, pattern)): (usize, (Option<&'a str>, Option<&str>))| {
        let Some((text, pattern)) = text.zip(pattern) else { return Ok(None) };
        let previous = compiled.take().filter(|matcher| matcher.get_pattern() == pattern);
        let matcher = previous.map_or_else(|| Matcher::new(pattern).map(Box::new), Ok)?;
        let result = compute(row, text, compiled.insert(matcher));
        if text.len() > MAX_UNCANCELLABLE_LENGTH {
            check_cancellation()?;
        }
        Ok(result)
    };
    let compute_rows = || texts.iter().zip(patterns).enumerate().map(compute_row).collect();
    let cost: usize = texts.offsets().lengths().map(|length| length * length).sum();
    let results =
        if cost > MAX_BLOCKING_COST { run_blocking(compute_rows) } else { compute_rows() };
    LAST_MATCHER.set(compiled.filter(|matcher| matcher.count_bytes() <= MAX_RETAINED_SIZE));
    results
}

/// Returns the groups of the match at `span`, or that match if the pattern has none.
fn list_groups<'a>(
    text: &'a str,
    matcher: &Matcher,
    span: Range<usize>,
    total_size: &ResultSize,
) -> SqlResult<Vec<Option<&'a str>>> {
    let mut groups = matcher.find_groups(text, span);
    let groups = groups.split_off(usize::from(groups.len() > 1));
    let sizes = groups.iter().map(|group| size_of_val(group) + group.map_or(0, str::len));
    total_size.add_bytes(sizes.sum()).map(|()| groups)
}

/// An empty match does not split at an end of `text` or directly after another match.
fn split_text<'a>(
    text: &'a str,
    matcher: &Matcher,
    total_size: &ResultSize,
) -> SqlResult<Vec<Option<&'a str>>> {
    let (mut parts, mut offset) = (Vec::new(), 0);
    for Range { start, end } in matcher.find_matches(text) {
        if end > offset && start < text.len() {
            total_size.add_bytes(size_of::<&str>())?;
            parts.push(Some(&text[std::mem::replace(&mut offset, end)..start]));
        }
    }
    parts.push(Some(&text[offset..]));
    Ok(parts)
}

fn replace_matches(
    text: &str,
    matcher: &Matcher,
    replacement: &str,
    limit: usize,
    total_size: &ResultSize,
) -> SqlResult<String> {
    let (mut output, mut offset) = (String::new(), 0);
    for found in matcher.find_matches(text).take(limit) {
        output.push_str(&text[std::mem::replace(&mut offset, found.end)..found.start]);
        let groups = std::cell::LazyCell::new(|| matcher.find_groups(text, found));
        total_size.add_bytes(replacement.len())?;
        let mut characters = replacement.chars().peekable();
        while let Some(character) = characters.next() {
            match characters
                .next_if(|next| character == '\\' && matches!(next, '1'..='9' | '&' | '\\'))
            {
                None | Some('\\') => output.push(character),
                Some(reference) => {
                    let group = groups.get(reference.to_digit(10).unwrap_or(0) as usize);
                    let group = group.copied().flatten().unwrap_or_default();
                    total_size.add_bytes(group.len())?;
                    output.push_str(group);
                }
            }
        }
    }
    Ok(output + &text[offset..])
}
