//! Planted violations at store nodes.

use itertools::Itertools;

use super::builders::*;
use crate::checks::Promise::*;
use crate::history::*;
use crate::stores::schema::{PRICE_COUNT, compute_line_totals, get_counter};

const NODE: SnapshotSource = SnapshotSource::Node(0);

/// Sale `id` of store 0 runs from the time `10 * id` for 5 ms.
fn add_sales(history: &mut History, sale_count: u32) {
    history.stores.sales.extend((1..=sale_count).map(|id| Sale {
        id,
        predecessor_count: 0,
        start_time: 10 * u64::from(id),
        end_time: 10 * u64::from(id) + 5,
        outcome: Outcome::Acknowledged { row_count: 1, commit: None, cut: None },
    }));
}

fn add_snapshot<'a>(
    history: &'a mut History,
    source: SnapshotSource,
    is_final: bool,
    ids: &[u32],
) -> &'a mut SnapshotContents {
    let answer = Answer { baskets: ids.iter().collect(), rows: Vec::new() };
    let totals = ids.iter().map(|&id| (get_counter(id), compute_line_totals(id).1));
    let contents = Ok(SnapshotContents {
        lines: answer.clone(),
        payments: answer,
        orders: ids.iter().map(|&id| (id.into(), 0)).collect(),
        counters: totals.into_grouping_map().sum().into_iter().sorted().collect(),
        prices: vec![(0, PRICE_COUNT)],
        ..SnapshotContents::default()
    });
    let snapshot = Snapshot { source, start_time: 100, end_time: 110, is_final, contents };
    history.stores.snapshots.push(snapshot);
    history.stores.snapshots.last_mut().unwrap().contents.as_mut().unwrap()
}

fn add_store_fault(history: &mut History, kind: StoreFaultKind, start_time: u64) {
    history.stores.faults.push(StoreFault { store: 0, kind, start_time, end_time: start_time + 1 });
}

#[test]
fn finds_lost_sale() {
    for (source, is_final, promise) in
        [(NODE, true, StoreDelivery), (SnapshotSource::LocalCopy(0), false, LocalCopies)]
    {
        assert_planted(&[promise], |history, is_bad| {
            add_sales(history, 2);
            add_snapshot(history, source, is_final, if is_bad { &[1] } else { &[1, 2] });
        });
    }
}

#[test]
fn finds_repeated_partial_and_uncommitted_sales() {
    let faults: [fn(&mut SnapshotContents); 4] = [
        |contents| {
            contents.payments.rows.push(["1", "2", "6"].map(|cell| Some(cell.into())).into())
        },
        |contents| contents.lines.baskets.clear(),
        |contents| _ = (contents.lines.baskets.insert(2), contents.payments.baskets.insert(2)),
        |contents| contents.prices = vec![(0, 1), (1, PRICE_COUNT - 1)],
    ];
    for plant_fault in faults {
        assert_planted(&[StoreDelivery], |history, is_bad| {
            add_sales(history, 1);
            let contents = add_snapshot(history, NODE, false, &[1]);
            if is_bad {
                plant_fault(contents);
            }
        });
    }
}

#[test]
fn finds_repeated_increment_lost_update_and_lost_deletion() {
    let faults: [fn(&mut SnapshotContents); 3] = [
        |contents| contents.counters[0].1 *= 2,
        |contents| contents.orders[0].1 = 0,
        |contents| contents.orders.insert(0, (1, 1)),
    ];
    for plant_fault in faults {
        assert_planted(&[StoreDelivery], |history, is_bad| {
            add_sales(history, 3);
            history.stores.sales.iter_mut().for_each(|sale| sale.predecessor_count = sale.id - 1);
            let contents = add_snapshot(history, NODE, false, &[1, 2, 3]);
            contents.orders = vec![(2, 1), (3, 0)];
            if is_bad {
                plant_fault(contents);
            }
        });
    }
}

#[test]
fn finds_gap_and_late_complete_until() {
    for (ids, complete_time) in [(&[1, 3][..], 0), (&[1], 30)] {
        assert_planted(&[StoreDelivery], |history, is_bad| {
            add_sales(history, 3);
            let contents = add_snapshot(history, NODE, false, if is_bad { ids } else { &[1, 2] });
            contents.complete_times.insert(0, complete_time);
        });
    }
}

#[test]
fn old_disk_may_lose_only_the_last_pending_sales() {
    for ids in [&[2, 3, 5][..], &[1, 2, 5], &[1, 2, 4, 5], &[1, 2, 3]] {
        assert_planted(&[StoreDelivery], |history, is_bad| {
            add_sales(history, 5);
            let kind = StoreFaultKind::OldDisk { copy_time: 17, sample_time: 46, pending_count: 1 };
            add_store_fault(history, kind, 47);
            add_snapshot(history, NODE, true, if is_bad { ids } else { &[1, 2, 3, 5] });
        });
    }
}

#[test]
fn finds_sale_that_fails_at_an_offline_store() {
    assert_planted(&[StoreAvailability], |history, is_bad| {
        add_sales(history, 1);
        history.stores.sales[0].outcome = Outcome::Disconnected;
        let kind = if is_bad { StoreFaultKind::Offline } else { StoreFaultKind::Kill };
        add_store_fault(history, kind, 12);
    });
}
