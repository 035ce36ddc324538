//! Queries while nodes stop, stall or are cut off.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::functions::expr_fn::random;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::prelude::{Expr, col};
use futures::TryStreamExt;
use itertools::Itertools;
use rumordb_execution::*;
use rumordb_types::*;

use crate::fixture::*;
use crate::gate::add_gate;

/// Shuffles all rows at random, so that two attempts of a producer disagree, to gated consumers.
fn build_random_shuffle(fixture: &Fixture) -> Vec<Stage> {
    let scan = fixture.build_scan(&[ID, NOTE]);
    let routing = Routing::Hash {
        keys: vec![build_expression(random(), scan.schema())],
        heavy_hitters: None,
    };
    let mut stages = vec![build_partition_stage(scan, routing)];
    stages.push(build_partition_stage(
        add_gate(build_reader(&stages, 0, THREAD_COUNT)),
        Routing::Gather,
    ));
    stages
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_output_of_a_nondeterministic_task_still_counts_each_row_once() {
    for is_stopped in [true, false] {
        let mut fixture = Fixture::start(3, 80_000).await;
        fixture.gates[2].set_closed(true);
        let stream = fixture.start_query(build_random_shuffle(&fixture)).unwrap();
        let metrics = stream.get_metrics_handle();
        wait_until(|| metrics.get_metrics().stages[1].output_row_count > 0).await;
        match is_stopped {
            true => fixture.cluster.stop_node(2).await,
            false => fixture.cluster.get_networks().partition_nodes(&[NodeId(2)]),
        }
        let (rows, metrics) = collect_sorted_rows(stream).await.unwrap();
        assert!(rows == fixture.list_rows(&[ID, NOTE]), "{} rows", rows.len());
        assert!(sum_metrics(&metrics).retry_count > 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_task_is_hedged() {
    let fixture = Fixture::start(3, 1000).await;
    fixture.gates[1].set_closed(true);
    let stage = build_partition_stage(add_gate(fixture.build_scan(&[ID])), Routing::Gather);
    let (rows, metrics) = fixture.run_query(vec![stage]).await.unwrap();
    assert_eq!(rows, fixture.list_rows(&[ID]));
    assert!(sum_metrics(&metrics).retry_count > 0);
    fixture.wait_until_released().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn query_survives_two_stopped_replicas_and_names_the_data_of_three() {
    let mut fixture = Fixture::start(6, 1000).await;
    for node in [3, 4, 5] {
        let (rows, _) = fixture.run_query(build_random_shuffle(&fixture)).await.unwrap();
        assert_eq!(rows, fixture.list_rows(&[ID, NOTE]));
        fixture.cluster.stop_node(node).await;
    }
    let error = fixture.run_query(build_random_shuffle(&fixture)).await.unwrap_err();
    assert_eq!(error.state, SqlState::DATA_UNAVAILABLE);
    let expected =
        "no reachable replica can read partitions 3, 4, 5 (nodes n3, n4, n5) of table \"sales\"";
    assert_eq!(error.message, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn unavailable_stage_without_a_scan_names_the_tables_of_its_query() {
    let mut fixture = Fixture::start(6, 100).await;
    let mut stages = build_random_shuffle(&fixture);
    stages[1].placement = Placement::Partitions {
        table_names: Vec::new(),
        partitions: None,
        prefers_nearest: false,
        merges_partitions: false,
    };
    fixture.gates[3..].iter().for_each(|gate| gate.set_closed(true));
    let stream = fixture.start_query(stages).unwrap();
    wait_until(|| fixture.gates[3..].iter().any(|gate| gate.has_arrival())).await;
    for node in 3..6 {
        fixture.cluster.stop_node(node).await;
    }
    let error = collect_sorted_rows(stream).await.unwrap_err();
    assert!(error.message.contains("(nodes n3, n4, n5) of table \"sales\""), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_that_no_replica_covers_is_an_error() {
    let mut fixture = Fixture::start(3, 10).await;
    fixture.token.vector.advance_origin(OriginId::new(NodeId(1), 12345, 0), 1);
    let error = fixture.run_query(build_random_shuffle(&fixture)).await.unwrap_err();
    assert_eq!(error.state, SqlState::DATA_UNAVAILABLE);
    assert!(error.message.contains("(nodes n0, n1, n2) of table \"sales\""), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn streamed_result_continues_after_a_loss_with_each_row_once() {
    let mut fixture = Fixture::start(3, 100_000).await;
    // Many rows are equal, and those that were sent must be told from the others by their count.
    let stage = build_padded_stage(&fixture, col("item"));
    let batches = run_with_loss(&mut fixture, stage).await.unwrap();
    let rows = batches.iter().flat_map(|batch| {
        (0..batch.num_rows()).map(|row| vec![array::read_value(batch.column(0), row).unwrap()])
    });
    assert!(rows.sorted().collect_vec() == fixture.list_rows(&[ITEM]));
    fixture.wait_until_released().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_in_the_middle_of_a_nondeterministic_result_is_an_error() {
    let mut fixture = Fixture::start(3, 100_000).await;
    let stage = build_padded_stage(&fixture, random());
    let error = run_with_loss(&mut fixture, stage).await.unwrap_err();
    assert_eq!(error.state, SqlState::DATA_UNAVAILABLE);
    assert!(error.message.contains("did not reproduce"), "{error}");
}

/// Returns a scan whose rows are `value` and about 1,000 bytes that do not compress.
fn build_padded_stage(fixture: &Fixture, value: Expr) -> Stage {
    let scan = fixture.build_scan(&[ITEM, NOTE]);
    let columns = [value].into_iter().chain(vec![col("note"); 30]).enumerate();
    let columns =
        columns.map(|(index, column)| (build_expression(column, scan.schema()), index.to_string()));
    let plan = ProjectionExec::try_new(columns, scan.clone()).unwrap();
    build_partition_stage(Arc::new(plan), Routing::Gather)
}

/// Stops two of three nodes after the client has received the first batch of `stage`.
async fn run_with_loss(fixture: &mut Fixture, stage: Stage) -> SqlResult<Vec<RecordBatch>> {
    let mut stream = fixture.start_query(vec![stage])?;
    let metrics = stream.get_metrics_handle();
    let mut batches = Vec::from_iter(stream.try_next().await?);
    fixture.cluster.stop_node(1).await;
    fixture.cluster.stop_node(2).await;
    batches.extend(stream.try_collect::<Vec<_>>().await?);
    assert!(sum_metrics(&metrics.get_metrics()).retry_count > 0);
    Ok(batches)
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_coordinator_frees_the_other_nodes() {
    let mut fixture = Fixture::start(3, 80_000).await;
    fixture.gates.iter().for_each(|gate| gate.set_closed(true));
    // With a choice of replicas, the scheduler may give a slow node no task of the second stage.
    let mut read_plan = fixture.build_read_plan();
    read_plan.replicas =
        (0..3).cycle().take(read_plan.replicas.len()).map(|node| vec![NodeId(node)]).collect();
    let stream = fixture.start_query_with_plan(build_random_shuffle(&fixture), read_plan).unwrap();
    wait_until(|| fixture.gates.iter().all(|gate| gate.has_arrival())).await;
    assert!(fixture.executors[1].get_memory_pool().reserved() > 0);
    fixture.cluster.stop_node(0).await;
    drop(stream);
    fixture.wait_until_released().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn shuffle_that_is_split_among_regions_counts_each_row_once_when_a_region_is_lost() {
    lose_region_during_split_shuffle(3, 3, 1 << 30, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn spilled_split_shuffle_counts_each_row_once_when_one_of_uneven_regions_stops() {
    lose_region_during_split_shuffle(7, 3, 1 << 20, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn split_shuffle_counts_each_row_once_when_regions_hold_only_some_partitions() {
    lose_region_during_split_shuffle(9, 6, 1 << 30, false).await;
}

/// Stops or cuts off region 2 after its producers have finished, and before its consumers have.
async fn lose_region_during_split_shuffle(
    node_count: u16,
    region_count: u16,
    memory_limit: usize,
    is_stopped: bool,
) {
    let mut fixture =
        Fixture::start_in_regions(node_count, region_count, 80_000, memory_limit, true).await;
    let lost_nodes = (2..node_count).step_by(region_count.into()).map(NodeId).collect_vec();
    lost_nodes.iter().for_each(|node| fixture.gates[usize::from(node.0)].set_closed(true));
    let mut stages = build_random_shuffle(&fixture);
    let keys = vec![build_expression(col("note"), stages[0].plan.schema())];
    stages[0].routing = Routing::RegionSplitHash { keys, heavy_hitters: None };
    let stream = fixture.start_query(stages).unwrap();
    let metrics = stream.get_metrics_handle();
    wait_until(|| metrics.get_metrics().stages[1].output_row_count > 0).await;
    if is_stopped {
        for node in lost_nodes {
            fixture.cluster.stop_node(node.0.into()).await;
        }
    } else {
        fixture.cluster.get_networks().partition_nodes(&lost_nodes);
    }
    let (rows, metrics) = collect_sorted_rows(stream).await.unwrap();
    assert!(rows == fixture.list_rows(&[ID, NOTE]), "{} rows", rows.len());
    assert!(sum_metrics(&metrics).retry_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn shutdown_of_the_last_replica_is_reported_as_unavailable_data() {
    let fixture = Fixture::start(3, 10).await;
    let (layout, names) = (fixture.get_layout(), ["sales".to_owned()]);
    let cause = rumordb_types::SqlError::new(SqlState::ADMIN_SHUTDOWN, "the node is shutting down");
    let partitions = [layout.partitions[0].id];
    let error =
        fixture.executors[0].build_unavailable_error(&layout, &names, &partitions, Some(cause));
    assert_eq!(error.state, SqlState::DATA_UNAVAILABLE);
    assert!(
        error.message.ends_with("partition 0 (nodes n0, n1, n2) of table \"sales\""),
        "{error}"
    );
}
