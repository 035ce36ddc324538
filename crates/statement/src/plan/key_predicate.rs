//! Recognizes predicates that name their rows by full primary keys.
//!
//! Such a predicate is a formula of `AND` and `OR` over comparisons of key columns with values that
//! come from the statement itself. For the key `(store, item)`, the predicate
//! `store = 1 AND item IN (7, 8)` names the keys `(1, 7)` and `(1, 8)`. Listing the keys reads no
//! stored row, so a node that is cut off can do it.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr};
use itertools::Itertools;
use rumordb_sql::{PgType, parse_elements, resolve_type_oid};
use rumordb_types::{ColumnType, TableSchema, Value};

use super::key::TableScope;
use super::{Bindings, Operand};
use crate::limits::MAX_LISTED_KEY_COUNT;
use crate::parser::syntax;
use crate::values::{Argument, Row};

/// The keys that a `WHERE` clause names.
pub struct KeyPredicate {
    root: Term,
    /// The queries that compute key values, such as the `VALUES` list of `UPDATE ... FROM`.
    pub queries: Vec<KeyQuery>,
    /// Whether every listed key satisfies the clause. Otherwise it must be evaluated for each.
    pub is_exact: bool,
}

/// The reason why the keys of a [`KeyPredicate`] cannot be listed.
pub enum KeyListError {
    /// They are more than [`MAX_LISTED_KEY_COUNT`].
    TooManyKeys,
    /// A value is invalid, or may equal several of its column's type. A query of the table then decides
    /// what the comparison means.
    NeedsQuery,
}

/// A query whose result has `column_count` columns if the clause is valid.
pub struct KeyQuery {
    pub statement: Arc<ast::Statement>,
    pub column_count: usize,
}

/// A list of values for some key `columns`, which are indices into the table's columns.
struct Term {
    columns: Vec<usize>,
    source: Source,
}

enum Source {
    /// One operand for each column, row after row.
    Operands(Vec<Operand>),
    /// The elements of an array, for one column.
    Array(Operand),
    /// The rows of the query with this index.
    Query(usize),
    /// All combinations of terms with disjoint columns.
    Product(Vec<Term>),
    /// The rows of terms with equal sets of columns.
    Union(Vec<Term>),
}

impl KeyPredicate {
    /// Matches `selection`, which may also refer to `joined_tables`.
    pub fn match_selection(
        scope: &TableScope,
        selection: &Expr,
        joined_tables: &[ast::TableWithJoins],
        match_operand: impl FnMut(&Expr, ColumnType) -> Option<Operand>,
    ) -> Option<Self> {
        let schema = &scope.table.schema;
        let mut matcher = Matcher { scope, match_operand, queries: Vec::new(), is_exact: true };
        let root = matcher.match_conjunction(selection, joined_tables)?;
        let predicate = Self { root, queries: matcher.queries, is_exact: matcher.is_exact };
        (predicate.root.columns.len() == schema.primary_key.len()
            && !predicate.has_ambiguous_parameter(schema))
        .then_some(predicate)
    }

    /// Returns whether the clause consists of one operand for each key column.
    pub fn is_single_key(&self) -> bool {
        self.is_direct() && self.list_operands().len() == self.root.columns.len()
    }

    /// Returns whether the clause consists of scalar operands, whose types need no binder.
    pub fn is_direct(&self) -> bool {
        let has_operands = |term: &&Term| matches!(term.source, Source::Operands(_));
        self.is_exact && self.list_leaves().iter().all(has_operands)
    }

    /// Returns the scalar operands, each with the index of its column.
    pub fn list_operands(&self) -> Vec<(&Operand, usize)> {
        let mut pairs = Vec::new();
        for Term { columns, source } in self.list_leaves() {
            if let Source::Operands(operands) = source {
                pairs.extend(operands.iter().zip(columns.iter().copied().cycle()));
            }
        }
        pairs
    }

    /// Returns the distinct keys, given the values of each of the `queries`, row after row.
    pub fn evaluate_keys(
        &self,
        schema: &TableSchema,
        bindings: &Bindings,
        query_values: &[Vec<Argument>],
    ) -> Result<Vec<Row>, KeyListError> {
        let mut keys = self.root.evaluate_keys(schema, bindings, query_values)?;
        keys.sort_unstable();
        keys.dedup();
        Ok(keys)
    }

