//! Concurrent queries on a node that has cached nothing do not each look up all keys.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, pending};
use parking_lot::Mutex;
use rumordb_execution::{CompactCut, QueryId, ReadDeadline};

use crate::failures::LOOKUP_SERVICE;
use crate::fixture::{Fixture, Mode};
use crate::tables::{build_item_id, generate_tables};

const SALE_COUNT: i64 = 300_000;
const QUERY_COUNT: usize = 6;
const QUERY: &str = "SELECT sum(price) FROM sales s JOIN items i ON i.id = s.item_id";

/// Starts one node, on which each sale has another item.
async fn start_fixture() -> Fixture {
    let mut tables = generate_tables(SALE_COUNT);
    tables.truncate(3);
    tables[0].rows.iter_mut().zip(0..).for_each(|(row, rank)| row[1] = build_item_id(rank));
    let fixture = Fixture::start(1, tables, 1 << 30).await;
    fixture.enable_dimension_cache();
    fixture
}

/// Starts one node with few sales and as many items as the other has sales.
async fn start_with_large_dimension() -> Fixture {
    let mut tables = generate_tables(3000);
    tables.truncate(3);
    let item = tables[1].rows[0].clone();
    let build_item = |rank| [&[build_item_id(rank)], &item[1..]].concat();
    tables[1].rows = (0..SALE_COUNT).map(build_item).collect();
    let fixture = Fixture::start(1, tables, 1 << 30).await;
    fixture.enable_dimension_cache();
    fixture
}

/// Returns how many of several concurrent queries call an owner that does not answer for ten seconds.
async fn count_calling_queries(fixture: Fixture, fails_first_call: bool) -> usize {
    let queries = Arc::new(Mutex::new(HashSet::new()));
    let calling_queries = Arc::clone(&queries);
    let record_call = move |_, request: Bytes| {
        let header =
            postcard::take_from_bytes::<(u8, QueryId, CompactCut, ReadDeadline, bool)>(&request);
        let mut queries = calling_queries.lock();
        // An empty reply answers a ping, and fails any other call.
        let is_answered = match header {
            Ok(((_, query, .., false), _)) => {
                queries.insert(query) && queries.len() == 1 && fails_first_call
            }
            _ => true,
        };
        async move { if is_answered { Bytes::new() } else { pending().await } }
    };
    fixture.cluster.get_node(0).get_network().register_handler(LOOKUP_SERVICE, record_call);
    let wait_for_calls = async {
        while queries.lock().is_empty() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        tokio::time::sleep(Duration::from_secs(10)).await;
    };
    tokio::select! {
        () = wait_for_calls => {}
        results = join_all((0..QUERY_COUNT).map(|_| fixture.run_sql(QUERY, Mode::SendKeys))) => {
            panic!("expected the queries to wait, found {results:?}")
        }
    }
    let query_count = queries.lock().len();
    fixture.cluster.shutdown().await;
    query_count
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_wait_for_a_slow_build_of_blocks() {
    assert_eq!(count_calling_queries(start_fixture().await, false).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_with_few_keys_wait_for_the_first_scan_of_a_large_dimension() {
    assert_eq!(count_calling_queries(start_with_large_dimension().await, false).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_with_few_keys_use_the_ordinary_lookup_of_a_large_dimension_in_turn() {
    assert!(count_calling_queries(start_with_large_dimension().await, true).await <= 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_failed_build_one_query_builds_and_one_uses_the_ordinary_lookup() {
    assert!(count_calling_queries(start_fixture().await, true).await <= 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn query_that_has_waited_for_a_minute_leaves_its_blocks_in_the_cache() {
    let mut fixture = start_fixture().await;
    fixture.runner.read_plan.cut.timestamp.0 -= 60_000_000;
    let expected = fixture.run_sql(QUERY, Mode::Plain).await.unwrap();
    assert_eq!(fixture.run_sql(QUERY, Mode::SendKeys).await.unwrap(), expected);
    assert!(fixture.limit_dimension_caches(usize::MAX) > SALE_COUNT as usize);
    fixture.cluster.shutdown().await;
}
