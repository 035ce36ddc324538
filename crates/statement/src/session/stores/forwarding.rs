//! Commits the batches of one connection of a store, each with its receipt.
//!
//! The commits have the gateway's origins and timestamps, so the clock of a store orders nothing. Each depends
//! on the previous one, on the receipts that were read and on the cut of the entries that earlier connections
//! have replicated, so a cut holds a prefix of the outbox. If a
//! receipt is not yet visible here, its batch commits twice, and identical rows or their stamps make it count once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::Utc;
use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_replication::ReadCut;
use rumordb_storage::build_blocks;
use rumordb_store::message::{Batch, BootId, Receipt, build_message_error};
use rumordb_store::transaction::WriteKind;
use rumordb_types::{
    Assignment, AssignmentAction, ExclusiveTable, MutationBody, Operation, SqlError, SqlResult,
    SqlState, TableId, Value, VersionVector,
};

use super::commit_groups::{CommitGroup, group_entries};
use super::definitions::{check_rejections_are_final, reaches_majority};
use super::publication::Publication;
use super::receipts::BootProgress;
use super::validation::{Rejection, TableWrites, ValidWrites, Validator};
use super::{get_store_table, resolve_replicated_cut};
use crate::node::Node;
use crate::principal::Principal;
use crate::session::Session;
use crate::session::bulk::{MIN_BULK_ROW_COUNT, measure_batch};
use crate::session::changes::{decode_cut, format_cut};
use crate::values::read_rows;

/// The time between two receipts of an idle store.
const IDLE_RECEIPT_INTERVAL: Duration = Duration::from_secs(10);
/// A new row then replaces that of a connection, so that the next erasure reclaims its updates.
const WRITES_PER_RECEIPT_ROW: usize = 256;
/// After this time a batch starts no further commit, so that its receipt precedes the store's timeout.
const BATCH_TIMEOUT: Duration = Duration::from_secs(4);

/// The state of one connection. It must be discarded after an error.
pub(super) struct Forwarder {
    session: Session,
    principal: Principal,
    store_id: i32,
    publication: Option<Arc<Publication>>,
    /// The cut that the store's local copy had when this connection started.
    copy_cut: Option<String>,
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
    /// The generations of the tables that the store could edit when `progress` was read.
    editable_tables: Vec<TableId>,
    write_count: usize,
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
            copy_cut: None,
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
        self.copy_cut = batch.copy_cut.take().or(self.copy_cut.take());
        let node = self.session.node.clone();
        // If this node cannot obtain the cut, the read of the receipts fails and the store tries another.
        let predecessors = resolve_replicated_cut(&node, batch.predecessor_cut.as_deref()).await?;
        self.session.token.join(&predecessors);
        let publication = Publication::read(&node, self.store_id, self.publication.take()).await?;
        let mut receipt = self.take_receipt_row(batch.boot_id, &publication).await?;
        let replicated_cut = self.confirm_batches(&mut receipt)?;
        let has_entries = !batch.entries.is_empty();
        batch.entries.retain(|(sequence, _)| *sequence > receipt.progress.applied_sequence);
        if has_entries || self.receipt_deadline <= Instant::now() {
            if !self.commit_batch(&publication, &mut batch, &mut receipt).await? {
                batch.end_sequence = receipt.progress.applied_sequence;
            }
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
        let writes = publication.tables.iter().enumerate().cartesian_product(WriteKind::ALL);
        let writes = writes.filter(|&((index, _), kind)| {
            publication.find_missing_privilege(&self.principal, index, kind).is_none()
        });
        let writable_tables = writes.map(|((_, table), kind)| (table.name.clone(), kind)).collect();
        (self.publication, self.receipt) = (Some(publication), Some(receipt));
        self.session.take_notices();
        self.response_time = Some(Utc::now().timestamp_micros());
        Ok(Receipt {
            applied_sequence,
            replicated_sequence: self.replicated_sequence,
            replicated_cut,
            writable_tables,
            may_lack_grants: !reaches_majority(&node),
        })
    }

