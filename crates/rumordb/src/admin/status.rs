//! Shows `system.layout`, and waits for the end of a layout change.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rumordb_types::layout::REPLICA_COUNT;

use super::connection::AdminConnection;
use crate::sql_client::{TextRows, print_table};

const STATUS_SQL: &str = "SELECT node, layout.region, role, coalesce(state, '-'), partition_count, \
    target_partition_count, coalesce(copied_percent::text || '%', '-'), phase, is_awaited \
    FROM system.layout LEFT JOIN system.nodes USING (node) ORDER BY length(node), node";
const HEADER: [&str; 7] = ["node", "region", "role", "state", "partitions", "target", "copied"];
const NAME_INDEX: usize = 0;
const ROLE_INDEX: usize = 2;
const STATE_INDEX: usize = 3;
const PARTITION_COUNT_INDEX: usize = 4;
const COPIED_INDEX: usize = 6;
const PHASE_INDEX: usize = 7;
const AWAITED_INDEX: usize = 8;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A wait fails once no node has answered for this long.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_LISTED_NODE_COUNT: usize = 6;

struct Status(TextRows);

impl Status {
    async fn fetch(connection: &mut AdminConnection) -> Result<Self> {
        connection.query_rows(STATUS_SQL).await.map(Self)
    }

    /// Returns whether no change is in progress, and the nodes with `removed_names` are removed.
    fn is_stable(&self, removed_names: &[String]) -> bool {
        self.0.iter().all(|row| {
            row[PHASE_INDEX] == "stable"
                && match row[ROLE_INDEX].as_str() {
                    "active" => !removed_names.contains(&row[NAME_INDEX]),
                    "suspended" if removed_names.contains(&row[NAME_INDEX]) => false,
                    "suspended" | "removed" | "dead" => row[PARTITION_COUNT_INDEX] == "0",
                    _ => false,
                }
        })
    }

    /// Returns the draining nodes, if they must stay because too few others remain.
    fn list_blocked_drains(&self) -> Vec<&String> {
        let list_names = |role: &str| {
            let rows = self.0.iter().filter(|row| row[ROLE_INDEX] == role);
            rows.map(|row| &row[NAME_INDEX]).collect::<Vec<_>>()
        };
        let is_layout_final = self.0.iter().all(|row| {
            let is_member = !matches!(row[ROLE_INDEX].as_str(), "suspended" | "removed" | "dead");
            row[PHASE_INDEX] == "stable" && is_member == (row[PARTITION_COUNT_INDEX] != "0")
        });
        let names = list_names("draining");
        let is_blocked =
            is_layout_final && list_names("active").len() + names.len() <= REPLICA_COUNT;
        if is_blocked { names } else { Vec::new() }
    }

    /// Returns the phase and the nodes that it waits for, those that are down first.
    fn describe_progress(&self) -> String {
        let mut awaited: Vec<_> = self.0.iter().filter(|row| row[AWAITED_INDEX] == "t").collect();
        awaited.sort_by_key(|row| row[STATE_INDEX] != "down");
        let phase = self.0.first().map_or("", |row| &row[PHASE_INDEX]);
        let mut text = format!("layout: {phase}");
        for (index, row) in awaited.iter().enumerate().take(MAX_LISTED_NODE_COUNT) {
            text += if index == 0 { "; waiting for " } else { ", " };
            text += &row[NAME_INDEX];
            if row[STATE_INDEX] == "down" {
                text += " (down)";
            } else if phase == "copying" && row[COPIED_INDEX] != "-" {
                text += &format!(" ({})", row[COPIED_INDEX]);
            }
        }
        if let Some(other_count @ 1..) = awaited.len().checked_sub(MAX_LISTED_NODE_COUNT) {
            text += &format!(" and {other_count} more");
        }
        text
    }
}

pub async fn print_status(connection: &mut AdminConnection) -> Result<()> {
    let status = Status::fetch(connection).await?;
    print_table("", &HEADER, &status.0);
    println!("{}", status.describe_progress());
    Ok(())
}

/// Prints the progress until no change is in progress and the nodes with `removed_names` are removed.
pub async fn wait_until_stable(
    connection: &mut AdminConnection,
    removed_names: &[String],
) -> Result<()> {
    let mut status = Status::fetch(connection).await?;
    let (mut printed_text, mut answer_time) = (String::new(), Instant::now());
    while !status.is_stable(removed_names) {
        let blocked_names = status.list_blocked_drains();
        if let Some(name) = blocked_names.first() {
            let message = format!(
                "node {name} cannot be drained, because fewer copies of each row would remain; its \
                 drain continues once you add a node"
            );
            let is_awaited = blocked_names.iter().any(|name| removed_names.contains(name));
            ensure!(!is_awaited && !removed_names.is_empty(), message);
            eprintln!("warning: {message}");
            return Ok(());
        }
        let text = status.describe_progress();
        if text != printed_text {
            eprintln!("{text}");
            printed_text = text;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        match Status::fetch(connection).await {
            Ok(new_status) => (status, answer_time) = (new_status, Instant::now()),
            Err(_) if answer_time.elapsed() < OUTAGE_TIMEOUT => {}
            Err(error) => {
                return Err(error).context("the change continues, but its progress is unknown");
            }
        }
    }
    Ok(())
}
