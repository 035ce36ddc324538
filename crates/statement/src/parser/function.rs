//! `CREATE FUNCTION` and `DROP FUNCTION`.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use rumordb_sql::{
    FunctionBody, FunctionParameter, SqlFunction, is_aggregate_name, is_set_function_name,
    resolve_type_oid,
};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::syntax::{self, TableName};
use super::{
    ParserResult, consume_any_words, consume_words, expect_words, is_at_end, parse_name,
    parse_option_value, parse_query, parse_tokens, split_statements, tokenize_sql,
};

/// As in PostgreSQL.
const MAX_PARAMETER_COUNT: usize = 100;
/// They allow optimizations in PostgreSQL, and change no result.
const IGNORED_OPTIONS: [&str; 10] = [
    "immutable",
    "stable",
    "volatile",
    "leakproof",
    "not leakproof",
    "called on null input",
    "security invoker",
    "parallel safe",
    "parallel restricted",
    "parallel unsafe",
];

/// A statement about a function.
pub enum FunctionStatement {
    /// `text` is the whole statement, which the catalog stores.
    Create { name: TableName, may_replace: bool, text: String },
    /// Each name has the types of its parameters, if the statement lists them.
    Drop { functions: Vec<(TableName, Option<Vec<u32>>)>, if_exists: bool, is_cascading: bool },
}

struct ParameterSyntax {
    name: Option<String>,
    data_type: ast::DataType,
    default: Option<ast::Expr>,
}

/// The parts of a `CREATE FUNCTION`.
#[derive(Default)]
struct FunctionSyntax {
    parameters: Vec<ParameterSyntax>,
    result_type: Option<ast::DataType>,
    result_columns: Vec<ParameterSyntax>,
    body: Option<String>,
    returned_value: Option<ast::Expr>,
    is_strict: bool,
    unsupported_feature: Option<String>,
}

/// Parses `sql`, which has `tokens`, if it is one of these statements.
pub(super) fn parse_function_statement(
    sql: &str,
    tokens: &[Token],
) -> SqlResult<Option<FunctionStatement>> {
    let starts_with = |words: &str| {
        let is_at =
            |(index, word)| tokens.get(index).is_some_and(|token| super::is_word(token, word));
        words.split(' ').enumerate().all(is_at)
    };
    let may_replace = starts_with("create or replace function");
    if may_replace || starts_with("create function") {
        return Ok(Some(FunctionStatement::Create {
            name: parse_function(sql)?.0,
            may_replace,
            text: sql.into(),
        }));
    }
    if !starts_with("drop function") {
        return Ok(None);
    }
    let (if_exists, signatures, is_cascading) = parse_tokens(tokens[2..].to_vec(), |parser| {
        let if_exists = consume_words(parser, "if exists");
        let signatures = parser.parse_comma_separated(|parser| {
            let name = parser.parse_object_name(false)?;
            let has_list = parser.peek_token_ref().token == Token::LParen;
            Ok((name, has_list.then(|| parse_parameters(parser)).transpose()?))
        })?;
        Ok((
            if_exists,
            signatures,
            !consume_words(parser, "restrict") && consume_words(parser, "cascade"),
        ))
    })?;
    let mut functions = Vec::new();
    for (name, parameters) in signatures {
        let type_oids = parameters.map(|list| {
            list.iter().map(|known| resolve_type_oid(&known.data_type)).collect::<SqlResult<_>>()
        });
        functions.push((syntax::get_table_name(&name)?, type_oids.transpose()?));
    }
    Ok(Some(FunctionStatement::Drop { functions, if_exists, is_cascading }))
}

