//! The grammar of the statements on publications and stores.

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::cursor::refuse_statement;
use super::{ParserResult, Statement, consume_words, is_at_end, parse_name, parse_option_value};

/// A table of a publication, with its filter.
pub type PublicationItem = (ast::ObjectName, Option<ast::Expr>);

/// A statement on publications or stores.
pub enum StoreStatement {
    CreatePublication {
        name: String,
        items: Vec<PublicationItem>,
    },
    /// `ALTER PUBLICATION name SET TABLE ...`.
    AlterPublication {
        name: String,
        items: Vec<PublicationItem>,
    },
    DropPublication {
        name: String,
        if_exists: bool,
    },
    /// `CALL rumordb.add_store(id, publication)`.
    AddStore {
        id: i32,
        publication: String,
    },
    /// `CALL rumordb.remove_store(id)`.
    RemoveStore(i32),
    /// `CALL rumordb.exchange($1)`, with which a store sends a message.
    Exchange,
}

/// Consumes nothing if the statement is another.
pub(super) fn parse_store_statement(parser: &mut Parser) -> ParserResult<Option<Statement>> {
    let statement = if consume_words(parser, "create publication") {
        let name = parse_name(parser)?;
        match parse_items(parser, "for table")? {
            Some(items) => StoreStatement::CreatePublication { name, items },
            None => {
                let feature = "CREATE PUBLICATION other than FOR TABLE name [WHERE (filter)], ...";
                return Ok(Some(refuse_statement(parser, feature)));
            }
        }
    } else if consume_words(parser, "alter publication") {
        let name = parse_name(parser)?;
        match parse_items(parser, "set table")? {
            Some(items) => StoreStatement::AlterPublication { name, items },
            None => {
                let feature = "ALTER PUBLICATION other than SET TABLE name [WHERE (filter)], ...";
                return Ok(Some(refuse_statement(parser, feature)));
            }
        }
    } else if consume_words(parser, "drop publication") {
        let if_exists = consume_words(parser, "if exists");
        StoreStatement::DropPublication { name: parse_name(parser)?, if_exists }
    } else {
        return Ok(None);
    };
    Ok(Some(Statement::Store(statement)))
}

/// Parses the arguments of the procedure `name`, if it is one on stores.
pub(super) fn parse_store_call(parser: &mut Parser, name: &str) -> ParserResult<Option<Statement>> {
    let parse_id = |parser: &mut Parser| {
        let token = parser.peek_token();
        parse_option_value(parser)?.parse().or_else(|_| parser.expected("the id of a store", token))
    };
    let statement = match name {
        "add_store" => parser.parse_parenthesized(|parser| {
            let id = parse_id(parser)?;
            parser.expect_token(&Token::Comma)?;
            Ok(StoreStatement::AddStore { id, publication: parse_option_value(parser)? })
        }),
        "remove_store" => parser.parse_parenthesized(parse_id).map(StoreStatement::RemoveStore),
        "exchange" => parser.parse_parenthesized(|parser| {
            parser.expect_token(&Token::Placeholder("$1".into())).map(|_| StoreStatement::Exchange)
        }),
        _ => return Ok(None),
    };
    Ok(Some(Statement::Store(statement?)))
}

/// Returns the tables after `words`, or `None` if the statement has any other clause.
fn parse_items(parser: &mut Parser, words: &str) -> ParserResult<Option<Vec<PublicationItem>>> {
    if !consume_words(parser, words) {
        return Ok(None);
    }
    let items = parser.parse_comma_separated(|parser| {
        consume_words(parser, "table");
        consume_words(parser, "only");
        let name = parser.parse_object_name(false)?;
        let has_filter = consume_words(parser, "where");
        Ok((name, has_filter.then(|| parser.parse_parenthesized(Parser::parse_expr)).transpose()?))
    })?;
    Ok(is_at_end(parser).then_some(items))
}
