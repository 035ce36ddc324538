//! Implicit and explicit conversions between types.

use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, cast, lit};
use rumordb_types::ColumnType::*;
use rumordb_types::SqlState;
use rumordb_types::schema::MAX_NUMERIC_PRECISION;

use super::array::{pad_elements, reject_variable_elements};
use super::comparison::build_comparison_key;
use super::literal::build_numeric_literal;
use super::lower_bound::check_lower_bound;
use super::temporal_call::build_zone_literal;
use super::typed::{BOOLEAN, SqlType, TEXT, TIMESTAMP_TZ, Typed};
use super::{Binder, build_error, fail};
use crate::cast::{cast_array_in_zone, depends_on_zone, is_arrow_cast_different, is_cast_defined};
use crate::functions::decimal::find_decimal_size;
use crate::functions::internal::InternalFunction;
use crate::sql_type::{ROUNDED_NUMERIC, ROUNDED_NUMERIC_SCALE};
use crate::{TimeZone, parse_elements, wrap_error};

/// Types convert implicitly to those of higher rank in the same category.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Category {
    Number,
    Instant,
    Character,
    Other(SqlType),
}

fn classify_type(sql_type: SqlType) -> (Category, u32) {
    match sql_type.to_base_type() {
        SqlType::Scalar(SmallInt) => (Category::Number, 0),
        SqlType::Scalar(Integer) => (Category::Number, 1),
        SqlType::Scalar(BigInt) => (Category::Number, 2),
        SqlType::Scalar(Numeric { .. } | UnconstrainedNumeric)
        | SqlType::Numeric { .. }
        | SqlType::RoundedNumeric => (Category::Number, 3),
        SqlType::Scalar(Real) => (Category::Number, 4),
        SqlType::Scalar(DoublePrecision) => (Category::Number, 5),
        SqlType::Scalar(Date) => (Category::Instant, 0),
        SqlType::Scalar(Timestamp) => (Category::Instant, 1),
        SqlType::Scalar(TimestampTz) => (Category::Instant, 2),
        SqlType::Scalar(Char { .. } | Varchar { .. }) | SqlType::PaddedText => {
            (Category::Character, 0)
        }
        SqlType::Scalar(Text) => (Category::Character, 1),
        other => (Category::Other(other), 0),
    }
}

/// Returns the cost of the implicit conversion from `source` to `target`, if there is one. The
/// preferred type of a category, which has the highest rank, costs less than the others, but the
/// number of conversions counts first.
pub(super) fn compute_conversion_cost(source: SqlType, target: SqlType) -> Option<u32> {
    let ((source_category, source_rank), (target_category, target_rank)) =
        (classify_type(source), classify_type(target));
    let cost = if matches!(target, SqlType::Scalar(DoublePrecision | TimestampTz | Text)) {
        10
    } else {
        11
    };
    match source {
        SqlType::Unknown => Some(if target == TEXT { 0 } else { cost }),
        _ if is_widened_array(source, target) => Some(cost),
        _ if source_category != target_category || source_rank > target_rank => None,
        _ => Some(if source_rank == target_rank { 0 } else { cost }),
    }
}

/// Returns whether both types are arrays of numbers or times, and the elements of `target` have the higher rank.
fn is_widened_array(source: SqlType, target: SqlType) -> bool {
    let (SqlType::Array(source), SqlType::Array(target)) = (source, target) else { return false };
    let [(source_category, source_rank), (target_category, target_rank)] =
        [source, target].map(|element| classify_type(SqlType::Scalar(element)));
    source_category == target_category
        && source_category != Category::Character
        && source_rank < target_rank
        && !target.to_arrow().is_decimal()
}

