//! The configuration file of a node, and the key files beside it.

use std::collections::HashSet;
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rumordb_network::NodeKeys;
use rumordb_replication::{LayoutState, MemberAddress, MemberRole, MirrorPlacement};
use rumordb_types::layout::MAX_NODE_COUNT;
use rumordb_types::{Layout, NodeDescriptor, NodeId};
use serde::{Deserialize, Serialize};

use crate::peer_addresses::resolve_peer_address;

pub const CONFIG_VERSION: u32 = 1;
pub const MIN_MEMORY_LIMIT_MIB: usize = 128;

/// The name of the SQL role and of the database.
pub const SQL_USER: &str = "rumordb";

pub const CONFIG_FILE: &str = "node.toml";
pub const MANIFEST_FILE: &str = "cluster.json";
pub const AUTHORITY_CERTIFICATE_FILE: &str = "authority.crt";
pub const CERTIFICATE_FILE: &str = "node.crt";
pub const PRIVATE_KEY_FILE: &str = "node.key";
pub const CLUSTER_SECRET_FILE: &str = "cluster.secret";
pub const PASSWORD_FILE: &str = "password";

/// The contents of `node.toml`. Relative paths start at the directory of that file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub version: u32,
    /// The entry of `nodes` that describes this node.
    pub name: String,
    pub data_directory: PathBuf,
    /// The directory of the certificates, keys and password.
    pub key_directory: PathBuf,
    /// The address to listen on, if it is not that of the node's `host`, as behind NAT.
    pub listen_address: Option<IpAddr>,
    /// The number of query threads. The default is the number of cores.
    pub thread_count: Option<NonZeroUsize>,
    /// The memory for queries and caches. The default is half of the machine's.
    pub memory_limit_mib: Option<usize>,
    /// The capacity of the link between two regions, in each direction. The default is 1,000.
    pub region_link_mbit_per_second: Option<NonZeroUsize>,
    /// Where a commit must have a copy before it is acknowledged. The default is `"remote"`. With `"near"`
    /// a commit saves a round trip between regions, but a destroyed region loses its last commits. Use it
    /// if they can be sent again (`journal/design/remote-mirror.md`).
    pub mirror: Option<MirrorPlacement>,
    /// The time for which a node must be down before its replicas are rebuilt elsewhere. The default is 15.
    pub suspend_after_minutes: Option<f64>,
    /// The rows of a full segment. Tests lower it, so that small tables have many segments.
    pub segment_row_count: Option<NonZeroUsize>,
    /// The rows that justify one more thread or task in a stage. Tests lower it, so that small
    /// tables get the plans of large ones.
    pub task_row_count: Option<NonZeroUsize>,
    /// A file with the names of the nodes whose traffic is dropped, for `cluster partition`.
    /// The node reads it at start and on SIGUSR1.
    pub blocked_nodes_file: Option<PathBuf>,
    /// The first nodes of the cluster, which are the same in every node's file, and later ones.
    /// A node learns of the others from its peers.
    pub nodes: Vec<Member>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: NodeId,
    pub name: String,
    pub region: String,
    /// A DNS name or IP address.
    pub host: String,
    /// The TCP and UDP port for other nodes.
    pub peer_port: u16,
    /// The TCP port for SQL clients.
    pub sql_port: u16,
    /// The TCP port of `/metrics` and `/ready`.
    pub http_port: u16,
    /// Whether the node was added to a running cluster.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_added: bool,
    /// Whether the cluster has removed the node. The entry stays, so that its id is not used again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_removed: bool,
}

impl NodeConfig {
    /// Reads and validates the file at `path`, and resolves its relative paths.
    pub fn read_file(path: &Path) -> Result<Self> {
        let mut config = Self::read_unresolved(path)?;
        let base_directory = std::path::absolute(path)?.with_file_name("");
        let paths = [&mut config.data_directory, &mut config.key_directory];
        for path in paths.into_iter().chain(&mut config.blocked_nodes_file) {
            *path = base_directory.join(&path);
        }
        Ok(config)
    }

