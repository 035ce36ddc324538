//! Refuses an undeclared parameter that is a `CHAR` in one clause and another string in another.
//!
//! Its first use decides its type, and so whether its trailing spaces count. PostgreSQL analyzes the
//! clauses in another order than the binder. To get the type that each clause implies, the statement
//! is described again with a separate parameter in each.

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword::{
    self, BY, FROM, HAVING, ON, RETURNING, SELECT, SET, VALUES, WHERE, WINDOW,
};
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use itertools::Itertools;
use rumordb_types::{ColumnType, SqlError, SqlResult};

use super::Plan;
use super::query::QueryContext;
use crate::values::ParameterType;

const CLAUSE_KEYWORDS: [Keyword; 10] =
    [SELECT, FROM, ON, WHERE, BY, HAVING, WINDOW, VALUES, SET, RETURNING];

impl Plan {
    /// Fails if the type of one of `parameters` depends on the order of the clauses.
    pub(super) fn check_repeated_parameters(
        &self,
        parameters: &[ParameterType],
        declared_oids: &[u32],
        context: &QueryContext,
    ) -> SqlResult<()> {
        let is_inferred_string = |index: usize| {
            let oid = declared_oids.get(index).copied().unwrap_or(0);
            parameters.get(index).and_then(is_blank_padded).is_some()
                && matches!(ParameterType::from_oid(oid, true), Ok(None))
        };
        if !(0..parameters.len()).any(is_inferred_string) {
            return Ok(());
        }
        let (text, sources) = separate_clauses(&self.text, parameters.len(), is_inferred_string)?;
        if sources.len() == parameters.len() {
            return Ok(());
        }
        // An expression may have to equal another with the same parameter, as in `GROUP BY`.
        let Ok(description) = Self::build(text, false, self.name_scope.clone())
            .and_then(|plan| plan.describe_statement(declared_oids, context))
        else {
            return Ok(());
        };
        let uses = sources.into_iter().zip(&description.parameters);
        let uses = uses.filter_map(|(source, copy)| Some((source, is_blank_padded(copy)?)));
        match uses.unique().map(|(source, _)| source + 1).duplicates().next() {
            Some(number) => Err(SqlError::unsupported(format_args!(
                "the use of the undeclared parameter ${number} as CHAR and as another string type"
            ))
            .with_hint("Declare its type, or use two parameters.")),
            None => Ok(()),
        }
    }
}

/// Returns whether `parameter` is a `CHAR`, or `None` if it is no string.
fn is_blank_padded(parameter: &ParameterType) -> Option<bool> {
    match parameter.column_type {
        ColumnType::Char { .. } => Some(true),
        ColumnType::Text | ColumnType::Varchar { .. } => Some(false),
        _ => None,
    }
}

/// Gives each selected parameter a new number in each further clause that uses it. Returns the new
/// text, and for each of its parameters the index of the original one.
fn separate_clauses(
    text: &str,
    parameter_count: usize,
    is_selected: impl Fn(usize) -> bool,
) -> SqlResult<(String, Vec<usize>)> {
    let mut tokenizer = Tokenizer::new(&PostgreSqlDialect {}, text).with_unescape(false);
    let mut tokens = tokenizer.tokenize().map_err(|error| SqlError::internal(error.message))?;
    let mut sources = Vec::from_iter(0..parameter_count);
    let mut last_uses = vec![None; parameter_count];
    let mut clause_index = 0;
    for token in &mut tokens {
        if matches!(token, Token::Word(word) if CLAUSE_KEYWORDS.contains(&word.keyword)) {
            clause_index += 1;
        } else if let Token::Placeholder(name) = token
            && let Ok(number @ 1..) = name.trim_start_matches('$').parse::<usize>()
            && is_selected(number - 1)
        {
            let last_use = last_uses[number - 1].get_or_insert((clause_index, number));
            if last_use.0 != clause_index {
                sources.push(number - 1);
                *last_use = (clause_index, sources.len());
            }
            *name = format!("${}", last_use.1);
        }
    }
    Ok((tokens.iter().join(""), sources))
}
