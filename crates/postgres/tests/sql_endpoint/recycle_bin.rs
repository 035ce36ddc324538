//! The automatic purge of the recycle bin.

use std::time::Duration;

use rumordb_replication::testing::TestCluster;
use rumordb_storage::StorageOptions;

use crate::harness::{SqlCluster, check_sql, run_sql, wait_for_result};

const PERIOD: Duration = Duration::from_secs(2);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn purge_follows_its_period_and_earlier_transactions_and_keeps_all_conflicts() {
    let options = StorageOptions { recycle_bin_period: PERIOD, ..Default::default() };
    let cluster = TestCluster::start_with_options(3, 3, options).await;
    let cluster = SqlCluster::start_endpoints(cluster, Default::default()).await;
    let (job, publisher) = (cluster.connect_client(0).await, cluster.connect_client(1).await);
    check_sql(&job, "CREATE TABLE staging (id int PRIMARY KEY, cents int)", "0").await;
    check_sql(&job, "INSERT INTO staging VALUES (1, 100), (1, 200)", "2").await;
    run_sql(&job, "CALL rumordb.wait_until_visible()").await;
    check_sql(&publisher, "BEGIN; SELECT cents FROM staging", "[200]").await;
    check_sql(&publisher, "ALTER TABLE staging RENAME TO prices", "0").await;
    check_sql(&job, "DROP TABLE staging", "0").await;

    let listing = "SELECT count(*) FROM system.recycle_bin";
    tokio::time::sleep(3 * PERIOD).await;
    check_sql(&job, listing, "[1]").await;
    check_sql(&publisher, "COMMIT", "0").await;
    wait_for_result(&job, listing, "[0]").await;
    run_sql(&job, "CALL rumordb.wait_until_visible()").await;
    let sql = "SELECT kind, lost_values FROM system.conflicts WHERE primary_key <> '{}' ORDER BY 1";
    let expected = r#"[duplicate_key|{"id": 1, "cents": 100}; late_write|{"id": 1, "cents": 200}]"#;
    wait_for_result(&job, sql, expected).await;
}
