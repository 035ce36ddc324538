//! Plans of statements: names resolved against one catalog, parameters still open.
//!
//! `INSERT ... VALUES`, and `SELECT`, `UPDATE` and `DELETE` by full primary key, have *direct* plans
//! when their values are [`Operand`]s: they run without DataFusion. Every other expression becomes
//! part of a query, which is planned at each execution with its parameters as literals.

mod assignment;
mod cache;
pub mod check;
mod common_tables;
mod constants;
pub mod ddl;
mod description;
mod increment;
mod indirect_reads;
mod insert;
mod joined_columns;
mod key;
mod key_predicate;
mod matched_rows;
mod merge;
mod modify;
mod names;
mod operand;
mod projection;
pub mod query;
mod repeated_parameters;
mod row_expressions;

use std::sync::{Arc, Weak};

use datafusion::sql::sqlparser::ast;
use ddl::DdlPlan;
use parking_lot::Mutex;
use rumordb_catalog::{Catalog, CatalogTable, RelationKind};
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::copy::{self, CopyFormat, CopyInPlan};
use crate::parser::{self, ControlStatement, FetchStatement, Statement, TransactionStatement};
use crate::session::MemoryShare;

pub use assignment::AssignmentPlan;
pub use cache::PlanCache;
pub use description::Description;
pub use insert::{
    Cell, ColumnMapping, ConflictAction, ConflictUpdate, InsertPlan, InsertSource,
    list_discardable_columns,
};
pub use key::KeyLookup;
pub use key_predicate::{KeyListError, KeyPredicate, KeyQuery, check_key_count};
pub use matched_rows::MatchedRows;
pub use merge::MergePlan;
pub use modify::{KeyedModification, ModifyPlan};
pub use names::{
    BUILTIN_SCHEMAS, NameScope, STORE_SCHEMA, SearchPath, TEMPORARY_SCHEMA_ALIAS,
    build_undefined_schema_error,
};
pub use operand::{Bindings, Operand};
pub use projection::{ColumnProjection, Returning};

/// A statement that is ready to run in `name_scope`. All connections of a node share it.
pub struct Plan {
    pub kind: PlanKind,
    /// The plan is valid only while this is the session's catalog and search path.
    pub name_scope: NameScope,
    pub text: String,
    /// The text that system tables show.
    pub public_text: Arc<str>,
    /// Whether `text` is a template, whose parameters are literals.
    pub is_template: bool,
    pub parameter_count: usize,
    /// The reservation that the prepared statements of this plan share.
    pub memory_share: Mutex<Weak<MemoryShare>>,
    /// The latest description, with the parameter OIDs that the client had declared.
    description: Mutex<Option<(Vec<u32>, Arc<Description>)>>,
}

/// What a statement does.
pub enum PlanKind {
    Empty,
    Transaction(TransactionStatement),
    Control(ControlStatement),
    Ddl(DdlPlan),
    Store(parser::StoreStatement),
    /// A query or an `EXPLAIN`, with its direct form if it has one.
    Query(Arc<ast::Statement>, Option<KeyLookup>),
    Insert(Arc<InsertPlan>),
    Modify(Arc<ModifyPlan>),
    Merge(Arc<MergePlan>),
    /// `DELETE FROM system.conflicts`, as the query that returns the ids.
    DeleteConflicts(Arc<ast::Statement>),
    /// `DELETE FROM system.queries`, likewise.
    CancelQueries(Arc<ast::Statement>),
    DeclareCursor(parser::CursorDeclaration, Arc<ast::Statement>),
    Fetch(FetchStatement),
    LockTables(Vec<parser::syntax::TableName>),
    CopyIn(Arc<CopyInPlan>),
    CopyOut(Arc<ast::Statement>, CopyFormat),
}

impl Plan {
    /// Parses and plans `text`, which is one statement that the lexer has accepted, or its template.
    pub fn build(text: String, is_template: bool, name_scope: NameScope) -> SqlResult<Self> {
        let (kind, parameter_count) = if text.is_empty() {
            (PlanKind::Empty, 0)
        } else {
            let (statement, parameter_count) = parser::parse_statement(&text, is_template)?;
            (plan_statement(statement, &name_scope)?, parameter_count)
        };
        let (description, public_text) = (Mutex::default(), build_public_text(&text, &kind));
        Ok(Self {
            kind,
            name_scope,
            text,
            public_text,
            is_template,
            parameter_count,
            memory_share: Mutex::default(),
            description,
        })
    }

