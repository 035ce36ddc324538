//! The frame of a window, and the sort key that a `RANGE` offset is added to.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::{
    self, Expr, ExprSchemable, WindowFrame, WindowFrameBound, WindowFunctionDefinition, lit,
};
use datafusion::sql::sqlparser::ast::{self, WindowFrameBound as Bound, WindowFrameUnits};
use itertools::Itertools;
use rumordb_types::ColumnType::*;
use rumordb_types::SqlState;
use rumordb_types::schema::MAX_NUMERIC_PRECISION;

use super::comparison::build_comparison_key;
use super::literal::evaluate_constant;
use super::scope::Scope;
use super::typed::{BIGINT, DOUBLE_PRECISION, INTERVAL, SqlType, TIMESTAMP, Typed};
use super::window::WINDOWING_ERROR;
use super::{Binder, build_unsupported_error, fail};
use crate::TimeZone;
use crate::functions::custom_frame::{Exclusion, Frame, Units, VALUE_FUNCTIONS};
use crate::functions::internal::InternalFunction;
use crate::text::datetime::MICROSECONDS_PER_DAY;

impl Binder<'_> {
    /// Converts the sort key in `keys` to the type of a `RANGE` offset.
    pub(super) fn bind_frame(
        &self,
        frame: &ast::WindowFrame,
        keys: &mut [Typed],
        scope: &Scope,
    ) -> Result<WindowFrame> {
        let bounds = [&frame.start_bound, frame.end_bound.as_ref().unwrap_or(&Bound::CurrentRow)];
        let [(start_rank, start_offset), (end_rank, end_offset)] =
            bounds.map(|bound| match bound {
                Bound::Preceding(offset) => (u8::from(offset.is_some()), offset.as_deref()),
                Bound::CurrentRow => (2, None),
                Bound::Following(offset) => (3 + u8::from(offset.is_none()), offset.as_deref()),
            });
        if start_rank.max(1) > end_rank.min(3) {
            let message = format!("a frame cannot start at {} and end at {}", bounds[0], bounds[1]);
            return fail(WINDOWING_ERROR, message);
        }
        let offsets = self.bind_expressions(start_offset.into_iter().chain(end_offset), scope)?;
        let offsets = match (frame.units, keys) {
            (WindowFrameUnits::Range, [key]) if !offsets.is_empty() => {
                let may_exclude_peers =
                    matches!(bounds, [Bound::Following(_), _] | [_, Bound::Preceding(_)]);
                self.align_range(key, offsets, may_exclude_peers)?
            }
            (WindowFrameUnits::Range, _) if !offsets.is_empty() => {
                return fail(
                    WINDOWING_ERROR,
                    "RANGE with an offset requires exactly one ORDER BY column",
                );
            }
            // Without sort keys all rows are peers, so the frame is the whole partition.
            (WindowFrameUnits::Range, []) => return Ok(WindowFrame::new(None)),
            _ => self.convert_values(offsets, BIGINT)?,
        };
        let offsets = offsets.into_iter().map(|offset| self.evaluate_offset(offset, frame.units));
        let mut offsets = offsets.collect::<Result<Vec<_>>>()?.into_iter();
        let mut take_offset = |offset: &Option<_>| {
            offset.as_ref().and_then(|_| offsets.next()).unwrap_or(ScalarValue::UInt64(None))
        };
        let [start, end] = bounds.map(|bound| match bound {
            Bound::Preceding(offset) => WindowFrameBound::Preceding(take_offset(offset)),
            Bound::CurrentRow => WindowFrameBound::CurrentRow,
            Bound::Following(offset) => WindowFrameBound::Following(take_offset(offset)),
        });
        Ok(WindowFrame::new_bounds(frame.units.into(), start, end))
    }

    /// Replaces the calls in `value` whose frame DataFusion cannot compute. See [`crate::functions::custom_frame`].
    pub(super) fn apply_custom_frames(
        &self,
        mut value: Typed,
        exclusion: Exclusion,
        scope: &Scope,
    ) -> Result<Typed> {
        let schema = scope.schema.cloned().unwrap_or_else(|| DFSchema::empty().into());
        let rewrite_call = |part| match part {
            Expr::WindowFunction(call)
                if exclusion != Exclusion::NoOthers
                    || has_inverted_offsets(&call.params.window_frame)
                    || has_infinite_offset(&call.params.window_frame)
                    || self.has_zoned_frame(&call.params, &schema) =>
            {
                build_framed_call(*call, exclusion, self.time_zone.get(), self.state)
                    .map(|call| Transformed::yes(call.into()))
            }
            _ => Ok(Transformed::no(part)),
        };
        for expression in
            [&mut value.expression].into_iter().chain(value.display_scale.as_deref_mut())
        {
            *expression = std::mem::take(expression).transform_up(rewrite_call)?.data;
        }
        Ok(value)
    }

    /// Returns whether the frame of `window` adds days or months in a time zone other than UTC.
    fn has_zoned_frame(&self, window: &WindowFunctionParams, schema: &DFSchema) -> bool {
        let has_days = |(_, offset): &(i8, ScalarValue)| matches!(offset, ScalarValue::IntervalMonthDayNano(Some(offset)) if offset.months != 0 || offset.days != 0);
        self.time_zone.get() != TimeZone::UTC
            && split_bounds(&window.window_frame).iter().any(has_days)
            && window.order_by[0]
                .expr
                .get_type(schema)
                .is_ok_and(|key_type| key_type == TimestampTz.to_arrow())
    }

    /// Converts `key` and `offsets` to types whose sum cannot overflow. On overflow, DataFusion
    /// extends the frame over the NULL keys. With `may_exclude_peers`, both bounds are on one side of the current key.
    fn align_range(
        &self,
        key: &mut Typed,
        offsets: Vec<Typed>,
        may_exclude_peers: bool,
    ) -> Result<Vec<Expr>> {
        if key.sql_type.to_arrow().is_temporal() {
            return self.align_temporal_range(key, offsets, may_exclude_peers);
        }
        if !key.sql_type.to_arrow().is_numeric() {
            return build_unsupported_error(format_args!(
                "RANGE with an offset for the type {}",
                key.sql_type
            ));
        }
        let values = offsets.iter().cloned().chain([key.clone()]).collect();
        let target = match self.unify_values(values, "RANGE")?.1.to_arrow() {
            DataType::Int16 | DataType::Int32 => BIGINT,
            DataType::Int64 => SqlType::Scalar(Numeric { precision: 20, scale: 0 }),
            DataType::Decimal128(_, scale) => {
                SqlType::from_arrow(&DataType::Decimal128(MAX_NUMERIC_PRECISION, scale))
            }
            DataType::Float32 | DataType::Float64 => DOUBLE_PRECISION,
            _ => SqlType::RoundedNumeric,
        };
        *key = self.convert_value(key.clone(), target)?;
        self.convert_values(offsets, target)
    }

    fn align_temporal_range(
        &self,
        key: &mut Typed,
        offsets: Vec<Typed>,
        may_exclude_peers: bool,
    ) -> Result<Vec<Expr>> {
        if offsets.iter().any(|offset| !matches!(offset.sql_type, INTERVAL | SqlType::Unknown)) {
            return build_unsupported_error(format_args!(
                "RANGE over the type {} with an offset that is not an interval",
                key.sql_type
            ));
        }
        let mut offsets = self.convert_values(offsets, INTERVAL)?;
        let key_function = if may_exclude_peers { "finite_range_key" } else { "range_key" };
        match key.sql_type.to_column_type() {
            Date | Timestamp => {
                *key = self
                    .call_builtin(key_function, vec![self.convert_value(key.clone(), TIMESTAMP)?])?
            }
            TimestampTz => *key = self.call_builtin(key_function, vec![key.clone()])?,
            Time => {
                *key = self.cast_value(key.clone(), Interval)?;
                // As in `time + interval`, the days and months of an offset have no effect.
                for offset in &mut offsets {
                    if let Some(ScalarValue::IntervalMonthDayNano(Some(value))) =
                        evaluate_constant(offset)
                    {
                        *offset = lit(ScalarValue::new_interval_mdn(0, 0, value.nanoseconds));
                    }
                }
            }
            _ => {}
        }
        // An interval is sorted by its length.
        let build_offset = |offset| build_comparison_key(Typed::new(offset, key.sql_type));
        offsets.into_iter().map(build_offset).try_collect()
    }

    fn evaluate_offset(&self, offset: Expr, units: WindowFrameUnits) -> Result<ScalarValue> {
        let Some(mut offset) = evaluate_constant(&offset) else {
            return build_unsupported_error("a frame offset that is not constant");
        };
        let zero = ScalarValue::new_zero(&offset.data_type())?;
        // A parameter is NULL while the statement is described.
        if offset.is_null() && self.resolver.is_describing() {
            offset = zero;
        } else if offset.is_null() {
            return fail(SqlState(*b"22004"), "frame offset must not be null");
        } else if offset < zero
            || matches!(offset, ScalarValue::Float64(Some(value)) if value.is_nan())
        {
            return fail(SqlState(*b"22013"), "frame offset must not be negative or NaN");
        }
        if units == WindowFrameUnits::Range {
            Ok(offset)
        } else {
            offset.cast_to(&DataType::UInt64)
        }
    }
}

