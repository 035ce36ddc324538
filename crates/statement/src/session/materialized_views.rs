//! Executes `CREATE MATERIALIZED VIEW` and `REFRESH MATERIALIZED VIEW`.
//!
//! A materialized view is a view, so it is always current. Both statements run its query until the nodes
//! have built its partial aggregates, which any query with the same scan then uses.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::sql::sqlparser::ast;
use futures::TryStreamExt;
use itertools::Itertools;
use rumordb_catalog::{Catalog, CatalogTable, RelationKind};
use rumordb_sql::{convert_error, has_volatile_expression};
use rumordb_types::{SqlError, SqlResult};

use super::ddl::check_kind;
use super::{Arguments, Session};
use crate::parser::syntax::{self, TableName};
use crate::parser::{self, Persistence};
use crate::plan::ddl::CreateViewPlan;
use crate::plan::query::{BoundQuery, QueryContext};
use crate::plan::refuse_features;

/// The first run of a query scans, and the second builds its partial aggregates.
const BUILD_RUN_COUNT: usize = 2;

/// How a query reads its tables.
struct TableUses {
    /// The tables whose scans qualify for partial aggregates.
    aggregated: Vec<Arc<CatalogTable>>,
    /// The tables that neither such a scan nor its joins read.
    scanned: Vec<Arc<CatalogTable>>,
}

impl Session {
    pub(super) async fn create_materialized_view(
        &mut self,
        plan: &CreateViewPlan,
        if_not_exists: bool,
    ) -> SqlResult<()> {
        let name = self.resolve_new_name(&plan.name, Persistence::Permanent)?.to_string();
        if !self.check_name_is_free(&name, if_not_exists)? {
            return Ok(());
        }
        let bound = self.bind_query(plan.query.clone(), Arguments::default(), Vec::new()).await?;
        check_definition(&bound)?;
        let uses = self.build_partial_aggregates(&plan.query, bound).await?;
        let mut notice = format!("materialized view \"{name}\" is always current, and no snapshot");
        if !uses.aggregated.is_empty() {
            // Whether a segment has few enough groups is known only after the build.
            self.discard_query_rows(&plan.query).await?;
            let nodes = self.last_usage.iter().flat_map(|usage| usage.list_nodes());
            let row_count: u64 = nodes.map(|(_, metrics)| metrics.rows_scanned).sum();
            notice += &format!(
                "; the nodes can keep aggregates of {} in memory, and a read now scans {row_count} rows",
                format_names(&uses.aggregated)
            );
        }
        if !uses.scanned.is_empty() {
            notice += &format!(
                "; each read computes it from the rows of {}",
                format_names(&uses.scanned)
            );
        }
        self.update_catalog_after_query().await?;
        if self.check_name_is_free(&name, if_not_exists)? {
            self.create_view(plan).await?;
            self.add_notice(notice);
        }
        Ok(())
    }

    /// Fails if a materialized view uses a view or function that has replaced one of `earlier_catalog`, and
    /// could not be created with it.
    pub(super) async fn check_replacements(
        &mut self,
        earlier_catalog: Arc<Catalog>,
    ) -> SqlResult<()> {
        let context = self.build_query_context();
        let check_views = move || {
            let is_replacement = |used: &&Arc<CatalogTable>| {
                let earlier = earlier_catalog.find_relation(&used.name);
                earlier.is_some_and(|earlier| earlier.schema.id != used.schema.id)
            };
            let views = context.name_scope.catalog.list_tables();
            for view in views.filter(|view| view.get_kind() == RelationKind::MaterializedView) {
                if let Ok(bound) = context.plan_query(&*build_view_query(view)?, &[], Vec::new())
                    && let Some(used) = bound.relations.views.iter().find(is_replacement)
                {
                    let hint = format!("Materialized view \"{}\" uses {}.", view.name, used.name);
                    check_definition(&bound).map_err(|error| error.with_hint(hint))?;
                }
            }
            Ok(())
        };
        self.node.run_planning(check_views).await
    }

