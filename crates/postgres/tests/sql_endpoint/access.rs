//! Roles, privileges, and what no client may do.

use bytes::Bytes;
use futures::SinkExt;
use rumordb_types::NodeId;
use tokio_postgres::{Client, NoTls};

use crate::harness::{SqlCluster, check_sql, format_error, run_sql, wait_for_result};

pub const DENIED: &str = "error 42501 permission denied";
const SETUP: &str = "
    CREATE TABLE sales (id int PRIMARY KEY, amount int);
    CREATE TABLE salaries (id int PRIMARY KEY, amount int);
    CREATE VIEW low_salaries AS SELECT * FROM salaries WHERE amount < 10;
    CREATE VIEW revenue AS SELECT sum(amount) FROM sales;
    INSERT INTO salaries VALUES (1, 5), (2, 500);
    CREATE USER till PASSWORD 'till';
    CREATE ROLE analyst WITH LOGIN ENCRYPTED PASSWORD 'analyst';
    GRANT INSERT ON sales TO till;
    GRANT SELECT ON TABLE sales, low_salaries TO analyst";

pub async fn start_cluster(node_count: u16) -> (SqlCluster, Client) {
    let cluster = SqlCluster::start(node_count, node_count).await;
    let administrator = cluster.connect_client(0).await;
    check_sql(&administrator, SETUP, "0").await;
    (cluster, administrator)
}

pub async fn log_in(
    cluster: &SqlCluster,
    node: usize,
    user: &str,
    password: &str,
) -> Result<Client, String> {
    let mut config = cluster.build_config(node);
    let result = config.user(user).password(password).connect(NoTls).await;
    let (client, connection) = result.map_err(|error| format_error(&error))?;
    tokio::spawn(connection);
    Ok(client)
}

async fn assert_login_fails(cluster: &SqlCluster, node: usize, user: &str, password: &str) {
    let expected = format!("error 28P01 password authentication failed for user \"{user}\"");
    assert_eq!(log_in(cluster, node, user, password).await.unwrap_err(), expected);
}

