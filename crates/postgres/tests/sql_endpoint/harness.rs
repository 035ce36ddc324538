//! A cluster with a SQL endpoint on each node, and the rendering of results as text.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use itertools::Itertools;
use rumordb_execution::ExecutorOptions;
use rumordb_postgres::{PostgresConfig, PostgresServer, TlsIdentity};
use rumordb_query::QueryEngine;
use rumordb_replication::testing::TestCluster;
use tokio::sync::mpsc;
use tokio_postgres::{AsyncMessage, Client, Config, NoTls, SimpleQueryMessage};

pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct SqlCluster {
    pub cluster: TestCluster,
    pub engines: Vec<Arc<QueryEngine>>,
    servers: Vec<PostgresServer>,
    pub certificate: rustls::pki_types::CertificateDer<'static>,
}

impl SqlCluster {
    pub async fn start(node_count: u16, region_count: u16) -> Self {
        Self::start_with_options(node_count, region_count, ExecutorOptions::default()).await
    }

    pub async fn start_with_options(
        node_count: u16,
        region_count: u16,
        options: ExecutorOptions,
    ) -> Self {
        Self::start_endpoints(TestCluster::start(node_count, region_count).await, options).await
    }

    pub async fn start_endpoints(cluster: TestCluster, options: ExecutorOptions) -> Self {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let config = PostgresConfig {
            store: None,
            listen_address: "127.0.0.1:0".parse().unwrap(),
            user: "rumordb".into(),
            password: "secret".into(),
            tls: Some(TlsIdentity {
                certificate_pem: identity.cert.pem(),
                private_key_pem: identity.signing_key.serialize_pem(),
            }),
            token_key: [7; 32],
            open_file_limit: usize::MAX,
            audit_directory: None,
            has_joined_new_cluster: false,
            client_addresses: Default::default(),
        };
        let (mut engines, mut servers) = (Vec::new(), Vec::new());
        for node in cluster.list_nodes() {
            let engine = QueryEngine::start(node.clone(), options.clone()).unwrap();
            engines.push(engine.clone());
            servers.push(PostgresServer::start(config.clone(), node, engine).await.unwrap());
        }
        Self { cluster, engines, servers, certificate: identity.cert.der().clone() }
    }

    pub fn build_config(&self, node: usize) -> Config {
        let port = self.servers[node].get_local_address().port();
        format!("host=127.0.0.1 port={port} user=rumordb password=secret").parse().unwrap()
    }

    pub async fn connect_client(&self, node: usize) -> Client {
        self.connect_with_notices(node).await.0
    }

    /// Returns a client and the messages of the notices that it receives.
    pub async fn connect_with_notices(
        &self,
        node: usize,
    ) -> (Client, mpsc::UnboundedReceiver<String>) {
        let (client, mut connection) = self.build_config(node).connect(NoTls).await.unwrap();
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut messages = futures::stream::poll_fn(|context| connection.poll_message(context));
            while let Some(Ok(AsyncMessage::Notice(notice))) = messages.next().await {
                let _ = sender.send(notice.message().to_owned());
            }
        });
        (client, receiver)
    }
}

/// Runs `sql` and renders its last result: `[a|b; c|d]` for rows, the count of a command tag, or
/// `error SQLSTATE message`.
pub async fn run_sql(client: &Client, sql: &str) -> String {
    let messages = match client.simple_query(sql).await {
        Ok(messages) => messages,
        Err(error) => return format_error(&error),
    };
    let (mut rows, mut result) = (None::<Vec<String>>, String::new());
    for message in messages {
        match message {
            SimpleQueryMessage::RowDescription(_) => rows = Some(Vec::new()),
            SimpleQueryMessage::Row(row) => {
                let mut values = (0..row.len()).map(|index| row.get(index).unwrap_or("NULL"));
                rows.as_mut().unwrap().push(values.join("|"));
            }
            SimpleQueryMessage::CommandComplete(count) => {
                result =
                    rows.take().map_or(count.to_string(), |rows| format!("[{}]", rows.join("; ")));
            }
            _ => {}
        }
    }
    result
}

pub fn format_error(error: &tokio_postgres::Error) -> String {
    let error = error.as_db_error().unwrap_or_else(|| panic!("not a server error: {error:?}"));
    format!("error {} {}", error.code().code(), error.message())
}

/// Checks the result of `sql`. For an error, `expected` may be a prefix.
pub async fn check_sql(client: &Client, sql: &str, expected: &str) {
    let actual = run_sql(client, sql).await;
    let is_expected =
        actual == expected || (expected.starts_with("error") && actual.starts_with(expected));
    assert!(is_expected, "{sql:.300}\n  expected: {expected}\n    actual: {actual:.300}");
}

/// Repeats `sql` until it returns `expected`.
pub async fn wait_for_result(client: &Client, sql: &str, expected: &str) {
    let deadline = tokio::time::Instant::now() + TEST_TIMEOUT;
    while run_sql(client, sql).await != expected {
        if tokio::time::Instant::now() > deadline {
            return check_sql(client, sql, expected).await;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let poll_condition = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll_condition)
        .await
        .expect("the condition did not become true");
}