/// Returns the type that holds the values of `left` and `right`.
pub(super) fn find_common_type(left: SqlType, right: SqlType) -> Option<SqlType> {
    let ((left_category, left_rank), (right_category, right_rank)) =
        (classify_type(left), classify_type(right));
    let higher = if left_rank >= right_rank { left } else { right };
    Some(match (left, right) {
        (known, SqlType::Unknown) | (SqlType::Unknown, known) => known,
        _ if left == right || is_widened_array(right, left) => left,
        _ if is_widened_array(left, right) => right,
        (
            SqlType::Array(left @ (Numeric { .. } | UnconstrainedNumeric)),
            SqlType::Array(right @ (Numeric { .. } | UnconstrainedNumeric)),
        ) => SqlType::Array(
            find_common_type(SqlType::Scalar(left), SqlType::Scalar(right))?.to_column_type(),
        ),
        (SqlType::Array(Text), SqlType::Array(Varchar { .. })) => left,
        (SqlType::Array(Varchar { .. }), SqlType::Array(Text | Varchar { .. })) => {
            SqlType::Array(Varchar { max_length: None })
        }
        _ if left_category != right_category => return None,
        _ if left_category == Category::Character => TEXT,
        (SqlType::Catalog(_), SqlType::Catalog(_)) => left.to_base_type(),
        _ if !higher.to_arrow().is_decimal() => higher,
        _ => match (find_decimal_size(&left.to_arrow()), find_decimal_size(&right.to_arrow())) {
            (Some(left_size), Some(right_size)) => {
                let scale = left_size.1.max(right_size.1);
                let integer_digits =
                    (left_size.0 - left_size.1 as u8).max(right_size.0 - right_size.1 as u8);
                SqlType::Numeric {
                    precision: (integer_digits + scale as u8).min(MAX_NUMERIC_PRECISION),
                    scale,
                    is_uniform: left_size.1 == right_size.1
                        && !left.has_variable_scale()
                        && !right.has_variable_scale(),
                }
            }
            _ => SqlType::RoundedNumeric,
        },
    })
}

