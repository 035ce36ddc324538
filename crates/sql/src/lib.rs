//! PostgreSQL's semantics on DataFusion: a binder with PostgreSQL's name resolution and typing
//! rules, exact and checked arithmetic, casts, text forms of values and SQLSTATEs.

mod array_validation;
mod binder;
mod cancellation;
mod cast;
mod dependencies;
mod equal_literals;
mod error;
mod fallibility;
mod functions;
mod identifier;
mod infinity;
mod instant_literals;
mod monotonicity;
mod optimizer;
mod parameters;
mod pg_type;
mod planning;
mod resolved_names;
mod session;
mod shared_plans;
mod signed_zero;
mod sql_type;
mod stored_literals;
mod text;
mod tie_breaking;
mod time_zone;
mod tokens;
mod volatility;
mod window_order;

pub use array_validation::find_invalid_value;
pub use binder::aggregate_call::is_aggregate_name;
pub use binder::long_array::MAX_EXPANDED_ARRAY_LENGTH;
pub use binder::naming::{
    derive_column_name, is_default_collation, is_keyword_function, normalize_identifier,
};
pub use binder::repeated_query::mark_as_repeated;
pub use binder::set_function::is_set_function_name;
pub use binder::sql_function::{FunctionBody, FunctionParameter, SqlFunction};
pub use binder::{set_query_time, set_query_zone};
pub use cancellation::{check_cancellation, check_planning_limits, run_cancellable};
pub use cast::{assign_array, assign_array_in_zone, cast_array, check_assignment, match_utc_cast};
pub use dependencies::remove_unused_columns;
pub use error::{convert_error, defer_data_error, wrap_error};
pub use fallibility::can_fail;
pub use functions::arithmetic::{build_arithmetic, match_arithmetic};
pub use functions::json::{list_json_elements, list_json_fields, unquote_json};
pub use functions::numeric::{match_rounding, match_square};
pub use functions::ordered_set::{OrderedSetCall, remove_float_cast};
pub use functions::ranges::{
    build_key_sample, build_logarithmic_bucket, build_range_bounds, build_range_index,
};
pub use functions::result_size::{
    MAX_UNRESERVED_SIZE, ParsingGrowth, PendingAllocation, RowSlice, check_allocation,
    check_parsing_allocation, compute_in_slices, set_free_size_source, split_by_size,
};
pub use functions::sum::build_sum;
pub use functions::truncation::build_date_trunc;
pub use identifier::{list_keywords, quote_identifier};
pub use infinity::{INFINITE_DATE, INFINITE_TIMESTAMP};
pub use instant_literals::{add_offsets_to_literals, refuse_relative_literals};
pub use monotonicity::list_determinants;
pub use optimizer::{
    BARRIER_MARKER, FENCE_MARKER, PushDownColumnSelection, has_volatile_expression,
    hide_unique_keys, is_barrier, is_fence, remove_presorted_keys,
};
pub use parameters::{Parameter, build_array_cast, build_bpchar_array_cast};
pub use pg_type::{
    ARRAY_FUNCTION_PREFIX, IO_FUNCTION_SUFFIXES, JSONB_OID, PG_TYPES, PgType, REGPROC_OID,
    list_io_functions, resolve_type_oid,
};
pub use planning::{
    PlannedQuery, ResultColumn, TableResolver, check_result_width, infer_parameter_types,
    plan_query,
};
pub use resolved_names::{RESOLVED_SCHEMA_PREFIX, is_resolved, mark_as_resolved};
pub use session::build_session_state;
pub use shared_plans::{
    count_work_table_scans, find_root_aggregate, is_nondeterministic, stabilize_shared_plans,
};
pub use signed_zero::may_distinguish_zeros;
pub use sql_type::{convert_declared_type, convert_sql_type, find_column_type};
pub use stored_literals::mark_stored_addends;
pub use text::array::build_array_value;
pub use text::array::{parse_elements, quote_element};
pub use text::column::TextColumn;
pub use text::copy_escapes::{TEXT_ESCAPES, read_escape};
pub use text::interval::is_interval_exact;
pub use text::{format_value, normalize_numeric, parse_text, parse_text_in_zone};
pub use tie_breaking::break_ties;
pub use time_zone::TimeZone;
pub use tokens::{
    DISTINCT_GROUPING, FRAME_EXCLUSIONS, JOIN_ALIAS, disambiguate_tokens, find_unsupported_syntax,
    remove_whitespace,
};

/// The hidden column of a table of `pg_catalog` that holds the OID of that table.
pub const TABLE_OID_COLUMN: &str = "tableoid";
