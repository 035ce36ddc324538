//! Executes `SET`, `SHOW` and the other statements that control a session.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rumordb_replication::Replication;
use rumordb_sql::ResultColumn;
use rumordb_transaction::{
    decode_token, decode_token_suffix, encode_token, encode_token_with_suffix,
};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value, VersionVector};

use super::changes::expand_issued_cut;
use super::settings::{ROLE, SESSION_AUTHORIZATION};
use super::transaction::ScopedSettings;
use super::{Outcome, RowSource, Rows, Session, Settings};
use crate::parser::ControlStatement;
use crate::system::format_commit_id;
use crate::values::build_batch;

const SESSION_TOKEN: &str = "rumordb.session_token";
const LAST_COMMIT: &str = "rumordb.last_commit";
const LAST_CUT: &str = "rumordb.last_cut";
const HELD_COMMITS: &str = "rumordb.held_commits";
const RESERVABLE_BYTES: &str = "rumordb.reservable_bytes";
const TOKEN_RETRY_COUNT: u32 = 150;
const TOKEN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// How long `CALL rumordb.wait_until_visible()` waits. `statement_timeout` can shorten it.
const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(3600);

/// Returns the columns of `SHOW name`, or of `SHOW ALL`.
pub fn describe_show(name: Option<&str>) -> SqlResult<Arc<[ResultColumn]>> {
    let names = match name {
        None => vec!["name", "setting"],
        Some(name @ (SESSION_TOKEN | LAST_COMMIT | LAST_CUT | RESERVABLE_BYTES)) => vec![name],
        Some(HELD_COMMITS) => vec![HELD_COMMITS],
        Some(name) => vec![Settings::find_canonical_name(name)?],
    };
    let build_column = |name: &str| ResultColumn::new(name, ColumnType::Text);
    Ok(names.into_iter().map(build_column).collect())
}

/// Returns the command of `statement` if that reports or awaits the session's commits.
pub(super) fn match_commit_observer(statement: &ControlStatement) -> Option<&'static str> {
    match statement {
        ControlStatement::Show(name) if name == SESSION_TOKEN => Some("SHOW rumordb.session_token"),
        ControlStatement::Show(name) if name == LAST_COMMIT => Some("SHOW rumordb.last_commit"),
        ControlStatement::WaitUntilVisible => Some("CALL rumordb.wait_until_visible()"),
        ControlStatement::Vacuum(_) => Some("VACUUM"),
        ControlStatement::Purge(_) => Some("PURGE"),
        _ => None,
    }
}

impl Session {
    pub(super) async fn execute_control(
        &mut self,
        statement: &ControlStatement,
    ) -> SqlResult<Outcome> {
        if let Some(command) = match_commit_observer(statement) {
            self.check_writes_are_committed(command)?;
        }
        let tag = match statement {
            ControlStatement::Set { assignments, is_local, tag } => {
                self.apply_settings_with_retries(assignments, *is_local).await.map(|()| *tag)?
            }
            ControlStatement::ResetAll => {
                self.reset_settings();
                "RESET"
            }
            ControlStatement::Show(name) if name == HELD_COMMITS => {
                let text = format_held_commits(&self.node.replication).await?;
                return build_show_result(Some(name), &[vec![Value::Text(text)]]);
            }
            ControlStatement::Show(name) => {
                if name == SESSION_TOKEN {
                    self.fetch_client_token().await;
                    self.join_listed_definitions();
                    self.fetch_ddl_of_token().await?;
                }
                return build_show_result(Some(name), &[vec![self.show_setting(name)?]]);
            }
            ControlStatement::ShowAll => {
                let values = self.get_settings().list_values();
                let rows = values
                    .map(|(name, value)| vec![Value::Text(name.into()), Value::Text(value.into())]);
                return build_show_result(None, &rows.collect::<Vec<_>>());
            }
            ControlStatement::DiscardAll if self.is_in_transaction_block() => {
                let message = "DISCARD ALL cannot run inside a transaction block";
                return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
            }
            ControlStatement::DiscardAll => {
                self.reset_client(false);
                self.drop_temporary_relations(|_| true)?;
                self.reset_settings();
                self.set_role(None, false)?;
                self.discard_client_state();
                self.cursors = Default::default();
                return Ok(Outcome::DiscardAll);
            }
            ControlStatement::DiscardTemporary => {
                self.drop_temporary_relations(|_| true).map(|()| "DISCARD TEMP")?
            }
            ControlStatement::Prepared(_) => {
                return Err(SqlError::internal("only a connection has prepared statements"));
            }
            ControlStatement::Deallocate(name) => return Ok(Outcome::Deallocate(name.clone())),
            ControlStatement::Close(Some(name)) => {
                if !self.cursors.close_cursor(name) {
                    return Ok(Outcome::ClosePortals(Some(name.clone())));
                }
                "CLOSE CURSOR"
            }
            ControlStatement::Close(None) => {
                self.cursors = Default::default();
                return Ok(Outcome::ClosePortals(None));
            }
            ControlStatement::Backup(call) => return self.execute_backup_call(call).await,
            ControlStatement::Bootstrap => {
                Box::pin(self.bootstrap_cluster()).await.map(|()| "CALL")?
            }
            ControlStatement::ChangeLayout(request) => {
                self.node.replication.change_layout(request.clone()).await?;
                "CALL"
            }
            ControlStatement::Vacuum(names) => {
                Box::pin(self.execute_vacuum(names)).await.map(|()| "VACUUM")?
            }
            ControlStatement::DiscardVoidCommits(names) => {
                self.discard_void_commits(names).await.map(|()| "CALL")?
            }
            ControlStatement::Purge(names) => {
                Box::pin(self.execute_purge(names)).await.map(|()| "PURGE")?
            }
            ControlStatement::NoOperation(tag) => tag,
            ControlStatement::WaitUntilVisible => {
                self.join_client_writes().await;
                self.node.replication.wait_until_visible(&self.token, VISIBILITY_TIMEOUT).await?;
                self.node.replication.check_token(&mut self.token)?;
                "CALL"
            }
        };
        Ok(Outcome::Completed(tag.to_owned()))
    }

