//! Bounds on the distinct values of expressions that map many values to one.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use rumordb_sql::{list_determinants, match_arithmetic, match_rounding};

use super::ColumnEstimate;

const DAY_SECONDS: f64 = 86_400.0;

/// Returns the most values that `expression` yields, if the `column` that it reads bounds them.
pub(super) fn limit_distinct_count(
    expression: &Expr,
    column: &ColumnEstimate,
    schema: &DFSchema,
) -> Option<f64> {
    // A function of a time changes its value only where one of its determinants does.
    let determinants =
        reads_time(expression, schema).then(|| list_determinants(expression, schema)).flatten();
    let step_count = determinants
        .filter(|_| !expression.is_volatile())
        .and_then(|parts| parts.iter().map(|part| limit_result_count(part, column, schema)).sum());
    limit_result_count(expression, column, schema).into_iter().chain(step_count).reduce(f64::min)
}

/// Returns whether `expression` reads a date or time column.
pub(super) fn reads_time(expression: &Expr, schema: &DFSchema) -> bool {
    let columns = expression.column_refs().into_iter();
    columns
        .filter_map(|column| schema.maybe_index_of_column(column))
        .any(|index| schema.field(index).data_type().is_temporal())
}

/// Like [`limit_distinct_count`], from the operations of `expression` alone.
fn limit_result_count(
    expression: &Expr,
    column: &ColumnEstimate,
    schema: &DFSchema,
) -> Option<f64> {
    let count_units =
        |unit_size: f64| column.range.map(|(lowest, highest)| (highest - lowest) / unit_size + 1.0);
    let rounded =
        match_rounding(expression).filter(|rounding| rounding.1 <= 0).map(|rounding| rounding.0);
    if let Some((dividend, operator @ (Operator::Divide | Operator::Modulo), divisor)) =
        match_arithmetic(rounded.unwrap_or(expression))
    {
        let Ok(ScalarValue::Float64(Some(divisor))) =
            divisor.as_literal()?.cast_to(&DataType::Float64)
        else {
            return None;
        };
        let dividend_count = limit_result_count(dividend, column, schema);
        let counts_seconds = rounded.is_some() && reads_time(dividend, schema);
        if !dividend.get_type(schema).ok()?.is_integer() && !counts_seconds {
            return dividend_count;
        }
        return if operator == Operator::Modulo {
            Some(divisor.abs())
        } else {
            let divisor = divisor.abs().max(1.0);
            dividend_count.map(|count| count / divisor + 1.0).or(count_units(divisor))
        };
    }
    match expression {
        Expr::Literal(..) => Some(1.0),
        _ if expression.get_type(schema).ok()? == DataType::Date32 => count_units(DAY_SECONDS),
        Expr::Column(_) => None,
        Expr::Case(_) => count_constant_results(expression),
        _ if expression.get_type(schema).ok()? == DataType::Boolean => Some(2.0),
        Expr::ScalarFunction(call) if call.name() == "zone_period" => {
            count_units(182.0 * DAY_SECONDS)
        }
        Expr::ScalarFunction(call) if call.name().starts_with("date_bin") => {
            let ScalarValue::IntervalMonthDayNano(Some(stride)) = call.args[0].as_literal()? else {
                return None;
            };
            count_units(f64::from(stride.days) * DAY_SECONDS + stride.nanoseconds as f64 / 1e9)
                .filter(|&count| count >= 1.0)
        }
        Expr::ScalarFunction(call) if call.name() == "date_trunc" => {
            count_units(find_time_unit(call)?.0)
        }
        Expr::ScalarFunction(call) if call.name().starts_with("date_part") => {
            let (unit_seconds, values_per_cycle) = find_time_unit(call)?;
            Some(count_units(unit_seconds).unwrap_or(f64::INFINITY).min(values_per_cycle))
        }
        _ if expression.is_volatile_node() => None,
        _ => {
            let mut counts = Vec::new();
            let limit_operand = |operand| {
                counts.push(limit_result_count(operand, column, schema));
                Ok(TreeNodeRecursion::Continue)
            };
            expression.apply_children(limit_operand).ok()?;
            counts.into_iter().product()
        }
    }
}

