//! The `rumordb-checker` command. It exits with 0 if every promise held, and 1 otherwise.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use rumordb_checker::{
    AttachOptions, HISTORY_FILE_NAME, History, Limits, NetworkNamespace, Promise, RunOptions,
    Summary, add_external_faults, check_history, record_attached_history, record_history,
    write_diagnostics,
};

const PRINTED_VIOLATION_COUNT: usize = 5;

/// Checks the promises of rumordb on real processes under faults.
#[derive(Parser)]
#[command(name = "rumordb-checker")]
enum Command {
    /// Record a history on a new local cluster, and check it
    Run(RunOptions),
    /// Record a history on an existing cluster, while another program injects faults
    Attach(AttachOptions),
    /// Check the history of an earlier `run` or `attach`
    Check {
        /// The output directory of that command
        output_directory: PathBuf,
        /// The faults during `attach`, with Unix times in seconds:
        /// [{"kind": "power-loss", "nodes": ["n3"], "start": 1800000000.5, "end": 1800000009.0}]
        #[arg(long)]
        fault_file: Option<PathBuf>,
    },
}

fn main() -> Result<ExitCode> {
    let (history, output_directory) = match Command::parse() {
        Command::Run(options) => (run_cluster(&options)?, options.load.output_directory),
        Command::Attach(options) => {
            let history =
                run_until_interrupt(record_attached_history(&options, Limits::DOCUMENTED))?;
            println!("{}", Summary::new(&history));
            return Ok(ExitCode::SUCCESS);
        }
        Command::Check { output_directory, fault_file } => {
            let mut history = History::read_file(&output_directory.join(HISTORY_FILE_NAME))?;
            if let Some(path) = fault_file {
                add_external_faults(&mut history, &path)?;
            }
            (history, output_directory)
        }
    };
    println!("{}", Summary::new(&history));
    let violations = check_history(&history, Limits::DOCUMENTED);
    for promise in Promise::ALL {
        let matching: Vec<_> =
            violations.iter().filter(|violation| violation.promise == promise).collect();
        match matching.len() {
            0 if !promise.is_tested_by(&history) => println!("untested  {promise:?}"),
            0 => println!("held      {promise:?}"),
            count => println!("VIOLATED  {promise:?}: {count} times"),
        }
        for violation in matching.iter().take(PRINTED_VIOLATION_COUNT) {
            println!("    {}", violation.description);
        }
    }
    write_diagnostics(history, &violations, &output_directory)?;
    Ok(if violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_cluster(options: &RunOptions) -> Result<History> {
    // The runtime's threads inherit the namespace, so it is entered first.
    let namespace = NetworkNamespace::enter().inspect_err(|error| {
        println!(
            "no network namespace ({error}): using `rumordb cluster partition`, never one-way"
        );
    });
    run_until_interrupt(record_history(options, Limits::DOCUMENTED, namespace.as_ref().ok()))
}

fn run_until_interrupt(recording: impl Future<Output = Result<History>>) -> Result<History> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    runtime.block_on(async {
        tokio::select! {
            history = recording => history,
            _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
        }
    })
}
