//! Commits the batches of one connection of a store, each with its receipt.
//!
//! The commits have the gateway's origins and timestamps, so the clock of a store orders nothing. Each depends
//! on the previous one, on the receipts that were read and on the cut of the entries that earlier connections
//! have replicated, so a cut holds a prefix of the outbox. If a
//! receipt is not yet visible here, its batch commits twice, and identical rows or their stamps make it count once.
//!
//! A stalled link or a pause can deliver a batch after the store has sent it elsewhere. So each batch reads the
//! receipts, and a commit that the store may no longer wait for reads them again.

use std::collections::{HashSet, VecDeque};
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
    Assignment, AssignmentAction, Cut, ExclusiveTable, MutationBody, Operation, SqlError,
    SqlResult, SqlState, TableId, Value, VersionVector,
};

use super::commit_groups::{CommitGroup, group_entries};
use super::definitions::{Quorum, reaches_majority};
use super::publication::Publication;
use super::receipts::{BootProgress, encode_receipt_commits};
use super::validation::{Rejection, TableWrites, ValidWrites, Validator, is_size_error};
use super::withdrawal::{AppliedEntries, SequenceRanges};
use super::{collect_commits, get_store_table, may_precede_restore, resolve_replicated_cut};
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

/// A store leaves a silent gateway no sooner than this long after its previous response.
const LATE_COMMIT_TIME: Duration = Duration::from_secs(10);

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
    applied_entries: AppliedEntries,
    replicated_sequence: u64,
    /// When the previous response was sent, in microseconds since 1970.
    response_time: Option<i64>,
    /// The cluster has all transactions that the store had acknowledged at this time.
    complete_until: Option<i64>,
    /// When an empty batch next gets a receipt.
    receipt_deadline: Instant,
    /// After this time the store may have sent its batch to another gateway.
    commit_deadline: Instant,
    /// Whether another gateway may have had the next entries. That holds from the start of the connection, and
    /// from a late commit, until the end of the outbox is committed.
    may_be_resent: bool,
    /// That of the current batch.
    quorum: Quorum,
}

