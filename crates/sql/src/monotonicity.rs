//! Proofs that an expression of one column is constant on a range of that column.
//!
//! Each function has one property: the *periods* of its operand within which it is monotonic.
//! `date_trunc` is monotonic everywhere, a cast to TIME within each day, and a conversion to local
//! time between two transitions of its zone. A function without a known property is still constant
//! wherever its operands are.
//!
//! These properties compose into the *determinants* of an expression. If each determinant has
//! equal values at both ends of a range, the expression is constant on that range. For example,
//! `to_char(t AT TIME ZONE 'Europe/Helsinki', 'IYYY-IW')` has two: the zone's last transition before
//! `t`, and the local day. A scan can thus evaluate it once for each day instead of each row.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use itertools::Itertools;
use rumordb_types::ColumnType;

use crate::functions::calendar::normalize_unit;
use crate::functions::formatting::find_template_unit;
use crate::functions::internal::{InternalFunction, read_zone_literal};
use crate::functions::temporal_cast::is_temporal_cast;
use crate::{TimeZone, build_arithmetic, build_date_trunc, match_arithmetic};

/// The length of `YYYY-MM-DD`, with which the text of a timestamp begins.
const DATE_TEXT_LENGTH: i64 = 10;

/// Returns the determinants of `expression`, which reads one column. Returns `None` if nothing but
/// the column itself determines it.
pub fn list_determinants(expression: &Expr, schema: &DFSchema) -> Option<Vec<Expr>> {
    let mut analysis = Analysis { schema, determinants: Vec::new() };
    analysis.prove_constant(expression);
    let determinants = analysis.determinants.into_iter().unique().collect_vec();
    determinants
        .iter()
        .all(|determinant| determinant.try_as_col().is_none())
        .then_some(determinants)
}

/// How a function of one operand behaves on a range on which each of some periods is constant. A
/// period is an expression that is monotonic where the periods before it are constant.
enum Property {
    Monotonic(Vec<Expr>),
    Constant(Vec<Expr>),
}

const MONOTONIC_EVERYWHERE: Option<Property> = Some(Property::Monotonic(Vec::new()));

struct Analysis<'a> {
    schema: &'a DFSchema,
    determinants: Vec<Expr>,
}

impl Analysis<'_> {
    /// Adds determinants that make `expression` constant.
    fn prove_constant(&mut self, expression: &Expr) {
        if !self.prove_monotonic(expression) {
            self.determinants.push(expression.clone());
        }
    }

    /// Adds determinants that make `expression` monotonic. Returns whether they make it constant.
    #[recursive::recursive]
    fn prove_monotonic(&mut self, expression: &Expr) -> bool {
        if let Some((time, zone)) = match_date_substring(expression, self.schema)
            && let Some(periods) = list_local_periods("day", time, zone)
        {
            self.prove_monotonic(time);
            self.determinants.extend(periods);
            return true;
        }
        let mut operands = Vec::new();
        let _ = expression.apply_children(|child| {
            operands.extend(child.as_literal().is_none().then_some(child));
            Ok(TreeNodeRecursion::Continue)
        });
        if let [operand] = operands[..]
            && let Some(property) = self.find_property(expression, operand)
        {
            if self.prove_monotonic(operand) {
                return true;
            }
            let is_constant = matches!(property, Property::Constant(_));
            let (Property::Monotonic(periods) | Property::Constant(periods)) = property;
            self.determinants.extend(periods);
            return is_constant;
        }
        operands.into_iter().for_each(|operand| self.prove_constant(operand));
        expression.try_as_col().is_none()
    }

    /// `operand` is the only child of `expression` that is not a literal.
    fn find_property(&self, expression: &Expr, operand: &Expr) -> Option<Property> {
        let (source, target) =
            (operand.get_type(self.schema).ok()?, expression.get_type(self.schema).ok()?);
        if let Some((left, operator, right)) = match_arithmetic(expression) {
            return find_arithmetic_property(left, operator, right, &source, &target);
        }
        if let Some((_, zone)) = match_cast(expression) {
            return match target {
                _ if source.is_numeric() && target.is_numeric() => MONOTONIC_EVERYWHERE,
                _ if !is_temporal_cast(&source, &target) => None,
                DataType::Time64(_) => {
                    list_local_periods("day", operand, zone).map(Property::Monotonic)
                }
                _ => list_zone_periods(operand, zone).map(Property::Monotonic),
            };
        }
        match expression {
            Expr::BinaryExpr(binary)
                if matches!(
                    binary.op,
                    Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq
                ) =>
            {
                MONOTONIC_EVERYWHERE
            }
            Expr::Negative(_) if source.is_decimal() => MONOTONIC_EVERYWHERE,
            Expr::ScalarFunction(call) => {
                let operand_index = call.args.iter().position(|argument| argument == operand)?;
                find_call_property(call, operand_index, &source)
            }
            _ => None,
        }
    }
}

