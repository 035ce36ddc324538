//! The grammar of `ANALYZE`, `VACUUM`, `PURGE`, `REINDEX` and `LOCK`.

use datafusion::sql::sqlparser::ast::ObjectName;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::cursor::refuse_statement;
use super::{
    ParserResult, Statement, consume_any_words, consume_words, is_at_end, parse_name,
    parse_name_list,
};

/// The indexes that a `REINDEX` names.
pub enum ReindexTarget {
    Index(ObjectName),
    Table(ObjectName),
    Schema(String),
    Database(Option<String>),
}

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
    if consume_words(parser, "reindex") {
        return parse_reindex(parser).map(Some);
    }
    if consume_words(parser, "purge") {
        let tables = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
        return Ok(Some(Statement::Purge(tables)));
    }
    let Some(tag) = ["ANALYZE", "VACUUM"].into_iter().find(|verb| consume_words(parser, verb))
    else {
        return Ok(None);
    };
    let mut is_full = false;
    if parser.peek_token_ref().token == Token::LParen {
        let mut options = parser.parse_utility_options()?.into_iter();
        let full = options.rfind(|option| option.name.value.eq_ignore_ascii_case("full"));
        is_full = full.is_some_and(|option| {
            let value =
                option.arg.map(|value| value.to_string().to_lowercase()).unwrap_or_default();
            !["false", "off", "0"].contains(&value.trim_matches('\''))
        });
    }
    loop {
        is_full |= consume_words(parser, "full");
        if !consume_any_words(parser, &["freeze", "verbose", "analyze"]) {
            break;
        }
    }
    let parse_table = |parser: &mut Parser| {
        let name = parser.parse_object_name(false)?;
        parser.maybe_parse(parse_name_list).map(|_| name)
    };
    let tables =
        if is_at_end(parser) { Vec::new() } else { parser.parse_comma_separated(parse_table)? };
    Ok(Some(Statement::Maintenance { tag, is_full, tables }))
}

/// Parses what follows `REINDEX`. A build blocks nothing, so `CONCURRENTLY` and the options have no effect.
fn parse_reindex(parser: &mut Parser) -> ParserResult<Statement> {
    if parser.peek_token_ref().token == Token::LParen {
        parser.parse_utility_options()?;
    }
    let kinds = ["index", "table", "schema", "database", "system"];
    let kind = kinds.into_iter().find(|kind| consume_words(parser, kind));
    consume_words(parser, "concurrently");
    Ok(Statement::Reindex(match kind {
        Some("index") => ReindexTarget::Index(parser.parse_object_name(false)?),
        Some("table") => ReindexTarget::Table(parser.parse_object_name(false)?),
        Some("schema") => ReindexTarget::Schema(parse_name(parser)?),
        Some("database") if is_at_end(parser) => ReindexTarget::Database(None),
        Some("database") => ReindexTarget::Database(Some(parse_name(parser)?)),
        Some(_) => return Ok(refuse_statement(parser, "REINDEX SYSTEM")),
        None => return parser.expected("INDEX, TABLE, SCHEMA or DATABASE", parser.peek_token()),
    }))
}
