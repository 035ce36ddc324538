//! *Large writes*, whose rows do not fit in one commit.
//!
//! The rows go to a staged generation, which no other session can read, in any number of commits: from
//! the nodes that compute them (`row_writer`), or else from this one (`bulk`). Once all are published, the
//! statement adds the adoption of the generation to its transaction. So they become visible in one step.
//!
//! A generation gets the rows of one attempt of one statement. After an interruption the statement
//! starts again with another, so no row counts twice, and a savepoint never divides a generation.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::AsArray;
use bytes::Bytes;
use datafusion::sql::sqlparser::ast;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rumordb_catalog::{
    CatalogTable, Privilege, StagedTable, extend_read_cuts, list_adopted_generations,
};
use rumordb_maintenance::StagingLease;
use rumordb_query::DeferredQuery;
use rumordb_replication::NodeState;
use rumordb_replication::service::{decode_message, encode_message};
use rumordb_sql::{ResultColumn, convert_error};
use rumordb_transaction::build_replacement_error;
use rumordb_types::{
    Cut, Mutation, NodeId, Partition, RetryReason, SqlError, SqlResult, SqlState, TableId,
    TableSchema,
};

use super::row_writer::{ChunkTarget, WriteRequest, WriteResponse};
use super::{Arguments, BatchStream, Session};
use crate::plan::ColumnMapping;
use crate::system::QueryRegistration;

/// The estimated size of a result from which the nodes that compute it write it.
const MIN_DISTRIBUTED_BYTES: usize = 32 << 20;
/// How long a statement waits for the publication of its chunks while all their nodes are up.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(120);
/// The same while one is not. A mirror publishes them within this time, if it is reachable.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(10);
const STABILITY_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A staged generation of the open transaction.
pub(super) struct StagedGeneration {
    lease: StagingLease,
    nonce: u64,
    pub target: ChunkTarget,
}

/// The rows of a query that a statement writes.
pub(super) struct WriteSource {
    pub columns: Arc<[ResultColumn]>,
    pub rows: SourceRows,
}

/// The forms of those rows.
pub(super) enum SourceRows {
    Stream(BatchStream),
    /// The query is planned, and its cut is fixed. It has not started, because its result is large.
    Deferred(Box<DeferredQuery>, QueryRegistration),
}

impl Session {
    /// Returns whether chunks can reach two replicas of each partition, in two regions if it has several.
    /// Only then can none become void. Otherwise a write is one commit, which is lost whole or not at all.
    pub(super) fn can_stage_rows(&self) -> bool {
        let view = self.node.replication.get_view();
        self.has_staging_replicas(|node| view.is_reconciled(node))
    }

    /// Waits until [`Self::can_stage_rows`] holds, and returns false after a timeout. Nodes count as down
    /// or as lagging for a while after a start, and on an overloaded machine.
    pub(super) async fn wait_for_staging_replicas(&mut self) -> bool {
        let start_time = Instant::now();
        while !self.can_stage_rows() {
            let view = self.node.replication.get_view();
            let is_reachable = |node| view.get_node_state(node) != NodeState::Down;
            let timeout = match self.has_staging_replicas(is_reachable) {
                true => PUBLICATION_TIMEOUT,
                false => TAKEOVER_TIMEOUT,
            };
            if self.node.store.is_some() || start_time.elapsed() >= timeout {
                return false;
            }
            tokio::time::sleep(STABILITY_POLL_INTERVAL).await;
        }
        true
    }

    fn has_staging_replicas(&self, is_current: impl Fn(NodeId) -> bool) -> bool {
        let view = self.node.replication.get_view();
        let layout = view.get_layout();
        let is_redundant = |partition: &Partition| {
            let all = partition.replicas.iter().filter_map(|&node| layout.get_node(node));
            let current = all.clone().filter(|node| is_current(node.id));
            current.clone().count() >= partition.replicas.len().min(2)
                && (all.map(|node| &node.region).all_equal()
                    || !current.map(|node| &node.region).all_equal())
        };
        self.node.store.is_none() && layout.partitions.iter().all(is_redundant)
    }

    /// Starts `query`, or only plans it if its nodes can write its rows.
    pub(super) async fn open_write_source(
        &mut self,
        query: &Arc<ast::Statement>,
        arguments: &Arguments,
    ) -> SqlResult<WriteSource> {
        let min_deferred_bytes = self.can_stage_rows().then_some(MIN_DISTRIBUTED_BYTES);
        self.start_query(query, arguments, Vec::new(), min_deferred_bytes).await
    }

