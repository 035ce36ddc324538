//! The literals of a stored definition that depend on the time zone.
//!
//! PostgreSQL stores a view, a default or a constraint with its literals parsed. Here it is stored
//! as text and bound by each session, so a TIMESTAMPTZ literal must name its offset.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    DollarQuotedString, Value, ValueWithSpan, VisitMut, VisitorMut,
};
use itertools::Itertools;
use rumordb_types::ColumnType::TimestampTz;
use rumordb_types::SqlResult;

use crate::text::array::{parse_elements, quote_element};
use crate::text::format_text_in_zone;
use crate::{TimeZone, parse_text_in_zone};

/// Returns `node` with the offset of `zone` in each TIMESTAMPTZ literal, if it has one. `bind_node`
/// returns the [`crate::PlannedQuery::instant_literals`] of a copy of `node`.
pub fn add_offsets_to_literals<T: VisitMut + Clone>(
    mut node: T,
    zone: TimeZone,
    bind_node: impl FnOnce(T) -> SqlResult<HashSet<String>>,
) -> SqlResult<Option<T>> {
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
    visit: impl FnMut(&mut String, rumordb_types::Value),
) {
    let _ = node.visit(&mut CandidateVisitor(zone, visit));
}

struct CandidateVisitor<F>(TimeZone, F);

impl<F: FnMut(&mut String, rumordb_types::Value)> VisitorMut for CandidateVisitor<F> {
    type Break = ();

    fn pre_visit_value(&mut self, literal: &mut ValueWithSpan) -> ControlFlow<()> {
        let (Value::SingleQuotedString(text)
        | Value::EscapedStringLiteral(text)
        | Value::UnicodeStringLiteral(text)
        | Value::DollarQuotedString(DollarQuotedString { value: text, .. })) = &mut literal.value
        else {
            return ControlFlow::Continue(());
        };
        let mut visit_text = |text: &mut String| {
            if let Ok(instant) = parse_text_in_zone(TimestampTz, text, self.0) {
                (self.1)(text, instant);
            }
        };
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
