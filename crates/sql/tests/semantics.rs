//! Results and SQLSTATEs of single-process queries. The expected values are PostgreSQL 15's.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array};
use datafusion::catalog::TableProvider;
use datafusion::common::TableReference;
use datafusion::physical_plan::collect;
use datafusion::sql::sqlparser::ast::{Statement, visit_expressions_mut};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use rumordb_sql::*;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState};

struct NoTables;

impl TableResolver for NoTables {
    fn resolve_table(&self, name: &TableReference) -> SqlResult<Arc<dyn TableProvider>> {
        Err(SqlError::new(SqlState::UNDEFINED_TABLE, name.to_string()))
    }
}

fn parse_statement(sql: &str) -> Statement {
    Parser::parse_sql(&PostgreSqlDialect {}, sql).unwrap().remove(0)
}

/// Returns the rows as `a|b;c|d`.
async fn run_statement(statement: Statement) -> SqlResult<String> {
    let mut state = build_session_state();
    state.mark_start_execution();
    let PlannedQuery { plan, columns, .. } = plan_query(&state, statement, &NoTables)?;
    let plan = state.create_physical_plan(&plan).await.map_err(convert_error)?;
    let mut rows = Vec::new();
    for batch in collect(plan, state.task_ctx()).await.map_err(convert_error)? {
        for row in 0..batch.num_rows() {
            let mut cells = Vec::new();
            for (array, column) in batch.columns().iter().zip(&columns) {
                let (text_column, mut cell) = (
                    TextColumn::new(array, column.column_type, rumordb_sql::TimeZone::UTC)?,
                    String::new(),
                );
                if !text_column.is_null(row) {
                    text_column.write_text(row, &mut cell);
                }
                cells.push(cell);
            }
            rows.push(cells.join("|"));
        }
    }
    Ok(rows.join(";"))
}

