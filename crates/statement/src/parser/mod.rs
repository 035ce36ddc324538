//! From query text to statements.
//!
//! `sqlparser` parses queries, DML and DDL. Session and transaction statements and the options of
//! COPY are parsed here from its tokens, because it accepts only part of PostgreSQL's grammar.

mod access;
mod alter_table;
mod complexity;
mod control;
mod copy;
mod create_table;
mod cursor;
mod dialect;
mod function;
mod identity;
mod lexer;
mod maintenance;
mod markers;
mod materialized_view;
mod prepare;
mod procedure;
mod publication;
mod schema;
mod storage_parameters;
pub mod syntax;

pub use access::{AccessStatement, PrivilegeChange, PrivilegeTarget, RoleOptions};
pub use alter_table::{AlterAction, AlterStatement};
pub use control::{ControlStatement, TransactionStatement};
pub use copy::{CopyOption, CopySource, CopyStatement};
pub use create_table::{
    CreateTableAs, CreateTableLike, DistributionClause, Persistence, TableOptions,
};
pub use cursor::{CursorDeclaration, FetchStatement};
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
pub use function::{FunctionStatement, parse_function};
pub use lexer::{LexedStatement, split_statements, starts_with_copy_from_stdin};
pub use maintenance::ReindexTarget;
pub use markers::restore_marked_clauses;
pub use prepare::PreparedCommand;
pub use procedure::{BackupCall, ExportSubject};
pub use publication::{PublicationItem, StoreStatement};
use rumordb_sql::mark_stored_addends;
use rumordb_types::{SqlError, SqlResult, SqlState};
pub use schema::SchemaStatement;
pub use storage_parameters::StorageParameters;

use crate::limits::MAX_NESTING_DEPTH;

type ParserResult<T> = Result<T, ParserError>;

