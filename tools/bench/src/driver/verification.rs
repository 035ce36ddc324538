//! The comparison of each answer with the model at the answer's cut.

use hashbrown::HashSet;
use itertools::Itertools;
use rayon::prelude::*;
use rumordb_workload::{Dataset, Sale, Table, get_fact_join};
use serde::Serialize;

use super::analysts::{QueryRecord, digest_rows};
use super::cluster::{CommitId, Cut};
use super::dashboard_model::DashboardModel;
use super::dashboards::Dashboard;
use super::fact_join::count_repeat_purchases;
use super::model::Model;
use super::prices::compute_prices;
use super::record::Record;
use super::returns::{ReturnRecord, compute_returned_index};
use super::stores::{BasketRecord, generate_basket};

/// Fewer sales or baskets are not worth a thread.
const MIN_PARALLEL_LENGTH: usize = 1000;

/// The outcome of the comparison.
#[derive(Default, Serialize)]
pub struct Verdict {
    exact_count: usize,
    wrong_count: usize,
    /// Answers that differ from the model, and whose cut may hold the commit of a failed attempt.
    /// The driver never learns the id of such a commit.
    undecidable_count: usize,
    failure_count: usize,
    failed_write_count: usize,
}

impl Verdict {
    /// Fails if an answer was wrong or a request failed.
    pub fn require_success(&self) -> anyhow::Result<()> {
        anyhow::ensure!(self.wrong_count == 0, "{} answers were wrong", self.wrong_count);
        anyhow::ensure!(self.failure_count == 0, "{} queries failed", self.failure_count);
        anyhow::ensure!(self.failed_write_count == 0, "{} writes failed", self.failed_write_count);
        Ok(())
    }
}

/// A commit that changes `sales`.
#[derive(Clone, Copy)]
enum Write<'a> {
    Basket(&'a BasketRecord),
    Return(&'a ReturnRecord),
}

/// The writes of one origin in sequence order, of which the models hold a prefix.
struct OriginWrites<'a> {
    writes: Vec<Write<'a>>,
    applied_count: usize,
}

/// The model of each kind of query that the records have.
struct Models {
    reference: Option<Model>,
    dashboards: Option<DashboardModel>,
}

impl<'a> Write<'a> {
    fn get_commit(self) -> &'a CommitId {
        match self {
            Self::Basket(basket) => &basket.commit,
            Self::Return(record) => &record.commit,
        }
    }

    fn get_basket(self) -> Option<&'a BasketRecord> {
        if let Self::Basket(basket) = self { Some(basket) } else { None }
    }

    fn find_returned_index(self, dataset: &Dataset) -> Option<u64> {
        let Self::Return(record) = self else { return None };
        Some(compute_returned_index(dataset, record.return_number))
    }

    /// Returns the sales that it inserts or deletes.
    fn list_sales(self, dataset: &Dataset) -> Vec<Sale> {
        let baskets = self.get_basket().into_iter();
        let inserted = baskets.flat_map(|basket| generate_basket(dataset, basket.basket_number));
        let deleted = self.find_returned_index(dataset).map(|index| dataset.generate_sale(index));
        inserted.map(|(_, sale)| sale).chain(deleted).collect()
    }
}

impl Models {
    /// Adds `sales` if `sign` is 1, and removes them if it is -1.
    fn apply_sales(&mut self, sales: impl ParallelIterator<Item = Sale> + Clone, sign: i64) {
        self.reference.iter_mut().for_each(|model| model.apply_sales(sales.clone(), sign));
        self.dashboards.iter().for_each(|model| model.apply_sales(sales.clone(), sign));
    }

    /// Applies and reverts the writes of `origins` until the models hold those of `cut`.
    fn move_to_cut(&mut self, dataset: &Dataset, origins: &mut [OriginWrites], cut: &Cut) {
        let (mut added, mut removed) = (Vec::new(), Vec::new());
        for OriginWrites { writes, applied_count } in origins {
            let count = writes.partition_point(|write| write.get_commit().is_in_cut(cut));
            for write in &writes[count.min(*applied_count)..count.max(*applied_count)] {
                let is_added = (count > *applied_count) == write.get_basket().is_some();
                if is_added { &mut added } else { &mut removed }.extend(write.list_sales(dataset));
            }
            *applied_count = count;
        }
        for (sales, sign) in [(added, 1), (removed, -1)] {
            self.apply_sales(sales.into_par_iter().with_min_len(MIN_PARALLEL_LENGTH), sign);
        }
    }
}

