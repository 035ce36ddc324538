//! What the sessions of a store node and its uplink share.

use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Utc};
use rumordb_filesystem::FileSystem;
use rumordb_replication::Replication;
use rumordb_types::{SqlError, SqlResult, SqlState, TableId};
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;

use crate::local_copy::{CopySnapshot, LocalCopy, TableRegistry};
use crate::message::{PublishedTable, Receipt, WritableTables};
use crate::transaction::Transaction;
use crate::{Outbox, run_blocking};

/// How long a commit without a privilege waits for receipts that may bring a new grant.
const GRANT_TIMEOUT: Duration = Duration::from_secs(3);

/// A running store node.
pub struct Store {
    id: i32,
    pub(crate) outbox: Arc<Outbox>,
    pub(crate) local_copy: Arc<Mutex<LocalCopy>>,
    /// Held by the one task that applies a gateway's changes.
    pub(crate) feed_lock: Mutex<()>,
    tables: Arc<TableRegistry>,
    link: watch::Sender<LinkState>,
}

#[derive(Default)]
struct LinkState {
    gateway: Option<String>,
    replicated_sequence: u64,
    /// A cut of the cluster that holds the entries up to `replicated_sequence`.
    replicated_cut: Option<String>,
    /// The last receipt's privileges. Before the first one, the cluster alone checks privileges.
    writable_tables: Option<WritableTables>,
    forward_error: Option<String>,
    feed_error: Option<String>,
    copy_update_time: Option<DateTime<Utc>>,
    /// The cut of the local copy, which forwarding reads without waiting for a change of that copy.
    copy_cut: Option<String>,
}

/// The row of `system.outbox`.
pub struct StoreStatus {
    /// The acknowledged transactions that are not known to be replicated in the cluster.
    pub pending_count: u64,
    /// The address of the gateway, while one answers.
    pub gateway: Option<String>,
    /// When this process has last updated the local copy, by the clock of the store.
    pub copy_update_time: Option<DateTime<Utc>>,
    /// A damaged pending entry, and why forwarding, or else updating the local copy, currently fails.
    pub error: Option<String>,
}

impl Store {
    /// Opens the store `id`. `replication` is the one-node cluster of its local copy, whose definitions
    /// and position are in `file_system`.
    pub async fn open(
        id: i32,
        outbox: Outbox,
        replication: Arc<Replication>,
        file_system: Arc<dyn FileSystem>,
    ) -> SqlResult<Arc<Self>> {
        let (outbox, tables) = (Arc::new(outbox), Arc::<TableRegistry>::default());
        outbox.share_disk_with(replication.clone());
        let copy =
            LocalCopy::open(replication, file_system, outbox.clone(), tables.clone()).await?;
        let link = LinkState {
            replicated_sequence: outbox.get_released_sequence(),
            replicated_cut: outbox.get_released_cut(),
            copy_cut: copy.get_cut(),
            ..LinkState::default()
        };
        Ok(Arc::new(Self {
            id,
            outbox,
            local_copy: Arc::new(copy.into()),
            feed_lock: Mutex::default(),
            tables,
            link: watch::Sender::new(link),
        }))
    }

    /// Returns the value of `current_store()`.
    pub fn get_id(&self) -> i32 {
        self.id
    }

    /// Returns the published table for which this process has had the local table `id`.
    pub fn find_published_table(&self, id: TableId) -> Option<Arc<PublishedTable>> {
        self.tables.read().get(&id).cloned()
    }

    /// Makes `transaction` durable in the outbox.
    pub async fn commit_transaction(&self, transaction: Transaction) -> SqlResult<()> {
        self.check_privileges(&transaction).await?;
        let entry = transaction.encode_entry()?;
        drop(transaction);
        self.outbox.append_entry(entry).await
    }

    /// Returns a cut of the local copy that holds all acknowledged transactions, and what that means to the cluster.
    pub async fn choose_read_cut(&self) -> SqlResult<CopySnapshot> {
        // A cancelled statement must not interrupt a change of the copy.
        let mut copy = self.local_copy.clone().lock_owned().await;
        let task = tokio::spawn(async move { copy.choose_read_cut().await });
        task.await.map_err(|error| SqlError::internal(error.to_string()))?
    }

    /// Returns the progress of the uplink.
    pub fn get_status(&self) -> StoreStatus {
        let link = self.link.borrow();
        let damage = self.outbox.get_damaged_sequence().map(|sequence| {
            format!("the local copy can lack transaction {sequence}, whose outbox entry is damaged")
        });
        let link_error = link.forward_error.clone().or_else(|| link.feed_error.clone());
        StoreStatus {
            pending_count: self.outbox.get_last_sequence().saturating_sub(link.replicated_sequence),
            gateway: link.gateway.clone(),
            copy_update_time: link.copy_update_time,
            error: damage.into_iter().chain(link_error).reduce(|left, right| left + "; " + &right),
        }
    }

    /// Waits until the store has a local copy, which a new one must first load from a gateway.
    pub async fn wait_for_local_copy(&self) {
        if !self.local_copy.lock().await.is_loaded() {
            let _ = self.link.subscribe().wait_for(|link| link.copy_update_time.is_some()).await;
        }
    }

