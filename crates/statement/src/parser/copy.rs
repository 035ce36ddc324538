//! The grammar of `COPY`, with its options in both the parenthesized and the older syntax.

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::{
    ParserResult, consume_any_words, consume_words, expect_words, is_at_end, parse_name,
    parse_name_list, parse_option_value,
};

/// A `COPY` statement.
pub struct CopyStatement {
    pub source: CopySource,
    /// True for `COPY ... FROM`.
    pub is_input: bool,
    /// False if the statement names a file or a program of the server.
    pub uses_client_stream: bool,
    pub options: Vec<CopyOption>,
}

/// The rows that `COPY` reads or writes.
pub enum CopySource {
    Table { name: ast::ObjectName, columns: Vec<String> },
    Query(Box<ast::Query>),
}

/// An option with its lowercase name, and with no argument, one, or a list of columns.
pub struct CopyOption {
    pub name: String,
    pub arguments: Vec<String>,
}

/// Parses what follows the keyword `COPY`.
pub(super) fn parse_copy(parser: &mut Parser) -> ParserResult<CopyStatement> {
    let source = if is_parenthesis_next(parser) {
        CopySource::Query(parser.parse_parenthesized(Parser::parse_query)?)
    } else {
        let name = parser.parse_object_name(false)?;
        let columns = if is_parenthesis_next(parser) { parse_name_list(parser)? } else { vec![] };
        CopySource::Table { name, columns }
    };
    let is_input = matches!(source, CopySource::Table { .. }) && consume_words(parser, "from");
    if !is_input {
        expect_words(parser, "to")?;
    }
    let uses_client_stream = consume_any_words(parser, &["stdin", "stdout"]);
    if !uses_client_stream {
        consume_words(parser, "program");
        parser.parse_literal_string()?;
    }
    consume_words(parser, "with");
    let mut options = Vec::new();
    if is_parenthesis_next(parser) {
        options =
            parser.parse_parenthesized(|parser| parser.parse_comma_separated(parse_option))?;
    } else {
        while !is_at_end(parser) {
            options.push(parse_legacy_option(parser)?);
        }
    }
    Ok(CopyStatement { source, is_input, uses_client_stream, options })
}

fn parse_option(parser: &mut Parser) -> ParserResult<CopyOption> {
    let name = parse_name(parser)?;
    let arguments = match parser.peek_token_ref().token {
        Token::Comma | Token::RParen => Vec::new(),
        Token::LParen => parse_name_list(parser)?,
        Token::Mul => vec![parser.next_token().to_string()],
        _ => vec![parse_option_value(parser)?],
    };
    Ok(CopyOption { name, arguments })
}

fn parse_legacy_option(parser: &mut Parser) -> ParserResult<CopyOption> {
    let name = parse_name(parser)?;
    Ok(match name.as_str() {
        "csv" | "binary" => CopyOption { name: "format".to_owned(), arguments: vec![name] },
        "force"
            if let Some(words) = ["quote", "not null", "null"]
                .into_iter()
                .find(|words| consume_words(parser, words)) =>
        {
            let arguments = if parser.consume_token(&Token::Mul) {
                vec!["*".into()]
            } else {
                parser.parse_comma_separated(parse_name)?
            };
            CopyOption { name: format!("force_{}", words.replace(' ', "_")), arguments }
        }
        "delimiter" | "null" | "quote" | "escape" | "encoding" => {
            consume_words(parser, "as");
            CopyOption { name, arguments: vec![parse_option_value(parser)?] }
        }
        _ => CopyOption { name, arguments: Vec::new() },
    })
}

fn is_parenthesis_next(parser: &Parser) -> bool {
    parser.peek_token_ref().token == Token::LParen
}
