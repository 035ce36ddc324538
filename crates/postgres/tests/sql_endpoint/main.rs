//! Tests of the SQL endpoint through tokio-postgres, on in-process clusters.

mod access;
mod activity;
mod concurrent_migrations;
mod conflicts;
mod consistency;
mod copy;
mod erasure;
mod harness;
mod key_lists;
mod limits;
mod long_lists;
mod many_conflicts;
mod ownership;
mod partitioned_ddl;
mod protocol;
mod recycle_bin;
mod restarts;
mod retention;
mod statements;
