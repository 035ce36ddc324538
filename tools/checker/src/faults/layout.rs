//! Layout changes. One runs at a time, while the other faults continue.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use super::FaultInjector;
use crate::client::Recorder;
use crate::history::{
    Fault, FaultKind, LayoutAction, LayoutChange, REPLICA_COUNT, ReplicaSample, StoredReplica,
};
use crate::network::{heal_network, partition_network};
use crate::nodes::{NodeList, Role};
use crate::observer::{
    check_answers_are_empty, check_nodes_are_up, fetch_partitions, open_connection,
};
use crate::schema::parse_cell;
use crate::{RunOptions, disk};

/// A change advances only while all nodes are reachable, so the faults wait for one of this age.
const MAX_OVERLAP_MILLISECONDS: u64 = 60_000;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(10);

const UNFINISHED_CHANGES_SQL: &str = "SELECT node, role, phase, is_awaited, copied_percent \
    FROM system.layout WHERE phase <> 'stable' OR role IN ('joining', 'draining')";

/// The changes that have not started: the earliest time, the action and the number of nodes.
pub struct LayoutPlan(VecDeque<(u64, LayoutAction, usize)>);

impl LayoutPlan {
    /// Spreads the changes that lead to each of `options.resize` over the duration of the load.
    pub fn new(options: &RunOptions) -> Self {
        use LayoutAction::*;
        let sizes = [&options.node_count].into_iter().chain(&options.resize);
        let list_steps = |(from, to): (usize, usize)| match from.abs_diff(to) {
            0 => Vec::new(),
            count if from < to => vec![(Add, count / 3), (Add, count - count / 3)],
            count => vec![(Drain, count / 2), (RemoveDead, 1), (Drain, count - count / 2 - 1)],
        };
        let steps = sizes.map(|&size| usize::from(size)).tuple_windows().flat_map(list_steps);
        let steps = steps.filter(|&(_, count)| count > 0).collect_vec();
        let interval = 1000 * options.load.duration_seconds / (steps.len() as u64 + 1);
        let add_time = |((action, count), number)| (number * interval, action, count);
        Self(steps.into_iter().zip(1..).map(add_time).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// These functions return whether the cluster has recovered in time.
impl FaultInjector<'_> {
    /// Finishes the running change if it is complete or old, and starts the next one if it is due.
    pub(super) async fn advance_layout(&mut self) -> Result<bool> {
        let time = self.recorder.get_time();
        if let Some(change) = get_running_change(self.recorder) {
            let is_due = time > change.start_time + MAX_OVERLAP_MILLISECONDS
                || self.check_layout_is_stable(&change).await.is_ok();
            return Ok(!is_due || self.finish_layout_change().await?);
        }
        match self.layout_plan.0.pop_front_if(|(start_time, ..)| *start_time <= time) {
            Some((_, action, count)) => self.start_layout_change(action, count).await,
            None => Ok(true),
        }
    }

    /// Adds or removes a node, so that the cluster stays within one node of its first size.
    pub(super) async fn start_random_layout_change(&mut self) -> Result<bool> {
        if get_running_change(self.recorder).is_some() || !self.options.resize.is_empty() {
            return Ok(true);
        }
        let (size, first_size) =
            (self.cluster.nodes.list_members().len(), usize::from(self.options.node_count));
        let (prefers_growth, is_dead) = self.random.random();
        let action = match size {
            _ if size < first_size => LayoutAction::Add,
            _ if size == first_size && (prefers_growth || size == REPLICA_COUNT) => {
                LayoutAction::Add
            }
            _ if is_dead => LayoutAction::RemoveDead,
            _ => LayoutAction::Drain,
        };
        self.start_layout_change(action, 1).await
    }

    /// Cuts a node off until the others have rebuilt its replicas. Its return continues during later faults.
    pub(super) async fn suspend_and_resume_node(&mut self) -> Result<bool> {
        if !(self.finish_layout_change().await?
            && self.wait_for_recovery().await
            && self
                .wait_until(async || record_sample(&self.cluster.nodes, self.recorder).await)
                .await)
        {
            return Ok(false);
        }
        let members = self.cluster.nodes.list_members();
        if members.len() <= REPLICA_COUNT {
            return Ok(true);
        }
        let [node, coordinator] = members.sample_array(&mut self.random).context("no two nodes")?;
        let fault = Fault::new(FaultKind::Partition, vec![node], self.recorder.get_time());
        self.record_layout_change(LayoutAction::Suspend, vec![node], fault.start_time);
        partition_network(self.cluster, self.namespace, &fault).await?;
        let sql = format!("CALL rumordb.suspend_node('{}')", self.cluster.get_name(node));
        let coordinator = self.cluster.nodes.get_node(coordinator);
        let suspend =
            async || Ok(open_connection(&coordinator).await?.query_rows(&sql).await.map(drop)?);
        let is_rebuilt = self.wait_until(suspend).await && self.finish_layout_change().await?;
        if is_rebuilt {
            self.sleep_randomly(1.0).await;
            self.record_layout_change(LayoutAction::Resume, vec![node], self.recorder.get_time());
        }
        heal_network(self.cluster, self.namespace).await?;
        self.end_fault(Fault { detail: "suspended".into(), ..fault });
        Ok(is_rebuilt)
    }

    pub(super) fn is_removing_dead_node(&self) -> bool {
        get_running_change(self.recorder)
            .is_some_and(|change| change.action == LayoutAction::RemoveDead)
    }

    /// Waits for the end of the running change, and destroys the disks of drained nodes.
    pub(super) async fn finish_layout_change(&mut self) -> Result<bool> {
        let Some(change) = get_running_change(self.recorder) else { return Ok(true) };
        if !self.wait_until(async || self.check_layout_is_stable(&change).await).await {
            return Ok(false);
        }
        let LayoutChange { action, nodes, start_time, .. } = change;
        match action {
            LayoutAction::Add | LayoutAction::Resume => {
                self.cluster.nodes.set_role(&nodes, Role::Active)
            }
            LayoutAction::Suspend => {}
            LayoutAction::Drain => {
                let kill_time = self.recorder.get_time();
                self.destroy_nodes(&nodes).await?;
                self.record_fault(FaultKind::Kill, nodes.clone(), kill_time, "drained".into());
            }
            LayoutAction::RemoveDead => {
                self.record_fault(FaultKind::Kill, nodes.clone(), start_time, "dead".into());
            }
        }
        let record_partitions = async || {
            if matches!(action, LayoutAction::Drain | LayoutAction::RemoveDead) {
                self.cluster.run_rumordb(&self.format_removal(action, &nodes)).await?;
            }
            if action != LayoutAction::Suspend {
                check_nodes_are_up(&self.cluster.nodes).await?;
            }
            record_sample(&self.cluster.nodes, self.recorder).await?;
            let partitions = fetch_partitions(&self.cluster.nodes).await?;
            self.recorder.lock_history().partitions = partitions;
            Ok(())
        };
        let has_recovered = self.wait_until(record_partitions).await;
        let end_time = self.recorder.get_time();
        println!("{start_time:>7} to {end_time:>7} ms: layout change {action:?} {nodes:?}");
        let mut history = self.recorder.lock_history();
        history.layout_changes.last_mut().context("no layout change")?.end_time = Some(end_time);
        Ok(has_recovered)
    }

    async fn start_layout_change(&mut self, action: LayoutAction, count: usize) -> Result<bool> {
        if (action == LayoutAction::RemoveDead && !self.wait_for_recovery().await)
            || !self
                .wait_until(async || record_sample(&self.cluster.nodes, self.recorder).await)
                .await
        {
            return Ok(false);
        }
        let start_time = self.recorder.get_time();
        let nodes = if action == LayoutAction::Add {
            self.cluster.run_rumordb(&format!("admin add-node --count {count}")).await?;
            self.cluster.read_new_nodes()?
        } else {
            self.choose_removed_nodes(count)
        };
        self.record_layout_change(action, nodes.clone(), start_time);
        match action {
            LayoutAction::Add => {
                self.start_nodes(&nodes).await?;
                self.record_fault(FaultKind::Kill, nodes, start_time, "the first start".into());
                return Ok(true);
            }
            LayoutAction::RemoveDead => self.destroy_nodes(&nodes).await?,
            _ => {}
        }
        // A node cannot be declared dead before it is reported as down.
        let arguments = self.format_removal(action, &nodes) + " --no-wait";
        Ok(self.wait_until(async || self.cluster.run_rumordb(&arguments).await).await)
    }

    fn record_layout_change(&self, action: LayoutAction, nodes: Vec<usize>, start_time: u64) {
        self.cluster.nodes.set_role(&nodes, Role::Changing);
        let mut history = self.recorder.lock_history();
        let previous_partitions = history.partitions.clone();
        let change =
            LayoutChange { action, nodes, start_time, end_time: None, previous_partitions };
        history.layout_changes.push(change);
    }

    /// Fails unless every active node knows the result of `change`.
    async fn check_layout_is_stable(&self, change: &LayoutChange) -> Result<()> {
        let names = change.nodes.iter().map(|&node| self.cluster.get_name(node)).join("'), ('");
        let condition = match change.action {
            LayoutAction::Add | LayoutAction::Resume => "role = 'active'",
            LayoutAction::Suspend => "role = 'suspended' AND partition_count = 0",
            _ => "role IN ('removed', 'dead') AND partition_count = 0",
        };
        let sql = format!(
            "VALUES ('{names}') EXCEPT \
             SELECT node FROM system.layout WHERE phase = 'stable' AND {condition}"
        );
        check_answers_are_empty(&self.cluster.nodes, UNFINISHED_CHANGES_SQL).await?;
        check_answers_are_empty(&self.cluster.nodes, &sql).await
    }

    /// Takes each node from a largest region.
    fn choose_removed_nodes(&mut self, count: usize) -> Vec<usize> {
        let mut members = self.cluster.nodes.list_members();
        members.shuffle(&mut self.random);
        let get_region = |node: usize| self.cluster.nodes.get_node(node).region.clone();
        let count_later_neighbors = |&index: &usize| {
            let region = get_region(members[index]);
            members[index..].iter().filter(|&&node| get_region(node) == region).count()
        };
        let indices = (0..members.len()).sorted_by_key(count_later_neighbors).rev().take(count);
        indices.map(|index| members[index]).sorted().collect()
    }

    async fn destroy_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        self.restart_exited_nodes().await?;
        self.cluster.nodes.set_role(nodes, Role::Removed);
        self.cluster.end_nodes(nodes, Signal::KILL).await?;
        let locations = &self.cluster.locations;
        nodes.iter().try_for_each(|&node| disk::empty_directory(&locations[node].data_directory))
    }

    fn format_removal(&self, action: LayoutAction, nodes: &[usize]) -> String {
        let names = nodes.iter().map(|&node| self.cluster.get_name(node)).join(" ");
        let option = if action == LayoutAction::RemoveDead { " --dead" } else { "" };
        format!("admin remove-node {names}{option}")
    }
}

/// Records `system.stored_replicas` throughout each layout change. It never returns.
pub async fn sample_replicas(nodes: &NodeList, recorder: &Recorder) -> ! {
    loop {
        if get_running_change(recorder).is_some() {
            // A fault can make a sample fail.
            timeout(SAMPLE_TIMEOUT, record_sample(nodes, recorder)).await.ok();
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}

async fn record_sample(nodes: &NodeList, recorder: &Recorder) -> Result<()> {
    let node = *nodes.list_active_nodes().choose(&mut rand::rng()).context("no active node")?;
    let start_time = recorder.get_time();
    let sql = "SELECT node, first_hash, last_hash, row_count FROM system.stored_replicas";
    let rows = open_connection(&nodes.get_node(node)).await?.query_rows(sql).await?;
    let parse_row = |row| {
        let parse_hash = |index| u64::from_str_radix(&parse_cell::<String>(row, index)?, 16).ok();
        Some(StoredReplica {
            node: nodes.find_node(&parse_cell::<String>(row, 0)?)?,
            hashes: parse_hash(1)?..=parse_hash(2)?,
            row_count: parse_cell(row, 3)?,
        })
    };
    let replicas = rows.iter().map(parse_row).collect::<Option<_>>();
    let replicas = replicas.context("system.stored_replicas has an invalid row")?;
    let sample = ReplicaSample { node, start_time, end_time: recorder.get_time(), replicas };
    recorder.lock_history().replica_samples.push(sample);
    Ok(())
}

fn get_running_change(recorder: &Recorder) -> Option<LayoutChange> {
    recorder
        .lock_history()
        .layout_changes
        .last()
        .filter(|change| change.end_time.is_none())
        .cloned()
}
