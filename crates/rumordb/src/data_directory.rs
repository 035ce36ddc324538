//! The lock and the identity of a node's data directory.
//!
//! A running node holds an exclusive POSIX record lock. The kernel releases it when the process
//! ends and reports the id of its holder, so no stored process id is ever trusted.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rumordb_filesystem::{DiskFileSystem, FileSystem};
use rumordb_network::NodeKeys;
use rumordb_replication::LayoutState;
use rumordb_types::{Layout, NodeId, PartitionId};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};
use serde::{Deserialize, Serialize};

use crate::config::{NodeConfig, read_text};

const LOCK_FILE: &str = "lock";
const IDENTITY_FILE: &str = "identity.json";
/// Takes the place of a damaged [`IDENTITY_FILE`].
const IDENTITY_COPY_FILE: &str = "identity-copy.json";
/// The version of the whole directory. A starting node raises it before it writes any other file, because
/// an earlier release would take new kinds of entries for damage.
const IDENTITY_VERSION: u32 = 7;

/// A locked data directory.
pub struct DataDirectory {
    path: PathBuf,
    file_system: Arc<dyn FileSystem>,
    identity: Identity,
    /// The version that the directory had before this process opened it.
    initial_version: u32,
    _lock: File,
}

/// The owner of the stored data, and the first layout of its cluster.
#[derive(Clone, Serialize, Deserialize)]
struct Identity {
    version: u32,
    cluster_id: String,
    node: NodeId,
    layout: Layout,
    /// The CRC-32 of the fields above. A node with an altered layout could not join its cluster.
    checksum: u32,
}

impl DataDirectory {
    /// Returns whether a node has started on the directory at `path`.
    pub fn is_initialized(path: &Path) -> io::Result<bool> {
        Ok(path.join(IDENTITY_FILE).try_exists()? || path.join(IDENTITY_COPY_FILE).try_exists()?)
    }

    /// Opens or creates the data directory of a starting node.
    pub fn open_for_node(config: &NodeConfig, keys: &NodeKeys) -> Result<Self> {
        let path = config.data_directory.clone();
        let file_system = Arc::new(DiskFileSystem::open(&path)?);
        let lock = lock_directory(&path, FlockOperation::NonBlockingLockExclusive)?;
        let expected = Identity {
            version: IDENTITY_VERSION,
            cluster_id: hex::encode(&keys.derive_key("rumordb cluster id")[..8]),
            node: config.get_own_member().id,
            layout: config.build_first_layout(),
            checksum: 0,
        };
        let mut identity = expected.clone();
        if path.join(IDENTITY_FILE).try_exists()? {
            identity = read_identity(&path)?;
        }
        let initial_version = std::mem::replace(&mut identity.version, IDENTITY_VERSION);
        identity
            .check_owner(&expected)
            .with_context(|| format!("cannot use data_directory {}", path.display()))?;
        identity.checksum = identity.compute_checksum()?;
        let contents = serde_json::to_vec(&identity)?;
        for name in [IDENTITY_FILE, IDENTITY_COPY_FILE].map(Path::new) {
            if !file_system.read_file(name).is_ok_and(|stored| stored == contents) {
                file_system.replace_file(name, &contents)?;
            }
        }
        Ok(Self { path, file_system, identity, initial_version, _lock: lock })
    }

    /// Opens an existing data directory for reading. Its node cannot start meanwhile.
    pub fn open_stopped(path: &Path) -> Result<Self> {
        ensure!(
            path.join(IDENTITY_FILE).exists(),
            "{} is not the data directory of a node: it has no {IDENTITY_FILE}",
            path.display()
        );
        let lock = lock_directory(path, FlockOperation::NonBlockingLockShared)?;
        let file_system = Arc::new(DiskFileSystem::open(path)?);
        let identity = read_identity(path)?;
        let initial_version = identity.version;
        Ok(Self { path: path.to_owned(), file_system, identity, initial_version, _lock: lock })
    }

    /// Returns whether the last node on this directory ran a release before 0.2.0, which has version 5.
    pub fn predates_release_0_2(&self) -> bool {
        self.initial_version < 5
    }

    /// Returns whether the last node on this directory ran release 0.2.0 or an earlier one.
    pub fn predates_new_cluster_marker(&self) -> bool {
        self.initial_version < 6
    }

    pub fn get_file_system(&self) -> Arc<dyn FileSystem> {
        self.file_system.clone()
    }