/// The row of the connection and the current boot.
#[derive(Clone)]
struct ReceiptRow {
    boot_id: BootId,
    connection_id: i64,
    progress: BootProgress,
    /// The generations of the tables that the store could write when `progress` was read.
    generations: Vec<TableId>,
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
            applied_entries: AppliedEntries::new(node.clone(), store_id),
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
            commit_deadline: Instant::now() + LATE_COMMIT_TIME,
            may_be_resent: true,
            quorum: Quorum::None,
        })
    }

    /// Applies or rejects each entry of `batch` that has no receipt. The future must not be dropped early.
    pub async fn forward_batch(&mut self, mut batch: Batch) -> SqlResult<Receipt> {
        let sequences = batch.entries.iter().map(|(sequence, _)| *sequence);
        if !sequences.chain([i64::MAX as u64]).is_sorted_by(|earlier, later| earlier < later) {
            return Err(build_message_error("the sequences of a batch do not ascend"));
        }
        self.session.record_message_time();
        self.quorum = Quorum::None;
        if let Some(copy_cut) = batch.copy_cut.take() {
            self.session.wait_for_copy_definitions(&copy_cut).await?;
            self.copy_cut = Some(copy_cut);
        }
        let node = self.session.node.clone();
        // If this node cannot obtain the cut, the read of the receipts fails and the store tries another.
        let predecessors = resolve_replicated_cut(&node, batch.predecessor_cut.as_deref()).await?;
        self.session.token.join(&predecessors);
        let mut publication =
            Publication::read(&node, self.store_id, self.publication.take()).await?;
        let mut receipt = self.take_receipt_row(&batch, &publication).await?;
        if let Some(text) = batch.predecessor_cut.as_deref()
            && may_precede_restore(&node, text)?
        {
            let first_sequence =
                batch.entries.first().map(|(sequence, _)| sequence.saturating_sub(1));
            let released_sequence =
                first_sequence.unwrap_or(batch.end_sequence.min(i64::MAX as u64));
            self.session
                .report_missing_entries(self.store_id, batch.predecessor_boot_id, released_sequence)
                .await?;
        }
        let replicated_cut = self.confirm_batches(&mut receipt)?;
        let has_entries = !batch.entries.is_empty();
        batch.entries.retain(|(sequence, _)| *sequence > receipt.progress.applied_sequence);
        if has_entries || self.receipt_deadline <= Instant::now() {
            if !self.commit_batch(&mut publication, &mut batch, &mut receipt).await? {
                (batch.end_sequence, batch.is_last) = (receipt.progress.applied_sequence, false);
            }
            // The next receipt can tell that the cluster is complete up to these entries.
            let is_idle = !has_entries && self.complete_until.is_some();
            self.receipt_deadline = Instant::now() + IDLE_RECEIPT_INTERVAL * is_idle.into();
        }
        self.may_be_resent &= !batch.is_last;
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
        self.commit_deadline = Instant::now() + LATE_COMMIT_TIME;
        Ok(Receipt {
            applied_sequence,
            replicated_sequence: self.replicated_sequence,
            replicated_cut,
            writable_tables,
            may_lack_grants: !reaches_majority(&node),
        })
    }

    /// Returns the connection's row, or a new one if another connection has applied more. The copy of a table
    /// has its rows without their stamps and generated keys, so the receipts are also read after each copy.
    async fn take_receipt_row(
        &mut self,
        batch: &Batch,
        publication: &Publication,
    ) -> SqlResult<ReceiptRow> {
        let (boot_id, tables) = (batch.boot_id, self.list_writable_tables(publication));
        let generations = tables.iter().map(|table| table.schema.id).collect_vec();
        let is_current =
            |receipt: &ReceiptRow| receipt.boot_id == boot_id && receipt.generations == generations;
        if let Some(receipt) = self.receipt.take().filter(is_current)
            && (batch.entries.is_empty()
                || !self.has_later_receipt(&receipt, &Cut::default()).await?)
        {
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
            generations,
            write_count: 0,
        })
    }

    fn list_writable_tables<'a>(&self, publication: &'a Publication) -> Vec<&'a CatalogTable> {
        let is_writable = |&(index, _): &(usize, _)| {
            let is_granted =
                |kind| publication.find_missing_privilege(&self.principal, index, kind).is_none();
            WriteKind::ALL.into_iter().any(is_granted)
        };
        publication
            .sources
            .iter()
            .enumerate()
            .filter(is_writable)
            .map(|(_, table)| &**table)
            .collect()
    }

    /// Returns whether the writable tables of `publication` are those for which `receipt` was read.
    fn has_generations(&self, publication: &Publication, receipt: &ReceiptRow) -> bool {
        let tables = self.list_writable_tables(publication).into_iter();
        tables.map(|table| table.schema.id).eq(receipt.generations.iter().copied())
    }

    /// Returns whether a cut that includes `token` has later entries than `receipt`. Another session reads
    /// it, so that the commits of the store do not depend on that whole cut.
    async fn has_later_receipt(&mut self, receipt: &ReceiptRow, token: &Cut) -> SqlResult<bool> {
        let mut reader = Session::start_internal(self.session.node.clone())?;
        reader.join_token(token);
        let stores = reader.read_progress(&[self.store_id], &[receipt.boot_id]).await?;
        let progress = stores.get(&self.store_id).and_then(|boots| boots.get(&receipt.boot_id));
        Ok(progress
            .is_some_and(|progress| progress.applied_sequence > receipt.progress.applied_sequence))
    }

    async fn refuse_later_receipt(&mut self, receipt: &ReceiptRow, token: &Cut) -> SqlResult<()> {
        if !self.has_later_receipt(receipt, token).await? {
            return Ok(());
        }
        let message = "another gateway has applied the batch of the store";
        Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message))
    }

    /// Fails if the store may have left, and a reachable node has a later receipt than `receipt`. The readable
    /// cut of a node that was paused can lack that.
    async fn check_commit_is_not_late(&mut self, receipt: &ReceiptRow) -> SqlResult<()> {
        if Instant::now() < self.commit_deadline {
            return Ok(());
        }
        self.may_be_resent = true;
        let cut = collect_commits(&self.session.node, |_| true, "a batch is late").await?;
        self.refuse_later_receipt(receipt, &cut).await?;
        self.commit_deadline = Instant::now() + LATE_COMMIT_TIME;
        Ok(())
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
        self.applied_entries.remove_entries(self.replicated_sequence);
        Ok(replicated_cut)
    }

    fn list_unreplicated_commits(&self) -> VersionVector {
        let view = self.session.node.replication.get_view();
        let commits = self.session.token.vector.iter();
        commits
            .filter(|&(origin, last)| view.replicated_commits.get_sequence(origin) < last)
            .collect()
    }

    /// Commits the entries of `batch` in order, and returns false if a timeout or a table copy has left some out. A group whose
    /// writes exceed the memory or the size of a commit is divided.
    async fn commit_batch(
        &mut self,
        publication: &mut Arc<Publication>,
        batch: &mut Batch,
        receipt: &mut ReceiptRow,
    ) -> SqlResult<bool> {
        let (entries, deadline) =
            (std::mem::take(&mut batch.entries), Instant::now() + BATCH_TIMEOUT);
        let byte_count = entries.iter().map(|(_, entry)| entry.len()).sum();
        let mut groups =
            self.session.node.run_conversion(byte_count, || Ok(group_entries(entries))).await?;
        groups.reverse();
        while let Some(mut group) = groups.pop() {
            let is_last = batch.is_last && groups.is_empty();
            let complete_until = self.response_time.filter(|_| is_last).or(self.complete_until);
            let error = match self.commit_group(publication, &group, receipt, complete_until).await
            {
                Ok(()) if !groups.is_empty() && Instant::now() > deadline => return Ok(false),
                Ok(()) => continue,
                Err(error) => error,
            };
            self.session.fail_transaction();
            // A copy has replaced a table. The store resends the rest, and the receipts are read again.
            if error.state == SqlState::SERIALIZATION_FAILURE {
                let cached = Some(publication.clone());
                *publication = Publication::read(&self.session.node, self.store_id, cached).await?;
                return if self.has_generations(publication, receipt) {
                    Err(error)
                } else {
                    Ok(false)
                };
            }
            match &group.entries[..] {
                [_, _, ..] if is_size_error(&error) => groups.push(group.split_off_half()),
                [(sequence, transaction)] if error.state == SqlState::PROGRAM_LIMIT_EXCEEDED => {
                    let validator = self.build_validator(publication, &group, receipt);
                    group.rejections.push(validator.build_rejection(
                        *sequence,
                        transaction,
                        error,
                        false,
                    ));
                    group.entries.clear();
                }
                _ => return Err(error),
            }
            groups.push(group);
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
        // A void commit can have hidden the values that the store overwrites.
        let read_cut = ReadCut { vector: cut.vector.clone(), ..ReadCut::default() };
        node.replication.get_view().get_seals().remove_void_commits(&mut cut.vector);
        self.session.join_token(&cut);
        // If this node cannot obtain the cut, nobody would see the commit. The store must try another.
        if !node.replication.get_view().get_readable_cut().vector.covers(&cut.vector) {
            self.session.read_progress(&[self.store_id], &[]).await?;
            self.session.commit_implicit_transaction().await?;
        }
        self.session.scope.store.forwarded_read_cut =
            Some((read_cut, ExclusiveTable(get_store_table(node, "receipts")?.schema.id)));
        Ok(())
    }

    fn build_validator(
        &self,
        publication: &Arc<Publication>,
        group: &CommitGroup,
        receipt: &ReceiptRow,
    ) -> Validator {
        Validator {
            principal: self.principal.clone(),
            store_id: self.store_id,
            publication: publication.clone(),
            boot_id: receipt.boot_id,
            earlier_boots: group.earlier_boots.clone(),
            replicated_sequence: receipt.progress.replicated_sequence,
            time_zone: group.time_zone.clone(),
        }
    }

    /// Validates `group` against definitions that make its rejections final, and stores those in `publication`.
    async fn validate_group(
        &mut self,
        publication: &mut Arc<Publication>,
        group: &CommitGroup,
        receipt: &ReceiptRow,
    ) -> SqlResult<ValidWrites> {
        let node = self.session.node.clone();
        loop {
            self.session.snapshot.catalog = publication.catalog.clone();
            let validator = self.build_validator(publication, group, receipt);
            let writes = validator.validate_entries(&mut self.session, &group.entries).await?;
            let copy_cut = self.copy_cut.as_deref();
            if !self.quorum.fetch_definitions(&node, copy_cut, &writes.rejections).await? {
                return Ok(writes);
            }
            self.refuse_later_receipt(receipt, &Cut::default()).await?;
            *publication =
                Publication::read(&node, self.store_id, Some(publication.clone())).await?;
            if Arc::ptr_eq(publication, &validator.publication) {
                return Ok(writes);
            }
            if !self.has_generations(publication, receipt) {
                let message = "the tables have changed since the receipts of the store were read";
                return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message));
            }
        }
    }

    /// Commits `group` with a receipt that has `complete_until`. After an error, `receipt` is unchanged.
    async fn commit_group(
        &mut self,
        publication: &mut Arc<Publication>,
        group: &CommitGroup,
        receipt: &mut ReceiptRow,
        complete_until: Option<i64>,
    ) -> SqlResult<()> {
        if let Some(text) = &group.read_cut {
            self.set_read_cut(text.as_deref()).await?;
        }
        self.session.pin_cuts();
        let ValidWrites { tables, rejections } =
            self.validate_group(publication, group, receipt).await?;
        let rejected = rejections.iter().filter(|rejection| !rejection.is_applied);
        let rejected: HashSet<_> = rejected.map(|rejection| rejection.sequence).collect();
        let sequences = group.entries.iter().map(|(sequence, _)| *sequence);
        let sequences = sequences.filter(|sequence| !rejected.contains(sequence));
        let applied_sequences = self.applied_entries.list_entries(receipt.boot_id, sequences);
        let checked_tables: HashSet<_> =
            group.entries.iter().flat_map(|(_, transaction)| &transaction.checked_tables).collect();
        let unstamped_tables = tables.iter().filter(|(_, writes)| !writes.batches.is_empty());
        let unstamped_tables =
            unstamped_tables.map(|(&index, _)| publication.sources[index].schema.id).collect();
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
            // The tills use the published name, so their writes are late for the rename that has vacated it.
            let mut target = CatalogTable::clone(table);
            target.last_rename.take_if(|_| publication.is_renamed(index));
            self.session.check_write_target(&target).await?;
            self.session.buffer_writes(table, body)?;
            if checked_tables.contains(&publication.tables[index].name) {
                self.session.transaction.record_missing_row(table.schema.id);
            }
        }
        let rejections = rejections.into_iter().chain(group.rejections.clone()).map(|rejection| {
            Operation::InsertIfAbsent { row: self.build_rejection_row(receipt.boot_id, rejection) }
        });
        self.buffer_operations("store_rejections", rejections.collect())?;
        let receipts = get_store_table(&self.session.node, "receipts")?;
        let (mut operations, mut next) = (Vec::new(), receipt.clone());
        next.progress.applied_sequence = group.last_sequence.max(next.progress.applied_sequence);
        // The deletion must have seen the writes of the row, which the read cut of a store lacks.
        if next.write_count >= WRITES_PER_RECEIPT_ROW && group.read_cut.is_none() {
            operations.push(Operation::Delete { key: self.build_receipt_key(&next) });
            (next.connection_id, next.write_count) = (rand::random(), 0);
        }
        operations.push(self.build_receipt_operation(
            &receipts,
            &next,
            &applied_sequences,
            complete_until,
        )?);
        self.buffer_operations("receipts", operations)?;
        next.write_count += 1;
        if !group.entries.is_empty() || !group.rejections.is_empty() {
            self.check_commit_is_not_late(receipt).await?;
        }
        if self.may_be_resent && self.session.node.replication.get_network().is_version_common(9) {
            self.session.scope.store.resent_tables = unstamped_tables;
        }
        self.session.commit_implicit_transaction().await?;
        let commits = self.list_unreplicated_commits();
        self.applied_entries.set_entries(next.boot_id, applied_sequences, &commits);
        (*receipt, self.complete_until) = (next, complete_until);
        Ok(())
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
        applied_sequences: &SequenceRanges,
        complete_until: Option<i64>,
    ) -> SqlResult<Operation> {
        let key = self.build_receipt_key(receipt);
        let commits = encode_receipt_commits(&self.list_unreplicated_commits(), applied_sequences)?;
        let values = [
            Value::Integer(receipt.progress.applied_sequence as i64),
            Value::Integer(receipt.progress.replicated_sequence as i64),
            Value::Bytes(commits),
            complete_until.map_or(Value::Null, Value::Integer),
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
