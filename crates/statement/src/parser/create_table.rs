//! The parts of `CREATE TABLE` that `sqlparser` lacks: `DISTRIBUTED`, `WITH`, and the full forms of `AS` and `LIKE`.

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::cursor::refuse_statement;
use super::storage_parameters::{StorageParameters, parse_parameter_list};
use super::{
    ParserResult, Statement, consume_words, expect_words, is_word, parse_name_list, parse_tokens,
};

/// The `DISTRIBUTED` clause of `CREATE TABLE`.
#[derive(Clone)]
pub enum DistributionClause {
    Columns(Vec<String>),
    Replicated,
}

/// How long a table or a view exists.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Persistence {
    #[default]
    Permanent,
    /// `TEMPORARY`.
    Session,
    /// `TEMPORARY` with `ON COMMIT DROP`.
    Transaction,
}

/// The clauses that both forms of `CREATE TABLE` have.
#[derive(Default)]
pub struct TableOptions {
    pub persistence: Persistence,
    pub distribution: Option<DistributionClause>,
    pub parameters: StorageParameters,
}

/// `CREATE TABLE name [(column_names)] [WITH (parameters)] AS query [WITH [NO] DATA]`.
pub struct CreateTableAs {
    pub name: ast::ObjectName,
    pub if_not_exists: bool,
    pub column_names: Vec<String>,
    pub query: Box<ast::Query>,
    pub has_data: bool,
    pub options: TableOptions,
}

