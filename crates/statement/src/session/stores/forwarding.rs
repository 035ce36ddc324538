//! Commits the batches of one connection of a store, each with its receipt.
//!
//! The commits have the gateway's origins and timestamps, so the clock of a store orders nothing. Each depends
//! on the previous one, on the receipts that were read and on the cut of the entries that earlier connections
//! have replicated, so a cut holds a prefix of the outbox. If a
//! receipt is not yet visible here, its batch commits twice, and the identical rows count once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::Utc;
use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_storage::build_blocks;
use rumordb_store::message::{Batch, BootId, Receipt, build_message_error};
use rumordb_types::{
    Assignment, AssignmentAction, MutationBody, Operation, SqlError, SqlResult, SqlState, Value,
    VersionVector,
};

use super::publication::Publication;
use super::receipts::BootProgress;
use super::validation::{Rejection, TableRows, Validator};
use super::{get_store_table, resolve_replicated_cut};
use crate::node::Node;
use crate::principal::Principal;
use crate::session::Session;
use crate::session::bulk::{MIN_BULK_ROW_COUNT, measure_batch};
use crate::session::changes::format_cut;
use crate::values::read_rows;

/// The time between two receipts of an idle store.
const IDLE_RECEIPT_INTERVAL: Duration = Duration::from_secs(10);

/// The state of one connection. It must be discarded after an error.
pub(super) struct Forwarder {
    session: Session,
    principal: Principal,
    store_id: i32,
    publication: Option<Arc<Publication>>,
    receipt: Option<ReceiptRow>,
    unreplicated_batches: VecDeque<UnreplicatedBatch>,
    replicated_sequence: u64,
    /// When the previous response was sent, in microseconds since 1970.
    response_time: Option<i64>,
    /// The cluster has all transactions that the store had acknowledged at this time.
    complete_until: Option<i64>,
    /// When an empty batch next gets a receipt.
    receipt_deadline: Instant,
}

/// The row of the connection and the current boot.
struct ReceiptRow {
    boot_id: BootId,
    connection_id: i64,
    progress: BootProgress,
    is_inserted: bool,
}

struct UnreplicatedBatch {
    end_sequence: u64,
    /// The boot's applied sequence after the batch.
    applied: (BootId, u64),
    /// The commits of the batch, of its predecessors, and of the receipts that have replaced entries.
    commits: VersionVector,
    /// The token of the session after the batch.
    cut: String,
}

impl Forwarder {
    pub fn new(node: Arc<Node>, principal: Principal, store_id: i32) -> SqlResult<Self> {
        Ok(Self {
            session: Session::start_internal(node)?,
            principal,
            store_id,
            publication: None,
            receipt: None,
            unreplicated_batches: VecDeque::new(),
            replicated_sequence: 0,
            response_time: None,
            complete_until: None,
            receipt_deadline: Instant::now(),
        })
    }

