//! The grammar of `PREPARE` and `EXECUTE`.

use datafusion::sql::sqlparser::ast;
use rumordb_sql::resolve_type_oid;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::{parse_tokens, syntax, tokenize_sql};

/// A statement about one of the connection's prepared statements, which it names.
#[derive(Clone, Debug)]
pub enum PreparedCommand {
    /// `PREPARE`.
    Prepare {
        /// The name of the new statement.
        name: String,
        /// The declared types of its first parameters.
        type_oids: Vec<u32>,
        /// Its text.
        text: String,
    },
    /// `EXECUTE`.
    Execute {
        /// The name of the statement.
        name: String,
        /// The text of each argument.
        arguments: Vec<String>,
    },
}

impl PreparedCommand {
    /// Returns the command that `statement` is, if any.
    pub(super) fn match_statement(statement: &ast::Statement) -> SqlResult<Option<Self>> {
        use ast::Statement::{Delete, Execute, Insert, Merge, Prepare, Query, Update};
        Ok(Some(match statement {
            Prepare { name, data_types, statement } => {
                if !matches!(**statement, Query(_) | Insert(_) | Update(_) | Delete(_) | Merge(_)) {
                    let message = "PREPARE takes only a query, INSERT, UPDATE, DELETE or MERGE";
                    return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
                }
                let parse =
                    |sql: &str| parse_tokens(tokenize_sql(sql)?, |parser| parser.parse_statement());
                Self::Prepare {
                    name: syntax::normalize_identifier(name),
                    type_oids: data_types.iter().map(resolve_type_oid).collect::<SqlResult<_>>()?,
                    text: syntax::format_node(&**statement, parse)?,
                }
            }
            Execute { name: Some(name), parameters, into, using, .. }
                if into.is_empty() && using.is_empty() =>
            {
                let format_argument = |argument| {
                    if syntax::contains_expression(argument, syntax::is_subquery) {
                        return Err(SqlError::unsupported("a subquery in an argument of EXECUTE"));
                    }
                    syntax::format_node(argument, super::parse_expression)
                };
                Self::Execute {
                    name: syntax::normalize_object_name(name).join("."),
                    arguments: parameters.iter().map(format_argument).collect::<SqlResult<_>>()?,
                }
            }
            _ => return Ok(None),
        }))
    }
}
