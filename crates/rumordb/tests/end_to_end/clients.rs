//! Runs each client, with its default settings, on PostgreSQL and on a cluster.
//!
//! The programs are in `tests/clients`. Each creates tables, writes and reads every type, fails a
//! statement and continues. It must succeed on both servers, and print the same.

use std::error::Error;
use std::net::TcpListener;
use std::process::Command;

use bytes::BytesMut;
use itertools::Itertools;
use tokio_postgres::config::Host;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{FromSql, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Config, NoTls};

use crate::conformance::reference::ReferenceServer;
use crate::harness::{Cluster, query_lines};

const PROGRAM_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients");
pub const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.venv/bin/python");
const JDBC_DRIVER: &str = "/usr/share/java/postgresql.jar";
const INSTALLATION_HINT: &str = "`.ci/install` installs the clients";

/// Returns a cluster and a PostgreSQL server, and the configuration of a superuser of each.
async fn start_servers() -> (Cluster, ReferenceServer, [Config; 2]) {
    let cluster = Cluster::start(3, 3).await;
    let node = cluster.get_node(0);
    let port = TcpListener::bind((&*node.address, 0)).unwrap().local_addr().unwrap().port();
    let reference = ReferenceServer::start_listening(&node.address, port).await;
    let password = format!("{:x}", rand::random::<u128>());
    let role = format!("CREATE ROLE rumordb SUPERUSER LOGIN PASSWORD '{password}'");
    for statement in [&role, "CREATE DATABASE rumordb OWNER rumordb"] {
        reference.connect_client().await.batch_execute(statement).await.unwrap();
    }
    let dsn = format!("postgresql://rumordb:{password}@{}:{port}/rumordb", node.address);
    let config = dsn.parse().unwrap();
    run_program(&config, "psql", &["-c", "ALTER SCHEMA public OWNER TO rumordb"]);
    let configs = [node.dsn.parse().unwrap(), config];
    (cluster, reference, configs)
}

/// Checks that `run_client` returns the same lines for PostgreSQL and for a cluster.
async fn compare_output(run_client: impl AsyncFn(&Config) -> String) {
    let (_cluster, _reference, [cluster_config, reference_config]) = start_servers().await;
    let expected = run_client(&reference_config).await;
    let actual = run_client(&cluster_config).await;
    assert!(!expected.is_empty());
    for lines in actual.lines().zip_longest(expected.lines()) {
        let (actual_line, expected_line) = lines.left_and_right();
        assert_eq!(actual_line, expected_line, "the cluster's output is:\n{actual}");
    }
}

fn build_client_command(config: &Config, program: &str) -> Command {
    let [Host::Tcp(host)] = config.get_hosts() else { panic!("{config:?} has no TCP host") };
    let mut command = Command::new(program);
    command
        .current_dir(PROGRAM_DIRECTORY)
        .envs([("PGHOST", host.as_str()), ("PGUSER", "rumordb"), ("PGDATABASE", "rumordb")])
        .env("PGPORT", config.get_ports()[0].to_string())
        .env("PGPASSWORD", str::from_utf8(config.get_password().unwrap()).unwrap());
    command
}

/// Returns the standard output of `program`, which must succeed.
fn run_program(config: &Config, program: &str, arguments: &[&str]) -> String {
    let output = build_client_command(config, program).args(arguments).output();
    let output = output.unwrap_or_else(|error| panic!("{program}: {error}. {INSTALLATION_HINT}"));
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{program} {arguments:?}: {errors}\n{INSTALLATION_HINT}");
    String::from_utf8(output.stdout).unwrap()
}

async fn compare_program(program: &str, arguments: &[&str]) {
    compare_output(async |config| run_program(config, program, arguments)).await;
}

#[tokio::test]
async fn psql_describes_tables_and_copies_as_with_postgresql() {
    compare_program("psql", &["-X", "--set=ON_ERROR_STOP=on", "--file=check_psql.sql"]).await;
}

#[tokio::test]
async fn psycopg_pipelines_and_copies_as_with_postgresql() {
    compare_program(PYTHON, &["check_psycopg.py"]).await;
}

