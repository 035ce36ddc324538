//! Joins stay exact while statements change a dimension whose columns the nodes have cached.

use crate::harness::{Cluster, query_lines, query_rows};

const SETUP_SQL: &str = "CREATE TABLE items (item INT PRIMARY KEY, price INT); \
    CREATE TABLE sales (id BIGINT PRIMARY KEY, item BIGINT); \
    INSERT INTO items SELECT n, 1 FROM generate_series(0, 99) AS t(n); \
    INSERT INTO sales SELECT n, n % 100 FROM generate_series(1, 10000) AS t(n)";
/// With this setting the first query builds the blocks, however small the dimension is.
const STRATEGY_SQL: &str = "SET rumordb.join_strategy = semi_join";
const REVENUE_SQL: &str = "SELECT sum(price * least(id, 1)) FROM sales JOIN items USING (item)";

#[tokio::test]
async fn join_reflects_each_change_of_a_cached_dimension() {
    let cluster = Cluster::start(4, 3).await;
    let (client, old_reader) = (cluster.connect_client(0).await, cluster.connect_client(0).await);
    query_rows(&client, &format!("{SETUP_SQL}; {STRATEGY_SQL}")).await;
    query_rows(&old_reader, &format!("{STRATEGY_SQL}; BEGIN ISOLATION LEVEL REPEATABLE READ"))
        .await;
    assert_eq!(query_lines(&old_reader, REVENUE_SQL).await, ["10000"]);
    let plan = query_lines(&client, &format!("EXPLAIN {REVENUE_SQL}")).await.concat();
    assert!(plan.contains("semi-join with items"), "{plan}");
    for (statement, expected) in [
        ("UPDATE items SET price = 3 WHERE item = 7", "10200"),
        ("DELETE FROM items WHERE item = 8", "10100"),
        ("INSERT INTO sales VALUES (10001, 500), (10002, 5000000000)", "10100"),
        ("INSERT INTO items VALUES (500, 100000)", "110100"),
        ("BEGIN; UPDATE items SET price = 5 WHERE item = 500", "10105"),
        ("ROLLBACK", "110100"),
        ("ALTER TABLE items ADD COLUMN tax INT DEFAULT 2", "110100"),
    ] {
        query_rows(&client, statement).await;
        assert_eq!(query_lines(&client, REVENUE_SQL).await, [expected], "{statement}");
        assert_eq!(query_lines(&old_reader, REVENUE_SQL).await, ["10000"], "{statement}");
    }
    let tax_sql = REVENUE_SQL.replace("price", "tax");
    assert_eq!(query_lines(&client, &tax_sql).await, ["19802"]);
    query_rows(&client, "UPDATE items SET tax = 3 WHERE item = 9").await;
    assert_eq!(query_lines(&client, &tax_sql).await, ["19902"]);
    query_rows(&client, "TRUNCATE items").await;
    query_rows(&client, "INSERT INTO items VALUES (1, 4)").await;
    assert_eq!(query_lines(&client, REVENUE_SQL).await, ["400"]);
}
