//! The command line of the simulator. `RUST_LOG=info` prints the faults and the nodes' logs.

use std::process::ExitCode;

use clap::Parser;
use rumordb_simulator::client_burst::{ClientBurstOptions, simulate_client_burst};
use rumordb_simulator::random_run::run_seeds;
use rumordb_simulator::region_cut::simulate_region_cut;
use rumordb_simulator::scaling::{REFERENCE_ROWS_PER_SECOND, StoreBehavior, measure_scaling};
use rumordb_simulator::slow_link::{SlowLinkOptions, simulate_slow_link};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a rumordb cluster on virtual time. The same arguments give the same run.
#[derive(Parser)]
enum Command {
    /// Checks the invariants under random faults, for each seed of a range. From seed 1000000000 on,
    /// nodes are also added and removed. From seed 2000000000 on, dead nodes return with their disks.
    /// From seed 3000000000 on, the link of a region is sometimes saturated.
    /// From seed 4000000000 on, nodes are suspended and return, and every second run routes announcements.
    /// In the second half of each 1000000000 seeds, the nodes also confirm frontiers for purges.
    /// From seed 9000000000 on, a run instead ends with the destruction of a region.
    /// From seed 10000000000 on, that region has joining, leaving or returning nodes, and some nodes have no remote mirror.
    Faults {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1)]
        seed_count: u64,
    },
    /// Measures the traffic per node, during writes and when idle.
    Scaling {
        #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(1..))]
        nodes: u16,
        /// The number of boots in which each node writes.
        #[arg(long, default_value_t = 1)]
        boots: u32,
        /// The number of wide rows that all stores together write.
        #[arg(long, default_value_t = REFERENCE_ROWS_PER_SECOND, value_parser = clap::value_parser!(u64).range(1..))]
        rows_per_second: u64,
        #[command(flatten)]
        behavior: StoreBehavior,
    },
    /// Cuts one region off, heals the network and measures the reconciliation.
    RegionCut {
        #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(3..))]
        nodes: u16,
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..))]
        regions: u16,
        #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
        minutes: u64,
        /// The number of wide rows that both sides together write during the cut.
        #[arg(long, default_value_t = 10_000_000)]
        rows: u64,
    },
    /// Limits the bandwidth of one region's link, and measures the reconciliation beside live writes.
    SlowLink(SlowLinkOptions),
    /// Measures the messages when many clients without a token connect at once, and then read.
    ClientBurst(ClientBurstOptions),
}

fn main() -> ExitCode {
    let filter = EnvFilter::builder().from_env_lossy();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .without_time()
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    match Command::parse() {
        Command::Faults { first_seed, seed_count } => {
            let seeds = first_seed..first_seed.saturating_add(seed_count);
            let (failed_seeds, coverage) = run_seeds(seeds.clone());
            coverage.iter().for_each(|(description, count)| println!("{count:>12} {description}"));
            println!("seeds {seeds:?}: {} failed {failed_seeds:?}", failed_seeds.len());
            return ExitCode::from(u8::from(!failed_seeds.is_empty()));
        }
        Command::Scaling { nodes, boots, rows_per_second, behavior } => {
            println!("{:#?}", measure_scaling(nodes, boots, rows_per_second, behavior))
        }
        Command::RegionCut { nodes, regions, minutes, rows } => {
            println!("{:#?}", simulate_region_cut(nodes, regions, minutes, rows))
        }
        Command::ClientBurst(options) => println!("{:#?}", simulate_client_burst(options)),
        Command::SlowLink(options) => println!("{:#?}", simulate_slow_link(options)),
    }
    ExitCode::SUCCESS
}
