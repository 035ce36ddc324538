//! `lag`, `lead` and moving frames over the ranges of [`super::global_window`].
//!
//! Their value within a range is right, except near its edges. The rows near all edges, with the
//! rows that they read, form one further window partition in which the functions run again. Each
//! row passes through both windows once, so the two agree on the order of peers.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, IntervalMonthDayNano};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::functions_window::rank::dense_rank_udwf;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, LogicalPlanBuilder, Operator, WindowFrame, WindowFrameBound, WindowFrameUnits, cast,
    ident, lit, when,
};
use itertools::Itertools;
use rumordb_sql::build_arithmetic;

use super::RewriteContext;
use super::global_window::{UNDIVIDED_RANGE, add_output, add_window};
use crate::estimate::ColumnEstimate;

/// The index of the partition of the edges. No range has it.
const EDGE_PARTITION: i32 = -2;
/// A range spans at least this many frames, so that most of its rows are not near an edge.
const MIN_FRAMES_PER_RANGE: usize = 16;

/// The calls of one window that read rows within a constant distance.
#[derive(Default)]
pub(super) struct NeighborCalls(Vec<NeighborCall>);

struct NeighborCall {
    call: WindowFunction,
    units: WindowFrameUnits,
    /// The greatest distance, in `units`, between a row and a row that it reads.
    distance: ScalarValue,
    /// The column of the result.
    name: String,
}

impl NeighborCalls {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the column of the result of `call`, unless its frame is unbounded.
    pub fn add_call(&mut self, call: &WindowFunction, context: &RewriteContext) -> Option<Expr> {
        let (units, distance) = find_distance(call)?;
        let name = context.generate_name("neighbor");
        self.0.push(NeighborCall { call: call.clone(), units, distance, name: name.clone() });
        Some(ident(name))
    }

    /// Returns the most ranges of `row_count` rows that are each wide enough for the frames. `key` is
    /// the first sort key.
    pub fn limit_range_count(&self, key: &ColumnEstimate, row_count: f64) -> usize {
        let count_frames = |NeighborCall { units, distance, .. }: &NeighborCall| {
            let span = match units {
                WindowFrameUnits::Rows => row_count,
                WindowFrameUnits::Groups => key.distinct_count,
                WindowFrameUnits::Range => key.range.map(|(lowest, highest)| highest - lowest)?,
            };
            match (distance, distance.cast_to(&DataType::Float64)) {
                (ScalarValue::IntervalMonthDayNano(Some(interval)), _) => {
                    Some(span * 1e9 / interval.nanoseconds as f64)
                }
                (_, Ok(ScalarValue::Float64(Some(distance)))) => Some(span / distance),
                _ => None,
            }
        };
        let frame_count = self.0.iter().filter_map(count_frames).fold(f64::MAX, f64::min);
        (frame_count as usize / MIN_FRAMES_PER_RANGE).max(1)
    }

