//! The record of a run: every request with its timing, every commit id and every answer.

use std::fs::File;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::analysts::QueryRecord;
use super::cluster::CommitId;
use super::prices::PriceHistory;
use super::returns::ReturnRecord;
use super::stores::BasketRecord;

const RECORD_VERSION: u32 = 3;

/// When a request was due, and how long it took.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Timing {
    /// The node that the client used when the request was due.
    pub node_index: usize,
    /// Unix time.
    pub due_microseconds: u64,
    /// `None` if the request failed.
    pub latency_microseconds: Option<u64>,
}

impl Timing {
    /// Returns the Unix time of the response, or the due time if the request failed.
    pub fn compute_end_microseconds(&self) -> u64 {
        self.due_microseconds + self.latency_microseconds.unwrap_or(0)
    }
}

/// A write with an attempt whose outcome is unknown. That attempt may have a commit of its own.
#[derive(Serialize, Deserialize)]
pub struct UncertainWrite {
    /// The Unix time of the first attempt.
    pub start_microseconds: u64,
    /// The commit of the last attempt, or `None` if all have failed.
    pub commit: Option<CommitId>,
}

/// What the clients of one driver did.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub start_microseconds: u64,
    /// The baskets below this number were in the table at the start, and are in every cut.
    pub earlier_basket_count: u64,
    /// The same for the returns.
    pub earlier_return_count: u64,
    pub baskets: Vec<BasketRecord>,
    pub returns: Vec<ReturnRecord>,
    pub queries: Vec<QueryRecord>,
    pub prices: PriceHistory,
    pub staleness: Vec<Timing>,
    pub uncertain_writes: Vec<UncertainWrite>,
}

impl Record {
    pub fn count_failed_writes(&self) -> usize {
        self.uncertain_writes.iter().filter(|write| write.commit.is_none()).count()
    }

    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let bytes = zstd::encode_all(&*postcard::to_vec(&(RECORD_VERSION, self))?, 0)?;
        std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let read_record = || {
            let bytes = zstd::decode_all(File::open(path)?)?;
            let (version, body) = postcard::take_from_bytes::<u32>(&bytes)?;
            anyhow::ensure!(
                version == RECORD_VERSION,
                "the version is {version}, expected {RECORD_VERSION}"
            );
            Ok(postcard::from_bytes(body)?)
        };
        read_record().with_context(|| format!("cannot read {}", path.display()))
    }
}