    /// Fails if `command` would omit writes of the implicit transaction, which the same response
    /// acknowledges. In a transaction block the client knows that they are not committed.
    fn check_writes_are_committed(&self, command: &str) -> SqlResult<()> {
        if self.transaction.writes.get_mutation_count() == 0 || self.is_in_transaction_block() {
            return Ok(());
        }
        let message = format!("{command} cannot follow an uncommitted write of the same request");
        Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message).with_hint(
            "Make it the last statement of a query string, or send COMMIT or Sync before it.",
        ))
    }

    /// Applies the settings of a start-up message, which override those in its `options`.
    pub(super) fn apply_startup_parameters(
        &mut self,
        mut parameters: BTreeMap<String, String>,
    ) -> SqlResult<()> {
        let options = parameters.remove("options").unwrap_or_default();
        parameters.retain(|name, _| name != "user" && name != "database");
        for (name, value) in parse_startup_options(&options)? {
            self.apply_setting(&name.to_ascii_lowercase(), Some(&value), false)?;
        }
        for (name, value) in parameters {
            let name = name.to_ascii_lowercase();
            match self.apply_setting(&name, Some(&value), false) {
                // Drivers send the client machine's zone, and adopt the one that the server reports.
                Err(error) if name == "timezone" => {
                    self.add_warning(
                        error.state,
                        format!("{error}: the session's time zone is UTC"),
                    );
                }
                result => result?,
            }
        }
        self.initial_settings = self.settings.on_commit.clone();
        self.settings = ScopedSettings::new(self.initial_settings.clone());
        Ok(())
    }

    /// A node that has just started with an old or empty disk needs a peer's reply to decode a token.
    async fn apply_settings_with_retries(
        &mut self,
        assignments: &[(String, Option<String>)],
        is_local: bool,
    ) -> SqlResult<()> {
        for _ in 0..TOKEN_RETRY_COUNT {
            match self.apply_settings(assignments, is_local) {
                Err(error) if error.state == SqlState::DATA_UNAVAILABLE => {}
                result => return result,
            }
            tokio::time::sleep(TOKEN_RETRY_INTERVAL).await;
        }
        self.apply_settings(assignments, is_local)
    }

    pub(super) fn apply_settings(
        &mut self,
        assignments: &[(String, Option<String>)],
        is_local: bool,
    ) -> SqlResult<()> {
        assignments
            .iter()
            .try_for_each(|(name, value)| self.apply_setting(name, value.as_deref(), is_local))
    }

    pub(super) fn apply_setting(
        &mut self,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> SqlResult<()> {
        if name == SESSION_TOKEN {
            match value {
                Some(text) => self.set_session_token(text, is_local)?,
                None => self.reset_client(is_local),
            }
            return Ok(());
        }
        if name.eq_ignore_ascii_case(ROLE)
            || name.eq_ignore_ascii_case(SESSION_AUTHORIZATION) && value.is_none()
        {
            return self.set_role(value, is_local);
        }
        let was_read_only = self.get_settings().is_read_only();
        let mut settings = Settings::clone(self.get_settings());
        settings.set_value(name, value, &self.initial_settings)?;
        if !name.eq_ignore_ascii_case("transaction_read_only") {
            settings.keep_access_mode(was_read_only);
        } else if was_read_only
            && !settings.is_read_only()
            && (self.scope.has_query || self.scope.get_savepoint_count() > 0)
        {
            let message = "transaction read-write mode must be set before any query or savepoint";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        let ScopedSettings { current, on_commit, .. } = &mut self.settings;
        *current = Arc::new(settings);
        if !is_local && !name.starts_with("transaction_") {
            Arc::make_mut(on_commit).set_value(name, value, &self.initial_settings)?;
        }
        Ok(())
    }

    /// As in PostgreSQL, the role stays.
    fn reset_settings(&mut self) {
        let mut settings = Settings::clone(&self.initial_settings);
        settings.keep_access_mode(self.get_settings().is_read_only());
        settings.copy_role(self.get_settings());
        self.settings.current = Arc::new(settings);
        let mut settings = Settings::clone(&self.initial_settings);
        settings.copy_role(&self.settings.on_commit);
        self.settings.on_commit = Arc::new(settings);
    }

    /// Joins the token `text` with the session's own, and makes the session a client of its own.
    fn set_session_token(&mut self, text: &str, is_local: bool) -> SqlResult<()> {
        let (cut, changes) = decode_token(&self.node.token_key, text)?;
        let cut = expand_issued_cut(&self.node, &cut).map_err(|error| match error.state {
            SqlState::SNAPSHOT_TOO_OLD => SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("invalid value for parameter \"{SESSION_TOKEN}\": a former cluster with the same keys has issued it"),
            ),
            _ => error,
        })?;
        if self.transaction.cut.as_ref().is_some_and(|fixed| !fixed.vector.covers(&cut.vector)) {
            let message =
                format!("{SESSION_TOKEN} must be set before the first read of a transaction");
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        // A token that ends with its transaction starts the requests of another client of a pool.
        if is_local && !self.token.vector.covers(&cut.vector) {
            self.read_set.clear_reads();
        }
        let commits = decode_token_suffix(&self.node.token_key, text).unwrap_or_default();
        self.read_set.record_given_token(&commits, is_local);
        self.separate_client(is_local);
        // The token carries all DDL that a node with a current disk may lack.
        self.catalog_sync.is_due |= self.join_token(&cut) && !self.node.replication.is_ready();
        self.token_catalog.add_changes(&changes);
        self.missing_ddl.known_commits.join(&cut.vector);
        self.late_input.iter_mut().for_each(|input| input.known_commits.join(&cut.vector));
        Ok(())
    }

    /// Returns the value of the setting `name`. A commit or a cut is NULL before the first one.
    fn show_setting(&mut self, name: &str) -> SqlResult<Value> {
        let text = match name {
            SESSION_TOKEN => Some(self.read_with_ended_token(|session| {
                let cut = session.node.replication.compact_cut(&session.token);
                let (key, changes) = (&session.node.token_key, session.list_token_changes());
                let view = session.node.replication.get_view();
                match session.read_set.list_client_commits(&view.replicated_commits) {
                    commits if commits.is_empty() => encode_token(key, &cut, &changes),
                    commits => encode_token_with_suffix(key, &cut, &changes, &commits),
                }
            })?),
            LAST_COMMIT => self.read_set.get_last_commit().map(format_commit_id),
            LAST_CUT => self.last_cut.as_ref().map(format_vector),
            RESERVABLE_BYTES => {
                Some(self.node.engine.get_executor().get_resource_usage().memory_limit.to_string())
            }
            _ => Some(self.get_settings().get_value(name)?),
        };
        Ok(text.map_or(Value::Null, Value::Text))
    }
}

fn build_show_result(name: Option<&str>, rows: &[Vec<Value>]) -> SqlResult<Outcome> {
    let columns = describe_show(name)?;
    let source = RowSource::Batch(build_batch(&columns, rows)?);
    Ok(Outcome::Rows(Rows { columns, source, command: "SHOW" }))
}

/// Returns the commits in the log and in each replica of this node, and its stable frontier, as JSON.
async fn format_held_commits(replication: &Replication) -> SqlResult<String> {
    let log = (replication.list_log_ranges().await?.iter())
        .map(|(origin, from, to)| format!("[\"{origin}\", {}, {to}]", from + 1))
        .join(", ");
    let stable = format_vector(&replication.get_stable_cut().vector);
    let replicas = (replication.get_storage().list_replicas().iter())
        .map(|(partition, vector)| format!("\"{}\": {}", partition.id, format_vector(vector)))
        .join(", ");
    Ok(format!(r#"{{"log": [{log}], "replicas": {{{replicas}}}, "stable": {stable}}}"#))
}

fn format_vector(vector: &VersionVector) -> String {
    let entries = vector.iter().map(|(origin, sequence)| format!("\"{origin}\": {sequence}"));
    format!("{{{}}}", entries.collect::<Vec<_>>().join(", "))
}

/// Parses `-c name=value` and `--name=value`, separated by spaces that no backslash escapes.
fn parse_startup_options(options: &str) -> SqlResult<Vec<(String, String)>> {
    let options = options.replace("\\ ", "\0");
    let parse_option = |option: &str| {
        let assignment = option.strip_prefix("-c").or(option.strip_prefix("--")).unwrap_or(option);
        let (name, value) = assignment.split_once('=').ok_or_else(|| {
            SqlError::new(SqlState::SYNTAX_ERROR, format!("invalid start-up option \"{option}\""))
        })?;
        Ok((name.replace('-', "_"), value.replace('\0', " ")))
    };
    options.split_ascii_whitespace().filter(|word| *word != "-c").map(parse_option).collect()
}
