//! The functions of arrays for which DataFusion's treat NULL differently from PostgreSQL's.

use std::cmp::Ordering;
use std::collections::HashSet;

use arrow::array::{Array, ArrayRef, AsArray, new_empty_array};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use itertools::Itertools;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::ordering::normalize_nan;
use super::result_size::{ResultSize, measure_scalar};
use crate::cancellation::run_cancellable_loop;
use crate::cast::format_array;
use crate::identifier::split_qualified_name;
use crate::{TimeZone, check_allocation, convert_error, wrap_error};

/// Computes `(function name, argument, ...)` for each row.
pub(super) fn apply_function(
    arguments: &[ArrayRef],
    result_type: &DataType,
) -> SqlResult<ArrayRef> {
    if arguments[0].is_empty() {
        return Ok(new_empty_array(result_type));
    }
    let name = arguments[0].as_string::<i32>().value(0);
    let (mut results, total_size) = (Vec::new(), ResultSize::default());
    let compute_row = |row| {
        let values = arguments[1..].iter().map(|array| ScalarValue::try_from_array(array, row));
        let values = values.collect::<Result<Vec<_>>>()?;
        // Each element becomes up to two `ScalarValue`s, and the check allows for four copies.
        let measure_elements = |value: &ScalarValue| match value {
            ScalarValue::List(list) => list.value_length(0) as usize * size_of::<ScalarValue>() / 2,
            _ => 0,
        };
        let _allocation =
            check_allocation(values.iter().map(measure_elements).sum()).map_err(wrap_error)?;
        let result = compute_value(name, &values)?.map_or_else(|| result_type.try_into(), Ok)?;
        total_size.add_bytes(measure_scalar(&result)).map_err(wrap_error)?;
        results.push(result);
        Ok(())
    };
    run_cancellable_loop(0..arguments[0].len(), compute_row)
        .and_then(|()| ScalarValue::iter_to_array(results))
        .map_err(convert_error)
}

/// Returns `None` for NULL.
fn compute_value(name: &str, arguments: &[ScalarValue]) -> Result<Option<ScalarValue>> {
    let get_text = |index: usize| arguments.get(index)?.try_as_str()?;
    Ok(match (name, arguments) {
        ("array_cat", [left, right]) if left.is_null() => Some(right.clone()),
        (_, [first, ..]) if first.is_null() => None,
        ("array_cat", [left @ ScalarValue::List(list), right]) => {
            let _allocation = check_allocation(measure_scalar(left) + measure_scalar(right))
                .map_err(wrap_error)?;
            let mut elements = list_elements(left)?;
            elements.append(&mut list_elements(right)?);
            Some(ScalarValue::List(ScalarValue::new_list_nullable(&elements, &list.value_type())))
        }
        ("array_remove", [array @ ScalarValue::List(list), value]) => {
            let mut elements = list_elements(array)?;
            elements.retain(|element| element != value);
            Some(ScalarValue::List(ScalarValue::new_list_nullable(&elements, &list.value_type())))
        }
        (
            "slice",
            [array @ ScalarValue::List(list), ScalarValue::Int32(first), ScalarValue::Int32(last)],
        ) => {
            let elements = list_elements(array)?;
            first.zip(*last).map(|(first, last)| {
                let elements = elements
                    .get(first.max(1) as usize - 1..elements.len().min(last.max(0) as usize));
                ScalarValue::List(ScalarValue::new_list_nullable(
                    elements.unwrap_or_default(),
                    &list.value_type(),
                ))
            })
        }
        ("@>" | "&&", [array, other]) => {
            let (elements, mut others) = (list_elements(array)?, list_elements(other)?.into_iter());
            let elements: HashSet<_> = elements.iter().collect();
            let is_member = |value: ScalarValue| !value.is_null() && elements.contains(&value);
            (!other.is_null()).then(|| {
                if name == "@>" { others.all(is_member) } else { others.any(is_member) }.into()
            })
        }
        ("pad_elements", [array, ScalarValue::Int64(Some(length))]) => {
            let (elements, length) = (list_elements(array)?, *length as usize);
            let _allocation = check_allocation(elements.len() * length).map_err(wrap_error)?;
            let pad_element = |element: &ScalarValue| {
                ScalarValue::Utf8(element.try_as_str().flatten().map(|text| {
                    text.to_owned() + &" ".repeat(length.saturating_sub(text.chars().count()))
                }))
            };
            let elements = elements.iter().map(pad_element).collect_vec();
            Some(ScalarValue::List(ScalarValue::new_list_nullable(&elements, &DataType::Utf8)))
        }
        ("array_position", [array, value]) => {
            let index = list_elements(array)?.iter().position(|element| element == value);
            index.map(|index| (index as i32 + 1).into())
        }
        ("width_bucket", [bounds, value]) => find_bucket(value, &list_elements(bounds)?)?,
        ("parse_ident", _) => {
            let names =
                split_qualified_name(get_text(0).unwrap_or_default()).map_err(wrap_error)?;
            let names = names.into_iter().map(ScalarValue::from).collect_vec();
            Some(ScalarValue::List(ScalarValue::new_list_nullable(&names, &DataType::Utf8)))
        }
        ("array_to_string", [ScalarValue::List(list), ..]) => {
            let texts = format_array(&list.value(0), TimeZone::UTC).map_err(wrap_error)?;
            let added_size = [1, 2].map(|index| get_text(index).map_or(0, str::len));
            let _allocation = check_allocation(texts.len() * (added_size[0] + added_size[1]))
                .map_err(wrap_error)?;
            let mut texts = texts.iter().filter_map(|text| text.or(get_text(2)));
            get_text(1).map(|delimiter| texts.join(delimiter).into())
        }
        ("string_to_array", _) => {
            let (text, delimiter) = (get_text(0).unwrap_or_default(), get_text(1));
            let part_count = split_text(text, delimiter).count();
            let _allocation =
                check_allocation(part_count * size_of::<ScalarValue>()).map_err(wrap_error)?;
            let parts = split_text(text, delimiter).map(ScalarValue::from).collect_vec();
            Some(ScalarValue::List(ScalarValue::new_list_nullable(&parts, &DataType::Utf8)))
        }
        // The third argument has the accepted results of a comparison, as `<`, `=` and `>`.
        ("compare_any", [array, value, _]) => {
            compare_any(value, get_text(2).unwrap_or_default(), &list_elements(array)?)
                .map(Into::into)
        }
        _ => unreachable!("the binder does not call {name} with {arguments:?}"),
    })
}

