//! A grouping of all lines counts each basket of its cut once, and some of those without a response.

use itertools::Itertools;

use super::baskets::index_attempts;
use super::counters::is_subset_sum;
use super::{Observation, Promise, Report, Visibility, list_observations};
use crate::history::{History, Operation, Query};
use crate::schema::{Basket, STORE_COUNT, parse_cell};

/// The line count and the amount of a basket, and the attempts to write it.
type StoreBasket<'a> = ([i64; 2], Vec<&'a Operation>);

pub(super) fn check_totals(history: &History, report: &mut Report) {
    let mut stores = vec![Vec::new(); STORE_COUNT as usize];
    for (id, attempts) in index_attempts(history) {
        let [_, totals @ ..] = Basket::generate(id).header;
        stores[(id % STORE_COUNT) as usize].push((totals, attempts));
    }
    let observations = list_observations(history)
        .filter(|observation| matches!(observation.query, Query::StoreTotals { .. }));
    let mut answers = Vec::new();
    for observation in observations {
        match parse_totals(&observation) {
            Some(totals) => answers.push((observation, totals)),
            None => report.add_operation(
                Promise::ExactAnswers,
                observation.read,
                "a store is repeated, unknown or has a NULL total",
            ),
        }
    }
    // With the stores in the outer loop, their baskets stay in the processor's cache.
    for (store, baskets) in stores.iter().enumerate() {
        answers.retain(|(observation, totals)| {
            let Err(problem) = check_store(observation, baskets, totals[store]) else {
                return true;
            };
            let promise =
                if observation.is_final() { Promise::Durability } else { Promise::ExactAnswers };
            report.add_operation(promise, observation.read, format!("store {store} {problem}"));
            false
        });
    }
}

/// Returns the line count and the amount of each store.
fn parse_totals(observation: &Observation) -> Option<Vec<[i64; 2]>> {
    let mut totals = vec![None; STORE_COUNT as usize];
    for row in &observation.answer.rows {
        let total = totals.get_mut(parse_cell::<usize>(row, 0)?).filter(|total| total.is_none())?;
        *total = Some([parse_cell(row, 1)?, parse_cell(row, 2)?]);
    }
    Some(totals.into_iter().map(Option::unwrap_or_default).collect_vec())
}

fn check_store(
    observation: &Observation,
    baskets: &[StoreBasket],
    actual: [i64; 2],
) -> Result<(), String> {
    let (mut expected, mut optional) = ([0; 2], Vec::new());
    for (totals, attempts) in baskets {
        match attempts.iter().map(|write| observation.get_visibility(write)).max() {
            Some(Visibility::Required) => {
                expected = [0, 1].map(|index| expected[index] + totals[index])
            }
            Some(Visibility::Optional) => optional.push(*totals),
            _ => {}
        }
    }
    match is_subset_sum(&optional, [0, 1].map(|index| actual[index] - expected[index])) {
        true => Ok(()),
        false => Err(format!(
            "has the totals {actual:?}; expected {expected:?} plus some of {optional:?}"
        )),
    }
}
