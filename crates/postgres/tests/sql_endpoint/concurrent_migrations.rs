//! Schema changes on both sides of a network partition.

use rumordb_types::NodeId;
use tokio_postgres::Client;

use crate::consistency::OWN_CLIENT;
use crate::harness::{SqlCluster, check_sql, run_sql, wait_for_result, wait_until};
use crate::partitioned_ddl::move_token;

const CONFLICTS: &str =
    "SELECT table_name, kind, lost_values, winning_values FROM system.conflicts ORDER BY 2, 3";

/// Creates the table `t`, runs `setup`, and cuts node 2 off. Returns clients of both sides.
async fn start_partitioned_cluster(setup: &str) -> (SqlCluster, [Client; 2]) {
    let cluster = SqlCluster::start(3, 3).await;
    let [left, right] = [cluster.connect_client(0).await, cluster.connect_client(2).await];
    let sql = format!(
        "{OWN_CLIENT}; CREATE TABLE t (note text NOT NULL, id int PRIMARY KEY, name varchar(3)); \
         {setup}; INSERT INTO t VALUES ('old', 1, 'tea')"
    );
    check_sql(&left, &sql, "1").await;
    wait_for_result(&right, &format!("{OWN_CLIENT}; SELECT id FROM t"), "[1]").await;
    cluster.cluster.get_networks().partition_nodes(&[NodeId(2)]);
    (cluster, [left, right])
}

