//! The type of an undeclared parameter whose uses imply different types.
//!
//! Its first use decides, as in `VALUES ($1::timestamp, $1::date)`. PostgreSQL analyzes the clauses in
//! another order than the planner. To get the type that each use implies, the statement is described
//! with a separate parameter for each.

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use itertools::Itertools;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState};

use super::Plan;
use super::query::QueryContext;
use crate::parser::syntax::parse_parameter_index;
use crate::values::{ParameterType, TypeFamily, get_type_family};

const AMBIGUOUS_PARAMETER: SqlState = SqlState(*b"42P08");

/// The clauses of a statement or a subquery, in the order in which PostgreSQL analyzes them.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Clause {
    #[default]
    Start,
    From,
    /// The select list, `VALUES`, or the `SET` of `DO UPDATE`.
    Values,
    Where,
    Having,
    OrderBy,
    GroupBy,
    Limit,
    Returning,
    UpdateSet,
}

/// A position within one pair of parentheses. Positions are ordered as PostgreSQL analyzes them.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    /// Counts the operands of a set operation. `ON CONFLICT` follows the last one.
    part_index: usize,
    clause: Clause,
    token_index: usize,
}

/// One occurrence of a parameter.
struct ParameterUse {
    parameter_index: usize,
    token_index: usize,
    /// Its position in each enclosing pair of parentheses, from the outermost on.
    path: Vec<Position>,
    /// The number of clauses that start before it.
    clause_index: usize,
    /// Whether it is a whole item of `VALUES` or `SET`, which gets its type after the other items.
    is_assigned_value: bool,
}

impl Plan {
    /// Gives each of `parameters` that has no type, and whose uses imply different ones, the first of those.
    pub(super) fn infer_repeated_parameters(
        &self,
        parameters: &mut [Option<ParameterType>],
        context: &QueryContext,
    ) -> SqlResult<()> {
        if parameters.iter().all(Option::is_some) {
            return Ok(());
        }
        let mut tokenizer = Tokenizer::new(&PostgreSqlDialect {}, &self.text).with_unescape(false);
        let tokens = tokenizer.tokenize().map_err(|error| SqlError::internal(error.message))?;
        let mut uses = list_parameter_uses(&tokens);
        let use_counts = uses.iter().counts_by(|found| found.parameter_index);
        uses.retain(|found| {
            use_counts[&found.parameter_index] > 1
                && matches!(parameters.get(found.parameter_index), Some(None))
        });
        if uses.is_empty() {
            return Ok(());
        }
        uses.sort_by(|left, right| {
            (left.parameter_index, &left.path).cmp(&(right.parameter_index, &right.path))
        });
        let Ok(implied_types) = self.infer_use_types(&tokens, &uses, parameters.to_vec(), context)
        else {
            uses.dedup_by_key(|found| found.parameter_index);
            return self.apply_first_uses(&tokens, &uses, parameters, context);
        };
        let typed_uses = uses.iter().zip(&implied_types);
        let typed_uses = typed_uses
            .filter_map(|(found, implied)| Some((found, implied.as_ref()?)))
            .collect_vec();
        for uses in
            typed_uses.chunk_by(|left, right| left.0.parameter_index == right.0.parameter_index)
        {
            check_implied_types(uses)?;
            let (first_use, first_type) = uses[0];
            if uses.iter().any(|(_, implied)| implied.oid != first_type.oid)
                && uses.iter().any(|(_, implied)| is_blank_padded(implied).is_none())
            {
                parameters[first_use.parameter_index] = Some(first_type.clone());
            }
        }
        Ok(())
    }

    /// Gives `parameters` the types of `first_uses`, if later uses have no type of their own, as in
    /// `$1::date, $1 - $1`. Meanwhile those have the types that the planner's order gives them.
    fn apply_first_uses(
        &self,
        tokens: &[Token],
        first_uses: &[ParameterUse],
        parameters: &mut [Option<ParameterType>],
        context: &QueryContext,
    ) -> SqlResult<()> {
        let Ok(planned_types) = self.infer_parameters(parameters.to_vec(), context) else {
            return Ok(());
        };
        let first_types = self
            .infer_use_types(tokens, first_uses, planned_types.clone(), context)
            .map_err(|_| {
                SqlError::unsupported(
                    "a repeated undeclared parameter whose first use does not imply its type",
                )
                .with_hint("Declare its type, or cast each use.")
            })?;
        for (found, first_type) in first_uses.iter().zip(first_types) {
            let planned_oid =
                planned_types[found.parameter_index].as_ref().map(|planned| planned.oid);
            parameters[found.parameter_index] =
                first_type.filter(|first| Some(first.oid) != planned_oid);
        }
        Ok(())
    }

