//! Parses, plans and executes SQL statements, for the sessions of one node.
//!
//! The wire protocol starts one [`Node`], and one [`Session`] for each connection. A statement passes
//! through these modules in order:
//!
//! 1. `parser` checks its [`limits`] and parses it, unless its text or template has a cached plan.
//! 2. `plan` resolves its names, and recognizes the statements that need no query.
//! 3. `session` runs it: reads at the transaction's cut, buffers writes, and commits them at once.
//!
//! The protocol sees no plan. It holds a [`PreparedStatement`], passes [`Argument`]s, and receives an
//! [`Outcome`] with Arrow batches. It supplies what depends on PostgreSQL's encodings and catalog: a
//! [`CopyDecoder`] and the [`BuiltinCatalog`]. `system` has the tables of the schema `system`.

mod audit_log;
mod builtin_catalog;
mod copy;
mod cut_history;
mod id_generator;
pub mod limits;
mod message_memory;
mod node;
mod parser;
mod plan;
mod principal;
mod session;
mod system;
mod values;

pub use audit_log::AuditLog;
pub use builtin_catalog::{BuiltinCatalog, BuiltinRows};
pub use copy::{CopyDecoder, CopyFormat, CopyInPlan, Encoding, Force};
pub use message_memory::{MessageMemory, MessageShare};
pub use node::{Node, NodeConfig, VerifierBuilder};
pub use parser::syntax::TableName;
pub use parser::{
    FetchStatement, PreparedCommand, TransactionStatement, starts_with_copy_from_stdin,
};
pub use plan::check::describe_checks;
pub use plan::query::QueryContext;
pub use plan::{
    BUILTIN_SCHEMAS, ColumnMapping, Description, NameScope, SearchPath, refuse_features,
};
pub use principal::Principal;
pub use session::{
    BlockState, MemoryShare, Notice, Outcome, PreparedStatement, QueryReads, RowSource, Rows,
    Session, Settings, StatementMemory, UnparsedStatement, encode_parquet,
    run_temporary_table_cleanup,
};
pub use system::{ConnectionRegistry, ConnectionState, TableSizes};
pub use values::{
    Argument, ParameterType, Row, TypeFamily, add_location, build_batch, check_column_value,
    describe_columns, get_type_family, list_visible_columns,
};

/// The name of the only database.
pub const DATABASE_NAME: &str = "rumordb";
