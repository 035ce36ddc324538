//! The comparison of each answer with the model at the answer's cut.

use std::collections::HashMap;

use itertools::Itertools;
use rayon::prelude::*;
use rumordb_workload::{Dataset, Sale, Table, get_fact_join};
use serde::Serialize;

use super::analysts::QueryRecord;
use super::fact_join::count_repeat_purchases;
use super::model::Model;
use super::prices::compute_prices;
use super::record::Record;
use super::stores::{BasketRecord, generate_basket};

/// The outcome of the comparison.
#[derive(Default, Serialize)]
pub struct Verdict {
    exact_count: usize,
    wrong_count: usize,
    /// Answers that differ from the model, and whose cut may hold the commit of a failed attempt.
    /// The driver never learns the id of such a commit.
    undecidable_count: usize,
    failure_count: usize,
}

impl Verdict {
    /// Fails if an answer was wrong or a query failed.
    pub fn require_success(&self) -> anyhow::Result<()> {
        anyhow::ensure!(self.wrong_count == 0, "{} answers were wrong", self.wrong_count);
        anyhow::ensure!(self.failure_count == 0, "{} queries failed", self.failure_count);
        Ok(())
    }
}

/// The baskets of one origin in sequence order, of which the model holds a prefix.
struct OriginBaskets<'a> {
    baskets: Vec<&'a BasketRecord>,
    applied_count: usize,
}

/// Checks the answers in `records`, which are sorted by their start, and hold every write since
/// the first of them started.
pub fn verify_answers(dataset: &Dataset, records: &[Record]) -> Verdict {
    let mut verdict = Verdict::default();
    let queries = records.iter().flat_map(|record| &record.queries);
    let queries = queries.sorted_by_key(|query| query.timing.compute_end_microseconds());
    if queries.len() == 0 {
        return verdict;
    }
    let generate_initial_sales = || {
        let loaded_indices = (0..dataset.get_row_count(Table::Sales)).into_par_iter();
        let earlier_baskets = (0..records[0].earlier_basket_count).collect();
        loaded_indices
            .map(|index| dataset.generate_sale(index))
            .chain(generate_sales(dataset, earlier_baskets))
    };
    let mut model = Model::new(dataset);
    model.apply_sales(generate_initial_sales(), 1);
    let baskets = records.iter().flat_map(|record| &record.baskets);
    let sorted_baskets = baskets.sorted_by_key(|basket| basket.commit.sequence);
    let mut origins: HashMap<_, _> =
        (sorted_baskets.into_group_map_by(|basket| &basket.commit.origin).into_iter())
            .map(|(origin, baskets)| (origin, OriginBaskets { baskets, applied_count: 0 }))
            .collect();
    for QueryRecord { query_name, fee_cents, timing, answer } in queries {
        let Some(answer) = answer else {
            verdict.failure_count += 1;
            continue;
        };
        let (mut added, mut removed) = (Vec::new(), Vec::new());
        for (origin, OriginBaskets { baskets, applied_count }) in &mut origins {
            let count = baskets
                .partition_point(|basket| Some(&basket.commit.sequence) <= answer.cut.get(*origin));
            let changed = &baskets[count.min(*applied_count)..count.max(*applied_count)];
            let list = if count > *applied_count { &mut added } else { &mut removed };
            list.extend(changed.iter().map(|basket| basket.basket_number));
            *applied_count = count;
        }
        model.apply_sales(generate_sales(dataset, added), 1);
        model.apply_sales(generate_sales(dataset, removed), -1);
        let expected_rows = if query_name == get_fact_join().name {
            let baskets =
                origins.values().flat_map(|origin| &origin.baskets[..origin.applied_count]);
            let live_sales =
                generate_sales(dataset, baskets.map(|basket| basket.basket_number).collect());
            count_repeat_purchases(dataset, generate_initial_sales().chain(live_sales))
        } else {
            model.compute_answer(query_name, &compute_prices(records, &answer.cut), *fee_cents)
        };
        let mut excluded_baskets =
            origins.values().flat_map(|origin| &origin.baskets[origin.applied_count..]);
        if answer.rows == expected_rows {
            verdict.exact_count += 1;
        } else if excluded_baskets.any(|basket| {
            basket.is_resent && basket.timing.due_microseconds < timing.compute_end_microseconds()
        }) {
            verdict.undecidable_count += 1;
        } else {
            let difference = expected_rows
                .iter()
                .zip_longest(&answer.rows)
                .find(|pair| pair.both().is_none_or(|(expected, actual)| expected != actual));
            eprintln!(
                "{query_name} is wrong at cut {:?}: (expected, actual) = {difference:?}",
                answer.cut
            );
            verdict.wrong_count += 1;
        }
    }
    verdict
}

fn generate_sales(
    dataset: &Dataset,
    basket_numbers: Vec<u64>,
) -> impl ParallelIterator<Item = Sale> {
    let basket_numbers = basket_numbers.into_par_iter().with_min_len(1000);
    basket_numbers.flat_map_iter(|basket_number| {
        generate_basket(dataset, basket_number).map(|(_, sale)| sale)
    })
}
