//! The retail workload: its schema, its queries and a deterministic data generator.

mod batch;
mod dataset;
mod parquet_output;
mod sales_rows;

pub use dataset::{
    Dataset, FORMATS, Item, REGIONS, SALES_START_MICROSECONDS, STORE_COUNT, Sale, Store, Table,
};
pub use parquet_output::Shard;
pub use sales_rows::SALES_SCHEMA;

/// The `CREATE TABLE` statements of stores, items and sales.
pub const SCHEMA_SQL: &str = include_str!("../sql/schema.sql");

/// A named analyst query.
#[derive(Clone, Copy, Debug)]
pub struct Query {
    /// The name in reports.
    pub name: &'static str,
    /// The statement, without a trailing semicolon.
    pub sql: &'static str,
}

/// Returns the seven reference queries. The first is the main query, `revenue_by_region_week`.
pub fn list_queries() -> Vec<Query> {
    parse_queries(include_str!("../sql/queries.sql"))
}

/// Returns the queries of one week, one day and one store, and the main query without `items`.
pub fn list_recent_queries() -> Vec<Query> {
    parse_queries(include_str!("../sql/recent_queries.sql"))
}

/// Returns the query that joins `sales` with itself.
pub fn get_fact_join() -> Query {
    parse_queries(include_str!("../sql/fact_join.sql"))[0]
}

fn parse_queries(text: &'static str) -> Vec<Query> {
    let parse_query = |block: &'static str| {
        let (name, sql) = block.split_once('\n')?;
        Some(Query { name, sql: sql.trim_end().strip_suffix(';')? })
    };
    text.split("-- name: ").filter_map(parse_query).collect()
}
