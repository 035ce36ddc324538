//! The searches for conflicts at a replica. Each runs on a thread that waits while a page is unread.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, StringArray};
use arrow::datatypes::SchemaRef;
use futures::stream::{self, BoxStream, StreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_replication::service::convert_join_error;
use rumordb_replication::{CompactCut, ReadDeadline, Replication};
use rumordb_storage::{Conflict, ConflictFilter, ConflictValue, Storage, parse_conflict_id};
use rumordb_types::{
    OriginId, PartitionId, Seals, SqlError, SqlResult, SqlState, Value, VersionVector,
};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{
    ConflictTable, ID_COLUMN, KEY_COLUMN, KIND_COLUMN, LOST_COLUMN, Selection, TABLE_COLUMN,
};
use crate::values::{TypeFamily, format_value, get_type_family};

const PAGE_BYTE_COUNT: usize = 256 << 10;
/// How long a replica waits for the cut. Three replicas fail within 10 seconds.
const CUT_TIMEOUT: Duration = Duration::from_millis(2500);
/// A request gets an empty page after this time, so that a cancelled query ends its search.
const PAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// A search whose coordinator has failed ends after this time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
pub(in crate::system) enum PageRequest {
    /// Starts a search with this id, and asks for its first page.
    Open(u128, PartitionId, CompactCut, Arc<Selection>, ReadDeadline),
    /// Asks for the next page of a search.
    Continue(u128),
    /// Ends a search.
    Close(u128),
    /// [`Self::Open`] with the seals of the cut, from protocol version 9 on.
    OpenSealed(u128, PartitionId, CompactCut, Arc<Selection>, ReadDeadline, Vec<(OriginId, u64)>),
}

/// Some rows of one partition.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::system) struct Page {
    /// The `conflict_id` of each row.
    pub ids: Vec<u128>,
    /// The values of the selected columns, row by row.
    values: Vec<String>,
    pub is_last: bool,
}

/// The unfinished searches by id, each with the task that removes it when it is idle.
#[derive(Default)]
pub struct ConflictCursors(Mutex<HashMap<u128, (SharedSearch, AbortOnDropHandle<()>)>>);

/// It is `None` until the replica holds the cut.
type SharedSearch = Arc<tokio::sync::Mutex<Option<Search>>>;

/// Dropping it ends the search.
struct Search {
    full_pages: mpsc::Receiver<Page>,
    last_page: JoinHandle<SqlResult<Page>>,
}

impl ConflictCursors {
    pub(in crate::system) async fn answer_request(
        self: &Arc<Self>,
        replication: &Replication,
        request: PageRequest,
    ) -> SqlResult<Page> {
        let build_ended_error =
            || SqlError::new(SqlState::DATA_UNAVAILABLE, "the replica has ended its search");
        let (id, search) = match request {
            PageRequest::Open(id, ..) | PageRequest::OpenSealed(id, ..) => {
                (id, SharedSearch::default())
            }
            PageRequest::Continue(id) => {
                (id, self.0.lock().remove(&id).ok_or_else(build_ended_error)?.0)
            }
            PageRequest::Close(id) => {
                self.0.lock().remove(&id);
                return Ok(Page::default());
            }
        };
        let expiry = tokio::spawn(remove_idle_search(Arc::downgrade(self), id));
        self.0.lock().insert(id, (search.clone(), AbortOnDropHandle::new(expiry)));
        let mut search = search.lock().await;
        let seals = match &request {
            PageRequest::OpenSealed(.., ends) => ends.iter().copied().collect(),
            _ => replication.get_view().get_seals().clone(),
        };
        if let PageRequest::Open(_, partition, cut, selection, deadline)
        | PageRequest::OpenSealed(_, partition, cut, selection, deadline, _) = request
        {
            let cut = replication.expand_cut(&cut)?.vector;
            replication
                .catch_up_to_cut(partition, &cut, deadline.limit_timeout(CUT_TIMEOUT))
                .await?;
            *search = Some(Search::start(
                replication.get_storage().clone(),
                partition,
                (cut, seals),
                selection,
            ));
        }
        let page =
            timeout(PAGE_TIMEOUT, search.as_mut().ok_or_else(build_ended_error)?.receive_page());
        let page = page.await.unwrap_or_else(|_| Ok(Page::default()));
        if !page.as_ref().is_ok_and(|page| !page.is_last) {
            self.0.lock().remove(&id);
        }
        page
    }
}

async fn remove_idle_search(cursors: Weak<ConflictCursors>, id: u128) {
    sleep(IDLE_TIMEOUT).await;
    if let Some(cursors) = cursors.upgrade() {
        cursors.0.lock().remove(&id);
    }
}

