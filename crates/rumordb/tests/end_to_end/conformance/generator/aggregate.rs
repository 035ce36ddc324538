//! Aggregate calls and `GROUP BY`.

use super::{Expression, Generator, Kind, ROW_BUDGET, Relation, Scope, join_sql};

/// An upper bound of the rows in a group.
const MAX_GROUP_SIZE: f64 = 1e6;

impl Generator<'_> {
    /// Returns a call that a window can compute too, unless `allows_distinct`.
    pub(super) fn generate_aggregate(
        &mut self,
        scope: &Scope,
        allows_distinct: bool,
    ) -> Expression {
        let distinct = if allows_distinct && self.pick_chance(25) { "DISTINCT " } else { "" };
        if self.pick_chance(3)
            && let Some(call) = self.generate_guarded_aggregate(scope, distinct)
        {
            return call;
        }
        let mut call = match self.pick_index(20) {
            0..3 => Expression::new_number("count(*)".into(), Kind::BigInt, MAX_GROUP_SIZE, 0),
            3..7 => {
                let sql = format!("count({distinct}{})", self.generate_any(scope).sql);
                Expression::new_number(sql, Kind::BigInt, MAX_GROUP_SIZE, 0)
            }
            7..13 => {
                let value = match self.pick_chance(10) {
                    false => self.generate_exact_number(scope, 2),
                    true => self.generate_expression(Kind::Double, scope, 1),
                };
                build_sum(&value, distinct)
            }
            13..17 => {
                let value = self.generate_any(scope);
                let names = match value.kind {
                    Kind::Boolean => ["bool_and", "bool_or"],
                    kind if kind.has_minimum() => ["min", "max"],
                    _ => {
                        return Expression::new_number(
                            format!("count({})", value.sql),
                            Kind::BigInt,
                            MAX_GROUP_SIZE,
                            0,
                        );
                    }
                };
                value.replace_sql(format!("{}({distinct}{})", self.pick_option(&names), value.sql))
            }
            17 if allows_distinct => self.generate_ordered_aggregate(scope, distinct),
            _ => self.generate_statistic(scope, distinct),
        };
        // The filter of a window function cannot refer to aggregates.
        let columns =
            scope.columns.iter().filter(|column| !column.sql.contains('(')).cloned().collect();
        let scope = &Scope { columns, ..scope.clone() };
        if let Some(filter) = self.generate_optional(18, |this| this.generate_predicate(scope, 1)) {
            call.sql += &format!(" FILTER (WHERE {filter})");
        }
        call
    }

    fn generate_statistic(&mut self, scope: &Scope, distinct: &str) -> Expression {
        let kind = self.pick_option(&[
            Kind::Integer,
            Kind::Numeric,
            Kind::Numeric,
            Kind::BigInt,
            Kind::Double,
            Kind::Real,
        ]);
        let value = self.generate_expression(kind, scope, 1);
        // The sum of squares must fit in 38 digits.
        let has_variance = value.bound < 1e9 && value.scale <= 4 && distinct.is_empty();
        let name = match has_variance && self.pick_chance(30) {
            false => "avg",
            true => self.pick_option(&["var_pop", "variance", "stddev"]),
        };
        let result_kind = if kind.is_exact_number() { Kind::Numeric } else { Kind::Double };
        Expression::new_rounded(format!("{name}({distinct}{})", value.sql), result_kind)
    }

    fn generate_ordered_aggregate(&mut self, scope: &Scope, distinct: &str) -> Expression {
        let direction = self.pick_option(&["", " DESC"]);
        match self.pick_index(4) {
            0 => {
                let value = self.generate_expression(Kind::Text, scope, 0).sql + "::text";
                let sql = format!("string_agg({distinct}{value}, ',' ORDER BY {value}{direction})");
                Expression::new_rounded(sql, Kind::Text)
            }
            1 => {
                let value = self.generate_exact_number(scope, 1).sql;
                let sql =
                    format!("percentile_cont(0.25) WITHIN GROUP (ORDER BY {value}{direction})");
                Expression::new_rounded(sql, Kind::Double)
            }
            _ => {
                let (value, call) = (
                    self.generate_any(scope),
                    self.pick_option(&["percentile_disc(0.5)", "mode()"]),
                );
                value
                    .replace_sql(format!("{call} WITHIN GROUP (ORDER BY {}{direction})", value.sql))
            }
        }
    }

    /// Returns the `GROUP BY` clause, its keys, and whether they identify a row of the result.
    pub(super) fn generate_grouping(&mut self, scope: &Scope) -> (String, Vec<Expression>, bool) {
        let key_scope = Scope { subquery_depth: 0, ..scope.clone() };
        let keys = self.generate_optional(75, |this| {
            this.generate_list(3, 45, |this| this.generate_any(&key_scope))
        });
        let Some(mut keys) = keys else { return (String::new(), Vec::new(), false) };
        // A constant is a position, or an error.
        keys.retain(|key| scope.columns.iter().any(|column| key.sql.contains(&column.sql)));
        if keys.is_empty() {
            keys.push(scope.columns[0].clone());
        }
        let list = join_sql(&keys);
        let key = self.pick_option(&keys);
        let clause = match self.pick_index(60) {
            0..45 => return (format!(" GROUP BY {list}"), keys, true),
            45..49 => format!("ROLLUP ({list})"),
            49..51 => format!("CUBE ({list})"),
            51..53 => format!("GROUPING SETS (({list}), ({}), ())", key.sql),
            53 => {
                let sets = self.generate_list(3, 70, |_| "()").join(", ");
                return (format!(" GROUP BY GROUPING SETS ({sets})"), Vec::new(), false);
            }
            _ => {
                let elements =
                    self.generate_list(2, 70, |this| this.generate_grouping_element(&keys));
                let quantifier = self.pick_option(&["", "", "DISTINCT "]);
                format!(
                    "{quantifier}GROUPING SETS (({list}), ({})), {}",
                    key.sql,
                    elements.join(", ")
                )
            }
        };
        keys.push(Expression::new_number(format!("grouping({list})"), Kind::Integer, 8.0, 0));
        (format!(" GROUP BY {clause}"), keys, false)
    }

    /// Returns a query in which two equal select items are separate keys of grouping sets. It must
    /// be a whole statement, because PostgreSQL treats the two as equal in a sort or a `DISTINCT`.
    pub(super) fn generate_repeated_keys(&mut self) -> Relation {
        let source = self.generate_query(ROW_BUDGET, 1);
        let sets = self.pick_option(&[
            "a, ROLLUP (b)",
            "CUBE (1, 2)",
            "GROUPING SETS (b, c0, ())",
            "ROLLUP (b)",
        ]);
        let sql =
            format!("SELECT c0 AS a, c0 AS b, count(*) FROM ({}) keys GROUP BY {sets}", source.sql);
        Relation { sql, ..source }
    }

    /// Returns an element of `GROUP BY` that can have repeated keys, and repeated or empty sets.
    fn generate_grouping_element(&mut self, keys: &[Expression]) -> String {
        let list = join_sql(&self.generate_list(2, 60, |this| this.pick_option(keys)));
        let templates = [
            "ROLLUP ({})",
            "CUBE ({})",
            "()",
            "GROUPING SETS (({}), ({}))",
            "GROUPING SETS ((), ())",
            "GROUPING SETS ((), ROLLUP ({}))",
        ];
        self.pick_option(&templates).replace("{}", &list)
    }
}

fn build_sum(value: &Expression, distinct: &str) -> Expression {
    let kind = match value.kind {
        Kind::SmallInt | Kind::Integer => Kind::BigInt,
        Kind::BigInt => Kind::Numeric,
        kind => kind,
    };
    let sum = Expression::new_number(
        format!("sum({distinct}{})", value.sql),
        kind,
        value.bound * MAX_GROUP_SIZE,
        value.scale,
    );
    Expression { is_rounded: kind == Kind::Double, ..sum }
}
