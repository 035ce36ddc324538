//! The grammar of `ANALYZE`, `VACUUM`, `PURGE` and `LOCK`.

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::cursor::refuse_statement;
use super::{
    ParserResult, Statement, consume_any_words, consume_words, is_at_end, parse_name_list,
};

/// Consumes nothing if the statement is another.
pub(super) fn parse_maintenance_statement(parser: &mut Parser) -> ParserResult<Option<Statement>> {
    if consume_any_words(parser, &["lock table", "lock"]) {
        consume_words(parser, "only");
        let tables = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
        if !consume_any_words(parser, &["in access share mode nowait", "in access share mode"]) {
            return Ok(Some(refuse_statement(parser, "LOCK in a mode other than ACCESS SHARE")));
        }
        return Ok(Some(Statement::LockTables(tables)));
    }
    if consume_words(parser, "purge") {
        let tables = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
        return Ok(Some(Statement::Purge(tables)));
    }
    let Some(tag) = ["ANALYZE", "VACUUM"].into_iter().find(|verb| consume_words(parser, verb))
    else {
        return Ok(None);
    };
    if parser.peek_token_ref().token == Token::LParen {
        parser.parse_utility_options()?;
    }
    while consume_any_words(parser, &["full", "freeze", "verbose", "analyze"]) {}
    let parse_table = |parser: &mut Parser| {
        let name = parser.parse_object_name(false)?;
        parser.maybe_parse(parse_name_list).map(|_| name)
    };
    let tables =
        if is_at_end(parser) { Vec::new() } else { parser.parse_comma_separated(parse_table)? };
    Ok(Some(Statement::Maintenance(tag, tables)))
}