    fn list_leaves(&self) -> Vec<&Term> {
        let (mut leaves, mut pending) = (Vec::new(), vec![&self.root]);
        while let Some(term) = pending.pop() {
            match &term.source {
                Source::Product(terms) | Source::Union(terms) => pending.extend(terms.iter().rev()),
                _ => leaves.push(term),
            }
        }
        leaves
    }

    /// Returns whether one parameter is used both as a CHAR and as another type. Its first use then
    /// decides whether trailing spaces count in the others, which requires a query.
    fn has_ambiguous_parameter(&self, schema: &TableSchema) -> bool {
        let uses = self.list_operands().into_iter().filter_map(|(operand, column)| {
            let (index, column_type) =
                operand.infer_parameter(schema.columns[column].column_type)?;
            Some((index, matches!(column_type, ColumnType::Char { .. })))
        });
        !uses.unique().map(|(index, _)| index).all_unique()
    }
}

impl Term {
    /// Returns keys in which the columns that the term lacks are NULL.
    fn evaluate_keys(
        &self,
        schema: &TableSchema,
        bindings: &Bindings,
        query_values: &[Vec<Argument>],
    ) -> Result<Vec<Row>, KeyListError> {
        let evaluate_term = |term: &Self| term.evaluate_keys(schema, bindings, query_values);
        match &self.source {
            Source::Product(terms) => {
                terms[1..].iter().try_fold(evaluate_term(&terms[0])?, |keys, term| {
                    combine_keys(&keys, &evaluate_term(term)?)
                })
            }
            Source::Union(terms) => terms.iter().try_fold(Vec::new(), |mut keys, term| {
                keys.extend(evaluate_term(term)?);
                check_key_count(keys.len()).map(|()| keys)
            }),
            _ => self.evaluate_leaf(schema, bindings, query_values).ok_or(KeyListError::NeedsQuery),
        }
    }

    /// Does the same for a term without other terms.
    fn evaluate_leaf(
        &self,
        schema: &TableSchema,
        bindings: &Bindings,
        query_values: &[Vec<Argument>],
    ) -> Option<Vec<Row>> {
        let types = self.columns.iter().map(|&column| schema.columns[column].column_type).cycle();
        let convert_arguments = |arguments: &[Argument]| -> Option<Vec<Value>> {
            let convert_argument = |(argument, target): (&Argument, _)| {
                argument.convert_to_key(target, bindings.time_zone)
            };
            arguments.iter().zip(types.clone()).map(convert_argument).collect()
        };
        let mut values: Vec<Value> = match &self.source {
            Source::Operands(operands) => {
                let string_type = match self.columns[..] {
                    [column] => {
                        find_wider_time_type(schema.columns[column].column_type, operands, bindings)
                    }
                    _ => None,
                };
                let evaluate_operand = |(operand, target): (&Operand, _)| match string_type {
                    Some(string_type)
                        if let string @ Argument::Untyped(_) =
                            &*operand.evaluate(bindings).ok()? =>
                    {
                        let time = string.cast_to_type(string_type, bindings.time_zone).ok()?;
                        time.convert_to_key(target, bindings.time_zone)
                    }
                    _ => operand.evaluate_key(bindings, target),
                };
                operands.iter().zip(types.clone()).map(evaluate_operand).collect::<Option<_>>()?
            }
            Source::Array(operand) => match &*operand.evaluate(bindings).ok()? {
                Argument::Null | Argument::Array(_, None) => Vec::new(),
                Argument::Array(_, Some(elements)) => convert_arguments(elements)?,
                Argument::Untyped(text) => {
                    let elements = parse_elements(text).ok()?.into_iter().flatten();
                    convert_arguments(&elements.map(Argument::Untyped).collect_vec())?
                }
                _ => return None,
            },
            Source::Query(index) => convert_arguments(&query_values[*index])?,
            Source::Product(_) | Source::Union(_) => return None,
        };
        let build_key = |values: &mut [Value]| {
            let take_value = |column| {
                let position = self.columns.iter().position(|other| other == column);
                position.map_or(Value::Null, |at| std::mem::replace(&mut values[at], Value::Null))
            };
            schema.primary_key.iter().map(take_value).collect()
        };
        // NULL equals no key.
        let rows = values.chunks_mut(self.columns.len());
        Some(rows.filter(|values| !values.contains(&Value::Null)).map(build_key).collect())
    }
}