impl Search {
    fn start(
        storage: Arc<Storage>,
        partition: PartitionId,
        (cut, seals): (VersionVector, Seals),
        selection: Arc<Selection>,
    ) -> Self {
        let (sender, full_pages) = mpsc::channel(1);
        let last_page = tokio::task::spawn_blocking(move || {
            let get_values = |column| selection.required_values.get(&column);
            let selects_key = get_values(KEY_COLUMN)
                .map(|keys| |key: &[ConflictValue]| keys.contains(&format_json(key)));
            let filter = ConflictFilter {
                table_names: get_values(TABLE_COLUMN),
                ids: get_values(ID_COLUMN),
                selects_key: selects_key.as_ref().map(|predicate| predicate as _),
                ..ConflictFilter::default()
            };
            let (mut page, mut byte_count) = (Page::default(), 0);
            storage.visit_conflicts(partition, (&cut, &seals), &filter, |conflicts| {
                for conflict in conflicts {
                    byte_count += page.add_conflict(&conflict, &selection)?;
                    if byte_count >= PAGE_BYTE_COUNT {
                        _ = sender.blocking_send(std::mem::take(&mut page));
                        byte_count = 0;
                    }
                }
                match sender.is_closed() {
                    true => Err(SqlError::new(SqlState::QUERY_CANCELED, "the scan has ended")),
                    false => Ok(()),
                }
            })?;
            Ok(Page { is_last: true, ..page })
        });
        Self { full_pages, last_page }
    }

    /// Must not be called again after the last page or an error.
    async fn receive_page(&mut self) -> SqlResult<Page> {
        match self.full_pages.recv().await {
            Some(page) => Ok(page),
            None => (&mut self.last_page).await.map_err(convert_join_error)?,
        }
    }
}

impl Page {
    /// Adds `conflict` if `selection` has its row, and returns the added size.
    fn add_conflict(&mut self, conflict: &Conflict, selection: &Selection) -> SqlResult<usize> {
        let mut conditions = selection.required_values.iter();
        if !conditions.all(|(&column, values)| values.contains(&format_column(conflict, column))) {
            return Ok(0);
        }
        let start = self.values.len();
        self.ids.push(parse_conflict_id(&conflict.id)?);
        self.values.extend(selection.columns.iter().map(|&column| format_column(conflict, column)));
        let sizes = self.values[start..].iter().map(|text| size_of::<String>() + text.len());
        Ok(size_of::<u128>() + sizes.sum::<usize>())
    }

    /// Returns the rows whose ids satisfy `is_included`. `schema` has the selected columns.
    pub fn build_batch(
        &self,
        schema: &SchemaRef,
        is_included: impl Fn(&u128) -> bool,
    ) -> SqlResult<RecordBatch> {
        let (rows, width) =
            (self.ids.iter().positions(is_included).collect_vec(), schema.fields().len());
        let build_column = |column| -> ArrayRef {
            Arc::new(StringArray::from_iter(
                rows.iter().map(|row| self.values.get(row * width + column)),
            ))
        };
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        Ok(RecordBatch::try_new_with_options(
            schema.clone(),
            (0..width).map(build_column).collect(),
            &options,
        )?)
    }
}

/// Returns the rows of `system.conflicts` that the local replica of `partition` reports.
pub fn stream_local_conflicts(
    replication: &Replication,
    partition: PartitionId,
    cut: VersionVector,
) -> SqlResult<BoxStream<'static, SqlResult<RecordBatch>>> {
    let schema = ConflictTable::new()?.schema;
    let selection = Selection {
        columns: (0..schema.fields().len()).collect(),
        required_values: Default::default(),
    };
    let (storage, seals) = (replication.get_storage(), replication.get_view().get_seals().clone());
    let search = Search::start(storage.clone(), partition, (cut, seals), selection.into());
    let read_batch = |state: Option<(Search, SchemaRef)>| async {
        let Some((mut search, schema)) = state else { return Ok(None) };
        let page = search.receive_page().await?;
        Ok(Some((
            page.build_batch(&schema, |_| true)?,
            (!page.is_last).then_some((search, schema)),
        )))
    };
    Ok(stream::try_unfold(Some((search, schema)), read_batch).boxed())
}

fn format_column(conflict: &Conflict, column: usize) -> String {
    match column {
        ID_COLUMN => conflict.id.clone(),
        TABLE_COLUMN => conflict.table_name.clone(),
        KEY_COLUMN => format_json(&conflict.primary_key),
        KIND_COLUMN => conflict.kind.to_string(),
        LOST_COLUMN => format_json(&conflict.lost_values),
        _ => format_json(&conflict.winning_values),
    }
}

/// Returns a JSON object in column order. A NUMERIC is a JSON number with all its digits.
fn format_json(values: &[ConflictValue]) -> String {
    let format_member = |ConflictValue { column_name, column_type, value, .. }: &ConflictValue| {
        let text = format_value(*column_type, value);
        let json = match (value, get_type_family(*column_type)) {
            (Value::Null, _) => "null".to_owned(),
            (Value::Boolean(value), _) => value.to_string(),
            (Value::Float(bits), _) if f64::from_bits(*bits).is_finite() => text,
            (_, TypeFamily::Integer | TypeFamily::Numeric) => text,
            _ => serde_json::Value::from(text).to_string(),
        };
        format!("{}: {json}", serde_json::Value::from(column_name.as_str()))
    };
    format!("{{{}}}", values.iter().map(format_member).join(", "))
}
