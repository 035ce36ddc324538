//! The resolution that does not fit in one short hold of the writer's lock.

use std::sync::Arc;

use parking_lot::MutexGuard;
use rumordb_types::{PartitionId, SqlResult};

use super::{Resolver, build_pending_filter, is_damage, plan_rebuilds};
use crate::keys::{KeyBatch, OperationFilter};
use crate::replica::Table;
use crate::state::State;
use crate::storage::{Storage, Writer};
use crate::summary::{discard_prefixes, load_stored_keys, rebuild_summaries};

impl Storage {
    pub(crate) fn create_resolver(&self) -> Resolver<'_> {
        Resolver::new(&self.files, &self.options, self.clock.get_unix_microseconds())
    }

    /// Resolves or defers all pending operations, and lets the replicas report their commits. After
    /// a failure, reads compute the remaining rows themselves until maintenance has succeeded.
    pub(crate) fn finish_resolution(&self) {
        if let Err(error) = self.resolve_pending_rows() {
            tracing::warn!(%error, "cannot resolve the pending operations");
        }
        let _writer = self.writer.lock();
        let mut state = State::clone(&self.state.load());
        for replica in state.replicas.values_mut().filter(|replica| !replica.unreported.is_empty())
        {
            Arc::make_mut(replica).unreported.clear();
        }
        self.state.store(Arc::new(state));
    }

    /// Resolves or defers all pending operations, and returns whether there were any. A table with a
    /// damaged page is skipped, and its error is returned after the resolution of the others.
    pub(crate) fn resolve_pending_rows(&self) -> SqlResult<bool> {
        let (mut resolver, mut has_resolved) = (self.create_resolver(), false);
        let (mut damaged_tables, mut damage) = (Vec::new(), None);
        loop {
            let mut writer = self.writer.lock();
            let state = self.state.load_full();
            let Some((replica, table)) = state.list_tables().find(|(replica, table)| {
                table.needs_resolution(0)
                    && !damaged_tables.contains(&(replica.partition.id, table.schema.id))
            }) else {
                return damage.map_or(Ok(has_resolved), Err);
            };
            let (partition, mut table) = (replica.partition.id, table.clone());
            drop(state);
            resolver.now = self.clock.get_unix_microseconds();
            match resolver.resolve_slice(&mut table, 0) {
                Err(error) if is_damage(&error) => {
                    damaged_tables.push((partition, table.schema.id));
                    damage = Some(error);
                    continue;
                }
                result => result?,
            }
            self.publish_table(&mut writer, &mut resolver, partition, table)?;
            MutexGuard::unlock_fair(writer);
            self.write_checkpoint_if_full()?;
            has_resolved = true;
        }
    }

    /// Replays the deferred key with `index`, modulo their number, and returns whether it is now
    /// resolved. It is not if an operation that precedes the result has arrived meanwhile.
    pub(crate) fn replay_deferred_key(&self, index: usize) -> SqlResult<bool> {
        let state = self.state.load_full();
        let keys = state.list_tables().flat_map(|(replica, table)| {
            table.deferred_keys.iter().map(move |key| (replica, table, key))
        });
        let keys: Vec<_> = keys.collect();
        let Some(&(replica, table, key)) = keys.get(index % keys.len().max(1)) else {
            return Ok(false);
        };
        let batch = &KeyBatch::new(&table.schema, vec![key.clone()])?;
        let mut prefixes = vec![load_stored_keys(table, &table.segments, batch)?.remove(0).prefix];
        discard_prefixes(table, batch, &mut prefixes, build_pending_filter())?;
        let mut rebuilds = plan_rebuilds(table, batch, prefixes)?;
        rebuild_summaries(table, batch, None, &mut rebuilds)?;
        // The writer replays what follows the prefix, so that must end near the last operation.
        rebuilds[0].next_prefix_end =
            rebuilds[0].summary.get_last_timestamp().map(super::choose_prefix_end);
        rebuild_summaries(table, batch, None, &mut rebuilds)?;
        let had_prefix = rebuilds[0].prefix.is_some();

        let (partition, mut writer) = (replica.partition.id, self.writer.lock());
        let current = self.get_replica(partition)?.tables.get(&table.schema.id).cloned();
        let Some(current) = current.filter(|current| current.deferred_keys.contains(key)) else {
            return Ok(false);
        };
        let arrivals = OperationFilter { outside: Some(&replica.vector), ..Default::default() };
        let mut prefix = rebuilds.remove(0).prefix;
        discard_prefixes(&current, batch, std::slice::from_mut(&mut prefix), arrivals)?;
        if had_prefix && prefix.is_none() {
            return Ok(false);
        }
        let (mut table, mut resolver) = (Table::clone(&current), self.create_resolver());
        resolver.resolve_deferred_key(&mut table, batch, prefix)?;
        self.publish_table(&mut writer, &mut resolver, partition, table).map(|()| true)
    }

    fn publish_table(
        &self,
        writer: &mut Writer,
        resolver: &mut Resolver,
        partition: PartitionId,
        mut table: Table,
    ) -> SqlResult<()> {
        table.remove_obsolete_segments();
        writer.log_byte_count += std::mem::take(&mut resolver.byte_count);
        self.change_table(writer, partition, table.schema.id, |stored| *stored = table);
        self.run_foreground_merges(writer, partition)
    }
}