/// One parsed statement.
pub enum Statement {
    Transaction(TransactionStatement),
    Control(ControlStatement),
    Access(AccessStatement),
    /// `CALL rumordb.restore_catalog(json)`.
    RestoreCatalog(String),
    Copy(CopyStatement),
    CreateTable(Box<ast::CreateTable>, TableOptions),
    Alter(AlterStatement),
    Schema(SchemaStatement),
    Function(FunctionStatement),
    Store(StoreStatement),
    CreateTableAs(CreateTableAs),
    CreateTableLike(CreateTableLike),
    CreateMaterializedView(CreateTableAs),
    /// `REFRESH MATERIALIZED VIEW`.
    RefreshView(ast::ObjectName),
    DeclareCursor(CursorDeclaration, Box<ast::Statement>),
    Fetch(FetchStatement),
    /// `LOCK TABLE ... IN ACCESS SHARE MODE`.
    LockTables(Vec<ast::ObjectName>),
    /// `ANALYZE` or `VACUUM`, with its tables.
    Maintenance {
        tag: &'static str,
        is_full: bool,
        tables: Vec<ast::ObjectName>,
    },
    Purge(Vec<ast::ObjectName>),
    Reindex(ReindexTarget),
    /// Valid in PostgreSQL, with the name of the feature.
    Unsupported(&'static str),
    Other(Box<ast::Statement>),
}

/// Parses one statement that [`split_statements`] has accepted, or its template. Returns it with
/// its highest parameter number.
pub fn parse_statement(sql: &str, is_template: bool) -> SqlResult<(Statement, usize)> {
    let mut tokens = tokenize_sql(sql)?;
    // The parameters in a body belong to its function.
    if let Some(statement) = function::parse_function_statement(sql, &tokens)? {
        return Ok((Statement::Function(statement), 0));
    }
    let mut parameter_count = 0;
    for token in &mut tokens {
        if let Token::Placeholder(name) = token {
            if is_template {
                *name = format!("${}", parameter_count + 1);
            }
            parameter_count = parameter_count.max(syntax::parse_parameter_index(name)? + 1);
        }
    }

    if let Some(persistence) = create_table::take_persistence(&mut tokens) {
        return Ok((create_table::parse_create_table(tokens, persistence)?, parameter_count));
    }
    let statement = parse_tokens(tokens, |parser| {
        if let Some(statement) = access::parse_access_statement(parser)? {
            return Ok(statement);
        }
        if let Some(statement) = control::parse_session_statement(parser)? {
            return Ok(statement);
        }
        if let Some(statement) = procedure::parse_call(parser)? {
            return Ok(statement);
        }
        if let Some(statement) = cursor::parse_cursor_statement(parser)? {
            return Ok(statement);
        }
        if let Some(statement) = alter_table::parse_alter_statement(parser)? {
            return Ok(statement);
        }
        if let Some(statement) = materialized_view::parse_materialized_view_statement(parser)? {
            return Ok(statement);
        }
        if let Some(statement) = schema::parse_schema_statement(parser)? {
            return Ok(statement);
        }
        // `sqlparser` knows only one order of their options, which is not that of pg_dump.
        for command in ["CREATE SEQUENCE", "ALTER SEQUENCE"] {
            if consume_words(parser, command) {
                return Ok(cursor::refuse_statement(parser, command));
            }
        }
        if let Some(statement) = publication::parse_store_statement(parser)? {
            return Ok(statement);
        }
        if consume_words(parser, "copy") {
            return copy::parse_copy(parser).map(Statement::Copy);
        }
        if let Some(statement) = maintenance::parse_maintenance_statement(parser)? {
            return Ok(statement);
        }
        parser.parse_statement().map(create_table::convert_select_into)
    })?;
    if let Statement::Other(statement) = &statement
        && let Some(command) = PreparedCommand::match_statement(statement)?
    {
        // The parameters belong to the prepared statement.
        return Ok((Statement::Control(ControlStatement::Prepared(command)), 0));
    }
    Ok((statement, parameter_count))
}

/// Parses an expression that the catalog stores.
pub fn parse_expression(sql: &str) -> SqlResult<ast::Expr> {
    parse_tokens(tokenize_sql(sql)?, |parser| parser.parse_expr()).map(mark_stored_addends)
}

/// Parses a constraint that the catalog stores, and returns its name and its expression.
pub fn parse_check_constraint(sql: &str) -> SqlResult<(String, ast::Expr)> {
    parse_tokens(tokenize_sql(sql)?, |parser| {
        expect_words(parser, "constraint")?;
        let name = parse_name(parser)?;
        expect_words(parser, "check")?;
        Ok((name, mark_stored_addends(parser.parse_expr()?)))
    })
}

/// Parses a query that this crate has composed or that the catalog stores.
pub fn parse_query(sql: &str) -> SqlResult<Box<ast::Query>> {
    parse_tokens(tokenize_sql(sql)?, |parser| parser.parse_query()).map(mark_stored_addends)
}

/// Does the same, and returns it as a statement.
pub fn parse_statement_of_query(sql: &str) -> SqlResult<std::sync::Arc<ast::Statement>> {
    parse_query(sql).map(|query| ast::Statement::Query(query).into())
}

/// Parses the name of a table that a function has got as text.
pub fn parse_object_name(text: &str) -> SqlResult<ast::ObjectName> {
    let _allocation = rumordb_sql::check_parsing_allocation(text.len())?;
    parse_tokens(tokenize_sql(text)?, |parser| parser.parse_object_name(false))
}

/// Parses the value of the setting `search_path`. Outside quotes, a name ends at a comma or a space.
pub fn parse_search_path(text: &str) -> Option<Vec<String>> {
    let (mut names, mut rest) = (Vec::new(), text.trim());
    while !rest.is_empty() {
        let mut is_quoted = false;
        let is_end = |character: char| {
            is_quoted ^= character == '"';
            !is_quoted && (character == ',' || character.is_whitespace())
        };
        let (name, tail) = rest.split_at(rest.find(is_end).unwrap_or(rest.len()));
        names.push(match name.strip_prefix('"') {
            Some(quoted) => quoted.strip_suffix('"')?.replace("\"\"", "\""),
            None => Some(name).filter(|name| !name.is_empty())?.to_ascii_lowercase(),
        });
        rest = if tail.is_empty() { tail } else { tail.trim().strip_prefix(',')?.trim() };
    }
    Some(names)
}

fn tokenize_sql(sql: &str) -> SqlResult<Vec<Token>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize();
    let tokens = tokens.map_err(|error| match error.message.as_str() {
        // The lexer has already found the end of each literal.
        "Unterminated encoded string literal" => SqlError::unsupported(
            "an escape in E'...' other than that of an ASCII byte or of a whole Unicode character",
        ),
        _ => convert_parser_error(error.into()),
    })?;
    rumordb_sql::remove_whitespace(tokens).map(rumordb_sql::disambiguate_tokens)
}

