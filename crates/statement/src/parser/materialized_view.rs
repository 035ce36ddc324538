//! The grammar of `CREATE MATERIALIZED VIEW` and `REFRESH MATERIALIZED VIEW`.

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::cursor::refuse_statement;
use super::{
    CreateTableAs, ParserResult, Statement, TableOptions, consume_any_words, consume_words,
    expect_words, parse_name_list,
};

/// Consumes nothing if the statement is another.
pub(super) fn parse_materialized_view_statement(
    parser: &mut Parser,
) -> ParserResult<Option<Statement>> {
    let statement = if consume_words(parser, "create materialized view") {
        parse_creation(parser)?
    } else if consume_words(parser, "refresh materialized view") {
        // A refresh blocks no reader in either case.
        consume_words(parser, "concurrently");
        Statement::RefreshView(parser.parse_object_name(false)?)
    } else {
        return Ok(None);
    };
    if consume_words(parser, "with no data") {
        let feature = "WITH NO DATA for a materialized view, which is always current,";
        return Ok(Some(refuse_statement(parser, feature)));
    }
    consume_words(parser, "with data");
    Ok(Some(statement))
}

fn parse_creation(parser: &mut Parser) -> ParserResult<Statement> {
    let if_not_exists = consume_words(parser, "if not exists");
    let name = parser.parse_object_name(false)?;
    let has_names = parser.peek_token_ref().token == Token::LParen;
    let column_names = if has_names { parse_name_list(parser)? } else { Vec::new() };
    if consume_any_words(parser, &["using", "with", "tablespace"]) {
        return Ok(refuse_statement(parser, "a materialized view with storage options"));
    }
    expect_words(parser, "as")?;
    let (query, options) = (parser.parse_query()?, TableOptions::default());
    let statement =
        CreateTableAs { name, if_not_exists, column_names, query, has_data: true, options };
    Ok(Statement::CreateMaterializedView(statement))
}
