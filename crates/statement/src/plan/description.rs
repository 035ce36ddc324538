//! The parameter types and result columns that the extended protocol reports before execution.
//!
//! A parameter has its declared type, else the type of the column that it is an operand of, else
//! the type that the binder infers, else TEXT.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::sql::sqlparser::ast::{self, SelectItem};
use rumordb_catalog::CatalogTable;
use rumordb_sql::ResultColumn;
use rumordb_types::{ColumnType, SqlResult, TableSchema};

use super::ddl::{CreateTableAsPlan, DdlPlan};
use super::query::{QueryContext, build_indexed_input, build_row_input};
use super::{Cell, ConflictAction, InsertPlan, InsertSource, Operand, Plan, PlanKind, Returning};
use crate::parser::{ControlStatement, StoreStatement};
use crate::session::{describe_backup_call, describe_show};
use crate::values::{Argument, ParameterType};

/// The interface of a prepared statement.
#[derive(Default)]
pub struct Description {
    /// The types of `$1`, `$2` and so on.
    pub parameters: Vec<ParameterType>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Arc<[ResultColumn]>>,
    /// The tables and views that a query reads for `columns`.
    pub relations: Vec<Arc<CatalogTable>>,
}

/// The types that are known so far.
struct Inference<'a> {
    context: &'a QueryContext,
    parameters: Vec<Option<ParameterType>>,
    relations: Vec<Arc<CatalogTable>>,
}

impl Plan {
    /// Describes the statement for a client that has declared `declared_oids`. Unless the plan is
    /// direct this runs DataFusion's planner.
    pub fn describe_statement(
        &self,
        declared_oids: &[u32],
        context: &QueryContext,
    ) -> SqlResult<Arc<Description>> {
        if let Some(description) = self.find_description(declared_oids) {
            return Ok(description);
        }
        let declared_types = declared_oids.iter().map(|&oid| ParameterType::from_oid(oid, true));
        let mut parameters = declared_types.collect::<SqlResult<Vec<_>>>()?;
        parameters.resize(parameters.len().max(self.parameter_count), None);
        if !self.is_template {
            self.infer_repeated_parameters(&mut parameters, context)?;
        }
        let mut inference = Inference { context, parameters, relations: Vec::new() };
        let columns = inference.describe_plan(&self.kind)?;
        let parameters = if self.is_template { Vec::new() } else { inference.list_parameters() };
        let description =
            Arc::new(Description { parameters, columns, relations: inference.relations });
        *self.description.lock() = Some((declared_oids.to_vec(), description.clone()));
        Ok(description)
    }

    /// Returns `parameters` with the types that the statement implies for those that have none.
    pub(super) fn infer_parameters(
        &self,
        parameters: Vec<Option<ParameterType>>,
        context: &QueryContext,
    ) -> SqlResult<Vec<Option<ParameterType>>> {
        let mut inference = Inference { context, parameters, relations: Vec::new() };
        inference.describe_plan(&self.kind).map(|_| inference.parameters)
    }

    /// Returns the description for `declared_oids` if it is the latest one.
    pub fn find_description(&self, declared_oids: &[u32]) -> Option<Arc<Description>> {
        let latest = self.description.lock();
        latest.as_ref().filter(|(oids, _)| oids == declared_oids).map(|(_, found)| found.clone())
    }
}

