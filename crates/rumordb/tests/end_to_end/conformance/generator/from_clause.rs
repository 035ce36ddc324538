//! Tables, derived tables and joins.

use super::super::tables::{TABLES, Table, VALUE_COLUMNS};
use super::predicate::format_conditions;
use super::{Expression, Form, Generator, Kind, ROW_BUDGET, Relation, Scope};

const JOIN_TYPES: [&str; 8] =
    ["JOIN", "JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"];

/// An upper bound of the fraction of pairs of rows in which two columns are equal.
const EQUALITY_SELECTIVITY: f64 = 0.2;

impl Generator<'_> {
    /// Returns a join of about `row_budget` rows at most, with `depth` levels of subqueries.
    pub(super) fn generate_from_clause(&mut self, row_budget: f64, depth: u32) -> Relation {
        let mut relation =
            self.generate_part(|this| this.generate_table_factor(row_budget, depth, true));
        let percents = match row_budget >= ROW_BUDGET {
            _ if self.form == Form::Star => [99, 50, 15],
            true => [60, 30, 10],
            false => [35, 15, 5],
        };
        for percent in percents {
            let joined = self.generate_optional(percent, |this| {
                this.generate_join(&relation, row_budget, depth)
            });
            relation = joined.flatten().unwrap_or(relation);
        }
        relation
    }

    fn generate_table_factor(
        &mut self,
        row_budget: f64,
        depth: u32,
        prefers_sales: bool,
    ) -> Relation {
        if depth > 0 && self.pick_chance(if self.form == Form::Layered { 65 } else { 15 }) {
            let query = self.generate_query(row_budget, depth - 1);
            return self.apply_alias(&format!("({})", query.sql), query);
        }
        let common_tables = self.common_tables.clone();
        if self.pick_chance(40)
            && let Some(table) =
                self.pick_matching(&common_tables, |table| table.row_count <= row_budget)
        {
            return self.apply_alias(&table.sql.clone(), table);
        }
        let scale = self.scale;
        let allows_empty = self.pick_chance(25);
        let tables: Vec<_> = TABLES
            .iter()
            .filter(|table| {
                table.count_rows(scale) as f64 <= row_budget.max(6.0)
                    && (allows_empty || table.row_count > 0)
            })
            .collect();
        let table = if prefers_sales && (!self.pick_chance(45) || self.form == Form::Star) {
            tables[0]
        } else {
            self.pick_option(&tables)
        };
        self.apply_alias(table.name, describe_table(table, scale))
    }

    /// Returns `sql` under a new alias. The columns of `relation` are unqualified names.
    fn apply_alias(&mut self, sql: &str, mut relation: Relation) -> Relation {
        let alias = self.create_alias();
        for column in &mut relation.columns {
            column.sql = format!("{alias}.{}", column.sql);
        }
        Relation { sql: format!("{sql} {alias}"), ..relation }
    }

    fn generate_join(&mut self, left: &Relation, row_budget: f64, depth: u32) -> Option<Relation> {
        let pair_budget = row_budget / left.row_count.max(1.0);
        let form = if self.form == Form::Star { 0 } else { self.pick_index(20) };
        if form == 19 {
            return self.generate_lateral_join(left, pair_budget, depth);
        }
        let right_budget = match form {
            0..13 => row_budget,
            13..18 => pair_budget / EQUALITY_SELECTIVITY,
            _ => pair_budget,
        };
        let right =
            self.generate_part(|this| this.generate_table_factor(right_budget, depth, false));
        let mut join_type = self.pick_option(&JOIN_TYPES);
        let columns = [&left.columns[..], &right.columns].concat();
        let pair_count = left.row_count * right.row_count;
        let (condition, matched_count) = match form {
            0..13 => {
                let condition = self
                    .generate_key_condition(left, &right)
                    .or_else(|| self.generate_key_condition(&right, left))?;
                (Some(condition), 0.0)
            }
            13..18 => (
                Some(self.generate_equality(&left.columns, &right.columns)?),
                pair_count * EQUALITY_SELECTIVITY,
            ),
            _ => (None, pair_count),
        };
        // PostgreSQL runs a full join only on an equality.
        if join_type == "FULL JOIN"
            && condition.as_ref().is_none_or(|condition| !condition.contains(" = "))
        {
            join_type = "LEFT JOIN";
        }
        let row_count = matched_count + left.row_count + right.row_count;
        let scope = Scope {
            columns,
            subquery_budget: row_budget / row_count.max(1.0),
            subquery_depth: depth.min(1),
        };
        let filter_percent = if condition.is_some() { 25 } else { 90 };
        let filter =
            self.generate_optional(filter_percent, |this| this.generate_predicate(&scope, 1));
        // An outer join refuses a volatile call beside a subquery, or one that the binder repeats.
        let is_refused = |filter: &str| {
            join_type != "JOIN"
                && ["SELECT", "ARRAY", "nullif("].iter().any(|part| filter.contains(part))
        };
        let filter = filter.map(|filter| match is_refused(&filter) {
            true => filter.replace("random()", "0.25::float8"),
            false => filter,
        });
        let condition = condition.or_else(|| filter.is_none().then(|| "true".into()));
        let sql = format!(
            "{} {join_type} {}{}",
            left.sql,
            right.sql,
            format_conditions("ON", [condition, filter])
        );
        Some(Relation { sql, columns: scope.columns, unique_key: Vec::new(), row_count })
    }

    /// Returns the equalities of the unique key of `dimension` with columns of `fact`.
    fn generate_key_condition(&mut self, fact: &Relation, dimension: &Relation) -> Option<String> {
        let equalities = dimension.unique_key.iter().map(|&index| {
            let key = &dimension.columns[index];
            let accepts_any_domain = key.domain.is_none() || self.pick_chance(10);
            let reference =
                self.pick_matching(&fact.columns, |column| match accepts_any_domain {
                    true => {
                        column.kind == key.kind
                            || column.kind.is_exact_number() && key.kind.is_integer()
                    }
                    false => column.domain == key.domain,
                })?;
            let addend =
                if reference.kind.is_integer() && reference.bound < 1e6 && self.pick_chance(8) {
                    " + 1"
                } else {
                    ""
                };
            Some(format!("{}{addend} = {}", reference.sql, key.sql))
        });
        Some(equalities.collect::<Option<Vec<_>>>()?.join(" AND "))
            .filter(|condition| !condition.is_empty())
    }

    fn generate_lateral_join(
        &mut self,
        left: &Relation,
        pair_budget: f64,
        depth: u32,
    ) -> Option<Relation> {
        let outer = Scope {
            columns: left.columns.clone(),
            subquery_budget: pair_budget,
            subquery_depth: depth,
        };
        let (source, scope) = self.generate_subquery_source(&outer)?;
        let value = self.generate_any(&scope);
        let sql = format!("LATERAL (SELECT {} AS c0 {} ORDER BY 1 LIMIT 2)", value.sql, source.sql);
        let right = self.apply_alias(
            &sql,
            Relation { columns: vec![value.replace_sql("c0".into())], ..source },
        );
        Some(Relation {
            sql: format!(
                "{} {} {} ON true",
                left.sql,
                self.pick_option(&["JOIN", "LEFT JOIN"]),
                right.sql
            ),
            columns: [outer.columns, right.columns].concat(),
            unique_key: Vec::new(),
            row_count: left.row_count * 2.0,
        })
    }
}

fn describe_table(table: &Table, scale: usize) -> Relation {
    let keys = table.key_columns.iter().map(|&(name, sql_type, domain)| {
        let (kind, bound) = match sql_type {
            "smallint" => (Kind::SmallInt, 1e4),
            "integer" => (Kind::Integer, 1e4),
            "bigint" => (Kind::BigInt, 1e6),
            "uuid" => (Kind::Uuid, 0.0),
            _ => (Kind::Text, 0.0),
        };
        Expression { domain: Some(domain), ..Expression::new_number(name.into(), kind, bound, 0) }
    });
    let values = VALUE_COLUMNS.iter().map(|column| {
        Expression::new_number(column.name.into(), column.kind, column.bound, column.scale)
    });
    Relation {
        sql: table.name.into(),
        columns: keys.chain(values).collect(),
        unique_key: (0..table.primary_key_length).collect(),
        row_count: table.count_rows(scale) as f64,
    }
}
