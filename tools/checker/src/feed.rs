//! The table `feed`, which jobs reload or swap while other clients append to it.
//!
//! A load is the lines 1 to [`LOAD_LINE_COUNT`] of one id, and an appended row has the line 0. A job
//! moves the appended rows that it reads to `feed_archive`. Neither table has a key.

use std::iter::once;

use crate::history::FeedAction;
use crate::schema::format_insert;

pub const FEED_TABLE: &str = "feed";
pub const LOAD_LINE_COUNT: i64 = 3;
/// The id of the load that the table is created with.
pub const INITIAL_LOAD_ID: u32 = 0;
/// Lists `feed`, its archive, and the tables that have lost its name.
pub const FEED_TABLES_QUERY: &str = "SELECT tablename FROM pg_tables WHERE tablename LIKE 'feed%'";

pub fn format_feed_setup() -> String {
    const COLUMNS: &str = "(id bigint, line_number bigint)";
    let load = format_load(INITIAL_LOAD_ID);
    format!("CREATE TABLE feed {COLUMNS}; CREATE TABLE feed_archive {COLUMNS}; {load}")
}

/// Returns the query strings of one transaction.
pub fn format_feed_write(id: u32, action: FeedAction) -> Vec<String> {
    let replacement = match action {
        FeedAction::Append => return vec![format_insert(FEED_TABLE, [[id.into(), 0]])],
        FeedAction::Reload => ["TRUNCATE feed".to_owned(), format_load(id) + "COMMIT"],
        FeedAction::Swap => [
            format!(
                "CREATE TABLE new_feed AS SELECT {id}::bigint AS id, line_number::bigint \
                 FROM generate_series(1, {LOAD_LINE_COUNT}) AS line_number"
            ),
            "DROP TABLE feed; ALTER TABLE new_feed RENAME TO feed; COMMIT".to_owned(),
        ],
    };
    let archival = "BEGIN; INSERT INTO feed_archive SELECT * FROM feed WHERE line_number = 0";
    once(archival.to_owned()).chain(replacement).collect()
}

fn format_load(id: u32) -> String {
    format_insert(FEED_TABLE, (1..=LOAD_LINE_COUNT).map(|line_number| [id.into(), line_number]))
}
