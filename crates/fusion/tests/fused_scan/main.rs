//! Runs fused scans on in-process clusters, and compares them with DataFusion's plain plan.

mod cold_start;
mod differential;
mod dimension_cache;
mod failures;
mod fixture;
mod partial_aggregates;
mod sharing;
mod tables;
