//! The functions and operators of dates and times whose plan depends on the session's time zone or
//! on a constant argument.
//!
//! The functions of a plan compute in UTC. In another zone, an instant becomes a local time first.

use arrow::datatypes::IntervalMonthDayNano;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, lit, when};
use datafusion::sql::sqlparser::ast;
use rumordb_types::ColumnType::*;

use super::Binder;
use super::call::fail_undefined_function;
use super::expression::build_case;
use super::literal::evaluate_constant;
use super::operator::fold_constant;
use super::scope::Scope;
use super::typed::{
    BOOLEAN, DOUBLE_PRECISION, INTEGER, INTERVAL, SqlType, TIMESTAMP, TIMESTAMP_TZ, Typed,
};
use crate::functions::calendar::normalize_unit;
use crate::functions::extraction::build_date_part;
use crate::instant_literals::{RelativeInstant, parse_relative_instant};
use crate::{TimeZone, build_arithmetic, build_date_trunc};

/// The units of the vectorized `date_trunc`, which planners and fused scans recognize.
const VECTORIZED_TIME_UNITS: [&str; 3] = ["second", "minute", "hour"];
const VECTORIZED_DATE_UNITS: [&str; 5] = ["day", "week", "month", "quarter", "year"];

/// The names of the parameters of `make_interval`, whose defaults are 0.
pub(super) const INTERVAL_PARAMETERS: [&str; 7] =
    ["years", "months", "weeks", "days", "hours", "mins", "secs"];
pub(super) const MIDNIGHT: ScalarValue = ScalarValue::Time64Microsecond(Some(0));

