//! `FROM`: tables, subqueries, table functions and joins.

use arrow::datatypes::DataType;
use datafusion::common::{Column, Result, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, cast, lit,
};
use datafusion::sql::sqlparser::ast::TableSampleKind::{AfterTableAlias, BeforeTableAlias};
use datafusion::sql::sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};
use itertools::Itertools;
use rumordb_types::SqlState;

use super::call::split_function_name;
use super::catalog::build_options_query;
use super::decorrelation::{has_subquery, needs_join};
use super::domain::list_outer_columns;
use super::naming::normalize_identifier;
use super::scope::{Relation, Scope, ScopeColumn, Visibility, find_column};
use super::typed::{DOUBLE_PRECISION, SqlType, Typed};
use super::{Binder, build_error, build_unsupported_error, fail};
use crate::functions::internal::InternalFunction;
use crate::tokens::JOIN_ALIAS;
use crate::volatility::has_repeated_call;
use crate::{RESOLVED_SCHEMA_PREFIX, is_resolved, wrap_error};

impl Binder<'_> {
    pub(super) fn bind_from_clause(
        &self,
        tables: &[ast::TableWithJoins],
        scope: &Scope,
    ) -> Result<Relation> {
        let Some((first, rest)) = tables.split_first() else {
            return Ok(Relation {
                plan: LogicalPlanBuilder::empty(true).build()?,
                columns: Vec::new(),
            });
        };
        rest.iter().try_fold(self.bind_joins(first, scope, scope)?, |left, table| {
            let right = self.bind_joins(table, scope, &scope.enter_relation(&left))?;
            self.join_relations(left, right, JoinType::Inner, (&JoinConstraint::None, None), scope)
        })
    }

    /// `lateral_scope` extends `scope` with the earlier items of `FROM`, which only a lateral item sees.
    fn bind_joins(
        &self,
        table: &ast::TableWithJoins,
        scope: &Scope,
        lateral_scope: &Scope,
    ) -> Result<Relation> {
        table.joins.iter().try_fold(
            self.bind_table_factor(&table.relation, scope, lateral_scope)?,
            |left, join| {
                let (join_type, constraint) = match &join.join_operator {
                    JoinOperator::CrossJoin(constraint) => (JoinType::Inner, constraint),
                    JoinOperator::Join(JoinConstraint::None)
                    | JoinOperator::Inner(JoinConstraint::None) => {
                        return fail(SqlState::SYNTAX_ERROR, "JOIN requires ON or USING");
                    }
                    JoinOperator::Join(constraint) | JoinOperator::Inner(constraint) => {
                        (JoinType::Inner, constraint)
                    }
                    JoinOperator::Left(constraint) | JoinOperator::LeftOuter(constraint) => {
                        (JoinType::Left, constraint)
                    }
                    JoinOperator::Right(constraint) | JoinOperator::RightOuter(constraint) => {
                        (JoinType::Right, constraint)
                    }
                    JoinOperator::FullOuter(constraint) => (JoinType::Full, constraint),
                    JoinOperator::AsOf { match_condition, constraint } => {
                        let right = self.bind_table_factor(&join.relation, scope, scope)?;
                        let (right, is_in_range) = self.bind_match_condition(
                            &left,
                            right,
                            (match_condition, constraint),
                            scope,
                        )?;
                        let conditions = (constraint, Some(is_in_range));
                        return self.join_relations(left, right, JoinType::Left, conditions, scope);
                    }
                    _ => return build_unsupported_error(format_args!("the join {join}")),
                };
                let lateral_scope = lateral_scope.enter_relation(&left);
                let right = self.bind_table_factor(&join.relation, scope, &lateral_scope)?;
                self.join_relations(left, right, join_type, (constraint, None), scope)
            },
        )
    }

    fn join_relations(
        &self,
        mut left: Relation,
        mut right: Relation,
        join_type: JoinType,
        (constraint, bound_condition): (&JoinConstraint, Option<Expr>),
        scope: &Scope,
    ) -> Result<Relation> {
        let list_qualifiers = |relation: &Relation| {
            relation
                .columns
                .iter()
                .filter_map(|column| column.qualifier.clone())
                .dedup()
                .collect_vec()
        };
        let left_qualifiers = list_qualifiers(&left);
        if let Some(name) =
            list_qualifiers(&right).iter().find(|qualifier| left_qualifiers.contains(qualifier))
        {
            return fail(
                SqlState(*b"42712"),
                format!("table name \"{name}\" specified more than once"),
            );
        }
        let (mut columns, mut conditions) = (Vec::new(), Vec::from_iter(bound_condition));
        let mut names = list_shared_names(&left, &right, constraint);
        let alias_index = names.iter().position(|name| name == JOIN_ALIAS);
        let alias = alias_index.and_then(|index| names.split_off(index).pop());
        for name in names {
            let (left_value, right_value) =
                (take_shared_column(&mut left, &name)?, take_shared_column(&mut right, &name)?);
            conditions.push(self.compare_values(
                left_value.clone(),
                Operator::Eq,
                right_value.clone(),
            )?);
            let sides = [left_value, right_value];
            let (mut values, sql_type) = self.unify_values(sides.to_vec(), "JOIN/USING")?;
            let index = usize::from(join_type == JoinType::Right);
            let value = match join_type {
                JoinType::Full => self.call_function("coalesce", sides.into())?,
                _ if sides[index].sql_type == sql_type => sides[index].clone(),
                _ => Typed::new(values.remove(index), sql_type).copy_scale(&sides[index]),
            };
            let column = ScopeColumn::new(name, value);
            columns.push(ScopeColumn { qualifier: alias.clone(), ..column });
        }
        columns.extend(left.columns.into_iter().chain(right.columns));
        let right_plan = mark_lateral(right.plan, &left.plan);
        let product = Relation {
            plan: LogicalPlanBuilder::new(left.plan.clone())
                .cross_join(right_plan.clone())?
                .build()?,
            columns,
        };
        if let JoinConstraint::On(condition) = constraint {
            conditions.push(self.bind_row_predicate(
                condition,
                "JOIN/ON",
                &scope.enter_relation(&product),
            )?);
        }
        if conditions.is_empty() && join_type == JoinType::Inner {
            return Ok(product);
        }
        let condition = conjunction(conditions).unwrap_or_else(|| lit(true));
        if join_type == JoinType::Inner && has_subquery(&condition) {
            let plan = LogicalPlanBuilder::new(product.plan).filter(condition)?.build()?;
            return Ok(Relation { plan, columns: product.columns });
        }
        if join_type != JoinType::Inner && has_repeated_call(&condition) {
            return build_unsupported_error(
                "this use of a volatile function in the condition of an outer join",
            );
        }
        if needs_join(&condition) {
            let plan = self.join_through_matches(left.plan, right_plan, join_type, condition)?;
            return Ok(Relation { plan, ..product });
        }
        Ok(Relation {
            plan: LogicalPlanBuilder::new(left.plan)
                .join_on(right_plan, join_type, [condition])?
                .build()?,
            ..product
        })
    }

    #[recursive::recursive]
    fn bind_table_factor(
        &self,
        factor: &TableFactor,
        scope: &Scope,
        lateral_scope: &Scope,
    ) -> Result<Relation> {
        self.count_relation()?;
        let scope = if is_lateral(factor) { lateral_scope } else { scope };
        match factor {
            TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. }
                if self.resolver.find_function(name).is_some() =>
            {
                self.choose_function(
                    name,
                    || self.bind_table_function(factor, scope),
                    |function| self.bind_function_table(function, factor, scope),
                )
            }
            TableFactor::Table { name, alias, args: Some(_), .. }
                if split_function_name(name)? == "pg_get_keywords" =>
            {
                self.bind_named_table(name, alias.as_ref(), scope)?.apply_alias(alias.as_ref())
            }
            TableFactor::Table { name, alias, args: Some(arguments), .. }
                if split_function_name(name)? == "pg_options_to_table" =>
            {
                self.bind_table_query(&*build_options_query(&arguments.args)?, scope)?
                    .apply_alias(alias.as_ref())
            }
            TableFactor::Table { name, alias, args: None, sample, .. } => {
                let mut table = self.bind_named_table(name, alias.as_ref(), scope)?;
                if let Some(BeforeTableAlias(sample) | AfterTableAlias(sample)) = sample {
                    let condition = self.bind_sample(sample, &table.plan)?;
                    table.plan = LogicalPlanBuilder::new(table.plan).filter(condition)?.build()?;
                }
                table.apply_alias(alias.as_ref())
            }
            TableFactor::Derived { subquery, alias, sample: None, .. } => {
                self.bind_table_query(subquery, scope)?.apply_alias(alias.as_ref())
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                self.bind_joins(table_with_joins, scope, lateral_scope)?.apply_alias(alias.as_ref())
            }
            _ => self.bind_table_function(factor, scope),
        }
    }

    /// Returns the condition of `TABLESAMPLE`. Both methods select each row of `table` independently: with
    /// `REPEATABLE`, by the hash of its primary key and the seed.
    fn bind_sample(&self, sample: &ast::TableSample, table: &LogicalPlan) -> Result<Expr> {
        use ast::TableSampleMethod::{Bernoulli, System};
        let (Some(Bernoulli | System), Some(ast::TableSampleQuantity { value, unit: None, .. })) =
            (&sample.name, &sample.quantity)
        else {
            return build_unsupported_error(sample);
        };
        let percent = self.require_type(
            self.bind_expression(value, &Scope::default())?,
            DOUBLE_PRECISION,
            "TABLESAMPLE",
        )?;
        let Some(seed) = &sample.seed else {
            return Ok(self.call_datafusion("random", Vec::new())?.lt(percent / lit(100.0)));
        };
        let is_own_key =
            |key: &Vec<Column>| key.iter().all(|column| table.schema().has_column(column));
        let Some(key) = self.primary_keys.borrow().last().cloned().filter(is_own_key) else {
            return build_unsupported_error(
                "TABLESAMPLE with REPEATABLE of anything but a stored table",
            );
        };
        let seed =
            self.bind_expression(&ast::Expr::Value(seed.value.clone()), &Scope::default())?;
        let seed = self.require_type(seed, DOUBLE_PRECISION, "REPEATABLE")?;
        let fields = std::iter::once(seed).chain(key.into_iter().map(Expr::Column)).collect();
        let hash = InternalFunction::HashRow.build_call(fields, &DataType::Int64)?;
        let low_bits = cast(hash & lit(i64::from(u32::MAX)), DataType::Float64);
        Ok(low_bits.lt(percent * lit((f64::from(u32::MAX) + 1.0) / 100.0)))
    }

    fn bind_named_table(
        &self,
        name: &ast::ObjectName,
        alias: Option<&ast::TableAlias>,
        scope: &Scope,
    ) -> Result<Relation> {
        let reference = match &name
            .0
            .iter()
            .filter_map(|part| part.as_ident())
            .map(normalize_identifier)
            .collect_vec()[..]
        {
            [table]
                if let Some((common_table, definition_scope)) = scope.find_common_table(table) =>
            {
                return self.bind_common_table(common_table, &definition_scope);
            }
            [table] => TableReference::bare(&**table),
            [schema, table] => TableReference::partial(&**schema, &**table),
            [database, schema, table] => TableReference::full(&**database, &**schema, &**table),
            _ => return fail(SqlState::SYNTAX_ERROR, format!("improper qualified name: {name}")),
        };
        if reference.schema().is_some_and(|schema| schema.starts_with(RESOLVED_SCHEMA_PREFIX))
            && !is_resolved(name)
        {
            return fail(
                SqlState::UNDEFINED_TABLE,
                format!("relation \"{reference}\" does not exist"),
            );
        }
        let provider = self.resolver.resolve_table(&reference).map_err(wrap_error)?;
        let mut qualifier =
            alias.map_or(reference.table().into(), |alias| normalize_identifier(&alias.name));
        if !self.used_qualifiers.borrow_mut().insert(qualifier.clone()) {
            qualifier = self.create_name(&qualifier);
        }
        let schema = self.resolver.find_schema(&reference);
        // DataFusion compares scans by name, so tables of different schemas need different ones.
        let scan_name = schema.as_ref().map_or(reference.table(), |schema| &schema.name);
        let mut builder = LogicalPlanBuilder::scan(
            TableReference::bare(scan_name),
            provider_as_source(provider),
            None,
        )?;
        if qualifier != scan_name {
            builder = builder.alias(TableReference::bare(qualifier))?;
        }
        let plan = builder.build()?;
        let catalog_columns = self.resolver.find_catalog_columns(&reference).unwrap_or_default();
        let columns = plan.schema().iter().map(|(qualifier, field)| {
            let definition = schema.as_ref().and_then(|schema| {
                schema.columns.iter().find(|column| column.name == *field.name())
            });
            let sql_type = definition.map_or_else(
                || match catalog_columns.iter().find(|column| column.name == *field.name()) {
                    Some(column) => SqlType::from_oid(column.type_oid),
                    None => SqlType::from_arrow(field.data_type()),
                },
                |column| SqlType::Scalar(column.column_type),
            );
            let column = Expr::Column(Column::from((qualifier, field)));
            let value = match sql_type {
                // The column holds the texts of its arrays.
                SqlType::Scalar(rumordb_types::ColumnType::Array(element)) => {
                    let array_type = SqlType::Array(element.to_column_type());
                    self.convert_in_zone(
                        Typed::new(column, super::typed::TEXT),
                        array_type,
                        crate::TimeZone::UTC,
                    )?
                }
                _ if sql_type.to_arrow() == *field.data_type() => Typed::new(column, sql_type),
                _ => Typed::new(
                    datafusion::logical_expr::cast(column, sql_type.to_arrow()),
                    sql_type,
                ),
            };
            let visibility = if definition.is_some_and(|column| column.is_hidden)
                || !catalog_columns.is_empty() && field.name() == crate::TABLE_OID_COLUMN
            {
                Visibility::Hidden
            } else {
                Visibility::Visible
            };
            Ok(ScopeColumn {
                qualifier: Some(reference.table().into()),
                visibility,
                ..ScopeColumn::new(field.name().clone(), value)
            })
        });
        let mut columns = columns.collect::<Result<Vec<_>>>()?;
        if let Some(view_columns) = self.resolver.find_view_columns(&reference) {
            let convert_column = |(name, index): &(String, Option<usize>)| match *index {
                Some(index) => ScopeColumn { name: name.clone(), ..columns[index].clone() },
                None => ScopeColumn {
                    name: name.clone(),
                    visibility: Visibility::Visible,
                    is_dropped: true,
                    ..columns[0].clone()
                },
            };
            columns = view_columns.iter().map(convert_column).collect();
        }
        if let Some(schema) = schema {
            let key = plan.schema().columns().into_iter().filter(|column| {
                schema.primary_key.iter().any(|&index| schema.columns[index].name == column.name)
            });
            self.primary_keys.borrow_mut().extend(
                Some(key.collect_vec()).filter(|key| key.len() == schema.primary_key.len()),
            );
        }
        Ok(Relation { plan, columns })
    }
}

