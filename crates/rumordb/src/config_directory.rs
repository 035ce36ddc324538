//! Writes and updates a cluster's configuration files and keys.
//!
//! Each node gets a self-contained directory. The authority's private key is beside these
//! directories and in none of them, because no node needs it.

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use rumordb_network::ClusterKeys;
use serde_json::json;

use crate::config::{self, CONFIG_VERSION, Member, NodeConfig};

pub const AUTHORITY_KEY_FILE: &str = "authority.key";
const PASSWORD_LENGTH: usize = 24;

/// Returns the entry of `member` in `cluster.json`.
pub fn describe_member(member: &Member, password: &str) -> serde_json::Value {
    json!({
        "name": member.name,
        "region": member.region,
        "dsn": member.format_dsn(password),
        "http_address": member.format_address(member.http_port),
    })
}

pub fn write_manifest(output_directory: &Path, nodes: Vec<serde_json::Value>) -> Result<()> {
    let text = format!("{:#}\n", json!({"nodes": nodes}));
    write_private_file(&output_directory.join(config::MANIFEST_FILE), &text)
}

/// Creates `output_directory` with the files of all `members`, and returns the SQL password.
/// `complete_config` sets the data directory and the other settings of each node.
pub fn write_cluster_files(
    output_directory: &Path,
    members: &[Member],
    complete_config: impl Fn(&mut NodeConfig),
) -> Result<String> {
    config::validate_members(members)?;
    let is_empty = output_directory.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(
        is_empty,
        "{} is not empty; existing keys are never replaced",
        output_directory.display()
    );
    let cluster_keys = ClusterKeys::generate()?;
    let password = generate_password();
    create_private_directory(output_directory)?;
    write_private_file(
        &output_directory.join(AUTHORITY_KEY_FILE),
        &cluster_keys.authority_private_key,
    )?;
    for member in members {
        let mut config = NodeConfig {
            version: CONFIG_VERSION,
            name: member.name.clone(),
            data_directory: PathBuf::new(),
            key_directory: ".".into(),
            listen_address: None,
            thread_count: None,
            memory_limit_mib: None,
            segment_row_count: None,
            task_row_count: None,
            region_link_mbit_per_second: None,
            mirror: None,
            suspend_after_minutes: None,
            blocked_nodes_file: None,
            nodes: members.to_vec(),
        };
        complete_config(&mut config);
        write_node_files(&output_directory.join(&member.name), &config, &cluster_keys, &password)?;
    }
    File::open(output_directory)?.sync_all()?;
    Ok(password)
}

/// Replaces the hosts and ports in the files that [`write_cluster_files`] wrote by those of
/// `members`, and issues certificates for the new hosts. The first node's files change last.
pub fn rewrite_addresses(output_directory: &Path, members: &[Member]) -> Result<()> {
    for member in members.iter().rev() {
        let files = NodeFiles::read(output_directory, &member.name)?;
        let config = NodeConfig { nodes: members.to_vec(), ..files.config.clone() };
        files.write_node(output_directory, &config)?;
    }
    Ok(())
}

/// Returns the configuration of each node in `output_directory` with its path, ordered by node id.
pub fn list_node_configs(output_directory: &Path) -> Result<Vec<(NodeConfig, PathBuf)>> {
    let mut configs = Vec::new();
    for entry in output_directory.read_dir()? {
        let path = entry?.path().join(config::CONFIG_FILE);
        if path.exists() {
            configs.push((NodeConfig::read_unresolved(&path)?, path));
        }
    }
    configs.sort_by_key(|(config, _)| config.get_own_member().id);
    Ok(configs)
}

/// Applies `update` to the configuration of each node in `output_directory`, the first node's last.
pub fn update_node_lists(output_directory: &Path, update: impl Fn(&mut NodeConfig)) -> Result<()> {
    for (mut config, path) in list_node_configs(output_directory)?.into_iter().rev() {
        update(&mut config);
        write_private_file(&path, &toml::to_string(&config)?)?;
    }
    Ok(())
}

/// The configuration of one node, and the secrets from which the files of any node are made.
pub struct NodeFiles {
    /// Its paths are as they stand in the file.
    pub config: NodeConfig,
    pub password: String,
    pub cluster_keys: ClusterKeys,
}

impl NodeFiles {
    /// Reads what [`write_cluster_files`] wrote for the node `name`.
    pub fn read(output_directory: &Path, name: &str) -> Result<Self> {
        let config_path = output_directory.join(name).join(config::CONFIG_FILE);
        let resolved_config = NodeConfig::read_file(&config_path)?;
        let keys = resolved_config.read_keys()?;
        let cluster_keys = ClusterKeys {
            authority_certificate: keys.authority_certificate,
            authority_private_key: config::read_text(&output_directory.join(AUTHORITY_KEY_FILE))?,
            cluster_secret: keys.cluster_secret,
        };
        let config = NodeConfig::read_unresolved(&config_path)?;
        Ok(Self { config, password: resolved_config.read_password()?, cluster_keys })
    }

    /// Writes the directory of the node with `config`.
    pub fn write_node(&self, output_directory: &Path, config: &NodeConfig) -> Result<()> {
        write_node_files(
            &output_directory.join(&config.name),
            config,
            &self.cluster_keys,
            &self.password,
        )
    }
}

fn write_node_files(
    directory: &Path,
    config: &NodeConfig,
    cluster_keys: &ClusterKeys,
    password: &str,
) -> Result<()> {
    let member = config.get_own_member();
    let keys = cluster_keys
        .issue_node_keys(member.id, &member.host)
        .with_context(|| format!("invalid host {:?}", member.host))?;
    create_private_directory(directory)?;
    for (name, contents) in [
        (config::AUTHORITY_CERTIFICATE_FILE, keys.authority_certificate),
        (config::CERTIFICATE_FILE, keys.certificate),
        (config::PRIVATE_KEY_FILE, keys.private_key),
        (config::CLUSTER_SECRET_FILE, hex::encode(keys.cluster_secret) + "\n"),
        (config::PASSWORD_FILE, format!("{password}\n")),
        (config::CONFIG_FILE, toml::to_string(config)?),
    ] {
        write_private_file(&directory.join(name), &contents)?;
    }
    Ok(File::open(directory)?.sync_all()?)
}

/// Returns a random password that needs no percent-encoding.
pub fn generate_password() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), PASSWORD_LENGTH)
}

pub fn create_private_directory(path: &Path) -> Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.with_context(|| format!("cannot create {}", path.display()))
}

/// Atomically replaces the file at `path` by one that only its owner can read.
pub fn write_private_file(path: &Path, contents: &str) -> Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let write_file = || {
        let mut options = File::options();
        let mut file =
            options.write(true).create(true).truncate(true).mode(0o600).open(&temporary_path)?;
        file.write_all(contents.as_bytes())?;
        file.sync_data()?;
        std::fs::rename(&temporary_path, path)?;
        File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Durably creates the empty file `path`.
pub async fn write_marker_file(path: PathBuf) -> Result<()> {
    tokio::task::spawn_blocking(move || write_private_file(&path, "")).await?
}
