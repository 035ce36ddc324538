//! Plans the statements that change the catalog. Their names are resolved when they run.

mod alteration;
mod foreign_key;
mod redefinition;
mod table;

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, ObjectType};
pub use foreign_key::ForeignKeyPlan;
use itertools::Itertools;
pub use redefinition::{CreateTableLikePlan, Redefinition, build_similar_table, is_wider_number};
use rumordb_catalog::{RelationKind, TableDefinition};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use super::{build_unsupported_statement_error, refuse_features};
use crate::parser::syntax::{self, TableName};
use crate::parser::{
    self, AccessStatement, CreateTableAs, CreateTableLike, Persistence, SchemaStatement,
    TableOptions,
};

pub use alteration::{ActionPlan, AlterPlan};
pub use table::{
    HIDDEN_KEY_NAME, build_narrow_identity_error, build_result_columns, build_result_table,
    check_column_count,
};

/// A DDL statement.
pub enum DdlPlan {
    /// `definition` has the name without a schema.
    CreateTable {
        name: TableName,
        definition: TableDefinition,
        foreign_keys: Vec<ForeignKeyPlan>,
        if_not_exists: bool,
        options: TableOptions,
    },
    CreateTableAs(CreateTableAsPlan),
    CreateTableLike(CreateTableLikePlan),
    CreateView(CreateViewPlan),
    CreateMaterializedView {
        view: CreateViewPlan,
        if_not_exists: bool,
    },
    /// `REFRESH MATERIALIZED VIEW`.
    RefreshView(TableName),
    Drop(DropPlan),
    Truncate(Vec<TableName>),
    Access(AccessStatement),
    /// Creates the objects of a backup's catalog, which is given as JSON.
    RestoreCatalog(String),
    Alter(AlterPlan),
    Schema(SchemaStatement),
    Function(parser::FunctionStatement),
    CreateIndex(CreateIndexPlan),
    Reindex(crate::parser::ReindexTarget),
    DropIndexes {
        names: Vec<TableName>,
        if_exists: bool,
    },
}

/// A `CREATE TABLE AS`.
pub struct CreateTableAsPlan {
    pub name: TableName,
    pub if_not_exists: bool,
    pub column_names: Vec<String>,
    pub query: Arc<ast::Statement>,
    pub has_data: bool,
    pub options: TableOptions,
}

/// A `CREATE [OR REPLACE | MATERIALIZED] VIEW`.
pub struct CreateViewPlan {
    pub name: TableName,
    pub persistence: Persistence,
    /// The option `security_invoker`, if the statement has it.
    pub is_security_invoker: Option<bool>,
    pub may_replace: bool,
    pub is_materialized: bool,
    pub column_names: Vec<String>,
    pub query: Arc<ast::Statement>,
    pub query_text: String,
}

/// A `DROP TABLE` or a `DROP [MATERIALIZED] VIEW`.
pub struct DropPlan {
    pub names: Vec<TableName>,
    pub kind: RelationKind,
    pub if_exists: bool,
    pub is_cascading: bool,
}

/// A `CREATE INDEX` without `UNIQUE`.
pub struct CreateIndexPlan {
    pub name: Option<String>,
    pub if_not_exists: bool,
    pub table_name: TableName,
    pub column_names: Vec<String>,
}

impl DdlPlan {
    pub(super) fn build_create_table(
        statement: &ast::CreateTable,
        options: TableOptions,
    ) -> SqlResult<Self> {
        let name = syntax::get_table_name(&statement.name)?;
        let definition = table::build_declared_table(statement, options.distribution.clone())?;
        let foreign_keys =
            ForeignKeyPlan::list_declared(&statement.columns, &statement.constraints)?;
        Ok(Self::CreateTable {
            name,
            definition,
            foreign_keys,
            if_not_exists: statement.if_not_exists,
            options,
        })
    }

    pub(super) fn build_create_table_as(statement: CreateTableAs) -> SqlResult<Self> {
        Ok(Self::CreateTableAs(CreateTableAsPlan {
            name: syntax::get_table_name(&statement.name)?,
            if_not_exists: statement.if_not_exists,
            column_names: statement.column_names,
            query: ast::Statement::Query(statement.query).into(),
            has_data: statement.has_data,
            options: statement.options,
        }))
    }

    pub(super) fn build_create_materialized_view(statement: CreateTableAs) -> SqlResult<Self> {
        let view = CreateViewPlan {
            name: syntax::get_table_name(&statement.name)?,
            persistence: Persistence::Permanent,
            is_security_invoker: Some(false),
            may_replace: false,
            is_materialized: true,
            column_names: statement.column_names,
            query_text: syntax::format_node(&statement.query, parser::parse_query)?,
            query: ast::Statement::Query(statement.query).into(),
        };
        Ok(Self::CreateMaterializedView { view, if_not_exists: statement.if_not_exists })
    }