#[tokio::test]
async fn asyncpg_introspects_and_exchanges_types_as_with_postgresql() {
    compare_program(PYTHON, &["check_asyncpg.py"]).await;
}

#[tokio::test]
async fn sqlalchemy_reflects_as_with_postgresql() {
    compare_program(PYTHON, &["check_sqlalchemy.py"]).await;
}

#[tokio::test]
async fn pandas_reads_and_writes_frames_as_with_postgresql() {
    compare_program(PYTHON, &["check_pandas.py"]).await;
}

#[tokio::test]
async fn dbt_builds_models_snapshots_and_docs_as_with_postgresql() {
    compare_program(PYTHON, &["check_dbt.py"]).await;
}

#[tokio::test]
async fn alembic_migrates_and_compares_as_with_postgresql() {
    compare_program(PYTHON, &["check_alembic.py"]).await;
}

fn run_psql(config: &Config, arguments: &[&str]) -> String {
    run_program(config, "psql", &[&["-XAtq", "--set=ON_ERROR_STOP=on"], arguments].concat())
}

#[tokio::test]
async fn pg_dump_copies_a_cluster_to_postgresql_and_its_rows_to_existing_tables() {
    let (cluster, _reference, [source, target]) = start_servers().await;
    run_psql(&source, &["--file=schema.sql", "--file=dumped_objects.sql"]);
    let file_option = format!("--file={}", cluster.get_directory().join("dump.sql").display());
    run_program(&source, "pg_dump", &[&file_option]);
    let sql = "TABLE samples; TABLE revenue; SELECT DISTINCT * FROM sold ORDER BY 1; \
        SELECT indexdef FROM pg_indexes WHERE schemaname IN ('public', 'shop') ORDER BY 1; \
        SELECT relowner::regrole, relacl FROM pg_class WHERE relname IN ('revenue', 'sales') ORDER BY relname; \
        SELECT nspacl, col_description('shop.items'::regclass, 2) FROM pg_namespace WHERE nspname = 'shop'";
    let expected = run_psql(&source, &["-c", sql]);
    run_psql(&target, &["-c", "CREATE ROLE reader", &file_option]);
    assert_eq!(run_psql(&target, &["-c", sql]), expected);
    run_program(&source, "pg_dump", &["--data-only", &file_option]);
    run_psql(&source, &["-c", "TRUNCATE samples, sales, shop.items", &file_option]);
    assert_eq!(run_psql(&source, &["-c", sql]), expected);
}

#[tokio::test]
async fn pg_dump_copies_postgresql_to_a_cluster_with_its_primary_keys() {
    let (cluster, _reference, [target, source]) = start_servers().await;
    run_psql(&source, &["--file=schema.sql", "--file=dumped_objects.sql"]);
    let file_option = format!("--file={}", cluster.get_directory().join("dump.sql").display());
    run_program(&source, "pg_dump", &[&file_option]);
    run_psql(&target, &["-c", "CREATE ROLE reader", &file_option]);
    let sql = "INSERT INTO shop.items VALUES (2, 'resent', 5) ON CONFLICT (id) DO NOTHING; \
        TABLE samples; TABLE revenue; SELECT DISTINCT * FROM sold ORDER BY 1; \
        SELECT indexdef FROM pg_indexes WHERE schemaname IN ('public', 'shop') ORDER BY 1; \
        SELECT relowner::regrole, relacl FROM pg_class WHERE relname IN ('revenue', 'sales') ORDER BY relname; \
        SELECT description FROM pg_description WHERE objoid = 'shop.items'::regclass";
    assert_eq!(run_psql(&target, &["-c", sql]), run_psql(&source, &["-c", sql]));
}

#[tokio::test]
async fn postgres_fdw_imports_reads_and_writes_tables() {
    let (cluster, _reference, [remote, local]) = start_servers().await;
    run_psql(&remote, &["--file=schema.sql", "--file=dumped_objects.sql"]);
    let host = format!("--set=host={}", cluster.get_node(0).address);
    let port = format!("--set=port={}", remote.get_ports()[0]);
    let password = format!("--set=password={}", remote.get_password().unwrap().escape_ascii());
    let output = run_psql(&local, &[&host, &port, &password, "--file=check_postgres_fdw.sql"]);
    assert_eq!(output, "1|125\n2|125\n3|0\n250\n937.50\n");
}