/// Returns an equivalent of `call` that computes its frame itself, in `zone` and with `exclusion`.
pub(crate) fn build_framed_call(
    mut call: WindowFunction,
    exclusion: Exclusion,
    zone: TimeZone,
    state: &SessionState,
) -> Result<WindowFunction> {
    if matches!(&call.fun, WindowFunctionDefinition::WindowUDF(function) if !VALUE_FUNCTIONS.contains(&function.name()))
    {
        // These functions ignore their frame, but DataFusion rejects an inverted one.
        if has_inverted_offsets(&call.params.window_frame) {
            call.params.window_frame = WindowFrame::new(Some(true));
        }
        return Ok(call);
    }
    let WindowFunctionParams { args, order_by, window_frame, filter, .. } = &mut call.params;
    let first_key = order_by.first().cloned().unwrap_or_else(|| lit(true).sort(true, false));
    let [start, end] = split_bounds(window_frame);
    let frame = Frame {
        units: match window_frame.units {
            logical_expr::WindowFrameUnits::Rows => Units::Rows,
            logical_expr::WindowFrameUnits::Range => Units::Range,
            logical_expr::WindowFrameUnits::Groups => Units::Groups,
        },
        directions: [start.0, end.0],
        exclusion,
        is_descending: !first_key.asc,
        has_nulls_first: first_key.nulls_first,
        zone: zone.to_string(),
    };
    let keys = [&first_key].into_iter().chain(order_by.iter().skip(1)).map(|key| key.expr.clone());
    let peer_key = InternalFunction::EncodeRow.build_call(keys.collect(), &DataType::Binary)?;
    let (filter, frame) =
        (filter.take().map_or(lit(true), |filter| *filter), serde_json::json!(frame).to_string());
    args.extend([filter, peer_key, first_key.expr, lit(frame), lit(start.1), lit(end.1)]);
    *window_frame = WindowFrame::new(None);
    call.fun = state.udwf(&format!("framed_{}", call.fun.name()))?.into();
    Ok(call)
}

