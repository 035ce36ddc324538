//! The figures of one run.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Context;
use itertools::Itertools;
use serde_json::{Value, json};

use super::Run;
use super::analysts::{QueryRecord, USAGE_FIGURES};
use super::record::{Record, Timing};
use super::resources::ResourceSample;
use super::stores::BASKET_ROW_COUNT;

/// Returns the rates and the latency percentiles.
pub fn build_report(run: &Run, record: &Record) -> Value {
    let commits = record.baskets.iter().map(|basket| &basket.timing);
    let answered = record.queries.iter().filter(|query| query.answer.is_some());
    let compute_rate = |timings: Vec<&Timing>, factor: u64| {
        let end = timings.iter().map(|timing| timing.compute_end_microseconds()).max();
        let seconds = end.map_or(0, |end| end - record.start_microseconds) as f64 / 1e6;
        (timings.len() as u64 * factor) as f64 / seconds.max(run.arguments.seconds as f64)
    };
    let queries = record.queries.iter().into_group_map_by(|query| query.query_name.clone());
    let summarize_queries = |summarize: fn(&[&QueryRecord]) -> Value| -> Value {
        let sorted_queries = queries.iter().sorted_by_key(|(name, _)| *name);
        sorted_queries.map(|(name, records)| (name, summarize(records))).collect()
    };
    json!({
        "offered_rows_per_second": run.arguments.rows_per_second,
        "achieved_rows_per_second": compute_rate(commits.clone().collect(), BASKET_ROW_COUNT).round(),
        "achieved_queries_per_second": (10.0 * compute_rate(answered.map(|query| &query.timing).collect(), 1)).round() / 10.0,
        "commit_milliseconds": summarize_latencies(commits),
        "resent_basket_count": record.baskets.iter().filter(|basket| basket.is_resent).count(),
        "staleness_milliseconds": summarize_latencies(&record.staleness),
        "all_query_milliseconds": summarize_latencies(record.queries.iter().map(|query| &query.timing)),
        "query_milliseconds": summarize_queries(|queries| summarize_latencies(queries.iter().map(|query| &query.timing))),
        "query_usage": summarize_queries(summarize_usage),
    })
}

/// Prints each sample as a JSON line, with the commits that were due since the previous one.
pub fn print_samples(record: &Record, samples: &[ResourceSample]) {
    let mut previous_time = record.start_microseconds;
    for sample in samples {
        let (mut line, time) =
            (json!(sample), record.start_microseconds + sample.second * 1_000_000);
        let commits = record.baskets.iter().map(|basket| &basket.timing);
        line["commit_milliseconds"] = summarize_latencies(
            commits.filter(|timing| (previous_time..time).contains(&timing.due_microseconds)),
        );
        println!("{line}");
        previous_time = time;
    }
}

/// Writes one line of CSV for each request.
pub fn write_requests(run: &Run, record: &Record, path: &Path) -> anyhow::Result<()> {
    let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    let mut output = BufWriter::new(file);
    writeln!(output, "request,node,due_time,milliseconds")?;
    let requests = itertools::chain!(
        record.queries.iter().map(|query| (query.query_name.as_str(), query.timing)),
        record.staleness.iter().map(|&timing| ("staleness", timing)),
        record.baskets.iter().map(|basket| ("commit", basket.timing)),
    );
    for (name, timing) in requests {
        let node = &run.cluster.nodes[timing.node_index].name;
        let due_time = timing.due_microseconds as f64 / 1e6;
        writeln!(output, "{name},{node},{due_time:.3},{:.2}", compute_milliseconds(&timing))?;
    }
    Ok(output.flush()?)
}

/// A failed request has an infinite latency.
fn compute_milliseconds(timing: &Timing) -> f64 {
    timing.latency_microseconds.map_or(f64::INFINITY, |latency| latency as f64 / 1000.0)
}

pub fn summarize_latencies<'a>(timings: impl IntoIterator<Item = &'a Timing>) -> Value {
    summarize_milliseconds(timings.into_iter().map(compute_milliseconds).collect())
}

pub fn summarize_milliseconds(mut samples: Vec<f64>) -> Value {
    let [p50, p99, max] = [50, 99, 100].map(|percent| find_percentile(&mut samples, percent));
    json!({"count": samples.len(), "p50": p50, "p99": p99, "max": max})
}

/// Returns the median of each figure.
fn summarize_usage(queries: &[&QueryRecord]) -> Value {
    let find_median = |index: usize| {
        let samples = queries.iter().filter_map(|query| Some(query.answer.as_ref()?.usage?[index]));
        find_percentile(&mut samples.collect_vec(), 50)
    };
    USAGE_FIGURES.iter().enumerate().map(|(index, (name, _))| (*name, find_median(index))).collect()
}

/// Returns the nearest-rank percentile.
fn find_percentile(samples: &mut [f64], percent: usize) -> Value {
    let Some(index) = (samples.len() * percent).div_ceil(100).checked_sub(1) else {
        return Value::Null;
    };
    let sample = *samples.select_nth_unstable_by(index, f64::total_cmp).1;
    if sample.is_finite() { json!((sample * 100.0).round() / 100.0) } else { json!("infinite") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failure_counts_as_infinite_latency() {
        let latencies = (1..100).map(|milliseconds| Some(milliseconds * 1000)).chain([None]);
        let timings = latencies.map(|latency_microseconds| Timing {
            node_index: 0,
            due_microseconds: 0,
            latency_microseconds,
        });
        assert_eq!(
            summarize_latencies(&timings.collect_vec()),
            json!({"count": 100, "p50": 50.0, "p99": 99.0, "max": "infinite"})
        );
    }
}
