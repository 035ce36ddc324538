//! The requester's side of a lookup: it gives each segment of a segment group its [`LookupTable`].

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::ScalarBuffer;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use futures::future::try_join;
use itertools::Itertools;
use rumordb_execution::{Executor, QueryId, TaskEnvironment};
use rumordb_kernels::{ColumnTable, count_set_bits};
use rumordb_replication::ReadPlan;
use rumordb_types::{Distribution, HashRange, PartitionId, SqlError, SqlResult, TableSchema};
use tokio::sync::OnceCell;

use super::derived_dictionary::merge_derived_keys;
use super::dimension::{DimensionIndex, DimensionRows, MatchedEntries, decode_rows};
use super::entries::{Entries, SegmentKeys};
use super::failover::OwnerCaller;
use super::key_set::OwnKeys;
use super::keys::Keys;
use super::protocol::{PartitionRequest, Selection};
use super::repartition::convert_batch;
use super::row_ranges::RowCollector;
use super::slices::KeySlices;
use crate::resources::{reserve_memory, run_in_parallel};
use crate::scan::{
    Encoding, EntryCodes, LookupTable, MatchPruner, Matches, MatchingRows, Program, SegmentScan,
};
use crate::specification::{
    Dimension, DimensionSource, Expression, Lookup, LookupKind, LookupMethod,
};
use crate::wire::{build_protocol_error, encode_message};

const RESULT_PURPOSE: &str = "result of a lookup";

/// Runs one lookup for one task.
pub(crate) struct LookupClient {
    lookup: Lookup,
    lookup_index: usize,
    encodings: Vec<Encoding>,
    /// The dimension's partitions, in hash order.
    partitions: Vec<(PartitionId, HashRange)>,
    own_partition: Option<PartitionId>,
    caller: OwnerCaller,
    pool: Arc<dyn MemoryPool>,
    fetched_rows: OnceCell<DimensionIndex>,
}

impl LookupClient {
    pub fn new(
        lookup: &Lookup,
        lookup_index: usize,
        program: &Program,
        environment: &Arc<TaskEnvironment>,
    ) -> SqlResult<Self> {
        let (executor, table) = (environment.get_executor(), &lookup.dimension.table);
        let partitions = match table.distribution {
            Distribution::Hash(_) => {
                let layout = &environment.get_read_plan().layout;
                layout
                    .partitions
                    .iter()
                    .map(|partition| (partition.id, partition.hash_range.clone()))
                    .collect()
            }
            Distribution::Replicated => vec![(environment.choose_local_partition(), 0..=u64::MAX)],
        };
        Ok(Self {
            lookup: lookup.clone(),
            lookup_index,
            encodings: program.lookups[lookup_index].encodings.clone(),
            partitions,
            own_partition: environment.get_partition(),
            caller: OwnerCaller {
                executor: Arc::clone(executor),
                query: environment.get_query_id(),
                read_plan: environment.get_read_plan().clone(),
                environment: Some(Arc::clone(environment)),
                is_background: false,
                table_name: table.name.clone(),
                encoded_dimension: encode_message(&lookup.dimension)?,
            },
            pool: Arc::clone(environment.get_memory_pool()),
            fetched_rows: OnceCell::new(),
        })
    }

    /// Returns a client for [`Self::fetch_hashes`] of stored `columns` of the hash-split `table`.
    pub(super) fn for_columns(
        table: Arc<TableSchema>,
        columns: Vec<(Expression, Encoding)>,
        executor: &Arc<Executor>,
        query: QueryId,
        read_plan: &ReadPlan,
        environment: Option<&Arc<TaskEnvironment>>,
    ) -> SqlResult<Self> {
        let (outputs, encodings) = columns.into_iter().unzip();
        let dimension = Dimension { outputs, ..Dimension::new(table) };
        let partitions = read_plan.layout.partitions.iter();
        Ok(Self {
            lookup_index: 0,
            encodings,
            partitions: partitions
                .map(|partition| (partition.id, partition.hash_range.clone()))
                .collect(),
            own_partition: None,
            caller: OwnerCaller {
                executor: Arc::clone(executor),
                query,
                read_plan: read_plan.clone(),
                environment: environment.cloned(),
                is_background: environment.is_none(),
                table_name: dimension.table.name.clone(),
                encoded_dimension: encode_message(&dimension)?,
            },
            lookup: Lookup {
                condition: None,
                kind: LookupKind::Inner,
                method: LookupMethod::SendKeys,
                is_small: false,
                large_columns: Vec::new(),
                keys: Vec::new(),
                dimension,
            },
            pool: Arc::clone(
                environment.map_or(executor.get_memory_pool(), |task| task.get_memory_pool()),
            ),
            fetched_rows: OnceCell::new(),
        })
    }