/// Runs each of `transactions` on one side, in this order, and heals the partition. Checks that each
/// query then has its expected result on both sides, and that the replicas are identical.
async fn check_merge(setup: &str, transactions: [&str; 2], queries: &[(&str, &str)]) {
    let (cluster, clients) = start_partitioned_cluster(setup).await;
    for (client, sql) in clients.iter().zip(transactions) {
        let result = run_sql(client, sql).await;
        assert!(!result.starts_with("error"), "{sql}: {result}");
    }
    cluster.cluster.get_networks().heal_partition();
    for (client, (sql, expected)) in itertools::iproduct!(&clients, queries) {
        wait_for_result(client, sql, expected).await;
    }
    let export_replicas = |node| {
        let (node, mut bytes) = (cluster.cluster.get_node(node), Vec::new());
        for partition in &node.get_network().get_layout().partitions {
            node.get_storage().export_replica(partition.id, &mut bytes).unwrap();
        }
        bytes
    };
    wait_until(|| export_replicas(0) == export_replicas(2)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_and_views_follow_a_concurrent_rename() {
    let transactions = [
        "ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME name TO label; CREATE TABLE t (name text); \
         INSERT INTO u VALUES ('left', 2, 'oat')",
        "INSERT INTO t VALUES ('right', 2, 'rye'); UPDATE t SET name = 'ale' WHERE id = 1; CREATE VIEW v AS SELECT name FROM t",
    ];
    let conflicts = r#"[u|duplicate_key|{"note": "left", "id": 2, "label": "oat"}|{"note": "right", "id": 2, "label": "rye"}]"#;
    let queries = [
        ("SELECT label FROM u ORDER BY id", "[ale; rye]"),
        ("SELECT * FROM v ORDER BY 1", "[ale; rye]"),
        (CONFLICTS, conflicts),
    ];
    check_merge("", transactions, &queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_name_and_default_and_longer_type_apply() {
    let transactions = [
        "ALTER TABLE t ALTER name TYPE varchar(9), ALTER name SET DEFAULT 'a'; INSERT INTO t VALUES ('', 2, 'green tea'); \
         ALTER TABLE t RENAME name TO first; ALTER TABLE t RENAME note TO memo; ALTER TABLE t RENAME TO a",
        "ALTER TABLE t ALTER name TYPE varchar(5), ALTER name SET DEFAULT 'b'; \
         ALTER TABLE t RENAME name TO second; ALTER TABLE t RENAME note TO memo; ALTER TABLE t RENAME TO b",
    ];
    let columns = "SELECT column_name, character_maximum_length, column_default FROM information_schema.columns \
                   WHERE table_name = 'b' ORDER BY ordinal_position";
    let conflicts = [
        r#"{"column": "second", "default": "'a'"}|{"column": "second", "default": "'b'"}"#,
        r#"{"column": "second", "name": "first"}|{"column": "second", "name": "second"}"#,
        r#"{"name": "a"}|{"name": "b"}"#,
    ];
    let conflicts = format!(
        "[{}]",
        conflicts.map(|values| format!("b|concurrent_alteration|{values}")).join("; ")
    );
    let queries = [
        (columns, "[memo|NULL|NULL; id|NULL|NULL; second|9|'b']"),
        ("SELECT second FROM b ORDER BY id", "[tea; green tea]"),
        (CONFLICTS, &conflicts),
    ];
    check_merge("", transactions, &queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn values_that_a_drop_column_has_not_seen_are_conflicts() {
    let transactions = [
        "UPDATE t SET note = 'seen' WHERE id = 1; ALTER TABLE t DROP note; INSERT INTO t VALUES (1, 'tea'), (3, 'oat'); ALTER TABLE t ADD note text",
        "INSERT INTO t VALUES ('inserted', 2, 'rye'); UPDATE t SET note = 'updated' WHERE id = 1; \
         CREATE VIEW names AS SELECT name FROM t; CREATE VIEW unnoted AS SELECT name FROM t WHERE note IS NULL",
    ];
    let queries = [
        ("SELECT * FROM t ORDER BY id", "[1|tea|NULL; 2|rye|NULL; 3|oat|NULL]"),
        ("SELECT count(*) FROM names", "[3]"),
        ("TABLE unnoted", "error 42703 a view reads column \"note\", which was dropped"),
        (
            "SELECT kind, lost_values FROM system.conflicts ORDER BY 2",
            r#"[dropped_column|{"note": "inserted"}; dropped_column|{"note": "updated"}]"#,
        ),
    ];
    check_merge("", transactions, &queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn table_or_column_that_loses_its_name_keeps_its_rows() {
    let transactions = [
        "ALTER TABLE t RENAME name TO label; ALTER TABLE t RENAME TO u",
        "ALTER TABLE t ADD label int; CREATE TABLE u (id int)",
    ];
    let names = "SELECT regexp_replace(table_name || '.' || column_name, '_conflict_\\w+', '*', 'g') \
                 FROM system.columns ORDER BY table_name, ordinal";
    let queries = [
        (names, "[u.id; u*.note; u*.id; u*.label*; u*.label; v.name]"),
        ("TABLE v", "[tea]"),
        ("SELECT kind FROM system.conflicts ORDER BY 1", "[duplicate_column; duplicate_table]"),
    ];
    check_merge("CREATE VIEW v AS SELECT name FROM t", transactions, &queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn schema_outlives_a_drop_that_has_not_seen_its_table() {
    let transactions = [
        "CREATE SCHEMA shared; CREATE TABLE shared.a AS SELECT 1; ALTER TABLE t SET SCHEMA s",
        "CREATE SCHEMA shared; CREATE TABLE shared.b AS SELECT 2; DROP SCHEMA s CASCADE",
    ];
    let queries = [("SELECT * FROM s.t, shared.a, shared.b", "[old|1|tea|1|2]"), (CONFLICTS, "[]")];
    check_merge("CREATE SCHEMA s", transactions, &queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_carries_a_swap_of_tables_across_a_partition() {
    let (cluster, [left, right]) = start_partitioned_cluster("").await;
    let sql = "CREATE SCHEMA s; CREATE TABLE s.new (id int, n int); ALTER TABLE t SET SCHEMA s; \
               ALTER TABLE s.new DROP n; ALTER TABLE s.new SET SCHEMA public; ALTER TABLE new RENAME TO t";
    check_sql(&left, sql, "0").await;
    move_token(&left, &right).await;
    check_sql(&right, "INSERT INTO t VALUES (2); INSERT INTO s.t VALUES ('', 3)", "1").await;
    cluster.cluster.get_networks().heal_partition();
    wait_for_result(&left, "SELECT *, (SELECT sum(id) FROM s.t) FROM t", "[2|4]").await;
}
