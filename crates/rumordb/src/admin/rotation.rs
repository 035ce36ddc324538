//! `admin rotate-certificates`: replaces the cluster's authority and the keys of all nodes.
//!
//! The operator installs the files and restarts the nodes one at a time after each step. The files
//! of consecutive steps trust each other, so the cluster stays connected. A step that has failed can be
//! repeated.

use std::path::Path;

use anyhow::{Result, ensure};
use rumordb_network::ClusterKeys;

use crate::config::read_text;
use crate::config_directory::{
    AUTHORITY_KEY_FILE, NodeFiles, list_node_configs, write_private_file,
};

/// The private key of the new authority, from the step `trust` until the step `issue`.
const NEXT_KEY_FILE: &str = "authority.key.next";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum RotationStep {
    /// Create a new authority, and make the nodes trust it beside the old one
    Trust,
    /// Give each node a new key, with a certificate from the new authority
    Issue,
    /// Stop trusting the old authority
    Revoke,
}

/// Applies `step` to the files of all nodes in `directory`, which `rumordb init` wrote.
pub fn rotate_certificates(directory: &Path, step: RotationStep) -> Result<()> {
    let (key_path, next_key_path) =
        (directory.join(AUTHORITY_KEY_FILE), directory.join(NEXT_KEY_FILE));
    let has_next_key = next_key_path.try_exists()?;
    match step {
        RotationStep::Trust if !has_next_key => {
            write_private_file(&next_key_path, &ClusterKeys::generate()?.authority_private_key)?;
        }
        RotationStep::Trust => {}
        RotationStep::Issue => {
            ensure!(has_next_key, "{NEXT_KEY_FILE} does not exist; the step `trust` creates it")
        }
        RotationStep::Revoke => ensure!(
            !has_next_key,
            "the nodes still use the old authority; run the step `issue` first"
        ),
    }
    let mut keys = vec![read_text(&key_path)?];
    if step != RotationStep::Revoke {
        keys.push(read_text(&next_key_path)?);
    }
    let certificates = keys.iter().map(|key| ClusterKeys::issue_authority_certificate(key));
    let certificates: String = certificates.collect::<Result<_, _>>()?;
    for (config, _) in list_node_configs(directory)? {
        // A dead node needs current keys to hand over its writes, unless the operator has deleted them.
        let files = NodeFiles::read(directory, &config.name);
        if files.is_ok() || !config.get_own_member().is_removed {
            let mut files = files?;
            files.cluster_keys.authority_certificate.clone_from(&certificates);
            files
                .cluster_keys
                .authority_private_key
                .clone_from(&keys[usize::from(step == RotationStep::Issue)]);
            files.write_node(directory, &config)?;
        }
    }
    if step == RotationStep::Issue {
        std::fs::rename(&next_key_path, &key_path)?;
    }
    std::fs::File::open(directory)?.sync_all()?;
    println!(
        "Copy authority.crt, node.crt and node.key to each host, and restart one node at a time."
    );
    Ok(())
}
