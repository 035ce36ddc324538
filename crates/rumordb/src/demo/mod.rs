//! The `demo` command: the retail workload on a temporary local cluster, with a network partition and a store.

mod store;
mod writers;

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::FutureExt;
use rumordb_load::LoadOptions;
use rumordb_workload::{Dataset, SCHEMA_SQL, Shard, Table, list_queries};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use self::writers::Writers;
use crate::cluster::{ClusterOptions, LocalCluster, choose_random_address};
use crate::sql_client::{TextRows, connect_client, connect_with_notices, print_table, query_text};

const NODE_COUNT: u16 = 6;
const ISOLATED_REGION: &str = "r2";

/// The limit for each expected change of the cluster's state.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const INDENT: &str = "   ";
/// All connections have one role and address, and would otherwise have to read each other's writes.
const OWN_CLIENT_SQL: &str = "SET rumordb.session_token = ''";

#[derive(clap::Args)]
pub struct DemoOptions {
    /// The size of the generated data, as a fraction of 3 billion sales
    #[arg(long, default_value_t = 0.001)]
    scale: f64,
}

pub async fn run_demo(options: DemoOptions) -> Result<()> {
    let scale = options.scale;
    ensure!(
        (1e-6..=1.0).contains(&scale),
        "--scale is {scale}, but must be between 0.000001 and 1"
    );
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let directory = tempfile::Builder::new().prefix("rumordb-demo-").tempdir()?;
    let cluster_options = ClusterOptions {
        node_count: Some(NODE_COUNT),
        first_address: Some(choose_random_address()),
        ..ClusterOptions::default()
    };
    let mut cluster = LocalCluster::open_or_create(directory.path(), &cluster_options)?;
    let dataset = Dataset { scale, seed: 1, is_wide: false };
    // Printing to a closed pipe panics, and the cleanup must still run.
    let steps = AssertUnwindSafe(run_steps(&mut cluster, dataset, directory.path()));
    let result = tokio::select! {
        result = steps.catch_unwind() => result.unwrap_or_else(|_| Err(anyhow!("the demo panicked"))),
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
        _ = hangup.recv() => Err(anyhow!("the terminal was closed")),
    };
    cluster.stop_nodes().await?;
    directory.close().context("cannot remove the temporary directory")?;
    eprintln!("\nStopped the nodes and removed their files.");
    result
}

async fn run_steps(cluster: &mut LocalCluster, dataset: Dataset, directory: &Path) -> Result<()> {
    println!("1. Starting {NODE_COUNT} node processes in 3 regions, in {}", directory.display());
    cluster.start_nodes().await?;
    show_cluster(cluster, dataset, directory).await?;

    println!("\n6. Running a store node, which sells while it reaches no other node");
    store::show_store(cluster, directory).await
}

async fn show_cluster(cluster: &LocalCluster, dataset: Dataset, directory: &Path) -> Result<()> {
    let isolated_node = cluster.nodes.iter().find(|node| node.region == ISOLATED_REGION);
    let print_notice = |message: &str| println!("{INDENT}NOTICE: {message}");
    let client = connect_with_notices(&cluster.nodes[0].dsn, print_notice).await?;
    let isolated_client =
        connect_with_notices(&isolated_node.context("the region has no node")?.dsn, print_notice)
            .await?;

    println!("\n2. Loading generated data, three replicas of each row");
    client.batch_execute(SCHEMA_SQL).await?;
    load_tables(&cluster.nodes[0].dsn, dataset, directory).await?;

    println!("\n3. Running the main query while stores write to every node");
    let writers = Writers::start(&cluster.nodes, dataset).await?;
    show_main_query(&client).await?;

    println!("\n4. Cutting region {ISOLATED_REGION} off; both sides keep writing and answering");
    show_partition(cluster, &writers, [&client, &isolated_client]).await?;

    println!("\n5. Healing the network and stopping the writes");
    cluster.partition_network(&[])?;
    let expected_row_count = dataset.get_row_count(Table::Sales) + writers.stop_writing().await?;
    show_convergence(cluster, expected_row_count).await
}

async fn load_tables(dsn: &str, dataset: Dataset, directory: &Path) -> Result<()> {
    for table in Table::ALL {
        let directory = directory.to_owned();
        let path = tokio::task::spawn_blocking(move || {
            dataset.write_parquet(table, Shard::WHOLE, &directory)
        })
        .await??;
        let start_time = Instant::now();
        let options = LoadOptions::new(dsn.to_owned(), table.get_name().to_owned(), vec![path]);
        let row_count = rumordb_load::load_files(options).await?;
        println!("{INDENT}{}: {row_count} rows in {:.2?}", table.get_name(), start_time.elapsed());
    }
    Ok(())
}

async fn show_main_query(client: &Client) -> Result<()> {
    println!("{INDENT}{}", list_queries()[0].sql.replace('\n', &format!("\n{INDENT}")));
    let mut rows = Vec::new();
    for _ in 0..3 {
        sleep(Duration::from_secs(1)).await;
        rows = run_main_query(client, "").await?;
    }
    print_table(INDENT, &["region", "week", "revenue"], &rows[..rows.len().min(4)]);
    println!("{INDENT}...");
    Ok(())
}

