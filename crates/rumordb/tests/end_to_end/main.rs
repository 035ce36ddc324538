//! Tests of the `rumordb` binary with real processes and sockets.
//!
//! They are modules of one test binary, because each binary would link the query engine again.

mod access;
mod backup;
mod clients;
mod commands;
mod configuration;
mod conformance;
mod dimension_cache;
mod erasure;
mod faults;
mod harness;
mod history;
mod independent_sessions;
mod layout_changes;
mod load;
mod maintenance;
mod monitoring;
#[cfg(target_os = "linux")]
mod overload;
mod pooled_clients;
mod returning_disks;
mod stored_formats;
