//! What `ALTER TABLE` changes, and how concurrent changes merge.
//!
//! A change refers to its table and its column by id, so it applies whatever they are called when
//! it arrives. Changes of different *properties*, such as the name and the default of a column, all
//! apply. Each change names the one of its property that it replaces. Of those that none replaces,
//! the last applies and the others are conflicts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rumordb_types::{ColumnId, ColumnType, CommitId, Cut, HybridTimestamp, VersionVector};
use serde::{Deserialize, Serialize};

use super::generations::Generation;
use super::names::NameClaims;
use super::{ColumnSpecification, EntryCommit, RelationName, RoleId, TableRename};

/// One change of an existing table or view. It is stored, so new kinds are appended as variants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Alteration {
    /// `RENAME TO` or `SET SCHEMA`.
    Rename(RelationName),
    /// `OWNER TO`. `None` is the role of the configuration.
    SetOwner(Option<RoleId>),
    /// `RENAME COLUMN`.
    RenameColumn(ColumnId, String),
    /// `SET DEFAULT` or `DROP DEFAULT`.
    SetDefault(ColumnId, Option<String>),
    /// `TYPE`, with a text type that is at least as long. Of concurrent ones, the longest applies.
    WidenColumn(ColumnId, ColumnType),
    /// `DROP COLUMN`. It overrides any concurrent change of the column.
    DropColumn(ColumnId),
    /// `COMMENT ON` a column, or else on the table.
    SetComment(Option<ColumnId>, Option<String>),
    /// Allows NULL, because valid rows depend on a `DROP COLUMN` that is void or has not arrived.
    DropNotNull(ColumnId),
}

/// What an [`Alteration`] changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Property {
    Name,
    Owner,
    ColumnName(ColumnId),
    Default(ColumnId),
    Type(ColumnId),
    Existence(ColumnId),
    Comment(Option<ColumnId>),
    Nullability(ColumnId),
}

/// An alteration with the id of its entry.
#[derive(Clone, Debug)]
pub(super) struct Change {
    pub id: u64,
    pub replaced_change: Option<u64>,
    pub alteration: Alteration,
}

/// All `ALTER TABLE` and `TRUNCATE` statements of one table, in the order of their commits.
#[derive(Clone, Debug, Default)]
pub struct TableAlterations {
    pub(super) added_columns: Vec<(ColumnId, Arc<ColumnSpecification>)>,
    pub(super) column_names: NameClaims<ColumnId>,
    pub(super) changes: BTreeMap<Property, Vec<Arc<Change>>>,
    /// The columns that were dropped.
    pub dropped_columns: BTreeMap<ColumnId, ColumnDrop>,
    /// The current generation, unless that is the first.
    pub(super) generation: Option<Generation>,
    /// The highest [`Generation::number`].
    pub(super) last_generation_number: u64,
    /// The commits that have both created and filled the table, if it has no declared key.
    pub(super) first_loads: Vec<(CommitId, HybridTimestamp)>,
    /// The commits that have renamed the table.
    pub(super) renames: VersionVector,
    /// The id of the last rename.
    pub(super) last_rename: Option<u64>,
    /// The renames outside an open transaction, repeated ones included.
    pub(super) committed_renames: imbl::Vector<Arc<TableRename>>,
    /// The last `TRUNCATE` that has removed rows and started the current generation.
    pub(super) last_truncation: Option<CommitId>,
    /// The commits of such statements that are concurrent with a rename.
    pub(super) redirected_truncations: BTreeSet<CommitId>,
    /// The altering commits and their dependencies.
    pub(super) cut: Cut,
}

/// The `DROP COLUMN` statements of one column.
#[derive(Clone, Debug, Default)]
pub struct ColumnDrop {
    /// The commits that they have read.
    pub seen: VersionVector,
    /// Their own commits.
    pub commits: Vec<CommitId>,
}

