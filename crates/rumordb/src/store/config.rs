//! The configuration file of a store node.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::config::{MIN_MEMORY_LIMIT_MIB, read_text};

pub const CONFIG_VERSION: u32 = 1;
pub const CONFIG_FILE: &str = "store.toml";
pub const CERTIFICATE_FILE: &str = "store.crt";
pub const PRIVATE_KEY_FILE: &str = "store.key";
/// The role of the tills, which exists only at the store.
pub const TILL_USER: &str = "till";

/// The contents of `store.toml`. Relative paths start at the directory of that file, which also has the
/// certificate and the key with which the store serves its tills.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    pub version: u32,
    pub store_id: i32,
    pub data_directory: PathBuf,
    /// The address and the port for the tills.
    pub listen_address: SocketAddr,
    pub till_password: String,
    pub memory_limit_mib: usize,
    /// The `host:port` of nodes of the cluster, in the order of preference.
    pub gateways: Vec<String>,
    /// The password of the role `store_<store_id>` in the cluster.
    pub gateway_password: String,
    /// The address from which connections to gateways start. By default the system chooses it.
    pub source_address: Option<IpAddr>,
}

impl StoreConfig {
    /// Reads and validates the file at `path`, and resolves `data_directory`.
    pub fn read_file(path: &Path) -> Result<Self> {
        let text = read_text(path)
            .context("expected a store.toml, which `rumordb admin add-store` writes")?;
        let mut config = Self::parse_text(&text)
            .with_context(|| format!("invalid configuration file {}", path.display()))?;
        config.data_directory =
            std::path::absolute(path)?.with_file_name("").join(config.data_directory);
        Ok(config)
    }

    fn parse_text(text: &str) -> Result<Self> {
        let config: Self = toml::from_str(text)?;
        let (version, limit) = (config.version, config.memory_limit_mib);
        ensure!(
            version == CONFIG_VERSION,
            "version is {version}, but this build of rumordb reads version {CONFIG_VERSION}"
        );
        ensure!(
            limit >= MIN_MEMORY_LIMIT_MIB,
            "memory_limit_mib is {limit}, but must be at least {MIN_MEMORY_LIMIT_MIB}"
        );
        ensure!(!config.gateways.is_empty(), "gateways is empty");
        ensure!(!config.till_password.is_empty(), "till_password is empty");
        Ok(config)
    }
}

/// Returns the name of the role of `store_id` in the cluster.
pub fn format_role_name(store_id: i32) -> String {
    format!("store_{store_id}")
}
