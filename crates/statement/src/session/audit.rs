//! Reports a session's login, its denied statements and its DDL to the [audit log](crate::audit_log).

use std::net::IpAddr;
use std::sync::Arc;

use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Session;
use crate::audit_log::{AuditRecord, redact_statement};
use crate::node::Node;
use crate::parser::{BackupCall, ControlStatement, StoreStatement};
use crate::plan::{Plan, PlanKind};

/// The text of a denied statement is redacted on a network thread, and waits in a long queue.
const MAX_DENIED_TEXT_BYTES: usize = 1024;

/// Returns whether the session must call [`Session::audit_statement`] after `plan` has succeeded.
pub(super) fn is_audited(plan: &PlanKind) -> bool {
    is_transactional_change(plan) || is_immediate_command(plan)
}

fn is_transactional_change(plan: &PlanKind) -> bool {
    matches!(plan, PlanKind::Ddl(_) | PlanKind::DeleteConflicts(_))
        || matches!(plan, PlanKind::Store(statement) if !matches!(statement, StoreStatement::Exchange))
}

fn is_immediate_command(plan: &PlanKind) -> bool {
    use ControlStatement::{Backup, Bootstrap, ChangeLayout, DiscardVoidCommits, Purge};
    matches!(
        plan,
        PlanKind::Control(
            Backup(BackupCall::Start)
                | Bootstrap
                | ChangeLayout(_)
                | DiscardVoidCommits(_)
                | Purge(_)
        )
    )
}

impl Node {
    /// Records that the client at `address` could not log in as `user`.
    pub fn audit_failed_login(&self, user: &str, address: IpAddr, state: SqlState) {
        if let Some(log) = &self.audit_log {
            let error = Some(state.to_string());
            log.record_access(AuditRecord {
                error,
                ..AuditRecord::new("login_failed", user, address)
            });
        }
    }
}

impl Session {
    /// Records that a client has started the session.
    pub fn audit_login(&self) {
        if let Some(log) = &self.node.audit_log {
            log.record_access(self.build_audit_record("login", None));
        }
    }

    /// Records the statement `text` if it has failed with `state` for lack of a privilege.
    pub(super) fn audit_failure(&self, text: &str, state: SqlState) {
        if let Some(log) = &self.node.audit_log
            && state == SqlState::INSUFFICIENT_PRIVILEGE
        {
            let text = redact_statement(&text[..text.floor_char_boundary(MAX_DENIED_TEXT_BYTES)]);
            let record = self.build_audit_record("denied", Some(text));
            log.record_access(AuditRecord { error: Some(state.to_string()), ..record });
        }
    }

    /// Records `plan`, which has succeeded. The transaction had `mutation_count` mutations before it.
    pub(super) async fn audit_statement(
        &mut self,
        plan: Arc<Plan>,
        mutation_count: usize,
    ) -> SqlResult<()> {
        if is_immediate_command(&plan.kind) {
            return self.audit_running_statement("command").await;
        }
        if self.node.audit_log.is_some()
            && self.transaction.writes.get_mutation_count() > mutation_count
        {
            let record = self.build_statement_record("change", plan).await?;
            self.scope.audit_records.push((mutation_count, record));
        }
        Ok(())
    }

    /// Makes a record of the client's running statement durable, for an effect outside its transaction.
    pub(super) async fn audit_running_statement(&mut self, event: &'static str) -> SqlResult<()> {
        if let Some((log, plan)) =
            self.node.audit_log.clone().zip(self.activity.get_plan().cloned())
        {
            log.record_changes(vec![self.build_statement_record(event, plan).await?]).await;
        }
        Ok(())
    }

    async fn build_statement_record(
        &mut self,
        event: &'static str,
        plan: Arc<Plan>,
    ) -> SqlResult<AuditRecord> {
        let text = self.node.run_planning(move || Ok(redact_statement(&plan.text))).await?;
        Ok(self.build_audit_record(event, Some(text)))
    }

    /// Makes the `records` of the transaction durable. That precedes its commit, so none is committed without them.
    pub(super) async fn audit_commit(&mut self, records: Vec<(usize, AuditRecord)>) {
        if let Some(log) = &self.node.audit_log {
            log.record_changes(records.into_iter().map(|(_, record)| record).collect()).await;
        }
    }

    /// Records that the commit after [`Self::audit_commit`] has failed with `error`.
    pub(super) async fn audit_commit_failure(&mut self, error: &SqlError) {
        let record = self.build_audit_record("commit_failed", None);
        self.audit_commit(vec![(
            0,
            AuditRecord { error: Some(error.state.to_string()), ..record },
        )])
        .await;
    }

    fn build_audit_record(&self, event: &'static str, statement: Option<String>) -> AuditRecord {
        let (settings, connection) = (self.get_settings(), self.get_connection());
        let role = Some(settings.get_current_user()).filter(|role| *role != settings.get_user());
        AuditRecord {
            pid: Some(connection.process_id),
            role: role.map(str::to_owned),
            statement,
            ..AuditRecord::new(event, settings.get_user(), connection.address)
        }
    }
}
