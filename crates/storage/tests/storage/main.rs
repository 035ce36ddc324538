//! Tests of storage through its public interface.

mod acknowledged_values;
mod catalog;
mod catalog_versions;
mod conflict_rule;
mod durability;
mod erasure;
mod expiry;
mod faulty_file_system;
mod large_data;
mod long_histories;
mod maintenance;
mod model;
mod random_expiries;
mod random_histories;
mod random_migrations;
mod random_purges;
mod random_stamps;
mod repair;
mod support;
mod sweeps;
