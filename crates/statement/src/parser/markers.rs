//! Reverses the rewrites by which [`rumordb_sql::disambiguate_tokens`] turns a clause into a quoted name.

use std::ops::Range;

use itertools::Itertools;
use rumordb_sql::{DISTINCT_GROUPING, FRAME_EXCLUSIONS, JOIN_ALIAS};

use super::lexer::iterate_token_ranges;

/// Returns `sql`, the formatted text of a parsed query, with the clauses that PostgreSQL accepts.
pub fn restore_marked_clauses(sql: &str) -> String {
    let ranges = iterate_token_ranges(sql).collect_vec();
    let texts = ranges.iter().map(|range| &sql[range.clone()]).collect_vec();
    let mut edits: Vec<(Range<usize>, String)> = Vec::new();
    for (index, text) in texts.iter().enumerate() {
        let Some(marker) = text.strip_prefix('"').and_then(|text| text.strip_suffix('"')) else {
            continue;
        };
        match (&texts[..index], &texts[index + 1..]) {
            (
                preceding @ ([.., ","] | [.., "ORDER", "BY"]),
                following @ ["ROWS" | "RANGE" | "GROUPS", ..],
            ) if FRAME_EXCLUSIONS.contains(&marker)
                && let Some(offset) = find_closing_parenthesis(following) =>
            {
                let first_index = index - if preceding.ends_with(&[","]) { 1 } else { 2 };
                let window_end = ranges[index + 1 + offset].start;
                edits.push((ranges[first_index].start..ranges[index].end, String::new()));
                edits.push((window_end..window_end, format!(" {marker}")));
            }
            ([.., "GROUP", "BY"], [",", ..]) if marker == DISTINCT_GROUPING => {
                edits.push((ranges[index].start..ranges[index + 1].end, "DISTINCT".to_owned()));
            }
            ([.., ","], [",", alias, ")", ..]) if marker == JOIN_ALIAS => {
                edits.push((
                    ranges[index - 1].start..ranges[index + 3].end,
                    format!(") AS {alias}"),
                ));
            }
            _ => {}
        }
    }
    edits.sort_by_key(|(range, _)| range.start);
    let (mut restored, mut copied_end) = (String::new(), 0);
    for (range, replacement) in edits {
        restored.extend([&sql[copied_end..range.start.max(copied_end)], &replacement]);
        copied_end = range.end.max(copied_end);
    }
    restored + &sql[copied_end..]
}

/// Returns the index of the first of `texts` that closes a parenthesis which precedes them.
fn find_closing_parenthesis(texts: &[&str]) -> Option<usize> {
    let mut depth = 1;
    texts.iter().position(|&text| {
        depth += i32::from(text == "(") - i32::from(text == ")");
        depth == 0
    })
}
