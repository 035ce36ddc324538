//! What one statement resolves its names in, and until when it waits for data.
//!
//! The cut belongs to the transaction, and its first read chooses it, so that a write which reads
//! nothing never waits. A statement is therefore planned before its cut is known. If that cut then has
//! other definitions, the statement fails with [`RetryReason::OutdatedPlan`] and is planned again (`retry`).

use std::sync::Arc;
use std::time::Instant;

use rumordb_catalog::Catalog;
use rumordb_replication::ReadDeadline;
use rumordb_types::{RetryReason, SqlError, VersionVector};

use super::Session;
use super::scan_results::ResultRecipient;
use crate::plan::build_undefined_table_error;

/// The view of the current statement. The next statement starts with a new one.
#[derive(Default)]
pub(super) struct Snapshot {
    /// The catalog that the statement was planned on, with the DDL that it has executed.
    pub catalog: Arc<Catalog>,
    /// The catalog at the cut, once the statement has read a name whose newest DDL that cut lacks.
    pub restricted_catalog: Option<Arc<Catalog>>,
    pub catalog_source: CatalogSource,
    /// The commits with DDL on the statement's relations that the session has listed, if `restricted_catalog` lacks any.
    pub unreadable_listed_ddl: Option<VersionVector>,
    /// When the statement stops waiting for unavailable data.
    pub deadline: ReadDeadline,
    /// Whether the statement has checked that no regressed commit has a row of its missing keys.
    pub has_checked_regressed_rows: bool,
    /// Whether the disk of this node has failed an attempt, so that the next one reads other replicas.
    pub avoids_own_node: bool,
    pub result_recipient: ResultRecipient,
}

/// Where a statement next looks for an unknown name. It tries each source once, because continual
/// DDL on other names makes the catalog newer at every attempt.
#[derive(Clone, Copy, Default)]
pub(super) enum CatalogSource {
    #[default]
    Local,
    Peer,
    Cut,
    /// The catalog without the DDL after the cut of the transaction.
    Restricted,
    Exhausted,
}

impl Snapshot {
    /// Lets the next attempt of the statement resolve its names from the start.
    pub fn reset_name_resolution(&mut self) {
        (self.restricted_catalog, self.catalog_source) = Default::default();
        self.unreadable_listed_ddl = None;
    }
}

impl Session {
    /// Starts the snapshot of a statement, whose deadline counts from now.
    pub(super) fn start_snapshot(&mut self) {
        self.snapshot = Snapshot {
            catalog: self.snapshot.catalog.clone(),
            restricted_catalog: None,
            catalog_source: CatalogSource::Local,
            unreadable_listed_ddl: None,
            deadline: ReadDeadline::new(Instant::now()),
            has_checked_regressed_rows: false,
            avoids_own_node: false,
            result_recipient: ResultRecipient::Server,
        };
        self.client_writes.has_fetched_in_statement = false;
    }

    /// Returns the catalog in which the current statement resolves names.
    pub(super) fn get_catalog(&self) -> Arc<Catalog> {
        let restricted = self.snapshot.restricted_catalog.clone();
        restricted.unwrap_or_else(|| self.get_transaction_catalog())
    }
}

/// Returns the error of a statement that must be planned again, because `table_name` no longer refers to the
/// table in its plan. A client sees it only if no catalog has the name.
pub(super) fn build_outdated_plan_error(table_name: &str) -> SqlError {
    build_undefined_table_error(table_name).with_retry_reason(RetryReason::OutdatedPlan)
}
