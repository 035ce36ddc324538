//! The grammar of `DECLARE`, `FETCH` and `MOVE`.

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::{ParserResult, Statement, consume_any_words, consume_words, expect_words, parse_name};

/// The part of a `DECLARE` before its query.
pub struct CursorDeclaration {
    pub name: String,
    /// Whether it has `WITH HOLD`.
    pub is_holdable: bool,
}

/// A `FETCH` or a `MOVE`.
#[derive(Clone)]
pub struct FetchStatement {
    /// The name of a cursor or a portal.
    pub cursor_name: String,
    /// `None` for all remaining rows.
    pub row_count: Option<usize>,
    /// False for `MOVE`.
    pub returns_rows: bool,
}

/// Parses a cursor statement. Consumes nothing if the statement is another.
pub(super) fn parse_cursor_statement(parser: &mut Parser) -> ParserResult<Option<Statement>> {
    if consume_words(parser, "declare") {
        return parse_declare(parser).map(Some);
    }
    let returns_rows = consume_words(parser, "fetch");
    (returns_rows || consume_words(parser, "move"))
        .then(|| parse_fetch(parser, returns_rows))
        .transpose()
}

fn parse_declare(parser: &mut Parser) -> ParserResult<Statement> {
    let name = parse_name(parser)?;
    while consume_any_words(parser, &["no scroll", "insensitive", "asensitive"]) {}
    if consume_any_words(parser, &["scroll", "binary"]) {
        return Ok(refuse_statement(parser, "a SCROLL or BINARY cursor"));
    }
    expect_words(parser, "cursor")?;
    let is_holdable = !consume_words(parser, "without hold") && consume_words(parser, "with hold");
    expect_words(parser, "for")?;
    let query = ast::Statement::Query(parser.parse_query()?).into();
    Ok(Statement::DeclareCursor(CursorDeclaration { name, is_holdable }, query))
}

fn parse_fetch(parser: &mut Parser, returns_rows: bool) -> ParserResult<Statement> {
    const OTHER_DIRECTION: &str = "FETCH or MOVE in a direction other than forward";
    // The last word is the name of the cursor, even if it is also a direction.
    let consume_direction = |parser: &mut Parser, words: &[&str]| {
        parser.peek_nth_token_ref(1).token != Token::EOF && consume_any_words(parser, words)
    };
    if consume_direction(parser, &["prior", "first", "last", "absolute", "relative", "backward"]) {
        return Ok(refuse_statement(parser, OTHER_DIRECTION));
    }
    consume_direction(parser, &["next", "forward"]);
    let row_count = match parser.peek_token_ref().token {
        Token::Minus => Some(0),
        Token::Number(..) => Some(parser.parse_literal_uint()?.try_into().unwrap_or(usize::MAX)),
        _ => (!consume_words(parser, "all")).then_some(1),
    };
    if row_count == Some(0) {
        return Ok(refuse_statement(parser, OTHER_DIRECTION));
    }
    consume_any_words(parser, &["from", "in"]);
    Ok(Statement::Fetch(FetchStatement {
        cursor_name: parse_name(parser)?,
        row_count,
        returns_rows,
    }))
}

pub(super) fn refuse_statement(parser: &mut Parser, feature: &'static str) -> Statement {
    while parser.next_token().token != Token::EOF {}
    Statement::Unsupported(feature)
}