/// Checks the result, or else the SQLSTATE, of `SELECT` followed by each text.
async fn check_queries(cases: &[(&str, &str)]) {
    let mut failures = Vec::new();
    for (sql, expected) in cases {
        let result = run_statement(parse_statement(&format!("SELECT {sql}"))).await;
        if result.clone().unwrap_or_else(|error| error.state.to_string()) != *expected {
            failures.push(format!("SELECT {sql}: expected {expected}, got {result:?}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[tokio::test]
async fn money_is_exact() {
    check_queries(&[
        ("0.1 + 0.2, 19.99 * 1.1, 3 * 1.50 - 0.005, 7.5 % 2, 1e3, -1.5e-3", "0.3|21.989|4.495|1.5|1000|-0.0015"),
        ("2.00 / 3.00, 7 / 2, -7 / 2, 100000.0 / 3, 3.0 / 2", "0.66666666666666666667|3|-3|33333.333333333333|1.5000000000000000"),
        ("round(100.0 * 1 / 3, 2), (1.0 / 3 * 3)::numeric(5,2), 1.0 / 4 = 0.25", "33.33|1.00|t"),
        ("sum(x), avg(x), sum(DISTINCT x) FROM (VALUES (1.10), (1.10), (2.35), (NULL)) t(x)", "4.55|1.5166666666666667|3.45"),
        ("sum(x), avg(x) FROM (VALUES (1::int)) t(x) WHERE x > 1", "|"),
        ("g, sum(x) FILTER (WHERE x > 1) FROM (VALUES (1, 1::int), (2, 2::int), (2, 3::int)) t(g, x) GROUP BY 1 ORDER BY 1", "1|;2|5"),
        ("sum(x) OVER (ORDER BY x ROWS 1 PRECEDING) FROM (VALUES (1.5), (2.5), (4.0)) t(x) ORDER BY 1", "1.5;4.0;6.5"),
        ("sum(DISTINCT x), sum(x) FROM (VALUES (9223372036854775807), (9223372036854775807)) t(x)", "9223372036854775807|18446744073709551614"),
        ("18446744073709551615 + 1, 2 ^ 3, '1.50'::numeric, 5::numeric / 2", "18446744073709551616|8|1.50|2.5000000000000000"),
    ])
    .await;
}

#[tokio::test]
async fn overflow_is_an_error() {
    check_queries(&[
        ("2147483647 + 1", "22003"),
        ("x * x FROM (VALUES (4294967296)) t(x)", "22003"),
        ("-x FROM (VALUES ((-2147483648)::int)) t(x)", "22003"),
        ("1000::numeric(4,2)", "22003"),
        ("40000::smallint", "22003"),
        ("'1e300'::float8 * '1e300'::float8", "22003"),
        ("1 / 0", "22012"),
        ("1.0 / 0", "22012"),
        ("1::float8 / 0", "22012"),
    ])
    .await;
    // PostgreSQL has no limit of 38 digits.
    let largest = "9".repeat(38);
    let rows = format!("FROM (VALUES (1, {largest}), (1, {largest})) t(g, x)");
    check_queries(&[
        (&format!("{largest} + 1"), "22003"),
        (&format!("sum(x) {rows}"), "22003"),
        (&format!("sum(x) {rows} GROUP BY g"), "22003"),
        ("1e-20 / 3e9", "22003"),
        ("exp(-80.0)", "22003"),
        ("sum(x) FROM (VALUES (INTERVAL '2000000 hours'), ('2000000 hours')) t(x)", "22003"),
        ("1e-50", "22003"),
    ])
    .await;
}

#[tokio::test]
async fn casts_round_parse_and_format() {
    check_queries(&[
        ("2.5::int, (-2.5)::int, 2.5::float8::int, 0.1::float8::numeric(20,18), 'abcd'::varchar(3)", "3|-3|2|0.100000000000000000|abc"),
        ("true::text, 1e15::float8, 0.0001::float8, 0.1::real, ' 12 '::int, 'yes'::boolean", "true|1e+15|0.0001|0.1|12|t"),
        ("TIMESTAMP '9999-12-31 12:00+02', '2026-03-04T05:06:07.5+02:00'::timestamptz", "9999-12-31 12:00:00|2026-03-04 03:06:07.5+00"),
        ("'\\x00ff'::bytea, 'a\\001'::bytea, '1:02 PM'::time, DATE '2026-02-03'::timestamp::text", "\\x00ff|\\x6101|13:02:00|2026-02-03 00:00:00"),
        ("'A0EEBC999C0B4EF8BB6D6BB9BD380A11'::uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
        ("'1 year 2 mons -3 days 04:05:06'::interval, '0'::interval", "1 year 2 mons -3 days +04:05:06|00:00:00"),
        ("'abc'::int", "22P02"),
        ("'2026-02-30'::date", "22008"),
        ("'soon'::timestamp", "22007"),
        ("DATE '2026-01-01'::int", "42846"),
    ])
    .await;
}

#[tokio::test]
async fn temporal_arithmetic_has_postgres_types() {
    check_queries(&[
        ("DATE '2026-01-31' + 1, DATE '2026-03-01' - DATE '2026-02-01', DATE '2026-01-31' + INTERVAL '1 month'", "2026-02-01|28|2026-02-28 00:00:00"),
        ("TIMESTAMP '2026-01-03 01:00' - TIMESTAMP '2026-01-01', 1.5 * INTERVAL '1 day', TIME '23:00' + INTERVAL '2 hours'", "2 days 01:00:00|1 day 12:00:00|01:00:00"),
        ("date_trunc('week', TIMESTAMP '2026-01-08 10:00'), TIMESTAMP '2026-01-08 10:00' > '2026-01-08'", "2026-01-05 00:00:00|t"),
        ("DATE '2026-01-01' * 2", "42883"),
    ])
    .await;
}

#[tokio::test]
async fn correlated_subqueries_keep_null_semantics() {
    let outer = "(VALUES (1), (3), (NULL)) t(a)";
    let inner = "(VALUES (1), (2), (NULL)) u(k)";
    check_queries(&[
        (&format!("(SELECT count(*) FROM {inner} WHERE k < a) FROM {outer} ORDER BY a"), "0;2;0"),
        (&format!("a > ALL (SELECT k FROM {inner}) FROM {outer} ORDER BY a"), "f;;"),
        (
            &format!(
                "a FROM {outer} JOIN {inner} ON k = (SELECT min(k) FROM {inner} WHERE k >= a)"
            ),
            "1",
        ),
        (&format!("(SELECT k FROM {inner} WHERE k < a) FROM {outer}"), "21000"),
    ])
    .await;
}

#[tokio::test]
async fn planning_errors_have_postgres_states() {
    check_queries(&[
        ("* FROM missing", "42P01"),
        ("missing FROM (VALUES (1)) t(x)", "42703"),
        ("missing(1)", "42883"),
        ("x, count(*) FROM (VALUES (1)) t(x)", "42803"),
    ])
    .await;
}

#[tokio::test]
async fn missing_features_are_refused() {
    check_queries(&[
        ("factorial(5)", "0A000"),
        ("xmlagg(x ORDER BY x) FROM (VALUES (1)) t(x)", "0A000"),
        ("pg_sleep(1)", "0A000"),
        ("1 << 4", "0A000"),
        ("to_char(1, 'RN')", "0A000"),
        ("format('%*s', 2, 'a')", "0A000"),
        ("abs('a'::text)", "42883"),
    ])
    .await;
}

#[test]
fn numeric_without_a_scale_never_rounds_a_literal() {
    let (column_type, text) = (ColumnType::UnconstrainedNumeric, "0.12345678901234567");
    let out_of_range = SqlState::NUMERIC_VALUE_OUT_OF_RANGE;
    assert_eq!(parse_text(column_type, text).unwrap_err().state, out_of_range);
    let decimals = Decimal128Array::from(vec![12345678901234567]).with_precision_and_scale(17, 17);
    let decimals: ArrayRef = Arc::new(decimals.unwrap());
    assert_eq!(assign_array(&decimals, column_type).unwrap_err().state, out_of_range);
    assert_eq!(
        parse_text(column_type, "0.50000000000000000000").unwrap(),
        parse_text(column_type, "0.5").unwrap()
    );
}

#[test]
fn result_columns_have_postgres_names() {
    let sql =
        "SELECT x, x, sum(x), sum(x), x + 1, x::text, 1 AS \"A\" FROM (VALUES (1)) t(x) GROUP BY x";
    let columns =
        plan_query(&build_session_state(), parse_statement(sql), &NoTables).unwrap().columns;
    let names: Vec<_> = columns.iter().map(|column| column.name.as_str()).collect();
    assert_eq!(names, ["x", "x", "sum", "sum", "?column?", "x", "A"]);
}

#[tokio::test]
async fn numeric_parameter_keeps_its_scale() {
    let mut statement =
        parse_statement("SELECT x * $2, $3::date, $4 FROM (VALUES (1.50)) t(x) WHERE x < $1");
    let types =
        infer_parameter_types(&build_session_state(), statement.clone(), &NoTables, &[]).unwrap();
    let find_type = |oid| rumordb_sql::PgType::find_by_oid(oid).unwrap().0.column_type;
    let types: Vec<_> =
        types.into_iter().map(|oid| oid.map_or(ColumnType::Text, find_type)).collect();
    let numeric = ColumnType::UnconstrainedNumeric;
    assert_eq!(types, [numeric, numeric, ColumnType::Date, ColumnType::Text]);
    let values = types.into_iter().zip(["1.504", "-2.0", "2026-01-02", "it's"]);
    let parameters: Vec<_> = values
        .map(|(column_type, text)| Parameter { column_type, text: Some(text.into()) })
        .collect();
    let _ = visit_expressions_mut(&mut statement, |expression| {
        if let Some(Ok(number)) = expression.to_string().strip_prefix('$').map(str::parse::<usize>)
        {
            *expression = parameters[number - 1].clone().into_literal();
        }
        ControlFlow::<()>::Continue(())
    });
    assert_eq!(run_statement(statement).await.unwrap(), "-3.000|2026-01-02|it's");
}

/// The expected values are those of release 2026f of the IANA database. The first seven zones
/// changed their rules in 2026.
#[tokio::test]
async fn time_zone_rules_are_current() {
    let local_times = [
        ("2026-12-15", "Africa/Casablanca", "12:00:00"),
        ("2026-12-15", "Africa/El_Aaiun", "12:00:00"),
        ("2026-12-15", "America/Edmonton", "06:00:00"),
        ("2026-12-15", "America/Havana", "08:00:00"),
        ("2026-12-15", "America/Inuvik", "06:00:00"),
        ("2026-12-15", "america/vancouver", "05:00:00"),
        ("2026-12-15", "America/Winnipeg", "07:00:00"),
        ("0100-07-01", "Europe/Helsinki", "13:39:49"),
        ("20000-07-01", "Europe/Helsinki", "15:00:00"),
    ];
    for (date, zone, time) in local_times {
        let sql = format!(
            "(t AT TIME ZONE '{zone}')::time, (t AT TIME ZONE z)::time, t = '{date} {time} {zone}'
             FROM (VALUES (timestamptz '{date} 12:00Z', '{zone}')) v(t, z)"
        );
        check_queries(&[(&sql, &format!("{time}|{time}|t"))]).await;
    }
}