    /// Returns the matches of the integer keys with the ascending `hashes`, in consecutive pieces.
    pub(super) async fn fetch_hashes(
        self: &Arc<Self>,
        hashes: ScalarBuffer<u64>,
    ) -> SqlResult<Vec<MatchedEntries>> {
        let entries = Entries::Listed(Keys::Hashes(hashes.clone()), hashes);
        Ok(self.send_keys(&[entries].into(), None).await?.concat())
    }

    /// Returns whether the qualifying rows are estimated to fit one small message.
    pub fn has_small_dimension(&self) -> bool {
        self.lookup.is_small
    }

    /// Fetches the qualifying rows ahead of their first use, if that is the method of the lookup.
    pub async fn prefetch_rows(&self) -> SqlResult<()> {
        if self.lookup.method == LookupMethod::FetchRows {
            self.fetch_rows().await?;
        }
        Ok(())
    }

    /// Sets this lookup's table in each of `scans`, which must have those of the lookups before it.
    pub async fn resolve_segments(self: &Arc<Self>, scans: &[Arc<SegmentScan>]) -> SqlResult<()> {
        if self.lookup.method == LookupMethod::FetchKeySet {
            return self.match_key_set(scans).await;
        }
        let mut segments = run_in_parallel(scans.iter().cloned().map(|scan| {
            let client = Arc::clone(self);
            async move {
                SegmentKeys::collect_keys(&scan, client.lookup_index, &client.lookup, &client.pool)
                    .await
            }
        }))
        .await?;
        merge_derived_keys(scans, &mut segments, &self.lookup, &self.pool)?;
        // The first list of entries is the segment group's dictionary, if that is used.
        let root = self.choose_merged_dictionary(&segments);
        let mut lists = Vec::from_iter(root.clone());
        let mut users = Vec::new();
        for SegmentKeys { codes, entries, has_null_entry, merged, reservation, .. } in segments {
            let members = root.as_ref().and(merged).map(|(_, members)| members);
            lists.extend(members.is_none().then_some(entries));
            users.push((codes, has_null_entry, members, reservation));
        }
        let collector = match self.lookup.dimension.has_duplicate_keys() {
            true => Some(Arc::new(RowCollector::new(&self.pool)?)),
            false => None,
        };
        let mut results = self.match_lists(lists.into(), collector.as_ref()).await?.into_iter();
        let rows = match collector {
            Some(_) if self.lookup.method == LookupMethod::FetchRows => {
                let columns = self.fetch_rows().await?.get_columns().to_vec();
                Some(Arc::new(MatchingRows { columns, _reservation: None }))
            }
            collector => collector.map(|collector| collector.finish_rows(self.encodings.len())),
        };
        let merged_result = root.and_then(|_| results.next()).map(Arc::new);
        for (scan, (codes, has_null_entry, members, _)) in scans.iter().zip(users) {
            let (kind, pool, rows) = (self.lookup.kind, Arc::clone(&self.pool), rows.clone());
            let pruner = MatchPruner::new(scan, self.lookup_index);
            let build = move |matches| {
                let (matches, rows) = match pruner.zip(rows.as_ref()) {
                    Some((pruner, rows)) => pruner
                        .prune_matches(&matches, rows, &pool)
                        .map(|(matches, rows)| (matches, Some(rows)))?,
                    None => (matches, rows),
                };
                Ok(build_table(codes, has_null_entry, matches, kind, &pool)?.with_rows(rows))
            };
            match merged_result.clone().zip(members) {
                Some((result, members)) => scan.set_lookup_table(self.lookup_index, move || {
                    build(result.0.filter_entries(&members))
                }),
                None => {
                    let table = build(results.next().expect("each list has a result").0)?;
                    scan.set_lookup_table(self.lookup_index, || Ok(table));
                }
            }
        }
        Ok(())
    }

