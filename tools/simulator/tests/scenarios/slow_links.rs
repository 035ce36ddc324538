//! Small instances of `rumordb-simulator slow-link`.

use rumordb_simulator::slow_link::{SlowLinkOptions, simulate_slow_link};

use crate::support::SECOND;

const OPTIONS: SlowLinkOptions = SlowLinkOptions {
    seed: 1,
    node_count: 6,
    rows_per_second: 1500,
    bandwidth_ratio: 1.5,
    fault_seconds: 30,
    has_near_mirrors: false,
};

#[test]
fn a_backlog_clears_at_the_speed_of_the_spare_bandwidth() {
    for has_near_mirrors in [false, true] {
        let report = simulate_slow_link(SlowLinkOptions { has_near_mirrors, ..OPTIONS });
        let time_limit = report.expected_catch_up_time.mul_f64(1.3);
        assert!(report.catch_up_time.is_some_and(|time| time < time_limit), "{report:?}");
        assert!(report.max_outside_staleness < 15 * SECOND, "{report:?}");
    }
}

#[test]
fn an_overloaded_link_has_a_short_queue_and_hides_no_writes_of_other_regions() {
    let (bandwidth_ratio, fault_seconds) = (0.7, 60);
    let options =
        SlowLinkOptions { bandwidth_ratio, fault_seconds, has_near_mirrors: true, ..OPTIONS };
    let report = simulate_slow_link(options);
    assert!(report.max_outside_staleness < 15 * SECOND, "{report:?}");
    assert!(report.max_queue_size < 10 * report.live_bytes_per_second, "{report:?}");
    let backlog_time = (fault_seconds * SECOND).mul_f64((1.0 - bandwidth_ratio) / bandwidth_ratio);
    assert!(report.convergence_time < 2 * backlog_time, "{report:?}");
}

/// The spare bandwidth is 24 kB/s, which is little more than gossip and directory replies once added.
#[test]
fn a_backlog_clears_with_little_spare_bandwidth() {
    let (bandwidth_ratio, fault_seconds) = (1.2, 15);
    let options =
        SlowLinkOptions { bandwidth_ratio, fault_seconds, has_near_mirrors: true, ..OPTIONS };
    let report = simulate_slow_link(options);
    let time_limit = report.expected_catch_up_time.mul_f64(1.3);
    assert!(report.catch_up_time.is_some_and(|time| time < time_limit), "{report:?}");
}
