//! The size limits of statements and transactions. `docs/sql.md` lists them.

pub use rumordb_transaction::MAX_TRANSACTION_BYTES;
use rumordb_types::{SqlError, SqlResult, SqlState};

/// The size of one protocol message, and of one line of COPY data.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// The tokens of one query string. A token occupies about 300 bytes in the parser.
pub const MAX_TOKEN_COUNT: usize = 1_000_000;
/// The nesting depth of parentheses, brackets and CASE expressions.
pub const MAX_NESTING_DEPTH: usize = 50;
/// The operators on one path from the root of an expression to a leaf.
pub const MAX_EXPRESSION_DEPTH: usize = 500;
/// The query blocks, joins and set operations of one statement.
pub const MAX_RELATION_COUNT: usize = 250;
/// The operations on one path through the expressions of a plan. Serializing one takes 50 KiB of
/// stack in a debug build, and the time to optimize a chain grows with the cube of its length.
pub const MAX_PLAN_DEPTH: usize = 150;
/// The operators of a logical plan.
pub const MAX_PLAN_NODE_COUNT: usize = 5000;
/// The operations of deeply nested subquery expressions, doubled for each level around them.
pub const MAX_SUBQUERY_STEP_COUNT: usize = 4_000_000;
/// The views on one path from a query to a table.
pub const MAX_VIEW_DEPTH: usize = 16;
/// The size of the definitions of the views in one query, counted for each use.
pub const MAX_VIEW_BYTES: usize = 1 << 20;
/// The size of the literals that replace the second and later uses of the parameters of a query.
pub const MAX_REPEATED_ARGUMENT_BYTES: usize = 128 << 20;
/// The columns of a table, as in PostgreSQL.
pub const MAX_COLUMN_COUNT: usize = 1600;
/// The text form of the value that an added column has in older rows. Every write carries it.
pub const MAX_MISSING_VALUE_BYTES: usize = 2000;
/// The catalog entries of one `GRANT` or `REVOKE`.
pub const MAX_PERMISSION_COUNT: usize = 100_000;
/// The keys that an `UPDATE` or a `DELETE` writes without a query of its table.
pub const MAX_LISTED_KEY_COUNT: usize = 1_000_000;

/// Fails with SQLSTATE 54001 if a statement has more than `limit` of `unit`.
pub fn check_complexity(count: usize, limit: usize, unit: &str) -> SqlResult<()> {
    if count <= limit {
        return Ok(());
    }
    let message = format!("statement exceeds the limit of {limit} {unit}");
    Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message))
}
