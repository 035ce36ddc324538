//! Samples of the memory, CPU time and disk space of the nodes on this machine.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use serde::Serialize;
use tokio::time::sleep_until;

use super::cluster::Node;
use super::{Run, Schedule};

const INTERVAL_COUNT: u32 = 10;
const BYTES_PER_MEBIBYTE: u64 = 1 << 20;

/// The totals of all local nodes at one time.
#[derive(Default, Serialize)]
pub struct ResourceSample {
    pub second: u64,
    resident_mebibytes: u64,
    cpu_seconds: u64,
    /// For each top-level entry of a data directory.
    mebibytes: BTreeMap<String, u64>,
    file_counts: BTreeMap<String, u64>,
}

pub async fn sample_resources(
    run: Arc<Run>,
    schedule: Schedule,
) -> anyhow::Result<Vec<ResourceSample>> {
    let mut samples = Vec::new();
    for index in 0..=INTERVAL_COUNT {
        let (offset, run) = (schedule.duration * index / INTERVAL_COUNT, run.clone());
        sleep_until(schedule.start + offset).await;
        samples.push(
            tokio::task::spawn_blocking(move || take_sample(&run.cluster.nodes, offset.as_secs()))
                .await?,
        );
    }
    Ok(samples)
}

pub fn take_sample(nodes: &[Node], second: u64) -> ResourceSample {
    let mut sample = ResourceSample { second, ..ResourceSample::default() };
    let (resident_pages, cpu_ticks) =
        (nodes.iter().filter_map(|node| read_process_usage(node.pid?)))
            .fold((0, 0), |total, usage| (total.0 + usage.0, total.1 + usage.1));
    sample.resident_mebibytes =
        resident_pages * rustix::param::page_size() as u64 / BYTES_PER_MEBIBYTE;
    sample.cpu_seconds = cpu_ticks / rustix::param::clock_ticks_per_second();
    for entry in nodes
        .iter()
        .filter_map(|node| node.data_directory.as_ref()?.read_dir().ok())
        .flatten()
        .flatten()
    {
        if entry.path().is_dir() {
            let (name, file_sizes) =
                (entry.file_name().to_string_lossy().into_owned(), list_file_sizes(&entry.path()));
            *sample.mebibytes.entry(name.clone()).or_default() += file_sizes.iter().sum::<u64>();
            *sample.file_counts.entry(name).or_default() += file_sizes.len() as u64;
        }
    }
    sample.mebibytes.values_mut().for_each(|size| *size /= BYTES_PER_MEBIBYTE);
    sample
}

/// Returns the resident pages and the CPU clock ticks of a process, from fields 24, 14 and 15 of
/// its `stat` file. The fields after the command name start at 3.
fn read_process_usage(pid: u32) -> Option<(u64, u64)> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = status.rsplit_once(')')?.1.split_ascii_whitespace().collect();
    let read_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    Some((read_field(24)?, read_field(14)? + read_field(15)?))
}

/// Skips the files that a node removes during the walk.
fn list_file_sizes(path: &Path) -> Vec<u64> {
    match path.read_dir() {
        Ok(entries) => entries.flatten().flat_map(|entry| list_file_sizes(&entry.path())).collect(),
        Err(_) => path.metadata().iter().map(std::fs::Metadata::len).collect(),
    }
}
