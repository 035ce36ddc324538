//! The grammar of `CREATE SCHEMA`, `ALTER SCHEMA` and `DROP SCHEMA`.

use datafusion::sql::sqlparser::parser::Parser;

use super::alter_table::parse_cascade;
use super::cursor::refuse_statement;
use super::{ParserResult, Statement, consume_words, is_at_end, is_word, parse_name};

/// A statement about schemas.
pub enum SchemaStatement {
    Create { name: String, owner_name: Option<String>, if_not_exists: bool },
    SetOwner { name: String, owner_name: String },
    Drop { names: Vec<String>, if_exists: bool, is_cascading: bool },
}

impl SchemaStatement {
    /// Returns the command tag.
    pub fn get_command(&self) -> &'static str {
        match self {
            Self::Create { .. } => "CREATE SCHEMA",
            Self::SetOwner { .. } => "ALTER SCHEMA",
            Self::Drop { .. } => "DROP SCHEMA",
        }
    }
}

/// Consumes nothing if the statement is another.
pub(super) fn parse_schema_statement(parser: &mut Parser) -> ParserResult<Option<Statement>> {
    let statement = if consume_words(parser, "create schema") {
        let if_not_exists = consume_words(parser, "if not exists");
        let is_named_after_owner = consume_words(parser, "authorization");
        let name = parse_name(parser)?;
        let owner_name = match is_named_after_owner {
            true => Some(name.clone()),
            false => {
                consume_words(parser, "authorization").then(|| parse_name(parser)).transpose()?
            }
        };
        if ["create", "grant"].iter().any(|verb| is_word(&parser.peek_token_ref().token, verb)) {
            return Ok(Some(refuse_statement(parser, "CREATE SCHEMA with further statements")));
        }
        SchemaStatement::Create { name, owner_name, if_not_exists }
    } else if consume_words(parser, "alter schema") {
        let name = parse_name(parser)?;
        if !is_at_end(parser) && !consume_words(parser, "owner to") {
            return Ok(Some(refuse_statement(parser, "ALTER SCHEMA other than OWNER TO")));
        }
        SchemaStatement::SetOwner { name, owner_name: parse_name(parser)? }
    } else if consume_words(parser, "drop schema") {
        let if_exists = consume_words(parser, "if exists");
        let names = parser.parse_comma_separated(parse_name)?;
        SchemaStatement::Drop { names, if_exists, is_cascading: parse_cascade(parser) }
    } else {
        return Ok(None);
    };
    Ok(Some(Statement::Schema(statement)))
}
