//! Adds an update to a key, or removes one, without a replay of the operations that follow it.
//!
//! A *barrier* is any operation other than a successful update of some column, such as an insert, a
//! deletion or a failed increment. Between two barriers the columns of a row are independent:
//!
//! - A `SET` that another `SET` follows has no effect on the value.
//! - An increment shifts all later values of its column by its amount, up to the next `SET`. For
//!   integers and NUMERIC that is exact. It can only make a later increment fail, by overflow or
//!   by a `CHECK`. So a column records how far its values have stayed from those bounds.
//!
//! For example, a stock of 1,000 with `CHECK (quantity >= 0)` has fallen to 900. A late decrement
//! by 5 commutes with the others, wherever it belongs among them. One by 950 needs a replay.

use rumordb_types::increment::{convert_to_exact, get_valid_results};
use rumordb_types::{
    Assignment, AssignmentAction, ColumnId, ColumnType, CommitId, HybridTimestamp, TableSchema,
    Value,
};
use serde::{Deserialize, Serialize};

use crate::operation::{Position, Row};

const MAX_WINDOW_COUNT: usize = 4;

/// The positions of a key's last operations, and the values of its columns since the last barrier.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct UpdateOrder {
    barrier: Option<StoredPosition>,
    /// The columns that were assigned since the barrier.
    columns: Vec<ColumnOrder>,
}

/// A [`Position`]. All operations of a commit on a key are resolved together, so the ordinal need
/// not be stored. The summaries of the rows of one statement then have equal bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct StoredPosition {
    timestamp: HybridTimestamp,
    commit: CommitId,
    #[serde(skip)]
    ordinal: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ColumnOrder {
    column: ColumnId,
    last_set: Option<StoredPosition>,
    last_increment: Option<StoredPosition>,
    /// Consecutive periods up to the last operation. No increment commutes into an earlier time.
    /// There are several so that a stock which was once sold out does not stay near its bound.
    windows: Vec<ValueWindow>,
}

/// Bounds of the values of a column from `start` to the start of the next window.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ValueWindow {
    start: HybridTimestamp,
    lowest_value: i128,
    highest_value: i128,
    /// The amounts by which all values can be shifted without an increment failing.
    lowest_shift: i128,
    highest_shift: i128,
}

impl From<Position> for StoredPosition {
    fn from((timestamp, commit, ordinal): Position) -> Self {
        Self { timestamp, commit, ordinal }
    }
}

impl UpdateOrder {
    /// Returns whether `position` follows all operations.
    pub fn is_followed_by(&self, position: Position) -> bool {
        Some(position.into()) > self.get_last()
    }

    pub fn get_last_timestamp(&self) -> Option<HybridTimestamp> {
        self.get_last().map(|last| last.timestamp)
    }

    /// Returns whether the whole commit of `position` follows the last barrier.
    pub fn follows_barrier(&self, (timestamp, commit, _): Position) -> bool {
        self.barrier
            .is_some_and(|barrier| (timestamp, commit) > (barrier.timestamp, barrier.commit))
    }

    /// Returns whether `position` follows all writes of the columns of `assignments`.
    pub fn follows_writes_of_columns(
        &self,
        position: Position,
        assignments: &[Assignment],
    ) -> bool {
        self.columns.iter().all(|order| {
            Some(position.into()) > order.get_last()
                || assignments.iter().all(|assignment| assignment.column != order.column)
        })
    }

    /// Returns whether an update after `position` may both set a value and increment a column of `assignments`.
    pub fn may_precede_conditional_assignment(
        &self,
        position: Position,
        assignments: &[Assignment],
    ) -> bool {
        let position = Some(position.into());
        self.columns.iter().any(|order| position < order.last_set)
            && self.columns.iter().any(|order| {
                position < order.last_increment
                    && assignments.iter().any(|assignment| assignment.column == order.column)
            })
    }

    pub fn has_column(&self, column: ColumnId) -> bool {
        self.columns.iter().any(|order| order.column == column)
    }

    /// Moves a decoded barrier, which lacks its ordinal, to the end of its commit. An erasure adds
    /// a deletion a second time, which must not count as following an insert of the same commit.
    pub fn close_barrier(&mut self) {
        self.barrier.iter_mut().for_each(|barrier| barrier.ordinal = u64::MAX);
    }

    pub fn append_barrier(&mut self, position: Position) {
        self.barrier = Some(position.into());
        self.columns.clear();
    }

