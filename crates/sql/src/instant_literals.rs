//! The literals of a stored definition that depend on the time zone or the time.
//!
//! PostgreSQL stores a view, a default or a constraint with its literals parsed. Here it is stored
//! as text and bound by each session, so a TIMESTAMPTZ literal must name its offset, and a
//! literal such as `'now'` is refused.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    DollarQuotedString, Value, ValueWithSpan, Visit, VisitMut, Visitor, VisitorMut,
};
use itertools::Itertools;
use rumordb_types::ColumnType::TimestampTz;
use rumordb_types::{SqlError, SqlResult};

use crate::text::array::{parse_elements, quote_element};
use crate::text::format_text_in_zone;
use crate::{TimeZone, parse_text_in_zone};

/// The meaning of a literal that depends on the current time.
pub(crate) enum RelativeInstant {
    Now,
    DaysAfterToday(i32),
}

pub(crate) fn parse_relative_instant(text: &str) -> Option<RelativeInstant> {
    match text.to_ascii_lowercase().as_str() {
        "now" => Some(RelativeInstant::Now),
        "yesterday" => Some(RelativeInstant::DaysAfterToday(-1)),
        "today" => Some(RelativeInstant::DaysAfterToday(0)),
        "tomorrow" => Some(RelativeInstant::DaysAfterToday(1)),
        _ => None,
    }
}

/// Fails if the definition `node` has a literal such as `'now'` as a date or a timestamp. `bind_node`
/// returns its [`crate::PlannedQuery::instant_literals`].
pub fn refuse_relative_literals(
    node: &impl Visit,
    bind_node: impl FnOnce() -> SqlResult<HashSet<String>>,
) -> SqlResult<()> {
    let texts = list_relative_texts(node);
    if texts.is_empty() {
        return Ok(());
    }
    let instant_texts = bind_node()?;
    match texts.iter().find(|text| instant_texts.contains(*text)) {
        Some(text) => Err(SqlError::unsupported(format_args!(
            "the literal '{}' as a date or a timestamp in a stored definition",
            text.to_ascii_lowercase()
        ))
        .with_hint("Use now() or current_date for the time of each use, or else a fixed time.")),
        None => Ok(()),
    }
}

/// Like [`refuse_relative_literals`], but ignores equal literals in the views and functions that `node` uses.
fn refuse_own_relative_literals<T: Visit + VisitMut + Clone>(
    node: &T,
    bind_node: impl Fn(T) -> SqlResult<HashSet<String>>,
) -> SqlResult<()> {
    if list_relative_texts(node).is_empty() {
        return Ok(());
    }
    let instant_texts = bind_node(node.clone())?;
    let Err(error) = refuse_relative_literals(node, || Ok(instant_texts.clone())) else {
        return Ok(());
    };
    // Equal literals get the same tag, so that an expression still matches its copy in `GROUP BY`.
    let mut tagged = node.clone();
    visit_texts(&mut tagged, |text| {
        if parse_relative_instant(text).is_some()
            && let Some(variant) = find_unused_case_variant(text, &instant_texts)
        {
            *text = variant;
        }
    });
    refuse_relative_literals(&tagged, || bind_node(tagged.clone()).map_err(|_| error))
}

/// Returns `word` in a letter case that `used_texts` does not contain.
fn find_unused_case_variant(word: &str, used_texts: &HashSet<String>) -> Option<String> {
    let cases =
        word.chars().map(|letter| [letter.to_ascii_lowercase(), letter.to_ascii_uppercase()]);
    cases.multi_cartesian_product().map(String::from_iter).find(|text| !used_texts.contains(text))
}

/// Returns the string literals and array elements of `node` that are a word such as `now`.
fn list_relative_texts(node: &impl Visit) -> Vec<String> {
    let mut visitor = RelativeLiteralVisitor(Vec::new());
    let _ = node.visit(&mut visitor);
    visitor.0
}

struct RelativeLiteralVisitor(Vec<String>);

impl Visitor for RelativeLiteralVisitor {
    type Break = ();

    fn pre_visit_value(&mut self, literal: &ValueWithSpan) -> ControlFlow<()> {
        if let Some(text) = literal.value.clone().into_string() {
            let texts = parse_elements(&text).unwrap_or_else(|_| vec![Some(text)]);
            let texts = texts.into_iter().flatten();
            self.0.extend(texts.filter(|text| parse_relative_instant(text).is_some()));
        }
        ControlFlow::Continue(())
    }
}

/// Returns `node` with the offset of `zone` in each TIMESTAMPTZ literal, if it has one. `bind_node`
/// returns the [`crate::PlannedQuery::instant_literals`] of a copy of `node`. Fails as [`refuse_relative_literals`] does.
pub fn add_offsets_to_literals<T: Visit + VisitMut + Clone>(
    mut node: T,
    zone: TimeZone,
    bind_node: impl Fn(T) -> SqlResult<HashSet<String>>,
) -> SqlResult<Option<T>> {
    refuse_own_relative_literals(&node, &bind_node)?;
    let (mut tagged, mut tagged_texts) = (node.clone(), Vec::new());
    visit_candidates(&mut tagged, zone, |text, _| {
        // Equal texts can have different types. Trailing whitespace tells them apart.
        text.push_str(&format!("{:032b}", tagged_texts.len()).replace('0', " ").replace('1', "\t"));
        tagged_texts.push(text.clone());
    });
    if tagged_texts.is_empty() {
        return Ok(None);
    }
    let (instant_texts, mut tagged_texts) = (bind_node(tagged)?, tagged_texts.iter());
    let mut has_changed = false;
    visit_candidates(&mut node, zone, |text, instant| {
        if tagged_texts.next().is_some_and(|tagged| instant_texts.contains(tagged)) {
            text.clear();
            format_text_in_zone(TimestampTz, &instant, zone, text);
            has_changed = true;
        }
    });
    Ok(has_changed.then_some(node))
}

/// Calls `visit` with each string literal or array element that is a valid TIMESTAMPTZ, and with that value.
fn visit_candidates(
    node: &mut impl VisitMut,
    zone: TimeZone,
    mut visit: impl FnMut(&mut String, rumordb_types::Value),
) {
    visit_texts(node, |text| {
        if let Ok(instant) = parse_text_in_zone(TimestampTz, text, zone) {
            visit(text, instant);
        }
    });
}

/// Calls `visit` with each string literal, and with each element of an array literal.
fn visit_texts(node: &mut impl VisitMut, visit: impl FnMut(&mut String)) {
    let _ = node.visit(&mut CandidateVisitor(visit));
}

struct CandidateVisitor<F>(F);

impl<F: FnMut(&mut String)> VisitorMut for CandidateVisitor<F> {
    type Break = ();

    fn pre_visit_value(&mut self, literal: &mut ValueWithSpan) -> ControlFlow<()> {
        let (Value::SingleQuotedString(text)
        | Value::EscapedStringLiteral(text)
        | Value::UnicodeStringLiteral(text)
        | Value::DollarQuotedString(DollarQuotedString { value: text, .. })) = &mut literal.value
        else {
            return ControlFlow::Continue(());
        };
        let visit_text = &mut self.0;
        visit_text(text);
        if let Ok(mut elements) = parse_elements(text) {
            let original_elements = elements.clone();
            elements.iter_mut().flatten().for_each(visit_text);
            if elements != original_elements {
                let mut texts = elements.iter().map(|element| quote_element(element.as_deref()));
                *text = format!("{{{}}}", texts.join(","));
            }
        }
        ControlFlow::Continue(())
    }
}
