//! The DataFusion session that optimizes, decodes and runs every plan.

use std::sync::LazyLock;

use datafusion::common::config::{ConfigOptions, Dialect};
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};

use crate::functions::concatenation::register_concatenations;
use crate::functions::custom_frame::{VALUE_FUNCTIONS, build_framed_function};
use crate::functions::list_scalar_functions;
use crate::functions::result_size::register_checked_functions;
use crate::functions::sorted_list::ARRAY_AGG;
use crate::functions::statistics::register_statistics;
use crate::functions::sum::SUM;
use crate::functions::text_search::register_search_functions;
use crate::functions::window_aggregate::build_window_aggregate;
use crate::optimizer::{list_optimizer_rules, list_physical_rules};

/// Returns a session that knows every function of a bound plan. It has no tables.
pub fn build_session_state() -> SessionState {
    static SESSION_STATE: LazyLock<SessionState> = LazyLock::new(|| {
        create_session_state().expect("the built-in options and functions are valid")
    });
    SESSION_STATE.clone()
}

fn create_session_state() -> datafusion::common::Result<SessionState> {
    let mut options = ConfigOptions::new();
    options.sql_parser.dialect = Dialect::PostgreSQL;
    options.sql_parser.map_string_types_to_utf8view = false;
    options.execution.time_zone = Some("UTC".parse()?);
    let mut state = SessionStateBuilder::new()
        .with_config(options.into())
        .with_default_features()
        .with_optimizer_rules(list_optimizer_rules())
        .with_physical_optimizer_rules(list_physical_rules())
        .build();
    for function in list_scalar_functions() {
        state.register_udf(function)?;
    }
    register_concatenations(&mut state)?;
    register_checked_functions(&mut state)?;
    register_search_functions(&mut state)?;
    register_statistics(&mut state)?;
    state.register_udaf(SUM.clone())?;
    state.register_udaf(ARRAY_AGG.clone())?;
    for function in state.aggregate_functions().clone().into_values() {
        for uses_inverse in [true, false] {
            let aggregate = build_window_aggregate(function.clone(), uses_inverse);
            state
                .register_udwf(build_framed_function(aggregate.name(), Some(aggregate.clone())))?;
            state.register_udaf(aggregate)?;
        }
    }
    for name in VALUE_FUNCTIONS {
        state.register_udwf(build_framed_function(name, None))?;
    }
    Ok(state)
}
