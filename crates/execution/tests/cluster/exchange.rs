//! Each routing, with outputs that are inline, stored, spilled and streamed.

use std::sync::Arc;

use datafusion::common::{JoinType, NullEquality};
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::prelude::{col, lit};
use futures::TryStreamExt;
use rumordb_execution::*;
use rumordb_types::hash::{NULL_HASH, hash_integer};
use rumordb_types::*;

use crate::fixture::*;

/// Joins each id of `ids` with the rows of `sales` that have it as their item.
fn build_join(ids: Plan, sales: Plan, mode: PartitionMode) -> Plan {
    let keys = vec![(
        build_expression(col("id"), ids.schema()),
        build_expression(col("item"), sales.schema()),
    )];
    let null_equality = NullEquality::NullEqualsNothing;
    Arc::new(
        HashJoinExec::try_new(
            ids,
            sales,
            keys,
            None,
            &JoinType::Inner,
            Some(vec![1, 2]),
            mode,
            null_equality,
            false,
        )
        .unwrap(),
    )
}

fn build_shuffle_join(
    fixture: &Fixture,
    placement: Placement,
    routing: Option<HeavyHitterRouting>,
) -> Vec<Stage> {
    let build_heavy_hitters =
        |routing| HeavyHitters { hashes: vec![hash_integer(HOT_ITEM), NULL_HASH], routing };
    let (ids, sales) = (fixture.build_scan(&[ID]), fixture.build_scan(&[ITEM, NOTE]));
    let id_routing = build_hash_routing(
        &ids,
        "id",
        routing.map(|_| build_heavy_hitters(HeavyHitterRouting::Replicate)),
    );
    let sale_routing = build_hash_routing(&sales, "item", routing.map(build_heavy_hitters));
    let mut stages =
        vec![build_partition_stage(ids, id_routing), build_partition_stage(sales, sale_routing)];
    let join = build_join(
        build_reader(&stages, 0, THREAD_COUNT),
        build_reader(&stages, 1, THREAD_COUNT),
        PartitionMode::Partitioned,
    );
    stages.push(build_stage(join, placement, Routing::Gather));
    stages
}

