//! The extended query protocol: prepared statements and portals.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete,
    PortalSuspended, TARGET_TYPE_BYTE_PORTAL,
};
use rumordb_sql::ResultColumn;
use rumordb_statement::{
    Argument, Description, MemoryShare, Outcome, PreparedCommand, PreparedStatement, QueryReads,
    StatementMemory,
};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::connection::{Connection, Failure, ProtocolResult};
use super::results::{RowCursor, build_row_description};
use crate::values::{ArgumentDecoder, CHANGED_RESULT_TYPE_MESSAGE, Format, RowEncoder};

/// The prepared statements and portals of a connection. The unnamed ones have the empty name.
#[derive(Default)]
pub(super) struct Namespace {
    statements: HashMap<String, Arc<DescribedStatement>>,
    pub portals: HashMap<String, Portal>,
    /// The size of the named ones.
    byte_count: Arc<AtomicUsize>,
    unnamed_state: UnnamedState,
}

/// The memory of the unnamed statement, which an idle connection keeps if the node has room for it.
#[derive(Default)]
enum UnnamedState {
    #[default]
    Absent,
    Reserved {
        _share: MemoryShare,
    },
    /// It stays until the end of the first request that binds it.
    Unreserved {
        is_bound: bool,
    },
    Evicted,
}

/// The memory of a named statement or portal, until this is dropped.
struct NamespaceReservation {
    byte_count: usize,
    total_byte_count: Arc<AtomicUsize>,
    _share: MemoryShare,
    /// Connections share cached plans.
    _plan_share: Option<Arc<MemoryShare>>,
}

impl Drop for NamespaceReservation {
    fn drop(&mut self) {
        self.total_byte_count.fetch_sub(self.byte_count, Relaxed);
    }
}

pub(super) struct DescribedStatement {
    pub statement: PreparedStatement,
    pub description: Arc<Description>,
    _reservation: Option<NamespaceReservation>,
}

pub(super) struct Portal {
    statement: Arc<DescribedStatement>,
    /// The columns that the client expects.
    columns: Option<Arc<[ResultColumn]>>,
    result_formats: Vec<Format>,
    state: PortalState,
    /// The open savepoints that are older than the portal, or than its query if that has started.
    savepoint_count: usize,
    _reservation: Option<NamespaceReservation>,
}

enum PortalState {
    Bound(Vec<Argument>),
    /// The statement has run, and the rest of its rows are here.
    Started(RowCursor, Option<Arc<QueryReads>>),
    Completed(String),
    /// The query has failed before its first `Execute`, which reports the error.
    Failed(SqlError),
}

impl Portal {
    pub fn is_bound_query(&self) -> bool {
        matches!(self.state, PortalState::Bound(_)) && self.statement.statement.is_query()
    }
}

impl Namespace {
    /// Removes the prepared statement called `name`, or all named ones.
    pub fn deallocate_statements(&mut self, name: Option<&str>) -> SqlResult<()> {
        match name {
            Some(name) => {
                self.statements.remove(name).ok_or_else(|| build_statement_error(name))?;
            }
            None => self.statements.retain(|name, _| name.is_empty()),
        }
        Ok(())
    }

    /// Removes the portal called `name`, or all of them.
    pub fn close_portals(&mut self, name: Option<&str>) -> SqlResult<()> {
        match name {
            Some(name) => drop(self.portals.remove(name).ok_or_else(|| build_portal_error(name))?),
            None => self.portals.clear(),
        }
        Ok(())
    }

    /// Closes the portals that are newer than the last of `savepoint_count` open savepoints.
    pub fn roll_back_portals(&mut self, savepoint_count: usize) {
        self.portals.retain(|_, portal| portal.savepoint_count < savepoint_count);
    }

    /// Records that all savepoints after the first `savepoint_count` are released.
    pub fn release_savepoints(&mut self, savepoint_count: usize) {
        for portal in self.portals.values_mut() {
            portal.savepoint_count = portal.savepoint_count.min(savepoint_count);
        }
    }

