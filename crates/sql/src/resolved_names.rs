//! Names that a session has resolved and authorized, which no SQL text can imitate.

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::tokenizer::{Location, Span};

/// The start of each schema that stands for a resolved table. The binder reads it only by a marked name.
pub const RESOLVED_SCHEMA_PREFIX: &str = "pg_resolved_";

/// No SQL text has this span.
const RESOLVED_SPAN: Span = Span {
    start: Location { line: u64::MAX, column: 0 },
    end: Location { line: u64::MAX, column: 0 },
};

/// Marks `name` as resolved. Its text stays the same, and formatting it loses the mark.
pub fn mark_as_resolved(name: &mut ast::ObjectName) {
    if let Some(ast::ObjectNamePart::Identifier(part)) = name.0.last_mut() {
        part.span = RESOLVED_SPAN;
    }
}

/// Returns whether [`mark_as_resolved`] has marked `name`.
pub fn is_resolved(name: &ast::ObjectName) -> bool {
    name.0.last().and_then(|part| part.as_ident()).is_some_and(|part| part.span == RESOLVED_SPAN)
}
