//! The arithmetic of assignments. A session uses it to report the result of a statement, and a
//! replica to replay that statement, so both accept the same increments.

use std::sync::Arc;

use crate::schema::MAX_NUMERIC_PRECISION;
use crate::{Assignment, AssignmentAction, ColumnDefinition, ColumnType, TableSchema, Value};

/// The reason why an increment cannot apply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IncrementError {
    /// The column's type cannot hold the sum.
    OutOfRange,
    /// The sum is NULL, and the column is `NOT NULL`.
    NullValue,
    /// This sum is outside the bounds that a `CHECK` constraint sets.
    OutOfBounds(Value),
}

impl Assignment {
    /// Returns whether the assignment's statement would leave the column of `row` as it is.
    pub fn keeps_value(&self, schema: &TableSchema, row: &[Value]) -> bool {
        let value = schema.find_column_by_id(self.column).map(|index| &row[index]);
        matches!(&self.action, AssignmentAction::Set(new) if Some(new) == value)
    }
}

impl AssignmentAction {
    /// Returns the value that the action sets, or the amount that it adds.
    pub fn get_operand(&self) -> &Value {
        let (Self::Set(value)
        | Self::SetInserted(value)
        | Self::Increment(value)
        | Self::BoundedIncrement { amount: value, .. }
        | Self::TiedIncrement { amount: value, .. }) = self;
        value
    }

    /// Returns the amount of an increment that changes every value by exactly that amount.
    pub fn get_exact_amount(&self) -> Option<i128> {
        let is_exact = matches!(self, Self::Increment(_) | Self::BoundedIncrement { .. });
        convert_to_exact(self.get_operand()).filter(|_| is_exact)
    }

    /// Returns the lowest and the highest result that the `CHECK` constraints allow for an increment.
    pub fn get_bounds(&self) -> Option<&Arc<(Value, Value)>> {
        match self {
            Self::BoundedIncrement { bounds, .. } => Some(bounds),
            Self::TiedIncrement { bounds, .. } => bounds.as_ref(),
            _ => None,
        }
    }

    /// Returns the value that the action sets, or None for an increment.
    pub fn get_set_value(&self) -> Option<&Value> {
        (!self.is_increment()).then(|| self.get_operand())
    }

    /// Returns whether the action adds to the value, instead of replacing it.
    pub fn is_increment(&self) -> bool {
        !matches!(self, Self::Set(_) | Self::SetInserted(_))
    }

    /// Returns the value of `column` after the action, if it held `old_value` before.
    pub fn compute_value(
        &self,
        column: &ColumnDefinition,
        old_value: &Value,
    ) -> Result<Value, IncrementError> {
        if let Some(value) = self.get_set_value() {
            return Ok(value.clone());
        }
        let amount = self.find_alternative_amount(old_value);
        let amount = amount.as_ref().unwrap_or(self.get_operand());
        let sum = add_values(column.column_type, old_value, amount);
        match (sum.ok_or(IncrementError::OutOfRange)?, self.get_bounds()) {
            (Value::Null, _) if !column.is_nullable => Err(IncrementError::NullValue),
            (sum, Some(bounds)) if !is_within_bounds(&sum, bounds) => {
                Err(IncrementError::OutOfBounds(sum))
            }
            (sum, _) => Ok(sum),
        }
    }

    /// Returns the amount of a [`Self::TiedIncrement`] rounded in the other direction, if its sum
    /// with `old_value` requires that.
    fn find_alternative_amount(&self, old_value: &Value) -> Option<Value> {
        let &Self::TiedIncrement { ref amount, is_rounded_up, rounds_to_even, .. } = self else {
            return None;
        };
        let sum = convert_to_exact(old_value)?.checked_add(convert_to_exact(amount)?)?;
        let step: i8 = if is_rounded_up { -1 } else { 1 };
        let is_rounded_toward_zero = sum == 0 || (sum < 0) == is_rounded_up;
        let is_misrounded = if rounds_to_even { sum % 2 != 0 } else { is_rounded_toward_zero };
        match amount {
            _ if !is_misrounded => None,
            Value::Integer(amount) => amount.checked_add(step.into()).map(Value::Integer),
            Value::Decimal(amount) => amount.checked_add(step.into()).map(Value::Decimal),
            _ => None,
        }
    }
}

/// Returns whether `value` is NULL, or between the inclusive bounds.
pub fn is_within_bounds(value: &Value, (lowest, highest): &(Value, Value)) -> bool {
    match (value, lowest, highest) {
        (Value::Null, ..) => true,
        (&Value::Float(value), &Value::Float(lowest), &Value::Float(highest)) => {
            (f64::from_bits(lowest)..=f64::from_bits(highest)).contains(&f64::from_bits(value))
        }
        _ => (lowest..=highest).contains(&value),
    }
}

/// Returns whether a column of `column_type` can hold `value`, which has its representation.
pub fn is_within_type_range(column_type: ColumnType, value: &Value) -> bool {
    let range = get_exact_range(column_type, value).zip(convert_to_exact(value));
    range.is_none_or(|((lowest, highest), value)| (lowest..=highest).contains(&value))
}

/// Returns an integer, or a NUMERIC without its scale. Sums of these do not depend on their order.
pub fn convert_to_exact(value: &Value) -> Option<i128> {
    match *value {
        Value::Integer(value) => Some(value.into()),
        Value::Decimal(value) => Some(value),
        _ => None,
    }
}

