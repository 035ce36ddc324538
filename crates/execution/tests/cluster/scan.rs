//! Table scans and key lookups.

use std::sync::Arc;
use std::time::Duration;

use datafusion::prelude::{Expr, col, lit};
use itertools::Itertools;
use rumordb_execution::*;
use rumordb_types::*;

use crate::fixture::*;

const ALL_COLUMNS: [usize; 3] = [ID, ITEM, NOTE];
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);

fn build_filtered_scan(table: &Arc<TableSchema>, filters: &[Expr]) -> TableScanExec {
    let filters = filters.iter().map(|filter| build_expression(filter.clone(), table.to_arrow()));
    TableScanExec::try_new(
        table.clone(),
        (0..table.columns.len()).collect(),
        filters.collect(),
        THREAD_COUNT,
    )
    .unwrap()
}

async fn run_scan(fixture: &Fixture, scan: TableScanExec) -> (Vec<Row>, u64) {
    let stages = vec![build_partition_stage(Arc::new(scan), Routing::Gather)];
    let (rows, metrics) = fixture.run_query(stages).await.unwrap();
    (rows, sum_metrics(&metrics).rows_scanned)
}

/// Deletes id 10, and moves id 20 to item -1.
async fn change_rows(fixture: &mut Fixture) {
    let action = AssignmentAction::Set(Value::Integer(-1));
    let assignments = vec![Assignment { column: fixture.table.columns[ITEM].id, action }];
    let operations = vec![
        Operation::Delete { key: vec![Value::Integer(10)] },
        Operation::Update { key: vec![Value::Integer(20)], assignments },
    ];
    fixture.commit_writes(&fixture.table.clone(), MutationBody::Operations(operations)).await;
    fixture.rows.remove(&10);
    fixture.rows.get_mut(&20).unwrap()[ITEM] = Value::Integer(-1);
}

#[tokio::test(flavor = "multi_thread")]
async fn filters_are_exact_and_prune() {
    let mut fixture = Fixture::start(3, 40_000).await;
    change_rows(&mut fixture).await;
    let (id, item) = (|| col("id"), || col("item"));
    let note = |id| match &build_row(id)[NOTE] {
        Value::Text(note) => lit(note),
        other => panic!("{other:?} is not a text"),
    };
    type Predicate = fn(i64, Option<i64>) -> bool;
    let cases: [(Vec<Expr>, Predicate, u64); 11] = [
        (vec![], |_, _| true, 39_999),
        (vec![id().gt_eq(lit(39_000i64))], |id, _| id >= 39_000, 15_000),
        (vec![lit(30i64).gt(id()), id().gt(lit(5i64))], |id, _| (6..30).contains(&id), 15_000),
        (vec![id().lt_eq(lit(0i64))], |id, _| id == 0, 15_000),
        (vec![id().gt(lit(39_999i64))], |_, _| false, 0),
        (vec![id().eq(lit(20i64)).or(id().eq(lit(10i64)))], |id, _| id == 20, 1),
        (
            vec![id().in_list((8..14i64).map(lit).collect(), false)],
            |id, _| (8..14).contains(&id),
            5,
        ),
        (vec![item().lt(lit(0i64))], |id, _| id == 20, 1),
        (vec![item().is_null()], |_, item| item.is_none(), 39_999),
        (vec![col("note").eq(note(77))], |id, _| id == 77, 39_999),
        (
            vec![
                item().not_eq(lit(HOT_ITEM)),
                (lit(9i64) / (item() - lit(HOT_ITEM))).gt(lit(0i64)),
            ],
            |_, item| item.is_some_and(|item| (8..=16).contains(&item)),
            39_999,
        ),
    ];
    for (filters, predicate, max_rows_scanned) in cases {
        let get_item =
            |row: &Row| if let Value::Integer(item) = row[ITEM] { Some(item) } else { None };
        let expected = fixture.rows.iter().filter(|(id, row)| predicate(**id, get_item(row)));
        let (rows, rows_scanned) =
            run_scan(&fixture, build_filtered_scan(&fixture.table, &filters)).await;
        assert!(
            rows.iter().eq(expected.map(|(_, row)| row)),
            "{filters:?} gave {} rows",
            rows.len()
        );
        assert!(rows_scanned <= max_rows_scanned, "{filters:?} scanned {rows_scanned} rows");
    }
    let stages = vec![build_partition_stage(fixture.build_scan(&[]), Routing::Gather)];
    assert_eq!(fixture.run_query(stages).await.unwrap().0.len(), 39_999);
}

