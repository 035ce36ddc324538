//! The background work that destroys data which statements have only hidden.
//!
//! `expiry` commits the expiries of retention policies, and lets storage discard the rows that no
//! transaction reads. `purge` runs the purges of expired rows, of the `recycle_bin` and of deleted
//! values (`erasure`), each at a frontier that all members have confirmed. `full_disk` fetches the DDL
//! that can free a full disk, and `published_ddl` that in a backlog.
//! `staging` discards the rows of aborted large writes. `remote` has the requests with which nodes coordinate all this.
//! `missed_renames` saves the rows that a purge or an erasure would take from a rename which it has not seen.
//! `fences` keeps writes and expiries away from the commit of a table copy.
//!
//! A transaction holds [`Maintenance::pin_cuts`] while it reads. `VACUUM` and `PURGE` call
//! [`erase_deleted_values`] and [`purge_generations`], and wait for the result.

mod conflict_copies;
mod erasure;
mod expiry;
mod fences;
mod full_disk;
mod missed_renames;
mod published_ddl;
mod purge;
mod recycle_bin;
mod remote;
mod staging;
mod upgrade_scrub;

use std::sync::Arc;

pub use erasure::{
    erase_deleted_values, wait_for_acknowledged_commits, wait_for_repairs_and_commits,
};
pub use expiry::is_first_node;
pub use fences::{Fence, Renewal, WriteGuard};
use futures::FutureExt;
use futures::future::BoxFuture;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
pub use purge::{ForceReason, Urgency};
pub use recycle_bin::purge_generations;
pub use remote::{fetch_catalog_entries, fetch_peer_catalog, request_void_discard};
use rumordb_replication::Replication;
use rumordb_types::VersionVector;
pub use staging::StagingLease;
pub use upgrade_scrub::scrub_legacy_upserts;

use self::erasure::LogRetirement;
use self::erasure::preparation::ErasureSchedule;
use self::expiry::CutPins;
use self::published_ddl::PublishedDdl;
use self::recycle_bin::RemovalTimes;
use self::staging::StagingStates;

/// The maintenance state of one node.
pub struct Maintenance {
    replication: Arc<Replication>,
    cut_pins: CutPins,
    log_retirement: LogRetirement,
    erasure_schedule: ErasureSchedule,
    staging_states: StagingStates,
    published_ddl: PublishedDdl,
    removal_times: RemovalTimes,
    fences: fences::Fences,
    finished_renames: missed_renames::FinishedRenames,
    forced_purges: Counter,
}

impl Maintenance {
    /// Starts to answer the maintenance requests of other nodes.
    pub fn start(replication: Arc<Replication>) -> Arc<Self> {
        let maintenance = Arc::new(Self {
            replication,
            cut_pins: CutPins::default(),
            log_retirement: LogRetirement::default(),
            erasure_schedule: ErasureSchedule::default(),
            staging_states: StagingStates::default(),
            published_ddl: PublishedDdl::default(),
            removal_times: RemovalTimes::default(),
            fences: fences::Fences::default(),
            finished_renames: missed_renames::FinishedRenames::default(),
            forced_purges: Counter::default(),
        });
        maintenance.restore_fences();
        remote::register_service(&maintenance);
        fences::register_service(&maintenance);
        maintenance
    }

    /// Returns the periodic tasks, which the caller spawns. Each runs until it is cancelled.
    pub fn build_tasks(self: &Arc<Self>) -> Vec<BoxFuture<'static, ()>> {
        vec![
            full_disk::run_full_disk_rounds(self.replication.clone()).boxed(),
            published_ddl::run_fetch_rounds(self.clone()).boxed(),
            expiry::run_expiry_rounds(self.clone()).boxed(),
            purge::run_purge_rounds(self.clone()).boxed(),
            missed_renames::run_missed_rename_rounds(self.clone()).boxed(),
            staging::run_staging_rounds(self.clone()).boxed(),
        ]
    }

    /// Keeps every cut that is chosen from now on readable, until the result is dropped.
    pub fn pin_cuts(&self) -> Arc<VersionVector> {
        self.cut_pins.pin_cuts()
    }

    /// Adds the counter of forced purges to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register(
            "forced_purges",
            "Purges that this node has committed without the confirmation of a member",
            self.forced_purges.clone(),
        );
    }
}
