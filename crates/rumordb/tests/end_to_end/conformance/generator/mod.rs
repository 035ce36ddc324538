//! A seeded generator of queries that have exactly one right answer.
//!
//! - `LIMIT` and order-dependent functions sort by all columns that they return.
//! - SQL does not define the order of evaluation, so a query has at most one operation that can
//!   fail, in the outermost select list. Elsewhere, bounds on the magnitudes rule out an overflow,
//!   and a `CASE` or a `FILTER` guards each division.
//! - A volatile call does not affect the result, unless it is evaluated for the wrong rows or twice.
//! - Rounded values, such as quotients, are only results and never keys.
//!
//! Each part of a query draws from its own random stream, and choice 0 is always the simplest. To
//! shrink a query, the caller names the draws that must yield their simplest choice.

mod aggregate;
mod evaluation_order;
mod expression;
mod from_clause;
mod predicate;
mod rewrite_shapes;
mod select;
mod window;

use std::collections::HashSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::comparison::ResultShape;
use super::tables::Domain;
use super::value::Kind;

/// The estimated number of rows or pairs of rows that one query may process.
const ROW_BUDGET: f64 = 60_000.0;

/// Marks the end of a subquery that has a window function.
const WINDOW_MARKER: &str = " /* window */";
/// Enclose a query that has grouping sets, without its `ORDER BY`.
const SETS_MARKERS: [&str; 2] = ["/* sets */ ", " /* end of sets */"];

pub struct GeneratedQuery {
    pub sql: String,
    pub shape: ResultShape,
    /// The draws that can still be simplified, outermost first.
    pub draws: Vec<u64>,
}

impl GeneratedQuery {
    /// Returns an equivalent query in which `OFFSET 0` prevents two wrong optimizations of
    /// PostgreSQL 15.18. It moves a correlated condition into a window operator, and then reuses the
    /// rows of the first outer value. And it does not sort by a constant key of grouping sets.
    pub fn format_reference_sql(&self) -> String {
        (self.sql.replace(WINDOW_MARKER, " OFFSET 0"))
            .replace(SETS_MARKERS[0], "SELECT * FROM (")
            .replace(SETS_MARKERS[1], " OFFSET 0) unsorted")
    }
}

/// Returns whether the query of `seed` is from [`rewrite_shapes`].
pub fn has_rewrite_shape(seed: u64) -> bool {
    seed % 4 == 3 || std::env::var_os("RUMORDB_ONLY_REWRITE_SHAPES").is_some()
}

pub fn generate_query(seed: u64, scale: usize, simplified_draws: &HashSet<u64>) -> GeneratedQuery {
    let mut generator = Generator {
        random: Some(StdRng::seed_from_u64(seed)),
        simplified_draws,
        draws: Vec::new(),
        scale,
        alias_count: 0,
        form: Form::Any,
        common_tables: Vec::new(),
    };
    let (sql, shape) = match has_rewrite_shape(seed) {
        true => (
            generator.generate_rewrite_shape(),
            ResultShape { is_ordered: false, rounded_columns: Vec::new() },
        ),
        false => generator.generate_statement(),
    };
    GeneratedQuery { sql, shape, draws: generator.draws }
}

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Any,
    /// `sales` joined to tables by their keys and grouped, as in most reports.
    Star,
    /// Mostly derived tables, whose keys and orders the optimizer propagates.
    Layered,
}

struct Generator<'a> {
    /// `None` inside a simplified part.
    random: Option<StdRng>,
    simplified_draws: &'a HashSet<u64>,
    draws: Vec<u64>,
    scale: usize,
    alias_count: usize,
    form: Form,
    common_tables: Vec<Relation>,
}

#[derive(Clone, Debug)]
struct Expression {
    sql: String,
    kind: Kind,
    /// An upper bound of the magnitude of a number.
    bound: f64,
    /// An upper bound of the fractional digits of a number.
    scale: u32,
    /// Present for a key column.
    domain: Option<Domain>,
    /// Whether its last digits can differ between implementations.
    is_rounded: bool,
}

/// A table expression or a query.
#[derive(Clone, Debug)]
struct Relation {
    sql: String,
    columns: Vec<Expression>,
    /// The indices of columns whose values identify a row. Empty if there are none.
    unique_key: Vec<usize>,
    /// An estimate of the upper bound.
    row_count: f64,
}