    /// Applies or rejects each entry of `batch` that has no receipt. The future must not be dropped early.
    pub async fn forward_batch(&mut self, mut batch: Batch) -> SqlResult<Receipt> {
        let sequences = batch.entries.iter().map(|(sequence, _)| *sequence);
        if !sequences.chain([i64::MAX as u64]).is_sorted_by(|earlier, later| earlier < later) {
            return Err(build_message_error("the sequences of a batch do not ascend"));
        }
        self.session.record_message_time();
        let node = self.session.node.clone();
        // If this node cannot obtain the cut, the read of the receipts fails and the store tries another.
        let predecessors = resolve_replicated_cut(&node, batch.predecessor_cut.as_deref()).await?;
        self.session.token.join(&predecessors);
        let mut receipt = self.take_receipt_row(batch.boot_id).await?;
        let replicated_cut = self.confirm_batches(&mut receipt)?;
        let publication = Publication::read(&node, self.store_id, self.publication.take()).await?;
        let has_entries = !batch.entries.is_empty();
        batch.entries.retain(|(sequence, _)| *sequence > receipt.progress.applied_sequence);
        self.complete_until = self.response_time.filter(|_| batch.is_last).or(self.complete_until);
        if has_entries || self.receipt_deadline <= Instant::now() {
            if let Some((sequence, _)) = batch.entries.last() {
                receipt.progress.applied_sequence = *sequence;
            }
            self.commit_entries(&publication, batch.entries, &mut receipt).await?;
            // The next receipt can tell that the cluster is complete up to these entries.
            let is_idle = !has_entries && self.complete_until.is_some();
            self.receipt_deadline = Instant::now() + IDLE_RECEIPT_INTERVAL * is_idle.into();
        }
        let applied_sequence = receipt.progress.applied_sequence;
        let last_batch = self.unreplicated_batches.back();
        if batch.end_sequence
            > last_batch.map_or(self.replicated_sequence, |last| last.end_sequence)
        {
            self.unreplicated_batches.push_back(UnreplicatedBatch {
                end_sequence: batch.end_sequence,
                applied: (receipt.boot_id, applied_sequence),
                commits: self.list_unreplicated_commits(),
                cut: format_cut(&node, &self.session.token)?,
            });
        }
        let validator = self.build_validator(&publication);
        let tables = publication.tables.iter().enumerate();
        let tables = tables.filter(|(index, _)| validator.check_privileges(*index).is_ok());
        let writable_tables = tables.map(|(_, table)| table.name.clone()).collect();
        (self.publication, self.receipt) = (Some(publication), Some(receipt));
        self.session.take_notices();
        self.response_time = Some(Utc::now().timestamp_micros());
        Ok(Receipt {
            applied_sequence,
            replicated_sequence: self.replicated_sequence,
            replicated_cut,
            writable_tables,
        })
    }

    async fn take_receipt_row(&mut self, boot_id: BootId) -> SqlResult<ReceiptRow> {
        if let Some(receipt) = self.receipt.take().filter(|receipt| receipt.boot_id == boot_id) {
            return Ok(receipt);
        }
        let stores = self.session.read_progress(&[self.store_id], &[boot_id]).await?;
        self.session.commit_implicit_transaction().await?;
        let progress = stores.get(&self.store_id).and_then(|boots| boots.get(&boot_id));
        let progress = progress.copied().unwrap_or_default();
        Ok(ReceiptRow { boot_id, connection_id: rand::random(), progress, is_inserted: false })
    }

