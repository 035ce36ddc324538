//! Evaluates the default of a column when DDL declares it.

use std::sync::Arc;

use rumordb_catalog::ColumnSpecification;
use rumordb_sql::{assign_array_in_zone, check_assignment};
use rumordb_types::array::read_value;
use rumordb_types::{ColumnType, SqlError, SqlResult, Value};

use super::Session;
use crate::id_generator::NEXT_ID_CALL;
use crate::parser::{self, syntax};
use crate::plan::Operand;
use crate::plan::ddl::build_narrow_identity_error;
use crate::plan::query::BoundQuery;
use crate::values::add_location;

impl Session {
    /// Returns `column` with a default that does not depend on the time zone of a session.
    pub(super) async fn add_offsets_to_default(
        &mut self,
        mut column: ColumnSpecification,
    ) -> SqlResult<ColumnSpecification> {
        let context = self.build_query_context();
        self.node
            .run_planning(move || context.add_offsets_to_default(&mut column).map(|()| column))
            .await
    }

    /// Returns the value of the default of `column`, or `None` if each row gets another.
    pub(super) async fn evaluate_default(
        &mut self,
        column: &ColumnSpecification,
    ) -> SqlResult<Option<Value>> {
        let Some(text) = column.default.clone() else { return Ok(Some(Value::Null)) };
        if text.eq_ignore_ascii_case(NEXT_ID_CALL) {
            return (column.column_type == ColumnType::BigInt)
                .then_some(None)
                .ok_or_else(build_narrow_identity_error);
        }
        let value = self.evaluate_expression(text, column.column_type).await;
        value.map_err(|error| add_location(error, format!("default of column \"{}\"", column.name)))
    }

    async fn evaluate_expression(
        &mut self,
        text: String,
        column_type: ColumnType,
    ) -> SqlResult<Option<Value>> {
        let plan_default = move || {
            let expression = parser::parse_expression(&text)?;
            let operand = Operand::match_expression(&expression);
            let expression = syntax::build_assigned_value(expression, column_type);
            Ok((
                operand,
                syntax::build_select(syntax::build_projection([expression]), vec![], None)?,
            ))
        };
        let (operand, query) = self.node.run_planning(plan_default).await?;
        let query = Arc::new(query);
        let BoundQuery {
            plan,
            columns,
            signal_call,
            setting_changes,
            setting_query,
            relations,
            ..
        } = self.bind_query(query.clone(), Arc::default(), Vec::new()).await?;
        relations.refuse_functions("a default")?;
        // They would act with the privileges, and in the session, of whoever inserts a row.
        if signal_call.is_some() || !setting_changes.is_empty() || setting_query.is_some() {
            return Err(SqlError::unsupported(
                "set_config, pg_cancel_backend or pg_terminate_backend in a default",
            ));
        }
        if !columns[0].is_untyped {
            check_assignment(columns[0].column_type, column_type)?;
        }
        let is_volatile = plan.expressions().iter().any(|expression| expression.is_volatile());
        let zone = self.get_settings().get_time_zone();
        if let Some(operand) = operand {
            let value =
                operand.evaluate(&self.build_bindings(&[]))?.assign_to_type(column_type, zone)?;
            return Ok((!is_volatile).then_some(value));
        }
        let batches = self.collect_query(&query, &Arc::default(), Vec::new()).await?;
        let batch = batches.iter().find(|batch| batch.num_rows() > 0);
        let batch = batch.ok_or_else(|| SqlError::unsupported("a set-returning function"))?;
        let value = read_value(&assign_array_in_zone(batch.column(0), column_type, zone)?, 0)?;
        Ok((!is_volatile).then_some(value))
    }
}
