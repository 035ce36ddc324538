//! The receipts that say how much of a store's outbox a cut holds.
//!
//! A receipt commits with its batch, and names the last sequence of the boot that is applied or rejected. That
//! alone would lose a batch that becomes void while a later one survives. So a receipt also names the
//! unreplicated commits on which it relies. If one of them is void, only its replicated sequence counts.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use rumordb_store::message::BootId;
use rumordb_types::{Seals, SqlError, SqlResult, SqlState, Value, VersionVector};

use super::withdrawal::SequenceRanges;
use crate::session::Session;

/// The progress of one boot of a store.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct BootProgress {
    /// The cut holds the entries up to this sequence.
    pub applied_sequence: u64,
    /// The entries up to this sequence cannot become void.
    pub replicated_sequence: u64,
}

impl BootProgress {
    fn add_receipt(&mut self, receipt: Self, mut commits: VersionVector, seals: &Seals) {
        let has_void_commit = seals.remove_void_commits(&mut commits).is_some();
        let valid =
            if has_void_commit { receipt.replicated_sequence } else { receipt.applied_sequence };
        self.applied_sequence = self.applied_sequence.max(valid);
        self.replicated_sequence = self.replicated_sequence.max(receipt.replicated_sequence);
    }
}

/// Returns the column `unreplicated_commits`: `commits`, and the unreplicated entries that the connection has
/// applied. An earlier release ignores those.
pub(super) fn encode_receipt_commits(
    commits: &VersionVector,
    applied: &SequenceRanges,
) -> SqlResult<Vec<u8>> {
    postcard::to_vec(&(commits, applied)).map_err(|error| SqlError::internal(error.to_string()))
}

/// Reverses [`encode_receipt_commits`].
pub(super) fn decode_receipt_commits(bytes: &[u8]) -> SqlResult<(VersionVector, SequenceRanges)> {
    let (commits, rest) = postcard::take_from_bytes(bytes)
        .map_err(|error| SqlError::internal(format!("invalid receipt: {error}")))?;
    Ok((commits, postcard::from_bytes(rest).unwrap_or_default()))
}

impl Session {
    /// Returns the progress at the transaction's cut of each of `boot_ids` that has receipts, by store.
    pub(super) async fn read_progress(
        &mut self,
        store_ids: &[i32],
        boot_ids: &[BootId],
    ) -> SqlResult<HashMap<i32, BTreeMap<BootId, BootProgress>>> {
        let sql = format!(
            "SELECT store_id, boot_id, applied_sequence, replicated_sequence, unreplicated_commits \
             FROM rumordb_stores.receipts WHERE store_id IN ({}) AND boot_id IN ({})",
            store_ids.iter().join(", "),
            boot_ids.iter().chain([&0]).map(|id| format!("'{id}'")).join(", "),
        );
        let rows = self.query_rows(&sql, &[]).await?;
        let view = self.node.replication.get_view();
        let mut stores = HashMap::<_, BTreeMap<_, BootProgress>>::new();
        for row in rows {
            use Value::{Bytes, Integer};
            let [
                Integer(store_id),
                Integer(boot_id),
                Integer(applied),
                Integer(replicated),
                Bytes(commits),
            ] = &row[..]
            else {
                return Err(SqlError::internal("a receipt has other columns"));
            };
            let (commits, _) = decode_receipt_commits(commits)?;
            let (applied_sequence, replicated_sequence) = (*applied as u64, *replicated as u64);
            let progress = stores.entry(*store_id as i32).or_default().entry(*boot_id).or_default();
            let receipt = BootProgress { applied_sequence, replicated_sequence };
            progress.add_receipt(receipt, commits, view.get_seals());
        }
        Ok(stores)
    }

    /// Commits a rejection if `store_id` has released its entries up to `released_sequence`, and no receipt has
    /// the last of them. They were forwarded to a former cluster after the backup that this one has restored.
    ///
    /// That entry is of `boot_id`, if the store knows it. A replaced disk has used its sequence in another boot.
    pub(super) async fn report_missing_entries(
        &mut self,
        store_id: i32,
        boot_id: Option<BootId>,
        released_sequence: u64,
    ) -> SqlResult<()> {
        let condition = boot_id.map_or("true".into(), |id| format!("boot_id = '{id}'"));
        // Without a receipt of that boot, the gap starts after an earlier boot, which can be of a former disk.
        let sql = format!(
            "INSERT INTO rumordb_stores.store_rejections \
             SELECT {store_id}, 0, {released_sequence}, now(), '{}', \
                 'transactions ' || (coalesce(nullif(boot_end, 0), earlier_end) + 1) \
                 || ' to {released_sequence} of the store were forwarded to a former cluster, and this one lacks them' \
                 || CASE WHEN boot_end = 0 AND earlier_end > 0 \
                     THEN '. It can also lack earlier ones if the disk of the store has been replaced' ELSE '' END, \
                 false, '-- not stored' \
             FROM (SELECT coalesce(max(applied_sequence) FILTER (WHERE {condition}), 0), \
                     coalesce(max(applied_sequence) FILTER (WHERE applied_sequence < {released_sequence}), 0) \
                 FROM rumordb_stores.receipts WHERE store_id = {store_id}) AS progress (boot_end, earlier_end) \
             WHERE boot_end < {released_sequence} ON CONFLICT DO NOTHING",
            SqlState::DATA_UNAVAILABLE
        );
        self.run_sql(&sql, &[]).await?;
        self.commit_implicit_transaction().await
    }
}

#[cfg(test)]
mod tests {
    use rumordb_types::OriginId;

    use super::*;

    #[test]
    fn receipt_after_a_void_batch_counts_only_up_to_its_replicated_sequence() {
        let receipt = BootProgress { applied_sequence: 30, replicated_sequence: 10 };
        for (last_valid_commit, expected_sequence) in [(5, 30), (4, 10)] {
            let seals = Seals::from_iter([(OriginId(1), last_valid_commit)]);
            let mut progress = BootProgress::default();
            progress.add_receipt(receipt, [(OriginId(1), 5)].into_iter().collect(), &seals);
            assert_eq!(progress.applied_sequence, expected_sequence);
        }
    }
}