    /// Checks that the directory holds a replica of `partition`.
    pub fn check_partition(&self, partition: PartitionId) -> Result<()> {
        let mut state = LayoutState::new(self.identity.layout.clone().into());
        state.merge_stored_state(&*self.file_system)?;
        let stored = state.list_node_partitions(self.identity.node);
        let stored_ids: Vec<_> = stored.iter().map(|partition| partition.id.0).collect();
        ensure!(
            stored_ids.contains(&partition.0),
            "{} does not store partition {partition}; its partitions are {stored_ids:?}",
            self.path.display()
        );
        Ok(())
    }
}

impl Identity {
    fn compute_checksum(&self) -> Result<u32> {
        let fields = (self.version, &self.cluster_id, self.node, &self.layout);
        Ok(crc32fast::hash(&serde_json::to_vec(&fields)?))
    }

    fn check_owner(&self, expected: &Self) -> Result<()> {
        const FIX: &str = "set data_directory to this node's own directory, or to an empty one";
        ensure!(
            self.cluster_id == expected.cluster_id,
            "it belongs to cluster {}, but the keys are those of cluster {}; {FIX}",
            self.cluster_id,
            expected.cluster_id
        );
        ensure!(
            self.node == expected.node,
            "it belongs to the node with id {}, not {}; {FIX}",
            self.node,
            expected.node
        );
        ensure!(
            self.layout.nodes == expected.layout.nodes,
            "its data is partitioned for other nodes than those in [[nodes]]; restore the original \
             ids, names and regions, which are in {IDENTITY_FILE}"
        );
        Ok(())
    }
}

/// Returns the process that runs a node on the data directory `path`.
pub fn find_node_process(path: &Path) -> Result<Option<Pid>> {
    let file = match File::open(path.join(LOCK_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot open the lock in {}", path.display()))?,
    };
    let Some(lock) = fcntl_getlk(&file, &Flock::from(FlockType::ReadLock))? else {
        return Ok(None);
    };
    let context = || format!("a process in another PID namespace uses {}", path.display());
    lock.pid.with_context(context).map(Some)
}

fn lock_directory(path: &Path, operation: FlockOperation) -> Result<File> {
    let lock_path = path.join(LOCK_FILE);
    let file = File::options().read(true).append(true).create(true).open(&lock_path);
    let file = file.with_context(|| format!("cannot open {}", lock_path.display()))?;
    let Err(error) = fcntl_lock(&file, operation) else { return Ok(file) };
    match fcntl_getlk(&file, &Flock::from(FlockType::WriteLock))?.and_then(|lock| lock.pid) {
        Some(pid) => {
            bail!("{} is in use by process {pid}; stop that process first", path.display())
        }
        None => bail!("cannot lock {}: {error}", lock_path.display()),
    }
}

fn read_identity(directory: &Path) -> Result<Identity> {
    let path = directory.join(IDENTITY_FILE);
    let identity = read_identity_file(&path)
        .or_else(|error| read_identity_file(&directory.join(IDENTITY_COPY_FILE)).or(Err(error)))
        .with_context(|| {
            format!(
                "{} is corrupt, and has no intact copy; if this is the node's own data directory, \
                 remove only that file",
                path.display()
            )
        })?;
    ensure!(
        identity.version <= IDENTITY_VERSION,
        "{} has version {}, but this build of rumordb reads versions 1 to {IDENTITY_VERSION}",
        path.display(),
        identity.version
    );
    Ok(identity)
}

fn read_identity_file(path: &Path) -> Result<Identity> {
    let identity: Identity = serde_json::from_str(&read_text(path)?)?;
    ensure!(identity.checksum == identity.compute_checksum()?, "its checksum does not match");
    Ok(identity)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identity_with_any_altered_byte_is_rejected() {
        let layout = Layout::build_uniform(3, 3);
        let mut identity = Identity {
            version: IDENTITY_VERSION,
            cluster_id: "0123".into(),
            node: NodeId(1),
            layout,
            checksum: 0,
        };
        identity.checksum = identity.compute_checksum().unwrap();
        let (directory, bytes) =
            (tempfile::tempdir().unwrap(), serde_json::to_vec(&identity).unwrap());
        let is_accepted = |bytes: &[u8]| {
            std::fs::write(directory.path().join(IDENTITY_FILE), bytes).unwrap();
            read_identity(directory.path()).is_ok()
        };
        assert!(is_accepted(&bytes));
        for offset in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            assert!(!is_accepted(&damaged), "offset {offset}");
        }
    }
}
