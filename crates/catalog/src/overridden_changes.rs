//! The changes that a concurrent `DROP` or `REVOKE` has overridden.
//!
//! Each change is kept until a removal of its target has seen it. So those that remain for a removed
//! target are concurrent with all its removals.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet, Vector};
use itertools::Itertools;
use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{ColumnId, CommitId, TableId, VersionVector};

use super::alteration::Property;
use super::entry::Entry;
use super::{AccessChange, Alteration, Catalog, Permission, RoleId};

/// What a change applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Table(TableId),
    Permission(Permission),
    /// The password or an attribute of a role.
    Role(RoleId),
}

type CommittedEntry = (CommitId, Arc<Entry>);

/// The changes that no removal of their target has seen.
#[derive(Clone, Debug, Default)]
pub(super) struct UnseenChanges {
    entries: OrdMap<Target, Vector<CommittedEntry>>,
    /// The commits that have dropped each view, without replacing it.
    view_drops: OrdMap<TableId, OrdSet<CommitId>>,
    /// The last drop of a view. A creation that inherits its privilege id follows it directly.
    last_view_drop: Option<(TableId, CommitId)>,
    replaced_views: OrdSet<TableId>,
}

impl UnseenChanges {
    /// Forgets the changes of `target` that satisfy `is_removed`, if the removal in `commit` has `seen`
    /// them or equal ones.
    fn remove_entries(
        &mut self,
        target: Target,
        (commit, seen): (CommitId, &VersionVector),
        is_removed: impl Fn(&Entry) -> bool,
    ) {
        let Some(entries) = self.entries.remove(&target) else { return };
        let (seen_entries, mut entries): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|(id, entry)| {
                is_removed(entry) && (*id == commit || seen.contains_commit(*id))
            });
        if matches!(target, Target::Table(_)) {
            entries.retain(|(_, entry)| seen_entries.iter().all(|(_, other)| other != entry));
        }
        if !entries.is_empty() {
            self.entries.insert(target, entries.into());
        }
    }
}

impl Catalog {
    /// Tracks `entry` of `commit`, whose statement has read `seen`, before it is applied.
    pub(super) fn track_change(
        &mut self,
        entry: &Arc<Entry>,
        commit: CommitId,
        seen: &VersionVector,
    ) {
        let (table, removal) = (entry.get_table_id(), (commit, seen));
        let (is_repeated, is_view) = (self.has_equal_change(entry), self.is_view(table));
        let changes = &mut self.unseen_changes;
        let target = match &**entry {
            _ if entry.is_drop() => {
                if is_view {
                    changes.view_drops.entry(table).or_default().insert(commit);
                    changes.last_view_drop = Some((table, commit));
                }
                return changes.remove_entries(Target::Table(table), removal, |_| true);
            }
            Entry::DropColumn { column, .. }
            | Entry::AlterTable { alteration: Alteration::DropColumn(column), .. } => {
                let is_removed = |entry: &Entry| find_altered_column(entry) == Some(*column);
                return changes.remove_entries(Target::Table(table), removal, is_removed);
            }
            Entry::CreateRelation { view: None, .. } => return,
            _ if entry.get_inherited_privilege_id().is_some() => {
                if let Some((view, _)) =
                    changes.last_view_drop.take().filter(|drop| drop.1 == commit)
                {
                    changes.view_drops.entry(view).or_default().remove(&commit);
                    changes.replaced_views.insert(view);
                }
                return;
            }
            // No user has made this change.
            Entry::AlterTable { alteration: Alteration::DropNotNull(_), .. } => return,
            Entry::AlterTable { .. } | Entry::AddColumn { .. } | Entry::AddColumnAgain { .. }
                if !is_repeated =>
            {
                Target::Table(table)
            }
            Entry::ChangeAccess(AccessChange::DropRole(role)) => {
                let targets =
                    changes.entries.keys().filter(|target| target.find_role() == Some(*role)
 || matches!(target, Target::Permission(Permission::Membership(_, group)) if group == role));
                for target in targets.copied().collect_vec() {
                    changes.remove_entries(target, removal, |_| true);
                }
                return;
            }
            Entry::ChangeAccess(AccessChange::Revoke { permission, .. }) => {
                return changes.remove_entries(Target::Permission(*permission), removal, |_| true);
            }
            Entry::ChangeAccess(
                AccessChange::SetPassword { role, .. } | AccessChange::SetAttribute { role, .. },
            ) => Target::Role(*role),
            Entry::ChangeAccess(change) if let Some(permission) = change.find_permission() => {
                Target::Permission(permission)
            }
            _ => return,
        };
        changes.entries.entry(target).or_default().push_back((commit, entry.clone()));
    }

