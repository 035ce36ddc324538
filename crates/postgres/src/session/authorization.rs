//! Checks the privileges of each statement when it runs.
//!
//! Roles share cached plans, so a plan holds no decision. A check uses the node's newest catalog,
//! never a transaction's own, so a revocation also applies to open transactions.

use rumordb_storage::{CatalogTable, Privilege};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Session;
use crate::access::Principal;
use crate::parser::ControlStatement;
use crate::plan::ddl::DdlPlan;
use crate::plan::query::BoundQuery;
use crate::plan::{ConflictAction, PlanKind};
use crate::system::SystemTable;

impl Session {
    /// Checks what `plan` does besides running queries.
    pub(super) fn authorize_plan(&self, plan: &PlanKind) -> SqlResult<()> {
        use Privilege::{Delete, Insert, Select, Update};
        let (table, privileges): (_, &[_]) = match plan {
            PlanKind::Query(_, Some(lookup)) => (&lookup.table, &[Select]),
            PlanKind::Insert(insert) => match (&insert.on_conflict, &insert.returning) {
                (Some(ConflictAction::DoUpdate(_)), _) => {
                    (&insert.table, &[Insert, Update, Select])
                }
                (_, Some(_)) => (&insert.table, &[Insert, Select]),
                (_, None) => (&insert.table, &[Insert]),
            },
            // The row count and the errors of either statement tell what the rows hold.
            PlanKind::Modify(modify) if modify.assignments.is_some() => {
                (&modify.table, &[Update, Select])
            }
            PlanKind::Modify(modify) => (&modify.table, &[Delete, Select]),
            PlanKind::CopyIn(copy) if copy.is_restore() => {
                return self.require_superuser("restore a backup");
            }
            PlanKind::CopyIn(copy) => (&copy.mapping.table, &[Insert]),
            // `TRUNCATE` checks its tables when it has resolved them.
            PlanKind::Ddl(DdlPlan::Truncate(_)) => return Ok(()),
            PlanKind::Ddl(_) => return self.require_superuser("change tables, views or roles"),
            PlanKind::DeleteConflicts(_) | PlanKind::CancelQueries(_) => {
                return self.require_superuser("delete from a system table");
            }
            PlanKind::Control(ControlStatement::Backup(_)) => {
                return self.require_superuser("take a backup");
            }
            PlanKind::Control(ControlStatement::ChangeLayout(_)) => {
                return self.require_superuser("add or remove nodes");
            }
            PlanKind::Empty
            | PlanKind::Transaction(_)
            | PlanKind::Control(_)
            | PlanKind::Query(_, None)
            | PlanKind::DeclareCursor(..)
            | PlanKind::Fetch(_)
            | PlanKind::CopyOut(..) => return Ok(()),
        };
        self.require_privileges(table, privileges)
    }

    /// Checks every table and view that `query` reads. A view gives no access to its tables: a
    /// predicate could otherwise reveal the rows that it filters, through an error.
    pub(super) fn authorize_query(&self, query: &BoundQuery) -> SqlResult<()> {
        for (table, _) in &query.system_tables {
            if !matches!(table, SystemTable::Nodes | SystemTable::Columns | SystemTable::LastQuery)
            {
                self.require_superuser("read this system table")?;
            }
        }
        let mut relations = query.relations.views.iter().chain(&query.stored_tables);
        relations.try_for_each(|table| self.require_privileges(table, &[Privilege::Select]))
    }

    pub(super) fn has_privilege(&self, table: &CatalogTable, privilege: Privilege) -> bool {
        let catalog = self.node.replication.get_storage().get_catalog();
        self.principal.has_privilege(catalog.get_access_control(), table, privilege)
    }

    pub(super) fn require_privileges(
        &self,
        table: &CatalogTable,
        privileges: &[Privilege],
    ) -> SqlResult<()> {
        let Principal::Role(name, _) = &self.principal else { return Ok(()) };
        let is_missing = |privilege: &&Privilege| !self.has_privilege(table, **privilege);
        let Some(privilege) = privileges.iter().find(is_missing) else { return Ok(()) };
        let kind = super::ddl::get_kind_name(table.view.is_some());
        let message = format!(
            "permission denied for {kind} {}: role \"{name}\" lacks {privilege}",
            table.name
        );
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    fn require_superuser(&self, action: &str) -> SqlResult<()> {
        let catalog = self.node.replication.get_storage().get_catalog();
        if self.principal.is_superuser(catalog.get_access_control()) {
            return Ok(());
        }
        let message = format!("permission denied: only a superuser can {action}");
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }
}
