//! The history while it is being recorded, shared by all tasks.

use std::collections::{HashMap, VecDeque};
use std::time::{Instant, SystemTime};

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use serde::Deserialize;

use crate::history::{
    Answer, CommitId, Cut, DATA_UNAVAILABLE, HeldCommits, History, OMISSION_PHRASE, Operation,
    Outcome, Query, Request, Row,
};
use crate::schema::Basket;

/// A sample is discarded if no request fails within this time, the limit for any response.
const SAMPLE_LIFETIME_MILLISECONDS: u64 = 30_000;

/// A failure also keeps the samples from this long before its request.
const SAMPLE_MARGIN_MILLISECONDS: u64 = 5_000;

/// A cut with the server's names of the origins.
pub type NamedCut<'a> = HashMap<&'a str, u32>;

pub struct Recorder {
    start_time: Instant,
    history: Mutex<History>,
    recent_samples: Mutex<VecDeque<HeldCommits>>,
    origin_indices: Mutex<HashMap<String, usize>>,
    basket_headers: Mutex<HashMap<u32, [i64; 3]>>,
}

impl Recorder {
    pub fn start() -> Self {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let history =
            History { start_unix_milliseconds: unix_time.as_millis() as u64, ..History::default() };
        Self {
            start_time: Instant::now(),
            history: history.into(),
            recent_samples: Mutex::default(),
            origin_indices: Mutex::default(),
            basket_headers: Mutex::default(),
        }
    }

    /// Returns the milliseconds since the start.
    pub fn get_time(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    /// Adds `operation` to the history, and the samples of its time if it has failed or may omit writes.
    pub fn add_operation(&self, operation: Operation) {
        let mut history = self.lock_history();
        if matches!(&operation.outcome, Outcome::Failed { code, .. } if code == DATA_UNAVAILABLE)
            || operation.request == Request::Backup
            || operation.notices.iter().any(|notice| notice.contains(OMISSION_PHRASE))
        {
            let is_relevant = |sample: &HeldCommits| {
                sample.end_time + SAMPLE_MARGIN_MILLISECONDS >= operation.start_time
            };
            let mut samples = self.recent_samples.lock();
            let first_index = samples.partition_point(|sample| !is_relevant(sample));
            history.held_commits.extend(samples.drain(first_index..));
        }
        history.operations.push(operation);
    }

    /// Keeps `sample` for the requests that are running. Most samples never enter the history.
    pub fn add_sample(&self, sample: HeldCommits) {
        let mut samples = self.recent_samples.lock();
        let expired_count = samples
            .partition_point(|old| old.end_time + SAMPLE_LIFETIME_MILLISECONDS < sample.end_time);
        samples.drain(..expired_count);
        samples.push_back(sample);
    }

    /// Returns the smallest version vector with all acknowledged commits.
    pub fn collect_acknowledged_commits(&self) -> Cut {
        let mut commits = Cut::default();
        let history = self.lock_history();
        history
            .operations
            .iter()
            .filter_map(Operation::get_commit)
            .for_each(|id| commits.add_commit(id));
        commits
    }

    pub fn compress_rows(&self, query: &Query, rows: Vec<Row>) -> Answer {
        query.compress_rows(rows, |id| {
            *self.basket_headers.lock().entry(id).or_insert_with(|| Basket::generate(id).header)
        })
    }

    /// Parses a value of `rumordb.last_commit`.
    pub fn parse_commit(&self, json: &str) -> Result<CommitId> {
        #[derive(Deserialize)]
        struct NamedCommit<'a> {
            origin: &'a str,
            sequence: u32,
        }
        let NamedCommit { origin, sequence } = serde_json::from_str(json)?;
        Ok(CommitId { origin: self.intern_origin(origin), sequence })
    }

    /// Parses a value of `rumordb.last_cut`.
    pub fn parse_cut(&self, json: &str) -> Result<Cut> {
        Ok(self.intern_cut(&serde_json::from_str(json)?))
    }

    pub fn intern_cut(&self, named_cut: &NamedCut) -> Cut {
        let mut cut = Cut::default();
        for (origin, &sequence) in named_cut {
            cut.add_commit(&CommitId { origin: self.intern_origin(origin), sequence });
        }
        cut
    }

    /// Returns the index of the origin `name` in the history.
    pub fn intern_origin(&self, name: &str) -> usize {
        let mut indices = self.origin_indices.lock();
        if let Some(&index) = indices.get(name) {
            return index;
        }
        let index = indices.len();
        self.lock_history().origins.push(name.into());
        indices.insert(name.into(), index);
        index
    }
}
