//! Each sale of a store is in a snapshot whole, once and after its predecessors, and in the end in all.
//!
//! A store's commit has no id that a cut names, so these checks use the times of the requests. The only
//! sales that may be lost are those that an old disk lacks and that the store had not yet forwarded.

use std::collections::HashMap;

use itertools::Itertools;
use roaring::RoaringBitmap;

use super::{Promise, Report};
use crate::history::{
    Outcome, Sale, Snapshot, SnapshotContents, SnapshotSource, StoreFault, StoreFaultKind,
    StoreHistory,
};
use crate::stores::schema::{
    PRICE_COUNT, TILLS_PER_STORE, compute_line_totals, get_counter, get_store,
};

/// The times of the history and those of `complete_until` are rounded separately.
const ROUNDING_MILLISECONDS: u64 = 2;

/// The sales and the faults of one store.
struct StoreRecord<'a> {
    index: u32,
    sales: Vec<&'a Sale>,
    faults: Vec<&'a StoreFault>,
}

pub(super) fn check_stores(history: &StoreHistory, report: &mut Report) {
    for (time, store, status) in &history.exits {
        report.add_violation(Promise::ProcessStability, *time, format!("store {store}: {status}"));
    }
    for row in &history.rejections {
        report.add_violation(Promise::StoreDelivery, 0, format!("a rejected transaction: {row:?}"));
    }
    let sales: HashMap<_, _> = history.sales.iter().map(|sale| (sale.id, sale)).collect();
    for (snapshot, contents) in list_contents(history) {
        if let Some(problem) = find_invalid_rows(&sales, snapshot, contents)
            .or_else(|| find_wrong_edits(&sales, contents))
        {
            add_violation(report, snapshot, problem);
        }
    }
    for (index, sales) in history.sales.iter().into_group_map_by(|sale| get_store(sale.id)) {
        let faults = history.faults.iter().filter(|fault| fault.store == index).collect();
        let store = StoreRecord { index, sales, faults };
        store.check_availability(history, report);
        let is_relevant = |(snapshot, _): &(&Snapshot, _)| !matches!(snapshot.source, SnapshotSource::LocalCopy(other) if other != index);
        for (snapshot, contents) in list_contents(history).filter(is_relevant) {
            let ids = &contents.payments.baskets;
            let problem = (store.find_missing_sale(snapshot, contents))
                .or_else(|| store.find_gap(ids))
                .or_else(|| store.find_excess_loss(ids).filter(|_| snapshot.is_final));
            problem.into_iter().for_each(|problem| add_violation(report, snapshot, problem));
        }
    }
}

fn list_contents(history: &StoreHistory) -> impl Iterator<Item = (&Snapshot, &SnapshotContents)> {
    history
        .snapshots
        .iter()
        .filter_map(|snapshot| Some((snapshot, snapshot.contents.as_ref().ok()?)))
}

fn add_violation(report: &mut Report, snapshot: &Snapshot, problem: String) {
    let Snapshot { source, start_time, end_time, is_final, .. } = snapshot;
    let promise = match source {
        SnapshotSource::Node(_) => Promise::StoreDelivery,
        SnapshotSource::LocalCopy(_) => Promise::LocalCopies,
    };
    let label = if *is_final { "final snapshot" } else { "snapshot" };
    let description =
        format!("{problem}, in [{start_time} to {end_time} ms, {label} of {source:?}]");
    report.add_violation(promise, *end_time, description);
}

/// Finds a partial or repeated sale, one that no till has committed, or a part of a price change.
fn find_invalid_rows(
    sales: &HashMap<u32, &Sale>,
    snapshot: &Snapshot,
    contents: &SnapshotContents,
) -> Option<String> {
    let SnapshotContents { lines, payments, prices, .. } = contents;
    let may_be_visible = |id: &u32| {
        !matches!(snapshot.source, SnapshotSource::LocalCopy(store) if store != get_store(*id))
            && sales.get(id).is_some_and(|sale| {
                sale.start_time <= snapshot.end_time
                    && !matches!(sale.outcome, Outcome::Failed { .. })
            })
    };
    if let Some(row) = lines.rows.iter().chain(&payments.rows).next() {
        Some(format!("a sale has the id, row count and sum {row:?}"))
    } else if let Some(id) = (&lines.baskets ^ &payments.baskets).min() {
        Some(format!("sale {id} is in only one of its tables"))
    } else if let Some(id) = lines.baskets.iter().find(|id| !may_be_visible(id)) {
        Some(format!("sale {id} is of another store, or was not committed"))
    } else {
        (!matches!(prices[..], [(_, PRICE_COUNT)])).then(|| format!("the prices are {prices:?}"))
    }
}