fn list_joined_rows(fixture: &Fixture) -> Vec<Row> {
    fixture.list_rows(&[ITEM, NOTE]).into_iter().filter(|row| row[0] != Value::Null).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_join_routing_gives_the_same_rows() {
    for row_count in [0, 500, 100_000] {
        let fixture = Fixture::start(4, row_count).await;
        let partitions = Placement::Partitions {
            table_names: vec![],
            partitions: None,
            prefers_nearest: false,
            merges_partitions: false,
        };
        let mut graphs = vec![
            build_shuffle_join(&fixture, Placement::Tasks(3), None),
            build_shuffle_join(&fixture, partitions, Some(HeavyHitterRouting::KeepLocal)),
            build_shuffle_join(&fixture, Placement::Tasks(7), Some(HeavyHitterRouting::KeepLocal)),
            build_shuffle_join(&fixture, Placement::Tasks(2), Some(HeavyHitterRouting::Spread)),
        ];
        let (ids, sales) = (fixture.build_scan(&[ID]), fixture.build_scan(&[ITEM, NOTE]));
        let mut broadcast = vec![build_partition_stage(ids.clone(), Routing::Broadcast)];
        let join =
            build_join(build_reader(&broadcast, 0, 1), sales.clone(), PartitionMode::CollectLeft);
        broadcast.push(build_partition_stage(join, Routing::Gather));
        let mut to_storage =
            vec![build_partition_stage(sales.clone(), build_hash_routing(&sales, "item", None))];
        let join = build_join(
            Arc::new(CoalescePartitionsExec::new(ids)),
            build_reader(&to_storage, 0, 3),
            PartitionMode::CollectLeft,
        );
        to_storage.push(build_partition_stage(join, Routing::Gather));
        graphs.extend([broadcast, to_storage]);
        let expected = list_joined_rows(&fixture);
        for (index, stages) in graphs.into_iter().enumerate() {
            let (rows, metrics) = fixture.run_query(stages).await.unwrap();
            assert!(
                rows == expected,
                "graph {index} gave {} of {} rows",
                rows.len(),
                expected.len()
            );
            let total = sum_metrics(&metrics);
            assert!(total.bytes_sent > 0 && total.bytes_sent == total.bytes_received);
            assert!(total.rows_scanned >= 2 * row_count as u64 && !total.cpu_time.is_zero());
            assert_eq!(metrics.stages.last().unwrap().output_row_count, rows.len() as u64);
        }
        fixture.wait_until_released().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn salting_and_a_merge_tree_keep_each_row_once() {
    let fixture = Fixture::start(6, 3000).await;
    let scan = fixture.build_scan(&[ITEM]);
    let keys = vec![build_expression(col("item"), scan.schema())];
    let mut stages = vec![build_partition_stage(scan, Routing::SaltedHash { keys })];
    stages.push(build_stage(build_reader(&stages, 0, 2), Placement::Tasks(5), Routing::Gather));
    stages.push(build_stage(build_reader(&stages, 1, 2), Placement::Tasks(2), Routing::Gather));
    stages.push(build_stage(build_reader(&stages, 2, 1), Placement::Tasks(3), Routing::Gather));
    stages.push(build_stage(build_reader(&stages, 3, 3), Placement::Coordinator, Routing::Gather));
    assert_eq!(fixture.run_query(stages).await.unwrap().0, fixture.list_rows(&[ITEM]));
}

#[tokio::test(flavor = "multi_thread")]
async fn sorted_runs_merge_in_order() {
    let fixture = Fixture::start(3, 250_000).await;
    let scan = fixture.build_scan(&[NOTE]);
    let key = PhysicalSortExpr::new_default(build_expression(col("note"), scan.schema()));
    let ordering = LexOrdering::from([key]);
    let merge_runs = |stage, run_count| -> Plan {
        let reader =
            ExchangeReadExec::new(stage, scan.schema(), run_count).with_ordering(ordering.clone());
        Arc::new(SortPreservingMergeExec::new(ordering.clone(), Arc::new(reader)))
    };
    let sort = SortExec::new(ordering.clone(), Arc::new(CoalescePartitionsExec::new(scan.clone())));
    let mut stages = vec![
        build_partition_stage(Arc::new(sort), Routing::Gather),
        build_stage(merge_runs(0, 2), Placement::Tasks(2), Routing::Gather),
        build_stage(merge_runs(1, 2), Placement::Coordinator, Routing::Gather),
    ];
    let start_query =
        |stages| fixture.executors[0].execute(StageGraph { stages }, fixture.build_read_plan());
    let (rows, _) = collect_rows(start_query(stages.clone()).unwrap()).await.unwrap();
    assert!(rows == fixture.list_rows(&[NOTE]));
    stages[2].plan = merge_runs(1, 1);
    assert!(start_query(stages).is_err_and(|error| error.message.contains("one sorted run")));
}

#[tokio::test(flavor = "multi_thread")]
async fn output_over_the_memory_limit_spills_or_fails() {
    for can_spill in [true, false] {
        let fixture = Fixture::start_with_memory(3, 150_000, 3 << 19, can_spill).await;
        let scan = fixture.build_scan(&[ID, NOTE]);
        let mut stages =
            vec![build_partition_stage(scan.clone(), build_hash_routing(&scan, "note", None))];
        stages.push(build_partition_stage(build_reader(&stages, 0, THREAD_COUNT), Routing::Gather));
        match fixture.run_query(stages).await {
            Ok((rows, _)) => assert!(can_spill && rows == fixture.list_rows(&[ID, NOTE])),
            Err(error) => assert!(!can_spill && error.state == SqlState::OUT_OF_MEMORY, "{error}"),
        }
        fixture.wait_until_released().await;
    }
}

/// Returns a stage that gathers about 1 KB per row of the table.
pub fn build_wide_stage(fixture: &Fixture) -> Stage {
    let scan = fixture.build_scan(&[NOTE]);
    let columns =
        (0..30).map(|index| (build_expression(col("note"), scan.schema()), index.to_string()));
    build_partition_stage(
        Arc::new(ProjectionExec::try_new(columns, scan.clone()).unwrap()),
        Routing::Gather,
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn large_result_streams_with_backpressure_and_is_freed_when_dropped() {
    let fixture = Fixture::start(3, 300_000).await;
    let mut stream = fixture.start_query(vec![build_wide_stage(&fixture)]).unwrap();
    stream.try_next().await.unwrap().unwrap();
    // Without backpressure, the producers would finish before two later runs of the same query.
    for _ in 0..2 {
        let mut control = fixture.start_query(vec![build_wide_stage(&fixture)]).unwrap();
        while control.try_next().await.unwrap().is_some() {}
        assert_eq!(control.get_metrics_handle().get_metrics().stages[0].output_row_count, 300_000);
    }
    let row_count = stream.get_metrics_handle().get_metrics().stages[0].output_row_count;
    assert!(row_count < 250_000, "the producers ran ahead by {row_count} rows");
    drop(stream);
    fixture.wait_until_released().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn error_of_a_task_reaches_the_client() {
    let fixture = Fixture::start(3, 100).await;
    let scan = fixture.build_scan(&[ID]);
    let quotient = build_expression(lit(1i64) / (col("id") - lit(50i64)), scan.schema());
    let plan = ProjectionExec::try_new([(quotient, "quotient".to_owned())], scan).unwrap();
    let error = fixture
        .run_query(vec![build_partition_stage(Arc::new(plan), Routing::Gather)])
        .await
        .unwrap_err();
    assert_eq!(error.state, SqlState::DIVISION_BY_ZERO);
    fixture.wait_until_released().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deep_plan_runs_or_is_too_complex() {
    let fixture = Fixture::start(3, 100).await;
    for depth in [29, 31, 200, 298, 301] {
        let add_projection = |input: Plan, _| -> Plan {
            let column = (build_expression(col("id"), input.schema()), "id".to_owned());
            Arc::new(ProjectionExec::try_new([column], input).unwrap())
        };
        let plan = (0..depth).fold(fixture.build_scan(&[ID]), add_projection);
        match fixture.run_query(vec![build_partition_stage(plan, Routing::Gather)]).await {
            Ok((rows, _)) => assert_eq!(rows, fixture.list_rows(&[ID])),
            Err(error) => assert!(
                depth > 298 && error.state == SqlState::STATEMENT_TOO_COMPLEX,
                "{depth}: {error}"
            ),
        }
    }
}
