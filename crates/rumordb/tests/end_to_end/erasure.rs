//! `VACUUM` removes a deleted customer's values from the files of real nodes.

use std::path::{Path, PathBuf};

use rand::distr::{Alphanumeric, SampleString};
use zstd::zstd_safe::{MAGICNUMBER, find_frame_compressed_size};

use crate::harness::{Cluster, commit_lines, query_lines, query_rows, wait_until};

/// Returns the files below `path` that hold `text`, as it is or in a zstd frame.
fn find_files(path: &Path, text: &str) -> Vec<PathBuf> {
    if let Ok(entries) = std::fs::read_dir(path) {
        return entries.flat_map(|entry| find_files(&entry.unwrap().path(), text)).collect();
    }
    let contains_text = |bytes: &[u8]| memchr::memmem::find(bytes, text.as_bytes()).is_some();
    let bytes = std::fs::read(path).unwrap_or_default();
    let magic = MAGICNUMBER.to_le_bytes();
    let mut frames = memchr::memmem::find_iter(&bytes, &magic).filter_map(|start| {
        let length = find_frame_compressed_size(&bytes[start..]).ok()?;
        zstd::decode_all(&bytes[start..][..length]).ok()
    });
    let is_match = contains_text(&bytes) || frames.any(|frame| contains_text(&frame));
    Vec::from_iter(is_match.then(|| path.to_owned()))
}

#[tokio::test]
async fn vacuum_erases_a_deleted_customer_from_all_files_and_conflicts() {
    let cluster = Cluster::start(4, 3).await;
    let client = cluster.connect_client(0).await;
    // Each is the lowest value of its column, and so also one of a segment's bounds.
    let generate_email = |_| format!("0{}", Alphanumeric.sample_string(&mut rand::rng(), 24));
    let emails @ [loaded, replaced, updated, moved] = &std::array::from_fn(generate_email);
    query_rows(&client, "CREATE TABLE customers (id int PRIMARY KEY, email text, visits int)")
        .await;
    let format_line = |id| match id {
        7 => format!("7\t{loaded}\t0\n"),
        _ => format!("{id}\tx{id:0>90}\t0\n"),
    };
    commit_lines(&client, "customers", (0..20_000).map(format_line)).await;
    for sql in [
        format!("INSERT INTO customers VALUES (7, '{replaced}', 1), (8, 'kept', 1)"),
        format!("UPDATE customers SET email = '{updated}' WHERE id = 7"),
        "UPDATE customers SET visits = visits + 1 WHERE id < 100".into(),
        "UPDATE customers SET id = -7 WHERE id = 7".into(),
        format!("UPDATE customers SET email = '{moved}' WHERE id = -7"),
        "CALL rumordb.wait_until_visible()".into(),
    ] {
        query_rows(&client, &sql).await;
    }
    let find_copies = |node_count| {
        let nodes = &cluster.list_nodes()[..node_count];
        let find_email = |email: &String| -> Vec<_> {
            nodes.iter().flat_map(|node| find_files(&node.data_directory, email)).collect()
        };
        emails.each_ref().map(find_email)
    };
    assert!(find_copies(3).iter().all(|files| !files.is_empty()));

    cluster.kill_nodes(&[3]).await;
    cluster.wait_for_state(0, &[3], "down").await;
    query_rows(&client, "DELETE FROM customers WHERE id = -7; VACUUM customers").await;
    assert_eq!(find_copies(3).concat(), [] as [PathBuf; 0]);
    cluster.restart_nodes().await;
    cluster.wait_until_up().await;
    wait_until("the node that was down has erased the values", async || {
        query_rows(&client, "VACUUM").await;
        find_copies(4).concat().is_empty()
    })
    .await;

    let sql = "SELECT primary_key FROM system.conflicts";
    assert_eq!(query_lines(&client, sql).await, [r#"{"id": 8}"#]);
    let sql = "SELECT count(*), sum(visits) FROM customers";
    assert_eq!(query_rows(&client, sql).await, [["19999", "100"]]);
    cluster.assert_identical_exports().await;
}