    /// Computes `range_calls` and these calls. `range` is the column of `input` that has the range.
    pub fn add_windows(
        &self,
        input: LogicalPlanBuilder,
        range: &Expr,
        mut range_calls: Vec<Expr>,
        context: &RewriteContext,
    ) -> Result<LogicalPlanBuilder> {
        let add_call = |calls: &mut Vec<Expr>, mut call: WindowFunction, partition: &Expr| {
            let keys = self.0[0].call.params.partition_by.iter();
            call.params.partition_by = keys.chain([partition]).cloned().collect();
            add_output(calls, call.into(), context)
        };
        let (mut extreme_calls, mut edge_calls, mut results) = (Vec::new(), Vec::new(), Vec::new());
        let (partition_name, mut is_edge_row) = (context.generate_name("range"), lit(false));
        for NeighborCall { call, units, distance, name } in &self.0 {
            let mut add_rank = |function| {
                let mut rank = WindowFunction::new(function, Vec::new());
                (rank.params.order_by, rank.params.window_frame) =
                    (call.params.order_by.clone(), WindowFrame::new(Some(true)));
                cast(add_call(&mut range_calls, rank, range), DataType::Int64)
            };
            let number = add_rank(row_number_udwf());
            let position = match units {
                WindowFrameUnits::Rows => number.clone(),
                WindowFrameUnits::Groups => add_rank(dense_rank_udwf()),
                WindowFrameUnits::Range => widen_key(&call.params.order_by[0].expr, distance),
            };
            let [low, high] = ["sliding_min", "sliding_max"].map(|name| {
                let extreme = WindowFunction::new(
                    context.environment.session.udaf(name)?,
                    vec![position.clone()],
                );
                Result::<_>::Ok(add_call(&mut extreme_calls, extreme, range))
            });
            let (low, high) = (low?, high?);
            let test_proximity = |multiple| {
                let add_distance = |start: &Expr| {
                    (0..multiple).fold(start.clone(), |sum, _| {
                        build_arithmetic(sum, Operator::Plus, lit(distance.clone()))
                    })
                };
                position.clone().lt(add_distance(&low)).or(high.clone().lt(add_distance(&position)))
            };
            is_edge_row = is_edge_row.or(test_proximity(2));
            let mut edge_call = call.clone();
            if *units == WindowFrameUnits::Rows {
                edge_call.params.order_by =
                    vec![range.clone().sort(true, false), number.sort(true, false)];
                if call.params.window_frame.units != WindowFrameUnits::Rows {
                    edge_call.params.window_frame = WindowFrame::new(Some(true));
                }
            }
            let edge_value = add_call(&mut edge_calls, edge_call, &ident(&partition_name));
            results.push(
                when(test_proximity(1), edge_value)
                    .otherwise(add_call(&mut range_calls, call.clone(), range))?
                    .alias(name),
            );
        }
        let input = add_window(input, range_calls)?.window(extreme_calls)?;
        let columns = input.schema().columns().into_iter().map(Expr::Column).collect_vec();
        let is_edge_row = is_edge_row.and(range.clone().not_eq(lit(UNDIVIDED_RANGE)));
        let partition = when(is_edge_row, lit(EDGE_PARTITION)).otherwise(range.clone())?;
        let input =
            input.project(columns.iter().cloned().chain([partition.alias(partition_name)]))?;
        add_window(input, edge_calls)?.project(columns.into_iter().chain(results))
    }
}

/// Converts `key`, which has the type of a numeric `distance`, to the type of their sum.
fn widen_key(key: &Expr, distance: &ScalarValue) -> Expr {
    match distance.data_type() {
        DataType::Decimal128(_, scale) => {
            cast(key.clone(), DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale))
        }
        _ => key.clone(),
    }
}

/// Returns an upper bound of the distance between a row and the rows that `call` reads for it.
fn find_distance(call: &WindowFunction) -> Option<(WindowFrameUnits, ScalarValue)> {
    let WindowFrame { units, start_bound, end_bound, .. } = &call.params.window_frame;
    let convert_count = |count: u64| Some(i64::from(u32::try_from(count).ok()?).into());
    if matches!(call.fun.name(), "lag" | "lead") {
        let count = match call.params.args.get(1) {
            None => 1,
            Some(Expr::Literal(ScalarValue::Int64(Some(offset)), _)) => offset.unsigned_abs(),
            Some(_) => return None,
        };
        return Some((WindowFrameUnits::Rows, convert_count(count)?));
    }
    let mut distances = Vec::new();
    for bound in [start_bound, end_bound] {
        let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound
        else {
            continue;
        };
        distances.push(match *offset {
            ScalarValue::UInt64(count) => convert_count(count?)?,
            ScalarValue::Int64(Some(_)) | ScalarValue::Decimal128(Some(_), ..) => offset.clone(),
            ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano {
                months,
                days,
                nanoseconds,
            })) => {
                let day_count = 31 * i64::from(months).abs() + i64::from(days).abs();
                ScalarValue::new_interval_mdn(
                    0,
                    0,
                    day_count
                        .checked_mul(86_400_000_000_000)?
                        .checked_add(nanoseconds.checked_abs()?)?,
                )
            }
            _ => return None,
        });
    }
    Some((
        *units,
        distances.into_iter().reduce(|left, right| if left < right { right } else { left })?,
    ))
}
