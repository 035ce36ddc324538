//! The tables of `pg_catalog` and `information_schema`, which `tables.sql` declares.
//!
//! A query that names one gets the rows that describe its catalog while it is planned. A row holds
//! text by column name, so one row can serve several tables. It can also hold values that are no
//! column, for functions such as `pg_get_viewdef`.

mod access;
mod relations;
mod rows;
mod schemas;

use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{self, ColumnOption, Expr};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;
use rumordb_sql::{PgType, ResultColumn, TABLE_OID_COLUMN, cast_array, resolve_type_oid};
use rumordb_statement::{BuiltinCatalog, BuiltinRows, QueryContext};
use rumordb_types::{ColumnType, SqlError, SqlResult};

use self::rows::CatalogRows;

const FIRST_TABLE_OID: u32 = 12_000;
/// The tables whose OIDs in PostgreSQL are compiled into `pg_dump`.
const FIXED_TABLE_OIDS: [(&str, u32); 8] = [
    ("pg_am", 2601),
    ("pg_attrdef", 2604),
    ("pg_class", 1259),
    ("pg_collation", 3456),
    ("pg_constraint", 2606),
    ("pg_namespace", 2615),
    ("pg_rewrite", 2618),
    ("pg_type", 1247),
];

static TABLES: LazyLock<Vec<PgTable>> = LazyLock::new(|| {
    let statements = Parser::parse_sql(&PostgreSqlDialect {}, include_str!("tables.sql"));
    let statements = statements.expect("tables.sql has valid syntax");
    let tables = statements
        .iter()
        .zip(FIRST_TABLE_OID..)
        .map(PgTable::from_statement)
        .collect::<Option<_>>();
    tables.expect("tables.sql declares tables with known types")
});

/// The tables of `tables.sql`.
pub struct PgCatalog;

impl BuiltinCatalog for PgCatalog {
    fn find_columns(&self, schema: &str, name: &str) -> Option<&[ResultColumn]> {
        PgTable::find_by_name(schema, name).map(|table| &table.columns[..])
    }

    fn build_rows(&self, context: &QueryContext) -> SqlResult<Box<dyn BuiltinRows>> {
        Ok(Box::new(CatalogRows::build(context)?))
    }
}

impl BuiltinRows for CatalogRows {
    fn build_batch(&self, schema: &str, name: &str) -> SqlResult<RecordBatch> {
        let table = PgTable::find_by_name(schema, name)
            .ok_or_else(|| SqlError::internal(format!("{schema}.{name} is not built in")))?;
        table.build_batch(self)
    }

    fn list_pairs(
        &self,
        table: &str,
        key_columns: &str,
        value_column: &str,
    ) -> Vec<(String, String)> {
        let build_pair = |row: &Rc<rows::Fields>| {
            let keys =
                key_columns.split(' ').map(|name| row.get(name)).collect::<Option<Vec<_>>>()?;
            Some((keys.iter().join(" "), row.get(value_column)?.clone()))
        };
        self.get_table(table).iter().filter_map(build_pair).collect()
    }
}

/// A table of `pg_catalog` or `information_schema`.
struct PgTable {
    oid: u32,
    schema: String,
    /// It is unique in both schemas.
    name: String,
    columns: Vec<ResultColumn>,
    /// For each column, its text in a row that gives it none.
    defaults: Vec<Option<String>>,
}

impl PgTable {
    /// Returns the table called `schema.name`.
    fn find_by_name(schema: &str, name: &str) -> Option<&'static Self> {
        TABLES.iter().find(|table| table.name == name && table.schema == schema)
    }

    /// Returns the part of `rows` that belongs to this table.
    fn build_batch(&self, rows: &CatalogRows) -> SqlResult<RecordBatch> {
        let mut arrays = Vec::new();
        for (column, default) in self.columns.iter().zip(&self.defaults) {
            let rows = rows.get_table(&self.name).iter();
            let texts: StringArray =
                rows.map(|row| row.get(&*column.name).or(default.as_ref())).collect();
            let mut data_type = column.column_type.to_arrow();
            if PgType::find_by_oid(column.type_oid)
                .is_some_and(|(found, is_array)| is_array || found.is_vector())
            {
                data_type = DataType::new_list(data_type, true);
            }
            arrays.push((
                &column.name,
                cast_array(&(Arc::new(texts) as ArrayRef), &data_type)?,
                true,
            ));
        }
        Ok(RecordBatch::try_from_iter_with_nullable(arrays)?)
    }

    fn from_statement((statement, oid): (&ast::Statement, u32)) -> Option<Self> {
        let ast::Statement::CreateTable(table) = statement else { return None };
        let mut names = Vec::from_iter(table.name.0.iter().map(ToString::to_string));
        let (name, schema) = (names.pop()?, names.pop().unwrap_or("pg_catalog".into()));
        let (mut columns, mut defaults) = (Vec::new(), Vec::new());
        for column in &table.columns {
            let type_oid = resolve_type_oid(&column.data_type).ok()?;
            let (found, is_array) = PgType::find_by_oid(type_oid)?;
            defaults.push(match column.options.first().map(|option| &option.option) {
                Some(ColumnOption::Default(Expr::Value(text))) => text.value.clone().into_string(),
                _ if is_array || schema != "pg_catalog" => None,
                _ if found.name == "char" => Some(String::new()),
                _ => (matches!(found.category, 'B' | 'N') || found.is_unsigned_integer())
                    .then(|| "0".into()),
            });
            let (name, column_type) = (column.name.value.clone(), found.column_type);
            columns.push(ResultColumn { type_oid, ..ResultColumn::new(name, column_type) });
        }
        let oid =
            FIXED_TABLE_OIDS.iter().find(|fixed| fixed.0 == name).map_or(oid, |fixed| fixed.1);
        if schema == "pg_catalog" {
            let type_oid = resolve_type_oid(&ast::DataType::Custom(
                vec![ast::Ident::new("oid")].into(),
                Vec::new(),
            ))
            .ok()?;
            columns.push(ResultColumn {
                type_oid,
                ..ResultColumn::new(TABLE_OID_COLUMN, ColumnType::BigInt)
            });
            defaults.push(Some(oid.to_string()));
        }
        Some(Self { oid, schema, name, columns, defaults })
    }
}
