//! Reads the changes of publications for the stores of a gateway.
//!
//! Requests wait for the next *round*, which chooses one cut. The stores that have equal publications and cuts
//! form a group, and one query of `rumordb.changes` for each table serves them all. After a round all its
//! stores have its cut, so the work of a gateway does not grow with their number.
//!
//! A store that returns has a cut of its own, and so costs as much as all others together. Only the largest
//! group of each publication therefore starts at once. The others take turns, and so do the pages of reloads.
//!
//! A store without a comparable cut, or with too many changes, *reloads* its tables at a cut of its own.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int32Type;
use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_catalog::CatalogTable;
use rumordb_sql::TimeZone;
use rumordb_store::message::{
    BootId, ChangeRequest, FeedPosition, MAX_CHANGE_BYTES, Response, RowChange, hash_tables,
};
use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{Cut, SqlError, SqlResult, SqlState};
use tokio::sync::{Semaphore, oneshot};

use super::definitions::format_copy_cut;
use super::feed_queries::{FeedQueries, needs_store_join};
use super::publication::{Publication, list_published_columns};
use super::reload::Reload;
use super::{build_text_argument, is_replicated_cut, parse_comparable_cut, resolve_replicated_cut};
use crate::node::Node;
use crate::session::{BatchStream, Session};
use crate::values::{convert_computed_columns, read_rows};

/// The time from the first request of a round to its start.
const ROUND_DELAY: Duration = Duration::from_millis(1500);
/// The smaller groups that a gateway reads at the same time, and also the pages of reloads.
const CONCURRENT_READ_COUNT: usize = 2;
/// The boots of one request. Only a store that starts this often while it is offline has more.
const MAX_BOOT_COUNT: usize = 1000;
/// The time between two searches for the unchanged rows that a condition on the time has added or removed.
const AGING_INTERVAL_MICROSECONDS: u64 = 60_000_000;
/// How far a search looks back from the cut of a store. That covers its last search, also at another gateway.
const AGING_OVERLAP_MICROSECONDS: u64 = 2 * AGING_INTERVAL_MICROSECONDS + 15_000_000;

/// The requests that wait for the next round of a node.
pub struct FeedRounds {
    /// By the hash of the tables and the cut.
    groups: Mutex<HashMap<(u64, String), Group>>,
    /// The publication that each store has last had.
    publications: Mutex<HashMap<i32, Arc<Publication>>>,
    /// The cut of the last round that has had one.
    last_cut: Mutex<Cut>,
    group_permits: Semaphore,
    pub(super) page_permits: Semaphore,
}

struct Group {
    publication: Arc<Publication>,
    since: Cut,
    members: Vec<Member>,
}

struct Member {
    store_id: i32,
    boot_ids: Vec<BootId>,
    /// Gets `None` if the store must reload.
    sender: oneshot::Sender<SqlResult<Option<Response>>>,
}

/// Encoded changes by store. Those with the key `None` are for all stores.
type RoutedChanges = HashMap<Option<i32>, Vec<u8>>;

/// The reads of a publication for some stores, at one cut.
pub(super) struct FeedReader {
    session: Session,
    pub publication: Arc<Publication>,
    store_ids: Vec<i32>,
    /// The text of the cut.
    cut: String,
}

/// Returns the response to `request` of `store_id`, and the reload that it starts, if any.
pub(super) async fn read_changes(
    node: &Arc<Node>,
    store_id: i32,
    mut request: ChangeRequest,
) -> SqlResult<(Response, Option<Reload>)> {
    request.boot_ids.truncate(MAX_BOOT_COUNT);
    let mut result = read_changes_since_cut(node, store_id, &request).await;
    let is_replicated = request.cut.as_ref().map(|text| is_replicated_cut(node, text));
    match &mut result {
        Ok((Response::Changes(position, _), _)) => {
            position.is_start_replicated = is_replicated == Some(true)
        }
        // The copy can have commits of a gateway that is cut off from this one. It gives those up until the heal.
        Err(error) if error.state == SqlState::DATA_UNAVAILABLE && is_replicated == Some(false) => {
            let since = parse_comparable_cut(node, request.replicated_cut.as_deref())?;
            return start_reload(node, store_id, &request, since).await;
        }
        _ => {}
    }
    result
}

