//! Sends all published rows of a store, page by page.
//!
//! The open query of a reload holds its cut and its layout. A store is no member of the cluster, so neither
//! may depend on it: a task owns the query, and ends it if the store stalls or the layout has changed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use rumordb_types::{Cut, SqlError, SqlResult, SqlState};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::feed::FeedReader;
use crate::node::Node;

/// A page ends with the batch that reaches this size.
const PAGE_BYTES: usize = 256 << 10;
/// The time in which a store must request the next page.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const LAYOUT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a reload continues after the layout of its queries has been replaced.
const LAYOUT_TIMEOUT: Duration = Duration::from_secs(10);

/// The index of a table and some of its encoded rows, or `None` after the last.
type Page = Option<(usize, Bytes)>;
type PageSender = oneshot::Sender<SqlResult<Page>>;

/// The remaining rows of a reload. Dropping it ends its task.
pub(super) struct Reload {
    requests: mpsc::UnboundedSender<PageSender>,
    _stop_on_drop: oneshot::Sender<()>,
}

impl Reload {
    pub fn start(node: Arc<Node>, reader: FeedReader) -> Self {
        let ((requests, receiver), (_stop_on_drop, stop)) =
            (mpsc::unbounded_channel(), oneshot::channel());
        tokio::spawn(async move {
            tokio::select! {
                _ = stop => {}
                () = wait_for_layout_change(&node) => {}
                _ = send_pages(&node, reader, receiver) => {}
            }
        });
        Self { requests, _stop_on_drop }
    }

    pub async fn read_page(&self) -> SqlResult<Page> {
        let (sender, page) = oneshot::channel();
        let _ = self.requests.send(sender);
        page.await.map_err(|_| {
            let message = format!(
                "the reload starts again, because the layout of the cluster has changed or the store has \
                 requested no page for {IDLE_TIMEOUT:?}"
            );
            SqlError::new(SqlState::QUERY_CANCELED, message)
        })?
    }
}

async fn wait_for_layout_change(node: &Node) {
    let get_layout = || Arc::downgrade(&node.replication.choose_lookup_cut(&Cut::default()).layout);
    let first_layout = get_layout();
    while get_layout().ptr_eq(&first_layout) {
        sleep(LAYOUT_POLL_INTERVAL).await;
    }
    sleep(LAYOUT_TIMEOUT).await;
}

/// Answers `requests`, until none arrives within [`IDLE_TIMEOUT`].
async fn send_pages(
    node: &Node,
    mut reader: FeedReader,
    mut requests: mpsc::UnboundedReceiver<PageSender>,
) {
    let (mut index, mut open_batches) = (0, None);
    while let Ok(Some(sender)) = timeout(IDLE_TIMEOUT, requests.recv()).await {
        let read_page = async {
            let _permit = node.feed_rounds.page_permits.acquire().await;
            while index < reader.publication.tables.len() {
                let (page_index, mut page) = (index, Vec::new());
                let batches = match &mut open_batches {
                    Some(batches) => batches,
                    None => open_batches.insert(reader.stream_changes(index, "").await?),
                };
                while page.len() < PAGE_BYTES {
                    let Some(batch) = batches.try_next().await? else {
                        (index, open_batches) = (index + 1, None);
                        break;
                    };
                    page.extend(reader.encode_changes(index, batch).await?.into_values().flatten());
                }
                if !page.is_empty() {
                    return Ok(Some((page_index, page.into())));
                }
            }
            Ok(None)
        };
        let _ = sender.send(read_page.await);
    }
}