    /// Reads and validates the file at `path`.
    pub fn read_unresolved(path: &Path) -> Result<Self> {
        let text = read_text(path).context("expected a node.toml, which `rumordb init` writes")?;
        Self::parse_text(&text)
            .with_context(|| format!("invalid configuration file {}", path.display()))
    }

    pub fn get_own_member(&self) -> &Member {
        self.find_member(&self.name).expect("a validated configuration lists its own node")
    }

    pub fn find_member(&self, name: &str) -> Option<&Member> {
        self.nodes.iter().find(|member| member.name == name)
    }

    /// Returns the layout with which the cluster was created.
    pub fn build_first_layout(&self) -> Layout {
        let first_nodes = self.nodes.iter().filter(|member| !member.is_added);
        Layout::build_initial(first_nodes.map(Member::build_descriptor).collect())
    }

    /// Returns what a node with an empty disk knows about the layout, until it reaches a peer.
    pub fn build_layout_state(&self) -> LayoutState {
        let mut state = LayoutState::new(self.build_first_layout().into());
        for member in &self.nodes {
            let role = if member.is_removed { MemberRole::Removed } else { MemberRole::Active };
            let (descriptor, address) =
                (member.build_descriptor(), member.is_added.then(|| member.build_address()));
            state
                .members
                .insert(member.id, rumordb_replication::Member { role, descriptor, address });
        }
        state
    }

    pub fn mark_as_removed(&mut self, names: &[String]) {
        self.nodes.iter_mut().for_each(|member| member.is_removed |= names.contains(&member.name));
    }

    pub fn read_keys(&self) -> Result<NodeKeys> {
        let read_key_file = |name| {
            read_text(&self.key_directory.join(name)).context(
            "set key_directory to the directory that `rumordb init` wrote for this node, and make \
                 this user its owner")
        };
        let mut cluster_secret = [0; 32];
        hex::decode_to_slice(read_key_file(CLUSTER_SECRET_FILE)?.trim(), &mut cluster_secret)
            .with_context(|| format!("{CLUSTER_SECRET_FILE} must hold 64 hexadecimal digits"))?;
        Ok(NodeKeys {
            authority_certificate: read_key_file(AUTHORITY_CERTIFICATE_FILE)?,
            certificate: read_key_file(CERTIFICATE_FILE)?,
            private_key: read_key_file(PRIVATE_KEY_FILE)?,
            cluster_secret,
        })
    }

    pub fn read_password(&self) -> Result<String> {
        let path = self.key_directory.join(PASSWORD_FILE);
        let password = read_text(&path)?.trim_end_matches(['\r', '\n']).to_owned();
        ensure!(!password.is_empty(), "the password in {} is empty", path.display());
        Ok(password)
    }

    fn parse_text(text: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct VersionField {
            version: u32,
        }
        if let Err(error) = text.parse::<toml::Table>() {
            bail!("{error}Write each setting once, as `name = value`, with text in double quotes");
        }
        let VersionField { version } = toml::from_str(text)?;
        ensure!(
            version == CONFIG_VERSION,
            "version is {version}, but this build of rumordb reads version {CONFIG_VERSION}"
        );
        let config: Self = toml::from_str(text)?;
        validate_members(&config.nodes)?;
        let name = &config.name;
        ensure!(
            config.find_member(name).is_some(),
            "name is {name:?}, but no [[nodes]] entry has that name; set it to the name of this \
             machine's entry"
        );
        if let Some(limit) = config.memory_limit_mib {
            ensure!(
                limit >= MIN_MEMORY_LIMIT_MIB,
                "memory_limit_mib is {limit}, but must be at least {MIN_MEMORY_LIMIT_MIB}"
            );
        }
        if let Some(minutes) = config.suspend_after_minutes {
            ensure!(minutes > 0.0, "suspend_after_minutes is {minutes}, but must be above 0");
        }
        Ok(config)
    }
}

impl Member {
    pub fn build_address(&self) -> MemberAddress {
        MemberAddress {
            host: self.host.clone(),
            peer_port: self.peer_port,
            sql_port: self.sql_port,
        }
    }