/// Returns the mean size of the text `expression` over `columns`, if no function shortens it.
#[recursive::recursive]
pub(super) fn estimate_text_bytes(
    expression: &Expr,
    columns: &[ColumnEstimate],
    schema: &DFSchema,
) -> f64 {
    if let Expr::Column(column) = expression {
        return schema
            .maybe_index_of_column(column)
            .map_or(0.0, |index| columns[index].value_bytes);
    } else if let Some(text) = expression.as_literal().and_then(|value| value.try_as_str()?) {
        return text.len() as f64;
    }
    let mut operand_sizes = Vec::new();
    let add_operand = |operand| {
        operand_sizes.push(estimate_text_bytes(operand, columns, schema));
        Ok(TreeNodeRecursion::Continue)
    };
    expression.apply_children(add_operand).ok();
    let total_size = operand_sizes.iter().sum::<f64>();
    match expression {
        Expr::Case(_) => operand_sizes.into_iter().fold(0.0, f64::max),
        Expr::ScalarFunction(call) => {
            match (call.name(), call.args.get(1).and_then(Expr::as_literal)) {
                ("repeat", Some(&ScalarValue::Int64(Some(count)))) => total_size * count as f64,
                ("lpad" | "rpad", Some(&ScalarValue::Int64(Some(length)))) => length as f64,
                ("md5", _) => 32.0,
                _ => total_size,
            }
        }
        _ => total_size,
    }
}

/// Returns the typical number of values of `expression`, if it divides its operands into ranges.
pub(super) fn count_ranges(expression: &Expr) -> Option<f64> {
    match expression {
        Expr::Alias(alias) => count_ranges(&alias.expr),
        Expr::Case(_) => count_constant_results(expression),
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("range_index", _) => Some(1000.0),
            // Amounts span about a dozen factors of two.
            (
                "logarithmic_bucket",
                [_, Expr::Literal(ScalarValue::Int32(Some(precision)), _), ..],
            ) => Some(12.0 * 2_f64.powi(*precision)),
            _ => None,
        },
        _ => None,
    }
}

/// Returns the number of results of nested `CASE` expressions, if all are literals.
fn count_constant_results(expression: &Expr) -> Option<f64> {
    let Expr::Case(case) = expression else { return expression.as_literal().map(|_| 1.0) };
    let results = case.when_then_expr.iter().map(|branch| count_constant_results(&branch.1));
    results.chain([case.else_expr.as_deref().map_or(Some(1.0), count_constant_results)]).sum()
}

/// Returns the seconds in the unit that `call` names, and its number of values in the next unit.
fn find_time_unit(call: &ScalarFunction) -> Option<(f64, f64)> {
    Some(match find_text_argument(call)?.to_ascii_lowercase().as_str() {
        "minute" => (60.0, 60.0),
        "hour" => (3600.0, 24.0),
        "day" => (DAY_SECONDS, 31.0),
        "dow" | "isodow" => (DAY_SECONDS, 7.0),
        "week" => (7.0 * DAY_SECONDS, 53.0),
        "month" => (30.0 * DAY_SECONDS, 12.0),
        "quarter" => (91.0 * DAY_SECONDS, 4.0),
        "year" => (365.0 * DAY_SECONDS, f64::INFINITY),
        _ => return None,
    })
}

fn find_text_argument(call: &ScalarFunction) -> Option<&str> {
    call.args.iter().find_map(|argument| argument.as_literal()?.try_as_str()?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::catalog::TableProvider;
    use datafusion::common::TableReference;
    use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
    use datafusion::sql::sqlparser::parser::Parser;
    use rumordb_sql::{TableResolver, build_session_state, plan_query};
    use rumordb_types::SqlResult;

    use super::*;

    struct NoTables;

    impl TableResolver for NoTables {
        fn resolve_table(&self, name: &TableReference) -> SqlResult<Arc<dyn TableProvider>> {
            unreachable!("the queries do not read {name}")
        }
    }

    #[test]
    fn weeks_of_one_year_are_estimated_as_few_however_they_are_written() {
        let column = ColumnEstimate {
            range: Some((0.0, 364.0 * DAY_SECONDS)),
            ..ColumnEstimate::unknown(3e7, &DataType::Int64)
        };
        for week in [
            "to_char(t::timestamptz AT TIME ZONE 'Europe/Helsinki', 'IYYY-IW')",
            "extract(isoyear FROM t) * 100 + extract(week FROM t)",
            "date_bin('7 days', t, '2026-01-05')",
            "(t::date - DATE '2026-01-05') / 7",
            "to_timestamp(floor(extract(epoch FROM t) / 604800) * 604800)",
        ] {
            let sql = format!("SELECT {week} FROM (VALUES (localtimestamp)) v(t)");
            let statement = Parser::parse_sql(&PostgreSqlDialect {}, &sql).unwrap().remove(0);
            let plan = plan_query(&build_session_state(), statement, &NoTables).unwrap().plan;
            let count =
                limit_distinct_count(&plan.expressions()[0], &column, plan.inputs()[0].schema());
            assert!(count.is_some_and(|count| (52.0..400.0).contains(&count)), "{week}: {count:?}");
        }
    }
}
