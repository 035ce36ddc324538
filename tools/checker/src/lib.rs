//! A black-box check of the promises in `docs/guarantees.md`.
//!
//! [`record_history`] starts a cluster of real processes, runs clients while it injects faults, ends
//! the faults, and waits for convergence. [`check_history`] then compares the record with each
//! promise. [`record_attached_history`] uses an existing cluster instead. The crate shares no code
//! with the server: it uses only the `rumordb` binary and SQL.

mod attach;
mod backup;
mod checks;
mod client;
mod cluster;
mod cut;
mod diagnostics;
mod disk;
mod faults;
mod feed;
mod history;
mod load;
mod network;
mod nodes;
mod observer;
mod probe;
mod run;
mod schema;
mod stores;
mod summary;
mod vacuum;

pub use attach::{AttachOptions, add_external_faults, record_attached_history};
pub use checks::{Limits, Promise, Violation, check_history};
pub use diagnostics::write_diagnostics;
pub use history::{FaultKind, History};
pub use load::{HISTORY_FILE_NAME, LoadOptions};
pub use network::NetworkNamespace;
pub use run::{RunOptions, record_history};
pub use summary::Summary;
