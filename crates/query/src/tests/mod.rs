//! Tests of whole queries on in-process clusters.

mod differential;
mod fixture;
mod large_clusters;
mod large_operators;
mod phrasings;
mod plans;
mod random_queries;
pub(crate) mod tables;
