//! Predicates, and the subqueries in expressions.

use super::{Expression, Generator, Kind, Relation, Scope, join_sql};

const COMPARISONS: [&str; 6] = ["=", "<", ">", "<=", ">=", "<>"];
const PATTERNS: [&str; 8] = ["a%", "%e", "%a%", "_", "a\\_b", "%\\%", "store 1%", "%"];

impl Generator<'_> {
    pub(super) fn generate_predicate(&mut self, scope: &Scope, depth: u32) -> String {
        self.generate_part(|this| match if depth == 0 { 0 } else { this.pick_index(20) } {
            0..9 => this.generate_test(scope, depth),
            9 => this.generate_guarded_test(scope),
            10 => this.generate_volatile_test(scope, depth),
            11..16 => {
                let [left, right] = [0, 1].map(|_| this.generate_predicate(scope, depth - 1));
                format!("({left} {} {right})", this.pick_option(&["AND", "OR"]))
            }
            16 => {
                let operand = this.generate_predicate(scope, depth - 1);
                let template = this.pick_option(&[
                    "NOT ({})",
                    "NOT ({})",
                    "({}) IS NOT TRUE",
                    "({}) IS FALSE",
                    "({}) IS NULL",
                ]);
                template.replace("{}", &operand)
            }
            _ => this
                .generate_subquery_test(scope)
                .unwrap_or_else(|| this.generate_test(scope, depth)),
        })
    }

    pub(super) fn generate_test(&mut self, scope: &Scope, depth: u32) -> String {
        let kind = self.pick_kind();
        let operand = self.generate_expression(kind, scope, depth.min(1));
        let is_selective = self.pick_chance(50);
        let (left, negation) = (&operand.sql, self.pick_option(&["", "", "NOT "]));
        let generate_right = |this: &mut Self| match operand.domain {
            Some(domain) if this.pick_chance(70) => {
                format!("'{}'", domain.format_key(this.pick_index(domain.get_key_count().min(40))))
            }
            _ => {
                let kind = this.pick_comparable_kind(kind);
                let right = this.generate_operand(kind, scope, depth.min(1));
                if right.sql == operand.sql { this.generate_literal(kind) } else { right }.sql
            }
        };
        match self.pick_index(12) {
            6 => format!("{left} IS {negation}NULL"),
            7 => format!("({left} IS {negation}DISTINCT FROM {})", generate_right(self)),
            8 => format!(
                "{left} {negation}BETWEEN {} AND {}",
                generate_right(self),
                generate_right(self)
            ),
            9 => format!(
                "{left} {negation}IN ({})",
                self.generate_list(6, 60, generate_right).join(", ")
            ),
            10 | 11 if matches!(kind, Kind::Text | Kind::Char) => {
                let operator = self.pick_option(&["LIKE", "LIKE", "ILIKE"]);
                format!("{left} {negation}{operator} '{}'", self.pick_option(&PATTERNS))
            }
            _ => format!(
                "{left} {} {}",
                self.pick_option(&COMPARISONS[usize::from(!is_selective)..]),
                generate_right(self)
            ),
        }
    }

    pub(super) fn generate_subquery_test(&mut self, scope: &Scope) -> Option<String> {
        let (source, inner_scope) = self.generate_subquery_source(scope)?;
        let negation = self.pick_option(&["", "NOT "]);
        let generate_pair = |this: &mut Self| {
            let operand = this.generate_any(&Scope { subquery_depth: 0, ..scope.clone() });
            let is_same_domain =
                |column: &Expression| column.domain.is_some() && column.domain == operand.domain;
            let value = this.pick_matching(&source.columns, is_same_domain).unwrap_or_else(|| {
                let kind = this.pick_comparable_kind(operand.kind);
                this.generate_expression(kind, &inner_scope, 1)
            });
            (operand, value)
        };
        Some(match self.pick_index(8) {
            0..3 => format!("{negation}EXISTS (SELECT 1 {})", source.sql),
            3..7 => {
                let (operands, values): (Vec<_>, Vec<_>) =
                    self.generate_list(2, 30, generate_pair).into_iter().unzip();
                format!(
                    "({}) {negation}IN (SELECT {} {})",
                    join_sql(&operands),
                    join_sql(&values),
                    source.sql
                )
            }
            _ => {
                let ((operand, value), operator) =
                    (generate_pair(self), self.pick_option(&COMPARISONS));
                let quantifier = self.pick_option(&["ANY", "ALL"]);
                format!(
                    "{} {operator} {quantifier} (SELECT {} {})",
                    operand.sql, value.sql, source.sql
                )
            }
        })
    }

    pub(super) fn generate_scalar_subquery(
        &mut self,
        kind: Kind,
        scope: &Scope,
    ) -> Option<Expression> {
        let (source, inner_scope) = self.generate_subquery_source(scope)?;
        let value = self.generate_expression(kind, &inner_scope, 1);
        let (output, suffix) = match self.pick_index(3) {
            0 if kind == Kind::BigInt => {
                (Expression::new_number("count(*)".into(), kind, 1e6, 0), "")
            }
            0 | 1 if kind.has_minimum() => (
                value.replace_sql(format!("{}({})", self.pick_option(&["min", "max"]), value.sql)),
                "",
            ),
            _ => (
                value,
                self.pick_option(&[
                    " ORDER BY 1 LIMIT 1",
                    " ORDER BY 1 DESC NULLS LAST LIMIT 1 OFFSET 1",
                ]),
            ),
        };
        Some(output.replace_sql(format!("(SELECT {} {}{suffix})", output.sql, source.sql)))
    }

    /// Returns the `FROM` and `WHERE` clauses of a subquery, and the scope of its select list.
    pub(super) fn generate_subquery_source(&mut self, outer: &Scope) -> Option<(Relation, Scope)> {
        if outer.subquery_depth == 0 || outer.subquery_budget < 10.0 {
            return None;
        }
        let source = self.generate_from_clause(outer.subquery_budget, outer.subquery_depth - 1);
        let inner = Scope {
            columns: source.columns.clone(),
            subquery_budget: outer.subquery_budget / source.row_count.max(1.0),
            subquery_depth: outer.subquery_depth - 1,
        };
        let combined =
            Scope { columns: [&inner.columns[..], &outer.columns].concat(), ..inner.clone() };
        let conditions = [
            self.generate_optional(55, |this| {
                this.generate_equality(&outer.columns, &inner.columns)
            })
            .flatten(),
            self.generate_optional(20, |this| this.generate_predicate(&combined, 1)),
            self.generate_optional(45, |this| this.generate_predicate(&inner, 1)),
        ];
        let sql = format!("FROM {}{}", source.sql, format_conditions("WHERE", conditions));
        Some((Relation { sql, ..source }, Scope { subquery_depth: 0, ..inner }))
    }

    /// Returns the equality of one of `left` and one of `right`, preferably of two key columns.
    pub(super) fn generate_equality(
        &mut self,
        left: &[Expression],
        right: &[Expression],
    ) -> Option<String> {
        let prefers_keys = !self.pick_chance(30);
        let pairs: Vec<_> =
            left.iter().flat_map(|left| right.iter().map(move |right| (left, right))).collect();
        let (left, right) = self
            .pick_matching(&pairs, |(left, right)| {
                prefers_keys && left.domain.is_some() && left.domain == right.domain
            })
            .or_else(|| {
                self.pick_matching(&pairs, |(left, right)| {
                    left.kind == right.kind || left.kind == Kind::Integer && right.kind.is_number()
                })
            })?;
        let operator = if self.pick_chance(8) { "IS NOT DISTINCT FROM" } else { "=" };
        Some(format!("({} {operator} {})", left.sql, right.sql))
    }
}

/// Returns the clause `keyword` with the conjunction of `conditions`, or nothing if there are none.
pub(super) fn format_conditions(
    keyword: &str,
    conditions: impl IntoIterator<Item = Option<String>>,
) -> String {
    let conditions: Vec<_> = conditions.into_iter().flatten().collect();
    if conditions.is_empty() {
        String::new()
    } else {
        format!(" {keyword} {}", conditions.join(" AND "))
    }
}