impl Binder<'_> {
    /// Converts `value` to `target` with an explicit cast, except that no text is truncated.
    pub(super) fn convert_value(&self, value: Typed, target: SqlType) -> Result<Typed> {
        check_lower_bound(&value, target)?;
        if value.sql_type != target && (value.sql_type.is_json() || target.is_json()) {
            return self.convert_json(value, target);
        }
        if let Some(converted) = self.convert_catalog_value(&value, target)? {
            return Ok(converted);
        }
        let expression = match (value.sql_type, target) {
            (source, SqlType::PaddedText) if source.is_blank_padded() => {
                self.pad_characters(value)?
            }
            (SqlType::PaddedText, _) if target.is_character() => build_comparison_key(value)?,
            (SqlType::Array(Char { length }), _) if target.is_character() => {
                return self.convert_value(pad_elements(value.expression, length.into())?, target);
            }
            (source, _)
                if target.is_character()
                    && (source.has_variable_scale()
                        || source.to_arrow() == UnconstrainedNumeric.to_arrow()) =>
            {
                self.format_numeric(value)?
            }
            (source, _) => {
                if target.find_element_type().unwrap_or(target).is_character() {
                    reject_variable_elements(source)?;
                }
                return self.convert_in_zone(value, target, self.time_zone.get());
            }
        };
        Ok(Typed::new(expression, target))
    }

    /// Returns `value` as a text that keeps the padding of a CHAR.
    pub(super) fn pad_characters(&self, value: Typed) -> Result<Expr> {
        match value.sql_type {
            SqlType::Scalar(Char { length }) => {
                self.call_datafusion("rpad", vec![value.expression, lit(i64::from(length))])
            }
            SqlType::PaddedText => Ok(value.expression),
            _ => Ok(self.convert_value(value, TEXT)?.expression),
        }
    }

    pub(super) fn convert_in_zone(
        &self,
        value: Typed,
        target: SqlType,
        zone: TimeZone,
    ) -> Result<Typed> {
        let (source_type, target_type) = (value.sql_type.to_arrow(), target.to_arrow());
        let is_scalar_cast = !source_type.is_list() && !target_type.is_list();
        if source_type != target_type && !is_conversion_defined(&source_type, &target_type) {
            return fail(
                SqlState::CANNOT_COERCE,
                format!("cannot cast type {} to {target}", value.sql_type),
            );
        }
        if let Some(text) =
            value.as_text_literal().filter(|_| classify_type(target).0 == Category::Instant)
            && let Some(instant) = self.resolve_relative_instant(text)?
        {
            // As in PostgreSQL, the cast of a value of type TEXT reads the time at each evaluation.
            if value.sql_type == SqlType::Unknown {
                self.instant_literals.borrow_mut().insert(text.into());
            }
            return self.convert_value(instant, target);
        }
        if let (SqlType::Unknown, Some(text)) = (value.sql_type, value.as_text_literal()) {
            let mut literals = self.instant_literals.borrow_mut();
            match target {
                TIMESTAMP_TZ => literals.extend([text.into()]),
                SqlType::Array(TimestampTz) => {
                    literals.extend(parse_elements(text).map_err(wrap_error)?.into_iter().flatten())
                }
                _ => {}
            }
        }
        let formats_instants = matches!(value.sql_type, TIMESTAMP_TZ | SqlType::Array(TimestampTz))
            && target.find_element_type().unwrap_or(target).is_character();
        let operand = match find_decimal_size(&target_type) {
            Some((_, scale)) if !target.has_variable_scale() => {
                prepare_rounding(value.expression, scale)?
            }
            _ => value.expression,
        };
        let expression = match operand {
            Expr::Placeholder(Placeholder { id, .. }) => {
                self.record_parameter_type(&id, target);
                Expr::Literal(ScalarValue::try_from(&target_type)?, None)
            }
            expression if source_type == target_type => expression,
            Expr::Literal(literal, _) => match cast_literal(&literal, &target_type, zone) {
                // An enclosing rounding can accept the float. Otherwise the evaluation fails.
                Err(_) if source_type.is_floating() && target == SqlType::RoundedNumeric => {
                    InternalFunction::Cast.build_call(vec![lit(literal)], &target_type)?
                }
                result => Expr::Literal(result?, None),
            },
            // DataFusion takes a TIMESTAMP and a TIMESTAMPTZ of one value as equal, so the zone argument
            // must also tell their casts apart in UTC.
            expression
                if target == TIMESTAMP_TZ
                    || formats_instants
                    || depends_on_zone(&source_type, &target_type, zone) =>
            {
                let arguments = vec![expression, build_zone_literal(zone).expression];
                InternalFunction::Cast.build_call(arguments, &target_type)?
            }
            expression
                if is_arrow_cast_different(&source_type, &target_type) || !is_scalar_cast =>
            {
                InternalFunction::Cast.build_call(vec![expression], &target_type)?
            }
            expression => cast(expression, target_type),
        };
        Ok(Typed::new(expression, target))
    }

    /// Gives `value`, if it has no type, the kind of type that `context` has. Its own length or
    /// scale is preserved.
    pub(super) fn resolve_unknown(&self, value: Typed, context: SqlType) -> Result<Typed> {
        match (value.sql_type, context.to_column_type(), value.as_text_literal()) {
            (SqlType::Unknown, Numeric { .. } | UnconstrainedNumeric, Some(text)) => {
                build_numeric_literal(text.trim_ascii())
            }
            (SqlType::Unknown, Numeric { .. } | UnconstrainedNumeric, None)
                if matches!(value.expression, Expr::Column(_)) =>
            {
                self.convert_value(value, SqlType::RoundedNumeric)
            }
            (SqlType::Unknown, _, Some(text)) if context.is_blank_padded() => {
                Ok(Typed::from_scalar(text.trim_end_matches(' ')))
            }
            (SqlType::Unknown, Char { .. }, None) if value.expression.as_literal().is_some() => {
                self.convert_value(value, context)
            }
            (SqlType::Unknown, ..)
                if context.is_blank_padded()
                    && matches!(value.expression, Expr::Placeholder(_)) =>
            {
                self.convert_value(value, context)
            }
            (SqlType::Unknown, ..) if context.is_character() => self.convert_value(value, TEXT),
            (SqlType::Unknown, ..) => self.convert_value(value, context),
            _ => Ok(value),
        }
    }

    /// Converts `values` to their common type, as `CASE` and `UNION` do. `construct` names the syntax.
    pub(super) fn unify_values(
        &self,
        values: Vec<Typed>,
        construct: &str,
    ) -> Result<(Vec<Expr>, SqlType)> {
        let find_type = |values: &[Typed]| {
            values.iter().try_fold(SqlType::Unknown, |common, value| {
                find_common_type(common, value.sql_type).ok_or_else(|| {
                    build_error(
                        SqlState::DATATYPE_MISMATCH,
                        format!(
                            "{construct} types {common} and {} cannot be matched",
                            value.sql_type
                        ),
                    )
                })
            })
        };
        let context = find_type(&values)?;
        // The character types convert to each other, so the first one is the common type.
        let first_type =
            values.iter().map(|value| value.sql_type).find(|&known| known != SqlType::Unknown);
        let has_first_type = |value: &Typed| {
            Some(value.sql_type) == first_type
                || first_type.is_some_and(SqlType::is_blank_padded)
                    && value.expression.as_literal().is_some_and(ScalarValue::is_null)
        };
        let unbounded_type = match first_type {
            Some(known) if known.is_blank_padded() => Some(SqlType::PaddedText),
            Some(SqlType::Scalar(Varchar { .. })) => {
                Some(SqlType::Scalar(Varchar { max_length: None }))
            }
            _ => None,
        };
        if let Some((first_type, unbounded_type)) = first_type.zip(unbounded_type) {
            let common =
                if values.iter().all(has_first_type) { first_type } else { unbounded_type };
            return Ok((self.convert_values(values, common)?, common));
        }
        let values = values
            .into_iter()
            .map(|value| self.resolve_unknown(value, context.to_computed_type()))
            .collect::<Result<Vec<_>>>()?;
        let common = find_type(&values)?;
        Ok((self.convert_values(values, common)?, common))
    }

    pub(super) fn convert_values(&self, values: Vec<Typed>, target: SqlType) -> Result<Vec<Expr>> {
        values.into_iter().map(|value| Ok(self.convert_value(value, target)?.expression)).collect()
    }

    /// Returns `value`, which must convert implicitly to `target` as the argument of `construct`.
    pub(super) fn require_type(
        &self,
        value: Typed,
        target: SqlType,
        construct: &str,
    ) -> Result<Expr> {
        if compute_conversion_cost(value.sql_type, target).is_none() {
            let message = format!(
                "argument of {construct} must be type {target}, not type {}",
                value.sql_type
            );
            return fail(SqlState::DATATYPE_MISMATCH, message);
        }
        Ok(self.convert_value(value, target)?.expression)
    }

    pub(super) fn require_boolean(&self, value: Typed, construct: &str) -> Result<Expr> {
        self.require_type(value, BOOLEAN, construct)
    }

    /// Returns an integer or a NUMERIC as a NUMERIC with all its digits.
    pub(super) fn convert_to_numeric(&self, value: Typed) -> Result<Typed> {
        let target = match (find_decimal_size(&value.sql_type.to_arrow()), value.as_text_literal())
        {
            (_, Some(text)) => return build_numeric_literal(text.trim_ascii()),
            _ if value.sql_type.to_arrow().is_decimal() => {
                return Ok(Typed { sql_type: value.sql_type.to_computed_type(), ..value });
            }
            _ if value.sql_type.to_arrow().is_floating() => {
                return self.convert_value(value, SqlType::RoundedNumeric).map(Typed::trim_scale);
            }
            (Some((precision, scale)), _) => {
                SqlType::from_arrow(&DataType::Decimal128(precision, scale))
            }
            (None, _) => SqlType::RoundedNumeric,
        };
        self.convert_value(value, target)
    }

    fn record_parameter_type(&self, name: &str, sql_type: SqlType) {
        let sql_type = match sql_type {
            SqlType::Scalar(Varchar { .. } | Char { .. }) | SqlType::PaddedText => sql_type,
            _ if sql_type.is_character() => TEXT,
            SqlType::Array(Varchar { .. }) => SqlType::Array(Text),
            other => other,
        };
        if let (Some(types), Ok(index)) = (&self.parameter_types, name.parse::<usize>()) {
            types.borrow_mut()[index].get_or_insert(sql_type.to_oid());
        }
    }
}