/// Returns the name and the definition in `sql`, which is a `CREATE FUNCTION`.
pub fn parse_function(sql: &str) -> SqlResult<(TableName, SqlFunction)> {
    let (name, parsed) = parse_tokens(tokenize_sql(sql)?, parse_definition)?;
    let name = syntax::get_table_name(&name)?;
    let build_error = |message: &str| SqlError::new(SqlState(*b"42P13"), message);
    if let Some(feature) = parsed.unsupported_feature {
        return Err(SqlError::unsupported(format_args!("a function with {feature}")));
    }
    if parsed.parameters.len() > MAX_PARAMETER_COUNT {
        let message = format!("functions cannot have more than {MAX_PARAMETER_COUNT} arguments");
        return Err(SqlError::new(SqlState(*b"54023"), message));
    }
    if !parsed
        .parameters
        .iter()
        .chain(&parsed.result_columns)
        .filter_map(|known| known.name.as_ref())
        .all_unique()
    {
        return Err(build_error("a parameter name is used more than once"));
    }
    if !parsed.parameters.is_sorted_by_key(|parameter| parameter.default.is_some()) {
        return Err(build_error(
            "input parameters after one with a default value must also have defaults",
        ));
    }
    let has_string_body = parsed.body.is_some();
    let mut query = match (parsed.body, parsed.returned_value) {
        (Some(body), None) => parse_body(&body)?,
        (None, Some(value)) => {
            syntax::build_query(syntax::build_projection([value]), Vec::new(), None)?
        }
        _ => return Err(build_error("a function needs exactly one body")),
    };
    let _ = ast::visit_expressions_mut(&mut query, |expression| {
        if let ast::Expr::Value(ast::ValueWithSpan {
            value: ast::Value::Placeholder(name), ..
        }) = expression
        {
            *expression = ast::Expr::Identifier(ast::Ident::with_quote('"', name.as_str()));
        }
        ControlFlow::<()>::Continue(())
    });
    // A statement decides from its own text whether it can evaluate an expression once.
    if syntax::contains_expression(&query, is_volatile_call) {
        return Err(SqlError::unsupported("random or gen_random_uuid in a function"));
    }
    let body = match parsed.result_type {
        Some(data_type) => {
            FunctionBody::Scalar(extract_expression(&query)?.into(), resolve_type_oid(&data_type)?)
        }
        None => {
            let resolve_column = |column: ParameterSyntax| {
                let name = column
                    .name
                    .ok_or_else(|| build_error("a column of RETURNS TABLE has no name"))?;
                Ok((name, resolve_type_oid(&column.data_type)?))
            };
            FunctionBody::Table(
                query,
                parsed.result_columns.into_iter().map(resolve_column).collect::<SqlResult<_>>()?,
            )
        }
    };
    let resolve_parameter = |ParameterSyntax { name, data_type, default }| {
        default.iter().try_for_each(check_row_expression)?;
        Ok(FunctionParameter { name, type_oid: resolve_type_oid(&data_type)?, default })
    };
    let parameters =
        parsed.parameters.into_iter().map(resolve_parameter).collect::<SqlResult<_>>()?;
    let function = SqlFunction {
        name: name.name.clone(),
        parameters,
        body,
        is_strict: parsed.is_strict,
        has_string_body,
    };
    Ok((name, function))
}

fn parse_definition(parser: &mut Parser) -> ParserResult<(ast::ObjectName, FunctionSyntax)> {
    if !consume_words(parser, "create or replace function") {
        expect_words(parser, "create function")?;
    }
    let name = parser.parse_object_name(false)?;
    let mut parsed = FunctionSyntax::default();
    let has_mode =
        |token: &Token| ["out", "inout", "variadic"].iter().any(|word| super::is_word(token, word));
    let mut upcoming = (0..)
        .map(|index| &parser.peek_nth_token_ref(index).token)
        .take_while(|token| !super::is_word(token, "returns") && **token != Token::EOF);
    if upcoming.any(has_mode) {
        parsed.unsupported_feature = Some("OUT, INOUT or VARIADIC".into());
    } else {
        parsed.parameters = parse_parameters(parser)?;
        expect_words(parser, "returns")?;
        if consume_words(parser, "table") {
            parsed.result_columns = parse_parameters(parser)?;
        } else if consume_words(parser, "setof") {
            parsed.unsupported_feature = Some("RETURNS SETOF".into());
        } else {
            parsed.result_type = Some(parser.parse_data_type()?);
        }
    }
    while !is_at_end(parser) {
        if parsed.unsupported_feature.is_some() {
            parser.advance_token();
        } else if consume_any_words(parser, &["strict", "returns null on null input"]) {
            parsed.is_strict = true;
        } else if consume_any_words(parser, &["cost", "rows"]) {
            parse_option_value(parser)?;
        } else if consume_words(parser, "language") {
            let language = parse_option_value(parser)?;
            parsed.unsupported_feature =
                (language != "sql").then(|| format!("LANGUAGE {language}"));
        } else if consume_words(parser, "return") {
            parsed.returned_value = Some(rumordb_sql::mark_stored_addends(parser.parse_expr()?));
        } else if consume_words(parser, "as") {
            parsed.body = Some(match parser.peek_token().token {
                Token::DollarQuotedString(text) => {
                    parser.advance_token();
                    text.value
                }
                _ => parser.parse_literal_string()?,
            });
        } else if !consume_any_words(parser, &IGNORED_OPTIONS) {
            parsed.unsupported_feature = Some(format!("the option {}", parser.next_token().token));
        }
    }
    Ok((name, parsed))
}

