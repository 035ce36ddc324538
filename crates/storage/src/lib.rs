//! The partition replicas of one node.
//!
//! Every operation of every commit is a row of an immutable column segment, next to an index of
//! its commit (`commit_index`). So the state is a function of the set of commits (I2), any cut can
//! be read (`snapshot`), and any range of commits can be sent on (`supply`). When a further
//! operation of a key arrives, the conflict rule (`replay`) applies it to a stored summary of the
//! earlier ones (`summary`, `resolution`), and bitmaps mask the rows that are no longer current. A read
//! at an earlier cut starts from a retained version of the table (`versions`, `lookup`). So neither
//! writes nor reads pay for history.
//!
//! [`Storage::apply_deltas`] encodes deltas as small segments (`segment_delta`), adds those to a copy
//! of the state (`ingest`), appends them to a log (`log`), and then publishes the copy.
//! [`Storage::run_maintenance`] merges segments (`merge_policy`, `merge`) and writes checkpoints
//! (`maintenance`, `manifest`), and removes expired and deleted rows (`expiry`, `erasure`). No thread
//! outlives a call, and the crate reaches files and time only through its parameters.

mod aggregate_files;
mod blocks;
mod cache_file;
mod changed_keys;
mod changed_rows;
mod commit_cache;
mod commit_index;
mod conflicts;
mod damage;
mod delta_selection;
mod derived_files;
mod digest;
mod discard;
mod disk_space;
mod encoding;
mod erasure;
mod expiry;
mod export;
mod external_sort;
mod files;
#[cfg(test)]
mod fuzz_tests;
mod hidden_writes;
mod ingest;
mod key_histories;
mod keys;
mod late_writes;
mod log;
mod lookup;
mod maintenance;
mod manifest;
mod merge;
mod merge_policy;
mod node_catalog;
mod operation;
mod parallel;
mod parity;
mod partitions;
mod recovery;
mod repair;
mod replay;
mod replica;
mod resolution;
mod row_cache;
mod row_difference;
mod segment_delta;
mod snapshot;
mod stamps;
mod state;
mod statistics;
mod storage;
mod stored_segment;
mod summary;
mod supply;
mod versions;
mod void_ddl;
mod write_behind_file;
mod write_summary;

pub use aggregate_files::AggregateFile;
pub use blocks::{BlockBuilder, build_blocks};
pub use cache_file::{CacheFile, CachedBytes};
pub use changed_rows::{AlternativeRow, ChangedRows, CutRange, SequenceBounds};
pub use conflicts::archive::ARCHIVE_SCHEMA;
pub use conflicts::forced_purges::{build_conflict_copies, build_forced_purge_conflicts};
pub use conflicts::missed_renames::MissedRename;
pub use conflicts::search::erased_writes::ErasureReport;
pub use conflicts::{
    Conflict, ConflictFilter, ConflictValue, build_conflict_deletion, parse_conflict_id,
};
pub use digest::ReplicaSummary;
pub use erasure::build_erasure;
pub use expiry::{ExpiryRound, ExpirySummary, TimeProbe, TimeReport, UnpurgedExpiries};
pub use key_histories::{KeyHistories, KeyHistory};
pub use late_writes::NameUse;
pub use parallel::map_on_threads;
pub use partitions::split_blocks;
pub use recovery::export_stored_replica;
pub use repair::{RepairStep, ReplicaRepair, ValueReply, ValueRequest};
pub use replay::{ConflictKind, ResendRule};
pub use replica::is_internal_table;
pub use rumordb_catalog::{CATALOG_TABLE_ID, Catalog, CatalogTable};
pub use segment_delta::SegmentDelta;
pub use snapshot::{SnapshotPart, TableSnapshot};
pub use statistics::{TableSize, TableStatistics};
pub use storage::{DeltaOutcome, Storage, StorageOptions};
pub use write_summary::{WriteFilter, WriteSummary};
