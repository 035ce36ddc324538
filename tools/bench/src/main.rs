//! `rumordb-bench`: the data generator and the load driver.

mod driver;

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Context;
use clap::{Args, Parser};
use rumordb_workload::{Dataset, Shard, Table};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Generates the retail workload and drives it against a cluster.
#[derive(Parser)]
enum Command {
    /// Writes stores.parquet, items.parquet and sales.parquet.
    Generate {
        #[command(flatten)]
        dataset: DatasetArguments,
        /// The directory for the files. It is created if it does not exist.
        output_directory: PathBuf,
        /// Divides the rows among this many machines, each of which generates and loads its shard.
        #[arg(long, default_value = "1")]
        shard_count: NonZeroUsize,
        /// The shard to write, from 0.
        #[arg(long, default_value_t = 0)]
        shard_index: usize,
    },
    /// Plays stores and analysts against a cluster that holds the generated data, checks every
    /// answer, and prints a JSON report.
    Drive(Box<driver::DriverArguments>),
    /// Prints queries of the dashboard mix, one on each line.
    PrintDashboards {
        #[command(flatten)]
        dataset: DatasetArguments,
        /// The number of queries.
        #[arg(long, default_value_t = 1000)]
        count: u64,
    },
    /// Sends inserts or key lookups as fast as they are answered, and prints a JSON report.
    Saturate(driver::ClosedLoopArguments),
    /// Checks the answers in the records of drivers. They must hold every write since the load.
    Verify {
        #[command(flatten)]
        dataset: DatasetArguments,
        /// The files of `drive --record`.
        #[arg(value_name = "FILE", required = true)]
        record_paths: Vec<PathBuf>,
    },
}

#[derive(Args, Clone, Copy)]
struct DatasetArguments {
    /// The size: 1 is 3e9 sales and 4e7 items. Above 1, only the sales grow.
    #[arg(long, default_value_t = 0.001)]
    scale: f64,
    /// Selects one of the equally distributed data sets.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Fills sales.receipt, which makes a row about 670 bytes.
    #[arg(long)]
    wide: bool,
}

impl DatasetArguments {
    fn build_dataset(self) -> anyhow::Result<Dataset> {
        anyhow::ensure!(
            self.scale > 0.0 && self.scale <= 100.0,
            "--scale must be above 0 and at most 100, got {}",
            self.scale
        );
        Ok(Dataset { scale: self.scale, seed: self.seed, is_wide: self.wide })
    }
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Generate { dataset, output_directory, shard_count, shard_index } => {
            anyhow::ensure!(
                shard_index < shard_count.get(),
                "--shard-index must be below {shard_count}, got {shard_index}"
            );
            let shard = Shard { index: shard_index, count: shard_count };
            let dataset = dataset.build_dataset()?;
            std::fs::create_dir_all(&output_directory)
                .with_context(|| format!("cannot create {}", output_directory.display()))?;
            Table::ALL.into_iter().try_for_each(|table| {
                dataset.write_parquet(table, shard, &output_directory).map(drop)
            })
        }
        Command::Drive(arguments) => driver::run_driver(*arguments),
        Command::PrintDashboards { dataset, count } => {
            let mix = driver::DashboardMix::new(&dataset.build_dataset()?, &[])?;
            let mut output = std::io::stdout().lock();
            Ok((0..count)
                .try_for_each(|seed| writeln!(output, "{}", mix.draw_query(seed).format_sql()))?)
        }
        Command::Saturate(arguments) => driver::run_closed_loop(arguments),
        Command::Verify { dataset, record_paths } => {
            driver::verify_records(&dataset.build_dataset()?, &record_paths)
        }
    }
}
