//! Commits the rows of a [large write](super::staging) on the nodes that compute them.
//!
//! Each thread of a task completes its rows, encodes them as blocks, and commits those in *chunks* on
//! its node's bulk lane. It encodes the next chunk while the previous one commits.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use rumordb_catalog::StagedChunk;
use rumordb_execution::TaskEnvironment;
use rumordb_replication::service::{convert_join_error, decode_message, encode_message};
use rumordb_replication::{CommitRequest, Replication};
use rumordb_sql::{TimeZone, convert_error};
use rumordb_storage::BlockBuilder;
use rumordb_types::{
    Block, Cut, Metadata, Mutation, MutationBody, SqlError, SqlResult, TableSchema,
};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use super::BatchStream;
use super::bulk::{add_defaults, generate_first_hidden_key, measure_batch};
use crate::id_generator::IdGenerator;
use crate::parser::parse_expression;
use crate::plan::{Bindings, Cell, ColumnMapping, Operand};

/// The chunks of all query threads of a node take at most its memory pool divided by this.
const POOL_DIVISOR: usize = 4;
/// A thread waits for no more memory than this: it commits a smaller chunk instead.
const MIN_CHUNK_BYTES: usize = 4 << 20;

/// The staged generation that receives chunks.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChunkTarget {
    /// The stored schema of the table, with the id of the generation.
    pub schema: Arc<TableSchema>,
    /// The declaration of the generation, and the chunks that the next ones follow.
    pub token: Cut,
}

/// What the writers of one query share.
#[derive(Serialize, Deserialize)]
pub(super) struct WriteRequest {
    pub target: ChunkTarget,
    /// Whether a row replaces a different one with its key.
    pub may_replace: bool,
    /// The current names and types of the table.
    pub schema: Arc<TableSchema>,
    /// See [`ColumnMapping::targets`].
    pub columns: Vec<usize>,
    /// The other columns, each with the text of its default, which is an [`Operand`].
    pub defaults: Vec<(usize, Option<String>)>,
    pub transaction_timestamp: i64,
    pub time_zone: String,
}

/// What one thread has written.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct WriteResponse {
    pub row_count: usize,
    /// Its chunks, with their dependencies.
    pub token: Cut,
}

impl WriteRequest {
    /// Returns [`Self::defaults`], unless a row of `mapping` needs a query for a default or a `CHECK`.
    pub fn list_defaults(mapping: &ColumnMapping) -> Option<Vec<(usize, Option<String>)>> {
        let columns = &mapping.table.definition.columns;
        let defaults =
            mapping.defaults.iter().map(|(index, _)| (*index, columns[*index].default.clone()));
        (mapping.default_query.is_none() && mapping.conditions.is_empty())
            .then(|| defaults.collect())
    }
}

impl ChunkTarget {
    /// Commits `body`, and returns its token. That commit has seen all of [`Self::token`].
    pub async fn commit_chunk(
        &self,
        replication: &Replication,
        body: MutationBody,
    ) -> SqlResult<Cut> {
        self.commit_mutations(replication, vec![Mutation { schema: self.schema.clone(), body }])
            .await
    }

    /// Does the same for `mutations` of the generation.
    pub async fn commit_mutations(
        &self,
        replication: &Replication,
        mutations: Vec<Mutation>,
    ) -> SqlResult<Cut> {
        let (token, metadata) = (self.token.clone(), Metadata::from_field(&StagedChunk));
        let request = CommitRequest { token, mutations, metadata, ..CommitRequest::default() };
        Ok(replication.commit(request).await?.token)
    }
}

/// Returns the body of a chunk with `blocks`.
pub(super) fn build_chunk(blocks: Vec<Block>, may_replace: bool) -> MutationBody {
    let mut body = MutationBody::Blocks(blocks);
    if !may_replace {
        body.forbid_replacement();
    }
    body
}

/// The [`rumordb_execution::Sink`] of every node. It takes a [`WriteRequest`], and returns a [`WriteResponse`].
pub fn write_task_rows(
    request: Bytes,
    batches: BatchStream,
    environment: Arc<TaskEnvironment>,
) -> BoxFuture<'static, SqlResult<Bytes>> {
    async move {
        let response = write_chunks(decode_message(&request)?, batches, &environment).await?;
        Ok(encode_message(&response))
    }
    .boxed()
}

async fn write_chunks(
    request: WriteRequest,
    mut batches: BatchStream,
    environment: &TaskEnvironment,
) -> SqlResult<WriteResponse> {
    let executor = environment.get_executor();
    let replication = executor.get_replication();
    let parse_default = |(column, text): &(usize, Option<String>)| {
        let operand =
            Operand::match_expression(&parse_expression(text.as_deref().unwrap_or("NULL"))?);
        let operand = operand.ok_or_else(|| SqlError::internal("a default is not an operand"))?;
        Ok((*column, Cell::Operand(operand)))
    };
    let defaults = request.defaults.iter().map(parse_default).collect::<SqlResult<Vec<_>>>()?;
    let bindings = Bindings {
        arguments: &[],
        transaction_timestamp: request.transaction_timestamp,
        time_zone: TimeZone::parse_name(&request.time_zone)?,
        id_generator: Some(IdGenerator::get_shared(executor)),
        excluded_row: &[],
    };
    let thread_share = executor.get_resource_usage().memory_limit / executor.get_thread_count();
    let max_chunk_bytes = (thread_share / POOL_DIVISOR).min(replication.get_max_commit_size() / 2);
    let reservation = MemoryConsumer::new("row writer").register(environment.get_memory_pool());
    reservation.try_grow(MIN_CHUNK_BYTES).map_err(convert_error)?;
    let mut builder =
        BlockBuilder::new(&request.target.schema, &replication.get_network().get_layout());
    let (mut response, mut chunk_bytes, mut running_commit) = (WriteResponse::default(), 0, None);
    let mut next_hidden_key = generate_first_hidden_key();
    loop {
        let batch = batches.try_next().await?;
        if let Some(batch) = batch.as_ref().filter(|batch| batch.num_rows() > 0) {
            let mapping = (&*request.schema, &request.columns[..], &defaults[..]);
            let rows = add_defaults(mapping, batch, (&[], next_hidden_key), &bindings, None)?;
            next_hidden_key += rows.num_rows() as u128;
            builder.append_batch(&rows)?;
            response.row_count += rows.num_rows();
            chunk_bytes += measure_batch(&rows);
        }
        let has_memory = || reservation.try_resize(chunk_bytes.max(MIN_CHUNK_BYTES)).is_ok();
        if batch.is_some() && chunk_bytes < max_chunk_bytes && has_memory() {
            continue;
        }
        let blocks = builder.take_blocks()?;
        response.token.join(&finish_commit(running_commit.take()).await?);
        if !blocks.is_empty() {
            let (target, replication) = (request.target.clone(), replication.clone());
            let body = build_chunk(blocks, request.may_replace);
            let commit = async move { target.commit_chunk(&replication, body).await };
            running_commit = Some(AbortOnDropHandle::new(tokio::spawn(commit)));
        }
        (chunk_bytes, next_hidden_key) = (0, generate_first_hidden_key());
        if batch.is_none() {
            response.token.join(&finish_commit(running_commit).await?);
            return Ok(response);
        }
    }
}

async fn finish_commit(commit: Option<AbortOnDropHandle<SqlResult<Cut>>>) -> SqlResult<Cut> {
    match commit {
        Some(commit) => commit.await.map_err(convert_join_error)?,
        None => Ok(Cut::default()),
    }
}