fn has_infinite_offset(frame: &WindowFrame) -> bool {
    split_bounds(frame).iter().any(|(_, offset)| *offset == f64::INFINITY.into())
}

/// Returns whether `frame` can end before it starts, as `BETWEEN 3 FOLLOWING AND 1 FOLLOWING` does.
fn has_inverted_offsets(frame: &WindowFrame) -> bool {
    match split_bounds(frame) {
        [(_, start), (_, end)] if start.is_null() || end.is_null() => false,
        [(-1, start), (-1, end)] => may_be_shorter(&start, &end),
        [(1, start), (1, end)] => may_be_shorter(&end, &start),
        _ => false,
    }
}

/// Returns whether `offset` is below `other` for some sort key, or in DataFusion's order of their fields.
fn may_be_shorter(offset: &ScalarValue, other: &ScalarValue) -> bool {
    use ScalarValue::IntervalMonthDayNano;
    let (IntervalMonthDayNano(Some(left)), IntervalMonthDayNano(Some(right))) = (offset, other)
    else {
        return offset < other;
    };
    // Otherwise `left` has at least as many months, and each has at least 28 days.
    let day_count = (i128::from(left.months) - i128::from(right.months)) * 28
        + i128::from(left.days)
        - i128::from(right.days);
    let nanoseconds = i128::from(left.nanoseconds) - i128::from(right.nanoseconds);
    offset < other || day_count * i128::from(MICROSECONDS_PER_DAY) * 1000 + nanoseconds < 0
}

/// Returns the direction and the offset of the start and of the end of `frame`.
fn split_bounds(frame: &WindowFrame) -> [(i8, ScalarValue); 2] {
    [&frame.start_bound, &frame.end_bound].map(|bound| match bound {
        WindowFrameBound::Preceding(offset) => (-1, offset.clone()),
        WindowFrameBound::CurrentRow => (0, ScalarValue::UInt64(None)),
        WindowFrameBound::Following(offset) => (1, offset.clone()),
    })
}