    /// Returns the segment group's dictionary, unless the entries of its `segments` are cheaper to send.
    fn choose_merged_dictionary(&self, segments: &[SegmentKeys]) -> Option<Entries> {
        let subsets = segments.iter().filter_map(|keys| keys.merged.as_ref());
        let (root, _) = subsets.clone().next()?;
        let entry_count: usize = subsets.map(|(_, members)| count_set_bits(members)).sum();
        (self.lookup.method == LookupMethod::FetchRows || root.get_count() <= entry_count)
            .then(|| root.clone())
    }

    async fn match_lists(
        self: &Arc<Self>,
        lists: Arc<[Entries]>,
        collector: Option<&Arc<RowCollector>>,
    ) -> SqlResult<Vec<(Matches, MemoryReservation)>> {
        let replies = match self.lookup.method {
            LookupMethod::SendKeys => {
                self.send_keys(&lists, collector).await?.into_iter().map(Some).collect()
            }
            _ => vec![None; lists.len()],
        };
        run_in_parallel(replies.into_iter().enumerate().map(|(index, reply)| {
            let (client, lists) = (Arc::clone(self), Arc::clone(&lists));
            async move {
                client.concatenate_matches(&match reply {
                    Some(pieces) => pieces,
                    None => vec![client.fetch_rows().await?.match_entries(&lists[index])?],
                })
            }
        }))
        .await
    }

    async fn match_key_set(&self, scans: &[Arc<SegmentScan>]) -> SqlResult<()> {
        let own_range =
            self.partitions.iter().find(|(partition, _)| Some(*partition) == self.own_partition);
        let (_, range) =
            own_range.ok_or_else(|| SqlError::internal("a fused scan needs a partition"))?;
        let build_request = |&(partition, _): &_| PartitionRequest {
            partition,
            selection: Selection::KeysInRange(range.clone()),
        };
        let replies = self.caller.call_owners(self.partitions.iter().map(build_request).collect());
        let (replies, keys) = try_join(replies, OwnKeys::index_keys(&scans[0], &self.pool)).await?;
        keys.match_replies(replies, scans, (self.lookup_index, self.lookup.kind), &self.pool).await
    }

    async fn fetch_rows(&self) -> SqlResult<&DimensionIndex> {
        let fetch = || async {
            let (pieces, encodings) = (self.fetch_pieces().await?, self.encodings.clone());
            DimensionIndex::build_index(&self.lookup.dimension, pieces, encodings, &self.pool)
        };
        self.fetched_rows.get_or_try_init(fetch).await
    }

    async fn fetch_pieces(&self) -> SqlResult<Vec<DimensionRows>> {
        let selection = match &self.lookup.dimension.source {
            DimensionSource::PrimaryKey => Selection::AllRows,
            DimensionSource::Repartitioned(_) => Selection::RowsInRange(0..=u64::MAX),
            DimensionSource::Grouped(_) => {
                return Err(SqlError::internal("a grouped dimension cannot be fetched whole"));
            }
            DimensionSource::Inline(rows) => {
                return Ok(vec![convert_batch(
                    &self.lookup.dimension,
                    &rows.batch,
                    &self.encodings,
                )?]);
            }
        };
        let build_request =
            |&(partition, _): &_| PartitionRequest { partition, selection: selection.clone() };
        let requests = self.partitions.iter().map(build_request).collect_vec();
        let replies = if self.lookup.is_small
            && let Some(replies) = self.caller.call_relay(&requests).await
        {
            replies
        } else {
            self.caller.call_owners(requests).await?
        };
        replies.iter().map(|reply| decode_rows(reply, &self.encodings)).collect()
    }

