//! Small files that explain the violations of a run, whose whole record is too large to read.

use std::fmt::Write;
use std::path::Path;

use anyhow::Result;
use itertools::Itertools;

use crate::{History, Violation};

const LISTED_VIOLATION_COUNT: usize = 300;
const EXCERPT_COUNT: usize = 8;
const EXCERPT_MILLISECONDS: u64 = 3000;

/// Writes `violations.txt`, with the first violations of each promise and the names of the origins,
/// and `excerpt.json.zst`, with the operations that ended shortly before the first violations.
pub fn write_diagnostics(
    mut history: History,
    violations: &[Violation],
    directory: &Path,
) -> Result<()> {
    let mut text = format!("time 0 is Unix time {} ms\n", history.start_unix_milliseconds);
    let by_promise = violations.iter().into_group_map_by(|violation| violation.promise);
    for (promise, matching) in by_promise.iter().sorted_by_key(|(promise, _)| **promise) {
        for violation in matching.iter().take(LISTED_VIOLATION_COUNT) {
            writeln!(text, "{promise:?} at {} ms: {}", violation.time, violation.description)?;
        }
    }
    for (index, name) in history.origins.iter().enumerate() {
        writeln!(text, "origin {index} is {name}")?;
    }
    std::fs::write(directory.join("violations.txt"), text)?;

    let times = violations.iter().map(|violation| violation.time);
    let times = times.unique_by(|time| time / EXCERPT_MILLISECONDS).take(EXCERPT_COUNT);
    let ranges = times.map(|time| time.saturating_sub(EXCERPT_MILLISECONDS)..=time).collect_vec();
    history
        .operations
        .retain(|operation| ranges.iter().any(|range| range.contains(&operation.end_time)));
    history.write_file(&directory.join("excerpt.json.zst"))
}
