//! Checks the privileges of each statement when it runs.
//!
//! Roles share cached plans, so a plan holds no decision. A check uses the node's newest catalog,
//! never a transaction's own, so a revocation also applies to open transactions.

use std::borrow::Cow;
use std::sync::Arc;

use rumordb_catalog::{
    AccessControl, CatalogTable, DatabasePrivilege, Privilege, RoleId, SchemaId, SchemaPrivilege,
};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Session;
use crate::DATABASE_NAME;
use crate::parser::ControlStatement;
use crate::plan::query::BoundQuery;
use crate::plan::{ConflictAction, PlanKind};
use crate::principal::Principal;

/// The privileges that a query needs while it returns rows.
#[derive(Clone, Default)]
pub struct QueryReads {
    /// The roles that read a system table which only superusers may read.
    system_readers: Vec<Principal>,
    /// The relations on whose schemas the session needs `USAGE`.
    named: Vec<Arc<CatalogTable>>,
    /// The relations at any depth, each with the role that needs `SELECT` on it.
    tables: Vec<(Arc<CatalogTable>, Principal)>,
}

impl Session {
    /// Checks what `plan` does besides running queries.
    pub(super) fn authorize_plan(&self, plan: &PlanKind) -> SqlResult<()> {
        use Privilege::{Delete, Insert, Select, Update};
        self.authorize_store_plan(plan)?;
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
            PlanKind::Merge(merge) => {
                merge.actions.iter().try_for_each(|action| self.authorize_plan(action))?;
                (&merge.table, &[Select])
            }
            PlanKind::CopyIn(copy) if copy.is_restore() => {
                return self.require_superuser("restore a backup");
            }
            PlanKind::CopyIn(copy) => (&copy.mapping.table, &[Insert]),
            // These check their objects when they have resolved them.
            PlanKind::Ddl(_) | PlanKind::LockTables(_) | PlanKind::Store(_) => return Ok(()),
            PlanKind::DeleteConflicts(_) | PlanKind::CancelQueries(_) => {
                return self.require_superuser("delete from a system table");
            }
            PlanKind::Control(ControlStatement::Backup(_)) => {
                return self.require_superuser("take a backup");
            }
            PlanKind::Control(ControlStatement::Bootstrap) => {
                return self.require_superuser("bootstrap the cluster");
            }
            PlanKind::Control(ControlStatement::DiscardVoidCommits(_)) => {
                return self.require_superuser("discard void commits");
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

    /// Checks every table and view that `query` reads, and keeps them for [`Self::take_query_reads`].
    pub(super) fn authorize_query(&mut self, query: &BoundQuery) -> SqlResult<()> {
        self.check_till_query(query)?;
        let relations = &query.relations;
        let mut system_readers = Vec::new();
        for (table, _) in query.system_tables.iter().filter(|(table, _)| !table.is_public()) {
            let reads = relations.system_reads.iter().filter(|read| read.0 == *table);
            let mut readers = reads.map(|(_, reader)| reader.clone());
            system_readers.push(readers.next().unwrap_or_else(|| self.get_principal().clone()));
            system_readers.extend(readers);
        }
        let named = relations.named.values().chain(&relations.body_relations).cloned().collect();
        let reads = QueryReads { system_readers, named, tables: relations.reads.clone() };
        self.authorize_reads(&reads, Cow::Borrowed)?;
        self.query_reads = Some(reads.into());
        Ok(())
    }

    /// Adds `table`, whose rows the `RETURNING` clause of a write shows, to [`Self::take_query_reads`].
    pub(super) fn record_returned_table(&mut self, table: &Arc<CatalogTable>) {
        let principal = self.get_principal().clone();
        let reads = Arc::make_mut(self.query_reads.get_or_insert_default());
        reads.named.push(table.clone());
        reads.tables.push((table.clone(), principal));
    }

    /// Returns what the last query of the last statement reads, if that statement has run one.
    pub fn take_query_reads(&mut self) -> Option<Arc<QueryReads>> {
        self.query_reads.take()
    }

    /// Checks `reads` again, with the present owners of their tables, before a running query returns more rows.
    pub fn authorize_further_rows(&self, reads: &QueryReads) -> SqlResult<()> {
        let newest = self.node.replication.get_storage().get_catalog();
        // A transaction with DDL can have changed an owner itself.
        let catalog = self.scope.catalog.as_deref().unwrap_or(&newest);
        self.authorize_reads(reads, |table| {
            let is_same = |other: &&Arc<CatalogTable>| other.privilege_id == table.privilege_id;
            let current = (catalog.find_relation(&table.name).filter(is_same))
                .or_else(|| catalog.list_tables().find(is_same));
            match current {
                Some(current) => Cow::Borrowed(current),
                None => {
                    let mut dropped = table.clone();
                    dropped.owner = catalog.find_last_owner(table);
                    Cow::Owned(dropped)
                }
            }
        })
    }

    fn authorize_reads<'a>(
        &self,
        reads: &'a QueryReads,
        find_table: impl Fn(&'a CatalogTable) -> Cow<'a, CatalogTable>,
    ) -> SqlResult<()> {
        for reader in &reads.system_readers {
            self.require_permission(
                reader,
                |access| reader.is_superuser(access),
                |_| "permission denied: only a superuser can read this system table".into(),
            )?;
        }
        reads.named.iter().try_for_each(|table| self.require_schema_usage(table))?;
        reads.tables.iter().try_for_each(|(table, reader)| {
            self.require_privilege_of(reader, &find_table(table), Privilege::Select)
        })
    }

    pub(super) fn has_privilege(&self, table: &CatalogTable, privilege: Privilege) -> bool {
        let catalog = self.node.replication.get_storage().get_catalog();
        self.get_principal().has_privilege(catalog.get_access_control(), table, privilege)
    }

    pub(super) fn require_privileges(
        &self,
        table: &CatalogTable,
        privileges: &[Privilege],
    ) -> SqlResult<()> {
        self.require_schema_usage(table)?;
        privileges.iter().try_for_each(|&privilege| {
            self.require_privilege_of(self.get_principal(), table, privilege)
        })
    }

    pub(super) fn require_ownership(&self, table: &CatalogTable) -> SqlResult<()> {
        self.require_schema_usage(table)?;
        self.require_permission(
            self.get_principal(),
            |access| self.get_principal().is_owner(access, table),
            |_| format!("must be owner of {} {}", table.get_kind(), table.name),
        )
    }

    pub(super) fn require_schema_privilege(
        &self,
        (name, schema): (&str, SchemaId),
        privilege: SchemaPrivilege,
    ) -> SqlResult<()> {
        let has_privilege = |access: &AccessControl| {
            self.get_principal().has_schema_privilege(access, schema, privilege)
        };
        // Only the transaction's catalog has the privileges on a schema that it has created.
        if let Some(catalog) = &self.scope.catalog
            && self.get_committed_catalog().find_schema(name) != Some(schema)
            && has_privilege(catalog.get_access_control())
        {
            return Ok(());
        }
        // Likewise for a schema that only the session token has brought to this node.
        if self.node.replication.get_storage().get_catalog().find_schema(name) != Some(schema)
            && self.get_committed_catalog().find_schema(name) == Some(schema)
            && has_privilege(self.get_committed_catalog().get_access_control())
        {
            return Ok(());
        }
        self.require_permission(self.get_principal(), has_privilege, |role| match privilege {
            SchemaPrivilege::Usage => {
                format!("permission denied for schema {name}: role \"{role}\" lacks USAGE")
            }
            SchemaPrivilege::Create => {
                format!("permission denied for schema {name}: role \"{role}\" lacks CREATE")
            }
            SchemaPrivilege::Ownership => format!("must be owner of schema {name}"),
        })
    }

    pub(super) fn require_database_privilege(&self, privilege: DatabasePrivilege) -> SqlResult<()> {
        let keyword = if privilege == DatabasePrivilege::Create { "CREATE" } else { "TEMPORARY" };
        self.require_permission(self.get_principal(), |access| self.get_principal().has_database_privilege(access, privilege), |role| {
  format!("permission denied for database {DATABASE_NAME}: role \"{role}\" lacks {keyword}")
 })
    }

    pub(super) fn require_superuser(&self, action: &str) -> SqlResult<()> {
        self.require_permission(
            self.get_principal(),
            |access| self.get_principal().is_superuser(access),
            |_| format!("permission denied: only a superuser can {action}"),
        )
    }

    /// Returns the owner of what the session creates. For a superuser that is the role of the configuration.
    pub(super) fn get_creating_role(&self) -> Option<RoleId> {
        self.get_principal().get_role_id().filter(|_| self.require_superuser("").is_err())
    }

    pub(super) fn require_schema_usage(&self, table: &CatalogTable) -> SqlResult<()> {
        if table.is_temporary() {
            return Ok(());
        }
        self.require_schema_privilege(
            (&table.sql_name.schema, table.schema_id),
            SchemaPrivilege::Usage,
        )
    }

    fn require_privilege_of(
        &self,
        principal: &Principal,
        table: &CatalogTable,
        privilege: Privilege,
    ) -> SqlResult<()> {
        self.require_permission(
            principal,
            |access| principal.has_privilege(access, table, privilege),
            |role| {
                let kind = table.get_kind();
                let subject = if role.is_empty() {
                    "the dropped owner of a view".into()
                } else {
                    format!("role \"{role}\"")
                };
                format!("permission denied for {kind} {}: {subject} lacks {privilege}", table.name)
            },
        )
    }

    /// Fails unless `is_permitted` holds, with the message that `format_message` builds from the name of `principal`.
    pub(super) fn require_permission(
        &self,
        principal: &Principal,
        is_permitted: impl FnOnce(&AccessControl) -> bool,
        format_message: impl FnOnce(&str) -> String,
    ) -> SqlResult<()> {
        let Principal::Role(name, _, login) = principal else { return Ok(()) };
        let catalog = self.node.replication.get_storage().get_catalog();
        if is_permitted(catalog.get_access_control()) {
            return Ok(());
        }
        let error = SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format_message(name));
        Err(match login.is_some() && principal.find_role(catalog.get_access_control()).is_none() {
            true => {
                error.with_hint("The session may no longer act as that role. Run SET ROLE NONE.")
            }
            false => error,
        })
    }
}
