//! The write path and the choice of a cut.
//!
//! A commit is appended to one of its node's origins and acknowledged once it is durable there and
//! at a mirror. It is then split into deltas and pushed to the replicas of its partitions, which
//! repair any loss by anti-entropy. Once they hold it, it is published in the frontier, which
//! spreads by gossip and from which each query takes one causally closed cut.
//!
//! [`Replication`] is the interface of a running node. It drives the state machine of [`protocol`]
//! and the blocking jobs of [`worker`]; a simulator drives the same two without threads.

mod api;
mod batch;
mod checksummed_file;
mod codec;
mod disk_reserve;
mod driver;
#[cfg(test)]
mod fuzz_tests;
mod health;
mod layout_state;
mod log;
pub mod protocol;
pub mod service;
pub mod testing;
pub mod worker;

pub use api::{
    CATCH_UP_CALL_TIMEOUT, ClientToken, CommitFence, CommitReceipt, CommitRequest,
    ConfirmationRequest, CutCompleteness, DeferredCommits, FrontierConfirmation, MirrorPlacement,
    NodeState, ReadCut, ReadDeadline, ReadPlan, ReplicationOptions, WriteOrder,
};
pub use batch::{MAX_COMMIT_SIZE, PreparedCommit};
pub use driver::{Replication, ThreadPriority};
pub use health::ReplicationHealth;
pub use layout_state::{
    LayoutPhase, LayoutRequest, LayoutState, Member, MemberAddress, MemberRole,
};
pub use protocol::CompactCut;