    /// Reserves `byte_count` bytes for the statement or portal `name`, and its plan. The next replaces an unnamed one.
    fn reserve_memory(
        &mut self,
        memory: &StatementMemory,
        name: &str,
        byte_count: usize,
        statement_with_size: Option<(&PreparedStatement, usize)>,
    ) -> SqlResult<Option<NamespaceReservation>> {
        /// Holds the statement cache of a typical driver, however much other connections hold.
        const EXEMPT_BYTES: usize = 1 << 20;
        const ENTRY_BYTES: usize = 512;
        if name.is_empty() {
            return Ok(None);
        }
        let (mut byte_count, mut _plan_share) = (ENTRY_BYTES + name.len() + byte_count, None);
        if let Some((statement, size)) = statement_with_size {
            match self.byte_count.load(Relaxed) + size <= EXEMPT_BYTES / 2 {
                true => byte_count += size,
                false => _plan_share = Some(memory.reserve_plan(statement, size)?),
            }
        }
        let is_exempt = self.byte_count.load(Relaxed) + byte_count <= EXEMPT_BYTES;
        let _share = if is_exempt { None } else { memory.reserve_prepared(byte_count)? };
        self.byte_count.fetch_add(byte_count, Relaxed);
        Ok(Some(NamespaceReservation {
            byte_count,
            total_byte_count: self.byte_count.clone(),
            _share,
            _plan_share,
        }))
    }

    pub fn get_statement(&self, name: &str) -> SqlResult<&Arc<DescribedStatement>> {
        self.statements.get(name).ok_or_else(|| match self.unnamed_state {
            UnnamedState::Evicted if name.is_empty() => {
                let message =
                    "out of memory: this node had no room to keep the unnamed prepared statement";
                SqlError::new(SqlState::OUT_OF_MEMORY, message).with_hint("Prepare it again.")
            }
            _ => build_statement_error(name),
        })
    }

    /// Removes the unnamed statement if it has been bound and has no reservation.
    pub fn evict_unnamed_statement(&mut self) {
        if let UnnamedState::Unreserved { is_bound: true } = self.unnamed_state {
            self.statements.remove("");
            self.unnamed_state = UnnamedState::Evicted;
        }
    }

    fn close_statement(&mut self, name: &str) {
        self.statements.remove(name);
        if name.is_empty() {
            self.unnamed_state = UnnamedState::Absent;
        }
    }
}

impl Connection {
    pub(super) async fn handle_parse(&mut self, parse: Parse) -> ProtocolResult<()> {
        self.start_statement();
        self.add_statement(parse.name.unwrap_or_default(), parse.query, &parse.type_oids).await?;
        Ok(self.transport.write_message(ParseComplete::new())?)
    }

