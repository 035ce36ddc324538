//! Concurrent read-modify-write transactions conflict, also if their results are equal.
//!
//! A few transactions read each row of `stock`. Then they all write the same quantity, or each moves
//! the row to a new key. The values cannot show which update was lost, so this check counts conflicts:
//! if three transactions read 10 and write 9, `system.conflicts` must have two rows for that key.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use serde_json::Value;

use super::{Observation, Promise, Report, Visibility, describe_operation, list_read_observations};
use crate::history::{History, Operation, Query, Write};
use crate::schema::{STOCK_ROW_COUNT, parse_cell};

pub(super) fn check_stock(history: &History, report: &mut Report) {
    let mut writes = HashMap::<_, Vec<_>>::new();
    for operation in history.operations.iter().filter(|operation| operation.may_commit()) {
        if let Some(Write::Stock { key, .. }) = operation.get_write() {
            writes.entry(key).or_default().push(operation);
        }
    }
    for read in &history.operations {
        if let [stock, conflicts] = &list_read_observations(read)[..]
            && read.get_queries() == [Query::ChangedStock, Query::Conflicts]
        {
            check_rows(stock, writes.values().flatten().copied(), report);
            let conflict_counts = count_conflicts(conflicts);
            for (key, writes) in &writes {
                check_conflict_count(writes, *conflict_counts.get(key).unwrap_or(&0), report);
            }
        }
    }
}

fn check_rows<'a>(
    stock: &Observation,
    writes: impl Iterator<Item = &'a Operation>,
    report: &mut Report,
) {
    let keys: HashSet<u32> =
        stock.answer.rows.iter().filter_map(|row| parse_cell(row, 0)).collect();
    for write in writes.filter(|write| stock.get_visibility(write) == Visibility::Required) {
        if let Some(Write::Stock { key, new_key }) = write.get_write()
            && !keys.contains(&new_key.unwrap_or(key))
        {
            report.add_operation(Promise::Durability, write, "the changed row is missing");
        }
    }
}

fn check_conflict_count(writes: &[&Operation], conflict_count: usize, report: &mut Report) {
    let has_seen = |write: &Operation, other: &Operation| {
        write.get_cut().zip(other.get_commit()).is_some_and(|(cut, commit)| cut.contains(commit))
    };
    // The size of the largest set of writes of which none has read another.
    let count_concurrent_writes = |is_included: fn(&Operation) -> bool| {
        let subsets = writes.iter().filter(|write| is_included(write)).powerset();
        let concurrent_sets = subsets.filter(|subset| {
            !subset.iter().cartesian_product(subset).any(|(write, other)| has_seen(write, other))
        });
        concurrent_sets.map(|subset| subset.len()).max().unwrap_or(0)
    };
    // A write that reports 0 rows changes nothing, although it commits a skipped write in a partition.
    let min_count =
        count_concurrent_writes(|write| write.is_saved() && write.get_commit().is_some());
    let max_count = count_concurrent_writes(|_| true);
    if conflict_count + 1 < min_count || (conflict_count > 0 && max_count < 2) {
        let problem = format!(
            "{min_count} concurrent writes have {conflict_count} conflicts: {}",
            writes.iter().map(|write| describe_operation(write)).join(" ")
        );
        report.add_violation(Promise::Conflicts, writes[0].end_time, problem);
    }
}

/// Returns the number of conflicts of each original key.
fn count_conflicts(conflicts: &Observation) -> HashMap<u32, usize> {
    let rows = conflicts.answer.rows.iter().filter(|row| row[0].as_deref() == Some("stock"));
    let keys = rows.filter_map(|row| parse_cell::<Value>(row, 1)?.get("id")?.as_u64());
    keys.map(|key| key as u32 % STOCK_ROW_COUNT).counts()
}
