//! Reports a session's login, its denied statements and its DDL to the [audit log](crate::audit_log).

use std::net::IpAddr;
use std::sync::Arc;

use rumordb_types::{SqlError, SqlResult, SqlState};

use super::{Outcome, Session};
use crate::audit_log::{AuditRecord, redact_statement};
use crate::node::Node;
use crate::parser::{BackupCall, ControlStatement, StoreStatement};
use crate::plan::{Plan, PlanKind};

/// The text of a denied statement is redacted on a network thread, and waits in a long queue.
const MAX_DENIED_TEXT_BYTES: usize = 1024;

/// Returns whether the session must call [`Session::audit_statement`] after `plan` has returned `result`.
pub(super) fn is_audited(plan: &PlanKind, result: &SqlResult<Outcome>) -> bool {
    match result {
        Err(error) => error.state == SqlState::INSUFFICIENT_PRIVILEGE,
        Ok(_) => is_transactional_change(plan) || is_immediate_command(plan),
    }
}

fn is_transactional_change(plan: &PlanKind) -> bool {
    matches!(plan, PlanKind::Ddl(_) | PlanKind::DeleteConflicts(_))
        || matches!(plan, PlanKind::Store(statement) if !matches!(statement, StoreStatement::Exchange))
}

fn is_immediate_command(plan: &PlanKind) -> bool {
    use ControlStatement::{Backup, Bootstrap, ChangeLayout, DiscardVoidCommits, Purge, Vacuum};
    matches!(
        plan,
        PlanKind::Control(
            Backup(BackupCall::Start)
                | Bootstrap
                | ChangeLayout(_)
                | DiscardVoidCommits(_)
                | Purge(_)
                | Vacuum(_)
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

    /// Records `plan`, which has ended with `error` or succeeded. The transaction had `mutation_count` mutations before it.
    pub(super) async fn audit_statement(
        &mut self,
        plan: Arc<Plan>,
        error: Option<&SqlError>,
        mutation_count: usize,
    ) -> SqlResult<()> {
        let Some(log) = self.node.audit_log.clone() else { return Ok(()) };
        if let Some(error) = error {
            let text = redact_statement(
                &plan.text[..plan.text.floor_char_boundary(MAX_DENIED_TEXT_BYTES)],
            );
            let record = self.build_audit_record("denied", Some(text));
            log.record_access(AuditRecord { error: Some(error.state.to_string()), ..record });
            return Ok(());
        }
        let is_immediate = is_immediate_command(&plan.kind);
        let text = self.node.run_planning(move || Ok(redact_statement(&plan.text))).await?;
        if is_immediate {
            log.record_changes(vec![self.build_audit_record("command", Some(text))]).await;
        } else if self.transaction.writes.get_mutation_count() > mutation_count {
            let record = self.build_audit_record("change", Some(text));
            self.scope.audit_records.push((mutation_count, record));
        }
        Ok(())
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