impl Binder<'_> {
    /// Returns `None` for a call that needs only the choice of an overload.
    pub(super) fn call_temporal_function(
        &self,
        name: &str,
        arguments: &[Typed],
    ) -> Result<Option<Typed>> {
        let convert_now =
            |column_type| self.cast_value(self.call_function("now", Vec::new())?, column_type);
        let call = match (name, arguments) {
            ("current_timestamp" | "transaction_timestamp", []) => convert_now(TimestampTz),
            ("current_timestamp" | "localtimestamp" | "localtime", [precision])
                if let Some(&ScalarValue::Int32(Some(precision @ 0..))) =
                    precision.expression.as_literal() =>
            {
                self.round_seconds(self.call_function(name, Vec::new())?, precision as u64)
            }
            ("make_interval", _) if arguments.len() < INTERVAL_PARAMETERS.len() => {
                self.call_function(name, [arguments, &[Typed::from_scalar(0)]].concat())
            }
            (
                "to_char",
                [value @ Typed { sql_type: SqlType::Scalar(Date | TimestampTz), .. }, template],
            ) => self.call_builtin(
                "format_in_zone",
                vec![value.clone(), template.clone(), build_zone_literal(self.time_zone.get())],
            ),
            ("overlaps", [_, _, _, _]) => {
                self.test_overlap(self.resolve_unknown_instants(arguments)?)
            }
            ("localtimestamp", []) => convert_now(Timestamp),
            ("localtime", []) => convert_now(Time),
            ("current_date", []) => convert_now(Date),
            ("date", [Typed { expression: Expr::Placeholder(_), .. }]) => {
                self.call_function(name, self.resolve_unknown_instants(arguments)?)
            }
            ("date", [value]) => self.cast_value(value.clone(), Date),
            ("age", [value]) => self.call_function(name, vec![convert_now(Date)?, value.clone()]),
            ("age", [_, _]) => {
                let arguments = self.resolve_unknown_instants(arguments)?.into_iter();
                let arguments = arguments.map(|value| self.convert_to_local(value));
                self.call_builtin(name, arguments.collect::<Result<_>>()?)
            }
            ("to_timestamp", [_, _]) => {
                self.convert_value(self.call_builtin(name, arguments.to_vec())?, TIMESTAMP_TZ)
            }
            ("make_timestamptz", [_, _, _, _, _, _]) => {
                let local_time = self.call_builtin("make_timestamp", arguments.to_vec())?;
                self.convert_value(local_time, TIMESTAMP_TZ)
            }
            ("make_timestamptz", [fields @ .., zone]) => {
                let local_time = self.call_builtin("make_timestamp", fields.to_vec())?;
                self.call_function("timezone", vec![zone.clone(), local_time])
            }
            ("timezone", [zone, value @ Typed { sql_type: TIMESTAMP | TIMESTAMP_TZ, .. }])
                if let Some(zone) = parse_zone_literal(zone) =>
            {
                let target = if value.sql_type == TIMESTAMP { TIMESTAMP_TZ } else { TIMESTAMP };
                self.convert_in_zone(value.clone(), target, zone)
            }
            ("extract" | "date_part", [field, value]) => {
                self.extract_field(name, field.clone(), value.clone())
            }
            ("date_trunc", [unit, value]) => {
                return self.truncate_instant(unit, value, self.time_zone.get());
            }
            ("date_trunc", [unit, value, zone])
                if value.sql_type == TIMESTAMP_TZ
                    && let Some(zone) = parse_zone_literal(zone) =>
            {
                return self.truncate_instant(unit, value, zone);
            }
            _ => return Ok(None),
        };
        call.map(Some)
    }

    /// Returns `None` unless `left operator right` depends on a time zone other than UTC.
    pub(super) fn compute_in_zone(
        &self,
        left: &Typed,
        operator: Operator,
        right: &Typed,
    ) -> Result<Option<Typed>> {
        let add_interval = |instant: &Typed, interval: Typed| {
            if let Some(ScalarValue::IntervalMonthDayNano(Some(interval))) =
                evaluate_constant(&interval.expression)
            {
                return self.add_constant_interval(instant.clone(), interval);
            }
            let arguments =
                vec![instant.clone(), interval, build_zone_literal(self.time_zone.get())];
            self.call_builtin("add_in_zone", arguments)
        };
        let result = match (left.sql_type, operator, right.sql_type) {
            _ if self.time_zone.get() == TimeZone::UTC => return Ok(None),
            (TIMESTAMP_TZ, Operator::Plus, INTERVAL) => add_interval(left, right.clone()),
            (INTERVAL, Operator::Plus, TIMESTAMP_TZ) => add_interval(right, left.clone()),
            (TIMESTAMP_TZ, Operator::Minus, INTERVAL) => {
                add_interval(left, right.clone().map_expression(|interval| -interval))
            }
            (TIMESTAMP_TZ, Operator::Minus, SqlType::Scalar(Date | Timestamp))
            | (SqlType::Scalar(Date | Timestamp), Operator::Minus, TIMESTAMP_TZ) => {
                let [left, right] =
                    [left, right].map(|value| self.convert_value(value.clone(), TIMESTAMP_TZ));
                self.compute_arithmetic(left?, operator, right?)
            }
            _ => return Ok(None),
        };
        result.map(Some)
    }

    /// Adds the months, and then the days, to the local time, and the rest to the instant. Unlike
    /// `add_in_zone`, each of these steps is vectorized and has a known monotonicity.
    fn add_constant_interval(
        &self,
        mut instant: Typed,
        interval: IntervalMonthDayNano,
    ) -> Result<Typed> {
        let add_fields = |time: Typed, months, days, nanoseconds| {
            let addend = lit(ScalarValue::new_interval_mdn(months, days, nanoseconds));
            time.map_expression(|time| {
                fold_constant(build_arithmetic(time, Operator::Plus, addend))
            })
        };
        for (months, days) in [(interval.months, 0), (0, interval.days)] {
            if (months, days) != (0, 0) {
                let local_time = add_fields(self.convert_to_local(instant)?, months, days, 0);
                instant = self.convert_value(local_time, TIMESTAMP_TZ)?;
            }
        }
        Ok(add_fields(instant, 0, 0, interval.nanoseconds))
    }

    /// Returns the value of the literals `now`, `today`, `tomorrow` and `yesterday`.
    pub(super) fn resolve_relative_instant(&self, text: &str) -> Result<Option<Typed>> {
        let day_count = match parse_relative_instant(text) {
            Some(RelativeInstant::Now) => return self.call_function("now", Vec::new()).map(Some),
            Some(RelativeInstant::DaysAfterToday(day_count)) => day_count,
            None => return Ok(None),
        };
        let today = self.call_function("current_date", Vec::new())?;
        self.compute_arithmetic(today, Operator::Plus, Typed::from_scalar(day_count)).map(Some)
    }

    /// Rounds a time or a timestamp to `precision` fractional digits of a second.
    pub(super) fn round_seconds(&self, value: Typed, precision: u64) -> Result<Typed> {
        let unit = Typed::from_scalar(10i64.pow(6 - precision.min(6) as u32));
        self.call_builtin("round_time", vec![value, unit])
    }

    /// Gives the untyped `arguments` the type of the others, or else the preferred TIMESTAMPTZ.
    fn resolve_unknown_instants(&self, arguments: &[Typed]) -> Result<Vec<Typed>> {
        let has_type =
            |sql_type: &SqlType| arguments.iter().any(|value| value.sql_type == *sql_type);
        let context = [TIMESTAMP_TZ, TIMESTAMP, SqlType::Scalar(Time)].into_iter().find(has_type);
        let context = context.unwrap_or(TIMESTAMP_TZ);
        arguments.iter().map(|value| self.resolve_unknown(value.clone(), context)).collect()
    }

    /// Binds `(start, end or length) OVERLAPS (start, end or length)`.
    fn test_overlap(&self, mut bounds: Vec<Typed>) -> Result<Typed> {
        for end in [1, 3] {
            if bounds[end].sql_type == INTERVAL {
                bounds[end] = self.compute_arithmetic(
                    bounds[end - 1].clone(),
                    Operator::Plus,
                    bounds[end].clone(),
                )?;
            }
        }
        let (bounds, sql_type) = self.unify_values(bounds, "OVERLAPS")?;
        if !sql_type.to_arrow().is_temporal() {
            return fail_undefined_function("overlaps", &[sql_type; 4]);
        }
        // The start of a period is its lesser bound. Its end is unknown if either bound is NULL.
        let [first, second] = [&bounds[..2], &bounds[2..]];
        let (first_start, second_start) = (
            self.call_datafusion("least", first.to_vec())?,
            self.call_datafusion("least", second.to_vec())?,
        );
        let are_known =
            bounds.iter().map(|bound| bound.clone().is_not_null()).fold(lit(true), Expr::and);
        // The unknown bound of the later period may be its start.
        let false_if_known = when(are_known.clone(), lit(false)).end()?;
        let precedes_end = |start: &Expr, period: &[Expr]| {
            let comparisons = period.iter().map(|bound| start.clone().lt(bound.clone()));
            comparisons.fold(false_if_known.clone(), Expr::or)
        };
        let results =
            vec![precedes_end(&first_start, second), precedes_end(&second_start, first), lit(true)];
        Ok(build_case(
            vec![
                first_start.clone().gt(second_start.clone()),
                first_start.lt(second_start),
                are_known,
            ],
            results,
            BOOLEAN,
        ))
    }

    /// Returns an instant as a local time, and any other `value` as it is.
    fn convert_to_local(&self, value: Typed) -> Result<Typed> {
        if value.sql_type == TIMESTAMP_TZ {
            self.convert_value(value, TIMESTAMP)
        } else {
            Ok(value)
        }
    }

    /// Binds `EXTRACT(field FROM value)` as a call of `name`: `extract` or `date_part`.
    pub(super) fn bind_extraction(
        &self,
        name: &str,
        field: &ast::DateTimeField,
        value: &ast::Expr,
        scope: &Scope,
    ) -> Result<Typed> {
        let field = Typed::from_scalar(field.to_string().trim_matches('\''));
        self.call_function(name, vec![field, self.bind_expression(value, scope)?])
    }

    fn extract_field(&self, name: &str, field: Typed, value: Typed) -> Result<Typed> {
        let field_name = normalize_unit(field.as_text_literal().unwrap_or_default());
        let is_date = value.sql_type == SqlType::Scalar(Date);
        let is_float = name == "date_part";
        let has_date = matches!(value.sql_type, SqlType::Scalar(Date | Timestamp | TimestampTz));
        let local_time = match self.time_zone.get() {
            TimeZone::UTC => value.clone(),
            _ => self.convert_to_local(value.clone())?,
        };
        let extracted = match build_date_part(&field_name, local_time.expression, is_float) {
            _ if !has_date => self.call_builtin("extract", vec![field, value])?,
            Some(call) => Typed::new(call, if is_float { DOUBLE_PRECISION } else { INTEGER }),
            None if value.sql_type == TIMESTAMP_TZ => self.call_builtin(
                &format!("{name}_in_zone"),
                vec![field, value, build_zone_literal(self.time_zone.get())],
            )?,
            None => self.call_builtin(name, vec![field, value])?,
        };
        let scale = match field_name.as_str() {
            "epoch" if is_date => 0,
            "" | "second" | "epoch" => 6,
            "millisecond" => 3,
            _ => 0,
        };
        let numeric_type = SqlType::Numeric {
            precision: 18 + scale as u8,
            scale,
            is_uniform: !field_name.is_empty(),
        };
        self.convert_value(
            extracted,
            if name == "extract" { numeric_type } else { DOUBLE_PRECISION },
        )
    }

    fn truncate_instant(
        &self,
        unit: &Typed,
        value: &Typed,
        zone: TimeZone,
    ) -> Result<Option<Typed>> {
        let (value, zone) = match value.sql_type {
            TIMESTAMP => (value.clone(), TimeZone::UTC),
            SqlType::Scalar(Date | TimestampTz) => {
                (self.convert_value(value.clone(), TIMESTAMP_TZ)?, zone)
            }
            _ => return Ok(None),
        };
        let unit_name = normalize_unit(unit.as_text_literal().unwrap_or_default());
        let truncate =
            |value: Typed| value.map_expression(|time| build_date_trunc(&unit_name, time));
        let is_date_unit = VECTORIZED_DATE_UNITS.contains(&unit_name.as_str());
        let is_vectorized = is_date_unit || VECTORIZED_TIME_UNITS.contains(&unit_name.as_str());
        Ok(Some(match value.sql_type {
            _ if zone == TimeZone::UTC && is_vectorized => truncate(value),
            TIMESTAMP => return Ok(None),
            _ if is_date_unit => {
                let local_time = self.convert_in_zone(value, TIMESTAMP, zone)?;
                self.convert_in_zone(truncate(local_time), TIMESTAMP_TZ, zone)?
            }
            _ => self.call_builtin(
                "truncate_in_zone",
                vec![unit.clone(), value, build_zone_literal(zone)],
            )?,
        }))
    }
}

pub(super) fn build_zone_literal(zone: TimeZone) -> Typed {
    Typed::from_scalar(zone.to_string().as_str())
}

fn parse_zone_literal(zone: &Typed) -> Option<TimeZone> {
    TimeZone::parse_abbreviation_or_name(zone.as_text_literal()?).ok()
}