    /// Returns whether the transaction has created or truncated `table`, and has written no row since.
    /// After `IF NOT EXISTS` that does not hold, because others can write the same generation.
    pub(super) fn is_new_and_empty(&self, table: &CatalogTable) -> bool {
        let id = table.schema.id;
        self.scope.catalog.is_some()
            && (id != table.privilege_id || table.is_temporary())
            && self.transaction.writes.list_mutations(id).next().is_none()
            && self.find_staging_cut(id).is_none()
            && self.get_committed_catalog().list_tables().all(|other| other.schema.id != id)
    }

    /// Inserts any number of `rows` into the table of `mapping`, which must be new and empty.
    pub(super) async fn fill_table(
        &mut self,
        mapping: Arc<ColumnMapping>,
        rows: SourceRows,
    ) -> SqlResult<usize> {
        let mut generation = None;
        let row_count = self.stage_rows(&mapping, rows, &mut generation).await?;
        if let Some(generation) = generation {
            self.adopt_generation(&mapping.table, generation, None).await?;
        }
        Ok(row_count)
    }

    /// Writes `rows` to `generation`, and returns their number. Without one, it declares one for many rows,
    /// and adds few to the transaction.
    pub(super) async fn stage_rows(
        &mut self,
        mapping: &Arc<ColumnMapping>,
        rows: SourceRows,
        generation: &mut Option<StagedGeneration>,
    ) -> SqlResult<usize> {
        let batches = match (rows, WriteRequest::list_defaults(mapping)) {
            (SourceRows::Stream(batches), _) => batches,
            (SourceRows::Deferred(query, registration), None) => {
                self.run_deferred_query(*query, registration, None)?
            }
            (SourceRows::Deferred(query, registration), Some(defaults)) => {
                let target = self.open_generation(&mapping.table, generation).await?;
                let request = encode_message(&WriteRequest {
                    target: target.clone(),
                    may_replace: self.has_privilege(&mapping.table, Privilege::Update),
                    schema: mapping.table.schema.clone(),
                    columns: mapping.targets.clone(),
                    defaults,
                    transaction_timestamp: self.get_transaction_time().timestamp_micros(),
                    time_zone: self.get_settings().get_time_zone().to_string(),
                });
                let responses = self.run_deferred_query(*query, registration, Some(request))?;
                return collect_responses(responses, &mut target.token).await;
            }
        };
        let batches = self.node.run_stream(batches);
        Box::pin(self.write_batches(mapping.clone(), batches, Some(generation))).await
    }