impl Inference<'_> {
    /// Infers the parameters of `plan` and returns its result columns.
    fn describe_plan(&mut self, plan: &PlanKind) -> SqlResult<Option<Arc<[ResultColumn]>>> {
        match plan {
            PlanKind::Control(ControlStatement::Show(name)) => describe_show(Some(name)).map(Some),
            PlanKind::Control(ControlStatement::ShowAll) => describe_show(None).map(Some),
            PlanKind::Control(ControlStatement::Backup(_))
            | PlanKind::Store(StoreStatement::Exchange) => Ok(Some(describe_backup_call())),
            PlanKind::Query(_, Some(lookup)) => {
                self.add_operands(&lookup.table.schema, lookup.key.list_operands().into_iter());
                self.relations.push(lookup.table.clone());
                Ok(Some(lookup.projection.columns.clone()))
            }
            PlanKind::Query(query, None) => self.describe_query(query, Vec::new()).map(Some),
            PlanKind::DeleteConflicts(query)
            | PlanKind::CancelQueries(query)
            | PlanKind::DeclareCursor(_, query)
            | PlanKind::Ddl(DdlPlan::CreateTableAs(CreateTableAsPlan { query, .. })) => {
                self.add_query(query, Vec::new()).map(|()| None)
            }
            PlanKind::Insert(insert) => {
                self.add_insert(insert)?;
                self.describe_returning(&insert.table.schema, insert.returning.as_ref())
            }
            PlanKind::Modify(modify) => {
                let schema = &modify.table.schema;
                self.add_assignments(schema, modify.get_assignments());
                self.add_operands(
                    schema,
                    modify.by_key.iter().flat_map(|by_key| by_key.predicate.list_operands()),
                );
                if !modify.is_direct() {
                    for query in [&modify.query].into_iter().chain(&modify.constant_query) {
                        self.add_query(query, Vec::new())?;
                    }
                }
                let query_columns = match modify.returning {
                    Some(Returning::Query(..)) => {
                        self.context
                            .plan_query(&modify.query, &self.list_null_arguments(), Vec::new())?
                            .columns
                    }
                    _ => Arc::default(),
                };
                self.describe_returning(
                    &*modify.build_returned_schema(&query_columns)?,
                    modify.returning.as_ref(),
                )
            }
            PlanKind::Merge(merge) => {
                self.add_query(&merge.join_query, Vec::new())?;
                merge.actions.iter().try_for_each(|action| self.describe_plan(action).map(drop))?;
                Ok(None)
            }
            _ => Ok(None),
        }
    }

    fn add_insert(&mut self, insert: &InsertPlan) -> SqlResult<()> {
        let schema = &insert.table.schema;
        match &insert.source {
            InsertSource::Values { rows, queries, .. } => {
                let cells = rows.iter().flat_map(|row| row.iter().zip(0..));
                self.add_operands(
                    schema,
                    cells.filter_map(|(cell, column)| match cell {
                        Cell::Operand(operand) => Some((operand, column)),
                        Cell::Computed(_) => None,
                    }),
                );
                queries.iter().try_for_each(|query| self.add_query(query, Vec::new()))?;
            }
            InsertSource::Query { query, mapping, .. } => {
                for (operand, &column) in list_selected_operands(query).iter().zip(&mapping.targets)
                {
                    self.add_operands(schema, operand.iter().zip([column]));
                }
                self.add_query(query, Vec::new())?;
            }
        }
        if let Some(ConflictAction::DoUpdate(update)) = &insert.on_conflict {
            self.add_assignments(schema, &update.assignments);
            if !update.is_direct() {
                self.add_query(&update.query, vec![build_indexed_input(schema, &[], &[])?; 2])?;
                update
                    .constant_query
                    .iter()
                    .try_for_each(|query| self.add_query(query, Vec::new()))?;
            }
        }
        Ok(())
    }

    fn add_assignments(&mut self, schema: &TableSchema, plans: &[super::AssignmentPlan]) {
        self.add_operands(
            schema,
            plans.iter().filter_map(|plan| plan.get_operand().zip(Some(plan.column))),
        );
    }

    fn add_operands<'a>(
        &mut self,
        schema: &TableSchema,
        operands: impl Iterator<Item = (&'a Operand, usize)>,
    ) {
        for (operand, column) in operands {
            let column = &schema.columns[column];
            if let Some((index, column_type)) = operand.infer_parameter(column.column_type) {
                let inferred = ParameterType::from_column_type(column_type);
                let parameter = self.parameters[index].get_or_insert(inferred);
                parameter.column_name.get_or_insert_with(|| column.name.clone());
            }
        }
    }

    fn add_query(&mut self, query: &ast::Statement, inputs: Vec<RecordBatch>) -> SqlResult<()> {
        self.context.infer_parameters(query, inputs, &mut self.parameters)
    }

    fn describe_query(
        &mut self,
        query: &ast::Statement,
        inputs: Vec<RecordBatch>,
    ) -> SqlResult<Arc<[ResultColumn]>> {
        self.add_query(query, inputs.clone())?;

        let arguments = self.list_null_arguments();
        let bound = self.context.plan_query(query, &arguments, inputs)?;
        self.relations.extend(bound.stored_tables.into_iter().chain(bound.relations.views));
        Ok(bound.columns)
    }

    fn describe_returning(
        &mut self,
        schema: &TableSchema,
        returning: Option<&Returning>,
    ) -> SqlResult<Option<Arc<[ResultColumn]>>> {
        let describe_clause = |returning: &Returning| match returning {
            Returning::Columns(projection) => Ok(projection.columns.clone()),
            Returning::Query(query, _) => {
                let query = Returning::bind_input(query, schema)?;
                self.describe_query(&query, vec![build_row_input(schema, &[])?])
            }
        };
        returning.map(describe_clause).transpose()
    }

    fn list_null_arguments(&self) -> Vec<Argument> {
        self.list_parameters().iter().map(ParameterType::build_null).collect()
    }

    fn list_parameters(&self) -> Vec<ParameterType> {
        let text = ParameterType::from_column_type(ColumnType::Text);
        self.parameters.iter().map(|known| known.as_ref().unwrap_or(&text).clone()).collect()
    }
}

/// Returns the operand, if any, of each item of a select list, up to its first wildcard.
fn list_selected_operands(statement: &ast::Statement) -> Vec<Option<Operand>> {
    let ast::Statement::Query(query) = statement else { return Vec::new() };
    let mut body = &*query.body;
    while let ast::SetExpr::Query(inner) = body {
        body = &inner.body;
    }
    let items = body.as_select().into_iter().flat_map(|select| &select.projection);
    let match_item = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
            Some(Operand::match_expression(expr))
        }
        _ => None,
    };
    items.map_while(match_item).collect()
}