/// Does what [`read_changes`] does, at a cut that includes that of `request`.
async fn read_changes_since_cut(
    node: &Arc<Node>,
    store_id: i32,
    request: &ChangeRequest,
) -> SqlResult<(Response, Option<Reload>)> {
    let publication = node.feed_rounds.read_publication(node, store_id).await?;
    let since = parse_comparable_cut(node, request.cut.as_deref())?;
    if let (Some(text), Some(since)) = (request.cut.clone(), since.clone())
        && request.tables_hash == hash_tables(&publication.tables)
    {
        let (sender, response) = oneshot::channel();
        let member = Member { store_id, boot_ids: request.boot_ids.clone(), sender };
        let has_join =
            (0..publication.tables.len()).any(|index| needs_store_join(&publication, index));
        let group = Group { publication, since, members: Vec::new() };
        join_round(node, (request.tables_hash, text), group, member);
        match response.await.map_err(|_| SqlError::internal("the round of changes has panicked"))? {
            Ok(Some(response)) => return Ok((response, None)),
            // The query of a single store has no join, and so needs little memory.
            Err(error) if error.state == SqlState::OUT_OF_MEMORY && has_join => {}
            Err(error) if error.state != SqlState::SNAPSHOT_TOO_OLD => return Err(error),
            _ => {}
        }
    }
    start_reload(node, store_id, request, since).await
}

/// Starts a reload at a cut that includes `since`, and the entries that have left the store's outbox.
async fn start_reload(
    node: &Arc<Node>,
    store_id: i32,
    request: &ChangeRequest,
    since: Option<Cut>,
) -> SqlResult<(Response, Option<Reload>)> {
    // DDL during the round can be the cause.
    let publication = node.feed_rounds.read_publication(node, store_id).await?;
    let mut token = resolve_replicated_cut(node, request.released_cut.as_deref()).await?;
    token.join(&since.unwrap_or_default());
    let cut = node.replication.choose_cut(&token).await?.cut;
    let mut reader = FeedReader::open(node.clone(), publication.clone(), vec![store_id], cut)?;
    let position = reader.read_positions(&request.boot_ids).await?(store_id);
    let reload = Reload::start(node.clone(), reader);
    Ok((Response::Reload(position, publication.tables.clone()), Some(reload)))
}

impl Default for FeedRounds {
    fn default() -> Self {
        Self {
            groups: Mutex::default(),
            publications: Mutex::default(),
            last_cut: Mutex::default(),
            group_permits: Semaphore::new(CONCURRENT_READ_COUNT),
            page_permits: Semaphore::new(CONCURRENT_READ_COUNT),
        }
    }
}

impl FeedRounds {
    async fn read_publication(
        &self,
        node: &Arc<Node>,
        store_id: i32,
    ) -> SqlResult<Arc<Publication>> {
        let cached = self.publications.lock().get(&store_id).cloned();
        let publication = Publication::read(node, store_id, cached).await?;
        let mut publications = self.publications.lock();
        // The entry of a store that has left must not retain an outdated catalog.
        publications.retain(|_, known| Arc::ptr_eq(&known.catalog, &publication.catalog));
        publications.insert(store_id, publication.clone());
        Ok(publication)
    }
}

/// Adds `member` to the group with `key`, which is `new_group` if the round lacks it.
fn join_round(node: &Arc<Node>, key: (u64, String), new_group: Group, member: Member) {
    let mut groups = node.feed_rounds.groups.lock();
    if groups.is_empty() {
        tokio::spawn(run_round(node.clone()));
    }
    groups.entry(key).or_insert(new_group).members.push(member);
}

async fn run_round(node: Arc<Node>) {
    tokio::time::sleep(ROUND_DELAY).await;
    let cut = node.replication.choose_cut(&Cut::default()).await;
    let result = cut.map(|plan| *node.feed_rounds.last_cut.lock() = plan.cut);
    let (groups, mut publication_hashes) =
        (std::mem::take(&mut *node.feed_rounds.groups.lock()), HashSet::new());
    let groups = groups.into_iter().sorted_by_key(|(_, group)| Reverse(group.members.len()));
    for ((hash, since), group) in groups {
        let (node, result) = (node.clone(), result.clone());
        let is_largest = publication_hashes.insert(hash);
        tokio::spawn(async move {
            let responses = async {
                result?;
                let permit = (!is_largest).then(|| node.feed_rounds.group_permits.acquire());
                let _permit = OptionFuture::from(permit).await;
                if group.members.iter().all(|member| member.sender.is_closed()) {
                    return Ok(Vec::new());
                }
                // After a wait, the cut of a later round lets the stores join the largest group.
                let cut = node.feed_rounds.last_cut.lock().clone();
                read_group_changes(node.clone(), &group, &since, cut).await
            };
            let mut responses = responses.await.map(Vec::into_iter);
            for member in group.members {
                let response = responses.as_mut().map(|responses| responses.next().flatten());
                let _ = member.sender.send(response.map_err(|error| error.clone()));
            }
        });
    }
}

