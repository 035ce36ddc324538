//! The process of one store, and its random schedule of faults.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;
use tokio::process::{Child, Command};
use tokio_postgres::config::Host;
use tokio_util::sync::CancellationToken;

use super::clients::{open_till_connection, wait_unless_stopped};
use crate::cluster::{Cluster, run_command};
use crate::history::{StoreFault, StoreFaultKind};
use crate::load::Load;
use crate::nodes::Node;
use crate::observer::retry_until_success;
use crate::schema::parse_cell;
use crate::{NetworkNamespace, RunOptions, disk};

/// The members of `store.json`.
#[derive(Deserialize)]
struct Manifest {
    address: Ipv4Addr,
    dsn: String,
    data_directory: PathBuf,
}

/// Dropping it kills the process.
pub struct StoreProcess<'a> {
    pub index: u32,
    /// Where the tills connect.
    pub endpoint: Arc<Node>,
    load: &'a Load<'a>,
    options: &'a RunOptions,
    directory: PathBuf,
    manifest: Manifest,
    /// The nodes in `store.toml`.
    gateways: Vec<usize>,
    process: Option<Child>,
    random: StdRng,
}

impl<'a> StoreProcess<'a> {
    /// Adds the store `index` to `cluster`. It does not start it.
    pub async fn create(
        load: &'a Load<'a>,
        options: &'a RunOptions,
        cluster: &Cluster,
        index: u32,
    ) -> Result<Self> {
        let name = format!("store{index}");
        let directory = options.load.output_directory.join(&name);
        let mut command = Command::new(&options.binary);
        command.args(["admin", "add-store", "--publication=tills", "--id", &index.to_string()]);
        command.arg("--output-dir").arg(&directory).arg("--data-dir").arg(cluster.get_directory());
        run_command(&mut command).await?;
        let manifest: Manifest = serde_json::from_slice(&fs::read(directory.join("store.json"))?)?;
        Ok(Self {
            index,
            endpoint: Node { name, region: String::new(), dsn: manifest.dsn.clone() }.into(),
            load,
            options,
            directory,
            manifest,
            gateways: Vec::new(),
            process: None,
            random: StdRng::seed_from_u64(!options.load.seed.rotate_left(32) ^ u64::from(index)),
        })
    }

    /// Starts the process with the active nodes in a random order, and waits until it serves tills.
    pub async fn start_process(&mut self) -> Result<()> {
        self.gateways = self.load.nodes.list_active_nodes();
        self.gateways.shuffle(&mut self.random);
        let config_path = self.directory.join("store.toml");
        let mut config: toml::Table = fs::read_to_string(&config_path)?.parse()?;
        let addresses = self.gateways.iter().map(|&node| self.get_node_address(node));
        let addresses = addresses.map_ok(|(host, port)| format!("{host}:{port}"));
        config["gateways"] = addresses.collect::<Result<Vec<_>>>()?.into();
        fs::write(&config_path, config.to_string())?;
        let log = File::options().create(true).append(true).open(self.get_log_path())?;
        let mut command = Command::new(&self.options.binary);
        command.args(["store", "--config"]).arg(config_path);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        self.process = Some(command.spawn()?);
        let connect = async || open_till_connection(&self.endpoint).await.map(drop);
        let result = retry_until_success(self.load.limits.convergence_time, connect).await;
        result.with_context(|| format!("see {}", self.get_log_path().display()))
    }

    /// Injects each kind of fault in turn, in random order, until `stop` is cancelled and each has occurred.
    pub async fn inject_faults(
        &mut self,
        namespace: Option<&NetworkNamespace>,
        stop: &CancellationToken,
    ) -> Result<()> {
        use StoreFaultKind::*;
        let old_disk = OldDisk { copy_time: 0, sample_time: 0, pending_count: 0 };
        let mut kinds = vec![Kill, old_disk, DamagedCut];
        kinds.extend(namespace.map(|_| [Offline, Failover, LostReceipts]).into_iter().flatten());
        while !stop.is_cancelled() {
            kinds.shuffle(&mut self.random);
            for &kind in &kinds {
                self.sleep_randomly(1.0, stop).await;
                match (kind, namespace) {
                    (OldDisk { .. }, _) => self.restore_old_disk(namespace, stop).await?,
                    (Offline | Failover | LostReceipts, Some(namespace)) => {
                        self.inject_link_fault(kind, namespace, stop).await?
                    }
                    _ => self.inject_process_fault(kind, stop).await?,
                }
            }
        }
        // An operator updates the list of a store whose gateways have all been removed.
        let members = self.load.nodes.list_members();
        if !self.gateways.iter().any(|node| members.contains(node)) {
            self.inject_process_fault(Kill, stop).await?;
        }
        Ok(())
    }

    /// Returns the number of acknowledged transactions that are not known to be replicated.
    pub async fn fetch_pending_count(&self) -> Result<u64> {
        let connection = open_till_connection(&self.endpoint).await?;
        let rows = connection.query_rows("SELECT pending_count FROM system.outbox").await?;
        rows.first().and_then(|row| parse_cell(row, 0)).context("system.outbox has no row")
    }