    /// Returns, for each of `lists`, the matches of its entries in each partition.
    async fn send_keys(
        self: &Arc<Self>,
        lists: &Arc<[Entries]>,
        collector: Option<&Arc<RowCollector>>,
    ) -> SqlResult<Vec<Vec<MatchedEntries>>> {
        let sorted_lists = run_in_parallel((0..lists.len()).map(|index| {
            let lists = Arc::clone(lists);
            async move { lists[index].read_sorted_keys() }
        }))
        .await?;
        let key_count: usize = sorted_lists.iter().map(|(keys, _)| keys.get_count()).sum();
        let byte_count = key_count * (10 + 6 * self.encodings.len());
        let _reservation = reserve_memory(&self.pool, "keys and replies of a lookup", byte_count)?;
        let mut slices: Vec<_> = (self.partitions.iter())
            .map(|(partition, range)| (*partition, KeySlices::slice_lists(&sorted_lists, range)))
            .filter(|(_, slices)| slices.count_keys() > 0)
            .collect();
        let mut results = HashMap::new();
        for may_abbreviate in [true, false] {
            results.extend(self.match_slices(&slices, may_abbreviate, collector).await?);
            slices.retain(|(partition, _)| !results.contains_key(partition));
        }
        if !slices.is_empty() {
            return Err(build_protocol_error("expected a reply to whole keys"));
        }
        let mut pieces = vec![Vec::new(); lists.len()];
        for new_pieces in
            self.partitions.iter().filter_map(|(partition, _)| results.remove(partition))
        {
            let pairs =
                pieces.iter_mut().zip(new_pieces).filter(|(_, piece)| !piece.matches.is_empty());
            pairs.for_each(|(list_pieces, piece)| list_pieces.push(piece));
        }
        Ok(pieces)
    }

    /// Returns the matches of each partition's `slices`, except where prefixes were not sufficient.
    async fn match_slices(
        self: &Arc<Self>,
        slices: &[(PartitionId, KeySlices)],
        may_abbreviate: bool,
        collector: Option<&Arc<RowCollector>>,
    ) -> SqlResult<Vec<(PartitionId, Vec<MatchedEntries>)>> {
        let slices = slices.iter().cloned().sorted_by_key(|(partition, _)| *partition);
        let requests = run_in_parallel(slices.clone().map(|(partition, slices)| {
            let client = Arc::clone(self);
            async move {
                let selection = slices.encode_selection(&client.lookup.dimension, may_abbreviate);
                Ok(PartitionRequest { partition, selection })
            }
        }));
        let replies = self.caller.call_owners(requests.await?).await?;
        let results =
            run_in_parallel(replies.into_iter().zip(slices).map(|(reply, (partition, slices))| {
                let (client, collector) = (Arc::clone(self), collector.cloned());
                async move {
                    let pieces =
                        slices.decode_reply(&reply, &client.encodings, collector.as_deref())?;
                    Ok(pieces.map(|pieces| (partition, pieces)))
                }
            }));
        Ok(results.await?.into_iter().flatten().collect())
    }

    fn concatenate_matches(
        &self,
        pieces: &[MatchedEntries],
    ) -> SqlResult<(Matches, MemoryReservation)> {
        let mut entries =
            BooleanBufferBuilder::new(pieces.iter().map(|piece| piece.matches.len()).sum());
        pieces.iter().for_each(|piece| entries.append_buffer(&piece.matches));
        let list_pieces =
            |index: usize| pieces.iter().map(|piece| piece.columns[index].clone()).collect();
        // The result for a key with several rows is its first row and its row count.
        let column_count =
            if self.lookup.dimension.has_duplicate_keys() { 2 } else { self.encodings.len() };
        let column_pieces: Vec<_> = (0..column_count).map(list_pieces).collect();
        let columns = ColumnTable::build_table(&column_pieces);
        let reservation = reserve_memory(&self.pool, RESULT_PURPOSE, columns.get_byte_count())?;
        Ok((Matches { entries: entries.finish(), columns }, reservation))
    }
}

fn build_table(
    codes: EntryCodes,
    has_null_entry: bool,
    mut matches: Matches,
    kind: LookupKind,
    pool: &Arc<dyn MemoryPool>,
) -> SqlResult<LookupTable> {
    if has_null_entry {
        let mut entries = BooleanBufferBuilder::new(matches.entries.len() + 1);
        entries.append_buffer(&matches.entries);
        entries.append(false);
        matches.entries = entries.finish();
    }
    LookupTable::build_table(codes, matches, kind, reserve_memory(pool, RESULT_PURPOSE, 0)?)
}
