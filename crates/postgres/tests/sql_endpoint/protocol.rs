//! Authentication, the extended protocol and interruption.

use std::error::Error;
use std::sync::Arc;

use bytes::BytesMut;
use itertools::Itertools;
use tokio_postgres::NoTls;
use tokio_postgres::config::{ChannelBinding, SslMode};
use tokio_postgres::types::{Format, FromSql, IsNull, ToSql, Type, to_sql_checked};

use crate::harness::{SqlCluster, check_sql, format_error, run_sql, wait_for_result, wait_until};

pub const ENDLESS_QUERY: &str = "SELECT max(n % 7) FROM generate_series(1, 1000000000000) AS n";

/// Each type with a text form, and the binary form that PostgreSQL 15 sends for it.
const SAMPLES: [(&str, &str, &str); 18] = [
    ("boolean", "t", "01"),
    ("smallint", "-2", "fffe"),
    ("integer", "3", "00000003"),
    ("bigint", "-9223372036854775808", "8000000000000000"),
    ("real", "1.5", "3fc00000"),
    ("double precision", "0.1", "3fb999999999999a"),
    ("numeric(10,2)", "-12345.60", "0003000140000002000109291770"),
    ("numeric", "0.00001", "0001fffe0000000503e8"),
    ("text", "é", "c3a9"),
    ("varchar(3)", "ab", "6162"),
    ("char(3)", "a  ", "612020"),
    ("bytea", "\\x00ff", "00ff"),
    ("uuid", "00000000-0000-0000-0000-0000000000ff", "000000000000000000000000000000ff"),
    ("date", "1999-12-31", "ffffffff"),
    ("time", "00:00:01", "00000000000f4240"),
    ("timestamp", "2000-01-01 00:00:01", "00000000000f4240"),
    ("timestamptz", "2000-01-01 00:00:01+00", "00000000000f4240"),
    ("interval", "3 mons 2 days 00:00:01", "00000000000f42400000000200000003"),
];

/// A value of any type, as it is on the wire.
#[derive(Debug)]
enum RawValue {
    Text(&'static str),
    Binary(Vec<u8>),
}

impl ToSql for RawValue {
    fn to_sql(
        &self,
        _: &Type,
        output: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        output.extend_from_slice(match self {
            Self::Text(text) => text.as_bytes(),
            Self::Binary(bytes) => bytes,
        });
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        if matches!(self, Self::Text(_)) { Format::Text } else { Format::Binary }
    }