async fn run_main_query(client: &Client, label: &str) -> Result<TextRows> {
    let start_time = Instant::now();
    let rows = query_text(client, list_queries()[0].sql).await?;
    let elapsed = start_time.elapsed();
    let revenue: f64 = rows.iter().map(|row| row[2].parse::<f64>()).sum::<Result<_, _>>()?;
    println!(
        "{INDENT}{label}{} groups with a total revenue of {revenue:.0} in {elapsed:.0?}",
        rows.len()
    );
    Ok(rows)
}

/// `clients` are connected to the majority side and to the isolated region.
async fn show_partition(
    cluster: &LocalCluster,
    writers: &Writers,
    clients: [&Client; 2],
) -> Result<()> {
    for client in clients {
        client.batch_execute(OWN_CLIENT_SQL).await?;
    }
    cluster.partition_network(&[ISOLATED_REGION.to_owned()])?;
    let initial_counts = writers.get_row_counts();
    let sides =
        clients.into_iter().zip([("r0 and r1", false, "hyper"), (ISOLATED_REGION, true, "outlet")]);
    for (client, (label, is_isolated, format)) in sides {
        let is_in_side = |region: &str| (region == ISOLATED_REGION) == is_isolated;
        let has_detected =
            |rows: &TextRows| rows.iter().all(|row| is_in_side(&row[0]) || row[1] == "down");
        wait_for_rows(client, "SELECT region, state FROM system.nodes", has_detected).await?;
        let counts = cluster.nodes.iter().zip(writers.get_row_counts()).zip(&initial_counts);
        let side_counts = counts.filter(|((node, _), _)| is_in_side(&node.region));
        let row_count: u64 = side_counts.map(|((_, count), initial)| count - initial).sum();
        println!("{INDENT}{label}: accepted {row_count} sales since the cut");
        run_main_query(client, &format!("{label}: ")).await?;
        let update = format!("UPDATE stores SET format = '{format}' WHERE store_id = 1");
        client.batch_execute(&update).await?;
        println!("{INDENT}{label}: {update}");
    }
    Ok(())
}

async fn show_convergence(cluster: &LocalCluster, expected_row_count: u64) -> Result<()> {
    let start_time = Instant::now();
    let client = connect_client(&cluster.nodes[0].dsn).await?;
    let is_complete = |rows: &TextRows| rows[0][0] == expected_row_count.to_string();
    wait_for_rows(&client, "SELECT count(*) FROM sales", is_complete).await?;
    let sql = "SELECT partition_id, node, row_count, digest FROM system.replicas ORDER BY 1, 2";
    let replicas = wait_for_rows(&client, sql, has_converged).await?;
    println!(
        "{INDENT}After {:.1?}, system.replicas shows identical replicas:",
        start_time.elapsed()
    );
    let partitions = group_by_partition(&replicas).into_values().map(|rows| {
        let nodes: Vec<_> = rows.iter().map(|row| row[1].as_str()).collect();
        vec![rows[0][0].clone(), nodes.join(" "), rows[0][2].clone(), rows[0][3].clone()]
    });
    print_table(
        INDENT,
        &["partition", "nodes", "row_count", "digest"],
        &partitions.collect::<Vec<_>>(),
    );
    println!(
        "{INDENT}The table has all {expected_row_count} loaded or acknowledged sales, once each."
    );

    println!("{INDENT}The overwritten concurrent update is kept in system.conflicts:");
    let columns = ["table_name", "primary_key", "lost_values", "winning_values"];
    let sql = format!("SELECT {} FROM system.conflicts", columns.join(", "));
    print_table(INDENT, &columns, &wait_for_rows(&client, &sql, |rows| !rows.is_empty()).await?);
    Ok(())
}

/// Tells whether `replicas` lists three replicas with one digest for each partition.
fn has_converged(replicas: &TextRows) -> bool {
    let partitions = group_by_partition(replicas);
    let is_identical =
        |rows: &Vec<&Vec<String>>| rows.len() == 3 && rows.iter().all(|row| row[3] == rows[0][3]);
    !partitions.is_empty() && partitions.values().all(is_identical)
}

fn group_by_partition(replicas: &TextRows) -> BTreeMap<&str, Vec<&Vec<String>>> {
    let mut partitions = BTreeMap::<_, Vec<_>>::new();
    replicas.iter().for_each(|row| partitions.entry(row[0].as_str()).or_default().push(row));
    partitions
}

/// Repeats `sql` until its result satisfies `condition`.
async fn wait_for_rows(
    client: &Client,
    sql: &str,
    condition: impl Fn(&TextRows) -> bool,
) -> Result<TextRows> {
    let poll = async {
        loop {
            let rows = query_text(client, sql).await?;
            if condition(&rows) {
                return Ok(rows);
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    let context = || format!("`{sql}` did not return the expected rows within {WAIT_TIMEOUT:?}");
    timeout(WAIT_TIMEOUT, poll).await.with_context(context)?
}