    /// Prepares `sql`, whose first parameters have `type_oids`, as the statement `name`.
    pub(super) async fn add_statement(
        &mut self,
        name: String,
        sql: String,
        type_oids: &[u32],
    ) -> ProtocolResult<()> {
        if name.is_empty() {
            self.namespace.close_statement("");
        } else if self.namespace.statements.contains_key(&name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message).into());
        }
        let (session, namespace) = (&mut self.session, &mut self.namespace);
        let preparation = async {
            let (sql, mut statements) = session.split_query(sql).await?;
            if statements.len() > 1 {
                let message = "cannot insert multiple commands into a prepared statement";
                return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
            }
            let lexed = statements.pop().unwrap_or_default();
            let (plan_size, literal_size) = lexed.estimate_sizes();
            let statement = session.prepare_statement(&sql, lexed).await?;
            let memory = &session.get_node().statement_memory;
            let _reservation = namespace.reserve_memory(
                memory,
                &name,
                literal_size,
                Some((&statement, plan_size)),
            )?;
            if name.is_empty() {
                namespace.unnamed_state = match memory.reserve_unnamed(plan_size + literal_size) {
                    Some(_share) => UnnamedState::Reserved { _share },
                    None => UnnamedState::Unreserved { is_bound: false },
                };
            }
            let description = match statement.get_prepared_command() {
                Some(PreparedCommand::Execute { name, .. }) => {
                    let columns = namespace.get_statement(&name)?.description.columns.clone();
                    Arc::new(Description { columns, ..Description::default() })
                }
                _ => session.describe_statement(&statement, type_oids).await?,
            };
            Ok(DescribedStatement { statement, description, _reservation })
        };
        let statement = self.interruptions.run_step(&mut self.transport, preparation).await?;
        self.namespace.statements.insert(name, Arc::new(statement));
        Ok(())
    }

    pub(super) fn handle_bind(&mut self, bind: Bind) -> ProtocolResult<()> {
        let statement_name = bind.statement_name.unwrap_or_default();
        let statement = self.namespace.get_statement(&statement_name)?.clone();
        if let UnnamedState::Unreserved { is_bound } = &mut self.namespace.unnamed_state {
            *is_bound |= statement_name.is_empty();
        }
        let Description { parameters, columns, .. } = &*statement.description;
        if bind.parameters.len() != parameters.len() {
            let message = format!(
                "bind message supplies {} parameters, but prepared statement \
                 \"{statement_name}\" requires {}",
                bind.parameters.len(),
                parameters.len()
            );
            return Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, message).into());
        }
        let formats = Format::expand_codes(&bind.parameter_format_codes, parameters.len())?;
        let mut arguments = statement.statement.literals.clone();
        arguments.reserve(parameters.len());
        let zone = self.session.get_settings().get_time_zone();
        for (index, (bytes, format)) in bind.parameters.iter().zip(formats).enumerate() {
            arguments.push(ArgumentDecoder(&parameters[index]).decode_argument(
                index,
                format,
                bytes.as_deref(),
                zone,
            )?);
        }
        let result_formats =
            match self.find_fetched_columns(&statement).as_ref().or(columns.as_ref()) {
                Some(columns) => {
                    Format::expand_codes(&bind.result_column_format_codes, columns.len())?
                }
                None => Vec::new(),
            };
        let name = bind.portal_name.unwrap_or_default();
        if !name.is_empty() && self.namespace.portals.contains_key(&name) {
            let message = format!("portal \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, message).into());
        }
        let byte_count = size_of_val(&arguments[..])
            + bind.parameters.iter().flatten().map(|bytes| bytes.len()).sum::<usize>();
        let memory = &self.session.get_node().statement_memory;
        let portal = Portal {
            _reservation: self.namespace.reserve_memory(memory, &name, byte_count, None)?,
            columns: columns.clone(),
            statement,
            result_formats,
            state: PortalState::Bound(arguments),
            savepoint_count: self.session.get_savepoint_count(),
        };
        self.namespace.portals.insert(name, portal);
        Ok(self.transport.write_message(BindComplete::new())?)
    }

    pub(super) fn handle_describe(&mut self, describe: Describe) -> ProtocolResult<()> {
        let name = describe.name.unwrap_or_default();
        let (columns, formats) = if describe.target_type == TARGET_TYPE_BYTE_PORTAL {
            if let Some(columns) = self.session.find_cursor_columns(&name) {
                return Ok(self.transport.write_message(build_row_description(&columns, &[]))?);
            }
            let portal = self
                .namespace
                .portals
                .get(&name)
                .filter(|portal| matches!(portal.state, PortalState::Bound(_)));
            let fetched_columns =
                portal.and_then(|portal| self.find_fetched_columns(&portal.statement));
            let portal = self.namespace.portals.get_mut(&name);
            let portal = portal.ok_or_else(|| build_portal_error(&name))?;
            portal.columns = fetched_columns.or(portal.columns.take());
            (&portal.columns, portal.result_formats.as_slice())
        } else {
            let statement = self.namespace.get_statement(&name)?;
            let parameters = statement.description.parameters.iter();
            let oids = parameters.map(|parameter| parameter.oid).collect();
            self.transport.write_message(ParameterDescription::new(oids))?;
            (&statement.description.columns, [].as_slice())
        };
        Ok(match columns {
            Some(columns) => self.transport.write_message(build_row_description(columns, formats)),
            None => self.transport.write_message(NoData::new()),
        }?)
    }

    /// Returns the columns of the open cursor that `statement` reads. Another one can have had its name at the `Parse`.
    fn find_fetched_columns(&self, statement: &DescribedStatement) -> Option<Arc<[ResultColumn]>> {
        let fetch = statement.statement.get_fetch_statement().filter(|fetch| fetch.returns_rows)?;
        self.session.find_cursor_columns(&fetch.cursor_name)
    }

    fn build_portal_encoder(
        &self,
        portal: &Portal,
        columns: &[ResultColumn],
    ) -> SqlResult<RowEncoder> {
        let (described_columns, zone) = (
            portal.columns.as_deref().unwrap_or_default(),
            self.session.get_settings().get_time_zone(),
        );
        RowEncoder::for_portal(described_columns, columns, &portal.result_formats, zone)
    }

    pub(super) async fn handle_execute(&mut self, execute: Execute) -> ProtocolResult<()> {
        let name = execute.name.unwrap_or_default();
        let mut portal =
            self.namespace.portals.remove(&name).ok_or_else(|| build_portal_error(&name))?;
        self.start_statement();
        // A driver repeats a statement whose result type has changed, so a `FETCH` must fail before it takes rows.
        if let PortalState::Bound(_) = portal.state
            && let Some(columns) = self.find_fetched_columns(&portal.statement)
        {
            self.build_portal_encoder(&portal, &columns)?;
        }
        if let PortalState::Bound(arguments) = &mut portal.state {
            let outcome = self
                .execute_statement(&portal.statement.statement, std::mem::take(arguments))
                .await?;
            portal.state = self.start_portal(&mut portal, outcome).await?;
            portal.savepoint_count = self.session.get_savepoint_count();
        } else {
            self.session.check_transaction_is_usable()?;
            let result = match &portal.state {
                PortalState::Started(_, Some(reads)) => self.session.authorize_further_rows(reads),
                PortalState::Failed(error) => Err(error.clone()),
                _ => Ok(()),
            };
            // The history and the audit log name the statement that has failed.
            result.inspect_err(|_| {
                self.session.report_statement_start(&portal.statement.statement)
            })?;
            // Its command tag would report the same write a second time.
            if matches!(&portal.state, PortalState::Completed(tag) if !tag.is_empty()) {
                let message = format!("portal \"{name}\" cannot be run");
                return Err(SqlError::new(SqlState(*b"55000"), message).into());
            }
        }
        let tag = match &mut portal.state {
            PortalState::Started(cursor, _) => {
                let row_limit = usize::try_from(execute.max_rows).ok().filter(|&limit| limit > 0);
                self.send_rows(cursor, row_limit).await?
            }
            PortalState::Completed(tag) => Some(tag.clone()),
            PortalState::Bound(_) | PortalState::Failed(_) => None,
        };
        self.namespace.portals.insert(name, portal);
        Ok(match tag {
            Some(tag) => self.write_completion(tag),
            None => self.transport.write_message(PortalSuspended::new()),
        }?)
    }

    pub(super) fn handle_close(&mut self, close: Close) -> ProtocolResult<()> {
        let name = close.name.unwrap_or_default();
        if close.target_type == TARGET_TYPE_BYTE_PORTAL {
            self.namespace.portals.remove(&name);
        } else {
            self.namespace.close_statement(&name);
        }
        Ok(self.transport.write_message(CloseComplete::new())?)
    }

    /// Starts the queries that are bound but not executed. As in PostgreSQL, they must not see the
    /// effects of the statement that follows.
    pub(super) async fn start_bound_queries(&mut self) -> ProtocolResult<()> {
        let portals: Vec<_> =
            self.namespace.portals.extract_if(|_, portal| portal.is_bound_query()).collect();
        for (name, mut portal) in portals {
            let PortalState::Bound(arguments) = &mut portal.state else { continue };
            if portal.statement.statement.is_query_with_side_effects() {
                // Only its `Execute` may have effects, and by then its tables can have changed.
                if portal.statement.statement.is_query_of_relation() {
                    portal.state = PortalState::Failed(SqlError::unsupported(
                        "a statement between the Bind and the Execute of a query that reads a table and has side effects",
                    ));
                }
                self.namespace.portals.insert(name, portal);
                continue;
            }
            let execution = self
                .session
                .execute_statement(&portal.statement.statement, std::mem::take(arguments));
            let state = match self.interruptions.run_step(&mut self.transport, execution).await {
                Ok(outcome) => self.start_portal(&mut portal, outcome).await,
                Err(failure) => Err(failure),
            };
            portal.state = match state {
                Err(Failure::Statement(error)) if error.state != SqlState::QUERY_CANCELED => {
                    PortalState::Failed(error)
                }
                state => state?,
            };
            self.namespace.portals.insert(name, portal);
        }
        Ok(())
    }

    /// Executes `MOVE` of at most `row_limit` rows for the portal called `name`.
    pub(super) async fn move_portal(
        &mut self,
        name: &str,
        row_limit: Option<usize>,
    ) -> ProtocolResult<Outcome> {
        let mut portal =
            self.namespace.portals.remove(name).ok_or_else(|| build_portal_error(name))?;
        let row_count = match &mut portal.state {
            PortalState::Started(cursor, reads) => {
                reads.iter().try_for_each(|reads| self.session.authorize_further_rows(reads))?;
                self.skip_rows(cursor, row_limit).await?
            }
            PortalState::Failed(error) => return Err(error.clone().into()),
            _ => {
                return Err(SqlError::unsupported(
                    "MOVE in a portal of anything but a query without side effects",
                )
                .into());
            }
        };
        self.namespace.portals.insert(name.to_owned(), portal);
        Ok(Outcome::Completed(format!("MOVE {row_count}")))
    }

    async fn start_portal(
        &mut self,
        portal: &mut Portal,
        outcome: Outcome,
    ) -> ProtocolResult<PortalState> {
        let DescribedStatement { statement, description, .. } = &*portal.statement;
        Ok(match outcome {
            Outcome::Rows(rows) => {
                let reads = self.session.take_query_reads();
                let described_columns = description.columns.as_deref().unwrap_or_default();
                if !have_equal_names(described_columns, &rows.columns)
                    && statement.get_fetch_statement().is_none()
                {
                    // An argument can change the name of a column too, so only a new description tells.
                    let oids: Vec<_> =
                        description.parameters.iter().map(|parameter| parameter.oid).collect();
                    let current =
                        Box::pin(self.session.describe_statement(statement, &oids)).await?;
                    if !have_equal_names(
                        described_columns,
                        current.columns.as_deref().unwrap_or_default(),
                    ) {
                        return Err(SqlError::new(
                            SqlState::FEATURE_NOT_SUPPORTED,
                            CHANGED_RESULT_TYPE_MESSAGE,
                        )
                        .into());
                    }
                }
                let encoder = self.build_portal_encoder(portal, &rows.columns)?;
                PortalState::Started(
                    RowCursor::start(self.session.get_node(), rows, encoder),
                    reads,
                )
            }
            outcome => PortalState::Completed(self.complete_outcome(outcome).await?),
        })
    }
}

fn have_equal_names(left: &[ResultColumn], right: &[ResultColumn]) -> bool {
    left.iter().zip(right).all(|(left, right)| left.name == right.name)
}

fn build_statement_error(name: &str) -> SqlError {
    let message = format!("prepared statement \"{name}\" does not exist");
    SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, message)
}

fn build_portal_error(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("portal \"{name}\" does not exist"))
}