/// Returns `operand` for a rounding to `scale`. If it is a cast to a NUMERIC without a declared scale,
/// it then accepts the values that are too small for that type, since the rounding drops their digits.
pub(super) fn prepare_rounding(operand: Expr, scale: i8) -> Result<Expr> {
    const OPERAND_SCALE: i8 = ROUNDED_NUMERIC_SCALE - 1;
    match match_numeric_cast(&operand) {
        Some(source) if scale < OPERAND_SCALE => {
            let operand_type = DataType::Decimal256(DECIMAL256_MAX_PRECISION, OPERAND_SCALE);
            InternalFunction::Cast.build_call(vec![source.clone()], &operand_type)
        }
        _ => Ok(operand),
    }
}

/// Returns the operand if `expression` casts a float or a text to a NUMERIC without a declared scale.
pub(super) fn match_numeric_cast(expression: &Expr) -> Option<&Expr> {
    let (Some([source]), Expr::ScalarFunction(call)) =
        (InternalFunction::Cast.match_call(expression), expression)
    else {
        return None;
    };
    (call.args[1].as_literal()?.data_type() == ROUNDED_NUMERIC).then_some(source)
}

/// Returns whether `expression` results from [`prepare_rounding`] of the cast `original`.
pub(super) fn is_prepared_cast(expression: &Expr, original: &Expr) -> bool {
    match_numeric_cast(original).is_some()
        && prepare_rounding(original.clone(), 0).is_ok_and(|prepared| prepared == *expression)
}

fn is_conversion_defined(source: &DataType, target: &DataType) -> bool {
    match (source, target) {
        (DataType::List(source), DataType::List(target)) => {
            is_cast_defined(source.data_type(), target.data_type())
        }
        (DataType::List(_), other) | (other, DataType::List(_)) => other.is_string(),
        _ => is_cast_defined(source, target),
    }
}

pub(super) fn cast_literal(
    literal: &ScalarValue,
    target: &DataType,
    zone: TimeZone,
) -> Result<ScalarValue> {
    let array = cast_array_in_zone(&literal.to_array()?, target, zone).map_err(wrap_error)?;
    ScalarValue::try_from_array(&array, 0)
}
