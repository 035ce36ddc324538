//! Cursors: queries that run while their transaction is open, or `WITH HOLD` also after its commit,
//! and are read forward in parts.
//!
//! `DECLARE` starts the query, which fixes its cut and the transaction's writes that it sees.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::sql::sqlparser::ast;
use futures::channel::oneshot;
use futures::{StreamExt, TryStreamExt, stream};
use rumordb_sql::ResultColumn;
use rumordb_transaction::{Reservation, ScannedKeys};
use rumordb_types::{SqlError, SqlResult, SqlState, VersionVector};

use super::bulk::measure_batch;
use super::outcome::BatchStream;
use super::scan_results::{ResultRecipient, collect_scanned_keys};
use super::{Arguments, Outcome, QueryReads, RowSource, Rows, Session};
use crate::parser::{CursorDeclaration, FetchStatement};

/// The open cursors of a session, by name.
#[derive(Default)]
pub(super) struct Cursors(HashMap<String, Cursor>);

struct Cursor {
    /// Each `FETCH` needs these privileges.
    reads: Option<Arc<QueryReads>>,
    columns: Arc<[ResultColumn]>,
    /// The rest of the last batch that was taken from `batches`.
    pending: Option<RecordBatch>,
    batches: BatchStream,
    /// The rows of each table that the client has fetched.
    scans: Vec<Arc<ScannedKeys>>,
    /// The open savepoints that are older than the cursor.
    savepoint_count: usize,
    lifetime: Lifetime,
    _cut_pin: Option<Arc<VersionVector>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Lifetime {
    Transaction,
    /// `WITH HOLD`, in the transaction that has declared it.
    Holdable,
    /// `WITH HOLD`, after the commit of that transaction.
    Session,
}

impl Cursors {
    /// Closes the cursor called `name`, and returns whether there was one.
    pub fn close_cursor(&mut self, name: &str) -> bool {
        self.0.remove(name).is_some()
    }

    /// Removes the cursors of the open transaction, and returns those that survive if it commits.
    pub fn end_transaction(&mut self) -> Self {
        let declared = self.0.extract_if(|_, cursor| cursor.lifetime != Lifetime::Session);
        Self(declared.filter(|(_, cursor)| cursor.lifetime == Lifetime::Holdable).collect())
    }

    /// Keeps `cursors`, whose transaction has committed, until they are closed.
    pub fn hold_cursors(&mut self, cursors: Self) {
        for (name, cursor) in cursors.0 {
            self.0
                .insert(name, Cursor { lifetime: Lifetime::Session, savepoint_count: 0, ..cursor });
        }
    }

    /// Closes the cursors that are newer than the savepoint with `index`.
    pub fn roll_back_to_savepoint(&mut self, index: usize) {
        self.0.retain(|_, cursor| cursor.savepoint_count <= index);
    }

    /// Records that the savepoint with `index` and all later ones are released.
    pub fn release_savepoint(&mut self, index: usize) {
        for cursor in self.0.values_mut() {
            cursor.savepoint_count = cursor.savepoint_count.min(index);
        }
    }
}

impl Session {
    /// Returns the number of open savepoints.
    pub fn get_savepoint_count(&self) -> usize {
        self.scope.get_savepoint_count()
    }

    /// Returns the columns of the cursor called `name`, if it is open.
    pub fn find_cursor_columns(&self, name: &str) -> Option<Arc<[ResultColumn]>> {
        self.cursors.0.get(name).map(|cursor| cursor.columns.clone())
    }

