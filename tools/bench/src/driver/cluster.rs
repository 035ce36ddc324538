//! Connections to the nodes of a cluster.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use itertools::Itertools;
use rumordb_load::tls::create_tls_connector;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::AbortHandle;
use tokio_postgres::config::Host;
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::{Client, Config, SimpleQueryMessage};

/// The contents of `cluster.json`.
#[derive(Deserialize)]
pub struct Cluster {
    pub nodes: Vec<Node>,
}

#[derive(Default, Deserialize)]
pub struct Node {
    pub name: String,
    pub region: String,
    pub dsn: String,
    /// Present for a node on this machine, as is `data_directory`.
    pub pid: Option<u32>,
    pub data_directory: Option<PathBuf>,
    /// With the index of a client, the name of its role.
    #[serde(skip)]
    pub role_prefix: Option<String>,
}

/// The second byte of a client's loopback source address.
#[derive(Clone, Copy)]
pub enum ClientKind {
    Store = 64,
    Analyst,
    Observer,
    PriceEditor,
    ReturnsDesk,
}

/// The value of `rumordb.last_commit`.
#[derive(Clone, Serialize, Deserialize)]
pub struct CommitId {
    pub origin: String,
    pub sequence: u64,
}

/// The value of `rumordb.last_cut`: origin to highest sequence.
pub type Cut = HashMap<String, u64>;

impl CommitId {
    pub fn is_in_cut(&self, cut: &Cut) -> bool {
        cut.get(&self.origin) >= Some(&self.sequence)
    }
}

impl Cluster {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let read_cluster = || anyhow::Ok(serde_json::from_slice::<Self>(&std::fs::read(path)?)?);
        let cluster = read_cluster().with_context(|| format!("cannot read {}", path.display()))?;
        anyhow::ensure!(!cluster.nodes.is_empty(), "{} lists no nodes", path.display());
        Ok(cluster)
    }

    /// Lists the nodes of `region`, or all nodes.
    pub fn list_node_indices(&self, region: Option<&str>) -> Vec<usize> {
        let is_selected = |node: &Node| region.is_none_or(|region| node.region == region);
        self.nodes.iter().positions(is_selected).collect()
    }
}

impl Node {
    /// Opens a connection. On loopback, `kind` and `client_index` select the source address.
    pub async fn connect_client(
        &self,
        kind: ClientKind,
        client_index: u16,
    ) -> anyhow::Result<Client> {
        Ok(self.open_connection(kind, client_index).await?.0)
    }

    /// Also returns the task that owns the socket. Unless it is aborted, it outlives the client until
    /// all requests have a response.
    pub async fn open_connection(
        &self,
        kind: ClientKind,
        client_index: u16,
    ) -> anyhow::Result<(Client, AbortHandle)> {
        let mut config: Config = self.dsn.parse()?;
        if let Some(prefix) = &self.role_prefix {
            config.user(format!("{prefix}{client_index}"));
        }
        let ([Host::Tcp(host)], &[port]) = (config.get_hosts(), config.get_ports()) else {
            anyhow::bail!("the DSN of node {} must have one host and one port", self.name);
        };
        let address =
            tokio::net::lookup_host((host.as_str(), port)).await?.find(SocketAddr::is_ipv4);
        let address = address.with_context(|| format!("host {host} has no IPv4 address"))?;
        let socket = TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        if address.ip().is_loopback() {
            let [high_byte, low_byte] = client_index.to_be_bytes();
            socket.bind((Ipv4Addr::new(127, kind as u8, high_byte, low_byte), 0).into())?;
        }
        let stream = socket
            .connect(address)
            .await
            .with_context(|| format!("cannot connect to {address}"))?;
        let tls = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut create_tls_connector(), host)?;
        let (client, connection) = config.connect_raw(stream, tls).await?;
        let socket_task = tokio::spawn(connection).abort_handle();
        if matches!(kind, ClientKind::Observer) {
            // Off loopback an observer has the address of the stores, but must be another client.
            client.batch_execute("SET rumordb.session_token = ''").await?;
        }
        Ok((client, socket_task))
    }
}

/// Returns the rows of `sql` as text. NULL is the empty string.
pub async fn query_text(client: &Client, sql: &str) -> anyhow::Result<Vec<Vec<String>>> {
    let rows = client.simple_query(sql).await?.into_iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|index| row.get(index).unwrap_or_default().into()).collect())
        }
        _ => None,
    });
    Ok(rows.collect())
}

/// Returns the JSON value of the setting `name`.
pub async fn show_setting<T: DeserializeOwned>(client: &Client, name: &str) -> anyhow::Result<T> {
    let text = query_text(client, &format!("SHOW {name}")).await?.concat().concat();
    serde_json::from_str(&text).with_context(|| format!("{name} has the unexpected value {text:?}"))
}