    pub(crate) fn get_replicated_sequence(&self) -> u64 {
        self.link.borrow().replicated_sequence
    }

    /// Returns the replicated sequence, and a cut that holds the entries up to it.
    pub(crate) fn get_replicated_position(&self) -> (u64, Option<String>) {
        let link = self.link.borrow();
        (link.replicated_sequence, link.replicated_cut.clone())
    }

    pub(crate) fn get_copy_cut(&self) -> Option<String> {
        self.link.borrow().copy_cut.clone()
    }

    pub(crate) fn record_receipt(&self, address: &str, receipt: Receipt) {
        let Receipt { replicated_sequence, replicated_cut, writable_tables, .. } = receipt;
        self.link.send_modify(|link| {
            if link.gateway.replace(address.into()).is_none() {
                tracing::info!(gateway = address, "forwarding the outbox");
            }
            // A cut for the same sequence replaces one that is unknown or of another cluster.
            if replicated_sequence >= link.replicated_sequence && replicated_cut.is_some() {
                (link.replicated_sequence, link.replicated_cut) =
                    (replicated_sequence, replicated_cut);
            }
            match (&mut link.writable_tables, receipt.may_lack_grants) {
                (known, false) => *known = Some(writable_tables),
                (Some(known), true) => known.extend(writable_tables),
                (None, true) => {}
            }
            link.forward_error = None;
        });
    }

    pub(crate) fn record_link_error(&self, address: &str, error: &SqlError) {
        self.link.send_modify(|link| {
            if link.gateway.take().is_some() || link.forward_error.is_none() {
                tracing::warn!(gateway = address, %error, "cannot forward the outbox");
            }
            link.forward_error = Some(format!("gateway {address}: {error}"));
        });
    }

    /// Removes the entries that neither the cluster nor the updated local copy needs any longer.
    pub(crate) async fn record_feed_step(&self) -> SqlResult<()> {
        let copy = self.local_copy.lock().await;
        let (cut, covered_sequence) = (copy.get_cut(), copy.get_covered_sequence());
        drop(copy);
        self.link.send_modify(|link| {
            (link.copy_update_time, link.feed_error) = (Some(Utc::now()), None);
            // A reload can drop definitions, which the entries need until a gateway takes them.
            let is_forwarded = link.replicated_sequence >= self.outbox.get_last_sequence();
            if (link.gateway.is_some() || is_forwarded) && cut.is_some() {
                link.copy_cut = cut;
            }
        });
        self.release_entries(covered_sequence).await
    }

    /// Ends an unfinished reload. With a full disk the copy is given up, because it would keep the outbox
    /// from releasing its space.
    pub(crate) async fn recover_from_feed_error(&self, error: Option<SqlError>) {
        let is_disk_full = error.as_ref().is_some_and(|error| error.state == SqlState::DISK_FULL);
        if let Some(error) = error {
            tracing::warn!(%error, "cannot update the local copy");
            let message = format!("cannot update the local copy: {error}");
            self.link.send_modify(|link| link.feed_error = Some(message));
        }
        let recovery = async {
            let mut copy = self.local_copy.lock().await;
            let must_discard =
                is_disk_full && self.get_replicated_sequence() > copy.get_covered_sequence();
            if must_discard {
                copy.invalidate_rows();
            }
            // The release is first, because the following commits can wait for one that needs its space.
            let release_result =
                if copy.is_loaded() { Ok(()) } else { self.release_entries(u64::MAX).await };
            copy.drop_unused_tables().await?;
            if must_discard {
                copy.discard_rows().await?;
            }
            release_result
        };
        if let Err(error) = recovery.await {
            tracing::warn!(%error, "cannot free the space of the local copy");
        }
    }

    /// Applies the new entries of the outbox ahead of the next query, which reports any error.
    pub(crate) async fn prepare_local_copy(&self) {
        let _ = self.choose_read_cut().await;
    }

    async fn release_entries(&self, max_sequence: u64) -> SqlResult<()> {
        let (outbox, (sequence, cut)) = (self.outbox.clone(), self.get_replicated_position());
        run_blocking(move || outbox.release_replicated_entries(sequence, cut, max_sequence)).await
    }

    /// Refuses what the cluster is known to reject. The gateway does not rely on this check.
    async fn check_privileges(&self, transaction: &Transaction) -> SqlResult<()> {
        let find_denied_table = |link: &LinkState| {
            let writes = transaction.writes.iter();
            let mut writes = writes.map(|write| (write.target.table_name.clone(), write.kind));
            writes
                .find(|write| link.writable_tables.as_ref().is_some_and(|all| !all.contains(write)))
        };
        let mut link = self.link.subscribe();
        let grant =
            link.wait_for(|link| link.gateway.is_none() || find_denied_table(link).is_none());
        drop(timeout(GRANT_TIMEOUT, grant).await);
        let Some((name, kind)) = find_denied_table(&link.borrow()) else { return Ok(()) };
        let message = format!(
            "permission denied for table {name}: role \"store_{}\" lacks {}",
            self.id,
            kind.describe_privileges()
        );
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
            .with_hint("Grant it in the cluster."))
    }
}