    /// Returns the type that each of `uses` implies as a parameter of its own, beside `parameters`.
    fn infer_use_types(
        &self,
        tokens: &[Token],
        uses: &[ParameterUse],
        mut parameters: Vec<Option<ParameterType>>,
        context: &QueryContext,
    ) -> SqlResult<Vec<Option<ParameterType>>> {
        let (mut tokens, parameter_count) = (tokens.to_vec(), parameters.len());
        for found in uses {
            parameters.push(None);
            tokens[found.token_index] = Token::Placeholder(format!("${}", parameters.len()));
        }
        let plan = Self::build(tokens.iter().join(""), false, self.name_scope.clone())?;
        Ok(plan.infer_parameters(parameters, context)?.split_off(parameter_count))
    }
}

/// Fails unless the first of `uses`, which are of one parameter, decides its type.
fn check_implied_types(uses: &[(&ParameterUse, &ParameterType)]) -> SqlResult<()> {
    let (first_use, first_type) = uses[0];
    let number = first_use.parameter_index + 1;
    let first_uses = uses.iter().unique_by(|(found, _)| found.clause_index);
    if !first_uses.filter_map(|(_, implied)| is_blank_padded(implied)).all_equal() {
        return Err(SqlError::unsupported(format_args!(
            "the use of the undeclared parameter ${number} as CHAR and as another string type"
        ))
        .with_hint("Declare its type, or use two parameters."));
    }
    // The first use of the clause that is not an assigned value decides before those.
    let mut rivals = uses.iter().filter(|(found, _)| found.clause_index == first_use.clause_index);
    let rival = (rivals.clone().find(|(found, _)| !found.is_assigned_value))
        .or_else(|| rivals.find(|(_, implied)| implied.oid != first_type.oid));
    // A string or an integer keeps all of its input, so it cannot truncate the other uses.
    let is_lossless = matches!(
        get_type_family(first_type.column_type),
        TypeFamily::Character | TypeFamily::Integer
    );
    match rival.filter(|_| first_use.is_assigned_value && !is_lossless) {
        Some((_, implied)) if implied.oid != first_type.oid => {
            let message = format!(
                "inconsistent types deduced for parameter ${number}: {} versus {}",
                first_type.column_type, implied.column_type
            );
            Err(SqlError::new(AMBIGUOUS_PARAMETER, message))
        }
        _ => Ok(()),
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

fn list_parameter_uses(tokens: &[Token]) -> Vec<ParameterUse> {
    let get_keyword = |token: &Token| match token {
        Token::Word(word) => word.keyword,
        _ => Keyword::NoKeyword,
    };
    let words =
        tokens.iter().enumerate().filter(|(_, token)| !matches!(token, Token::Whitespace(_)));
    let words = [(0, &Token::EOF)].into_iter().chain(words).chain([(0, &Token::EOF)]);
    let (mut uses, mut outer_positions, mut position) =
        (Vec::new(), Vec::new(), Position::default());
    let (mut clause_index, mut assignment_depth) = (0, None);
    for ((_, previous), (token_index, token), (_, next)) in words.tuple_windows() {
        position.token_index = token_index;
        let keyword = get_keyword(token);
        if let Some(clause) = match_clause(get_keyword(previous), keyword) {
            position.clause = clause;
            position.part_index +=
                usize::from(matches!(keyword, Keyword::SELECT | Keyword::CONFLICT));
            clause_index += 1;
            if outer_positions.is_empty() {
                assignment_depth =
                    [Keyword::SET, Keyword::VALUES].iter().position(|&other| other == keyword);
            }
        }
        match token {
            Token::LParen => outer_positions.push(std::mem::take(&mut position)),
            Token::RParen => position = outer_positions.pop().unwrap_or_default(),
            Token::Placeholder(name) if let Ok(parameter_index) = parse_parameter_index(name) => {
                let is_assigned_value = assignment_depth == Some(outer_positions.len())
                    && matches!(previous, Token::Eq | Token::LParen | Token::Comma)
                    && *next == Token::Comma;
                let path = outer_positions.iter().copied().chain([position]).collect();
                uses.push(ParameterUse {
                    parameter_index,
                    token_index,
                    path,
                    clause_index,
                    is_assigned_value,
                });
            }
            _ => {}
        }
    }
    uses
}

/// Returns the clause that starts with `keyword`, if that follows `previous`.
fn match_clause(previous: Keyword, keyword: Keyword) -> Option<Clause> {
    Some(match (previous, keyword) {
        (Keyword::DISTINCT, Keyword::FROM) => return None,
        (_, Keyword::FROM) => Clause::From,
        (_, Keyword::SELECT | Keyword::VALUES) | (Keyword::UPDATE, Keyword::SET) => Clause::Values,
        (Keyword::ON, Keyword::CONFLICT) => Clause::Start,
        (_, Keyword::WHERE) => Clause::Where,
        (_, Keyword::HAVING) => Clause::Having,
        (Keyword::ORDER, Keyword::BY) => Clause::OrderBy,
        (Keyword::GROUP, Keyword::BY) => Clause::GroupBy,
        (_, Keyword::LIMIT | Keyword::OFFSET | Keyword::FETCH) => Clause::Limit,
        (_, Keyword::RETURNING) => Clause::Returning,
        (_, Keyword::SET) => Clause::UpdateSet,
        _ => return None,
    })
}
