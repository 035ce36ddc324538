//! Window functions over the frames that DataFusion lacks: those with an exclusion, and those whose
//! `RANGE` offsets are infinite, or days or months in a time zone.
//!
//! The window of such a call is the whole partition. The arguments of the function are followed by
//! its `FILTER`, a value that is equal among peers, the first sort key, the literal [`Frame`], and
//! the offsets of the start and the end.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, new_empty_array};
use arrow::compute::{SortOptions, filter, partition};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::utils::compare_rows;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    AggregateUDF, PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl,
};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::local_time::add_interval;
use super::window_aggregate::AccumulatorFactory;
use crate::cancellation::run_cancellable_loop;
use crate::{TimeZone, wrap_error};

const FRAME_ARGUMENT_COUNT: usize = 6;

/// The window functions other than aggregates that depend on their frame.
pub(crate) const VALUE_FUNCTIONS: [&str; 3] = ["first_value", "last_value", "nth_value"];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Exclusion {
    NoOthers,
    CurrentRow,
    Group,
    Ties,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Units {
    Rows,
    Range,
    Groups,
}

/// The definition of a frame, apart from its offsets. A NULL offset is unbounded.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Frame {
    pub(crate) units: Units,
    /// For the start and the end: -1 if it precedes the current row, 0 if it is that row, and else 1.
    pub(crate) directions: [i8; 2],
    pub(crate) exclusion: Exclusion,
    pub(crate) is_descending: bool,
    pub(crate) has_nulls_first: bool,
    pub(crate) zone: String,
}

/// Returns the function that computes `aggregate`, or else the one of [`VALUE_FUNCTIONS`] with `name`.
pub(crate) fn build_framed_function(
    name: &str,
    aggregate: Option<Arc<AggregateUDF>>,
) -> Arc<WindowUDF> {
    let signature = Signature::variadic_any(Volatility::Immutable);
    Arc::new(FramedFunction { name: format!("framed_{name}"), aggregate, signature }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct FramedFunction {
    name: String,
    aggregate: Option<Arc<AggregateUDF>>,
    signature: Signature,
}

impl FramedFunction {
    fn find_result_type(&self, fields: &[FieldRef]) -> Result<DataType> {
        let types = fields
            .iter()
            .dropping_back(FRAME_ARGUMENT_COUNT)
            .map(|field| field.data_type().clone())
            .collect_vec();
        self.aggregate
            .as_ref()
            .map_or_else(|| Ok(types[0].clone()), |aggregate| aggregate.return_type(&types))
    }
}

impl WindowUDFImpl for FramedFunction {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn field(&self, arguments: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(arguments.name(), self.find_result_type(arguments.input_fields())?, true)
            .into())
    }

    fn partition_evaluator(
        &self,
        arguments: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        let (expressions, fields) = (arguments.input_exprs(), arguments.input_fields());
        let (result_type, count) =
            (self.find_result_type(fields)?, fields.len() - FRAME_ARGUMENT_COUNT);
        let factory = self.aggregate.clone().map(|function| {
            AccumulatorFactory::new(function, &expressions[..count], &fields[..count], &result_type)
        });
        Ok(Box::new(Evaluator {
            factory,
            result_type,
            selects_last_row: self.name == "framed_last_value",
        }))
    }
}

#[derive(Debug)]
struct Evaluator {
    factory: Option<AccumulatorFactory>,
    result_type: DataType,
    selects_last_row: bool,
}

impl PartitionEvaluator for Evaluator {
    fn evaluate_all(&mut self, arguments: &[ArrayRef], row_count: usize) -> Result<ArrayRef> {
        if row_count == 0 {
            return Ok(new_empty_array(&self.result_type));
        }
        let (values, frame_arguments) = arguments.split_at(arguments.len() - FRAME_ARGUMENT_COUNT);
        let mut cursor = FrameCursor::new(&frame_arguments[1..])?;
        let select_rows = |rows: Range<usize>| {
            let is_selected = frame_arguments[0].as_boolean().slice(rows.start, rows.len());
            values
                .iter()
                .map(|array| filter(&array.slice(rows.start, rows.len()), &is_selected))
                .collect::<Result<Vec<_>, _>>()
        };
        let mut results = Vec::with_capacity(row_count);
        match &self.factory {
            None => {
                run_cancellable_loop(0..row_count, |row| {
                    let mut rows = cursor.find_rows(row)?.into_iter().flatten();
                    let position = values.get(1).map_or(1, |positions| {
                        positions.as_primitive::<arrow::datatypes::Int64Type>().value(row)
                    });
                    let selected = if self.selects_last_row {
                        rows.next_back()
                    } else {
                        rows.nth(position as usize - 1)
                    };
                    results.push(selected.map_or_else(
                        || (&self.result_type).try_into(),
                        |row| ScalarValue::try_from_array(&values[0], row),
                    )?);
                    Ok(())
                })?;
            }
            Some(factory) if cursor.frame.exclusion == Exclusion::NoOthers => {
                // A sliding accumulator without an inverse reads the whole frame for each row.
                let is_sliding = cursor.frame.directions[0] == 0 || !cursor.offsets[0].is_null();
                let mut accumulator = factory.create_accumulator(is_sliding)?;
                let mut previous = 0..0;
                run_cancellable_loop(0..row_count, |row| {
                    let [rows, ..] = cursor.find_rows(row)?;
                    if previous.end < rows.end {
                        accumulator.update_batch(&select_rows(previous.end..rows.end)?)?;
                    }
                    if previous.start < rows.start {
                        accumulator.retract_batch(&select_rows(previous.start..rows.start)?)?;
                    }
                    results.push(if rows.is_empty() {
                        factory.create_accumulator(false)?.evaluate()?
                    } else {
                        accumulator.evaluate()?
                    });
                    previous = rows;
                    Ok(())
                })?;
            }
            Some(factory) => {
                run_cancellable_loop(0..row_count, |row| {
                    let mut accumulator = factory.create_accumulator(false)?;
                    for rows in cursor.find_rows(row)? {
                        accumulator.update_batch(&select_rows(rows)?)?;
                    }
                    results.push(accumulator.evaluate()?);
                    Ok(())
                })?;
            }
        }
        ScalarValue::iter_to_array(results)
    }
}

/// Finds the frames of the rows of one partition, in their order.
struct FrameCursor<'a> {
    frame: Frame,
    zone: TimeZone,
    keys: &'a ArrayRef,
    offsets: [ScalarValue; 2],
    peer_groups: Vec<Range<usize>>,
    /// The start and the end of the previous frame. As in PostgreSQL, neither moves backwards.
    bounds: [usize; 2],
}

