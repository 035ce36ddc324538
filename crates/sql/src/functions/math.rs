//! Mathematical functions of floating-point numbers and integers.

use bigdecimal::{BigDecimal, RoundingMode, ToPrimitive};
use rumordb_types::{SqlError, SqlResult, SqlState, Value};

use super::builtin::{Arguments, declare_builtins};

pub(super) const INVALID_LOGARITHM_ARGUMENT: SqlState = SqlState(*b"2201E");
pub(super) const INVALID_POWER_ARGUMENT: SqlState = SqlState(*b"2201F");

declare_builtins! {
    acos(DoublePrecision) -> DoublePrecision = Rows(|row| check_result(row, f64::acos));
    asin(DoublePrecision) -> DoublePrecision = Rows(|row| check_result(row, f64::asin));
    atan(DoublePrecision) -> DoublePrecision = DataFusion("atan");
    atan2(DoublePrecision, DoublePrecision) -> DoublePrecision = DataFusion("atan2");
    cbrt(DoublePrecision) -> DoublePrecision = DataFusion("cbrt");
    ceil(DoublePrecision) -> DoublePrecision = DataFusion("ceil");
    check_row_count(BigInt, Text) -> BigInt = Rows(check_row_count);
    cos(DoublePrecision) -> DoublePrecision = Rows(|row| check_result(row, f64::cos));
    cosh(DoublePrecision) -> DoublePrecision = DataFusion("cosh");
    cot(DoublePrecision) -> DoublePrecision = DataFusion("cot");
    degrees(DoublePrecision) -> DoublePrecision = DataFusion("degrees");
    exp(DoublePrecision) -> DoublePrecision = Rows(|row| check_result(row, f64::exp));
    floor(DoublePrecision) -> DoublePrecision = DataFusion("floor");
    gcd(BigInt, BigInt) -> BigInt = DataFusion("gcd");
    gcd(Integer, Integer) -> Integer = DataFusion("gcd");
    lcm(BigInt, BigInt) -> BigInt = DataFusion("lcm");
    lcm(Integer, Integer) -> Integer = DataFusion("lcm");
    ln(DoublePrecision) -> DoublePrecision = Rows(|row| compute_logarithm(row, f64::ln));
    log(DoublePrecision) -> DoublePrecision = Rows(|row| compute_logarithm(row, f64::log10));
    log10(DoublePrecision) -> DoublePrecision = Rows(|row| compute_logarithm(row, f64::log10));
    pi() -> DoublePrecision = DataFusion("pi");
    power(DoublePrecision, DoublePrecision) -> DoublePrecision = Rows(compute_power);
    radians(DoublePrecision) -> DoublePrecision = DataFusion("radians");
    random() -> DoublePrecision = DataFusion("random");
    round(DoublePrecision) -> DoublePrecision = Rows(|row| Ok(row.get_float(0).round_ties_even().into()));
    sign(DoublePrecision) -> DoublePrecision = Rows(|row| Ok(f64::from(row.get_float(0).partial_cmp(&0.0).map_or(0, |order| order as i8)).into()));
    sin(DoublePrecision) -> DoublePrecision = Rows(|row| check_result(row, f64::sin));
    sinh(DoublePrecision) -> DoublePrecision = DataFusion("sinh");
    sqrt(DoublePrecision) -> DoublePrecision = Rows(compute_square_root);
    tan(DoublePrecision) -> DoublePrecision = Rows(|row| check_result(row, f64::tan));
    tanh(DoublePrecision) -> DoublePrecision = DataFusion("tanh");
    trunc(DoublePrecision) -> DoublePrecision = Rows(|row| Ok(row.get_float(0).trunc().into()));
    width_bucket(DoublePrecision, DoublePrecision, DoublePrecision, Integer) -> Integer = Rows(find_float_bucket);
    width_bucket(UnconstrainedNumeric, UnconstrainedNumeric, UnconstrainedNumeric, Integer) -> Integer = Rows(find_numeric_bucket);
}

/// Applies `function` to the first argument. A finite argument must give a finite result, and
/// an infinite one a number.
fn check_result(row: &Arguments, function: impl Fn(f64) -> f64) -> SqlResult<Value> {
    let argument = row.get_float(0);
    let result = function(argument);
    if argument.is_finite() && !result.is_finite() || !argument.is_nan() && result.is_nan() {
        return Err(SqlError::new(
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            format!("input {argument} is out of range"),
        ));
    }
    Ok(result.into())
}

/// `(count, clause)`: the count of `LIMIT` or `OFFSET`.
fn check_row_count(row: &Arguments) -> SqlResult<Value> {
    let (count, clause) = (row.get_integer(0), row.get_text(1));
    if count < 0 {
        let state = SqlState(if clause == "LIMIT" { *b"2201W" } else { *b"2201X" });
        return Err(SqlError::new(state, format!("{clause} must not be negative, but is {count}")));
    }
    Ok(Value::Integer(count))
}

fn compute_logarithm(row: &Arguments, function: fn(f64) -> f64) -> SqlResult<Value> {
    if row.get_float(0) <= 0.0 {
        return Err(SqlError::new(
            INVALID_LOGARITHM_ARGUMENT,
            "cannot take logarithm of zero or a negative number",
        ));
    }
    check_result(row, function)
}

fn compute_square_root(row: &Arguments) -> SqlResult<Value> {
    if row.get_float(0) < 0.0 {
        return Err(SqlError::new(
            INVALID_POWER_ARGUMENT,
            "cannot take square root of a negative number",
        ));
    }
    check_result(row, f64::sqrt)
}

fn compute_power(row: &Arguments) -> SqlResult<Value> {
    let (base, exponent) = (row.get_float(0), row.get_float(1));
    if base == 0.0 && exponent < 0.0
        || base < 0.0 && exponent.is_finite() && exponent.fract() != 0.0
    {
        return Err(SqlError::new(
            INVALID_POWER_ARGUMENT,
            format!("{base} raised to the power {exponent} is undefined"),
        ));
    }
    if exponent.is_finite() {
        check_result(row, |base| base.powf(exponent))
    } else {
        Ok(base.powf(exponent).into())
    }
}

fn find_float_bucket(row: &Arguments) -> SqlResult<Value> {
    let [value, low, high] = [0, 1, 2].map(|index| row.get_float(index));
    let is_valid = low != high && !value.is_nan() && (high - low).is_finite();
    number_bucket(
        row,
        is_valid.then(|| (row.get_integer(3) as f64 * (value - low) / (high - low)).floor()),
    )
}

fn find_numeric_bucket(row: &Arguments) -> SqlResult<Value> {
    let [value, low, high] = [0, 1, 2].map(|index| row.get_numeric(index));
    let position =
        (low != high).then(|| BigDecimal::from(row.get_integer(3)) * (value - &low) / (high - low));
    number_bucket(
        row,
        position.and_then(|position| position.with_scale_round(0, RoundingMode::Floor).to_f64()),
    )
}

/// `index` counts buckets from the first bound, and is `None` for invalid arguments.
fn number_bucket(row: &Arguments, index: Option<f64>) -> SqlResult<Value> {
    let bucket_count = row.get_integer(3);
    let index =
        index.filter(|_| (1..i32::MAX.into()).contains(&bucket_count)).ok_or_else(|| {
            SqlError::new(
                SqlState(*b"2201G"),
                "width_bucket requires a positive count and distinct finite bounds",
            )
        })?;
    Ok(Value::Integer((index as i64).clamp(-1, bucket_count) + 1))
}
