//! Without faults the cluster recovers in time, and in the end its replicas are identical.

use itertools::Itertools;

use super::{Limits, Promise, Report, convert_to_milliseconds};
use crate::history::History;

pub(super) fn check_convergence(history: &History, limits: Limits, report: &mut Report) {
    for recovery in &history.recoveries {
        let is_late = recovery.end_time - recovery.start_time
            > convert_to_milliseconds(limits.convergence_time);
        if is_late || recovery.failure.is_some() {
            report.add_violation(Promise::Convergence, recovery.end_time, format!("{recovery:?}"));
        }
    }
    for (partition, nodes) in &history.partitions {
        let replicas =
            history.replicas.iter().filter(|replica| replica.partition == *partition).collect_vec();
        let is_identical = replicas.len() == nodes.len()
            && replicas.iter().all(|replica| {
                replica.digest.is_some() && replica.export_hash.as_ref().is_none_or(Result::is_ok)
            })
            && replicas.iter().map(|replica| (&replica.digest, &replica.export_hash)).all_equal();
        if !is_identical {
            report.add_violation(
                Promise::Convergence,
                history.load_times.end,
                format!("partition {partition} has the replicas {replicas:?}"),
            );
        }
    }
}
