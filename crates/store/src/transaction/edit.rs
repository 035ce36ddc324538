//! The part of an upsert or an update that its row does not hold, and its conversion to the current types.

use std::sync::Arc;

use rumordb_sql::{format_value, parse_text};
use rumordb_types::schema::MAX_NUMERIC_PRECISION;
use rumordb_types::{AssignmentAction, ColumnType, SqlError, SqlResult, SqlState, Value};
use serde::{Deserialize, Serialize};

use super::parse_value;

/// What an upsert or an update does with one column. `T` is a text.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ColumnEdit<T> {
    /// The change of an existing row.
    pub action: Option<TextAction<T>>,
    /// Whether the inserted value of an upsert is a default, whose loss is no conflict.
    pub is_default: bool,
}

/// An [`AssignmentAction`] with the text form of its operand.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TextAction<T> {
    /// The value or the amount. `None` is NULL.
    pub operand: Option<T>,
    kind: ActionKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum ActionKind {
    Set,
    SetInserted,
    Increment {
        /// The type at the store. The other fields apply only to a column that still has it.
        column_type: ColumnType,
        /// `is_rounded_up` and `rounds_to_even` of [`AssignmentAction::TiedIncrement`].
        tie: Option<(bool, bool)>,
        bounds: Option<Bounds>,
    },
}

/// The lowest and the highest valid result of an increment.
pub type Bounds = Arc<(Value, Value)>;

impl TextAction<String> {
    /// Returns the text form of `action` on a column of `column_type`.
    pub(super) fn new(column_type: ColumnType, action: &AssignmentAction) -> Self {
        let (operand, bounds) = (action.get_operand(), action.get_bounds().cloned());
        let kind = match *action {
            AssignmentAction::Set(_) => ActionKind::Set,
            AssignmentAction::SetInserted(_) => ActionKind::SetInserted,
            AssignmentAction::TiedIncrement { is_rounded_up, rounds_to_even, .. } => {
                let tie = Some((is_rounded_up, rounds_to_even));
                ActionKind::Increment { column_type, tie, bounds }
            }
            _ => ActionKind::Increment { column_type, tie: None, bounds },
        };
        let operand_type = match (operand, column_type) {
            _ if !action.is_increment() => column_type,
            (Value::Integer(_), _) => ColumnType::BigInt,
            (_, ColumnType::BigInt) => build_widest_numeric(0),
            (_, ColumnType::Numeric { scale, .. }) => build_widest_numeric(scale),
            (_, ColumnType::Real) => ColumnType::DoublePrecision,
            _ => column_type,
        };
        let operand = (*operand != Value::Null).then(|| format_value(operand_type, operand));
        Self { operand, kind }
    }
}

impl TextAction<&str> {
    /// Returns whether the action adds to the value.
    pub fn is_increment(&self) -> bool {
        matches!(self.kind, ActionKind::Increment { .. })
    }

    /// Returns the bounds that the store has derived from its `CHECK` constraints, if it knew `current_type`.
    pub(crate) fn get_bounds(&self, current_type: ColumnType) -> Option<Bounds> {
        let ActionKind::Increment { column_type, bounds, .. } = &self.kind else { return None };
        bounds.clone().filter(|_| *column_type == current_type)
    }

    /// Returns the action on a column of `current_type`, in which an increment has `bounds`.
    pub fn parse_action(
        &self,
        current_type: ColumnType,
        bounds: Option<Bounds>,
    ) -> SqlResult<AssignmentAction> {
        let parse_operand = || parse_value(current_type, self.operand);
        let tie = match self.kind {
            ActionKind::Set => return parse_operand().map(AssignmentAction::Set),
            ActionKind::SetInserted => return parse_operand().map(AssignmentAction::SetInserted),
            ActionKind::Increment { column_type, tie, .. } => {
                tie.filter(|_| column_type == current_type)
            }
        };
        let amount = parse_amount(current_type, self.operand)?;
        Ok(match (tie, bounds) {
            (Some((is_rounded_up, rounds_to_even)), bounds) => {
                AssignmentAction::TiedIncrement { amount, is_rounded_up, rounds_to_even, bounds }
            }
            (None, Some(bounds)) => AssignmentAction::BoundedIncrement { amount, bounds },
            (None, None) => AssignmentAction::Increment(amount),
        })
    }
}

/// Returns the amount `text` of an increment of a column of `column_type`. It can exceed the range or
/// the precision of that type.
fn parse_amount(column_type: ColumnType, text: Option<&str>) -> SqlResult<Value> {
    use ColumnType::*;
    match (column_type, text) {
        (BigInt, Some(text)) if text.parse::<i64>().is_err() && text.parse::<i128>().is_ok() => {
            parse_text(build_widest_numeric(0), text)
        }
        (SmallInt | Integer | BigInt, _) => parse_value(BigInt, text),
        (Numeric { scale, .. }, _) => parse_value(build_widest_numeric(scale), text),
        (Real | DoublePrecision, _) => parse_value(DoublePrecision, text),
        (UnconstrainedNumeric | Interval, _) => parse_value(column_type, text),
        _ => {
            let message = format!("a column of type {column_type} cannot be incremented");
            Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message))
        }
    }
}

fn build_widest_numeric(scale: i8) -> ColumnType {
    ColumnType::Numeric { precision: MAX_NUMERIC_PRECISION, scale }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_action(
        types: [ColumnType; 2],
        action: &AssignmentAction,
    ) -> SqlResult<AssignmentAction> {
        let TextAction { operand, kind } = TextAction::new(types[0], action);
        let text = TextAction { operand: operand.as_deref(), kind };
        text.parse_action(types[1], text.get_bounds(types[1]))
    }

    #[test]
    fn amount_beyond_the_range_of_its_column_keeps_its_value() {
        let numeric = ColumnType::Numeric { precision: 3, scale: 2 };
        for (column_type, amount) in [
            (ColumnType::SmallInt, Value::Integer(-40_000)),
            (ColumnType::BigInt, Value::Decimal(i128::from(i64::MAX) + 5)),
            (numeric, Value::Decimal(1998)),
            (ColumnType::DoublePrecision, 0.1.into()),
            (ColumnType::Real, 2.675.into()),
            (ColumnType::Real, f64::from(0.1_f32).into()),
            (ColumnType::Integer, Value::Null),
        ] {
            let action = AssignmentAction::Increment(amount);
            assert_eq!(convert_action([column_type; 2], &action).unwrap(), action);
        }
    }

    #[test]
    fn increment_follows_a_change_of_the_type() {
        let action = AssignmentAction::TiedIncrement {
            amount: Value::Integer(2),
            is_rounded_up: true,
            rounds_to_even: false,
            bounds: Some(Arc::new((Value::Integer(0), Value::Integer(9)))),
        };
        let convert = |target| convert_action([ColumnType::Integer, target], &action);
        assert_eq!(convert(ColumnType::Integer).unwrap(), action);
        let numeric = ColumnType::Numeric { precision: 9, scale: 2 };
        assert_eq!(convert(numeric).unwrap(), AssignmentAction::Increment(Value::Decimal(200)));
        assert_eq!(convert(ColumnType::Text).unwrap_err().state, SqlState::DATATYPE_MISMATCH);
    }
}
