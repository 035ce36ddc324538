//! From a query string to plans, through the node's cache.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::sql::sqlparser::ast;
use futures::TryStreamExt;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_sql::PgType;
use rumordb_types::{ColumnType, SqlError, SqlResult};

use super::Session;
use super::control::match_commit_observer;
use super::memory::wait_for_free_memory;
use super::rewrite::build_query;
use super::statement_memory::{
    MAX_SMALL_TOKEN_COUNT, MemoryShare, PARSING_BYTES_PER_TOKEN, PLAN_BYTES_PER_TOKEN,
};
use crate::limits::MAX_TOKEN_COUNT;
use crate::parser::{
    self, ControlStatement, FetchStatement, LexedStatement, PreparedCommand, TransactionStatement,
};
use crate::plan::query::{QueryContext, has_side_effects};
use crate::plan::{Description, Plan, PlanKind};
use crate::values::{Argument, ParameterType};

/// The length of a query string up to which the lexer runs on the network thread.
const INLINE_LEXING_BYTES: usize = 64 << 10;

/// A statement that has not been parsed.
#[derive(Default)]
pub struct UnparsedStatement {
    lexed: LexedStatement,
    /// Held since before the lexer, so that a waiting statement takes only the memory of its text.
    parsing_share: MemoryShare,
}

impl UnparsedStatement {
    /// Returns the approximate sizes of the statement's plan, and of the literals that are not part of it.
    pub fn estimate_sizes(&self) -> (usize, usize) {
        let LexedStatement { range, template, literals, token_count } = &self.lexed;
        let text_size =
            template.as_ref().map_or(0, |template| range.len().saturating_sub(template.len()));
        (
            2 * range.len() + token_count * PLAN_BYTES_PER_TOKEN,
            size_of_val(&literals[..]) + text_size,
        )
    }
}

/// A statement of one connection. It follows changes of the catalog.
pub struct PreparedStatement {
    plan: Mutex<Arc<Plan>>,
    /// The arguments of the plan, if that is the plan of a template.
    pub literals: Vec<Argument>,
}

impl PreparedStatement {
    /// Returns the plan for the catalog of the last execution.
    pub(crate) fn get_plan(&self) -> Arc<Plan> {
        self.plan.lock().clone()
    }

    /// Returns the statement if it starts or ends a transaction or a savepoint.
    pub fn get_transaction_statement(&self) -> Option<TransactionStatement> {
        match &self.plan.lock().kind {
            PlanKind::Transaction(statement) => Some(statement.clone()),
            _ => None,
        }
    }

    /// Returns the statement if it is a `FETCH` or a `MOVE`.
    pub fn get_fetch_statement(&self) -> Option<FetchStatement> {
        match &self.plan.lock().kind {
            PlanKind::Fetch(statement) => Some(statement.clone()),
            _ => None,
        }
    }

    /// Returns the statement if it is a `PREPARE` or an `EXECUTE`.
    pub fn get_prepared_command(&self) -> Option<PreparedCommand> {
        match &self.plan.lock().kind {
            PlanKind::Control(ControlStatement::Prepared(command)) => Some(command.clone()),
            _ => None,
        }
    }

    /// Returns whether the statement is a query or an `EXPLAIN`.
    pub fn is_query(&self) -> bool {
        matches!(self.plan.lock().kind, PlanKind::Query(..))
    }

    /// Returns whether the statement is a query that changes a setting or signals a connection.
    pub fn is_query_with_side_effects(&self) -> bool {
        matches!(&self.plan.lock().kind, PlanKind::Query(query, _) if has_side_effects(query))
    }

    /// Returns whether the statement is a query that names a table or a view.
    pub fn is_query_of_relation(&self) -> bool {
        matches!(&self.plan.lock().kind, PlanKind::Query(query, _)
            if ast::visit_relations(&**query, |_| ControlFlow::Break(())).is_break())
    }

    /// Returns whether the statement reports or awaits the session's commits.
    pub fn observes_commits(&self) -> bool {
        matches!(&self.plan.lock().kind, PlanKind::Control(statement)
            if match_commit_observer(statement).is_some())
    }

    /// Returns whether the statement is a `SHOW` of one setting.
    pub fn is_show(&self) -> bool {
        matches!(&self.plan.lock().kind, PlanKind::Control(ControlStatement::Show(_)))
    }
}

