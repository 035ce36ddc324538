//! The plans of the retail workload at 3e9 sales on 300 nodes, from estimates alone.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::catalog::TableProvider;
use datafusion::common::{Result, TableReference, internal_err};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use rumordb_execution::{Placement, Routing};
use rumordb_replication::ReadPlan;
use rumordb_sql::{TableResolver, build_session_state, plan_query};
use rumordb_types::ColumnType::{self, BigInt, Integer, Text, Timestamp};
use rumordb_types::hash::{hash_bytes, hash_integer};
use rumordb_types::{
    ColumnDefinition, ColumnId, Distribution, Layout, SqlResult, TableId, TableSchema, Value,
};

use crate::distribute::{Coordinator, PlanningEnvironment, Thresholds, distribute_plan};
use crate::estimate::{ColumnEstimate, Estimate, TableEstimates};
use crate::explain::describe_graph;
use crate::planning::optimize_plan;
use crate::rewrite::{materialize_shared_groups, rewrite_plan};
use crate::{QuerySettings, StoredTable};

const NODE_COUNT: u16 = 300;
const MONEY: ColumnType = ColumnType::Numeric { precision: 10, scale: 2 };

/// Returns the name, type and distinct count of each column. The first is the primary key.
fn list_columns(table: &str) -> &'static [(&'static str, ColumnType, f64)] {
    match table {
        "sales" => &[
            ("sale_id", BigInt, 3e9),
            ("store_id", Integer, 1400.0),
            ("item_id", BigInt, 7e6),
            ("customer_id", BigInt, 3e7),
            ("sold_at", Timestamp, 3e7),
            ("discount", MONEY, 45.0),
            ("week", Integer, 52.0),
            ("quantity", Integer, 20.0),
        ],
        "items" => &[
            ("item_id", BigInt, 4e7),
            ("category", Text, 200.0),
            ("brand_id", Integer, 5e4),
            ("brand", Text, 5e4),
            ("price", MONEY, 2e4),
            ("unit_cost", MONEY, 2e4),
        ],
        "brands" => &[("brand_id", Integer, 5e4), ("country", Text, 20.0)],
        "prices" => &[
            ("price_id", BigInt, 1.2e8),
            ("item_id", BigInt, 4e7),
            ("valid_from", Timestamp, 364.0),
            ("valid_to", Timestamp, 364.0),
            ("price", MONEY, 2e4),
        ],
        _ => &[("store_id", Integer, 1400.0), ("region", Text, 6.0), ("format", Text, 4.0)],
    }
}

struct Retail;

impl TableResolver for Retail {
    fn resolve_table(&self, name: &TableReference) -> SqlResult<Arc<dyn TableProvider>> {
        let columns = list_columns(name.table()).iter().zip(0..);
        let columns = columns.map(|(&(name, column_type, _), id)| ColumnDefinition {
            id: ColumnId(id),
            name: name.into(),
            column_type,
            is_nullable: name == "customer_id",
            is_hidden: false,
            missing_value: Value::Null,
        });
        Ok(Arc::new(StoredTable::new(Arc::new(TableSchema {
            id: TableId(hash_bytes(name.table().as_bytes())),
            name: name.table().into(),
            columns: columns.collect(),
            primary_key: vec![0],
            distribution: Distribution::Hash(vec![0]),
        }))))
    }
}

impl TableEstimates for Retail {
    fn estimate_table(&self, table: &TableSchema) -> Arc<Estimate> {
        let columns = list_columns(&table.name);
        let row_count = columns[0].2;
        let columns = columns.iter().map(|&(name, column_type, distinct_count)| {
            let mut column = ColumnEstimate {
                source_table: Some((table.id, row_count)),
                partition_distinct_count: distinct_count.min(row_count / f64::from(NODE_COUNT)),
                ..ColumnEstimate::unknown(distinct_count, &column_type.to_arrow())
            };
            column.value_bytes = column.value_bytes.min(8.0);
            match (table.name.as_str(), name) {
                ("sales", "item_id") => {
                    column.partition_distinct_count = 3.1e6;
                    column.heavy_hitters = [(hash_integer(1), 0.09)].into();
                }
                ("sales", "customer_id") => {
                    (column.partition_distinct_count, column.null_fraction) = (5.3e6, 0.4)
                }
                ("sales", "sold_at") => column.range = Some((1_767_571_200.0, 1_799_020_800.0)),
                _ => {}
            }
            column
        });
        Arc::new(Estimate { row_count, columns: columns.collect() })
    }
}

impl Coordinator for Retail {
    fn plan_locally(&self, plan: &LogicalPlan) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("unexpected local plan {plan}")
    }

    /// Without rows, a search for the highest groups fails, and so all groups are computed.
    fn run_plan(&self, _: LogicalPlan) -> Result<Vec<RecordBatch>> {
        Ok(Vec::new())
    }
}