/// Returns every combination of two lists of partial keys with disjoint columns.
fn combine_keys(left: &[Row], right: &[Row]) -> Result<Vec<Row>, KeyListError> {
    // NULL is the lowest value.
    let merge_pair = |(left, right): (&Row, &Row)| {
        left.iter().zip(right).map(|(left, right)| left.max(right).clone()).collect()
    };
    check_key_count(left.len() * right.len())?;
    Ok(left.iter().cartesian_product(right).map(merge_pair).collect())
}

/// Fails if a statement may not list `key_count` keys.
pub fn check_key_count(key_count: usize) -> Result<(), KeyListError> {
    (key_count <= MAX_LISTED_KEY_COUNT).then_some(()).ok_or(KeyListError::TooManyKeys)
}

/// Builds terms in time linear in the clause. It recurses only where parentheses nest.
struct Matcher<'a, F> {
    scope: &'a TableScope,
    match_operand: F,
    queries: Vec<KeyQuery>,
    is_exact: bool,
}

impl<F: FnMut(&Expr, ColumnType) -> Option<Operand>> Matcher<'_, F> {
    fn match_conjunction(
        &mut self,
        expression: &Expr,
        joined_tables: &[ast::TableWithJoins],
    ) -> Option<Term> {
        let (mut terms, mut columns) = (Vec::new(), Vec::new());
        let mut other_conjuncts = Vec::new();
        for conjunct in syntax::split_conjunction(expression) {
            let is_disjoint = |term: &Term| !term.columns.iter().any(|new| columns.contains(new));
            match self.match_conjunct(conjunct).filter(is_disjoint) {
                Some(term) => {
                    columns.extend(&term.columns);
                    terms.push(term);
                }
                None => other_conjuncts.push(conjunct),
            }
        }
        self.is_exact &= other_conjuncts.is_empty() && joined_tables.is_empty();
        if let Some(term) = self.match_join(&other_conjuncts, &columns, joined_tables) {
            columns.extend(&term.columns);
            terms.push(term);
        }
        if terms.len() <= 1 {
            return terms.pop();
        }
        Some(Term { columns, source: Source::Product(terms) })
    }

    /// Matches the `conjuncts` that equate key columns other than `known_columns` with expressions
    /// of `joined_tables`.
    fn match_join(
        &mut self,
        conjuncts: &[&Expr],
        known_columns: &[usize],
        joined_tables: &[ast::TableWithJoins],
    ) -> Option<Term> {
        let equalities = conjuncts.iter().filter_map(|conjunct| self.match_equality(conjunct));
        let (columns, values): (Vec<_>, Vec<_>) = equalities
            .flat_map(|(columns, row)| columns.into_iter().zip(syntax::split_row(row)))
            .filter(|(column, _)| !known_columns.contains(column))
            .map(|(column, value)| (column, value.clone()))
            .unique_by(|(column, _)| *column)
            .unzip();
        if columns.is_empty() || joined_tables.is_empty() {
            return None;
        }
        let projection = syntax::build_projection(values);
        let query = syntax::build_select(projection, joined_tables.to_vec(), None).ok()?;
        Some(self.add_query(columns, query))
    }

    fn match_conjunct(&mut self, conjunct: &Expr) -> Option<Term> {
        match conjunct {
            Expr::BinaryOp { op: BinaryOperator::Or, .. } => {
                let alternatives = syntax::split_operands(conjunct, &BinaryOperator::Or);
                let terms = alternatives.into_iter().map(|part| self.match_conjunction(part, &[]));
                let terms: Vec<_> = terms.collect::<Option<_>>()?;
                let sort_columns = |term: &Term| term.columns.iter().copied().sorted().collect();
                let columns = terms.iter().map(sort_columns).all_equal_value().ok()?;
                Some(Term { columns, source: Source::Union(terms) })
            }
            Expr::InList { expr, list, negated: false } => {
                self.match_rows(self.match_key_columns(expr)?, list)
            }
            Expr::InSubquery { expr, subquery, negated: false } => {
                let query = ast::Statement::Query(subquery.clone());
                Some(self.add_query(self.match_key_columns(expr)?, query))
            }
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
                self.match_any(self.match_key_columns(left)?, right)
            }
            _ => {
                let (columns, row) = self.match_equality(conjunct)?;
                self.match_rows(columns, std::slice::from_ref(row))
            }
        }
    }

    /// Matches `columns = ANY (values)`.
    fn match_any(&mut self, columns: Vec<usize>, values: &Expr) -> Option<Term> {
        if let Expr::Subquery(query) = values {
            return Some(self.add_query(columns, ast::Statement::Query(query.clone())));
        }
        if let (Some(operand), 1) = (Operand::match_expression(values), columns.len()) {
            return Some(Term { columns, source: Source::Array(operand) });
        }
        let elements = syntax::build_call("unnest", [values.clone()]).ok()?;
        let query = syntax::build_select(syntax::build_projection([elements]), Vec::new(), None);
        Some(self.add_query(columns, query.ok()?))
    }

    /// Returns the key columns on one side of an equality, and its other side.
    fn match_equality<'a>(&self, conjunct: &'a Expr) -> Option<(Vec<usize>, &'a Expr)> {
        let Expr::BinaryOp { left, op: BinaryOperator::Eq, right } = conjunct else { return None };
        let match_sides = |columns, row: &'a Expr| Some((self.match_key_columns(columns)?, row));
        match_sides(left, right).or_else(|| match_sides(right, left))
    }

    /// Matches a key column, or a row of distinct key columns.
    fn match_key_columns(&self, row: &Expr) -> Option<Vec<usize>> {
        let is_key = |column: &usize| self.scope.table.schema.primary_key.contains(column);
        let match_field = |field| self.scope.match_column(field).filter(is_key);
        let columns: Vec<_> =
            syntax::split_row(row).into_iter().map(match_field).collect::<Option<_>>()?;
        columns.iter().all_unique().then_some(columns)
    }

    fn match_rows(&mut self, columns: Vec<usize>, rows: &[Expr]) -> Option<Term> {
        let mut operands = Vec::new();
        for fields in rows.iter().map(syntax::split_row) {
            if fields.len() != columns.len() {
                return None;
            }
            for (value, &column) in fields.into_iter().zip(&columns) {
                let column_type = self.scope.table.schema.columns[column].column_type;
                // A CHAR equals every VARCHAR that differs from it only in trailing spaces.
                if matches!(column_type, ColumnType::Varchar { .. })
                    && syntax::contains_expression(value, is_cast_to_char)
                {
                    return None;
                }
                operands.push((self.match_operand)(value, column_type)?);
            }
        }
        Some(Term { columns, source: Source::Operands(operands) })
    }

    fn add_query(&mut self, columns: Vec<usize>, query: ast::Statement) -> Term {
        self.queries.push(KeyQuery { statement: query.into(), column_count: columns.len() });
        Term { columns, source: Source::Query(self.queries.len() - 1) }
    }
}

/// Returns the type of the strings in the `IN` list `operands`, if a timestamp among them makes it
/// wider than `column_type`.
fn find_wider_time_type(
    column_type: ColumnType,
    operands: &[Operand],
    bindings: &Bindings,
) -> Option<ColumnType> {
    let types = [ColumnType::Date, ColumnType::Timestamp, ColumnType::TimestampTz];
    let find_rank = |time_type| types.iter().position(|&other| other == time_type);
    let column_rank = find_rank(column_type)?;
    let ranks = operands.iter().filter_map(|operand| match *operand.evaluate(bindings).ok()? {
        Argument::Typed(operand_type, _) => find_rank(operand_type),
        _ => None,
    });
    ranks.max().filter(|&rank| rank > column_rank).map(|rank| types[rank])
}

fn is_cast_to_char(expression: &Expr) -> bool {
    let (Expr::Cast { data_type, .. } | Expr::TypedString(ast::TypedString { data_type, .. })) =
        expression
    else {
        return false;
    };
    let char_oid = PgType::from_column_type(ColumnType::Char { length: 1 }).oid;
    resolve_type_oid(data_type) == Ok(char_oid)
}
