//! The vocabulary that all rumordb crates share. Nothing here performs I/O.

pub mod array;
pub mod clock;
pub mod commit;
pub mod commit_list;
pub mod compression;
pub mod conflict;
pub mod conflict_rule;
pub mod encoding;
pub mod error;
pub mod hash;
pub mod id;
pub mod increment;
pub mod layout;
mod metadata;
mod panic;
pub mod provenance;
mod rebalancing;
mod reclaimable_cache;
mod row_copies;
pub mod schema;
pub mod seals;
pub mod shared_bytes;
pub mod short_list;
mod stamp;
pub mod value;
pub mod vector_list;
pub mod version_vector;

pub use clock::{Clock, HybridTimestamp, SystemClock};
pub use commit::{
    Assignment, AssignmentAction, Block, Commit, DefaultColumns, Delta, Dependencies, Mutation,
    MutationBody, Operation, SkippedWrite, UpsertBranch,
};
pub use conflict_rule::{ConflictRule, RuleContext};
pub use error::{RetryReason, SqlError, SqlResult, SqlState};
pub use id::{ClientId, ColumnId, CommitId, NodeId, OriginId, PartitionId, TableId};
pub use layout::{HashRange, Layout, NodeDescriptor, Partition};
pub use metadata::{Metadata, MetadataField, MetadataTag};
pub use panic::AbortOnPanic;
pub use reclaimable_cache::ReclaimableCache;
pub use schema::{ColumnDefinition, ColumnType, Distribution, ElementType, TableSchema};
pub use seals::Seals;
pub use stamp::{ExclusiveTable, OwnerColumns, ResentInserts, Stamp, StoreBoot};
pub use value::Value;
pub use version_vector::{Cut, VersionVector};

/// The `application_name` of the connections through which a backup reads replicas. A node that
/// leaves the cluster accepts no others.
pub const BACKUP_APPLICATION_NAME: &str = "rumordb backup";