    /// The copy of a table has its rows without their stamps. So the receipts are read again after each
    /// copy, in case another gateway has taken over while this one was paused.
    async fn take_receipt_row(
        &mut self,
        boot_id: BootId,
        publication: &Publication,
    ) -> SqlResult<ReceiptRow> {
        let indices = (0..publication.sources.len())
            .filter(|&index| publication.is_editable(&self.principal, index));
        let tables = indices.map(|index| &publication.sources[index]).collect_vec();
        let editable_tables = tables.iter().map(|table| table.schema.id).collect_vec();
        let is_current = |receipt: &ReceiptRow| {
            receipt.boot_id == boot_id && receipt.editable_tables == editable_tables
        };
        if let Some(receipt) = self.receipt.take().filter(is_current) {
            return Ok(receipt);
        }
        tables.iter().for_each(|table| _ = self.session.join_token(&table.creation));
        let stores = self.session.read_progress(&[self.store_id], &[boot_id]).await?;
        self.session.commit_implicit_transaction().await?;
        let progress = stores.get(&self.store_id).and_then(|boots| boots.get(&boot_id));
        let progress = progress.copied().unwrap_or_default();
        Ok(ReceiptRow {
            boot_id,
            connection_id: rand::random(),
            progress,
            editable_tables,
            write_count: 0,
        })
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

    /// Commits the entries of `batch` in order, and returns false if a timeout has left some out.
    async fn commit_batch(
        &mut self,
        publication: &Arc<Publication>,
        batch: &mut Batch,
        receipt: &mut ReceiptRow,
    ) -> SqlResult<bool> {
        let (entries, deadline) =
            (std::mem::take(&mut batch.entries), Instant::now() + BATCH_TIMEOUT);
        let byte_count = entries.iter().map(|(_, entry)| entry.len()).sum();
        let groups =
            self.session.node.run_conversion(byte_count, || Ok(group_entries(entries))).await?;
        let group_count = groups.len();
        for (index, group) in groups.into_iter().enumerate() {
            if index > 0 && Instant::now() > deadline {
                return Ok(false);
            }
            if batch.is_last && index + 1 == group_count {
                self.complete_until = self.response_time.or(self.complete_until);
            }
            receipt.progress.applied_sequence =
                group.last_sequence.max(receipt.progress.applied_sequence);
            self.commit_group(publication, group, receipt).await?;
        }
        Ok(true)
    }

    /// Makes the next commit depend on the cut `text` of a store's copy, and have seen only that. Without a
    /// valid cut it has seen nothing, so each value that it overwrites is a conflict.
    async fn set_read_cut(&mut self, text: Option<&str>) -> SqlResult<()> {
        let node = &self.session.node.clone();
        let mut cut = match text.map(|text| decode_cut(node, text)).transpose() {
            Err(error) if error.state == SqlState::DATA_UNAVAILABLE => return Err(error),
            cut => cut.ok().flatten().unwrap_or_default(),
        };
        node.replication.get_view().get_seals().remove_void_commits(&mut cut.vector);
        self.session.join_token(&cut);
        // If this node cannot obtain the cut, nobody would see the commit. The store must try another.
        if !node.replication.get_view().get_readable_cut().vector.covers(&cut.vector) {
            self.session.read_progress(&[self.store_id], &[]).await?;
            self.session.commit_implicit_transaction().await?;
        }
        self.session.scope.store.forwarded_read_cut = Some((
            ReadCut { vector: cut.vector, ..ReadCut::default() },
            ExclusiveTable(get_store_table(node, "receipts")?.schema.id),
        ));
        Ok(())
    }

    async fn commit_group(
        &mut self,
        publication: &Arc<Publication>,
        group: CommitGroup,
        receipt: &mut ReceiptRow,
    ) -> SqlResult<()> {
        if let Some(text) = &group.read_cut {
            self.set_read_cut(text.as_deref()).await?;
        }
        self.session.pin_cuts();
        self.session.snapshot.catalog = publication.catalog.clone();
        let validator = Validator {
            principal: self.principal.clone(),
            store_id: self.store_id,
            publication: publication.clone(),
            boot_id: receipt.boot_id,
            earlier_boots: group.earlier_boots,
            replicated_sequence: receipt.progress.replicated_sequence,
        };
        let ValidWrites { tables, mut rejections } =
            validator.validate_entries(&mut self.session, &group.entries).await?;
        let copy_cut = self.copy_cut.as_deref();
        check_rejections_are_final(&self.session.node, &validator, copy_cut, &rejections).await?;
        rejections.extend(group.rejections);
        for (index, TableWrites { batches, mut operations }) in tables {
            let (table, node) = (&publication.sources[index], &self.session.node);
            let (schema, layout) =
                (table.stored_schema.clone(), node.replication.get_network().get_layout());
            let byte_count = batches.iter().map(measure_batch).sum();
            let build_body = move || {
                if batches.iter().map(|batch| batch.num_rows()).sum::<usize>() >= MIN_BULK_ROW_COUNT
                {
                    return build_blocks(&schema, &batches, &layout).map(MutationBody::Blocks);
                }
                for batch in batches {
                    let rows = read_rows(batch.columns())?.into_iter();
                    operations.extend(rows.map(|row| Operation::Insert { row }));
                }
                Ok(MutationBody::Operations(operations))
            };
            let mut body = node.run_conversion(byte_count, build_body).await?;
            // An insert of a store overwrites neither another's row, nor a later correction of its own.
            body.forbid_replacement();
            self.session.check_write_target(table).await?;
            self.session.buffer_writes(table, body)?;
        }
        let rejections = rejections.into_iter().map(|rejection| Operation::InsertIfAbsent {
            row: self.build_rejection_row(receipt.boot_id, rejection),
        });
        self.buffer_operations("store_rejections", rejections.collect())?;
        let receipts = get_store_table(&self.session.node, "receipts")?;
        let mut operations = Vec::new();
        // The deletion must have seen the writes of the row, which the read cut of a store lacks.
        if receipt.write_count >= WRITES_PER_RECEIPT_ROW && group.read_cut.is_none() {
            operations.push(Operation::Delete { key: self.build_receipt_key(receipt) });
            (receipt.connection_id, receipt.write_count) = (rand::random(), 0);
        }
        operations.push(self.build_receipt_operation(&receipts, receipt)?);
        self.buffer_operations("receipts", operations)?;
        receipt.write_count += 1;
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

    fn build_receipt_key(&self, receipt: &ReceiptRow) -> Vec<Value> {
        [self.store_id.into(), receipt.boot_id, receipt.connection_id].map(Value::Integer).into()
    }

    fn build_receipt_operation(
        &self,
        table: &CatalogTable,
        receipt: &ReceiptRow,
    ) -> SqlResult<Operation> {
        let key = self.build_receipt_key(receipt);
        let commits = postcard::to_vec(&self.list_unreplicated_commits());
        let values = [
            Value::Integer(receipt.progress.applied_sequence as i64),
            Value::Integer(receipt.progress.replicated_sequence as i64),
            Value::Bytes(commits.map_err(|error| SqlError::internal(error.to_string()))?),
            self.complete_until.map_or(Value::Null, Value::Integer),
        ];
        if receipt.write_count == 0 {
            return Ok(Operation::Insert { row: key.into_iter().chain(values).collect() });
        }
        let columns = table.schema.columns.iter().skip(key.len());
        let assignments = columns.zip(values).map(|(column, value)| Assignment {
            column: column.id,
            action: AssignmentAction::Set(value),
        });
        Ok(Operation::Update { key, assignments: assignments.collect() })
    }
}