fn list_elements(array: &ScalarValue) -> Result<Vec<ScalarValue>> {
    let lists = ScalarValue::convert_array_to_scalar_vec(&array.to_array()?)?;
    Ok(lists.into_iter().flatten().flatten().collect())
}

/// Returns the number of the ascending `bounds` that do not exceed `value`.
fn find_bucket(value: &ScalarValue, bounds: &[ScalarValue]) -> Result<Option<ScalarValue>> {
    if value.is_null() {
        return Ok(None);
    }
    if bounds.iter().any(ScalarValue::is_null) {
        let message = "thresholds array must not contain NULLs";
        return Err(wrap_error(SqlError::new(SqlState(*b"22004"), message)));
    }
    let build_key = |value: &ScalarValue| match *value {
        ScalarValue::Float32(Some(number)) => normalize_nan(f64::from(number) + 0.0).into(),
        ScalarValue::Float64(Some(number)) => normalize_nan(number + 0.0).into(),
        _ => value.clone(),
    };
    let key = build_key(value);
    Ok(Some((bounds.partition_point(|bound| build_key(bound) <= key) as i32).into()))
}

fn split_text<'a>(
    text: &'a str,
    delimiter: Option<&'a str>,
) -> Box<dyn Iterator<Item = &'a str> + 'a> {
    match delimiter {
        _ if text.is_empty() => Box::new(std::iter::empty()),
        None => Box::new(text.split_inclusive(|_| true)),
        Some("") => Box::new(std::iter::once(text)),
        Some(delimiter) => Box::new(text.split(delimiter)),
    }
}

fn compare_any(value: &ScalarValue, accepted: &str, elements: &[ScalarValue]) -> Option<bool> {
    let mut result = Some(false);
    for element in elements {
        let symbol = match value.partial_cmp(element) {
            Some(Ordering::Less) => '<',
            Some(Ordering::Equal) => '=',
            _ => '>',
        };
        if value.is_null() || element.is_null() {
            result = None;
        } else if accepted.contains(symbol) {
            return Some(true);
        }
    }
    result
}
