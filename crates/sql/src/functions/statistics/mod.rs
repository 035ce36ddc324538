//! The statistical aggregates: variances, standard deviations, covariances and regressions.
//!
//! Each keeps the *moments* of a group: its count, sums and sums of squares. The moments of two
//! sets of rows merge, so the aggregates run in partial and final phases on different nodes.

mod accumulator;
pub(super) mod exact;
mod float;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::Result;
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDFImpl, GroupsAccumulator, Signature, Volatility,
};

use self::accumulator::{DistinctValues, GroupedMoments, SingleGroup};
use self::exact::ExactMoments;
use self::float::{PairMoments, ValueMoments};
use crate::sql_type::ROUNDED_NUMERIC;

/// The aggregates of one NUMERIC or floating-point argument.
pub(crate) const VARIANCE_NAMES: [&str; 6] =
    ["variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop"];
/// The aggregates of the floating-point arguments `(y, x)`.
pub(crate) const REGRESSION_NAMES: [&str; 11] = [
    "corr",
    "covar_pop",
    "covar_samp",
    "regr_avgx",
    "regr_avgy",
    "regr_intercept",
    "regr_r2",
    "regr_slope",
    "regr_sxx",
    "regr_sxy",
    "regr_syy",
];

/// Replaces DataFusion's functions of the same names, and removes their aliases.
pub(crate) fn register_statistics(state: &mut SessionState) -> Result<()> {
    for name in VARIANCE_NAMES.into_iter().chain(REGRESSION_NAMES) {
        state.deregister_udaf(name)?;
    }
    for name in VARIANCE_NAMES.into_iter().chain(REGRESSION_NAMES) {
        let signature = Signature::variadic_any(Volatility::Immutable);
        state.register_udaf(Arc::new(Statistic { name, signature }.into()))?;
    }
    Ok(())
}

/// Returns the divisor of the statistic `name` over `count` rows: their degrees of freedom.
fn find_divisor(name: &str, count: u64) -> Option<u64> {
    count.checked_sub((!name.ends_with("_pop")).into()).filter(|&divisor| divisor > 0)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Statistic {
    name: &'static str,
    signature: Signature,
}

impl AggregateUDFImpl for Statistic {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(if argument_types[0].is_decimal() { ROUNDED_NUMERIC } else { DataType::Float64 })
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let state_type = match arguments.is_distinct {
            true => DataType::new_list(arguments.input_fields[0].data_type().clone(), true),
            false => DataType::Binary,
        };
        Ok(vec![Field::new(format_state_name(arguments.name, "moments"), state_type, true).into()])
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let (name, value_type) = (self.name, arguments.expr_fields[0].data_type());
        Ok(match (arguments.exprs.len(), value_type.is_decimal(), arguments.is_distinct) {
            (2, ..) => Box::new(SingleGroup::<PairMoments>::new(name, value_type)),
            (_, true, true) => Box::new(DistinctValues::<ExactMoments>::new(name, value_type)),
            (_, true, false) => Box::new(SingleGroup::<ExactMoments>::new(name, value_type)),
            (_, false, true) => Box::new(DistinctValues::<ValueMoments>::new(name, value_type)),
            (_, false, false) => Box::new(SingleGroup::<ValueMoments>::new(name, value_type)),
        })
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        !arguments.is_distinct
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        let (name, value_type) = (self.name, arguments.expr_fields[0].data_type());
        Ok(match (arguments.exprs.len(), value_type.is_decimal()) {
            (2, _) => Box::new(GroupedMoments::<PairMoments>::new(name, value_type)),
            (_, true) => Box::new(GroupedMoments::<ExactMoments>::new(name, value_type)),
            (_, false) => Box::new(GroupedMoments::<ValueMoments>::new(name, value_type)),
        })
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}
