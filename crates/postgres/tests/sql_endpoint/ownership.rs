//! What a role may do with its own schemas, tables, views and temporary tables.

use crate::access::{DENIED, check_statements, log_in, start_cluster};
use crate::harness::{SqlCluster, check_sql, run_sql, wait_for_result};

const TEMPORARY_COLUMN_COUNT: &str =
    "SELECT count(*) FROM system.columns WHERE schema_name LIKE 'pg_temp%'";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn analyst_manages_own_tables_in_a_granted_schema() {
    let (cluster, administrator) = start_cluster(3).await;
    let analyst = log_in(&cluster, 1, "analyst", "analyst").await.unwrap();
    let till = log_in(&cluster, 1, "till", "till").await.unwrap();
    check_sql(&analyst, "CREATE SCHEMA marts", DENIED).await;
    let sql = "CREATE SCHEMA marts; GRANT USAGE, CREATE ON SCHEMA marts TO analyst";
    check_sql(&administrator, sql, "0").await;
    wait_for_result(&analyst, "CREATE TABLE marts.draft AS SELECT 1 AS id", "1").await;
    let sql = "ALTER TABLE marts.draft RENAME TO totals; UPDATE marts.totals SET id = 2; \
               GRANT SELECT ON marts.totals TO till; TABLE marts.totals";
    check_sql(&analyst, sql, "[2]").await;
    let sql = "ALTER TABLE marts.totals SET SCHEMA public
        ALTER TABLE marts.totals OWNER TO rumordb
        CREATE VIEW marts.stolen AS TABLE salaries";
    check_statements(&analyst, sql, DENIED).await;
    check_sql(&analyst, "DROP SCHEMA marts CASCADE", "error 42501 must be owner of schema").await;
    check_sql(&till, "TABLE marts.totals", "error 42501 permission denied for schema marts").await;
    let sql = "GRANT USAGE ON SCHEMA marts TO PUBLIC; GRANT CREATE ON DATABASE rumordb TO analyst";
    check_sql(&administrator, sql, "0").await;
    wait_for_result(&till, "TABLE marts.totals", "[2]").await;
    check_sql(&till, "DROP TABLE marts.totals", "error 42501 must be owner of table").await;

    let sql = "CREATE SCHEMA analyst; CREATE TABLE sales AS SELECT 7; TABLE analyst.sales";
    check_sql(&analyst, sql, "[7]").await;
    check_sql(&till, "SELECT current_schema()", "[public]").await;
    check_sql(&analyst, "DROP SCHEMA analyst CASCADE; DROP TABLE marts.totals", "0").await;
    check_sql(&cluster.connect_client(1).await, "DROP SCHEMA marts; CREATE SCHEMA marts", "0")
        .await;
    check_sql(&analyst, "CREATE TABLE marts.draft (id int)", DENIED).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn view_shows_only_its_columns_and_rows_with_the_privileges_of_its_owner() {
    let (cluster, administrator) = start_cluster(1).await;
    let analyst = log_in(&cluster, 0, "analyst", "analyst").await.unwrap();
    let till = log_in(&cluster, 0, "till", "till").await.unwrap();
    let sql = "CREATE VIEW staff AS SELECT id FROM salaries; INSERT INTO sales VALUES (1, 1); \
               CREATE VIEW sellers AS SELECT * FROM salaries WHERE id IN (SELECT id FROM sales); \
               CREATE VIEW joined AS SELECT s.* FROM salaries s JOIN sales ON sales.amount = s.id; \
               CREATE VIEW invoked WITH (security_invoker = true) AS TABLE salaries; \
               CREATE OR REPLACE VIEW invoked AS TABLE salaries; \
               GRANT SELECT ON staff, sellers, joined, invoked TO analyst; GRANT CREATE ON SCHEMA public TO analyst";
    check_sql(&administrator, sql, "0").await;
    check_sql(&analyst, "SELECT * FROM staff ORDER BY id", "[1; 2]").await;
    check_sql(&analyst, "SELECT amount FROM staff", "error 42703").await;
    check_sql(&analyst, "SELECT * FROM staff, pg_resolved_0.salaries", "error 42P01").await;
    check_sql(&analyst, "SELECT * FROM staff, pg_resolved_0.pg_get_keywords()", "error").await;
    check_statements(&analyst, "SELECT * FROM staff, salaries\nTABLE invoked", DENIED).await;
    // The quotient fails for the hidden row.
    for view in ["low_salaries", "sellers", "joined"] {
        let quotient = "990 / (v.amount - 500)";
        let sql = format!(
            "SELECT count(*) FROM {view} v WHERE {quotient} = -2
            SELECT count(*) FROM {view} v JOIN (VALUES (-2)) t (n) ON {quotient} = n
            SELECT count(*) FROM {view} v JOIN sales s ON {quotient} = -2 * s.id
            SELECT count(*) FROM {view} v, sales s WHERE {quotient} < s.id
            SELECT count(*) FROM {view} v WHERE {quotient} IN (SELECT -2 * id FROM sales)
            SELECT sum({quotient}) + 3 FROM {view} v"
        );
        check_statements(&analyst, &sql, "[1]").await;
    }

    check_sql(
        &analyst,
        "CREATE VIEW shared AS SELECT id FROM sales; GRANT SELECT ON shared TO till",
        "0",
    )
    .await;
    check_sql(&till, "TABLE shared", "[1]").await;
    check_sql(&administrator, "REVOKE SELECT ON sales FROM analyst", "0").await;
    check_sql(&till, "TABLE shared", DENIED).await;
    check_sql(&administrator, "GRANT SELECT ON sales TO analyst; DROP ROLE analyst", "0").await;
    check_sql(&till, "TABLE shared", DENIED).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn temporary_table_is_private_and_ends_with_its_session() {
    let (cluster, administrator) = start_cluster(3).await;
    let analyst = log_in(&cluster, 0, "analyst", "analyst").await.unwrap();
    check_sql(&analyst, "CREATE TEMP TABLE scratch AS SELECT 1", "1").await;
    let schema = run_sql(&analyst, "SELECT pg_my_temp_schema()::regnamespace").await;
    let sql = format!("TABLE scratch\nTABLE {}.scratch", schema.trim_matches(['[', ']']));
    check_statements(&administrator, &sql, "error 42P01").await;
    check_sql(&administrator, "CREATE TEMP TABLE scratch AS SELECT 2; TABLE scratch", "[2]").await;
    check_sql(&administrator, "REVOKE TEMPORARY ON DATABASE rumordb FROM PUBLIC", "0").await;
    check_sql(&analyst, "CREATE TEMP TABLE other (id int)", DENIED).await;
    check_sql(&administrator, TEMPORARY_COLUMN_COUNT, "[2]").await;
    check_sql(&analyst, "INSERT INTO scratch VALUES (3)", "1").await;
    drop(analyst);
    wait_for_result(&administrator, TEMPORARY_COLUMN_COUNT, "[1]").await;
    check_sql(&administrator, "TABLE scratch", "[2]").await;
    check_sql(&administrator, "DROP TABLE scratch", "0").await;
    check_sql(&administrator, "TABLE system.conflicts", "[]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_drops_the_temporary_tables_of_its_earlier_process_and_of_a_removed_node() {
    let cluster = SqlCluster::start(2, 2).await;
    let client = cluster.connect_client(0).await;
    check_sql(&client, "CREATE TABLE template (id int); CREATE TEMP TABLE kept (id int)", "0")
        .await;
    let catalog = cluster.cluster.get_node(0).get_storage().get_catalog();
    let build_creation = |schema| {
        let mut definition = catalog.find_table("template").unwrap().definition.clone();
        definition.name = format!("{schema}.orphan");
        catalog
            .build_relation_mutation(rumordb_catalog::NewRelation::for_table(
                definition, schema, None,
            ))
            .unwrap()
            .0
    };
    cluster.cluster.commit_visibly(["pg_temp_1_5", "pg_temp_9_5"].map(build_creation).into()).await;
    wait_for_result(&client, TEMPORARY_COLUMN_COUNT, "[3]").await;
    wait_for_result(&client, TEMPORARY_COLUMN_COUNT, "[1]").await;
    check_sql(&client, "TABLE kept", "[]").await;
}
