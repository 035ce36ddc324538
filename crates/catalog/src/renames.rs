//! The cuts that renames have read, from which storage derives the late operations.

use std::sync::Arc;

use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{
    CommitId, HybridTimestamp, Metadata, MetadataField, MetadataTag, TableId, VersionVector,
};
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::{Alteration, Catalog, EntryCommit};

/// A committed `RENAME TO` or `SET SCHEMA`.
#[derive(Clone, Debug)]
pub struct TableRename {
    /// The id of its entry. Equal concurrent statements have the same.
    pub id: u64,
    /// Its commit.
    pub commit: CommitId,
    /// The timestamp of `commit`.
    pub timestamp: HybridTimestamp,
    /// Every read under the new name has these commits.
    pub read_cut: VersionVector,
    /// Whether an earlier release has committed it. `read_cut` is then the dependencies of `commit`.
    pub is_legacy: bool,
}

/// The read cut of the rename that precedes this annotation. It is no part of that entry, so that equal
/// concurrent renames count once.
#[derive(Serialize, Deserialize)]
struct RenameCut(VersionVector);

impl MetadataField for RenameCut {
    const TAG: MetadataTag = MetadataTag::RenameCut;
}

impl Entry {
    /// Returns the entry that must follow this one if it is a rename, whose statement has read `cut`.
    pub(super) fn build_rename_annotation(&self, cut: &VersionVector) -> Option<Self> {
        let Self::AlterTable { table, alteration: Alteration::Rename(_), .. } = *self else {
            return None;
        };
        Some(Self::Annotation { table, metadata: Metadata::from_field(&RenameCut(cut.clone())) })
    }

    pub(super) fn is_rename_annotation(&self) -> bool {
        matches!(self, Self::Annotation { metadata, .. } if metadata.contains_field::<RenameCut>())
    }
}

impl Catalog {
    /// Iterates over the renames of the table with the generation `id`, in the order of their commits.
    pub fn list_renames(&self, id: TableId) -> impl Iterator<Item = &TableRename> {
        let renames = self.find_alterations(id).into_iter().flat_map(|all| &all.committed_renames);
        renames.map(Arc::as_ref)
    }

    /// Records `entry` of `table`, if it is a committed rename or the annotation of one.
    pub(super) fn track_rename(&mut self, table: TableId, entry: &Entry, commit: &EntryCommit) {
        let Some(commit_id) = commit.id else { return };
        match entry {
            Entry::AlterTable { alteration: Alteration::Rename(_), .. } => {
                self.edit_alterations(table).committed_renames.push_back(Arc::new(TableRename {
                    id: hash_to_integer(entry),
                    commit: commit_id,
                    timestamp: commit.cut.timestamp,
                    read_cut: commit.cut.vector.clone(),
                    is_legacy: true,
                }));
            }
            Entry::Annotation { metadata, .. } => {
                if let Some(RenameCut(read_cut)) = metadata.get_field()
                    && let Some(rename) = self.edit_alterations(table).committed_renames.back_mut()
                {
                    let rename = Arc::make_mut(rename);
                    (rename.read_cut, rename.is_legacy) = (read_cut, false);
                }
            }
            _ => {}
        }
    }
}