impl Alteration {
    pub(super) fn get_property(&self) -> Property {
        match *self {
            Self::Rename(_) => Property::Name,
            Self::SetOwner(_) => Property::Owner,
            Self::RenameColumn(column, _) => Property::ColumnName(column),
            Self::SetDefault(column, _) => Property::Default(column),
            Self::WidenColumn(column, _) => Property::Type(column),
            Self::DropColumn(column) => Property::Existence(column),
            Self::SetComment(column, _) => Property::Comment(column),
            Self::DropNotNull(column) => Property::Nullability(column),
        }
    }
}

impl TableAlterations {
    pub(super) fn add_column(&mut self, id: ColumnId, column: &ColumnSpecification, cut: &Cut) {
        if self.added_columns.iter().all(|(known, _)| *known != id) {
            self.added_columns.push((id, Arc::new(column.clone())));
            self.column_names.add_claim(column.name.clone(), id.0, id);
            self.cut.join(cut);
        }
    }

    /// Records `change`, whose statement has read `seen`. Returns false if it repeats a known one.
    pub(super) fn add_change(
        &mut self,
        change: Change,
        commit: &EntryCommit,
        seen: &VersionVector,
    ) -> bool {
        if let Alteration::DropColumn(column) = change.alteration {
            let drop = self.dropped_columns.entry(column).or_default();
            drop.seen.join(seen);
            drop.commits.extend(commit.id);
        }
        let changes = self.changes.entry(change.alteration.get_property()).or_default();
        if changes.iter().any(|known| known.id == change.id) {
            return false;
        }
        if let Alteration::RenameColumn(column, name) = &change.alteration {
            self.column_names.add_claim(name.clone(), change.id, *column);
        }
        changes.push(Arc::new(change));
        self.cut.join(&commit.cut);
        true
    }

    /// Returns the change of `property` that applies.
    pub(super) fn find_change(&self, property: Property) -> Option<&Change> {
        self.list_unreplaced_changes(property).max_by_key(|change| match change.alteration {
            Alteration::WidenColumn(_, column_type) => find_max_length(column_type),
            _ => None,
        })
    }

    /// Iterates over the changes of `property` that no other replaces. They are concurrent.
    pub(super) fn list_unreplaced_changes(
        &self,
        property: Property,
    ) -> impl Iterator<Item = &Change> {
        let changes = self.changes.get(&property).map_or(&[][..], Vec::as_slice);
        let replaced: BTreeSet<_> =
            changes.iter().filter_map(|change| change.replaced_change).collect();
        changes.iter().map(Arc::as_ref).filter(move |change| !replaced.contains(&change.id))
    }

    /// Returns the name to which `column`, or else the table, has been renamed.
    pub fn find_new_name(&self, column: Option<ColumnId>) -> Option<String> {
        match &self.find_change(column.map_or(Property::Name, Property::ColumnName))?.alteration {
            Alteration::Rename(name) => Some(name.to_string()),
            Alteration::RenameColumn(_, name) => Some(name.clone()),
            _ => None,
        }
    }

    /// Returns the column that has taken the name of `column`, which was declared as `declared_name`.
    pub fn find_column_successor(&self, column: ColumnId, declared_name: &str) -> Option<ColumnId> {
        match self.find_change(Property::ColumnName(column)) {
            _ if self.dropped_columns.contains_key(&column) => None,
            Some(Change { id, alteration: Alteration::RenameColumn(_, name), .. }) => {
                self.column_names.find_successor(name, *id)
            }
            _ => self.column_names.find_successor(declared_name, column.0),
        }
    }
}

/// Returns how many characters `column_type` holds, if it is `TEXT` or `VARCHAR`.
pub(super) fn find_max_length(column_type: ColumnType) -> Option<u32> {
    match column_type {
        ColumnType::Text => Some(u32::MAX),
        ColumnType::Varchar { max_length } => Some(max_length.unwrap_or(u32::MAX)),
        _ => None,
    }
}