    /// Kills the process, and records it if it has ended by itself.
    pub async fn kill_process(&mut self) -> Result<()> {
        let mut process = self.process.take().context("the store is not running")?;
        let Some(status) = process.try_wait()? else { return Ok(process.kill().await?) };
        let log = fs::read_to_string(self.get_log_path())?;
        let status = format!("{status}: {}", log.lines().last().unwrap_or_default());
        let time = self.load.recorder.get_time();
        self.load.recorder.lock_history().stores.exits.push((time, self.index, status));
        Ok(())
    }

    async fn inject_process_fault(
        &mut self,
        kind: StoreFaultKind,
        stop: &CancellationToken,
    ) -> Result<()> {
        let start_time = self.load.recorder.get_time();
        self.kill_process().await?;
        match kind {
            StoreFaultKind::OldDisk { .. } => {
                disk::copy_directory(&self.get_copy_path(), &self.manifest.data_directory)?
            }
            StoreFaultKind::DamagedCut => {
                fs::write(self.manifest.data_directory.join("outbox/released_cut"), "damaged")?
            }
            _ => {}
        }
        self.sleep_randomly(0.2, stop).await;
        self.start_process().await?;
        self.record_fault(kind, start_time);
        Ok(())
    }

    /// The copy has a backlog if the link can be cut, which the restored store sends a second time.
    async fn restore_old_disk(
        &mut self,
        namespace: Option<&NetworkNamespace>,
        stop: &CancellationToken,
    ) -> Result<()> {
        if let Some(namespace) = namespace {
            self.inject_link_fault(StoreFaultKind::Offline, namespace, stop).await?;
        }
        let start_time = self.load.recorder.get_time();
        self.kill_process().await?;
        disk::copy_directory(&self.manifest.data_directory, &self.get_copy_path())?;
        let copy_time = self.load.recorder.get_time();
        self.start_process().await?;
        self.record_fault(StoreFaultKind::Kill, start_time);
        self.sleep_randomly(1.5, stop).await;
        let (sample_time, pending_count) =
            (self.load.recorder.get_time(), self.fetch_pending_count().await?);
        let kind = StoreFaultKind::OldDisk { copy_time, sample_time, pending_count };
        self.inject_process_fault(kind, stop).await
    }

    /// The store may be killed meanwhile.
    async fn inject_link_fault(
        &mut self,
        kind: StoreFaultKind,
        namespace: &NetworkNamespace,
        stop: &CancellationToken,
    ) -> Result<()> {
        let (start_time, mut nodes) = (self.load.recorder.get_time(), self.gateways.clone());
        if kind == StoreFaultKind::Failover {
            nodes.truncate(self.random.random_range(1..nodes.len().min(3)));
        }
        let hosts = nodes.into_iter().map(|node| self.get_node_address(node));
        let hosts = hosts.map_ok(|(host, _)| host).collect::<Result<Vec<_>>>()?.join(", ");
        let address = self.manifest.address.to_string();
        let directions = [(&*hosts, &*address), (&*address, &*hosts)];
        let direction_count = if kind == StoreFaultKind::LostReceipts { 1 } else { 2 };
        namespace.drop_packets(&self.endpoint.name, &directions[..direction_count]).await?;
        self.sleep_randomly(2.0, stop).await;
        if self.random.random_bool(0.3) {
            self.inject_process_fault(StoreFaultKind::Kill, stop).await?;
        }
        self.sleep_randomly(1.0, stop).await;
        namespace.remove_rules(&self.endpoint.name).await?;
        self.record_fault(kind, start_time);
        Ok(())
    }

    /// Sleeps for up to `scale` times the longest phase of a fault, or until `stop` is cancelled.
    async fn sleep_randomly(&mut self, scale: f64, stop: &CancellationToken) {
        let seconds = self.options.phase_seconds as f64 * scale * self.random.random::<f64>();
        wait_unless_stopped(Duration::from_secs_f64(seconds), stop).await;
    }

    fn record_fault(&self, kind: StoreFaultKind, start_time: u64) {
        let (store, end_time) = (self.index, self.load.recorder.get_time());
        println!("{start_time:>7} to {end_time:>7} ms: store {store}: {kind:?}");
        let fault = StoreFault { store, kind, start_time, end_time };
        self.load.recorder.lock_history().stores.faults.push(fault);
    }

    fn get_node_address(&self, node: usize) -> Result<(String, u16)> {
        let config: tokio_postgres::Config = self.load.nodes.get_node(node).dsn.parse()?;
        match (config.get_hosts(), config.get_ports()) {
            ([Host::Tcp(host)], &[port]) => Ok((host.clone(), port)),
            _ => anyhow::bail!("the connection string of node {node} needs one host and one port"),
        }
    }

    fn get_log_path(&self) -> PathBuf {
        self.directory.join("store.log")
    }

    fn get_copy_path(&self) -> PathBuf {
        self.directory.join("old_copy")
    }
}
