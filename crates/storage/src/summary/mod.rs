//! Summaries of keys, which replace the replay of their histories.
//!
//! The *summary* of a set of operations on one key is the row after them, together with what the
//! conflict rule needs to apply a further one. Its size does not depend on their number. An
//! operation that follows all others applies to it directly. One that precedes some of them
//! applies if it commutes with those (`commutation`), and can be removed again in the same case.
//!
//! Each key with more than a single insert has a stored summary (`stored`). `transition` moves
//! summaries from one set of commits to another, and `rebuild` replays the keys for which that fails.
//! After an expiry, readers share those replays (`shared`).

mod commutation;
mod rebuild;
mod shared;
mod stored;
mod transition;

use rumordb_types::{Assignment, HybridTimestamp, SqlResult};
use serde::{Deserialize, Serialize};

use self::commutation::UpdateOrder;
pub(crate) use self::rebuild::{KeyRebuild, PrefixSummary, discard_prefixes, rebuild_summaries};
pub(crate) use self::shared::{
    MAX_SMALL_REPLAY_BYTE_COUNT, PrefixId, SharedPrefix, add_shared_prefixes, replay_long_histories,
};
pub(crate) use self::stored::{
    StoredKey, build_summary_schema, find_current_rows, load_stored_keys, read_rows,
};
pub(crate) use self::transition::Transition;
use crate::expiry::KeyExpiries;
use crate::keys::{KeyBatch, RowAddress, StoredOperation};
use crate::operation::{Action, Position, Provenance, Row, measure_values};
use crate::replay::{ConflictKind, KeyState, RowChange, is_finite};
use crate::replica::Table;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeySummary {
    pub state: KeyState,
    pub operation_count: u64,
    /// If this is false, a replay of the operations records no conflict.
    pub may_have_conflict: bool,
    order: UpdateOrder,
    /// A stored row that equals the row of `state`, if one is known.
    #[serde(skip)]
    pub stored_row: Option<RowAddress>,
    /// The highest size of the row that was charged to its batch.
    #[serde(skip)]
    charged_byte_count: usize,
}

/// The parts of an operation that a summary needs.
#[derive(Clone, Copy)]
pub(crate) struct OperationReference<'a> {
    /// Its ordinal may be that of an earlier operation of the same run.
    provenance: &'a Provenance,
    position: Position,
    address: RowAddress,
    /// May be empty unless [`KeySummary::needs_row`] holds.
    row: &'a Row,
}

impl<'a> From<&'a StoredOperation> for OperationReference<'a> {
    fn from(StoredOperation { provenance, address, row, .. }: &'a StoredOperation) -> Self {
        Self { provenance, position: provenance.get_position(), address: *address, row }
    }
}

impl KeySummary {
    /// Removes the row if an expiry hides it from queries, and returns whether one does.
    pub fn hide_expired_row(&mut self, table: &Table) -> bool {
        let had_row = self.state.row.is_some();
        self.may_have_conflict |= self.state.remove_expired_row(table).is_some();
        had_row && self.state.row.is_none()
    }

    /// Returns the timestamp of the last operation.
    pub fn get_last_timestamp(&self) -> Option<HybridTimestamp> {
        self.order.get_last_timestamp()
    }

    /// Returns whether adding an operation with `action` reads its row.
    fn needs_row(&self, table: &Table, action: &Action) -> bool {
        match action {
            Action::Upsert(..) | Action::UpsertVersion1(_) if table.expiries.is_empty() => {
                self.state.row.is_none() || !self.state.is_updated
            }
            _ => action.has_row(),
        }
    }

    /// Adds `operation`, at any position. Returns false, and leaves the summary invalid, if the
    /// result depends on operations that the summary does not hold.
    fn add_operation(&mut self, table: &Table, operation: OperationReference) -> bool {
        if table.expiries.has_seen(operation.provenance.commit.id) {
            return false;
        }
        if self.order.is_followed_by(operation.position) {
            self.append_operation(table, operation, &KeyExpiries::default());
            return true;
        }
        self.operation_count += 1;
        self.add_late_update(table, operation).is_some()
    }