/// Checks that each line of `statements` has the result `expected`.
pub async fn check_statements(client: &Client, statements: &str, expected: &str) {
    for sql in statements.lines() {
        check_sql(client, sql, expected).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn till_only_inserts() {
    let (cluster, administrator) = start_cluster(3).await;
    let till = log_in(&cluster, 0, "till", "till").await.unwrap();
    let sql = "INSERT INTO sales VALUES (1, 1 + 1)
        INSERT INTO sales VALUES (2, 3) ON CONFLICT DO NOTHING";
    check_statements(&till, sql, "1").await;
    let mut sink = Box::pin(till.copy_in("COPY sales FROM STDIN").await.unwrap());
    sink.send(Bytes::from("3\t4\n")).await.unwrap();
    assert_eq!(sink.as_mut().finish().await.unwrap(), 1);
    // The node now caches the plan of the till's first statement.
    wait_for_result(&administrator, "SELECT amount FROM sales WHERE id = 1", "[2]").await;
    let sql = "SELECT amount FROM sales WHERE id = 1
        SELECT count(*) FROM sales
        SELECT * FROM revenue
        EXPLAIN SELECT * FROM sales
        COPY sales TO STDOUT
        COPY (SELECT (SELECT max(id) FROM sales)) TO STDOUT
        COPY salaries FROM STDIN
        INSERT INTO salaries VALUES (3, 1)
        INSERT INTO sales VALUES (4, 1) RETURNING amount
        INSERT INTO sales VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = 0
        INSERT INTO sales VALUES (4, (SELECT max(amount) FROM salaries))
        INSERT INTO sales SELECT * FROM salaries
        WITH s AS (SELECT * FROM salaries) INSERT INTO sales SELECT * FROM s
        UPDATE sales SET amount = 0 WHERE id = 1
        DELETE FROM sales WHERE id = 1
        TRUNCATE sales";
    check_statements(&till, sql, DENIED).await;
    wait_for_result(&administrator, "SELECT * FROM sales ORDER BY id", "[1|2; 2|3; 3|4]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn insert_replaces_a_row_only_with_the_update_privilege() {
    let (cluster, administrator) = start_cluster(3).await;
    let till = log_in(&cluster, 1, "till", "till").await.unwrap();
    check_sql(&administrator, "INSERT INTO sales VALUES (1, 10), (2, 20)", "2").await;
    check_sql(&administrator, "GRANT SELECT ON sales TO till", "0").await;
    wait_for_result(&till, "SELECT count(*) FROM sales", "[2]").await;
    check_sql(&till, "INSERT INTO sales VALUES (1, 10)", "1").await;
    check_sql(&till, "BEGIN; INSERT INTO sales VALUES (1, 0)", "1").await;
    // So many rows are written as blocks.
    let sql = "INSERT INTO sales SELECT n, 0 FROM generate_series(2, 20001) AS n";
    check_sql(&till, sql, "20000").await;
    for prefix in ["", "COMMIT;"] {
        check_sql(
            &till,
            &format!("{prefix} SELECT count(*), sum(amount) FROM sales"),
            "[20001|30]",
        )
        .await;
    }
    let sql = "SELECT kind, lost_values FROM system.conflicts ORDER BY 2";
    let expected =
        r#"[skipped_insert|{"id": 1, "amount": 0}; skipped_insert|{"id": 2, "amount": 0}]"#;
    wait_for_result(&administrator, sql, expected).await;
    check_sql(&administrator, "GRANT UPDATE ON sales TO till", "0").await;
    let sql = "INSERT INTO sales VALUES (1, 5); SELECT amount FROM sales WHERE id = 1";
    wait_for_result(&till, sql, "[5]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn analyst_only_reads_the_granted_tables() {
    let (cluster, administrator) = start_cluster(3).await;
    let analyst = log_in(&cluster, 0, "analyst", "analyst").await.unwrap();
    let sql = "SELECT count(*), current_user, has_table_privilege('sales', 'select'), \
               has_table_privilege('sales', 'insert') FROM sales";
    check_sql(&analyst, sql, "[0|analyst|t|f]").await;
    let sql = "INSERT INTO sales VALUES (1, 1)
        UPDATE sales SET amount = 0
        DELETE FROM sales
        SELECT * FROM sales WHERE id IN (SELECT id FROM salaries)
        SELECT * FROM revenue
        CREATE TABLE copied AS SELECT * FROM sales
        CREATE VIEW own AS SELECT 1
        CREATE ROLE other
        ALTER ROLE analyst SUPERUSER
        ALTER ROLE till PASSWORD 'known'
        DROP ROLE till
        SELECT * FROM system.conflicts
        SELECT * FROM system.replicas
        SELECT * FROM system.queries
        DELETE FROM system.conflicts
        DELETE FROM system.queries";
    check_statements(&analyst, sql, DENIED).await;
    let sql = "CREATE INDEX ON sales (amount)
        ALTER TABLE sales ADD note text
        ALTER TABLE sales RENAME TO mine
        ALTER TABLE sales OWNER TO analyst
        COMMENT ON TABLE sales IS 'mine'
        DROP TABLE sales CASCADE
        GRANT SELECT ON salaries TO analyst
        REVOKE ALL ON ALL TABLES IN SCHEMA public FROM till
        GRANT CREATE ON SCHEMA public TO analyst";
    check_statements(&analyst, sql, "error 42501 must be owner").await;
    check_sql(&analyst, "BEGIN; DECLARE c CURSOR FOR SELECT * FROM salaries", DENIED).await;
    check_sql(&analyst, "ROLLBACK; SET SESSION AUTHORIZATION rumordb", "error").await;
    check_sql(&analyst, "SET ROLE rumordb", DENIED).await;

    let sql = "GRANT UPDATE, SELECT ON sales, revenue TO PUBLIC; \
               CREATE OR REPLACE VIEW revenue AS SELECT 7::bigint AS sum; TRUNCATE sales";
    check_sql(&administrator, sql, "0").await;
    check_sql(&analyst, "UPDATE sales SET amount = 0; TABLE revenue", "[7]").await;
    let sql = "UPDATE sales SET amount = s.amount FROM salaries s
        UPDATE sales SET amount = 1 RETURNING (SELECT max(amount) FROM salaries)";
    check_statements(&analyst, sql, DENIED).await;
    let expected = "[{rumordb=arwdDxt/rumordb,analyst=r/rumordb,till=a/rumordb,=rw/rumordb}]";
    check_sql(&analyst, "SELECT relacl FROM pg_class WHERE relname = 'sales'", expected).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocation_applies_to_prepared_statements_and_open_transactions() {
    let (cluster, administrator) = start_cluster(1).await;
    check_sql(&administrator, "GRANT ALL ON ALL TABLES IN SCHEMA public TO till", "0").await;
    let till = log_in(&cluster, 0, "till", "till").await.unwrap();
    let lookup = till.prepare("SELECT amount FROM salaries WHERE id = $1").await.unwrap();
    // After its DDL, the transaction has a catalog of its own.
    check_sql(&till, "BEGIN; TRUNCATE sales", "0").await;
    assert_eq!(till.query_one(&lookup, &[&1]).await.unwrap().get::<_, i32>(0), 5);
    check_sql(&administrator, "REVOKE SELECT ON salaries FROM till", "0").await;
    assert!(format_error(&till.query(&lookup, &[&1]).await.unwrap_err()).starts_with(DENIED));
    check_sql(&till, "ROLLBACK; DELETE FROM salaries WHERE id = 1 RETURNING amount", DENIED).await;

    let sql = "DROP TABLE sales CASCADE; CREATE TABLE sales (id int PRIMARY KEY, amount int)";
    check_sql(&administrator, sql, "0").await;
    check_sql(&administrator, "BEGIN; GRANT SELECT ON sales TO till; ROLLBACK", "0").await;
    check_sql(&till, "TABLE sales", DENIED).await;
    check_sql(&administrator, "ALTER ROLE till SUPERUSER; GRANT ALL ON sales TO PUBLIC", "0").await;
    check_sql(&till, "DROP VIEW low_salaries; SELECT * FROM system.conflicts", "[]").await;
    check_sql(&administrator, "DROP ROLE till; CREATE USER till PASSWORD 'new'", "0").await;
    check_statements(&till, "TABLE sales\nDROP TABLE sales", DENIED).await;
    let new_till = log_in(&cluster, 0, "till", "new").await.unwrap();
    check_sql(
        &new_till,
        "TABLE sales; INSERT INTO salaries VALUES (3, 1)",
        &format!("{DENIED} for table salaries"),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn login_needs_the_current_password_and_the_login_option() {
    let (cluster, administrator) = start_cluster(1).await;
    let sql = "ALTER USER till PASSWORD 'new'; ALTER ROLE analyst NOLOGIN; \
               CREATE USER empty PASSWORD ''; CREATE ROLE reader PASSWORD 'reader'";
    check_sql(&administrator, sql, "0").await;
    for name in ["till", "analyst", "reader", "absent"] {
        assert_login_fails(&cluster, 0, name, name).await;
    }
    assert_login_fails(&cluster, 0, "empty", "").await;
    log_in(&cluster, 0, "till", "new").await.unwrap();
    // PostgreSQL has computed this verifier of the password "hashed".
    let verifier = "SCRAM-SHA-256$4096:O6TXQBMlJSZ/XRMLDGWdjA==$\
        F4hoJtfoKwMiSDVXE15NHQHPcvXxX4k5lBjzz7szuAA=:32SVo9zaW2+LxvgB7jZc7kw1mC93WECTAdDVS39Es+4=";
    check_sql(&administrator, &format!("ALTER ROLE till PASSWORD '{verifier}'"), "0").await;
    log_in(&cluster, 0, "till", "hashed").await.unwrap();
    assert_login_fails(&cluster, 0, "till", verifier).await;
    for (sql, expected) in [
        ("CREATE ROLE till", "error 42710"),
        ("DROP ROLE IF EXISTS absent; GRANT SELECT ON sales TO absent", "error 42704"),
        ("GRANT SELECT ON absent TO till", "error 42P01"),
        ("DROP ROLE rumordb\nCREATE ROLE public", "error 42939"),
        (
            "ALTER ROLE till VALID UNTIL '2000-01-01'\nGRANT analyst TO till WITH ADMIN OPTION",
            "error 0A000",
        ),
        (
            "GRANT SELECT (id) ON sales TO till\nREVOKE CONNECT ON DATABASE rumordb FROM till",
            "error 0A000",
        ),
    ] {
        check_statements(&administrator, sql, expected).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_changes_of_roles_converge_to_the_lesser_access() {
    let (cluster, left) = start_cluster(3).await;
    let right = cluster.connect_client(2).await;
    wait_for_result(&right, "SET rumordb.session_token = ''; TABLE sales", "[]").await;
    cluster.cluster.get_networks().partition_nodes(&[NodeId(2)]);
    let till = log_in(&cluster, 2, "till", "till").await.unwrap();
    check_sql(&till, "INSERT INTO sales VALUES (1, 1)", "1").await;
    let sql = "REVOKE INSERT ON salaries FROM till; DROP ROLE analyst; ALTER ROLE till PASSWORD 'left'; \
               CREATE USER guest PASSWORD 'left'; GRANT SELECT ON sales TO guest";
    check_sql(&left, sql, "0").await;
    let sql = "GRANT INSERT ON salaries TO till; ALTER ROLE analyst LOGIN; \
               ALTER ROLE till PASSWORD 'right'; CREATE USER guest PASSWORD 'right'";
    check_sql(&right, sql, "0").await;
    cluster.cluster.get_networks().heal_partition();

    for (node, client) in [(0, &left), (2, &right)] {
        let expected = concat!(
            r#"[{"role": "analyst", "statement": "ALTER ROLE LOGIN"}; "#,
            r#"{"role": "guest", "statement": "CREATE ROLE"}; "#,
            r#"{"role": "till", "statement": "ALTER ROLE PASSWORD"}; "#,
            r#"{"role": "till", "statement": "GRANT INSERT ON salaries"}]"#
        );
        wait_for_result(client, "SELECT lost_values FROM system.conflicts ORDER BY 1", expected)
            .await;
        let sql = "SELECT count(*), count(DISTINCT (partition_id || digest)) FROM system.replicas";
        wait_for_result(client, sql, "[9|3]").await;
        for (name, password) in [("till", "left"), ("guest", "left"), ("analyst", "analyst")] {
            assert_login_fails(&cluster, node, name, password).await;
        }
        for (name, sql) in
            [("till", "INSERT INTO salaries VALUES (3, 1)"), ("guest", "TABLE sales")]
        {
            check_sql(&log_in(&cluster, node, name, "right").await.unwrap(), sql, DENIED).await;
        }
    }
    check_sql(&right, "GRANT INSERT ON salaries TO till", "0").await;
    check_sql(&till, "INSERT INTO salaries VALUES (3, 1)", "1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_statement_reads_or_writes_a_file_of_the_server() {
    let (_cluster, administrator) = start_cluster(1).await;
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("rows.csv").display().to_string();
    std::fs::write(&file, "1,1\n").unwrap();
    let sql = format!(
        "COPY sales FROM '{file}' CSV
        COPY salaries TO '{file}'
        COPY (SELECT 1) TO PROGRAM 'cat > {file}'"
    );
    check_statements(&administrator, &sql, DENIED).await;
    let sql = format!(
        "SELECT pg_read_file('{file}')
        SELECT lo_import('{file}')
        CREATE EXTERNAL TABLE file (id int) STORED AS TEXTFILE LOCATION '{file}'"
    );
    check_statements(&administrator, &sql, "error 0A000").await;
    check_sql(&administrator, &format!("SELECT * FROM '{file}'"), "error 42P01").await;
    check_sql(&administrator, &format!("SELECT * FROM read_csv('{file}')"), "error 42883").await;
    assert_eq!(std::fs::read_to_string(&file).unwrap(), "1,1\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn changed_session_token_is_refused_without_an_effect() {
    let (_cluster, client) = start_cluster(1).await;
    let result = run_sql(&client, "SHOW rumordb.session_token").await;
    let token = result.trim_matches(['[', ']']);
    // The changes cover each origin, each sequence, the timestamp and the MAC.
    for (index, character) in token.char_indices() {
        let replacement = if character == 'z' { 'y' } else { 'z' };
        let changed = format!("{}{replacement}{}", &token[..index], &token[index + 1..]);
        check_sql(&client, &format!("SET rumordb.session_token = '{changed}'"), "error 22023")
            .await;
    }
    // A commit takes its dependencies and its least timestamp from this token.
    check_sql(&client, "SHOW rumordb.session_token", &result).await;
}