#[tokio::test]
async fn adbc_ingests_and_reads_arrow_tables_as_with_postgresql() {
    compare_program(PYTHON, &["check_adbc.py"]).await;
}

#[tokio::test]
async fn ibis_runs_expressions_and_creates_tables_as_with_postgresql() {
    compare_program(PYTHON, &["check_ibis.py"]).await;
}

#[tokio::test]
async fn pgcli_describes_and_completes_names_as_with_postgresql() {
    compare_program(PYTHON, &["check_pgcli.py"]).await;
}

#[tokio::test]
async fn node_postgres_exchanges_types_as_with_postgresql() {
    compare_program("node", &["check_node.mjs"]).await;
}

#[tokio::test]
async fn pgjdbc_reads_metadata_and_exchanges_types_as_with_postgresql() {
    compare_program("java", &["--class-path", JDBC_DRIVER, "CheckJdbc.java"]).await;
}

#[tokio::test]
async fn pgbench_runs_a_script_in_each_protocol_as_with_postgresql() {
    compare_output(async |config| {
        run_program(config, "psql", &["--file=schema.sql"]);
        for (seed, protocol) in ["simple", "extended", "prepared"].iter().enumerate() {
            let options = format!("-n -c 3 -t 5 -f pgbench.sql -M {protocol} --random-seed={seed}");
            // A negative amount violates a constraint, which ends pgbench with status 2.
            let mut failing = build_client_command(config, "pgbench");
            failing.args(options.split(' ')).arg("-Dsign=-1");
            assert_eq!(failing.output().unwrap().status.code(), Some(2));
            run_program(config, "pgbench", &options.split(' ').chain(["-Dsign=1"]).collect_vec());
        }
        run_program(config, "psql", &["-c", "SELECT * FROM samples ORDER BY id"])
    })
    .await;
}

#[tokio::test]
async fn tokio_postgres_exchanges_the_binary_forms_of_postgresql() {
    compare_output(async |config| {
        let (client, connection) = config.connect(NoTls).await.unwrap();
        tokio::spawn(connection);
        client.batch_execute(include_str!("../clients/schema.sql")).await.unwrap();
        let insert = "INSERT INTO samples VALUES (1, true, -32768, 9007199254740993, 1.5, 'NaN', \
            -123456789.12, 0.000125, 'é', 'varchar', 'ab', '\\x00ff', \
            '6f1c2a34-0000-4000-8000-000000000001', '1999-12-31', '23:59:59.999999', \
            '2026-03-04 05:06:07.89', '1969-07-20 20:17+02', '1 year -3 days 01:02:03.5')";
        client.execute(insert, &[]).await.unwrap();
        let row = client.query_one("DELETE FROM samples RETURNING *", &[]).await.unwrap();
        let values = (0..row.len()).map(|index| row.get::<_, BinaryValue>(index)).collect_vec();
        let placeholders = (1..=values.len()).map(|number| format!("${number}")).join(", ");
        let insert = format!("INSERT INTO samples VALUES ({placeholders})");
        client.execute_raw(&insert, &values).await.unwrap();
        let result = client.execute("UPDATE samples SET bigint_value = $1", &[&-1i64]).await;
        assert_eq!(result.unwrap_err().code(), Some(&SqlState::CHECK_VIOLATION));
        format!("{values:?}\n{:?}", query_lines(&client, "SELECT * FROM samples").await)
    })
    .await;
}

/// The type and the binary form of any value.
#[derive(Debug)]
struct BinaryValue(Type, Vec<u8>);

type ConversionResult<T> = Result<T, Box<dyn Error + Sync + Send>>;

impl FromSql<'_> for BinaryValue {
    fn from_sql(value_type: &Type, bytes: &[u8]) -> ConversionResult<Self> {
        Ok(Self(value_type.clone(), bytes.to_vec()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

impl ToSql for BinaryValue {
    fn to_sql(&self, parameter_type: &Type, output: &mut BytesMut) -> ConversionResult<IsNull> {
        assert_eq!(*parameter_type, self.0);
        output.extend_from_slice(&self.1);
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}