    pub(super) fn build_create_table_like(statement: CreateTableLike) -> SqlResult<Self> {
        Ok(Self::CreateTableLike(CreateTableLikePlan {
            name: syntax::get_table_name(&statement.name)?,
            if_not_exists: statement.if_not_exists,
            source_name: syntax::get_table_name(&statement.source_name)?,
            has_comments: statement.includes_part("comments"),
            has_constraints: statement.includes_part("constraints"),
            has_defaults: statement.includes_part("defaults"),
            has_indexes: statement.includes_part("indexes"),
            options: statement.options,
        }))
    }

    /// Plans any other DDL, and refuses `statement` if it is none.
    pub(super) fn build(statement: ast::Statement) -> SqlResult<Self> {
        match statement {
            ast::Statement::CreateView(view) if !view.materialized => plan_view(view),
            ast::Statement::Drop {
                object_type:
                    object_type @ (ObjectType::Table | ObjectType::View | ObjectType::MaterializedView),
                if_exists,
                names,
                cascade,
                ..
            } => Ok(Self::Drop(DropPlan {
                names: list_distinct_names(&names)?,
                kind: match object_type {
                    ObjectType::View => RelationKind::View,
                    ObjectType::MaterializedView => RelationKind::MaterializedView,
                    _ => RelationKind::Table,
                },
                if_exists,
                is_cascading: cascade,
            })),
            // Without sequences and foreign keys, `RESTART IDENTITY` and `CASCADE` have no effect.
            ast::Statement::Truncate(ast::Truncate {
                table_names,
                partitions: None,
                if_exists: false,
                on_cluster: None,
                ..
            }) => list_distinct_names(table_names.iter().map(|target| &target.name))
                .map(Self::Truncate),
            ast::Statement::CreateIndex(statement) => plan_index(&statement),
            ast::Statement::Drop { object_type: ObjectType::Index, if_exists, names, .. } => {
                Ok(Self::DropIndexes { names: list_distinct_names(&names)?, if_exists })
            }

            other => Err(build_unsupported_statement_error(&other)),
        }
    }
}

fn plan_view(view: ast::CreateView) -> SqlResult<DdlPlan> {
    let has_options =
        view.columns.iter().any(|column| column.data_type.is_some() || column.options.is_some())
            || view.params.is_some()
            || !view.cluster_by.is_empty();
    refuse_features(&[
        (view.if_not_exists || view.or_alter, "CREATE VIEW with IF NOT EXISTS or OR ALTER"),
        (has_options || view.secure || view.copy_grants, "CREATE VIEW with options"),
    ])?;
    let column_names = view.columns.iter().map(|column| syntax::normalize_identifier(&column.name));
    Ok(DdlPlan::CreateView(CreateViewPlan {
        name: syntax::get_table_name(&view.name)?,
        may_replace: view.or_replace,
        is_materialized: false,
        persistence: if view.temporary { Persistence::Session } else { Persistence::Permanent },
        is_security_invoker: parse_view_options(&view.options)?,
        column_names: column_names.collect(),
        query_text: syntax::format_node(&view.query, parser::parse_query)?,
        query: ast::Statement::Query(view.query).into(),
    }))
}

/// Returns the value of `security_invoker`. Every view with its owner's privileges is a `security_barrier`.
fn parse_view_options(options: &ast::CreateTableOptions) -> SqlResult<Option<bool>> {
    let options = match options {
        ast::CreateTableOptions::None => &[][..],
        ast::CreateTableOptions::With(options) => options,
        _ => return Err(SqlError::unsupported("CREATE VIEW with options")),
    };
    options.iter().try_fold(None, |is_security_invoker, option| {
        let text = option.to_string().to_ascii_lowercase();
        match text.split_once(" = ") {
            Some(("security_barrier", _)) => Ok(is_security_invoker),
            Some(("security_invoker", value)) => Ok(Some(
                rumordb_sql::parse_text(ColumnType::Boolean, value.trim_matches('\''))?
                    == Value::Boolean(true),
            )),
            _ => Err(SqlError::unsupported(format_args!("the view option {text:.200}"))),
        }
    })
}

fn plan_index(statement: &ast::CreateIndex) -> SqlResult<DdlPlan> {
    if statement.unique {
        let message = "a UNIQUE index is not supported: replicas accept writes without \
                       coordination, and resolve duplicates of the primary key only";
        return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
    }
    refuse_features(&[
        (statement.predicate.is_some(), "a partial index"),
        (
            !statement.include.is_empty() || !statement.with.is_empty(),
            "an index with INCLUDE or WITH",
        ),
    ])?;
    let table_name = syntax::get_table_name(&statement.table_name)?;
    let column_names = table::list_key_names(&statement.columns)?;
    let name = match &statement.name {
        Some(name) => Some(syntax::get_table_name(name)?.name),
        None => None,
    };
    let if_not_exists = statement.if_not_exists;
    Ok(DdlPlan::CreateIndex(CreateIndexPlan { name, if_not_exists, table_name, column_names }))
}

pub(super) fn list_distinct_names<'a>(
    names: impl IntoIterator<Item = &'a ast::ObjectName>,
) -> SqlResult<Vec<TableName>> {
    names.into_iter().map(syntax::get_table_name).process_results(|names| names.unique().collect())
}