/// Runs `parse`, which must consume all `tokens`.
fn parse_tokens<T>(
    tokens: Vec<Token>,
    parse: impl FnOnce(&mut Parser) -> ParserResult<T>,
) -> SqlResult<T> {
    dialect::run_bounded_parser(tokens.len(), |dialect| {
        // One level of nesting is up to three levels of the parser's recursion.
        let parser = Parser::new(dialect).with_recursion_limit(4 * MAX_NESTING_DEPTH);
        let mut parser = parser.with_tokens(tokens);
        let parsed =
            parse(&mut parser).and_then(|parsed| parser.expect_token(&Token::EOF).map(|_| parsed));
        parsed.map_err(|error| {
            rumordb_sql::find_unsupported_syntax(&parser)
                .unwrap_or_else(|| convert_parser_error(error))
        })
    })
}

fn convert_parser_error(error: ParserError) -> SqlError {
    match error {
        ParserError::RecursionLimitExceeded => {
            let message =
                format!("statement exceeds the limit of {MAX_NESTING_DEPTH} levels of nesting");
            SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message)
        }
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            let message = match message
                .strip_prefix("Expected: ")
                .and_then(|message| message.split_once(", found: "))
            {
                Some((expected, "EOF")) => {
                    format!("syntax error at end of input: expected {expected}")
                }
                Some((expected, found)) => {
                    let expected = if expected == "EOF" { "end of statement" } else { expected };
                    format!("syntax error at or near \"{found}\": expected {expected}")
                }
                None => format!("syntax error: {message}"),
            };
            SqlError::new(SqlState::SYNTAX_ERROR, message)
        }
    }
}

fn is_word(token: &Token, expected: &str) -> bool {
    matches!(token, Token::Word(word)
        if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected))
}

/// Consumes the space-separated `words` if all of them are next.
fn consume_words(parser: &mut Parser, words: &str) -> bool {
    let is_next = |(index, word)| is_word(&parser.peek_nth_token_ref(index).token, word);
    let is_match = words.split(' ').enumerate().all(is_next);
    if is_match {
        words.split(' ').for_each(|_| parser.advance_token());
    }
    is_match
}

fn consume_any_words(parser: &mut Parser, alternatives: &[&str]) -> bool {
    alternatives.iter().any(|words| consume_words(parser, words))
}

fn expect_words(parser: &mut Parser, words: &str) -> ParserResult<()> {
    if consume_words(parser, words) {
        return Ok(());
    }
    parser.expected(&words.to_uppercase(), parser.peek_token())
}

fn is_at_end(parser: &Parser) -> bool {
    parser.peek_token_ref().token == Token::EOF
}

fn parse_name(parser: &mut Parser) -> ParserResult<String> {
    parser.parse_identifier().map(|identifier| syntax::normalize_identifier(&identifier))
}

fn parse_name_list(parser: &mut Parser) -> ParserResult<Vec<String>> {
    parser.parse_parenthesized(|parser| parser.parse_comma_separated(parse_name))
}

/// Parses the value of a setting or an option: a word, a string or a signed number.
fn parse_option_value(parser: &mut Parser) -> ParserResult<String> {
    let sign = if parser.consume_token(&Token::Minus) {
        "-"
    } else {
        let _ = parser.consume_token(&Token::Plus);
        ""
    };
    let token = parser.next_token();
    match &token.token {
        Token::Number(number, _) => Ok(format!("{sign}{number}")),
        Token::Word(word) if word.quote_style.is_none() => Ok(word.value.to_ascii_lowercase()),
        Token::Word(word) => Ok(word.value.clone()),
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => Ok(text.clone()),
        _ => parser.expected("a value", token),
    }
}