impl Session {
    /// Splits `sql` into statements, and returns it with them. As in PostgreSQL, a syntax error in
    /// one of them prevents the execution of all.
    pub async fn split_query(
        &mut self,
        sql: String,
    ) -> SqlResult<(Arc<String>, Vec<UnparsedStatement>)> {
        self.start_snapshot();
        let sql = Arc::new(sql);
        let mut parsing_share = None;
        let statements = if sql.len() <= INLINE_LEXING_BYTES {
            parser::split_statements(&sql)?
        } else {
            parsing_share =
                self.node.statement_memory.wait_for_parsing(sql.len().min(MAX_TOKEN_COUNT)).await;
            let sql = sql.clone();
            self.node.run_planning(move || parser::split_statements(&sql)).await?
        };
        let token_count = statements.iter().map(|lexed| lexed.token_count).max().unwrap_or(0);
        if token_count <= MAX_SMALL_TOKEN_COUNT {
            parsing_share = None;
        }
        let name_scope = self.build_name_scope(self.get_catalog());
        let is_uncached = |lexed: &&LexedStatement| {
            let text = lexed.template.as_deref().unwrap_or(&sql[lexed.range.clone()]);
            self.node.plan_cache.find_plan(text, &name_scope).is_none()
        };
        let later_statements = statements.iter().skip(1).filter(is_uncached);
        let ranges: Vec<_> = later_statements.map(|lexed| lexed.range.clone()).collect();
        if !ranges.is_empty() {
            self.wait_for_parsing_memory(token_count, &mut parsing_share).await?;
            let sql = sql.clone();
            let check_syntax = move |range| parser::parse_statement(&sql[range], false).map(drop);
            self.node.run_planning(move || ranges.into_iter().try_for_each(check_syntax)).await?;
        }
        let statements = statements
            .into_iter()
            .map(|lexed| UnparsedStatement { lexed, parsing_share: parsing_share.take() });
        Ok((sql, statements.collect()))
    }

    /// Waits for the turn to parse `token_count` tokens, unless `share` has it, and then for the memory.
    async fn wait_for_parsing_memory(
        &mut self,
        token_count: usize,
        share: &mut MemoryShare,
    ) -> SqlResult<()> {
        if token_count <= MAX_SMALL_TOKEN_COUNT {
            return Ok(());
        }
        if share.is_none() {
            *share = self.node.statement_memory.wait_for_parsing(token_count).await;
        }
        wait_for_free_memory(&self.node, token_count * PARSING_BYTES_PER_TOKEN).await
    }

    /// Plans `lexed`, a statement of `sql`: as its template if the plan of that is direct.
    pub async fn prepare_statement(
        &mut self,
        sql: &str,
        statement: UnparsedStatement,
    ) -> SqlResult<PreparedStatement> {
        let text = &sql[statement.lexed.range.clone()];
        let result = self.plan_statement(sql, statement).await;
        // The failure of a running `PREPARE` is recorded at its end.
        if let (Err(error), None) = (&result, self.activity.get_plan()) {
            self.audit_failure(text, error.state);
        }
        result
    }

    async fn plan_statement(
        &mut self,
        sql: &str,
        UnparsedStatement { lexed, mut parsing_share }: UnparsedStatement,
    ) -> SqlResult<PreparedStatement> {
        self.wait_for_parsing_memory(lexed.token_count, &mut parsing_share).await?;
        self.snapshot.reset_name_resolution();
        if let Some(template) = lexed.template
            && let Ok(plan) = self.find_or_build_plan(&template, true).await
            && plan.is_direct()
        {
            self.authorize_store_role(Some(&plan.kind))?;
            self.check_transaction_is_usable()?;
            return Ok(PreparedStatement { plan: plan.into(), literals: lexed.literals });
        }
        let plan = self.get_plan(&sql[lexed.range], false).await;
        // The description of a statement and the arguments of `EXECUTE` evaluate expressions too.
        self.authorize_store_role(plan.as_ref().ok().map(|plan| &plan.kind))?;
        if !plan.as_ref().is_ok_and(|plan| matches!(plan.kind, PlanKind::Transaction(_))) {
            self.check_transaction_is_usable()?;
        }
        Ok(PreparedStatement { plan: plan?.into(), literals: Vec::new() })
    }

    /// Returns the parameters and columns of `statement` for a client that declared `declared_oids`.
    pub async fn describe_statement(
        &mut self,
        statement: &PreparedStatement,
        declared_oids: &[u32],
    ) -> SqlResult<Arc<Description>> {
        self.start_snapshot();
        loop {
            let plan = self.get_current_plan(statement).await?;
            if let PlanKind::Fetch(fetch) = &plan.kind {
                let columns = self.find_cursor_columns(&fetch.cursor_name);
                let columns = columns.filter(|_| fetch.returns_rows);
                return Ok(Arc::new(Description { columns, ..Description::default() }));
            }
            match self.describe_plan(plan.clone(), declared_oids).await {
                Err(error)
                    if self
                        .is_resolved_by_newer_catalog(&error, &plan.name_scope.catalog)
                        .await? => {}
                result => return result,
            }
        }
    }