impl<'a> FrameCursor<'a> {
    fn new(arguments: &'a [ArrayRef]) -> Result<Self> {
        let frame: Frame = serde_json::from_str(arguments[2].as_string::<i32>().value(0))
            .map_err(|error| internal_datafusion_err!("invalid frame: {error}"))?;
        let [start, end] = [3, 4].map(|index| ScalarValue::try_from_array(&arguments[index], 0));
        Ok(Self {
            zone: TimeZone::parse_name(&frame.zone).map_err(wrap_error)?,
            frame,
            keys: &arguments[1],
            offsets: [start?, end?],
            peer_groups: partition(&arguments[..1])?.ranges(),
            bounds: [0, 0],
        })
    }

    /// Returns the parts of the frame of `row`: before the exclusion, within it and after it.
    fn find_rows(&mut self, row: usize) -> Result<[Range<usize>; 3]> {
        let group = self.peer_groups.partition_point(|peers| peers.end <= row);
        self.bounds = [self.find_bound(row, group, 0)?, self.find_bound(row, group, 1)?];
        let (start, end) = (self.bounds[0], self.bounds[1].max(self.bounds[0]));
        let excluded = match self.frame.exclusion {
            Exclusion::NoOthers => end..end,
            Exclusion::CurrentRow => row..row + 1,
            Exclusion::Group | Exclusion::Ties => self.peer_groups[group].clone(),
        };
        let kept = row..row + usize::from(self.frame.exclusion == Exclusion::Ties);
        Ok([0..excluded.start, kept, excluded.end..usize::MAX]
            .map(|rows| rows.start.clamp(start, end)..rows.end.clamp(start, end)))
    }

    /// Returns the first row of the frame if `side` is 0, and the row after its last if it is 1.
    fn find_bound(&self, row: usize, group: usize, side: usize) -> Result<usize> {
        let (direction, offset, row_count) =
            (self.frame.directions[side], &self.offsets[side], self.keys.len());
        let move_index = |index: usize| match *offset {
            ScalarValue::UInt64(Some(count)) if direction < 0 => {
                (index + side).saturating_sub(count as usize)
            }
            ScalarValue::UInt64(Some(count)) => (index + side).saturating_add(count as usize),
            _ => index + side,
        };
        Ok(match self.frame.units {
            _ if offset.is_null() && direction != 0 => {
                if direction < 0 {
                    0
                } else {
                    row_count
                }
            }
            Units::Rows => move_index(row).min(row_count),
            Units::Range if direction != 0 && self.keys.is_valid(row) => {
                self.find_range_bound(row, side)?
            }
            _ => self.peer_groups.get(move_index(group)).map_or(row_count, |peers| peers.start),
        })
    }

    fn find_range_bound(&self, row: usize, side: usize) -> Result<usize> {
        let read_key = |row| ScalarValue::try_from_array(self.keys, row);
        let is_subtracted = (self.frame.directions[side] < 0) != self.frame.is_descending;
        let offset = if is_subtracted {
            self.offsets[side].arithmetic_negate()?
        } else {
            self.offsets[side].clone()
        };
        let limit = [match (read_key(row)?, offset) {
            (
                ScalarValue::TimestampMicrosecond(Some(instant), zone @ Some(_)),
                ScalarValue::IntervalMonthDayNano(Some(interval)),
            ) => ScalarValue::TimestampMicrosecond(
                Some(add_interval(instant, interval, self.zone).map_err(wrap_error)?),
                zone,
            ),
            // As in PostgreSQL, the sum of opposite infinities bounds no number.
            (ScalarValue::Float64(Some(key)), ScalarValue::Float64(Some(offset)))
                if key.is_infinite() && key == -offset =>
            {
                let is_lower_bound = (side == 0) != self.frame.is_descending;
                (if is_lower_bound { f64::NEG_INFINITY } else { f64::INFINITY }).into()
            }
            (key, offset) => key.add_checked(offset)?.cast_to(self.keys.data_type())?,
        }];
        let options = [SortOptions::new(self.frame.is_descending, self.frame.has_nulls_first)];
        for candidate in self.bounds[side]..self.keys.len() {
            if compare_rows(&[read_key(candidate)?], &limit, &options)?
                >= [Ordering::Equal, Ordering::Greater][side]
            {
                return Ok(candidate);
            }
        }
        Ok(self.keys.len())
    }
}