    /// Adds `operation`, which follows all others. Returns whether it may record a conflict.
    fn append_operation(
        &mut self,
        table: &Table,
        OperationReference { provenance, position, address, row }: OperationReference,
        key_expiries: &KeyExpiries,
    ) -> bool {
        let (schema, state) = (&*table.schema, &mut self.state);
        self.operation_count += 1;
        if state.skip_operation(provenance) {
            self.order.append_barrier(position);
            // The preparation of an erasure finds a second copy by this flag.
            let is_second_copy = !matches!(provenance.action, Action::Stamp(_));
            self.may_have_conflict |= is_second_copy;
            return is_second_copy;
        }
        let expired_row = state.take_expired_row(table, Some((provenance, key_expiries)));
        let has_expiry_conflict = expired_row.is_some_and(|row| {
            state.find_late_row(table, &row).is_some()
                || table.expiries.hides_upserted_row(schema, &row, provenance)
        });
        let may_lose_values = state.may_change_upsert_branch(schema, provenance)
            || state.has_conditional_assignment(provenance)
            || state.find_discarded_increments(schema, provenance).is_some();
        let kind = state.apply_operation(schema, provenance, row).map(|conflict| conflict.kind);
        match (provenance.action.get_assignments(), &state.row) {
            (Some(assignments), Some(row))
                if state.is_updated
                    && !assignments.is_empty()
                    && !matches!(
                        kind,
                        Some(ConflictKind::FailedIncrement | ConflictKind::MissingRow)
                    ) =>
            {
                self.order.append_update(schema, position, assignments, row)
            }
            _ => self.order.append_barrier(position),
        }
        // A later insert can make a skipped write a conflict.
        let has_conflict = kind.is_some()
            || has_expiry_conflict
            || may_lose_values
            || matches!(provenance.action, Action::Skip(_));
        self.record_effect(address, has_conflict);
        has_conflict
    }

    fn add_late_update(&mut self, table: &Table, operation: OperationReference) -> Option<()> {
        let (schema, OperationReference { provenance, position, .. }) = (&*table.schema, operation);
        let assignments = self.get_commutable_assignments(table, provenance)?;
        let row = self.state.row.as_ref()?;
        let may_be_discarded = |Assignment { column, action }: &Assignment| {
            let value = schema.find_column_by_id(*column).map(|index| &row[index]);
            action.is_increment() && !value.into_iter().chain([action.get_operand()]).all(is_finite)
        };
        let may_lose_values = assignments.iter().any(may_be_discarded)
            || self.state.has_conditional_assignment(provenance)
            || self.order.may_precede_conditional_assignment(position, assignments);
        let has_conflict = if self.order.follows_writes_of_columns(position, assignments) {
            let conflict = self.state.update_row(schema, &provenance.commit, assignments);
            if conflict.as_ref().is_some_and(|found| found.kind == ConflictKind::FailedIncrement) {
                return None;
            }
            self.order.append_update(schema, position, assignments, self.state.row.as_ref()?);
            conflict.is_some()
        } else {
            let row = self.state.row.as_mut()?;
            let has_overwrite = self.order.insert_update(schema, position, assignments, row)?;
            self.state.add_late_writer(&provenance.commit, assignments);
            self.stored_row = None;
            has_overwrite
        };
        let has_conflict = has_conflict
            || may_lose_values
            || self.state.may_change_upsert_branch(schema, provenance);
        self.record_effect(operation.address, has_conflict);
        // An expiry can erase this operation, so the flag of a conflict must be on the exact one.
        (!has_conflict || table.expiries.is_empty()).then_some(())
    }

    /// Removes the operation with `provenance`, which the summary holds. Fails as
    /// [`Self::add_operation`] does.
    fn remove_operation(&mut self, table: &Table, provenance: &Provenance) -> bool {
        let mut remove_update = || {
            let assignments = self.get_commutable_assignments(table, provenance)?;
            let (position, row) = (provenance.get_position(), self.state.row.as_mut()?);
            self.may_have_conflict |=
                self.order.remove_update(&table.schema, position, assignments, row)?;
            self.stored_row = None;
            Some(())
        };
        remove_update().is_some()
    }

    /// Returns the assignments of `provenance` if it is an update that only updates follow, and
    /// neither it nor those change whether the row has expired.
    fn get_commutable_assignments<'a>(
        &self,
        Table { schema, expiries, .. }: &Table,
        provenance: &'a Provenance,
    ) -> Option<&'a [Assignment]> {
        let (assignments, row) = (provenance.action.get_assignments()?, self.state.row.as_ref()?);
        let is_assigned = |column| {
            self.order.has_column(column) || assignments.iter().any(|other| other.column == column)
        };
        let depends_on_expiry = expiries.list_columns().any(is_assigned)
            || expiries.hides_row(schema, row, |_| true)
            || expiries.has_seen(provenance.commit.id);
        (self.order.follows_barrier(provenance.get_position())
            && !assignments.is_empty()
            && !depends_on_expiry)
            .then_some(assignments)
    }

    fn record_effect(&mut self, address: RowAddress, has_conflict: bool) {
        self.may_have_conflict |= has_conflict;
        self.state.limit_writers();
        match self.state.row_change.take() {
            Some(RowChange::Replaced) => self.stored_row = Some(address),
            Some(RowChange::Modified) => self.stored_row = None,
            None => {}
        }
    }

    /// Charges the growth of the row to `batch`.
    fn charge_row(&mut self, batch: &KeyBatch) -> SqlResult<()> {
        let byte_count = self.state.row.as_deref().map_or(0, measure_values);
        let growth = byte_count.saturating_sub(self.charged_byte_count);
        self.charged_byte_count += growth;
        batch.charge_bytes(growth)
    }
}