/// Returns the response to each member of `group`, or `None` if it has too many changes.
async fn read_group_changes(
    node: Arc<Node>,
    group: &Group,
    since: &str,
    mut cut: Cut,
) -> SqlResult<Vec<Option<Response>>> {
    cut.join(&group.since);
    let earlier_time = find_aging_start(&node, &group.since, &cut);
    let store_ids = group.members.iter().map(|member| member.store_id).sorted().dedup().collect();
    let mut reader = FeedReader::open(node, group.publication.clone(), store_ids, cut)?;
    let (mut tables, mut sizes) = (Vec::new(), HashMap::<Option<i32>, usize>::new());
    let is_too_large = |sizes: &HashMap<_, usize>, store_id| {
        [None, Some(store_id)].iter().filter_map(|key| sizes.get(key)).sum::<usize>()
            > MAX_CHANGE_BYTES
    };
    for index in 0..group.publication.tables.len() {
        let (mut batches, mut changes) =
            (reader.stream_changes(index, since).await?, RoutedChanges::new());
        if let Some(time) = earlier_time {
            batches = batches.chain(reader.stream_aged_rows(index, time).await?).boxed();
        }
        while let Some(batch) = batches.try_next().await? {
            for (key, bytes) in reader.encode_changes(index, batch).await? {
                let size = sizes.entry(key).or_default();
                *size += bytes.len();
                if *size <= MAX_CHANGE_BYTES {
                    changes.entry(key).or_default().extend(bytes);
                }
            }
            if reader.store_ids.iter().all(|&store_id| is_too_large(&sizes, store_id)) {
                return Ok(Vec::new());
            }
        }
        let changes = changes.into_iter().map(|(key, bytes)| (key, Bytes::from(bytes)));
        tables.push(changes.collect::<HashMap<_, _>>());
    }
    let boot_ids =
        group.members.iter().flat_map(|member| member.boot_ids.clone()).sorted().collect_vec();
    let build_position = reader.read_positions(&boot_ids).await?;
    let build_response = |&Member { store_id, .. }: &Member| {
        let list_parts = |changes: &HashMap<_, Bytes>| {
            [None, Some(store_id)].iter().filter_map(|key| changes.get(key).cloned()).collect()
        };
        let response =
            Response::Changes(build_position(store_id), tables.iter().map(list_parts).collect());
        (!is_too_large(&sizes, store_id)).then_some(response)
    };
    Ok(group.members.iter().map(build_response).collect())
}

/// Returns the time from which a copy at `since` needs the aged rows, if a search is due before `cut`. Each
/// gateway starts its searches at another second.
fn find_aging_start(node: &Node, since: &Cut, cut: &Cut) -> Option<i64> {
    let offset = hash_to_integer(&node.replication.get_network().get_node_id());
    let count_intervals = |cut: &Cut| {
        (cut.timestamp.0 + offset % AGING_INTERVAL_MICROSECONDS) / AGING_INTERVAL_MICROSECONDS
    };
    (count_intervals(since) < count_intervals(cut))
        .then(|| since.timestamp.0.saturating_sub(AGING_OVERLAP_MICROSECONDS) as i64)
}

impl FeedReader {
    /// Starts a transaction at `cut`, joined with the definitions of `publication`.
    fn open(
        node: Arc<Node>,
        publication: Arc<Publication>,
        store_ids: Vec<i32>,
        mut cut: Cut,
    ) -> SqlResult<Self> {
        let definitions = publication.sources.iter().chain(publication.list_functions());
        definitions.for_each(|definition| cut.join(&definition.creation));
        let (text, mut session) =
            (format_copy_cut(&node, &publication, &cut)?, Session::start_internal(node)?);
        // All filters of a publication have the time zone of one statement.
        let filters = (0..publication.tables.len()).map(|index| publication.get_filter(index));
        let filters: Vec<_> = filters.try_collect()?;
        let zone = filters.iter().find_map(|filter| filter.time_zone.clone());
        session.apply_startup_parameters(
            zone.map(|zone| ("TimeZone".into(), zone)).into_iter().collect(),
        )?;
        session.record_read(cut, Vec::new(), Default::default());
        Ok(Self { session, publication, store_ids, cut: text })
    }

