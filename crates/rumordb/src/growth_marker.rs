//! A file beside the keys which lists the members that the cluster has gained.
//!
//! With an empty disk and a configuration that lacks those, a node could not tell its cluster from a new one once
//! all nodes that it knows are empty too. They would serve an empty database until another member reached them.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rumordb_replication::{LayoutState, Member, MemberRole};
use tokio::sync::watch;

use crate::config::{CONFIG_FILE, NodeConfig};
use crate::config_directory::write_private_file;

const MARKER_FILE: &str = "cluster_has_grown";

pub struct GrowthMarker(PathBuf);

impl GrowthMarker {
    pub fn new(config: &NodeConfig) -> Self {
        Self(config.key_directory.join(MARKER_FILE))
    }

    /// Fails if `state`, which the node starts with, has only this node although its cluster has grown.
    pub fn check_layout_state(&self, state: &LayoutState) -> Result<()> {
        ensure!(
            state.members.len() > 1 || !self.0.try_exists()?,
            "nodes were added to this cluster, but neither data_directory nor {CONFIG_FILE} lists them; \
             copy the current {CONFIG_FILE} from the directory that `rumordb init` wrote"
        );
        Ok(())
    }

    /// Adds the members of the file that `state` lacks, as a current configuration would.
    pub fn add_missing_members(&self, state: &mut LayoutState) {
        for member in self.read_members() {
            state.members.entry(member.descriptor.id).or_insert(member);
        }
    }

    /// The file of an earlier release is empty.
    fn read_members(&self) -> Vec<Member> {
        let contents = std::fs::read(&self.0).unwrap_or_default();
        serde_json::from_slice(&contents).unwrap_or_default()
    }

    /// Rewrites the file whenever the added members of `states` change.
    pub async fn record_growth(self, mut states: watch::Receiver<Arc<LayoutState>>) {
        let mut recorded_members = self.read_members();
        loop {
            let members = list_added_members(&states.borrow_and_update());
            if members != recorded_members {
                if let Err(error) = self.write_members(&members).await {
                    tracing::warn!(error = format!("{error:#}"), path = ?self.0, "cannot record the added members");
                }
                recorded_members = members;
            }
            if states.changed().await.is_err() {
                return;
            }
        }
    }

    async fn write_members(&self, members: &[Member]) -> Result<()> {
        let (path, contents) = (self.0.clone(), serde_json::to_string(members)?);
        tokio::task::spawn_blocking(move || write_private_file(&path, &contents)).await?
    }
}

/// Returns the members outside the first layout, with the two roles that a configuration can have.
fn list_added_members(state: &LayoutState) -> Vec<Member> {
    let convert_role = |member: &Member| {
        let role = if member.role == MemberRole::Removed || member.role == MemberRole::Dead {
            MemberRole::Removed
        } else {
            MemberRole::Active
        };
        Member { role, ..member.clone() }
    };
    state.members.values().filter(|member| member.address.is_some()).map(convert_role).collect()
}