/// What an expression can refer to, and what it may cost.
#[derive(Clone, Default)]
struct Scope {
    columns: Vec<Expression>,
    /// The rows that a correlated subquery may read for each row, or 0 if none is allowed.
    subquery_budget: f64,
    /// The levels of subqueries that may follow.
    subquery_depth: u32,
}

impl Expression {
    fn new(sql: String, kind: Kind) -> Self {
        Self { sql, kind, bound: 0.0, scale: 0, domain: None, is_rounded: false }
    }

    fn new_number(sql: String, kind: Kind, bound: f64, scale: u32) -> Self {
        Self { bound, scale, ..Self::new(sql, kind) }
    }

    fn new_rounded(sql: String, kind: Kind) -> Self {
        Self { is_rounded: true, ..Self::new(sql, kind) }
    }

    /// Returns an expression that has the values of this one.
    fn replace_sql(&self, sql: String) -> Self {
        Self { sql, ..self.clone() }
    }

    /// Returns an expression that has values of this one and of `other`, if they surely fit.
    fn merge_values(&self, other: &Self, sql: String) -> Option<Self> {
        let (bound, scale) = (self.bound.max(other.bound), self.scale.max(other.scale));
        let merged = Self::new_number(sql, self.kind.max(other.kind), bound, scale);
        (merged.kind != Kind::Numeric || merged.is_in_range()).then_some(merged)
    }

    /// Returns whether every value is exact in its type, with digits to spare for a sum.
    fn is_in_range(&self) -> bool {
        match self.kind {
            Kind::SmallInt => self.bound < 32767.0,
            Kind::Integer => self.bound < 2147483647.0,
            Kind::BigInt => self.bound < 9e18,
            Kind::Numeric => self.scale <= 20 && self.bound * 10f64.powi(self.scale as i32) < 1e31,
            Kind::Real => self.bound < 1e2,
            _ => self.bound < 1e6,
        }
    }
}

impl Generator<'_> {
    fn draw_seed(&mut self) -> Option<u64> {
        let draw = self.random.as_mut()?.random();
        let draw = Some(draw).filter(|draw| !self.simplified_draws.contains(draw))?;
        self.draws.push(draw);
        Some(draw)
    }

    /// Runs `generate` on a random stream of its own.
    fn generate_part<T>(&mut self, generate: impl FnOnce(&mut Self) -> T) -> T {
        let random = self.draw_seed().map(StdRng::seed_from_u64);
        let outer_random = std::mem::replace(&mut self.random, random);
        let part = generate(self);
        self.random = outer_random;
        part
    }

    /// Generates a part with the probability `percent`.
    fn generate_optional<T>(
        &mut self,
        percent: usize,
        generate: impl FnOnce(&mut Self) -> T,
    ) -> Option<T> {
        self.generate_part(|this| this.pick_chance(percent).then(|| generate(this)))
    }

    /// Generates from 1 to `max_count` parts, each with the probability `percent`.
    fn generate_list<T>(
        &mut self,
        max_count: usize,
        percent: usize,
        mut generate: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        let mut parts: Vec<_> =
            (0..max_count).filter_map(|_| self.generate_optional(percent, &mut generate)).collect();
        if parts.is_empty() {
            parts.push(self.generate_part(generate));
        }
        parts
    }

    fn pick_index(&mut self, count: usize) -> usize {
        self.draw_seed().map_or(0, |draw| (draw % count as u64) as usize)
    }

    fn pick_chance(&mut self, percent: usize) -> bool {
        self.pick_index(100) >= 100 - percent
    }

    fn pick_option<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.pick_index(options.len())].clone()
    }

    fn pick_matching<T: Clone>(
        &mut self,
        options: &[T],
        matches: impl Fn(&T) -> bool,
    ) -> Option<T> {
        let options: Vec<_> = options.iter().filter(|option| matches(option)).collect();
        (!options.is_empty()).then(|| self.pick_option(&options).clone())
    }

    fn create_alias(&mut self) -> String {
        self.alias_count += 1;
        format!("t{}", self.alias_count)
    }
}

fn join_sql<'a>(expressions: impl IntoIterator<Item = &'a Expression>) -> String {
    expressions.into_iter().map(|expression| expression.sql.as_str()).collect::<Vec<_>>().join(", ")
}