fn parse_parameters(parser: &mut Parser) -> ParserResult<Vec<ParameterSyntax>> {
    let parse_parameter = |parser: &mut Parser| {
        let _ = parser.parse_keyword(Keyword::IN);
        // A type alone is followed by the end of the parameter or by its default.
        let unnamed_type = parser.maybe_parse(|parser| {
            let (data_type, next) = (parser.parse_data_type()?, parser.peek_token());
            match matches!(next.token, Token::Comma | Token::RParen | Token::Eq)
                || super::is_word(&next.token, "default")
            {
                true => Ok(data_type),
                false => parser.expected("the end of a parameter", next),
            }
        })?;
        let (name, data_type) = match unnamed_type {
            Some(data_type) => (None, data_type),
            None => (Some(parse_name(parser)?), parser.parse_data_type()?),
        };
        let has_default = consume_words(parser, "default") || parser.consume_token(&Token::Eq);
        Ok(ParameterSyntax {
            name,
            data_type,
            default: has_default
                .then(|| parser.parse_expr().map(rumordb_sql::mark_stored_addends))
                .transpose()?,
        })
    };
    parser
        .parse_parenthesized(|parser| parser.parse_comma_separated0(parse_parameter, Token::RParen))
}

/// The lexer applies the limits of a statement to `body`, which was a string in the outer one.
fn parse_body(body: &str) -> SqlResult<Box<ast::Query>> {
    let is_query = |sql: &str| {
        let is_start = |token: &Token| {
            *token == Token::LParen
                || ["select", "with", "values", "table"]
                    .iter()
                    .any(|word| super::is_word(token, word))
        };
        tokenize_sql(sql).is_ok_and(|tokens| tokens.first().is_some_and(is_start))
    };
    match &split_statements(body)?[..] {
        [statement] if is_query(&body[statement.range.clone()]) => {
            parse_query(&body[statement.range.clone()])
        }
        _ => Err(SqlError::unsupported("a function whose body is not one query")),
    }
}

fn is_volatile_call(expression: &ast::Expr) -> bool {
    matches!(expression, ast::Expr::Function(call) if ["random", "gen_random_uuid"].contains(&syntax::get_function_name(call).as_str()))
}

/// Returns the expression of `query`, which must be a `SELECT` of only that.
fn extract_expression(query: &ast::Query) -> SqlResult<ast::Expr> {
    if let ast::SetExpr::Select(select) = &*query.body
        && let [
            ast::SelectItem::UnnamedExpr(expression)
            | ast::SelectItem::ExprWithAlias { expr: expression, .. },
        ] = &select.projection[..]
        && query.to_string() == format!("SELECT {}", select.projection[0])
    {
        return check_row_expression(expression).map(|()| expression.clone());
    }
    Err(build_scalar_body_error())
}

fn check_row_expression(expression: &ast::Expr) -> SqlResult<()> {
    let reads_rows = |part: &ast::Expr| match part {
        ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } => true,
        ast::Expr::Function(call) => {
            let name = syntax::get_function_name(call);
            call.over.is_some()
                || matches!(call.args, ast::FunctionArguments::Subquery(_))
                || is_aggregate_name(&name)
                || is_set_function_name(&name)
                || is_volatile_call(part)
        }
        _ => false,
    };
    if syntax::contains_expression(expression, reads_rows) {
        Err(build_scalar_body_error())
    } else {
        Ok(())
    }
}

fn build_scalar_body_error() -> SqlError {
    SqlError::unsupported(
        "a scalar function or a default that is more than an expression of the parameters",
    )
    .with_hint("Use RETURNS TABLE for a query.")
}