    fn build_descriptor(&self) -> NodeDescriptor {
        NodeDescriptor { id: self.id, name: self.name.clone(), region: self.region.clone() }
    }

    pub fn resolve_peer_address(&self) -> Result<SocketAddr> {
        resolve_peer_address(&self.build_address())
            .with_context(|| format!("cannot resolve host {:?} of node {}", self.host, self.name))
    }

    /// Returns the connection string. `password` must not need percent-encoding.
    pub fn format_dsn(&self, password: &str) -> String {
        format!(
            "postgresql://{SQL_USER}:{password}@{}/{SQL_USER}",
            self.format_address(self.sql_port)
        )
    }

    /// Returns the host and `port` as they stand in a URL.
    pub fn format_address(&self, port: u16) -> String {
        let host = &self.host;
        if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
    }
}

/// Checks that no two nodes share an id, a name or a port of one host.
pub fn validate_members(members: &[Member]) -> Result<()> {
    let (mut ids, mut names, mut endpoints) = (HashSet::new(), HashSet::new(), HashSet::new());
    let first_count = members.iter().filter(|member| !member.is_added).count();
    ensure!(
        (1..=MAX_NODE_COUNT).contains(&first_count),
        "a cluster starts with 1 to {MAX_NODE_COUNT} nodes, not {first_count}"
    );
    for Member { id, name, region, host, peer_port, sql_port, http_port, is_removed, .. } in members
    {
        ensure!(ids.insert(id), "two nodes have the id {id}; give each [[nodes]] entry its own id");
        ensure!(names.insert(name), "two nodes have the name {name:?}; give each its own name");
        ensure!(!region.is_empty() && !host.is_empty(), "node {name} has an empty region or host");
        for (setting, &port) in
            [("peer_port", peer_port), ("sql_port", sql_port), ("http_port", http_port)]
        {
            if port == 0 || !(*is_removed || endpoints.insert((host, port))) {
                bail!(
                    "node {name} cannot use port {port} of host {host}: it is 0 or is used twice; \
                     set its {setting} to another port"
                );
            }
        }
    }
    Ok(())
}

/// Returns the context of a failure to bind `address`, whose port is that of `setting`.
pub fn describe_bind_failure(address: SocketAddr, setting: &str) -> String {
    format!(
        "cannot listen on {address}; stop the process that uses it, or change {setting}, host or \
         listen_address in {CONFIG_FILE}"
    )
}

pub fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALID_TEXT: &str = r#"
        version = 1
        name = "a"
        data_directory = "data"
        key_directory = "."
        thread_count = 2
        memory_limit_mib = 512
        nodes = [
            { id = 0, name = "a", region = "r", host = "127.0.0.1", peer_port = 1, sql_port = 2, http_port = 5 },
            { id = 1, name = "b", region = "r", host = "127.0.0.1", peer_port = 3, sql_port = 4, http_port = 6 },
        ]"#;

    #[test]
    fn error_names_the_invalid_setting() {
        assert_eq!(NodeConfig::parse_text(VALID_TEXT).unwrap().get_own_member().id, NodeId(0));
        for (valid, invalid, expected) in [
            ("version = 1", "version = 2\nnew_setting = 1", "version is 2"),
            ("thread_count", "threads", "unknown field `threads`"),
            ("thread_count = 2", "thread_count = 0", "thread_count = 0"),
            ("thread_count = 2", "mirror = \"far\"", "expected `remote` or `near`"),
            ("thread_count = 2", "suspend_after_minutes = 0", "suspend_after_minutes is 0"),
            ("= 512", "= 1", "memory_limit_mib is 1"),
            ("name = \"a\"\n", "name = \"c\"\n", "no [[nodes]] entry"),
            ("id = 1", "id = 0", "two nodes have the id 0"),
            ("peer_port = 3", "peer_port = 2", "node b cannot use port 2"),
            ("key_directory = \".\"", "", "missing field `key_directory`"),
        ] {
            let error = NodeConfig::parse_text(&VALID_TEXT.replace(valid, invalid)).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
