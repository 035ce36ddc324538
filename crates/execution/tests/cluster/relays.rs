//! Stages whose tasks start through relays, which combine their outputs.

use datafusion::physical_plan::limit::GlobalLimitExec;
use rumordb_execution::*;

use crate::fixture::*;
use crate::gate::add_gate;

/// Returns a gated scan whose combiner passes all rows on. Nodes 0, 4 and 8 of nine are its relays.
fn build_relayed_scan(fixture: &Fixture) -> Vec<Stage> {
    let mut stages =
        vec![build_partition_stage(add_gate(fixture.build_scan(&[ID])), Routing::Gather)];
    stages[0].combiner = Some(build_reader(&stages, 0, 1));
    stages
}

#[tokio::test(flavor = "multi_thread")]
async fn relays_run_the_combiner() {
    let fixture = Fixture::start(9, 1000).await;
    let mut stages = build_relayed_scan(&fixture);
    let reader = build_reader(&stages, 0, 1);
    stages[0].combiner = Some(std::sync::Arc::new(GlobalLimitExec::new(reader, 0, Some(1))));
    let (rows, _) = fixture.run_query(stages).await.unwrap();
    assert!((3..700).contains(&rows.len()), "{} rows", rows.len());
    fixture.wait_until_released().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_or_stopped_member_or_relay_changes_no_row() {
    let cases = [(1, false, None), (4, false, None), (2, true, None), (4, true, Some(2))];
    for (node, is_stopped, earlier_stopped_node) in cases {
        // A coordinator that has found `node` late in an earlier case would give it no task.
        let mut fixture = Fixture::start(9, 1000).await;
        if let Some(earlier_node) = earlier_stopped_node {
            fixture.cluster.stop_node(earlier_node).await;
        }
        fixture.gates[node].set_closed(true);
        let stream = fixture.start_query(build_relayed_scan(&fixture)).unwrap();
        if is_stopped {
            fixture.cluster.stop_node(node).await;
        }
        let (rows, metrics) = collect_sorted_rows(stream).await.unwrap();
        assert_eq!(rows, fixture.list_rows(&[ID]));
        assert!(sum_metrics(&metrics).retry_count > 0);
        fixture.gates[node].set_closed(false);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_member_is_hedged_until_it_gets_no_task() {
    let fixture = Fixture::start(9, 1000).await;
    fixture.gates[7].set_closed(true);
    let mut hedged_count = 0;
    loop {
        let (rows, metrics) = fixture.run_query(build_relayed_scan(&fixture)).await.unwrap();
        assert_eq!(rows, fixture.list_rows(&[ID]));
        if !metrics.stages[0].nodes.contains_key(&rumordb_types::NodeId(7)) {
            break;
        }
        assert!(sum_metrics(&metrics).retry_count > 0);
        hedged_count += 1;
        assert!(hedged_count < 200, "node 7 still gets a task in each query");
    }
    assert!(hedged_count > 0);
    fixture.wait_until_released().await;
}
