//! Lookups when the owners of a dimension fail.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rumordb_network::ServiceId;
use rumordb_types::{NodeId, PartitionId, SqlState};

use crate::fixture::{Fixture, Mode};
use crate::tables::generate_tables;

const SQL: &str =
    "SELECT category, sum(price) FROM sales s JOIN items i ON i.id = s.item_id GROUP BY 1";
pub const LOOKUP_SERVICE: ServiceId = ServiceId(50);
const RELAY_SERVICE: ServiceId = ServiceId(51);

/// Scans only the first partition, and returns the replicas of the last, which are other nodes.
async fn start_fixture() -> (Fixture, Vec<NodeId>) {
    let mut fixture = Fixture::start(6, generate_tables(3000), 1 << 30).await;
    fixture.runner.partition = Some(PartitionId(0));
    let layout = fixture.cluster.get_node(0).get_network().get_layout();
    let owners = layout.partitions[5].replicas.clone();
    assert!(
        owners.iter().all(|owner| owner.0 != 0 && !layout.partitions[0].replicas.contains(owner))
    );
    (fixture, owners)
}

#[tokio::test(flavor = "multi_thread")]
async fn lookup_survives_two_dead_owners_and_names_the_data_of_three() {
    let (mut fixture, owners) = start_fixture().await;
    let expected = fixture.run_sql(SQL, Mode::SendKeys).await.unwrap();
    assert!(!expected.rows.is_empty());
    for owner in &owners[..2] {
        fixture.cluster.stop_node(owner.0.into()).await;
        for mode in [Mode::SendKeys, Mode::FetchRows] {
            assert_eq!(fixture.run_sql(SQL, mode).await.unwrap(), expected);
        }
    }
    fixture.cluster.stop_node(owners[2].0.into()).await;
    let error = fixture.run_sql(SQL, Mode::SendKeys).await.unwrap_err();
    assert_eq!(error.state, SqlState::DATA_UNAVAILABLE);
    for expected_part in ["\"items\"", "3, 4, 5", &format!("n{}", owners[0])] {
        assert!(error.message.contains(expected_part), "{error}");
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lookup_survives_two_silent_owners() {
    let (fixture, owners) = start_fixture().await;
    let expected = fixture.run_sql(SQL, Mode::SendKeys).await.unwrap();
    for owner in &owners[..2] {
        let network = Arc::clone(fixture.cluster.get_node(owner.0.into()).get_network());
        network.register_handler(LOOKUP_SERVICE, |_, _| std::future::pending());
    }
    assert_eq!(fixture.run_sql(SQL, Mode::SendKeys).await.unwrap(), expected);
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn large_region_fetches_a_small_dimension_through_a_relay_or_without_a_silent_one() {
    let node_count = 36;
    let mut fixture = Fixture::start(node_count, generate_tables(3000), 1 << 30).await;
    fixture.runner.partition = Some(PartitionId(0));
    let expected = fixture.run_sql(SQL, Mode::SendKeys).await.unwrap();
    assert_eq!(fixture.run_sql(SQL, Mode::FetchRows).await.unwrap(), expected);
    let is_relay_called = Arc::new(AtomicBool::new(false));
    for node in fixture.cluster.list_nodes() {
        let is_relay_called = Arc::clone(&is_relay_called);
        node.get_network().register_handler(RELAY_SERVICE, move |_, _| {
            is_relay_called.store(true, Ordering::Relaxed);
            std::future::pending()
        });
    }
    assert_eq!(fixture.run_sql(SQL, Mode::FetchRows).await.unwrap(), expected);
    assert!(is_relay_called.load(Ordering::Relaxed));
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repartitioned_dimension_survives_two_dead_owners_and_names_the_data_of_three() {
    let sql = "SELECT count(*), sum(amount) FROM sales s JOIN prices p USING (item_id) WHERE valid_from < sold_at";
    let (mut fixture, owners) = start_fixture().await;
    assert!(fixture.describe_leaves(sql, Mode::SendKeys).contains("semi-join with prices"));
    let expected = fixture.run_sql(sql, Mode::SendKeys).await.unwrap();
    for owner in &owners[..2] {
        fixture.cluster.stop_node(owner.0.into()).await;
        assert_eq!(fixture.run_sql(sql, Mode::SendKeys).await.unwrap(), expected);
    }
    fixture.cluster.stop_node(owners[2].0.into()).await;
    let error = fixture.run_sql(sql, Mode::SendKeys).await.unwrap_err();
    assert!(
        error.state == SqlState::DATA_UNAVAILABLE && error.message.contains("\"prices\""),
        "{error}"
    );
    fixture.cluster.shutdown().await;
}
