//! The commands that add a store to a running cluster, and remove one.

use std::fs::File;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use rand::seq::SliceRandom;
use rumordb_load::quote_literal;
use rumordb_network::ClusterKeys;
use rumordb_types::NodeId;
use serde_json::json;

use super::Location;
use super::connection::AdminConnection;
use crate::cluster::choose_store_address;
use crate::config::{MIN_MEMORY_LIMIT_MIB, SQL_USER};
use crate::config_directory::{create_private_directory, generate_password, write_private_file};
use crate::init::DEFAULT_PORTS;
use crate::store::config::{
    CERTIFICATE_FILE, CONFIG_FILE, CONFIG_VERSION, PRIVATE_KEY_FILE, StoreConfig, TILL_USER,
    format_role_name,
};

const MANIFEST_FILE: &str = "store.json";
const DATA_DIRECTORY: &str = "data";
/// Few gateways serve the stores of a region, because each reads the changes once for all its stores.
const GATEWAYS_PER_REGION: usize = 10;

#[derive(Args)]
pub struct StoreOptions {
    /// The value of current_store(). The store's role is store_N
    #[arg(long, value_name = "N", value_parser = value_parser!(i32).range(0..))]
    pub id: i32,
    /// The publication that selects its tables and rows
    #[arg(long, value_name = "NAME")]
    pub publication: String,
    /// The directory that receives store.toml, store.json and the key for the tills' TLS
    #[arg(long = "output-dir", value_name = "DIR")]
    pub output_directory: PathBuf,
    /// The address and port for the tills [default: 127.0.0.1:5433, or a free one beside a local cluster]
    #[arg(long = "listen", value_name = "ADDRESS:PORT")]
    pub listen_address: Option<SocketAddr>,
    /// The region whose gateways the store tries first [default: any]
    #[arg(long)]
    pub region: Option<String>,
}

/// Creates the store and its files, and returns the connection string of its tills.
pub async fn add_store(location: &Location, options: &StoreOptions) -> Result<String> {
    let StoreOptions { id, publication, output_directory, .. } = options;
    let config_path = output_directory.join(CONFIG_FILE);
    ensure!(!config_path.exists(), "{} exists; it is never replaced", config_path.display());
    let mut connection = AdminConnection::new(location)?;
    let is_local = location.local_directory.is_some();
    let listen_address = match options.listen_address {
        Some(address) => address,
        None if is_local => choose_store_address()?,
        None => SocketAddr::new(Ipv4Addr::LOCALHOST.into(), DEFAULT_PORTS.sql_port),
    };
    let config = StoreConfig {
        version: CONFIG_VERSION,
        store_id: *id,
        data_directory: DATA_DIRECTORY.into(),
        listen_address,
        till_password: generate_password(),
        memory_limit_mib: MIN_MEMORY_LIMIT_MIB,
        gateways: choose_gateways(&mut connection, options.region.as_deref()).await?,
        gateway_password: generate_password(),
        source_address: Some(listen_address.ip())
            .filter(|address| is_local && address.is_loopback()),
    };
    // The files come first, so that no role exists whose password is lost.
    let dsn = write_store_files(options, &config)?;
    let sql = format!(
        "CREATE ROLE {} LOGIN PASSWORD {}; CALL rumordb.add_store({id}, {})",
        format_role_name(*id),
        quote_literal(&config.gateway_password),
        quote_literal(publication),
    );
    if let Err(error) = connection.query_rows(&sql).await {
        for name in [CONFIG_FILE, MANIFEST_FILE, CERTIFICATE_FILE, PRIVATE_KEY_FILE] {
            std::fs::remove_file(output_directory.join(name))?;
        }
        return Err(error);
    }
    Ok(dsn)
}

/// Returns the first nodes of each region in a random order, those of `preferred_region` first.
async fn choose_gateways(
    connection: &mut AdminConnection,
    preferred_region: Option<&str>,
) -> Result<Vec<String>> {
    let sql = format!(
        "SELECT region, host, port FROM (SELECT *, row_number() OVER (PARTITION BY region \
         ORDER BY length(node), node) AS rank FROM system.nodes) AS nodes WHERE rank <= {GATEWAYS_PER_REGION}"
    );
    let mut nodes = connection.query_rows(&sql).await?;
    if let Some(region) = preferred_region {
        ensure!(nodes.iter().any(|node| node[0] == region), "the cluster has no region {region:?}");
    }
    nodes.shuffle(&mut rand::rng());
    nodes.sort_by_key(|node| Some(node[0].as_str()) != preferred_region);
    let format_address = |node: &Vec<String>| match node[1].contains(':') {
        true => format!("[{}]:{}", node[1], node[2]),
        false => format!("{}:{}", node[1], node[2]),
    };
    Ok(nodes.iter().map(format_address).collect())
}

fn write_store_files(options: &StoreOptions, config: &StoreConfig) -> Result<String> {
    let (directory, mut address) = (&options.output_directory, config.listen_address);
    if address.ip().is_unspecified() {
        address.set_ip(IpAddr::V4(Ipv4Addr::LOCALHOST));
    }
    create_private_directory(directory)?;
    // The key is the store's own, so a stolen store cannot pose as a node.
    let keys = ClusterKeys::generate()?.issue_node_keys(NodeId(0), &address.ip().to_string())?;
    let dsn = format!("postgresql://{TILL_USER}:{}@{address}/{SQL_USER}", config.till_password);
    let manifest = json!({
        "store_id": config.store_id,
        "address": address.ip(),
        "dsn": dsn,
        "data_directory": directory.canonicalize()?.join(DATA_DIRECTORY),
    });
    for (name, contents) in [
        (CERTIFICATE_FILE, keys.certificate),
        (PRIVATE_KEY_FILE, keys.private_key),
        (MANIFEST_FILE, format!("{manifest:#}\n")),
        (CONFIG_FILE, toml::to_string(config)?),
    ] {
        write_private_file(&directory.join(name), &contents)?;
    }
    File::open(directory)?.sync_all()?;
    Ok(dsn)
}
