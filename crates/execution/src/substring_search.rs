//! `LIKE '%a%b%'` as one search in the concatenated texts of a batch.
//!
//! Arrow starts a search for each row, which takes longer than reading a short text.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch, StringArray,
};
use arrow::datatypes::DataType;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{Column, LikeExpr, Literal};
use itertools::Itertools;
use memchr::memmem::Finder;

/// With fewer rows, preparing the search takes longer than Arrow does.
const MIN_ROW_COUNT: usize = 16;

/// Returns the result of `expression`, if it tests a column of `batch` for a sequence of substrings.
pub fn evaluate_like(expression: &dyn PhysicalExpr, batch: &RecordBatch) -> Option<ArrayRef> {
    let like = expression.downcast_ref::<LikeExpr>().filter(|like| !like.case_insensitive())?;
    let column = batch.columns().get(like.expr().downcast_ref::<Column>()?.index())?;
    let pattern = like.pattern().downcast_ref::<Literal>()?.value().try_as_str()??;
    let is_suitable = *column.data_type() == DataType::Utf8 && column.len() >= MIN_ROW_COUNT;
    let matches = find_matches(is_suitable.then(|| column.as_string())?, pattern)?;
    let (values, nulls) = matches.into_parts();
    Some(Arc::new(BooleanArray::new(if like.negated() { !&values } else { values }, nulls)))
}

/// Returns `None` unless `pattern` consists of literal parts between `%` at both of its ends.
fn find_matches(texts: &StringArray, pattern: &str) -> Option<BooleanArray> {
    let inner = pattern.strip_prefix('%')?.strip_suffix('%')?;
    let parts = Some(inner).filter(|inner| !inner.contains(['_', '\\']))?.split('%');
    let finders = parts.filter(|part| !part.is_empty()).map(Finder::new).collect_vec();
    let (first, others) = finders.split_first()?;
    let (offsets, mut matches) = (texts.value_offsets(), BooleanBufferBuilder::new(texts.len()));
    let bytes = &texts.value_data()[..offsets[texts.len()] as usize];
    matches.append_n(texts.len(), false);
    let mut row = 0;
    while let Some(distance) = first.find(&bytes[offsets[row] as usize..]) {
        let start = offsets[row] as usize + distance;
        while offsets[row + 1] as usize <= start {
            row += 1;
        }
        // If the first occurrence that starts in a row ends after it, so does any later one.
        let rest = bytes.get(start + first.needle().len()..offsets[row + 1] as usize);
        let rest = others
            .iter()
            .fold(rest, |rest, finder| rest?.get(finder.find(rest?)? + finder.needle().len()..));
        matches.set_bit(row, rest.is_some());
        row += 1;
    }
    Some(BooleanArray::new(matches.finish(), texts.nulls().cloned()))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn matches_are_those_of_arrow(
            texts in vec(prop::option::weighted(0.9, "[abä%]{0,7}"), 2..40),
            pattern in r"%?(%[abä]{0,3}){1,3}(_|\\%)?%",
        ) {
            let texts = StringArray::from(texts);
            let texts = texts.slice(1, texts.len() - 2);
            let expected = arrow::compute::like(&texts, &StringArray::new_scalar(&pattern)).unwrap();
            match find_matches(&texts, &pattern) {
                Some(actual) => prop_assert_eq!(actual, expected),
                None => prop_assert!(pattern.contains(['_', '\\']) || pattern.trim_matches('%').is_empty()),
            }
        }
    }
}