/// Returns the lowest and the highest result with which the increment `action` of a column of
/// `column_type` applies, if its amount is exact.
pub fn get_valid_results(
    column_type: ColumnType,
    action: &AssignmentAction,
) -> Option<(i128, i128)> {
    let (lowest, highest) = get_exact_range(column_type, action.get_operand())?;
    let Some(bounds) = action.get_bounds() else { return Some((lowest, highest)) };
    Some((lowest.max(convert_to_exact(&bounds.0)?), highest.min(convert_to_exact(&bounds.1)?)))
}

/// Returns the range of `column_type`, if `value`, which has its representation, is exact.
fn get_exact_range(column_type: ColumnType, value: &Value) -> Option<(i128, i128)> {
    let precision = match (value, column_type) {
        (Value::Integer(_), ColumnType::SmallInt) => {
            return Some((i16::MIN.into(), i16::MAX.into()));
        }
        (Value::Integer(_), ColumnType::Integer | ColumnType::Date) => {
            return Some((i32::MIN.into(), i32::MAX.into()));
        }
        (Value::Integer(_), _) | (Value::Decimal(_), ColumnType::BigInt) => {
            return Some((i64::MIN.into(), i64::MAX.into()));
        }
        (Value::Decimal(_), ColumnType::Numeric { precision, .. }) => precision,
        (Value::Decimal(_), _) => MAX_NUMERIC_PRECISION,
        _ => return None,
    };
    let highest = 10i128.saturating_pow(precision.into()) - 1;
    Some((-highest, highest))
}

/// Returns the sum of two values of `column_type`, or None if the type cannot hold it.
fn add_values(column_type: ColumnType, left: &Value, right: &Value) -> Option<Value> {
    let sum = match (left, right) {
        (Value::Null, _) | (_, Value::Null) => Value::Null,
        (Value::Integer(left), Value::Integer(right)) => Value::Integer(left.checked_add(*right)?),
        (&Value::Integer(left), Value::Decimal(right)) => {
            Value::Integer(right.checked_add(left.into())?.try_into().ok()?)
        }
        (Value::Decimal(left), Value::Decimal(right)) => Value::Decimal(left.checked_add(*right)?),
        (&Value::Float(left), &Value::Float(right)) => {
            let (left, right) = (f64::from_bits(left), f64::from_bits(right));
            let sum = match column_type {
                ColumnType::Real => f64::from((left + right) as f32),
                _ => left + right,
            };
            // The conversion gives every NaN the same bits, in which processors differ.
            (sum.is_finite() || !left.is_finite() || !right.is_finite()).then(|| sum.into())?
        }
        (
            Value::Interval { months, days, nanoseconds },
            &Value::Interval { months: more_months, days: more_days, nanoseconds: more_time },
        ) => Value::Interval {
            months: months.checked_add(more_months)?,
            days: days.checked_add(more_days)?,
            nanoseconds: nanoseconds.checked_add(more_time)?,
        },
        _ => return None,
    };
    is_within_type_range(column_type, &sum).then_some(sum)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_follow_the_column_type() {
        let build_interval = |months| Value::Interval { months, days: 0, nanoseconds: 0 };
        let (double, real) = (ColumnType::DoublePrecision, ColumnType::Real);
        let cases: [(_, Value, Value, Option<Value>); 6] = [
            (ColumnType::SmallInt, Value::Integer(32_767), Value::Integer(1), None),
            (real, 3e38.into(), 3e38.into(), None),
            (double, 3e38.into(), 3e38.into(), Some(6e38.into())),
            (double, f64::INFINITY.into(), f64::NEG_INFINITY.into(), Some(f64::NAN.into())),
            (ColumnType::Interval, build_interval(1), build_interval(2), Some(build_interval(3))),
            (ColumnType::Interval, build_interval(i32::MAX), build_interval(1), None),
        ];
        for (column_type, left, right, expected) in cases {
            assert_eq!(add_values(column_type, &left, &right), expected, "{left:?} + {right:?}");
        }
    }

    #[test]
    fn tied_increment_rounds_its_sum() {
        for (old, half_count, rounds_to_even) in (-4..=4).flat_map(|old| {
            [-3, -1, 1, 3]
                .into_iter()
                .flat_map(move |count| [(old, count, false), (old, count, true)])
        }) {
            let round = if rounds_to_even { f64::round_ties_even } else { f64::round };
            let exact_amount = f64::from(half_count) / 2.0;
            let amount = Value::Integer(round(exact_amount) as i64);
            let is_rounded_up = round(exact_amount) > exact_amount;
            let action = AssignmentAction::TiedIncrement {
                amount,
                is_rounded_up,
                rounds_to_even,
                bounds: None,
            };
            let amount = action.find_alternative_amount(&Value::Integer(old));
            let amount = amount.as_ref().unwrap_or(action.get_operand());
            let expected = round(old as f64 + exact_amount) as i64 - old;
            assert_eq!(*amount, Value::Integer(expected), "{old} + {action:?}");
        }
    }

    #[test]
    fn float_bounds_compare_numbers_and_not_bits() {
        let bounds = ((-2.0).into(), 2.0.into());
        assert!(is_within_bounds(&(-1.0).into(), &bounds));
        assert!(!is_within_bounds(&(-3.0).into(), &bounds));
    }
}
