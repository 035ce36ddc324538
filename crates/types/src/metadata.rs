//! Tagged, optional fields of commits and catalog entries.
//!
//! Stored structures are positional, so they cannot gain a field. A [`Metadata`] can: a reader keeps the
//! bytes of the tags that it does not know, so digests and ids do not depend on its release. A field
//! that changes the result of a replay still needs a new protocol version.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The stored number of each [`MetadataField`]. A number must never be reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u16)]
pub enum MetadataTag {
    /// No stored field has this tag. Tests use it.
    Unassigned = 0,
    /// The cut that a rename has read.
    RenameCut = 10,
    /// The names under which a commit has written its tables.
    NameUse = 11,
    /// The name of an index that nodes build.
    BuiltIndex = 34,
    /// The declaration or the adoption of a staged generation.
    StagingStep = 39,
    /// The commit writes a staged generation.
    StagedChunk = 40,
    /// The table for which a generation is staged.
    StagedTable = 41,
    /// The generation and the relations that a copy replaces.
    CopySource = 42,
    /// A deletion has seen an insert if it has seen a resend of that.
    ResendRule = 60,
    /// A value counts as seen only if the commit could have read it.
    UnreadValueRule = 61,
    /// The tables in which a commit has found a row to be missing before its inserts.
    CheckedInserts = 62,
    /// The table of which a commit has seen more than its read cut says.
    ExclusiveTable = 80,
    /// The names and column ids that a restored table had in the cluster of its backup.
    FormerIdentity = 147,
    /// The columns that mark the rows which a store may update. 148 has held their values.
    OwnerColumns = 149,
    /// The tables without stamps whose inserts another gateway may have committed too.
    ResentInserts = 150,
}

/// A value that a [`Metadata`] can hold. Its encoding must never change: add another field instead.
pub trait MetadataField: Serialize + DeserializeOwned {
    /// The tag of this type, and of no other.
    const TAG: MetadataTag;
}

/// The encoded fields by tag.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Metadata(BTreeMap<u16, Vec<u8>>);

impl Metadata {
    /// Returns the metadata whose only field is `field`.
    pub fn from_field(field: &impl MetadataField) -> Self {
        let mut metadata = Self::default();
        metadata.insert_field(field);
        metadata
    }

    /// Returns whether there is no field.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds `field`, in place of an earlier one of its type.
    pub fn insert_field<F: MetadataField>(&mut self, field: &F) {
        let bytes = postcard::to_vec(field).expect("metadata fields have no fallible serializer");
        self.0.insert(F::TAG as u16, bytes);
    }

    /// Returns whether there is a field of type `F`.
    pub fn contains_field<F: MetadataField>(&self) -> bool {
        self.0.contains_key(&(F::TAG as u16))
    }

    /// Decodes the field of type `F`. Checksums protect stored metadata, so an invalid field counts as absent.
    pub fn get_field<F: MetadataField>(&self) -> Option<F> {
        postcard::from_bytes(self.0.get(&(F::TAG as u16))?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Count(u8);

    impl MetadataField for Count {
        const TAG: MetadataTag = MetadataTag::Unassigned;
    }

    #[test]
    fn field_replaces_the_earlier_one_of_its_type() {
        assert_eq!(Metadata::default().get_field::<Count>(), None);
        let mut metadata = Metadata::from_field(&Count(1));
        metadata.insert_field(&Count(2));
        assert!(metadata.contains_field::<Count>());
        assert_eq!(metadata.get_field(), Some(Count(2)));
    }

    #[test]
    fn unknown_field_keeps_its_bytes() {
        let bytes = [2, 0, 1, 7, 127, 2, 8, 9];
        let metadata: Metadata = postcard::from_bytes(&bytes).unwrap();
        assert_eq!(metadata.get_field(), Some(Count(7)));
        assert_eq!(postcard::to_vec(&metadata).unwrap(), bytes);
    }
}
