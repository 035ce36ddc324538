//! The identity of a store's transaction, by which a replay applies it once.
//!
//! Two gateways can commit one transaction, if a network partition separates them or one is paused. So a
//! gateway writes an [`Operation::Stamp`](crate::Operation::Stamp) before the transaction's operations on each key.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::hash::hash_key;
use crate::{ColumnId, MetadataField, MetadataTag, TableId, TableSchema, Value, VersionVector};

/// No column has this id.
const OWNER_ENTRY_ID: ColumnId = ColumnId(0);

/// One process of one store. A restored disk reuses sequences, but no `boot_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreBoot {
    /// The value of `current_store()`.
    pub store_id: i32,
    /// A random number that the process has chosen.
    pub boot_id: i64,
}

/// Describes the following operations of its commit on its key, up to the next stamp.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The process that has acknowledged the transaction.
    pub boot: StoreBoot,
    /// The position of the transaction in the outbox.
    pub sequence: u64,
    /// The commit depends on commits that cannot become void, and that have the transactions of `boot` up
    /// to this sequence.
    pub replicated_sequence: u64,
    /// The transaction has read the outbox up to this sequence.
    pub read_sequence: u64,
    /// Its read cut has the outbox up to this sequence.
    pub covered_sequence: u64,
    /// The ids of earlier boots, each with its last sequence that the disk of `boot` had.
    pub earlier_boots: Vec<(i64, u64)>,
    /// If present, an update applies only to a row that has the store's id in this column.
    pub store_column: Option<ColumnId>,
    /// The columns of the key that an earlier transaction has overwritten, each with the sequence of the last
    /// one, unless the store knew that to be replicated. The stored form cannot gain a field, so the entries of
    /// [`Self::add_owner`] follow.
    pub pending_overwrites: Vec<(ColumnId, u64)>,
}

/// Names a table whose rows in the commit no other session writes, so that its updates there have seen all
/// earlier writes. The read cut of a gateway's commit is the store's, which lacks the latest receipts.
#[derive(Serialize, Deserialize)]
pub struct ExclusiveTable(pub TableId);

impl MetadataField for ExclusiveTable {
    const TAG: MetadataTag = MetadataTag::ExclusiveTable;
}

/// The inserts of a commit that another gateway may have committed too. A concurrent deletion may have removed
/// that first copy, so they do not apply after one. Nodes write it from protocol version 9 on.
#[derive(Serialize, Deserialize)]
pub struct ResentInserts {
    /// Their tables, which have no stamps.
    pub tables: BTreeSet<TableId>,
    /// The cut at which the gateway has read the receipts, where it exceeds the read cut of the commit. A deletion
    /// in it has removed no first copy, because the cut would then have the receipt of that.
    pub receipt_cut: VersionVector,
}

impl MetadataField for ResentInserts {
    const TAG: MetadataTag = MetadataTag::ResentInserts;
}

/// The columns that a filter compares with the store, for each table without a [`Stamp::store_column`]. Their
/// values are the *owner* of a row. An update of the commit applies only to a row with an owner that its stamp names.
#[derive(Default, Serialize, Deserialize)]
pub struct OwnerColumns(pub BTreeSet<Vec<ColumnId>>);

impl MetadataField for OwnerColumns {
    const TAG: MetadataTag = MetadataTag::OwnerColumns;
}

impl OwnerColumns {
    /// Returns the hash of `columns` in `row`, unless `schema` lacks one of them.
    pub fn hash_owner(columns: &[ColumnId], schema: &TableSchema, row: &[Value]) -> Option<u64> {
        let values = columns.iter().map(|&id| row.get(schema.find_column_by_id(id)?));
        values.collect::<Option<Vec<_>>>().map(hash_key)
    }

    /// Returns whether `row` of the table with `schema` has an owner that `stamp` does not name.
    pub fn excludes_row(&self, stamp: &Stamp, schema: &TableSchema, row: &[Value]) -> bool {
        let mut hashes = self.0.iter().filter_map(|columns| Self::hash_owner(columns, schema, row));
        hashes.any(|hash| !stamp.pending_overwrites.contains(&(OWNER_ENTRY_ID, hash)))
    }
}

impl Stamp {
    /// In [`Self::pending_overwrites`], marks a value that has changed since the query that the till has based its edit on.
    pub const UNREAD_VALUE_SEQUENCE: u64 = u64::MAX;

    /// Returns whether the edit overwrites a value with [`Self::UNREAD_VALUE_SEQUENCE`].
    pub fn has_unread_value(&self) -> bool {
        (self.pending_overwrites.iter()).any(|&(column, sequence)| {
            column != OWNER_ENTRY_ID && sequence == Self::UNREAD_VALUE_SEQUENCE
        })
    }

    /// Records that the gateway has found the owner with `hash` to be the store's: see [`OwnerColumns`].
    pub fn add_owner(&mut self, hash: u64) {
        self.pending_overwrites.push((OWNER_ENTRY_ID, hash));
    }

    /// Returns whether the store has acknowledged the transaction with `sequence` of `boot` before this one.
    pub fn follows_transaction(&self, boot: StoreBoot, sequence: u64) -> bool {
        let mut boots =
            self.earlier_boots.iter().copied().chain([(self.boot.boot_id, self.sequence)]);
        boot.store_id == self.boot.store_id
            && boots.any(|(id, last)| id == boot.boot_id && sequence <= last)
    }

    /// Returns the boot that has acknowledged the earlier transaction with `sequence`.
    pub fn find_boot(&self, sequence: u64) -> StoreBoot {
        let boots = self.earlier_boots.iter().filter(|(_, last)| sequence <= *last);
        let boot_id = boots.min_by_key(|(_, last)| last).map_or(self.boot.boot_id, |&(id, _)| id);
        StoreBoot { boot_id, ..self.boot }
    }

    /// Returns whether this transaction has also read that one.
    pub fn has_seen_transaction(&self, boot: StoreBoot, sequence: u64) -> bool {
        self.follows_transaction(boot, sequence) && sequence <= self.read_sequence
    }
}
