//! The part of the demo in which a store sells without the cluster, and then catches up.

use std::path::Path;
use std::process::Stdio;
use std::time::Instant;

use anyhow::{Context, Result};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use super::{INDENT, POLL_INTERVAL, WAIT_TIMEOUT, wait_for_rows};
use crate::admin::{Location, StoreOptions, add_store};
use crate::cluster::LocalCluster;
use crate::sql_client::{TextRows, connect_client, print_table, query_text};
use crate::store::config::CONFIG_FILE;

const STORE_ID: i32 = 9999;
const SALE_COUNT: usize = 100;
const LAST_ITEM_SQL: &str =
    "SELECT max(item_id) FROM (SELECT item_id FROM items ORDER BY 1 LIMIT 1000) AS assortment";
const TOTAL_SQL: &str = "SELECT count(*), sum(quantity * price) \
    FROM local.sales JOIN local.items USING (item_id)";

/// `directory` is that of `cluster`.
pub async fn show_store(cluster: &mut LocalCluster, directory: &Path) -> Result<()> {
    let office = connect_client(&cluster.nodes[0].dsn).await?;
    let sql = format!(
        "CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store()), \
         items WHERE (item_id <= {})",
        query_text(&office, LAST_ITEM_SQL).await?[0][0]
    );
    println!("{INDENT}{sql}");
    office.batch_execute(&sql).await?;
    let options = StoreOptions {
        id: STORE_ID,
        publication: "shop".into(),
        output_directory: directory.join("store"),
        listen_address: None,
        region: None,
    };
    let dsn = add_store(&Location::from_local_directory(directory), &options).await?;
    office.batch_execute(&format!("GRANT INSERT ON sales TO store_{STORE_ID}")).await?;
    office.batch_execute("CALL rumordb.wait_until_visible()").await?;
    let mut process = Command::new(std::env::current_exe()?)
        .args(["store", "--config"])
        .arg(options.output_directory.join(CONFIG_FILE))
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()?;
    let till =
        timeout(WAIT_TIMEOUT, connect_till(&dsn)).await.context("the store did not start")?;
    let is_true = |rows: &TextRows| rows[0][0] == "t";
    wait_for_rows(&till, "SELECT copy_updated_at IS NOT NULL FROM system.outbox", is_true).await?;

    cluster.stop_nodes().await?;
    println!("{INDENT}All nodes of the cluster are stopped. The store sells, and totals its day:");
    for sale_id in 1..=SALE_COUNT {
        let sql = format!(
            "INSERT INTO sales SELECT -{sale_id}, current_store(), min(item_id), NULL, now(), 1, 0 \
             FROM local.items"
        );
        till.batch_execute(&sql).await?;
    }
    print_table(INDENT, &["sales", "revenue"], &query_text(&till, TOTAL_SQL).await?);

    cluster.start_nodes().await?;
    let (office, start_time) = (connect_client(&cluster.nodes[0].dsn).await?, Instant::now());
    let sql = format!("SELECT count(*) = {SALE_COUNT} FROM sales WHERE store_id = {STORE_ID}");
    wait_for_rows(&office, &sql, is_true).await?;
    let elapsed = start_time.elapsed();
    println!(
        "{INDENT}{elapsed:.1?} after its restart, the cluster has all {SALE_COUNT} offline sales."
    );
    Ok(process.kill().await?)
}

async fn connect_till(dsn: &str) -> Client {
    loop {
        match connect_client(dsn).await {
            Ok(client) => return client,
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}