    /// Returns whether the statement usually runs without DataFusion.
    pub fn is_direct(&self) -> bool {
        match &self.kind {
            PlanKind::Query(_, lookup) => lookup.is_some(),
            PlanKind::Insert(insert) => insert.is_direct(),
            PlanKind::Modify(modify) => modify.is_direct(),
            PlanKind::Merge(_)
            | PlanKind::DeleteConflicts(_)
            | PlanKind::CancelQueries(_)
            | PlanKind::DeclareCursor(..)
            | PlanKind::CopyOut(..)
            | PlanKind::Ddl(_) => false,
            _ => true,
        }
    }
}

/// Returns the start of `text`. A statement that can hold a password, a verifier or a session token
/// is reduced to its first two words.
fn build_public_text(text: &str, kind: &PlanKind) -> Arc<str> {
    const MAX_BYTE_COUNT: usize = 4096;
    let can_hold_secret = match kind {
        PlanKind::Control(ControlStatement::Set { .. })
        | PlanKind::Ddl(DdlPlan::Access(_) | DdlPlan::RestoreCatalog(_)) => true,
        PlanKind::Query(query, _) if let ast::Statement::Explain { statement, .. } = &**query => {
            !matches!(**statement, ast::Statement::Query(_))
        }
        _ => false,
    };
    if can_hold_secret {
        let is_delimiter = |symbol: char| !symbol.is_alphabetic() && !" \n\t._".contains(symbol);
        let prefix = text.split(is_delimiter).next().unwrap_or_default();
        let words = prefix.split_whitespace().take(2).collect::<Vec<_>>().join(" ");
        return format!("{words:.100} ...").into();
    }
    redact_tokens(&text[..text.floor_char_boundary(MAX_BYTE_COUNT)]).into()
}

/// Replaces each word of `text` that has the form of a session token, wherever a statement passes it.
pub fn redact_tokens(text: &str) -> String {
    /// The Base64 form of a version byte, which starts with `A`, and a MAC.
    const MIN_TOKEN_LENGTH: usize = 44;
    let is_delimiter = |symbol: char| !symbol.is_ascii_alphanumeric() && !"-_".contains(symbol);
    let parts = text.split_inclusive(is_delimiter).flat_map(|part| {
        let (word, delimiter) = part.split_at(part.find(is_delimiter).unwrap_or(part.len()));
        let is_token = word.len() >= MIN_TOKEN_LENGTH && word.starts_with('A');
        [if is_token { "..." } else { word }, delimiter]
    });
    parts.collect()
}