    /// Iterates over the changes whose tables, columns, roles or permissions were removed concurrently.
    pub(super) fn list_overridden_changes(&self) -> impl Iterator<Item = &CommittedEntry> {
        self.unseen_changes.entries.iter().flat_map(move |(&target, entries)| {
            entries.iter().filter(move |(_, entry)| match target {
                _ if target.find_role().is_some_and(|role| self.access.is_role_dropped(role)) => {
                    true
                }
                Target::Table(table) => {
                    let dropped_columns =
                        self.alterations.get(&table).map(|all| &all.dropped_columns);
                    self.drops.contains_key(&table)
                        || (find_altered_column(entry).zip(dropped_columns))
                            .is_some_and(|(column, dropped)| dropped.contains_key(&column))
                }
                Target::Permission(Permission::Membership(_, group))
                    if self.access.is_role_dropped(group) =>
                {
                    true
                }
                Target::Permission(permission) => !self.access.has_permission(permission),
                Target::Role(_) => false,
            })
        })
    }

    /// Iterates over the `DROP VIEW` statements of views that were replaced concurrently.
    pub(super) fn list_overridden_view_drops(&self) -> impl Iterator<Item = (TableId, CommitId)> {
        let UnseenChanges { view_drops, replaced_views, .. } = &self.unseen_changes;
        (view_drops.iter().filter(|(view, _)| replaced_views.contains(*view)))
            .flat_map(|(&view, commits)| commits.iter().map(move |&commit| (view, commit)))
    }

    pub(super) fn is_view(&self, id: TableId) -> bool {
        self.find_declaration(id).is_some_and(|definition| definition.primary_key.is_empty())
    }

    /// Returns whether `entry` repeats an alteration of a table or a column that is dropped.
    fn has_equal_change(&self, entry: &Entry) -> bool {
        let table = entry.get_table_id();
        let Some(alterations) = self.alterations.get(&table) else { return false };
        let is_dropped = self.drops.contains_key(&table)
            || find_altered_column(entry)
                .is_some_and(|id| alterations.dropped_columns.contains_key(&id));
        is_dropped
            && match entry {
                Entry::AlterTable { alteration, .. } => {
                    (alterations.changes.get(&alteration.get_property())).is_some_and(|changes| {
                        changes.iter().any(|change| change.id == hash_to_integer(entry))
                    })
                }
                _ => alterations
                    .added_columns
                    .iter()
                    .any(|(id, _)| Some(*id) == entry.find_added_column()),
            }
    }
}

impl Target {
    fn find_role(self) -> Option<RoleId> {
        match self {
            Self::Table(_) => None,
            Self::Permission(permission) => permission.find_grantee(),
            Self::Role(role) => Some(role),
        }
    }
}

/// Returns the column that `entry` renames, widens, or gives a default or a comment.
pub(super) fn find_altered_column(entry: &Entry) -> Option<ColumnId> {
    let Entry::AlterTable { alteration, .. } = entry else { return None };
    match alteration.get_property() {
        Property::Name | Property::Owner => None,
        Property::Comment(column) => column,
        Property::ColumnName(column)
        | Property::Default(column)
        | Property::Type(column)
        | Property::Nullability(column)
        | Property::Existence(column) => Some(column),
    }
}
