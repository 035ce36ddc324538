//! Scans whose rows are divided among the replicas of a partition. The fixture shares every scan.

use rumordb_network::ServiceId;
use rumordb_types::PartitionId;

use crate::fixture::{Fixture, Mode};
use crate::tables::generate_tables;

const TASK_SERVICE: ServiceId = ServiceId(30);
const SQL: &str = "SELECT category, count(*), count(sold_at), sum(quantity * price) \
                   FROM sales s JOIN items i ON i.id = s.item_id GROUP BY 1";

#[tokio::test(flavor = "multi_thread")]
async fn subtasks_count_each_row_once_also_if_their_replicas_fail() {
    check_subtasks(30_000, 1 << 30).await;
}

/// A segment group has at most 32,768 rows at this limit, and a partition has 50,000.
#[tokio::test(flavor = "multi_thread")]
async fn scan_of_several_segment_groups_is_shared() {
    check_subtasks(150_000, 4 << 20).await;
}

async fn check_subtasks(sale_count: i64, memory_limit: usize) {
    let mut fixture = Fixture::start(3, generate_tables(sale_count), memory_limit).await;
    let expected = fixture.run_sql(SQL, Mode::Plain).await.unwrap();
    assert_eq!(fixture.run_sql(SQL, Mode::SendKeys).await.unwrap(), expected);

    fixture.runner.partition = Some(PartitionId(0));
    let expected = fixture.run_sql(SQL, Mode::WithoutCombiner).await.unwrap();
    let (sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
    for (node, is_silent) in [(1, true), (2, false)] {
        let sender = sender.clone();
        fixture.cluster.get_node(node).get_network().register_handler(TASK_SERVICE, move |_, _| {
            _ = sender.send(node);
            async move { if is_silent { std::future::pending().await } else { Default::default() } }
        });
    }
    // Whether any vector is still unclaimed at the first split depends on the order of the workers.
    for _ in 0..20 {
        assert_eq!(fixture.run_sql(SQL, Mode::SendKeys).await.unwrap(), expected);
    }
    assert!(requests.try_recv().is_ok(), "expected a subtask");
    fixture.cluster.shutdown().await;
}
