//! Scripted faults. All durations are virtual, so the results are reproducible.

mod cached_rows;
mod cluster_clock;
mod confirmed_frontiers;
mod cut_choice;
mod damaged_disks;
mod fenced_commits;
mod layout_changes;
mod lost_logs;
mod origins;
mod overload;
mod partial_frontiers;
mod pooled_clients;
mod random_runs;
mod remote_mirror;
mod replication;
mod reported_faults;
mod returning_disks;
mod scale;
mod second_copies;
mod slow_links;
mod support;
mod suspensions;
mod transactions;