    pub(super) async fn declare_cursor(
        &mut self,
        CursorDeclaration { name, is_holdable }: &CursorDeclaration,
        query: &Arc<ast::Statement>,
        arguments: &Arguments,
    ) -> SqlResult<Outcome> {
        if !is_holdable && !self.is_in_implicit_block {
            self.check_transaction_block_is_open("DECLARE CURSOR")?;
        }
        if self.cursors.0.contains_key(name) {
            let message = format!("cursor \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, message));
        }
        let Rows { columns, source, .. } = self.run_query(query, arguments, Vec::new()).await?;
        let batches = self.node.run_stream(source.into_stream());
        let reads = self.take_query_reads();
        let savepoint_count = self.scope.get_savepoint_count();
        let lifetime = if *is_holdable { Lifetime::Holdable } else { Lifetime::Transaction };
        let _cut_pin = self.scope.cut_pin.clone();
        let scans = match std::mem::take(&mut self.snapshot.result_recipient) {
            ResultRecipient::Cursor(scans) => scans,
            _ => Vec::new(),
        };
        let cursor = Cursor {
            reads,
            columns,
            pending: None,
            batches,
            scans,
            savepoint_count,
            lifetime,
            _cut_pin,
        };
        self.cursors.0.insert(name.to_owned(), cursor);
        Ok(Outcome::Completed("DECLARE CURSOR".to_owned()))
    }

    /// Executes `statement`. If it fails or is interrupted, the cursor is closed: it has lost rows.
    pub(super) async fn fetch_rows(&mut self, statement: &FetchStatement) -> SqlResult<Outcome> {
        let FetchStatement { cursor_name: name, row_count: row_limit, returns_rows } = statement;
        let mut cursor = self.cursors.0.remove(name).ok_or_else(|| {
            let message = format!("cursor \"{name}\" does not exist");
            SqlError::new(SqlState::INVALID_CURSOR_NAME, message)
        })?;
        cursor.reads.iter().try_for_each(|reads| self.authorize_further_rows(reads))?;
        self.query_reads.clone_from(&cursor.reads);
        let columns = cursor.columns.clone();
        let build_rows = |batches| {
            Outcome::Rows(Rows { columns, source: RowSource::Stream(batches), command: "FETCH" })
        };
        let outcome = match *row_limit {
            _ if !returns_rows => {
                cursor.scans.iter().for_each(|keys| keys.record_end(false));
                let row_limit = row_limit.unwrap_or(usize::MAX);
                let row_count = cursor.visit_batches(row_limit, |_| Ok(())).await?;
                Outcome::Completed(format!("MOVE {row_count}"))
            }
            None => {
                let batches = cursor.take_all_rows(name);
                build_rows(cursor.scans.iter().cloned().fold(batches, collect_scanned_keys))
            }
            Some(row_limit) => {
                let (mut batches, mut reservation) = (Vec::new(), Reservation::default());
                let mut byte_count = 0;
                let add_batch = |batch| {
                    byte_count += measure_batch(&batch);
                    batches.push(batch);
                    reservation.resize_buffer(&self.node, byte_count)
                };
                let row_count = cursor.visit_batches(row_limit, add_batch).await?;
                for keys in &cursor.scans {
                    batches.iter().for_each(|batch| keys.add_batch(batch));
                    if row_count < row_limit {
                        keys.record_end(true);
                    }
                }
                build_rows(stream::iter(batches).map(Ok).boxed())
            }
        };
        self.cursors.0.insert(name.clone(), cursor);
        Ok(outcome)
    }
}

impl Cursor {
    /// Passes the next rows, at most `row_limit`, to `visit_batch`, and returns their number.
    async fn visit_batches(
        &mut self,
        row_limit: usize,
        mut visit_batch: impl FnMut(RecordBatch) -> SqlResult<()>,
    ) -> SqlResult<usize> {
        let mut row_count = 0;
        while row_count < row_limit {
            let batch = match self.pending.take() {
                Some(batch) => batch,
                None if let Some(batch) = self.batches.try_next().await? => batch,
                None => break,
            };
            let length = batch.num_rows().min(row_limit - row_count);
            let rest = batch.slice(length, batch.num_rows() - length);
            self.pending = Some(rest).filter(|rest| rest.num_rows() > 0);
            row_count += length;
            visit_batch(batch.slice(0, length))?;
        }
        Ok(row_count)
    }

    /// Returns the remaining rows without buffering them. Unless that stream is read to its end,
    /// the next fetch fails.
    fn take_all_rows(&mut self, name: &str) -> BatchStream {
        let (sender, receiver) = oneshot::channel();
        let message = format!("cursor \"{name}\" has lost rows in an interrupted FETCH ALL");
        let error = SqlError::new(SqlState::INVALID_CURSOR_NAME, message);
        let verdict = stream::once(async move { receiver.await.err().map(|_| Err(error)) });
        let verdict = verdict.filter_map(std::future::ready).fuse().boxed();
        let batches = std::mem::replace(&mut self.batches, verdict);
        let end = stream::once(async { sender.send(()) }).filter_map(async |_| None);
        stream::iter(self.pending.take().map(Ok)).chain(batches).chain(end).boxed()
    }
}