/// Checks the answers in `records`, which are sorted by their start, and hold every write since
/// the first of them started.
pub fn verify_answers(dataset: &Dataset, records: &[Record]) -> Verdict {
    let failed_write_count = records.iter().map(Record::count_failed_writes).sum();
    let mut verdict = Verdict { failed_write_count, ..Verdict::default() };
    let queries = records.iter().flat_map(|record| &record.queries);
    let queries =
        queries.sorted_by_key(|query| query.timing.compute_end_microseconds()).collect_vec();
    if queries.is_empty() {
        return verdict;
    }
    let earlier_returns =
        (0..records[0].earlier_return_count).map(|number| compute_returned_index(dataset, number));
    let earlier_returns: HashSet<_> = earlier_returns.collect();
    let earlier_baskets = 0..records[0].earlier_basket_count;
    let reference_queries = queries.iter().filter(|query| query.dashboard.is_none());
    let query_names =
        reference_queries.map(|query| query.query_name.as_str()).unique().collect_vec();
    let dashboards: HashSet<_> = queries.iter().filter_map(|query| query.dashboard).collect();
    let mut models = Models {
        reference: (!query_names.is_empty()).then(|| Model::new(dataset, &query_names)),
        dashboards: (!dashboards.is_empty()).then(|| DashboardModel::new(dataset, dashboards)),
    };
    models.apply_sales(
        generate_sales(dataset, &earlier_returns, earlier_baskets.clone().collect()),
        1,
    );
    let writes = records.iter().flat_map(|record| {
        record.baskets.iter().map(Write::Basket).chain(record.returns.iter().map(Write::Return))
    });
    let writes = writes.sorted_by_key(|write| write.get_commit().sequence);
    let origins = writes.into_group_map_by(|write| &write.get_commit().origin).into_values();
    let mut origins = origins.map(|writes| OriginWrites { writes, applied_count: 0 }).collect_vec();
    let mut prices = None;
    for QueryRecord { query_name, fee_cents, dashboard, timing, answer } in queries {
        let Some(answer) = answer else {
            verdict.failure_count += 1;
            continue;
        };
        // Consecutive dashboards often have the same cut.
        prices.take_if(|(cut, _)| *cut != &answer.cut);
        let (_, prices) = prices.get_or_insert_with(|| {
            models.move_to_cut(dataset, &mut origins, &answer.cut);
            (&answer.cut, compute_prices(records, &answer.cut))
        });
        let expected_rows = match (dashboard.zip(models.dashboards.as_ref()), &models.reference) {
            (Some((query, model)), _) => digest_rows(&model.compute_answer(query, prices)),
            (None, Some(model)) if query_name != get_fact_join().name => {
                model.compute_answer(query_name, prices, *fee_cents)
            }
            (None, _) => {
                let writes =
                    origins.iter().flat_map(|origin| &origin.writes[..origin.applied_count]);
                let returns = writes.clone().filter_map(|write| write.find_returned_index(dataset));
                let returns = returns.chain(earlier_returns.iter().copied()).collect();
                let baskets = writes.filter_map(|write| Some(write.get_basket()?.basket_number));
                let baskets = baskets.chain(earlier_baskets.clone()).collect();
                count_repeat_purchases(dataset, generate_sales(dataset, &returns, baskets))
            }
        };
        let mut uncertain_writes = records.iter().flat_map(|record| &record.uncertain_writes);
        if answer.rows == expected_rows {
            verdict.exact_count += 1;
        } else if uncertain_writes.any(|write| {
            write.start_microseconds < timing.compute_end_microseconds()
                && write.commit.as_ref().is_none_or(|commit| !commit.is_in_cut(&answer.cut))
        }) {
            verdict.undecidable_count += 1;
        } else {
            let difference = expected_rows
                .iter()
                .zip_longest(&answer.rows)
                .find(|pair| pair.both().is_none_or(|(expected, actual)| expected != actual));
            let query = dashboard.map_or(query_name.clone(), Dashboard::format_sql);
            eprintln!(
                "{query} is wrong at cut {:?}: (expected, actual) = {difference:?}",
                answer.cut
            );
            verdict.wrong_count += 1;
        }
    }
    verdict
}

/// Returns the loaded sales without `returned_indices`, and those of `basket_numbers`.
fn generate_sales(
    dataset: &Dataset,
    returned_indices: &HashSet<u64>,
    basket_numbers: Vec<u64>,
) -> impl ParallelIterator<Item = Sale> + Clone {
    let loaded_indices = (0..dataset.get_row_count(Table::Sales)).into_par_iter();
    let loaded_indices = loaded_indices.filter(|index| !returned_indices.contains(index));
    let basket_numbers = basket_numbers.into_par_iter().with_min_len(MIN_PARALLEL_LENGTH);
    let live_sales = basket_numbers.flat_map_iter(|basket_number| {
        generate_basket(dataset, basket_number).map(|(_, sale)| sale)
    });
    loaded_indices.map(|index| dataset.generate_sale(index)).chain(live_sales)
}