/// Finds a counter or an order that is not the result of applying each visible sale once.
fn find_wrong_edits(sales: &HashMap<u32, &Sale>, contents: &SnapshotContents) -> Option<String> {
    let ids = &contents.payments.baskets;
    let totals = ids.iter().map(|id| (get_counter(id), compute_line_totals(id).1));
    let counters = totals.into_grouping_map().sum().into_iter().sorted().collect_vec();
    let is_edited =
        |id: u32, age| ids.contains(id + age) && sales[&(id + age)].predecessor_count >= age;
    let orders = ids.iter().filter(|&id| !is_edited(id, 2));
    let orders = orders.map(|id| (id.into(), is_edited(id, 1).into())).collect_vec();
    if contents.counters != counters {
        Some(format!("the counters are {:?}, expected {counters:?}", contents.counters))
    } else {
        (contents.orders != orders)
            .then(|| format!("the orders are {:?}, expected {orders:?}", contents.orders))
    }
}

fn is_acknowledged(sale: &Sale) -> bool {
    matches!(sale.outcome, Outcome::Acknowledged { .. })
}

impl StoreRecord<'_> {
    /// A running store takes every sale and answers every read, whatever the state of its link.
    fn check_availability(&self, history: &StoreHistory, report: &mut Report) {
        let sales = self.sales.iter().filter(|sale| !is_acknowledged(sale));
        let sales = sales.map(|sale| ("sale", sale.start_time, sale.end_time, &sale.outcome));
        let source = SnapshotSource::LocalCopy(self.index);
        let reads =
            history.snapshots.iter().filter(|read| read.source == source).filter_map(|read| {
                Some(("read", read.start_time, read.end_time, read.contents.as_ref().err()?))
            });
        // A client notices the end of a process with its next request, however late that is.
        let mut kills = self.faults.iter().filter(|fault| fault.kind.ends_process()).collect_vec();
        kills.sort_by_key(|fault| fault.start_time);
        let mut disconnections = HashMap::<_, u32>::new();
        for (request, start_time, end_time, outcome) in sales.chain(reads) {
            let kill_count = kills.partition_point(|fault| fault.start_time <= end_time);
            let count = disconnections.entry((request, kill_count)).or_default();
            *count += 1;
            let client_count = if request == "sale" { TILLS_PER_STORE } else { 1 };
            let is_justified = matches!(outcome, Outcome::Disconnected)
                && kill_count > 0
                && *count <= client_count;
            if !is_justified {
                let description = format!(
                    "[{start_time} to {end_time} ms, a {request} at store {}: {outcome:?}]",
                    self.index
                );
                report.add_violation(Promise::StoreAvailability, end_time, description);
            }
        }
    }

    /// Finds an acknowledged sale that the snapshot must have because of its time.
    fn find_missing_sale(
        &self,
        snapshot: &Snapshot,
        contents: &SnapshotContents,
    ) -> Option<String> {
        let (complete_time, end_time) = match snapshot.source {
            SnapshotSource::Node(_) if !snapshot.is_final => {
                let time = *contents.complete_times.get(&self.index)?;
                (time.saturating_sub(ROUNDING_MILLISECONDS), time)
            }
            _ => (snapshot.start_time, snapshot.end_time),
        };
        let sale = self.iter_missing_sales(&contents.payments.baskets).find(|sale| {
            sale.end_time < complete_time && self.find_restore_time(sale) > end_time
        })?;
        Some(format!("{sale:?} is missing, although store {} is complete", self.index))
    }

    /// Finds an acknowledged sale that the snapshot lacks although it has one that started later.
    fn find_gap(&self, ids: &RoaringBitmap) -> Option<String> {
        let visible = self.sales.iter().filter(|sale| ids.contains(sale.id));
        let visible = visible.sorted_by_key(|sale| sale.start_time).collect_vec();
        self.iter_missing_sales(ids).find_map(|sale| {
            let later =
                visible.get(visible.partition_point(|other| other.start_time <= sale.end_time))?;
            let is_gap = later.start_time < self.find_restore_time(sale);
            is_gap.then(|| format!("{sale:?} is missing, but not the later {later:?}"))
        })
    }

    /// Finds an old disk that has lost more sales than the store had not forwarded.
    fn find_excess_loss(&self, ids: &RoaringBitmap) -> Option<String> {
        self.faults.iter().find_map(|fault| {
            let StoreFaultKind::OldDisk { copy_time, sample_time, pending_count } = fault.kind
            else {
                return None;
            };
            let is_sampled = |sale: &&Sale| (copy_time..sample_time).contains(&sale.end_time);
            let lost_count = self.iter_missing_sales(ids).filter(is_sampled).count() as u64;
            (lost_count > pending_count)
                .then(|| format!("{lost_count} sales are lost with {fault:?}"))
        })
    }

    fn iter_missing_sales(&self, ids: &RoaringBitmap) -> impl Iterator<Item = &Sale> {
        self.sales.iter().copied().filter(|sale| is_acknowledged(sale) && !ids.contains(sale.id))
    }

    /// Returns when the store got an old disk without `sale`, or `u64::MAX` if that has never happened.
    fn find_restore_time(&self, sale: &Sale) -> u64 {
        let lacks_sale = |fault: &&&StoreFault| {
            matches!(fault.kind, StoreFaultKind::OldDisk { copy_time, .. }
                if copy_time <= sale.end_time && sale.start_time <= fault.start_time)
        };
        self.faults.iter().find(lacks_sale).map_or(u64::MAX, |fault| fault.start_time)
    }
}
