//! Runs `VACUUM` during the load, so that all checks also cover erasures.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::client::Recorder;
use crate::history::Recovery;
use crate::nodes::NodeList;
use crate::observer::open_connection;

/// Runs `VACUUM` at each node in turn, with `interval` in between. A fault can make one fail or warn, but
/// one without a response within `time_limit` is recorded as a failed wait. It never returns.
pub async fn run_vacuums(
    nodes: &NodeList,
    recorder: &Recorder,
    interval: Duration,
    time_limit: Duration,
) -> ! {
    loop {
        for index in nodes.list_active_nodes() {
            sleep(interval).await;
            let (node, start_time) = (nodes.get_node(index), recorder.get_time());
            let Ok(Ok(connection)) = timeout(interval, open_connection(&node)).await else {
                continue;
            };
            if timeout(time_limit, connection.execute_batch("VACUUM")).await.is_err() {
                let failure = Some(format!("VACUUM at node {} has not returned", node.name));
                let end_time = recorder.get_time();
                recorder.lock_history().recoveries.push(Recovery { start_time, end_time, failure });
            }
        }
    }
}
