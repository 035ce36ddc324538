//! A join uses exactly the rows that a changing dimension has at the cut.
//!
//! One transaction reads the join of `lines` with `prices`, and then each of the two inputs. The join
//! must equal the one that is computed here from those inputs, and `prices` must show the last writes
//! in the cut. So a price that a node has cached from another cut is a violation.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;

use super::causality::visit_dependencies;
use super::{Observation, Promise, Report, Visibility, list_read_observations};
use crate::history::{Answer, Cut, History, Operation, PriceAction, Query, Row, Write};
use crate::schema::{ITEM_COUNT, format_category, get_price, parse_cell};

struct PriceWrite<'a> {
    operation: &'a Operation,
    /// `None` for a deletion.
    price: Option<i64>,
    action: PriceAction,
    /// The commits that it has certainly seen.
    dependencies: Cut,
}

pub(super) fn check_prices(history: &History, report: &mut Report) {
    let mut writes = HashMap::<i64, Vec<_>>::new();
    visit_dependencies(history, |operation, dependencies| {
        if let Some(Write::Price { first_item, item_count, price, action }) = operation.get_write()
        {
            let price = (action != PriceAction::Delete).then_some(price.into());
            for item in first_item..first_item + item_count {
                let write =
                    PriceWrite { operation, price, action, dependencies: dependencies.clone() };
                writes.entry(item.into()).or_default().push(write);
            }
        }
    });
    for read in &history.operations {
        let [join, facts, dimension] = &list_read_observations(read)[..] else { continue };
        let &Query::PricedLines { is_by_category, .. } = join.query else { continue };
        let parse_price = |row| parse_cell(row, 0).zip(parse_cell(row, 1));
        let prices: HashMap<_, _> = dimension.answer.rows.iter().filter_map(parse_price).collect();
        if prices.len() != dimension.answer.rows.len() {
            report.add_operation(Promise::ExactAnswers, read, "a price is repeated or NULL");
        }
        let is_wrong = |item: &i64| {
            let writes = writes.get(item).map_or(&[][..], Vec::as_slice);
            !may_be_current(dimension, *item, prices.get(item).copied(), writes)
        };
        if let Some(item) = (0..ITEM_COUNT).find(is_wrong) {
            let problem =
                format!("the price {:?} of item {item} is not that of the cut", prices.get(&item));
            report.add_operation(Promise::ExactAnswers, read, problem);
        }
        let expected = compute_join(facts.answer, &prices, is_by_category);
        let mut pairs = join.answer.rows.iter().sorted().zip_longest(&expected);
        if let Some(pair) = pairs.find(|pair| pair.as_ref().left() != pair.as_ref().right()) {
            let (actual, expected) = pair.left_and_right();
            let problem = format!("the join has the row {actual:?}; expected {expected:?}");
            report.add_operation(Promise::ExactAnswers, read, problem);
        }
    }
}

/// Returns whether `item` can have `price` at the cut of `observation`, where `None` means no row.
/// Any of several concurrent `writes` may win.
fn may_be_current(
    observation: &Observation,
    item: i64,
    price: Option<i64>,
    writes: &[PriceWrite],
) -> bool {
    let list_writes = |min_visibility| {
        (writes.iter())
            .filter(move |write| observation.get_visibility(write.operation) >= min_visibility)
    };
    let is_replaced = |source: &PriceWrite| {
        let Some(commit) = source.operation.get_commit() else { return false };
        list_writes(Visibility::Required).any(|write| {
            write.dependencies.contains(commit)
                && (source.price.is_some() || write.action == PriceAction::Insert)
        })
    };
    (price == Some(get_price(item)) && list_writes(Visibility::Required).next().is_none())
        || list_writes(Visibility::Optional)
            .any(|write| write.price == price && !is_replaced(write))
}

/// Returns the sorted rows of [`Query::PricedLines`], given the answer to [`Query::ItemTotals`].
fn compute_join(
    item_totals: &Answer,
    prices: &HashMap<i64, i64>,
    is_by_category: bool,
) -> Vec<Row> {
    let mut groups = BTreeMap::<_, (i64, i64)>::new();
    for row in &item_totals.rows {
        let [item, line_count, quantity] =
            [0, 1, 2].map(|index| parse_cell(row, index).unwrap_or(-1));
        let Some(&price) = prices.get(&item) else { continue };
        let key = if is_by_category { format_category(price) } else { item.to_string() };
        let totals = groups.entry(key).or_default();
        *totals = (totals.0 + line_count, totals.1 + quantity * price);
    }
    let rows = groups.into_iter().map(|(key, (line_count, revenue))| {
        [key, line_count.to_string(), revenue.to_string()].map(Some).into()
    });
    rows.collect()
}
