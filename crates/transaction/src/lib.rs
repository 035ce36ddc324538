//! The state of transactions, and what their commits have seen. Nothing here depends on SQL.
//!
//! A [`Transaction`] reads one cut, and keeps its writes in a [`WriteSet`] until they are one commit. Its
//! [`CommitValidator`] fails it if concurrent DDL has replaced its tables. The [`ReadSet`] of its session
//! remembers what earlier transactions have shown to the client, so that a write which was computed from
//! an outdated value is a conflict. A session token carries a cut to another connection.
//!
//! The crate performs no I/O and reads no clock. Its caller supplies a [`MonotonicClock`], a
//! [`RowReader`] and a [`MemoryPool`], so the simulator runs the same code as a node.

mod client_commits;
mod ddl_history;
mod memory;
mod read_set;
mod row;
mod token;
mod transaction;
mod validator;
mod write_set;

pub use client_commits::ClientCommits;
pub use ddl_history::DdlHistory;
pub use memory::{EXEMPT_BYTES, MemoryPool, PoolShare, Reservation, RowReservation};
pub use read_set::{
    Access, Exposure, KEYS_PER_READ, MonotonicClock, ReadSet, RowCondition, RowReader, ScannedKeys,
    SelectedValues, StatementWrite, WriteTarget,
};
pub use row::{
    Row, ValueFormatter, apply_assignments, apply_operation, build_range_error, check_column_value,
    read_rows,
};
pub use token::{decode_token, decode_token_suffix, encode_token, encode_token_with_suffix};
pub use transaction::{PendingCommit, Savepoint, Transaction};
pub use validator::{
    CommitValidator, TableUse, build_replacement_error, find_same_table, redirects_writes,
};
pub use write_set::{
    KeySelection, MAX_TRANSACTION_BYTES, TableIndex, WriteSet, check_transaction_size,
    measure_blocks, measure_operations, visit_block,
};