/// `CREATE TABLE name (LIKE source_name [INCLUDING part | EXCLUDING part ...])`.
pub struct CreateTableLike {
    pub name: ast::ObjectName,
    pub if_not_exists: bool,
    pub source_name: ast::ObjectName,
    /// Each listed part in lower case, and whether it is included.
    parts: Vec<(&'static str, bool)>,
    pub options: TableOptions,
}

impl CreateTableLike {
    /// Returns whether the new table gets `part` of its source. The last option that covers it applies.
    pub fn includes_part(&self, part: &str) -> bool {
        self.parts
            .iter()
            .rfind(|listed| [part, "all"].contains(&listed.0))
            .is_some_and(|listed| listed.1)
    }
}

/// If `tokens` are a `CREATE TABLE`, removes the words between those two and returns their meaning.
pub(super) fn take_persistence(tokens: &mut Vec<Token>) -> Option<Persistence> {
    const MODIFIERS: [&str; 5] = ["global", "local", "temp", "temporary", "unlogged"];
    let is_any_word = |token: &Token, words: &[&str]| words.iter().any(|word| is_word(token, word));
    let end = (1..tokens.len()).find(|&index| !is_any_word(&tokens[index], &MODIFIERS))?;
    if !is_word(&tokens[0], "create") || !is_word(&tokens[end], "table") {
        return None;
    }
    // An unlogged table is stored like any other, which only makes it more durable.
    let is_temporary =
        tokens.drain(1..end).any(|token| is_any_word(&token, &["temp", "temporary"]));
    Some(if is_temporary { Persistence::Session } else { Persistence::Permanent })
}

/// Parses `tokens`, which start with `CREATE TABLE`.
pub(super) fn parse_create_table(
    mut tokens: Vec<Token>,
    persistence: Persistence,
) -> SqlResult<Statement> {
    super::identity::expand_identity_clauses(&mut tokens)?;
    let options = TableOptions {
        distribution: take_distribution_clause(&mut tokens)?,
        parameters: take_parameters(&mut tokens)?,
        persistence: take_commit_action(&mut tokens, persistence)?,
    };
    parse_tokens(tokens, |parser| {
        if let Some((if_not_exists, name)) = parser.maybe_parse(parse_like_prefix)? {
            let (source_name, parts) =
                (parser.parse_object_name(false)?, parse_like_parts(parser)?);
            if parser.peek_token_ref().token == Token::Comma {
                return Ok(refuse_statement(parser, "LIKE beside other columns or constraints"));
            }
            parser.expect_token(&Token::RParen)?;
            let statement = CreateTableLike { name, if_not_exists, source_name, parts, options };
            return Ok(Statement::CreateTableLike(statement));
        }
        let Some((if_not_exists, name, column_names)) = parser.maybe_parse(parse_as_prefix)? else {
            return Ok(match parser.parse_statement()? {
                ast::Statement::CreateTable(table) => {
                    Statement::CreateTable(Box::new(table), options)
                }
                statement => Statement::Other(Box::new(statement)),
            });
        };
        let query = parser.parse_query()?;
        let has_data = consume_words(parser, "with data") || !consume_words(parser, "with no data");
        let statement =
            CreateTableAs { name, if_not_exists, column_names, query, has_data, options };
        Ok(Statement::CreateTableAs(statement))
    })
}

/// Returns `SELECT ... INTO name` as `CREATE TABLE name AS`, and any other `statement` as it is.
pub(super) fn convert_select_into(mut statement: ast::Statement) -> Statement {
    if let ast::Statement::Query(query) = &mut statement
        && let ast::SetExpr::Select(select) = &mut *query.body
        && let Some(into) = select.into.as_ref()
        && let Some(parts) = match &into.targets[..] {
            [ast::Expr::Identifier(name)] => Some(vec![name.clone()]),
            [ast::Expr::CompoundIdentifier(parts)] => Some(parts.clone()),
            _ => None,
        }
    {
        let persistence =
            if into.temporary { Persistence::Session } else { Persistence::Permanent };
        select.into = None;
        return Statement::CreateTableAs(CreateTableAs {
            name: parts.into(),
            if_not_exists: false,
            column_names: Vec::new(),
            query: query.clone(),
            has_data: true,
            options: TableOptions { persistence, ..TableOptions::default() },
        });
    }
    Statement::Other(Box::new(statement))
}

/// Parses `CREATE TABLE [IF NOT EXISTS] name`.
fn parse_table_name(parser: &mut Parser) -> ParserResult<(bool, ast::ObjectName)> {
    expect_words(parser, "create table")?;
    Ok((consume_words(parser, "if not exists"), parser.parse_object_name(false)?))
}

fn parse_like_prefix(parser: &mut Parser) -> ParserResult<(bool, ast::ObjectName)> {
    let prefix = parse_table_name(parser)?;
    parser.expect_token(&Token::LParen)?;
    expect_words(parser, "like").map(|()| prefix)
}

fn parse_like_parts(parser: &mut Parser) -> ParserResult<Vec<(&'static str, bool)>> {
    /// No table has any of the last five.
    const PARTS: &str = "all comments constraints defaults indexes compression generated identity statistics storage";
    let mut parts = Vec::new();
    while let Some(verb) =
        ["including", "excluding"].into_iter().find(|verb| consume_words(parser, verb))
    {
        let Some(part) = PARTS.split(' ').find(|part| consume_words(parser, part)) else {
            return parser.expected("an option of LIKE", parser.peek_token());
        };
        parts.push((part, verb == "including"));
    }
    Ok(parts)
}

fn parse_as_prefix(parser: &mut Parser) -> ParserResult<(bool, ast::ObjectName, Vec<String>)> {
    let (if_not_exists, name) = parse_table_name(parser)?;
    let has_names = parser.peek_token_ref().token == Token::LParen;
    let column_names = if has_names { parse_name_list(parser)? } else { Vec::new() };
    expect_words(parser, "as").map(|()| (if_not_exists, name, column_names))
}

/// Removes the `DISTRIBUTED` clause that ends the statement.
fn take_distribution_clause(tokens: &mut Vec<Token>) -> SqlResult<Option<DistributionClause>> {
    let is_clause_start = |&index: &usize| match &tokens[index..] {
        [first, ..] if !is_word(first, "distributed") => false,
        [_, last] => is_word(last, "replicated"),
        [_, second, ..] => is_word(second, "by"),
        _ => false,
    };
    let Some(index) = (0..tokens.len()).find(is_clause_start) else { return Ok(None) };
    parse_tokens(tokens.split_off(index), |parser| {
        if consume_words(parser, "distributed replicated") {
            return Ok(Some(DistributionClause::Replicated));
        }
        expect_words(parser, "distributed by")?;
        Ok(Some(DistributionClause::Columns(parse_name_list(parser)?)))
    })
}

/// Removes the `ON COMMIT` clause, and returns `persistence` as that modifies it.
fn take_commit_action(tokens: &mut Vec<Token>, persistence: Persistence) -> SqlResult<Persistence> {
    let mut clauses =
        ["on commit drop", "on commit preserve rows", "on commit delete rows"].into_iter();
    let clause = clauses.find(|clause| {
        let length = clause.split(' ').count();
        let is_clause = |window: &[Token]| {
            window.iter().zip(clause.split(' ')).all(|(token, word)| is_word(token, word))
        };
        tokens
            .windows(length)
            .position(is_clause)
            .map(|start| tokens.drain(start..start + length))
            .is_some()
    });
    match clause {
        None => Ok(persistence),
        Some(_) if persistence == Persistence::Permanent => Err(SqlError::new(
            SqlState::INVALID_TABLE_DEFINITION,
            "ON COMMIT can only be used on temporary tables",
        )),
        Some("on commit drop") => Ok(Persistence::Transaction),
        Some("on commit preserve rows") => Ok(persistence),
        Some(_) => Err(SqlError::unsupported("ON COMMIT DELETE ROWS")),
    }
}

/// Removes the first `WITH (...)`. In a query, `WITH` is followed by a word.
fn take_parameters(tokens: &mut Vec<Token>) -> SqlResult<StorageParameters> {
    let is_clause_start = |pair: &[Token]| is_word(&pair[0], "with") && pair[1] == Token::LParen;
    let Some(start) = tokens.windows(2).position(is_clause_start) else { return Ok(Vec::new()) };
    let last = (start..tokens.len()).find(|&index| tokens[index] == Token::RParen);
    let clause = tokens.drain(start..=last.unwrap_or(tokens.len() - 1));
    parse_tokens(clause.skip(1).collect(), parse_parameter_list)
}
