//! A counter is the sum of the increments in the cut, and of some of those without a response.

use itertools::Itertools;

use super::{Observation, Promise, Report, Visibility, list_observations};
use crate::history::{History, Operation, Outcome, Query, Write};
use crate::schema::{COUNTER_COUNT, list_increments, parse_cell};

pub(super) fn check_counters(history: &History, report: &mut Report) {
    let mut increments = vec![Vec::new(); COUNTER_COUNT as usize];
    for operation in &history.operations {
        if let Some(Write::Increment { counter, amount, method }) = operation.get_write() {
            let rows = list_increments(counter, amount, method);
            if let Outcome::Acknowledged { row_count, .. } = operation.outcome
                && row_count != rows.len() as u64
            {
                let problem = format!("the row count is {row_count}; expected {}", rows.len());
                report.add_operation(Promise::Increments, operation, problem);
            }
            for (counter, amount) in rows {
                increments[counter as usize].push((operation, i64::from(amount)));
            }
        }
    }
    for observation in
        list_observations(history).filter(|observation| *observation.query == Query::Counters)
    {
        let rows = observation.answer.rows.iter();
        let totals =
            rows.map(|row| (parse_cell::<u32>(row, 0), parse_cell(row, 1))).sorted().collect_vec();
        if !totals.iter().map(|&(id, _)| id).eq((0..COUNTER_COUNT).map(Some)) {
            let problem =
                format!("expected each of {COUNTER_COUNT} counters once, found {totals:?}");
            report.add_operation(Promise::ExactAnswers, observation.read, problem);
            continue;
        }
        for (counter, (_, total)) in totals.into_iter().enumerate() {
            if let Err(problem) =
                check_total(&observation, &increments[counter], total.unwrap_or(-1))
            {
                report.add_operation(
                    Promise::Increments,
                    observation.read,
                    format!("counter {counter} {problem}"),
                );
            }
        }
    }
}

fn check_total(
    observation: &Observation,
    increments: &[(&Operation, i64)],
    total: i64,
) -> Result<(), String> {
    let list_amounts = |visibility| {
        let matching = increments
            .iter()
            .filter(move |(write, _)| observation.get_visibility(write) == visibility);
        matching.map(|&(_, amount)| amount)
    };
    let expected: i64 = list_amounts(Visibility::Required).sum();
    let optional = list_amounts(Visibility::Optional).collect_vec();
    match is_subset_sum(optional.as_chunks().0, [total - expected]) {
        true => Ok(()),
        false => Err(format!("is {total}; expected {expected} plus some of {optional:?}")),
    }
}

/// Returns whether some of `amounts`, which are positive, add up to `sum` in each component.
pub(super) fn is_subset_sum<const N: usize>(amounts: &[[i64; N]], sum: [i64; N]) -> bool {
    match amounts {
        _ if sum[0] <= 0 => sum == [0; N],
        [] => false,
        [first, rest @ ..] => {
            is_subset_sum(rest, std::array::from_fn(|index| sum[index] - first[index]))
                || is_subset_sum(rest, sum)
        }
    }
}
