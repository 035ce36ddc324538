//! The interface through which queries read `pg_catalog` and `information_schema`.

use arrow::array::RecordBatch;
use rumordb_sql::ResultColumn;
use rumordb_types::SqlResult;

use crate::plan::query::QueryContext;

/// The built-in tables that describe the catalog to clients.
pub trait BuiltinCatalog: Sync {
    /// Returns the columns of the table `schema.name`, if it exists.
    fn find_columns(&self, schema: &str, name: &str) -> Option<&[ResultColumn]>;

    /// Returns the rows of all tables, for the catalog and the settings of `context`.
    fn build_rows(&self, context: &QueryContext) -> SqlResult<Box<dyn BuiltinRows>>;
}

/// The contents of a [`BuiltinCatalog`] for one query.
pub trait BuiltinRows {
    /// Returns the rows of the table `schema.name`, which must exist.
    fn build_batch(&self, schema: &str, name: &str) -> SqlResult<RecordBatch>;

    /// Returns the values of `key_columns`, separated by spaces as their names are, and of
    /// `value_column`, for each row of `table` that has them.
    fn list_pairs(
        &self,
        table: &str,
        key_columns: &str,
        value_column: &str,
    ) -> Vec<(String, String)>;
}
