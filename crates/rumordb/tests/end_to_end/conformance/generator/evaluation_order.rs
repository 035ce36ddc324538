//! Guarded and volatile expressions, whose results show an optimizer that moves or copies them.

use super::{Expression, Generator, Kind, Relation, Scope, join_sql};

impl Generator<'_> {
    /// Returns a comparison that divides by zero if its quotient is computed outside its `CASE`.
    pub(super) fn generate_guarded_test(&mut self, scope: &Scope) -> String {
        let [divisor, limit] =
            [0, 1].map(|_| self.generate_expression(Kind::Integer, scope, 0).sql);
        let comparison = format!("10 / ({divisor} % 3) {} {limit}", self.pick_option(&["<", "="]));
        self.pick_option(&[
            format!("CASE WHEN {divisor} % 3 <> 0 THEN {comparison} END"),
            format!("CASE {divisor} % 3 WHEN 0 THEN true ELSE {comparison} END"),
            format!("CASE WHEN {divisor} % 3 = 0 THEN false WHEN {comparison} THEN true END"),
        ])
    }

    /// Returns a call that divides by zero if its argument is computed before its `FILTER`.
    pub(super) fn generate_guarded_aggregate(
        &mut self,
        scope: &Scope,
        distinct: &str,
    ) -> Option<Expression> {
        let is_integer_column =
            |column: &Expression| column.kind.is_integer() && !column.sql.contains('(');
        let divisor = self.pick_matching(&scope.columns, is_integer_column)?.sql + " % 3";
        let name = self.pick_option(&["count", "sum"]);
        let sql =
            format!("{name}({distinct}10 / ({divisor})::integer) FILTER (WHERE {divisor} <> 0)");
        Some(Expression::new_number(sql, Kind::BigInt, 1e7, 0))
    }

    /// Returns a test with a volatile part that is true if its call is evaluated once.
    pub(super) fn generate_volatile_test(&mut self, scope: &Scope, depth: u32) -> String {
        let test = self.generate_test(scope, depth);
        let templates = [
            "{}",
            "({} AND random() < 2)",
            "(floor(random() * 2) IN (0, 1) AND {})",
            "({} OR floor(random() * 2) = ALL (ARRAY[0, 1]))",
        ];
        self.pick_option(&templates).replace("{}", &test)
    }

    /// Returns a query that has the rows of `query`, and computes them from random samples of them.
    pub(super) fn generate_sample_identity(&mut self, query: &Relation) -> String {
        let (sql, columns) = (&query.sql, join_sql(&query.columns));
        match self.pick_chance(50) {
            // The sample has additional rows if the condition moves below an aggregate or an outer join.
            false => format!(
                "(SELECT * FROM ({sql}) sampled WHERE random() < 0.5 EXCEPT ALL ({sql})) UNION ALL ({sql})"
            ),
            true => format!(
                "SELECT * FROM (WITH drawn AS (SELECT *, random() AS draw FROM ({sql}) sampled) \
                 SELECT {columns} FROM drawn WHERE draw < 0.5 \
                 UNION ALL SELECT {columns} FROM drawn WHERE draw >= 0.5) halves"
            ),
        }
    }
}
