//! Statements, set operations and `SELECT`.

use super::predicate::format_conditions;
use super::{
    Expression, Form, Generator, Kind, ROW_BUDGET, Relation, ResultShape, SETS_MARKERS, Scope,
    WINDOW_MARKER, join_sql,
};

const SET_OPERATORS: [&str; 7] =
    ["UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"];

/// The levels of subqueries below a statement.
const MAX_DEPTH: u32 = 2;

/// The values that a select list may have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outputs {
    Exact,
    Rounded,
    Fallible,
}

impl Generator<'_> {
    pub(super) fn generate_statement(&mut self) -> (String, ResultShape) {
        let prefix = self.generate_optional(8, |this| {
            let query = this.generate_query(ROW_BUDGET / 10.0, 1);
            let prefix = format!("WITH common AS ({}) ", query.sql);
            this.common_tables.push(Relation { sql: "common".into(), ..query });
            prefix
        });
        let (mut query, is_ordered) = match self.pick_index(32) {
            0..4 => (self.generate_select(ROW_BUDGET, 0, Outputs::Rounded), false),
            4..10 => (self.generate_select(ROW_BUDGET, MAX_DEPTH, Outputs::Rounded), false),
            10..12 => (self.generate_select(ROW_BUDGET, MAX_DEPTH, Outputs::Fallible), false),
            19 if self.pick_chance(30) => (self.generate_repeated_keys(), false),
            27.. => {
                self.form = Form::Layered;
                (self.generate_select(ROW_BUDGET, MAX_DEPTH, Outputs::Exact), true)
            }
            20.. => {
                self.form = Form::Star;
                (self.generate_select(ROW_BUDGET, 0, Outputs::Rounded), false)
            }
            _ => (self.generate_set_operation(ROW_BUDGET, MAX_DEPTH), self.pick_chance(75)),
        };
        if is_ordered && self.pick_chance(12) {
            query.sql = self.generate_sample_identity(&query);
        }
        if is_ordered {
            query.sql = self.generate_order(&query, 70);
        }
        let columns = query.columns.iter().enumerate();
        let rounded_columns =
            columns.filter(|(_, column)| column.is_rounded).map(|(index, _)| index).collect();
        (prefix.unwrap_or_default() + &query.sql, ResultShape { is_ordered, rounded_columns })
    }

    /// Returns a query with exact columns called `c0`, `c1` and so on.
    pub(super) fn generate_query(&mut self, row_budget: f64, depth: u32) -> Relation {
        let mut query = self.generate_set_operation(row_budget, depth);
        let order = self.generate_optional(15, |this| this.generate_order(&query, 100));
        let marker = if query.sql.contains(" OVER (") { WINDOW_MARKER } else { "" };
        query.sql = order.unwrap_or(query.sql + marker);
        if self.pick_chance(8) {
            let (alias, columns) = (self.create_alias(), join_sql(&query.columns));
            query.sql = format!(
                "SELECT DISTINCT ON (c0) * FROM ({}) {alias} ORDER BY {columns}",
                query.sql
            );
            query.unique_key = vec![0];
        }
        query
    }

    /// Returns `query` ordered by all columns, and with the probability `limit_percent` a `LIMIT`.
    fn generate_order(&mut self, query: &Relation, limit_percent: usize) -> String {
        let mut keys: Vec<_> = (1..=query.columns.len())
            .map(|position| format!("{position}{}", self.pick_direction()))
            .collect();
        let rotation = self.pick_index(keys.len());
        keys.rotate_left(rotation);
        let limit = self.generate_optional(limit_percent, |this| {
            format!(
                " LIMIT {}{}",
                this.pick_option(&[10, 1, 3, 100, 700, 0]),
                this.pick_option(&["", "", " OFFSET 1", " OFFSET 20"])
            )
        });
        let [start, end] = if query.sql.contains("grouping(") { SETS_MARKERS } else { [""; 2] };
        format!(
            "{start}{}{end} ORDER BY {}{}",
            query.sql,
            keys.join(", "),
            limit.unwrap_or_default()
        )
    }

    fn generate_set_operation(&mut self, row_budget: f64, depth: u32) -> Relation {
        let mut query =
            self.generate_part(|this| this.generate_select(row_budget, depth, Outputs::Exact));
        for percent in [22, 4] {
            let combined = self.generate_optional(percent, |this| {
                this.generate_branch(&query, row_budget, depth.min(1))
            });
            query = combined.flatten().unwrap_or(query);
        }
        query
    }

    /// Combines `left` with a query whose columns have matching types.
    fn generate_branch(
        &mut self,
        left: &Relation,
        row_budget: f64,
        depth: u32,
    ) -> Option<Relation> {
        let (source, scope) = self.generate_filtered_source(row_budget, depth);
        let (mut values, mut columns) = (Vec::new(), Vec::new());
        for column in &left.columns {
            let kind = if column.kind.is_exact_number() {
                self.pick_comparable_kind(column.kind)
            } else {
                column.kind
            };
            let value = self.generate_expression(kind, &scope, 1);
            columns.push(column.merge_values(&value, column.sql.clone())?);
            values.push(value.sql);
        }
        let operator = self.pick_option(&SET_OPERATORS);
        Some(Relation {
            sql: format!("({}) {operator} SELECT {} {}", left.sql, values.join(", "), source.sql),
            columns,
            unique_key: Vec::new(),
            row_count: left.row_count + source.row_count,
        })
    }

    /// Returns the `FROM` and `WHERE` clauses, and the scope of the other clauses.
    fn generate_filtered_source(&mut self, row_budget: f64, depth: u32) -> (Relation, Scope) {
        let source = self.generate_from_clause(row_budget, depth);
        let scope = Scope {
            columns: source.columns.clone(),
            subquery_budget: 4.0 * row_budget / source.row_count.max(1.0),
            subquery_depth: depth,
        };
        let conditions = [50, 15].map(|percent| {
            self.generate_optional(percent, |this| this.generate_predicate(&scope, 2))
        });
        let sql = format!("FROM {}{}", source.sql, format_conditions("WHERE", conditions));
        (Relation { sql, ..source }, scope)
    }

    fn generate_select(&mut self, row_budget: f64, depth: u32, outputs: Outputs) -> Relation {
        let (source, mut scope) = self.generate_filtered_source(row_budget, depth);
        let (mut suffix, mut items) = (String::new(), Vec::new());
        let mut unique_key: Vec<_> =
            source.unique_key.iter().map(|&index| source.columns[index].clone()).collect();
        let fallible = (outputs == Outputs::Fallible)
            .then(|| self.generate_part(|this| this.generate_fallible(&scope)))
            .flatten();
        let is_grouped = self.pick_chance(55) || self.form == Form::Star;
        if is_grouped {
            let (clause, keys, is_unique) =
                self.generate_part(|this| this.generate_grouping(&scope));
            let calls = self.generate_list(4, 50, |this| this.generate_aggregate(&scope, true));
            unique_key = if is_unique { keys.clone() } else { Vec::new() };
            items.extend(
                keys.iter()
                    .chain(&calls)
                    .filter(|item| outputs > Outputs::Exact || !item.is_rounded)
                    .cloned(),
            );
            items.extend(
                fallible
                    .map(|value| value.replace_sql(format!("sum({})", value.sql)))
                    .map(|sum| Expression { is_rounded: false, ..sum }),
            );
            scope = Scope {
                columns: keys.into_iter().chain(calls).filter(|item| !item.is_rounded).collect(),
                ..Scope::default()
            };
            // A condition on a key can be evaluated before or after a failing argument.
            let having_percent = if outputs == Outputs::Fallible { 0 } else { 20 };
            let having =
                self.generate_optional(having_percent, |this| this.generate_predicate(&scope, 1));
            // A subquery can refer only to the keys that are columns.
            let columns = scope
                .columns
                .iter()
                .filter(|column| source.columns.iter().any(|input| input.sql == column.sql));
            let key_scope = Scope {
                columns: columns.cloned().collect(),
                subquery_budget: row_budget / source.row_count.max(1.0),
                subquery_depth: depth.min(1),
            };
            let subquery_test = self.generate_optional(having_percent / 2, |this| {
                this.generate_subquery_test(&key_scope)
            });
            suffix = clause + &format_conditions("HAVING", [having, subquery_test.flatten()]);
            items.extend(self.generate_optional(15, |this| this.generate_any(&scope)));
        } else {
            items = self.generate_list(5, 50, |this| this.generate_any(&scope));
            items.extend(fallible);
        }
        let mut key_indices = if is_grouped { (0..unique_key.len()).collect() } else { Vec::new() };
        if !scope.columns.is_empty() {
            let window_percent = if source.row_count < 30_000.0 { 9 } else { 0 };
            let calls = [0, 1].map(|_| {
                self.generate_optional(window_percent, |this| {
                    this.generate_window_call(&scope, &unique_key)
                })
            });
            items.extend(
                calls
                    .into_iter()
                    .flatten()
                    .filter(|call| outputs > Outputs::Exact || !call.is_rounded),
            );
        }
        if outputs > Outputs::Exact {
            items.extend(self.generate_optional(12, |this| this.generate_rounded(&scope)));
        }
        if items.is_empty() {
            items.push(Expression::new_number("count(*)".into(), Kind::BigInt, 1e6, 0));
        }
        let is_distinct = items.iter().all(|item| !item.is_rounded) && self.pick_chance(12);
        if is_distinct && items.len() <= 2 {
            key_indices = (0..items.len()).collect();
        }
        let list: Vec<_> = items
            .iter()
            .enumerate()
            .map(|(index, item)| format!("{} AS c{index}", item.sql))
            .collect();
        Relation {
            sql: format!(
                "SELECT {}{} {}{suffix}",
                if is_distinct { "DISTINCT " } else { "" },
                list.join(", "),
                source.sql
            ),
            columns: items
                .iter()
                .enumerate()
                .map(|(index, item)| item.replace_sql(format!("c{index}")))
                .collect(),
            unique_key: key_indices,
            row_count: source.row_count.max(1.0),
        }
    }
}