#[tokio::test(flavor = "multi_thread")]
async fn scan_reads_its_cut_its_overlay_and_new_columns() {
    let mut fixture = Fixture::start(3, 100).await;
    let (old_token, old_rows) = (fixture.token.clone(), fixture.list_rows(&ALL_COLUMNS));
    change_rows(&mut fixture).await;
    let new_token = std::mem::replace(&mut fixture.token, old_token);
    assert_eq!(run_scan(&fixture, build_filtered_scan(&fixture.table, &[])).await.0, old_rows);
    fixture.token = new_token;

    let mut table = TableSchema::clone(&fixture.table);
    table.columns.push(ColumnDefinition {
        id: ColumnId(9),
        name: "added".into(),
        ..table.columns[ITEM].clone()
    });
    let rows = run_scan(&fixture, build_filtered_scan(&Arc::new(table), &[col("added").is_null()]))
        .await
        .0;
    assert_eq!(rows.iter().map(|row| &row[3]).collect_vec(), [&Value::Null; 99]);

    let replaced_row = vec![Value::Integer(30), Value::Null, Value::Null];
    let (rows, deleted_keys) = ([&replaced_row, &build_row(500)], [&vec![Value::Integer(20)]]);
    let writes =
        rumordb_execution::EncodedWrites::encode(&fixture.table, &rows, &deleted_keys).unwrap();
    let overlay = TableOverlay { writes: vec![writes], ..TableOverlay::default() };
    fixture.rows.extend([(30, replaced_row), (500, build_row(500))]);
    fixture.rows.remove(&20);
    let scan = build_filtered_scan(&fixture.table, &[]).with_overlay(Arc::new(overlay));
    assert_eq!(run_scan(&fixture, scan).await.0, fixture.list_rows(&ALL_COLUMNS));
}

#[tokio::test(flavor = "multi_thread")]
async fn replicated_table_is_whole_in_any_task_and_a_key_prunes_partitions() {
    let mut fixture = Fixture::start(6, 100).await;
    let table = build_table(101, Distribution::Replicated);
    fixture.load_rows(&table).await;
    let stage = build_stage(
        Arc::new(build_filtered_scan(&table, &[])),
        Placement::Tasks(2),
        Routing::Gather,
    );
    let expected = fixture.rows.values().flat_map(|row| [row.clone(), row.clone()]).collect_vec();
    let (rows, metrics) = fixture.run_query(vec![stage]).await.unwrap();
    assert_eq!(rows, expected);
    let region_nodes = [NodeId(0), NodeId(3)];
    assert!(metrics.stages[0].nodes.keys().eq(&region_nodes));

    let filter = col("id").eq(lit(42i64));
    let pruner =
        ScanPruner::new(&fixture.table, &[build_expression(filter.clone(), table.to_arrow())]);
    let partitions = pruner.find_partitions(&fixture.table, &fixture.get_layout());
    let placement = Placement::Partitions {
        table_names: vec![],
        partitions,
        prefers_nearest: true,
        merges_partitions: false,
    };
    let stage = build_stage(
        Arc::new(build_filtered_scan(&fixture.table, &[filter])),
        placement,
        Routing::Gather,
    );
    let (rows, metrics) = fixture.run_query(vec![stage]).await.unwrap();
    assert_eq!((rows, metrics.stages[0].task_count), (vec![build_row(42)], 1));
    assert!(metrics.stages[0].nodes.keys().all(|node| region_nodes.contains(node)));
}

#[tokio::test(flavor = "multi_thread")]
async fn lookup_fails_over_and_then_names_the_partition() {
    let mut fixture = Fixture::start(6, 100).await;
    change_rows(&mut fixture).await;
    let keys = (0..110).map(|id| vec![Value::Integer(id)]).collect_vec();
    let expected = (0..110).map(|id| fixture.rows.get(&id).cloned()).collect_vec();
    let (executor, table, read_plan) =
        (fixture.executors[0].clone(), fixture.table.clone(), fixture.build_read_plan());
    for node in [3, 4, 5] {
        assert_eq!(
            executor
                .read_rows(&table, &keys, &read_plan, LOOKUP_TIMEOUT, &|_, _| Ok(()))
                .await
                .unwrap(),
            expected
        );
        fixture.cluster.stop_node(node).await;
    }
    let error = executor
        .read_rows(&table, &keys, &read_plan, LOOKUP_TIMEOUT, &|_, _| Ok(()))
        .await
        .unwrap_err();
    assert_eq!(error.state, SqlState::DATA_UNAVAILABLE);
    assert!(error.message.contains("(nodes n3, n4, n5) of table \"sales\""), "{error}");
}