    /// Records an update that follows all writes of its columns, and whose result is `row`.
    pub fn append_update(
        &mut self,
        schema: &TableSchema,
        position: Position,
        assignments: &[Assignment],
        row: &Row,
    ) {
        for Assignment { column, action } in assignments {
            let Some(index) = schema.find_column_by_id(*column) else { continue };
            let (order, column_type) =
                (self.get_column(*column), schema.columns[index].column_type);
            order.append_assignment(column_type, position.into(), action, &row[index]);
        }
    }

    /// Applies an update that precedes others to `row`, unless that needs a replay. Returns whether
    /// it overwrites a value, or has one overwritten.
    pub fn insert_update(
        &mut self,
        schema: &TableSchema,
        position: Position,
        assignments: &[Assignment],
        row: &mut Row,
    ) -> Option<bool> {
        let (position, mut has_overwrite) = (StoredPosition::from(position), false);
        for Assignment { column, action } in assignments {
            let (index, order) = (schema.find_column_by_id(*column)?, self.get_column(*column));
            let (definition, value) = (&schema.columns[index], &mut row[index]);
            let is_set = !action.is_increment();
            has_overwrite |= is_set || Some(position) < order.last_set;
            if Some(position) > order.get_last() {
                *value = action.compute_value(definition, value).ok()?;
                order.append_assignment(definition.column_type, position, action, value);
            } else if is_set {
                order.skip_overwritten_set(position)?;
            } else {
                let amount = action.get_exact_amount()?;
                let results = get_valid_results(definition.column_type, action)?;
                order.shift_values(position, amount, results, value)?;
            }
        }
        Some(has_overwrite)
    }

    /// Reverses [`Self::insert_update`]. The result has the same meaning.
    pub fn remove_update(
        &mut self,
        schema: &TableSchema,
        position: Position,
        assignments: &[Assignment],
        row: &mut Row,
    ) -> Option<bool> {
        let (position, mut has_overwrite) = (StoredPosition::from(position), false);
        for Assignment { column, action } in assignments {
            let (index, order) = (schema.find_column_by_id(*column)?, self.get_column(*column));
            if order.last_set.is_some_and(|last_set| last_set.commit == position.commit) {
                return None;
            } else if !action.is_increment() {
                has_overwrite = true;
                order.skip_overwritten_set(position)?;
            } else {
                has_overwrite |= Some(position) < order.last_set;
                let amount = action.get_exact_amount()?.checked_neg()?;
                order.shift_values(position, amount, (i128::MIN, i128::MAX), &mut row[index])?;
            }
        }
        Some(has_overwrite)
    }

    /// Starts new windows at `timestamp`, which follows all operations, whose result is `row`.
    pub fn start_windows(&mut self, schema: &TableSchema, timestamp: HybridTimestamp, row: &Row) {
        for order in self.columns.iter_mut().filter(|order| !order.windows.is_empty()) {
            if let Some(index) = schema.find_column_by_id(order.column) {
                order.start_window(timestamp, &row[index]);
            }
        }
    }

    fn get_last(&self) -> Option<StoredPosition> {
        self.columns.iter().map(ColumnOrder::get_last).fold(self.barrier, Option::max)
    }

    fn get_column(&mut self, column: ColumnId) -> &mut ColumnOrder {
        let index = self.columns.iter().position(|order| order.column == column);
        let index = index.unwrap_or_else(|| {
            let (last_set, last_increment, windows) = Default::default();
            self.columns.reserve_exact(1);
            self.columns.push(ColumnOrder { column, last_set, last_increment, windows });
            self.columns.len() - 1
        });
        &mut self.columns[index]
    }
}

impl ColumnOrder {
    fn get_last(&self) -> Option<StoredPosition> {
        self.last_set.max(self.last_increment)
    }

    /// Records the column's last assignment, whose result is `value`.
    fn append_assignment(
        &mut self,
        column_type: ColumnType,
        position: StoredPosition,
        action: &AssignmentAction,
        value: &Value,
    ) {
        if !action.is_increment() {
            if !self.windows.is_empty() {
                self.start_window(position.timestamp, value);
            }
            self.last_set = Some(position);
        } else {
            if self.extend_window(column_type, position.timestamp, action, value).is_none() {
                self.windows.clear();
            }
            self.last_increment = Some(position);
        }
    }

