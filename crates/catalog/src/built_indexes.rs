//! The indexes that nodes build.
//!
//! Earlier releases only recorded an index. So that an upgrade starts no work, an index is built only
//! once an annotation names it, which `CREATE INDEX` and `REINDEX` add. The names merge by union.

use rumordb_types::{Metadata, MetadataField, MetadataTag};
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::{Catalog, CatalogChange, CatalogTable};

/// The full name of an index to build.
#[derive(Serialize, Deserialize)]
struct BuiltIndex(String);

impl MetadataField for BuiltIndex {
    const TAG: MetadataTag = MetadataTag::BuiltIndex;
}

impl Entry {
    /// Returns the name of the index that the entry makes nodes build.
    pub(super) fn find_built_index(&self) -> Option<String> {
        let Self::Annotation { metadata, .. } = self else { return None };
        metadata.get_field().map(|BuiltIndex(name)| name)
    }
}

impl Catalog {
    /// Returns whether nodes build the index with the full name `name`, if it exists.
    pub fn is_index_built(&self, name: &str) -> bool {
        self.built_index_names.contains(name)
    }

    /// Returns the change after which nodes build the index `name` of `table`.
    pub fn build_reindex_mutation(&self, table: &CatalogTable, name: &str) -> CatalogChange {
        let metadata = Metadata::from_field(&BuiltIndex(name.to_owned()));
        let entry = Entry::Annotation { table: table.original_id, metadata };
        (entry.build_mutation(), table.creation.clone())
    }
}