    /// Returns a function from the id of a store to its position.
    async fn read_positions(
        &mut self,
        boot_ids: &[BootId],
    ) -> SqlResult<impl Fn(i32) -> FeedPosition + use<>> {
        let (stores, cut) =
            (self.session.read_progress(&self.store_ids, boot_ids).await?, self.cut.clone());
        Ok(move |store_id| {
            let boots = stores.get(&store_id).into_iter().flatten();
            let sequences = boots.map(|(&boot_id, progress)| (boot_id, progress.applied_sequence));
            FeedPosition {
                cut: cut.clone(),
                sequences: sequences.collect(),
                is_start_replicated: false,
            }
        })
    }

    /// Returns the store or NULL, the sign and the published columns of the changes of the table with `index`.
    pub async fn stream_changes(&mut self, index: usize, since: &str) -> SqlResult<BatchStream> {
        let (publication, store_ids) = (self.publication.clone(), self.store_ids.clone());
        let format_query =
            move || FeedQueries::new(&publication, index, &store_ids)?.format_change_query();
        let query = self.session.node.run_planning(format_query).await?;
        let batches = self.session.stream_rows(&query, &[build_text_argument(since)]).await?;
        // The query names the table, its columns and its functions, and the cut can have later DDL on them.
        let is_unchanged = |known: &Arc<CatalogTable>| {
            self.session.snapshot.catalog.find_relation(&known.name).is_some_and(|planned| {
                planned.schema == known.schema
                    && planned.find_function_text() == known.find_function_text()
            })
        };
        let source = &self.publication.sources[index];
        if is_unchanged(source)
            && self.publication.get_filter(index)?.functions.values().all(is_unchanged)
        {
            return Ok(batches);
        }
        let message = format!("the definition or the filter of table {} has changed", source.name);
        Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message))
    }

    /// Returns the same columns of the rows that the filter has started or stopped to select since
    /// `earlier_time`. It uses the definitions that [`Self::stream_changes`] has just checked.
    async fn stream_aged_rows(
        &mut self,
        index: usize,
        earlier_time: i64,
    ) -> SqlResult<BatchStream> {
        let (publication, store_ids) = (self.publication.clone(), self.store_ids.clone());
        let build_queries = move || {
            FeedQueries::new(&publication, index, &store_ids)?.build_aging_queries(earlier_time)
        };
        let mut streams = Vec::new();
        for query in self.session.node.run_planning(build_queries).await? {
            let rows = self.session.run_query(&query, &Arc::default(), Vec::new()).await?;
            streams.push(self.session.node.run_stream(rows.source.into_stream()));
        }
        Ok(stream::iter(streams).flatten().boxed())
    }

    pub async fn encode_changes(
        &mut self,
        index: usize,
        batch: RecordBatch,
    ) -> SqlResult<RoutedChanges> {
        let publication = self.publication.clone();
        let byte_count = crate::session::bulk::measure_batch(&batch);
        let encode = move || {
            encode_changes(
                &publication.sources[index],
                &publication.tables[index].primary_key,
                &batch,
            )
        };
        self.session.node.run_conversion(byte_count, encode).await
    }
}

/// Encodes a `batch` of [`FeedReader::stream_changes`]. `primary_key` indexes the published columns.
fn encode_changes(
    table: &CatalogTable,
    primary_key: &[usize],
    batch: &RecordBatch,
) -> SqlResult<RoutedChanges> {
    let [store_ids, signs] = [0, 1].map(|column| batch.column(column).as_primitive::<Int32Type>());
    let (columns, arrays) = (list_published_columns(table), &batch.columns()[2..]);
    let arrays = convert_computed_columns(&table.schema, &columns, arrays, TimeZone::UTC)?;
    let mut changes = RoutedChanges::new();
    for ((row, store_id), &sign) in
        read_rows(&arrays)?.into_iter().zip(store_ids).zip(signs.values())
    {
        let change = match sign > 0 {
            true => RowChange::Added(row),
            false => {
                RowChange::Removed(primary_key.iter().map(|&column| row[column].clone()).collect())
            }
        };
        change.append_encoding(changes.entry(store_id).or_default());
    }
    Ok(changes)
}
