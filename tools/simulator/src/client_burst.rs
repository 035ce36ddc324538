//! Measures the messages when many clients without a token connect at once, and then read.

use std::time::Duration;

use rand::RngExt;
use rumordb_replication::protocol::{Request, Response};
use rumordb_types::{ClientId, NodeId};

use crate::cluster::{Cluster, FailureDetector};
use crate::node::Options;

const SECOND: Duration = Duration::from_secs(1);
const STEP_COUNT: u64 = 100;
const READ_SECONDS: u32 = 15;
const MAX_CLOCK_OFFSET: Duration = Duration::from_millis(10);

/// The parameters of a run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct ClientBurstOptions {
    #[arg(long = "nodes", default_value_t = 300, value_parser = clap::value_parser!(u16).range(1..))]
    pub node_count: u16,
    /// The number of clients that connect within one second.
    #[arg(long = "clients", default_value_t = 1400, value_parser = clap::value_parser!(u64).range(1..))]
    pub client_count: u64,
    /// Uses no routers.
    #[arg(long = "direct")]
    pub is_direct: bool,
}

/// The messages are those about clients without a token that one node sends, on average.
#[derive(Debug)]
pub struct ClientBurstReport {
    pub announcement_message_count: u64,
    pub max_announcement_time: Duration,
    /// Per second, while clients read at every node.
    pub lease_message_count: u64,
}

/// Panics if an announcement does not end, or a read names a node as unanswered.
pub fn simulate_client_burst(options: ClientBurstOptions) -> ClientBurstReport {
    let ClientBurstOptions { node_count, client_count, is_direct } = options;
    let mut options =
        Options { failure_detector: FailureDetector::Production, ..Options::default() };
    if is_direct {
        options.replication.min_routed_node_count = usize::MAX;
    }
    let mut cluster = Cluster::start_with_options(node_count, 3, 1, options);
    for node in &mut cluster.nodes {
        node.clock_offset =
            3600 * SECOND + cluster.random.random_range(Duration::ZERO..MAX_CLOCK_OFFSET);
    }
    cluster.run_for(8 * SECOND);
    let count_messages = |cluster: &mut Cluster| {
        std::mem::take(&mut cluster.traffic).client_message_count / u64::from(node_count)
    };
    let read_everywhere = |cluster: &mut Cluster| {
        for node in cluster.list_nodes() {
            let request = Request::FetchClientToken(ClientId(client_count));
            let response = cluster.execute_request(node, request);
            let Ok(Response::ClientToken(answer)) = response else { panic!("expected a token") };
            assert_eq!(answer.unanswered_nodes, []);
        }
    };

    cluster.traffic = Default::default();
    let mut requests = Vec::new();
    for step in 0..STEP_COUNT {
        for client in (step..client_count).step_by(STEP_COUNT as usize) {
            let node = NodeId(cluster.random.random_range(0..node_count));
            let id = cluster.send_request(node, Request::AnnounceWriter(ClientId(client)));
            requests.push((id, cluster.now));
        }
        cluster.run_for(SECOND / STEP_COUNT as u32);
    }
    cluster.run_for(2 * SECOND);
    let announcement_message_count = count_messages(&mut cluster);
    let durations = requests.iter().map(|(id, start_time)| cluster.responses[id].1 - *start_time);
    let max_announcement_time = durations.max().unwrap_or_default();

    read_everywhere(&mut cluster);
    cluster.traffic = Default::default();
    cluster.run_for(READ_SECONDS * SECOND);
    let lease_message_count = count_messages(&mut cluster) / u64::from(READ_SECONDS);
    read_everywhere(&mut cluster);
    ClientBurstReport { announcement_message_count, max_announcement_time, lease_message_count }
}