fn plan_statement(statement: Statement, name_scope: &NameScope) -> SqlResult<PlanKind> {
    let statement = match statement {
        Statement::Transaction(statement) => return Ok(PlanKind::Transaction(statement)),
        Statement::Control(statement) => return Ok(PlanKind::Control(statement)),
        Statement::Access(statement) => return Ok(PlanKind::Ddl(DdlPlan::Access(statement))),
        Statement::RestoreCatalog(json) => return Ok(PlanKind::Ddl(DdlPlan::RestoreCatalog(json))),
        Statement::Store(statement) => return Ok(PlanKind::Store(statement)),
        Statement::Copy(statement) => return copy::plan_copy(statement, name_scope),
        Statement::CreateTable(table, options) => {
            return DdlPlan::build_create_table(&table, options).map(PlanKind::Ddl);
        }
        Statement::Alter(statement) => return DdlPlan::build_alter(statement).map(PlanKind::Ddl),
        Statement::Schema(statement) => return Ok(PlanKind::Ddl(DdlPlan::Schema(statement))),
        Statement::Function(statement) => return Ok(PlanKind::Ddl(DdlPlan::Function(statement))),
        Statement::LockTables(tables) => {
            return ddl::list_distinct_names(&tables).map(PlanKind::LockTables);
        }
        Statement::CreateTableAs(statement) => {
            return DdlPlan::build_create_table_as(statement).map(PlanKind::Ddl);
        }
        Statement::CreateTableLike(statement) => {
            return DdlPlan::build_create_table_like(statement).map(PlanKind::Ddl);
        }
        Statement::CreateMaterializedView(statement) => {
            return DdlPlan::build_create_materialized_view(statement).map(PlanKind::Ddl);
        }
        Statement::RefreshView(name) => {
            return Ok(PlanKind::Ddl(DdlPlan::RefreshView(parser::syntax::get_table_name(&name)?)));
        }
        Statement::DeclareCursor(declaration, query) => {
            return Ok(PlanKind::DeclareCursor(declaration, query.into()));
        }
        Statement::Fetch(statement) => return Ok(PlanKind::Fetch(statement)),
        Statement::Reindex(target) => return Ok(PlanKind::Ddl(DdlPlan::Reindex(target))),
        Statement::Purge(tables) => {
            let names =
                tables.iter().map(parser::syntax::get_table_name).collect::<SqlResult<_>>()?;
            return Ok(PlanKind::Control(ControlStatement::Purge(names)));
        }
        // Storage maintains its statistics and compacts itself, so there is nothing to do.
        Statement::Maintenance { tag, is_full, tables } => {
            let mut names = Vec::new();
            for table in tables {
                let name = parser::syntax::get_table_name(&table)?;
                if name_scope.get_relation(&name)?.get_kind() == RelationKind::MaterializedView
                    && !is_full
                {
                    continue;
                }
                name_scope.get_table(&name)?;
                names.extend(is_full.then_some(name));
            }
            if tag == "VACUUM" {
                if is_full && names.is_empty() {
                    return Err(SqlError::unsupported("VACUUM FULL without a table")
                        .with_hint("Name the tables to rewrite, or omit FULL."));
                }
                return Ok(PlanKind::Control(ControlStatement::Vacuum(names)));
            }
            return Ok(PlanKind::Control(ControlStatement::Set {
                assignments: Vec::new(),
                is_local: false,
                tag,
            }));
        }
        Statement::Unsupported(feature) => return Err(SqlError::unsupported(feature)),
        Statement::Other(statement) => common_tables::distribute_with_clause(*statement)?,
    };
    Ok(match statement {
        ast::Statement::Query(ref query) => {
            let lookup = KeyLookup::match_query(query, name_scope);
            PlanKind::Query(statement.into(), lookup)
        }
        ast::Statement::Explain { .. } => PlanKind::Query(statement.into(), None),
        ast::Statement::Insert(insert) => {
            PlanKind::Insert(InsertPlan::build(insert, name_scope)?.into())
        }
        ast::Statement::Update(update) => {
            PlanKind::Modify(ModifyPlan::build_update(update, name_scope)?.into())
        }
        ast::Statement::Delete(delete) => modify::plan_delete(delete, name_scope)?,
        ast::Statement::Merge(merge) => {
            PlanKind::Merge(MergePlan::build(merge, name_scope)?.into())
        }
        other => PlanKind::Ddl(DdlPlan::build(other)?),
    })
}

/// Returns the stored table with the full name `name`. Only a query can name a view.
pub fn find_table(catalog: &Catalog, name: &str) -> SqlResult<Arc<CatalogTable>> {
    match catalog.find_relation(name) {
        Some(table) if table.view.is_none() => Ok(table.clone()),
        Some(view) if view.get_kind() == RelationKind::MaterializedView => Err(SqlError::new(
            SqlState::WRONG_OBJECT_TYPE,
            format!("cannot change materialized view \"{name}\""),
        )),
        Some(_) => Err(SqlError::unsupported(format_args!("a write to view \"{name}\""))),
        None => Err(build_undefined_table_error(name)),
    }
}

/// Returns the error for a table called `name` that does not exist.
pub fn build_undefined_table_error(name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
}

/// Returns the error for the first of `features` that is present.
pub fn refuse_features(features: &[(bool, &str)]) -> SqlResult<()> {
    match features.iter().find(|(is_present, _)| *is_present) {
        Some((_, name)) => Err(SqlError::unsupported(name)),
        None => Ok(()),
    }
}

fn build_unsupported_statement_error(statement: &ast::Statement) -> SqlError {
    let text = statement.to_string();
    let is_keyword = |word: &&str| word.bytes().all(|byte| byte.is_ascii_uppercase());
    let keywords: Vec<_> = text.split(' ').take_while(is_keyword).take(4).collect();
    SqlError::unsupported(keywords.join(" "))
}
