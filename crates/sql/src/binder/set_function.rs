//! Set-returning functions, in the select list and in `FROM`.
//!
//! A call is bound as `Expr::Unnest` of the list of its values. The calls of one select list then
//! move into one operator, which reads their lists in step and pads the shorter ones with NULL.

use arrow::datatypes::DataType;
use datafusion::catalog::TableFunctionArgs;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue, TableReference, UnnestOptions};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::functions_table::generate_series::GenerateSeriesTable;
use datafusion::logical_expr::expr::Unnest;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, SortExpr, cast, lit,
};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::call::{fail_undefined_function, split_function_name};
use super::grouping::replace_subexpressions;
use super::json::split_json_name;
use super::naming::normalize_identifier;
use super::scope::{Relation, Scope, ScopeColumn, Visibility};
use super::temporal_call::build_zone_literal;
use super::typed::{BIGINT, INTERVAL, SqlType, TIMESTAMP, TIMESTAMP_TZ, Typed};
use super::{Binder, build_unsupported_error};
use crate::TimeZone;
use crate::functions::internal::InternalFunction;

const SET_FUNCTION_NAMES: [&str; 14] = [
    "_pg_expandarray",
    "generate_series",
    "generate_subscripts",
    "json_array_elements",
    "json_array_elements_text",
    "json_object_keys",
    "jsonb_array_elements",
    "jsonb_array_elements_text",
    "jsonb_object_keys",
    "pg_partition_ancestors",
    "regexp_matches",
    "regexp_split_to_table",
    "string_to_table",
    "unnest",
];

/// The start of the name of a scan of a series with a negative step, which its table does not expose.
const DESCENDING_SERIES_PREFIX: &str = "descending_series";

pub(crate) fn is_series_scan(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::TableScan(scan)
        if source_as_provider(&scan.source).is_ok_and(|table| table.is::<GenerateSeriesTable>()))
}

/// Returns the sort key that the values are in the order of, if `plan` is the scan of a series.
pub(super) fn find_series_order(plan: &LogicalPlan) -> Option<SortExpr> {
    let (qualifier, field) = is_series_scan(plan).then(|| plan.schema().qualified_field(0))?;
    let is_descending = qualifier?.table().starts_with(DESCENDING_SERIES_PREFIX);
    Some(Expr::Column((qualifier, field).into()).sort(!is_descending, false))
}

/// Returns whether `name` is that of a supported set-returning function.
pub fn is_set_function_name(name: &str) -> bool {
    SET_FUNCTION_NAMES.contains(&name)
}

