//! The nodes that the cluster has had. A node keeps its index after its removal.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use itertools::Itertools;
use parking_lot::RwLock;
use serde::Deserialize;
use serde::de::DeserializeOwned;

/// An entry of `cluster.json`.
#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub region: String,
    pub dsn: String,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Active,
    /// Joining, draining or suspended.
    Changing,
    Removed,
}

/// Shared by the clients and the fault injector.
#[derive(Default)]
pub struct NodeList(RwLock<Vec<(Arc<Node>, Role)>>);

impl NodeList {
    /// Adds the unknown nodes of the `cluster.json` at `path` as active, and returns their indices.
    pub fn add_nodes(&self, path: &Path) -> Result<Vec<usize>> {
        let (mut nodes, first_index) = (read_entries::<Node>(path)?, self.count_nodes());
        nodes.retain(|node| self.find_node(&node.name).is_none());
        self.0.write().extend(nodes.into_iter().map(|node| (node.into(), Role::Active)));
        Ok((first_index..self.count_nodes()).collect())
    }

    pub fn set_role(&self, nodes: &[usize], role: Role) {
        nodes.iter().for_each(|&node| self.0.write()[node].1 = role);
    }

    /// Includes the removed nodes.
    pub fn count_nodes(&self) -> usize {
        self.0.read().len()
    }

    pub fn get_node(&self, index: usize) -> Arc<Node> {
        self.0.read()[index].0.clone()
    }

    pub fn find_node(&self, name: &str) -> Option<usize> {
        self.0.read().iter().position(|(node, _)| node.name == name)
    }

    pub fn list_active_nodes(&self) -> Vec<usize> {
        self.list_nodes(|role| role == Role::Active)
    }

    /// Returns the nodes that have not been removed.
    pub fn list_members(&self) -> Vec<usize> {
        self.list_nodes(|role| role != Role::Removed)
    }

    fn list_nodes(&self, is_matching: impl Fn(Role) -> bool) -> Vec<usize> {
        self.0.read().iter().positions(|(_, role)| is_matching(*role)).collect()
    }
}

/// Returns the entries of the `cluster.json` at `path`.
pub fn read_entries<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    #[derive(Deserialize)]
    struct Manifest<T> {
        nodes: Vec<T>,
    }
    let json = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(serde_json::from_slice::<Manifest<T>>(&json)?.nodes)
}