    /// Returns the value of each of the `expressions` of an `EXECUTE` as an array with one element, and the
    /// type of that. Each is cast to the type of its parameter, without a length or a precision.
    pub async fn evaluate_arguments(
        &mut self,
        expressions: &[String],
        parameters: &[ParameterType],
    ) -> SqlResult<Vec<(ArrayRef, ColumnType)>> {
        if expressions.is_empty() {
            return Ok(Vec::new());
        }
        let format_item = |(text, parameter): (&String, &ParameterType)| {
            let name = match parameter.column_type {
                column_type if column_type.to_arrow().is_string() => "text",
                column_type => PgType::from_column_type(column_type).name,
            };
            format!("CAST({text} AS {name}{})", if parameter.is_array { "[]" } else { "" })
        };
        let sql =
            format!("SELECT {}", expressions.iter().zip(parameters).map(format_item).join(", "));
        let query = self.node.run_planning(move || build_query(&sql)).await?;
        self.start_snapshot();
        self.snapshot.catalog = self.get_catalog();
        let rows = self.run_query(&query, &Arc::default(), Vec::new()).await?;
        let batches: Vec<_> = self.node.run_stream(rows.source.into_stream()).try_collect().await?;
        let mut batches = batches.iter().filter(|batch| batch.num_rows() > 0);
        match (batches.next(), batches.next()) {
            (Some(batch), None) if batch.num_rows() == 1 => {
                let types = rows.columns.iter().map(|column| column.column_type);
                Ok(batch.columns().iter().cloned().zip(types).collect())
            }
            _ => Err(SqlError::unsupported("a set-returning function in an argument of EXECUTE")),
        }
    }

    async fn describe_plan(
        &mut self,
        plan: Arc<Plan>,
        declared_oids: &[u32],
    ) -> SqlResult<Arc<Description>> {
        let description = if let Some(description) = plan.find_description(declared_oids) {
            description
        } else {
            let context = QueryContext { is_describing: true, ..self.build_query_context() };
            let (is_direct, oids) = (plan.is_direct(), declared_oids.to_vec());
            let describe = move || plan.describe_statement(&oids, &context);
            if is_direct { describe()? } else { self.node.run_planning(describe).await? }
        };
        if self.node.replication.is_ready() {
            self.check_definitions_are_readable(&description.relations).await?;
        }
        Ok(description)
    }

    /// Returns the plan of `statement` for the session's present catalog.
    pub(super) async fn get_current_plan(
        &mut self,
        statement: &PreparedStatement,
    ) -> SqlResult<Arc<Plan>> {
        self.synchronize_catalog_if_due().await?;
        let mut plan = statement.plan.lock().clone();
        if plan.name_scope != self.build_name_scope(self.get_catalog()) {
            plan = Box::pin(self.get_plan(&plan.text, plan.is_template)).await?;
            *statement.plan.lock() = plan.clone();
        }
        self.snapshot.catalog = plan.name_scope.catalog.clone();
        Ok(plan)
    }

    pub(super) fn build_query_context(&mut self) -> QueryContext {
        QueryContext {
            state: self.node.session_state.clone(),
            name_scope: self.get_name_scope(),
            newest_catalog: self.node.replication.get_storage().get_catalog(),
            settings: self.get_settings().clone(),
            administrator: self.node.administrator.clone(),
            principal: self.get_principal().clone(),
            process_id: self.get_connection().process_id,
            store_id: self.node.store.as_ref().map(|store| store.get_id()),
            table_sizes: None,
            transaction_timestamp: self.get_transaction_time().timestamp_micros(),
            statement_timestamp: self.message_time.timestamp_micros(),
            completeness: self.get_cut_completeness(),
            is_describing: false,
        }
    }

    async fn get_plan(&mut self, text: &str, is_template: bool) -> SqlResult<Arc<Plan>> {
        loop {
            let catalog = self.get_catalog();
            match self.find_or_build_plan(text, is_template).await {
                Err(error) if self.is_resolved_by_newer_catalog(&error, &catalog).await? => {}
                result => return result,
            }
        }
    }

    async fn find_or_build_plan(&mut self, text: &str, is_template: bool) -> SqlResult<Arc<Plan>> {
        self.synchronize_catalog_if_due().await?;
        let name_scope = self.build_name_scope(self.get_catalog());
        if let Some(plan) = self.node.plan_cache.find_plan(text, &name_scope)
            && plan.is_template == is_template
        {
            return Ok(plan);
        }
        let (node, text) = (self.node.clone(), text.to_owned());
        let build_plan = move || {
            let plan = Arc::new(Plan::build(text, is_template, name_scope)?);
            node.plan_cache.insert_plan(&plan);
            Ok(plan)
        };
        self.node.run_planning(build_plan).await
    }
}