    /// Advances the replicated sequences, and returns the cut of the last batch that this confirms. Fails if a
    /// batch has become void, so that the store resends it.
    fn confirm_batches(&mut self, receipt: &mut ReceiptRow) -> SqlResult<Option<String>> {
        let view = self.session.node.replication.get_view();
        view.check_token(&mut self.session.token)?;
        let batches = &mut self.unreplicated_batches;
        let find_void_commit = |batch: &UnreplicatedBatch| {
            view.get_seals().remove_void_commits(&mut batch.commits.clone())
        };
        if let Some(commit) =
            batches.iter().filter(|_| !view.get_seals().is_empty()).find_map(find_void_commit)
        {
            let message = format!("commit {commit} was lost with a disk");
            return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message));
        }
        let mut replicated_cut = None;
        while let Some(batch) =
            batches.pop_front_if(|batch| view.replicated_commits.covers(&batch.commits))
        {
            self.replicated_sequence = batch.end_sequence;
            if batch.applied.0 == receipt.boot_id {
                receipt.progress.replicated_sequence = batch.applied.1;
            }
            replicated_cut = Some(batch.cut);
        }
        Ok(replicated_cut)
    }

    fn list_unreplicated_commits(&self) -> VersionVector {
        let view = self.session.node.replication.get_view();
        let commits = self.session.token.vector.iter();
        commits
            .filter(|&(origin, last)| view.replicated_commits.get_sequence(origin) < last)
            .collect()
    }

    fn build_validator(&self, publication: &Arc<Publication>) -> Validator {
        let (principal, publication) = (self.principal.clone(), publication.clone());
        Validator { principal, store_id: self.store_id, publication }
    }

    async fn commit_entries(
        &mut self,
        publication: &Arc<Publication>,
        entries: Vec<(u64, bytes::Bytes)>,
        receipt: &mut ReceiptRow,
    ) -> SqlResult<()> {
        self.session.pin_cuts();
        self.session.snapshot.catalog = publication.catalog.clone();
        let validator = self.build_validator(publication);
        let (tables, rejections) = validator.validate_entries(&mut self.session, entries).await?;
        for TableRows { table, batches } in tables {
            let (schema, node) = (table.stored_schema.clone(), &self.session.node);
            let layout = node.replication.get_network().get_layout();
            let byte_count = batches.iter().map(measure_batch).sum();
            let build_body = move || {
                if batches.iter().map(|batch| batch.num_rows()).sum::<usize>() >= MIN_BULK_ROW_COUNT
                {
                    return build_blocks(&schema, &batches, &layout).map(MutationBody::Blocks);
                }
                let rows = batches.iter().map(|batch| read_rows(batch.columns())).flatten_ok();
                rows.map_ok(|row| Operation::Insert { row })
                    .try_collect()
                    .map(MutationBody::Operations)
            };
            let mut body = node.run_conversion(byte_count, build_body).await?;
            // A store cannot overwrite another's row, nor a later correction of its own.
            body.forbid_replacement();
            self.session.check_write_target(&table).await?;
            self.session.buffer_writes(&table, body)?;
        }
        let rejections = rejections.into_iter().map(|rejection| Operation::InsertIfAbsent {
            row: self.build_rejection_row(receipt.boot_id, rejection),
        });
        self.buffer_operations("store_rejections", rejections.collect())?;
        let receipts = get_store_table(&self.session.node, "receipts")?;
        let operation = self.build_receipt_operation(&receipts, receipt)?;
        self.buffer_operations("receipts", vec![operation])?;
        receipt.is_inserted = true;
        self.session.commit_implicit_transaction().await
    }

    fn buffer_operations(&mut self, table_name: &str, operations: Vec<Operation>) -> SqlResult<()> {
        let table = get_store_table(&self.session.node, table_name)?;
        self.session.buffer_writes(&table, MutationBody::Operations(operations))
    }

    fn build_rejection_row(&self, boot_id: BootId, rejection: Rejection) -> Vec<Value> {
        let Rejection { sequence, error, is_applied, statements } = rejection;
        let integers =
            [self.store_id.into(), boot_id, sequence as i64, Utc::now().timestamp_micros()];
        let texts = [error.state.to_string(), error.message].map(Value::Text);
        let last_values = [Value::Boolean(is_applied), Value::Text(statements)];
        integers.map(Value::Integer).into_iter().chain(texts).chain(last_values).collect()
    }

    fn build_receipt_operation(
        &self,
        table: &CatalogTable,
        receipt: &ReceiptRow,
    ) -> SqlResult<Operation> {
        let key =
            [self.store_id.into(), receipt.boot_id, receipt.connection_id].map(Value::Integer);
        let commits = postcard::to_vec(&self.list_unreplicated_commits());
        let values = [
            Value::Integer(receipt.progress.applied_sequence as i64),
            Value::Integer(receipt.progress.replicated_sequence as i64),
            Value::Bytes(commits.map_err(|error| SqlError::internal(error.to_string()))?),
            self.complete_until.map_or(Value::Null, Value::Integer),
        ];
        if !receipt.is_inserted {
            return Ok(Operation::Insert { row: key.into_iter().chain(values).collect() });
        }
        let columns = table.schema.columns.iter().skip(key.len());
        let assignments = columns.zip(values).map(|(column, value)| Assignment {
            column: column.id,
            action: AssignmentAction::Set(value),
        });
        Ok(Operation::Update { key: key.into(), assignments: assignments.collect() })
    }
}