/// Passes the rewritten plan of `sql` to `describe_plan`.
fn plan_in_regions(
    sql: &str,
    region_count: u16,
    describe_plan: impl FnOnce(LogicalPlan, &PlanningEnvironment) -> String,
) -> String {
    let (session, layout) =
        (build_session_state(), Layout::build_uniform(NODE_COUNT, region_count));
    let replicas = layout.partitions.iter().map(|partition| partition.replicas.to_vec()).collect();
    let environment = PlanningEnvironment {
        read_plan: &ReadPlan { replicas, layout: layout.clone().into(), ..ReadPlan::default() },
        session: &session,
        layout: &layout,
        region_count: region_count.into(),
        node: layout.nodes[0].id,
        tables: &Retail,
        uncommitted: &Default::default(),
        settings: QuerySettings::default(),
        thresholds: Thresholds::new(4 << 30),
        thread_count: 2,
        has_backlog: false,
        coordinator: &Retail,
    };
    let statement = Parser::parse_sql(&PostgreSqlDialect {}, sql).unwrap().remove(0);
    let plan = plan_query(&session, statement, &Retail).unwrap().plan;
    let plan = session.analyzer().execute_and_check(plan, session.config_options(), |_, _| {});
    let plan = materialize_shared_groups(plan.unwrap(), &Retail, &|plan| Retail.run_plan(plan));
    let plan = optimize_plan(plan.unwrap(), &environment).unwrap();
    describe_plan(rewrite_plan(plan, &environment).unwrap(), &environment)
}

#[test]
fn star_joins_are_one_fused_scan_however_few_sales_they_select() {
    for (key, rest) in [
        ("region", "items USING (item_id) WHERE week = 51"),
        ("category", "items USING (item_id) WHERE sold_at = '2026-12-22'"),
        ("week", "items USING (item_id) WHERE store_id = 617"),
        (
            "category",
            "items USING (item_id) WHERE store_id = 617 AND sold_at = '2026-12-22' AND quantity = 9",
        ),
        ("country", "items USING (item_id) JOIN brands USING (brand_id)"),
        ("region", "prices USING (item_id) WHERE sold_at >= valid_from AND sold_at < valid_to"),
    ] {
        let sql = format!(
            "SELECT {key}, sum(quantity * price) FROM sales JOIN stores USING (store_id) JOIN {rest} GROUP BY 1"
        );
        let plan = plan_in_regions(&sql, 3, |plan, _| plan.to_string());
        assert!(plan.contains(", combiner") && !plan.contains("TableScan"), "{sql}\n{plan}");
    }
}

#[test]
fn only_large_shuffles_stay_within_regions_that_hold_every_partition() {
    let one_shuffle = "SELECT item_id, rank() OVER (PARTITION BY sold_at ORDER BY sale_id) AS n, sale_id / 2 AS pair FROM sales";
    let two_shuffles = format!(
        "SELECT sum(n) OVER (PARTITION BY pair ORDER BY item_id) AS n FROM ({one_shuffle}) s"
    );
    for (input, region_count, expected) in [
        (one_shuffle, 3, "each region"),
        (&two_shuffles, 3, "one region"),
        ("SELECT count(*) AS n FROM sales GROUP BY store_id", 3, "cluster"),
        (&two_shuffles, 6, "cluster"),
        (&two_shuffles, 1, "cluster"),
    ] {
        let sql = format!("SELECT max(n) FROM ({input}) t");
        let scope = plan_in_regions(&sql, region_count, |plan, environment| {
            let stages = distribute_plan(&plan, environment).unwrap().stages;
            match (&stages[0].routing, &stages[0].placement) {
                (Routing::RegionSplitHash { .. }, _) => "each region",
                (_, Placement::Partitions { prefers_nearest: true, .. }) => "one region",
                _ => "cluster",
            }
            .to_owned()
        });
        assert_eq!(scope, expected, "{sql} in {region_count} regions");
    }
}

/// Run with `--nocapture` to see the plans.
#[test]
fn large_groupings_send_few_rows_between_regions() {
    const MAX_ROW_COUNT: f64 = 1e8;
    let files = [
        include_str!("../../../workload/sql/fact_join.sql"),
        include_str!("../../../workload/sql/large_groupings.sql"),
        include_str!("../../../workload/sql/large_groupings_2.sql"),
    ];
    for query in files.iter().flat_map(|file| file.split("-- name: ").skip(1)) {
        let (name, sql) = query.split_once('\n').unwrap();
        let plan = plan_in_regions(sql, 3, |plan, environment| {
            let graph = distribute_plan(&plan, environment).unwrap();
            describe_graph(&graph, None, environment.layout).join("\n")
        });
        println!("==== {name}\n{plan}");
        assert!(!plan.contains("coordinator's region") && !plan.contains("KeyFilter"), "{name}");
        for stage in plan.split("Stage ").skip(1) {
            let routing = stage.lines().next().unwrap();
            let copy_count = match routing {
                _ if routing.ends_with("broadcast") => f64::from(NODE_COUNT),
                _ if routing.contains("hash shuffle") && !routing.contains("regions") => 1.0,
                _ => continue,
            };
            let (_, estimate) = stage.split_once("estimated output: ").unwrap();
            let row_count: f64 = estimate.split_once(' ').unwrap().0.parse().unwrap();
            assert!(row_count * copy_count <= MAX_ROW_COUNT, "{name}: {stage}");
        }
    }
}
