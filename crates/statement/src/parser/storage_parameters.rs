//! The storage parameters of a table: `WITH (...)`, and `ALTER TABLE ... SET (...)` or `RESET (...)`.

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::{ParserResult, parse_name, parse_option_value};

/// Names with their values. `RESET` gives none.
pub type StorageParameters = Vec<(String, Option<String>)>;

/// Parses `(name = value, ...)`.
pub(super) fn parse_parameter_list(parser: &mut Parser) -> ParserResult<StorageParameters> {
    let parse_parameter = |parser: &mut Parser| {
        let name = parse_name(parser)?;
        parser.expect_token(&Token::Eq)?;
        Ok((name, Some(parse_option_value(parser)?)))
    };
    parser.parse_parenthesized(|parser| parser.parse_comma_separated(parse_parameter))
}