    to_sql_checked!();
}

impl FromSql<'_> for RawValue {
    fn from_sql(_: &Type, bytes: &[u8]) -> Result<Self, Box<dyn Error + Sync + Send>> {
        Ok(Self::Binary(bytes.to_vec()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_right_credentials_are_accepted_and_tls_has_channel_binding() {
    let cluster = SqlCluster::start(1, 1).await;
    let build_config = || cluster.build_config(0);
    for (config, expected) in [
        (build_config().password("wrong"), "error 28P01"),
        (build_config().user("other"), "error 28P01"),
        (build_config().dbname("other"), "error 3D000"),
        (build_config().options("-c no_such_setting=1"), "error 42704"),
    ] {
        let error = format_error(&config.connect(NoTls).await.err().unwrap());
        assert!(error.starts_with(expected), "{error}");
    }
    let mut roots = rustls::RootCertStore::empty();
    roots.add(cluster.certificate.clone()).unwrap();
    #[expect(deprecated, reason = "the server uses the same provider")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder =
        rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let tls_config = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
    let mut config = build_config();
    config
        .ssl_mode(SslMode::Require)
        .channel_binding(ChannelBinding::Require)
        .options("-c statement_timeout=5min");
    let connector = tokio_postgres_rustls::MakeRustlsConnect::new(tls_config);
    let (client, connection) = config.connect(connector).await.unwrap();
    tokio::spawn(connection);
    check_sql(&client, "RESET ALL; SHOW statement_timeout", "[5min]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_type_round_trips_in_text_and_binary() {
    let cluster = SqlCluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    for (index, (sql_type, text, binary)) in SAMPLES.into_iter().enumerate() {
        let table = format!("t{index}");
        check_sql(
            &client,
            &format!("CREATE TABLE {table} (id int PRIMARY KEY, v {sql_type})"),
            "0",
        )
        .await;
        let values = [RawValue::Text(text), RawValue::Binary(hex::decode(binary).unwrap())];
        let insert = format!("INSERT INTO {table} VALUES (1, $1), (2, $2), (3, $3)");
        client.execute(&insert, &[&values[0], &values[1], &None::<RawValue>]).await.unwrap();
        let expected = format!("[{text}; {text}; NULL]");
        check_sql(&client, &format!("SELECT v FROM {table} ORDER BY id"), &expected).await;
        for (predicate, parameter, row_count) in
            [("id = $1", &1 as &(dyn ToSql + Sync), 1), ("v = $1", &values[1], 2)]
        {
            let rows = client
                .query(&format!("SELECT v FROM {table} WHERE {predicate}"), &[parameter])
                .await;
            let results =
                rows.unwrap().into_iter().map(|row| format!("{:?}", row.get::<_, RawValue>(0)));
            assert_eq!(
                results.collect_vec(),
                vec![format!("{:?}", values[1]); row_count],
                "{sql_type}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn parameters_are_inferred_and_exact() {
    let cluster = SqlCluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    check_sql(&client, "CREATE TABLE t (price numeric(10,2) PRIMARY KEY, n int); INSERT INTO t VALUES (1.5, 1), (2, 2)", "2").await;
    let update = client
        .prepare("UPDATE t SET n = n * $2 WHERE price > $1 RETURNING n::text || $3")
        .await
        .unwrap();
    assert_eq!(update.params(), [Type::NUMERIC, Type::INT4, Type::TEXT]);
    for sql in ["SELECT n FROM t WHERE price = $1", "SELECT n FROM t WHERE price = $1 AND n > 0"] {
        assert_eq!(client.query(sql, &[&RawValue::Text("1.504")]).await.unwrap().len(), 0);
        assert_eq!(client.query(sql, &[&RawValue::Text("1.500")]).await.unwrap().len(), 1);
    }
    let any = client.prepare("SELECT n FROM t WHERE n = ANY($1)").await.unwrap();
    assert_eq!(client.query(&any, &[&vec![Some(2), None, Some(3)]]).await.unwrap().len(), 1);
    assert_eq!(client.query(&any, &[&Vec::<i32>::new()]).await.unwrap().len(), 0);
    assert_eq!(client.query(&any, &[&RawValue::Text(r#"{1, "2"}"#)]).await.unwrap().len(), 2);
    let error =
        client.execute("INSERT INTO t VALUES (3, $1)", &[&RawValue::Text("x")]).await.unwrap_err();
    let expected =
        r#"error 22P02 invalid input syntax for type integer: "x" (parameter $1, column "n")"#;
    assert_eq!(format_error(&error), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prepared_statement_follows_a_replaced_table() {
    let cluster = SqlCluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    check_sql(&client, "CREATE TABLE t (id int PRIMARY KEY, v int)", "0").await;
    let insert = client.prepare("INSERT INTO t (id) VALUES ($1)").await.unwrap();
    let select = client.prepare("SELECT v FROM t WHERE id = $1").await.unwrap();
    check_sql(
        &client,
        "DROP TABLE t; CREATE TABLE t (v text DEFAULT 'new', id int PRIMARY KEY)",
        "0",
    )
    .await;
    client.execute(&insert, &[&1]).await.unwrap();
    check_sql(&client, "SELECT * FROM t", "[new|1]").await;
    let error = format_error(&client.query(&select, &[&1]).await.unwrap_err());
    assert_eq!(error, "error 0A000 cached plan must not change result type");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn portal_of_a_write_runs_only_once() {
    let cluster = SqlCluster::start(1, 1).await;
    let mut client = cluster.connect_client(0).await;
    client.batch_execute("CREATE TABLE sales (quantity int)").await.unwrap();
    let transaction = client.transaction().await.unwrap();
    let portal = transaction.bind("INSERT INTO sales VALUES (1)", &[]).await.unwrap();
    transaction.query_portal(&portal, 0).await.unwrap();
    let error = transaction.query_portal(&portal, 0).await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "55000");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn portal_returns_each_row_once_across_row_limits() {
    let cluster = SqlCluster::start(1, 1).await;
    let mut client = cluster.connect_client(0).await;
    let transaction = client.transaction().await.unwrap();
    let sql = "SELECT n::bigint FROM generate_series(1, 20000) AS n ORDER BY 1";
    let portal = transaction.bind(sql, &[]).await.unwrap();
    let mut values = Vec::new();
    for expected_count in [7000, 7000, 6000, 0] {
        let rows = transaction.query_portal(&portal, 7000).await.unwrap();
        assert_eq!(rows.len(), expected_count);
        values.extend(rows.iter().map(|row| row.get::<_, i64>(0)));
    }
    assert!(values.into_iter().eq(1..=20000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn timeout_and_cancel_request_end_a_query() {
    let cluster = SqlCluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    let sql = format!("SET LOCAL statement_timeout = 50; {ENDLESS_QUERY}");
    check_sql(&client, &sql, "error 57014 canceling statement due to statement timeout").await;
    let cancel_token = client.cancel_token();
    let send_cancel_requests = async {
        loop {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            cancel_token.cancel_query(NoTls).await.unwrap();
        }
    };
    tokio::select! {
        result = run_sql(&client, ENDLESS_QUERY) => {
            assert_eq!(result, "error 57014 canceling statement due to user request");
        }
        () = send_cancel_requests => {}
    }
    wait_for_result(&client, "SELECT 1", "[1]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disconnect_frees_the_memory_of_a_running_query() {
    let cluster = SqlCluster::start(1, 1).await;
    let (client, connection) = cluster.build_config(0).connect(NoTls).await.unwrap();
    let connection = tokio::spawn(connection);
    // The cross join holds its inputs in the memory pool while it runs.
    let sql = "SELECT max(a % 7 + b % 7) FROM generate_series(1, 100000) a, generate_series(1, 100000) b, generate_series(1, 100000) c";
    let query = tokio::spawn(async move { client.batch_execute(sql).await });
    let pool = cluster.engines[0].get_executor().get_memory_pool();
    wait_until(|| pool.reserved() > 0).await;
    connection.abort();
    assert!(query.await.unwrap().is_err());
    wait_until(|| pool.reserved() == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rollback_to_a_savepoint_closes_only_later_portals() {
    let cluster = SqlCluster::start(1, 1).await;
    let mut client = cluster.connect_client(0).await;
    check_sql(&client, "CREATE TABLE t (n int)", "0").await;
    for (before, after, is_open) in [
        ("SAVEPOINT a", "ROLLBACK TO a", false),
        ("SAVEPOINT a; SAVEPOINT b", "RELEASE b; ROLLBACK TO a", false),
        ("SAVEPOINT a", "SAVEPOINT b; ROLLBACK TO b", true),
        ("SAVEPOINT a", "RELEASE a; SAVEPOINT b; ROLLBACK TO b", true),
    ] {
        let transaction = client.transaction().await.unwrap();
        transaction
            .batch_execute(&format!("{before}; INSERT INTO t VALUES (1), (2)"))
            .await
            .unwrap();
        let portal = transaction.bind("SELECT n FROM t ORDER BY n", &[]).await.unwrap();
        transaction.query_portal(&portal, 1).await.unwrap();
        transaction.batch_execute(after).await.unwrap();
        let rows = transaction.query_portal(&portal, 1).await;
        let actual = rows
            .map(|rows| rows[0].get::<_, i32>(0))
            .map_err(|error| format_error(&error)[..11].to_owned());
        assert_eq!(actual, if is_open { Ok(2) } else { Err("error 34000".to_owned()) }, "{after}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_timeout_ends_only_a_connection_in_a_transaction() {
    let cluster = SqlCluster::start(1, 1).await;
    let (client, connection) = cluster.build_config(0).connect(NoTls).await.unwrap();
    let connection = tokio::spawn(connection);
    check_sql(&client, "CREATE TABLE t (n int); SET idle_in_transaction_session_timeout = 10", "0")
        .await;
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    check_sql(&client, "BEGIN; INSERT INTO t VALUES (1)", "1").await;
    assert!(format_error(&connection.await.unwrap().unwrap_err()).starts_with("error 25P03"));
    check_sql(&cluster.connect_client(0).await, "SELECT count(*) FROM t", "[0]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn header_of_a_binary_array_is_checked() {
    let cluster = SqlCluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    for (element_type, element_count, lower_bound, expected) in [
        (Type::INT4, 1, 1, "7"),
        (Type::FLOAT4, 1, 1, "error 42804"),
        (Type::INT4, 2, 1, "error 22P03"),
        (Type::INT4, 1, 0, "error 0A000 an array with the lower bound 0"),
    ] {
        let fields = [1, 0, element_type.oid(), element_count, lower_bound, 4, 7];
        let array = RawValue::Binary(fields.map(u32::to_be_bytes).concat());
        let result = client.query_one("SELECT ($1::int[])[1]::text", &[&array]).await;
        let actual = result.map_or_else(|error| format_error(&error), |row| row.get(0));
        assert!(actual.starts_with(expected), "{fields:?}: {actual}");
    }
}