fn is_lateral(factor: &TableFactor) -> bool {
    matches!(
        factor,
        TableFactor::Derived { lateral: true, .. }
            | TableFactor::Table { args: Some(_), .. }
            | TableFactor::Function { .. }
            | TableFactor::UNNEST { .. }
    )
}

/// Wraps `right` as the subquery of a lateral join if it refers to columns of `left`.
fn mark_lateral(right: LogicalPlan, left: &LogicalPlan) -> LogicalPlan {
    if !list_outer_columns(&right).iter().any(|column| left.schema().has_column(column)) {
        return right;
    }
    LogicalPlan::Subquery(super::subquery::build_subquery(right))
}

/// Returns the names of the columns of `USING` or `NATURAL`.
fn list_shared_names(
    left: &Relation,
    right: &Relation,
    constraint: &JoinConstraint,
) -> Vec<String> {
    let list_names = |relation: &Relation| {
        relation
            .columns
            .iter()
            .filter(|column| column.visibility == Visibility::Visible)
            .map(|column| column.name.clone())
            .collect_vec()
    };
    match constraint {
        JoinConstraint::Using(names) => names
            .iter()
            .filter_map(|name| name.0.last()?.as_ident())
            .map(normalize_identifier)
            .collect(),
        JoinConstraint::Natural => {
            let right_names = list_names(right);
            list_names(left).into_iter().filter(|name| right_names.contains(name)).collect()
        }
        _ => Vec::new(),
    }
}

/// Returns the value of the column `name`, which from then on needs its qualifier.
fn take_shared_column(relation: &mut Relation, name: &str) -> Result<Typed> {
    let column = find_column(&relation.columns, None, name)?.ok_or_else(|| {
        build_error(
            SqlState::UNDEFINED_COLUMN,
            format!("column \"{name}\" specified in USING clause does not exist in both tables"),
        )
    })?;
    let value = column.value.clone();
    relation
        .columns
        .iter_mut()
        .filter(|column| column.name == name)
        .for_each(|column| column.visibility = Visibility::Merged);
    Ok(value)
}