    /// Returns the target of `generation`, which it first declares for `table` if there is none.
    pub(super) async fn open_generation<'a>(
        &mut self,
        table: &CatalogTable,
        generation: &'a mut Option<StagedGeneration>,
    ) -> SqlResult<&'a mut ChunkTarget> {
        let staged = match generation.take() {
            Some(staged) => staged,
            None => {
                let nonce = rand::random();
                let id = table.derive_staged_generation(nonce);
                let mut rewritten = self.scope.copies.rewritten_tables.iter();
                let is_copy = !self.is_new_and_empty(table)
                    || rewritten.any(|found| found.table.privilege_id == table.privilege_id);
                let staged_table = StagedTable { id: table.get_original_id(), is_copy };
                let (lease, token) =
                    self.node.maintenance.stage_generation(staged_table, id).await?;
                let schema =
                    Arc::new(TableSchema { id, ..TableSchema::clone(&table.stored_schema) });
                StagedGeneration { lease, nonce, target: ChunkTarget { schema, token } }
            }
        };
        Ok(&mut generation.insert(staged).target)
    }

    /// Makes the transaction replace the rows of `table` by those of `generation`. `copy_command` is that of the
    /// statement, if it has copied the former rows.
    pub(super) async fn adopt_generation(
        &mut self,
        table: &CatalogTable,
        generation: StagedGeneration,
        copy_command: Option<&str>,
    ) -> SqlResult<()> {
        self.wait_for_chunks(&generation.target.token).await?;
        self.snapshot.restricted_catalog = None;
        self.update_token_catalog().await?;
        self.snapshot.catalog = self.get_transaction_catalog();
        let newest = self.snapshot.catalog.find_table(&table.name).cloned();
        let newest = newest.filter(|newest| newest.schema == table.schema);
        let newest = newest.ok_or_else(|| build_replacement_error(&table.name))?;
        copy_command
            .map_or(Ok(()), |command| self.record_copy_source(&newest, command, Vec::new()))?;
        self.change_catalog(|catalog| {
            Ok(catalog.build_adoption_mutation(&newest, generation.nonce))
        })?;
        self.record_copy_step(table.schema.id, generation.target.schema.id, Vec::new());
        self.scope.staged_generations.push(generation);
        Ok(())
    }

    /// Returns the cut at which the transaction reads the generation `id`, if it has staged that.
    pub(super) fn find_staging_cut(&self, id: TableId) -> Option<&Cut> {
        let mut targets = self.scope.staged_generations.iter().map(|staged| &staged.target);
        targets.find(|target| target.schema.id == id).map(|target| &target.token)
    }

    /// Makes the commit of `mutations` depend on the chunks of the `generations` that it adopts. Its own
    /// writes to those become chunks too, because its read cut lacks the rows that they change.
    pub(super) async fn prepare_adoptions(
        &mut self,
        generations: &mut [StagedGeneration],
        mutations: &mut Vec<Mutation>,
    ) -> SqlResult<()> {
        let adopted = list_adopted_generations(mutations);
        for StagedGeneration { lease, target, .. } in generations {
            let id = target.schema.id;
            if !adopted.contains(&id) {
                continue;
            }
            let writes: Vec<_> = mutations.extract_if(.., |write| write.schema.id == id).collect();
            if !writes.is_empty() {
                target.token = target.commit_mutations(&self.node.replication, writes).await?;
                self.wait_for_chunks(&target.token).await?;
            }
            extend_read_cuts(mutations, id, &target.token.vector)?;
            self.join_token(&target.token);
            lease.announce_adoption();
        }
        Ok(())
    }

    /// Waits until every reachable node can read `chunks`, and they are stable. The adoption would else
    /// stay invisible with them, or outlast them if a disk or a region is lost.
    async fn wait_for_chunks(&mut self, chunks: &Cut) -> SqlResult<()> {
        let (replication, start_time) = (self.node.replication.clone(), Instant::now());
        loop {
            let result = replication.wait_until_visible(chunks, TAKEOVER_TIMEOUT).await;
            let has_replicas = self.wait_for_staging_replicas().await;
            let view = replication.get_view();
            let mut unpublished = chunks.vector.iter().filter(|&(origin, sequence)| {
                view.get_readable_cut().vector.get_sequence(origin) < sequence
            });
            let has_void_chunk =
                view.get_seals().select_valid_commits(&chunks.vector) != chunks.vector;
            let cause = match result {
                _ if has_void_chunk => "some of its rows were lost with a disk".to_owned(),
                _ if !has_replicas => "too few replicas are reachable".to_owned(),
                Ok(()) if view.get_stable_cut().vector.covers(&chunks.vector) => return Ok(()),
                Ok(()) if start_time.elapsed() < PUBLICATION_TIMEOUT => {
                    tokio::time::sleep(STABILITY_POLL_INTERVAL).await;
                    continue;
                }
                Err(_)
                    if start_time.elapsed() < PUBLICATION_TIMEOUT
                        && unpublished.all(|(origin, _)| {
                            view.get_node_state(origin.get_node()) == NodeState::Up
                        }) =>
                {
                    continue;
                }
                _ => "its rows have not reached the replicas".to_owned(),
            };
            let message =
                format!("the statement was interrupted, and has changed nothing: {cause}");
            return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message)
                .with_retry_reason(RetryReason::InterruptedWrite));
        }
    }

    /// Returns the rows of `query`, or with a `sink_request` the responses of its writers.
    fn run_deferred_query(
        &mut self,
        query: DeferredQuery,
        registration: QueryRegistration,
        sink_request: Option<Bytes>,
    ) -> SqlResult<BatchStream> {
        let (batches, usage) = self.node.engine.execute_deferred_query(query, sink_request)?;
        self.activity.add_usage(usage.clone());
        self.last_usage = Some(usage);
        Ok(registration.attach_rows(batches.map_err(convert_error).boxed()))
    }
}

/// Joins the chunks of all writers into `token`, and returns the number of their rows.
async fn collect_responses(mut responses: BatchStream, token: &mut Cut) -> SqlResult<usize> {
    let mut row_count = 0;
    while let Some(batch) = responses.try_next().await? {
        for encoded in batch.column(0).as_binary::<i32>().iter().flatten() {
            let response: WriteResponse = decode_message(encoded)?;
            row_count += response.row_count;
            token.join(&response.token);
        }
    }
    Ok(row_count)
}