fn find_arithmetic_property(
    left: &Expr,
    operator: Operator,
    right: &Expr,
    source: &DataType,
    target: &DataType,
) -> Option<Property> {
    let is_left_constant = left.as_literal().is_some();
    let (operand, constant) = if is_left_constant { (right, left) } else { (left, right) };
    match (source, operator, constant.as_literal()?) {
        // One month after both January 30 and January 31 is the last day of February.
        (DataType::Timestamp(..), _, ScalarValue::IntervalMonthDayNano(Some(interval)))
            if interval.months != 0 =>
        {
            list_local_periods("day", operand, None).map(Property::Monotonic)
        }
        (DataType::Timestamp(..) | DataType::Date32, ..) => MONOTONIC_EVERYWHERE,
        _ if !target.is_numeric() => None,
        // The product of zero and an infinity is NaN, which is greater than all numbers.
        (_, _, value)
            if target.is_floating()
                && !matches!(value.cast_to(&DataType::Float64), Ok(ScalarValue::Float64(Some(value))) if value.is_normal()) =>
        {
            None
        }
        (_, Operator::Divide | Operator::Modulo, _) if is_left_constant => None,
        (_, Operator::Modulo, _) => target.is_integer().then(|| {
            Property::Monotonic(vec![build_arithmetic(
                left.clone(),
                Operator::Divide,
                right.clone(),
            )])
        }),
        _ => MONOTONIC_EVERYWHERE,
    }
}

/// The argument of `call` with `operand_index` has the type `source`, and the others are literals.
fn find_call_property(
    call: &ScalarFunction,
    operand_index: usize,
    source: &DataType,
) -> Option<Property> {
    let (name, operand) = (call.name().split('[').next()?, &call.args[operand_index]);
    let read_text = |index: usize| call.args.get(index)?.as_literal()?.try_as_str()?;
    let is_timestamp = matches!(source, DataType::Timestamp(..));
    match (name, operand_index) {
        (
            "ceil" | "floor" | "order_key" | "round" | "round_numeric" | "round_time" | "trunc",
            0,
        ) => MONOTONIC_EVERYWHERE,
        ("to_timestamp", 0) if source.is_floating() => MONOTONIC_EVERYWHERE,
        ("date_bin", 1) => MONOTONIC_EVERYWHERE,
        ("date_trunc", 1) if is_timestamp && call.args.len() == 2 => MONOTONIC_EVERYWHERE,
        ("truncate_in_zone", 1) => {
            list_zone_periods(operand, call.args.get(2)).map(Property::Monotonic)
        }
        ("date_part" | "date_part_in_zone" | "extract" | "extract_in_zone", 1) => {
            let field = normalize_unit(read_text(0)?);
            let unit = match field.as_str() {
                "epoch" => return MONOTONIC_EVERYWHERE,
                // The only monotonic intervals are differences of timestamps, which have no months.
                "day" if matches!(source, DataType::Interval(_)) => return MONOTONIC_EVERYWHERE,
                _ if !is_timestamp => return None,
                "year" | "quarter" | "month" | "week" | "day" | "hour" | "minute" => &field,
                "decade" | "century" | "millennium" => "year",
                "isoyear" => "week",
                "dow" | "isodow" | "doy" => "day",
                _ => return None,
            };
            list_local_periods(unit, operand, call.args.get(2)).map(Property::Constant)
        }
        ("to_char" | "format_in_zone", 0) if is_timestamp => {
            list_local_periods(find_template_unit(read_text(1)?), operand, call.args.get(2))
                .map(Property::Constant)
        }
        _ => None,
    }
}

/// Returns the operand of a cast, and its time zone if it has one.
fn match_cast(expression: &Expr) -> Option<(&Expr, Option<&Expr>)> {
    match expression {
        Expr::Cast(cast) => Some((&cast.expr, None)),
        _ => InternalFunction::Cast
            .match_call(expression)
            .map(|arguments| (&arguments[0], arguments.get(1))),
    }
}

/// Returns the timestamp and its zone if `expression` is a part of the date in its text.
fn match_date_substring<'a>(
    expression: &'a Expr,
    schema: &DFSchema,
) -> Option<(&'a Expr, Option<&'a Expr>)> {
    let Expr::ScalarFunction(call) = expression else { return None };
    let read_count = |count: &Expr| match count.as_literal()?.cast_to(&DataType::UInt32).ok()? {
        ScalarValue::UInt32(count) => count.map(i64::from),
        _ => None,
    };
    let end = match (call.name(), &call.args[..]) {
        ("left", [_, length]) => read_count(length)?,
        ("substr", [_, start, length]) => read_count(start)? - 1 + read_count(length)?,
        _ => return None,
    };
    match_cast(&call.args[0]).filter(|(time, _)| {
        end <= DATE_TEXT_LENGTH && matches!(time.get_type(schema), Ok(DataType::Timestamp(..)))
    })
}

/// Returns the periods of `time` in which `zone` has one offset.
fn list_zone_periods(time: &Expr, zone: Option<&Expr>) -> Option<Vec<Expr>> {
    if let TimeZone::Fixed(_) = read_zone_literal(zone)? {
        return Some(Vec::new());
    }
    let arguments = vec![time.clone(), zone?.clone()];
    Some(vec![InternalFunction::ZonePeriod.build_call(arguments, &DataType::Int64).ok()?])
}

/// Returns the periods of the timestamp `time` in which it stays within one `unit` of local time.
fn list_local_periods(unit: &str, time: &Expr, zone: Option<&Expr>) -> Option<Vec<Expr>> {
    let local_time = match zone {
        Some(zone) => InternalFunction::Cast
            .build_call(vec![time.clone(), zone.clone()], &ColumnType::Timestamp.to_arrow())
            .ok()?,
        None => time.clone(),
    };
    Some([list_zone_periods(time, zone)?, vec![build_date_trunc(unit, local_time)]].concat())
}