    /// Adds `value`, the result of the increment `action`, to the last window if it is exact.
    fn extend_window(
        &mut self,
        column_type: ColumnType,
        timestamp: HybridTimestamp,
        action: &AssignmentAction,
        value: &Value,
    ) -> Option<()> {
        let (result, amount) = (convert_to_exact(value)?, action.get_exact_amount()?);
        if self.windows.is_empty() {
            let start = self.get_last().map(|last| last.timestamp).unwrap_or_default();
            self.windows = vec![ValueWindow::new(start, result.checked_sub(amount)?)];
        }
        let valid_results @ (lowest, highest) = get_valid_results(column_type, action)?;
        let ValueWindow { lowest_shift, highest_shift, .. } = *self.windows.last()?;
        // The value leaves a bound, as a stock does with a delivery.
        let distance = result.abs_diff(lowest).min(result.abs_diff(highest));
        if distance / 4 > lowest_shift.unsigned_abs().min(highest_shift.unsigned_abs()) {
            self.start_window(timestamp, value);
        }
        self.windows.last_mut()?.include_results((result, result), valid_results)
    }

    fn start_window(&mut self, start: HybridTimestamp, value: &Value) {
        let Some(value) = convert_to_exact(value) else { return self.windows.clear() };
        if self.windows.len() >= MAX_WINDOW_COUNT {
            let second = self.windows.remove(1);
            self.windows[0].merge_window(second);
        }
        self.windows.push(ValueWindow::new(start, value));
    }

    /// Accounts for adding or removing a `SET` at `position`, if that leaves the value as it is.
    fn skip_overwritten_set(&mut self, position: StoredPosition) -> Option<()> {
        (self.last_increment < Some(position) && Some(position) < self.last_set)
            .then(|| self.windows.clear())
    }

    /// Adds `amount` at `position`, if its result is certainly between the bounds `valid_results`
    /// and no later increment can fail. `value` is the column's value after all operations.
    fn shift_values(
        &mut self,
        position: StoredPosition,
        amount: i128,
        valid_results: (i128, i128),
        value: &mut Value,
    ) -> Option<()> {
        let first_index =
            self.windows.iter().rposition(|window| window.start < position.timestamp)?;
        for window in &mut self.windows[first_index..] {
            let has_position = window.start <= position.timestamp;
            let valid_results = if has_position { valid_results } else { (i128::MIN, i128::MAX) };
            window.shift_values(amount, valid_results)?;
        }
        match value {
            _ if Some(position) < self.last_set => {}
            Value::Integer(sum) => *sum = i128::from(*sum).checked_add(amount)?.try_into().ok()?,
            Value::Decimal(sum) => *sum = sum.checked_add(amount)?,
            _ => return None,
        }
        Some(())
    }
}

impl ValueWindow {
    fn new(start: HybridTimestamp, value: i128) -> Self {
        let (lowest_shift, highest_shift) = (i128::MIN, i128::MAX);
        Self { start, lowest_value: value, highest_value: value, lowest_shift, highest_shift }
    }

    fn merge_window(&mut self, other: Self) {
        self.lowest_value = self.lowest_value.min(other.lowest_value);
        self.highest_value = self.highest_value.max(other.highest_value);
        self.lowest_shift = self.lowest_shift.max(other.lowest_shift);
        self.highest_shift = self.highest_shift.min(other.highest_shift);
    }

    /// Adds an increment whose result is between the first two bounds, if all those are valid.
    fn include_results(
        &mut self,
        (lowest_value, highest_value): (i128, i128),
        (lowest_valid, highest_valid): (i128, i128),
    ) -> Option<()> {
        let lowest_shift = lowest_valid.saturating_sub(lowest_value);
        let highest_shift = highest_valid.saturating_sub(highest_value);
        let added = Self { lowest_value, highest_value, lowest_shift, highest_shift, ..*self };
        (lowest_shift <= 0 && highest_shift >= 0).then(|| self.merge_window(added))
    }

    /// Adds an increment at an unknown point of the window, which shifts the values after it.
    fn shift_values(&mut self, amount: i128, valid_results: (i128, i128)) -> Option<()> {
        if !(self.lowest_shift..=self.highest_shift).contains(&amount) {
            return None;
        }
        self.lowest_shift -= amount.min(0);
        self.highest_shift -= amount.max(0);
        let results =
            (self.lowest_value.checked_add(amount)?, self.highest_value.checked_add(amount)?);
        self.include_results(results, valid_results)
    }
}