/// Returns the calls in `expressions` that contain no other call.
pub(super) fn list_set_calls<'e>(expressions: impl IntoIterator<Item = &'e Expr>) -> Vec<Expr> {
    let mut calls = Vec::new();
    for expression in expressions {
        let _ = expression.apply(|part| {
            if matches!(part, Expr::Unnest(call) if list_set_calls([&*call.expr]).is_empty()) {
                calls.push(part.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        });
    }
    calls.into_iter().unique().collect()
}

pub(super) fn reject_set_calls(expression: &Expr, clause: &str) -> Result<()> {
    if expression.exists(|part| Ok(matches!(part, Expr::Unnest(_))))? {
        return build_unsupported_error(format_args!("a set-returning function in {clause}"));
    }
    Ok(())
}

impl Binder<'_> {
    /// Returns `None` if `name` is not a set-returning function.
    pub(super) fn call_set_function(
        &self,
        name: &str,
        arguments: &[Typed],
    ) -> Result<Option<Typed>> {
        let call = match (name, arguments) {
            ("generate_series", [_, _] | [_, _, _]) => self.build_series(arguments.to_vec())?,
            ("unnest", [Typed { expression, sql_type, .. }])
                if let Some(element_type) = sql_type.find_element_type() =>
            {
                Typed::new(Expr::Unnest(Unnest::new(expression.clone())), element_type)
            }
            ("generate_subscripts", [array, _]) if array.sql_type.to_arrow().is_list() => {
                let bounds = ["array_lower", "array_upper"]
                    .map(|name| self.call_function(name, arguments.to_vec()));
                self.build_series(bounds.into_iter().try_collect()?)?
            }
            ("string_to_table" | "regexp_split_to_table", _) => {
                let array =
                    self.call_function(&name.replace("table", "array"), arguments.to_vec())?;
                self.call_function("unnest", vec![array])?
            }
            _ => return Ok(None),
        };
        Ok(Some(call))
    }

    /// Binds a function in `FROM` as the query `SELECT function(arguments)`.
    pub(super) fn bind_table_function(
        &self,
        factor: &ast::TableFactor,
        parent: &Scope,
    ) -> Result<Relation> {
        use ast::TableFactor::{Function, Table, UNNEST};
        let scope = &Scope { parent: Some(parent), ..Scope::default() };
        let (mut name, calls, alias, has_ordinality) = match factor {
            Table {
                name,
                alias,
                args: Some(ast::TableFunctionArgs { args, .. }),
                with_ordinality,
                ..
            }
            | Function { name, alias, args, with_ordinality, .. } => (
                split_function_name(name)?,
                vec![self.bind_arguments(args, scope)?],
                alias,
                with_ordinality,
            ),
            UNNEST { alias, array_exprs, with_offset: false, with_ordinality, .. } => {
                let arrays = self.bind_expressions(array_exprs, scope)?.into_iter();
                ("unnest".into(), arrays.map(|array| vec![array]).collect(), alias, with_ordinality)
            }
            _ => return build_unsupported_error(format_args!("the table expression {factor}")),
        };
        let values: Vec<_> = calls
            .into_iter()
            .map(|arguments| self.call_function(&name, arguments))
            .try_collect()?;
        let alias = alias.clone().unwrap_or_else(|| ast::TableAlias {
            explicit: false,
            name: ast::Ident::with_quote('"', &name),
            columns: Vec::new(),
            at: None,
        });
        // The column of these functions has a name of its own, and the table's name also refers to it.
        let has_named_result =
            split_json_name(&name).is_some_and(|parts| parts.1.starts_with("array_elements"));
        if values.len() == 1 {
            name =
                if has_named_result { "value".into() } else { normalize_identifier(&alias.name) };
        }
        let mut items = values.iter().map(|value| (name.clone(), value.clone())).collect_vec();
        if *has_ordinality {
            let numbers = values.into_iter().map(|value| {
                // A function can convert each element of its list.
                match list_set_calls([&value.expression]).pop() {
                    Some(Expr::Unnest(call)) => self.number_elements(*call.expr, BIGINT),
                    _ => Ok(Typed::from_scalar(1i64)),
                }
            });
            items.push((
                "ordinality".into(),
                self.call_function("coalesce", numbers.try_collect()?)?,
            ));
        }
        let mut expressions = items.iter_mut().map(|item| &mut item.1.expression).collect_vec();
        let plan = self.plan_set_calls(
            LogicalPlanBuilder::empty(true).build()?,
            &mut expressions,
            usize::MAX,
        )?;
        let mut relation = self.project_items(plan, items)?.apply_alias(Some(&alias))?;
        let name = normalize_identifier(&alias.name);
        if has_named_result && !*has_ordinality && relation.columns[0].name != name {
            let column = relation.columns[0].clone();
            relation.columns.push(ScopeColumn { name, visibility: Visibility::Hidden, ..column });
        }
        Ok(relation)
    }

    /// Expands the rows of `input` by the calls in the first `source_count` of `expressions`, and
    /// rewrites all of them to read the results.
    pub(super) fn plan_set_calls(
        &self,
        mut plan: LogicalPlan,
        expressions: &mut [&mut Expr],
        source_count: usize,
    ) -> Result<LogicalPlan> {
        loop {
            let calls =
                list_set_calls(expressions.iter().take(source_count).map(|source| &**source));
            let results;
            (plan, results) = match &calls[..] {
                [] => return Ok(plan),
                [call] if let Some(series) = self.scan_integer_series(call)? => {
                    let value = Expr::Column(series.schema().qualified_field(0).into());
                    let value = cast(value, call.get_type(plan.schema())?);
                    let joined = match plan {
                        LogicalPlan::EmptyRelation(_) => series,
                        _ => LogicalPlanBuilder::new(plan).cross_join(series)?.build()?,
                    };
                    (joined, vec![value])
                }
                _ => self.unnest_lists(plan, &calls)?,
            };
            let replacements = calls.into_iter().zip(results).collect_vec();
            for expression in expressions.iter_mut() {
                replace_subexpressions(expression, &replacements, |_| Ok(()))?;
            }
        }
    }

    fn unnest_lists(&self, input: LogicalPlan, calls: &[Expr]) -> Result<(LogicalPlan, Vec<Expr>)> {
        let columns = calls
            .iter()
            .map(|_| Column::new_unqualified(self.create_name("element")))
            .collect_vec();
        let lists = calls.iter().zip(&columns).filter_map(|(call, column)| match call {
            Expr::Unnest(call) => Some(call.expr.clone().alias(&column.name)),
            _ => None,
        });
        let outputs = input.schema().columns().into_iter().map(Expr::Column).chain(lists);
        let plan = LogicalPlanBuilder::new(input).project(outputs)?.unnest_columns_with_options(
            columns.clone(),
            UnnestOptions::new().with_preserve_nulls(false),
        )?;
        Ok((plan.build()?, columns.into_iter().map(Expr::Column).collect()))
    }

    /// Returns a scan that streams the values of `call`, if that is a constant series of integers.
    fn scan_integer_series(&self, call: &Expr) -> Result<Option<LogicalPlan>> {
        let Expr::Unnest(call) = call else { return Ok(None) };
        let read_integer = |argument: &Expr| match *argument.as_literal()? {
            ScalarValue::Int32(value) => value.map(i64::from),
            ScalarValue::Int64(value) => value,
            _ => None,
        };
        let arguments = InternalFunction::Series.match_call(&call.expr).unwrap_or_default();
        let (arguments, prefix) = match arguments.iter().map_while(read_integer).collect_array() {
            Some([start, stop, step]) if step != 0 => (
                [start, stop, step].map(lit),
                if step > 0 { "series" } else { DESCENDING_SERIES_PREFIX },
            ),
            _ => return Ok(None),
        };
        let provider = self.state.table_functions()["generate_series"]
            .create_table_provider_with_args(TableFunctionArgs::new(&arguments, self.state))?;
        let name = TableReference::bare(self.create_name(prefix));
        LogicalPlanBuilder::scan(name, provider_as_source(provider), None)?.build().map(Some)
    }

    /// Returns the sort keys that keep the values of the calls in `items` in their order.
    pub(super) fn list_position_keys(&self, items: &[(String, Typed)]) -> Result<Vec<SortExpr>> {
        let calls = list_set_calls(items.iter().map(|item| &item.1.expression)).into_iter();
        let positions = calls.filter_map(|call| match call {
            Expr::Unnest(call) => Some(self.number_elements(*call.expr, BIGINT)),
            _ => None,
        });
        positions.map_ok(|position| position.expression.sort(true, false)).collect()
    }

    /// Returns the set of the positions in `list`.
    fn number_elements(&self, list: Expr, sql_type: SqlType) -> Result<Typed> {
        let length = cast(self.call_datafusion("array_length", vec![list])?, sql_type.to_arrow());
        self.build_series(vec![Typed::from_scalar(1), Typed::new(length, sql_type)])
    }

    fn build_series(&self, mut arguments: Vec<Typed>) -> Result<Typed> {
        const NAME: &str = "generate_series";
        let types = arguments.iter().map(|argument| argument.sql_type).collect_vec();
        let is_temporal = types[..2].iter().any(|bound| bound.to_arrow().is_temporal());
        let (mut expressions, sql_type) = match &arguments[..] {
            [start, stop, step] if is_temporal => {
                let is_local = types.contains(&TIMESTAMP) && !types.contains(&TIMESTAMP_TZ);
                let sql_type = if is_local { TIMESTAMP } else { TIMESTAMP_TZ };
                let converted = [(start, sql_type), (stop, sql_type), (step, INTERVAL)]
                    .map(|(value, target)| self.require_type(value.clone(), target, NAME));
                (converted.into_iter().try_collect()?, sql_type)
            }
            _ if types
                .iter()
                .all(|known| known.is_exact_number() || *known == SqlType::Unknown) =>
            {
                // The default step also makes the common type at least an INTEGER.
                arguments.push(Typed::from_scalar(1));
                self.unify_values(arguments, NAME)?
            }
            _ => return fail_undefined_function(NAME, &types),
        };
        let zone = if sql_type == TIMESTAMP_TZ { self.time_zone.get() } else { TimeZone::UTC };
        expressions.splice(3.., [build_zone_literal(zone).expression]);
        let list_type = DataType::new_list(sql_type.to_arrow(), true);
        let list = InternalFunction::Series.build_call(expressions, &list_type)?;
        Ok(Typed::new(Expr::Unnest(Unnest::new(list)), sql_type))
    }
}