    pub(super) async fn refresh_view(&mut self, name: &TableName) -> SqlResult<()> {
        let view = self.get_name_scope().get_relation(name)?;
        check_kind(&view, RelationKind::MaterializedView)?;
        self.require_ownership(&view)?;
        let query = build_view_query(&view)?;
        let bound = self.bind_query(query.clone(), Arguments::default(), Vec::new()).await?;
        self.build_partial_aggregates(&query, bound).await.map(drop)
    }

    /// Makes the nodes build the partial aggregates of `query`, if it has any. `bound` is its plan.
    async fn build_partial_aggregates(
        &mut self,
        query: &Arc<ast::Statement>,
        bound: BoundQuery,
    ) -> SqlResult<TableUses> {
        let request = self.build_query_request(&bound).await?;
        let scans = self.node.engine.list_aggregated_scans(bound.plan, request).await?;
        let mut uses = TableUses { aggregated: Vec::new(), scanned: bound.stored_tables };
        for (position, id) in scans.iter().flat_map(|table_ids| table_ids.iter().enumerate()) {
            let index = uses.scanned.iter().position(|table| table.schema.id == *id);
            let table = index.map(|index| uses.scanned.remove(index));
            uses.aggregated.extend(table.filter(|_| position == 0));
        }
        if !uses.aggregated.is_empty() {
            for _ in 0..BUILD_RUN_COUNT {
                self.discard_query_rows(query).await?;
            }
        }
        Ok(uses)
    }

    async fn discard_query_rows(&mut self, query: &Arc<ast::Statement>) -> SqlResult<()> {
        let rows = self.run_query(query, &Arguments::default(), Vec::new()).await?;
        self.node.run_stream(rows.source.into_stream()).try_for_each(async |_| Ok(())).await
    }
}

/// Fails if `query` reads a materialized view that could not be created now. A concurrent `CREATE OR REPLACE`
/// of a view or function below it is checked at a cut that lacks it.
pub(super) fn check_read_views(context: &QueryContext, query: &BoundQuery) -> SqlResult<()> {
    let (materialized, replaceable): (Vec<_>, Vec<_>) = (query.relations.views.iter())
        .partition(|view| view.get_kind() == RelationKind::MaterializedView);
    if materialized.is_empty()
        || replaceable.is_empty()
        || query.session_function.is_none() && !has_volatile_operator(query)?
    {
        return Ok(());
    }
    for view in materialized.into_iter().unique_by(|view| &view.name) {
        let bound = context.plan_query(&*build_view_query(view)?, &[], Vec::new())?;
        check_definition(&bound).map_err(|error| {
            error.with_hint(format!(
                "A view or function below materialized view \"{}\" has been replaced. Replace it again, or use a plain view.",
                view.name
            ))
        })?;
    }
    Ok(())
}

fn build_view_query(view: &CatalogTable) -> SqlResult<Arc<ast::Statement>> {
    let name = syntax::quote_relation_name(&view.sql_name);
    parser::parse_statement_of_query(&format!("SELECT * FROM {name}"))
}

fn has_volatile_operator(query: &BoundQuery) -> SqlResult<bool> {
    let search = query.plan.apply_with_subqueries(|node| {
        Ok(if has_volatile_expression(node) {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    });
    Ok(search.map_err(convert_error)? == TreeNodeRecursion::Stop)
}

/// Refuses a query whose rows would differ between two reads of the same data.
fn check_definition(query: &BoundQuery) -> SqlResult<()> {
    let is_volatile = has_volatile_operator(query)?
        || query.signal_call.is_some()
        || query.setting_query.is_some()
        || !query.setting_changes.is_empty();
    let mut relations = query.relations.reads.iter();
    refuse_features(&[
        (is_volatile, "a volatile function in a materialized view"),
        (
            relations.any(|(table, _)| table.is_temporary()),
            "a materialized view of a temporary table",
        ),
    ])?;
    let function = match query.session_function.as_deref() {
        None => return Ok(()),
        Some("now") => "the current date or time".to_owned(),
        Some(name) => format!("{name}()"),
    };
    let hint = "A materialized view is always current. Use a plain view, or CREATE TABLE AS for a snapshot.";
    Err(SqlError::unsupported(format_args!("{function} in a materialized view")).with_hint(hint))
}

fn format_names(tables: &[Arc<CatalogTable>]) -> String {
    tables.iter().map(|table| format!("\"{}\"", table.name)).unique().join(", ")
}
