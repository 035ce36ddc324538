//! The keys of `GROUP BY`, and their expansion into grouping sets.

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast::{self, GroupByExpr};
use itertools::Itertools;
use rumordb_types::SqlState;

use super::grouping::reject_aggregates;
use super::naming::normalize_identifier;
use super::query::find_item;
use super::scope::{Scope, find_column};
use super::typed::Typed;
use super::volatile_keys::find_key;
use super::window::reject_windows;
use super::{Binder, build_unsupported_error, fail};
use crate::tokens::{DISTINCT_GROUPING, is_marker};
use crate::{check_result_width, wrap_error};

const MAX_GROUPING_SET_COUNT: usize = 4096;

/// The grouping sets of a query. A plain `GROUP BY` has one, and a query without it has none.
pub(super) type Grouping = Vec<Vec<Typed>>;

pub(super) fn has_grouping_sets(group_by: &GroupByExpr) -> bool {
    use ast::Expr::{Cube, GroupingSets, Rollup};
    let GroupByExpr::Expressions(elements, _) = group_by else { return false };
    elements.iter().any(|element| matches!(element, Cube(_) | GroupingSets(_) | Rollup(_)))
}

impl Binder<'_> {
    pub(super) fn bind_grouping(
        &self,
        group_by: &GroupByExpr,
        items: &mut [(String, Typed)],
        scope: &Scope,
    ) -> Result<Grouping> {
        let elements = match group_by {
            GroupByExpr::Expressions(elements, modifiers) if modifiers.is_empty() => elements,
            _ => return build_unsupported_error(group_by),
        };
        check_result_width(elements.len()).map_err(wrap_error)?;
        if has_grouping_sets(group_by) {
            self.separate_repeated_keys(elements, items, scope)?;
        }
        let is_distinct = elements.first().is_some_and(|first| is_marker(first, DISTINCT_GROUPING));
        let mut sets: Grouping = vec![Vec::new(); usize::from(!elements.is_empty())];
        for element in &elements[usize::from(is_distinct)..] {
            let alternatives = self.bind_grouping_element(element, items, scope)?;
            if sets.len() * alternatives.len() > MAX_GROUPING_SET_COUNT {
                return fail(
                    SqlState::STATEMENT_TOO_COMPLEX,
                    format!("too many grouping sets present (maximum {MAX_GROUPING_SET_COUNT})"),
                );
            }
            sets = sets
                .iter()
                .cartesian_product(&alternatives)
                .map(|(set, keys)| [&set[..], keys].concat())
                .collect();
        }
        for (_, constant) in items
            .iter()
            .filter(|item| item.1.expression.as_literal().is_some_and(|literal| !literal.is_null()))
        {
            if !sets.iter().map(|set| set.contains(constant)).all_equal() {
                return build_unsupported_error(
                    "a selected constant that is a key of only some grouping sets",
                );
            }
        }
        // A volatile key that repeats a select item or an earlier key is the same call.
        let mut known_keys = items
            .iter()
            .map(|item| &item.1.expression)
            .filter(|item| item.is_volatile())
            .cloned()
            .collect_vec();
        for key in sets.iter_mut().flatten().filter(|key| key.expression.is_volatile()) {
            match find_key(&known_keys, &key.expression) {
                Some(known) => key.expression = known.clone(),
                None => known_keys.push(key.expression.clone()),
            }
        }
        if is_distinct {
            let keys =
                sets.iter().flatten().map(|key| key.expression.clone()).unique().collect_vec();
            let list_members = |set: &Vec<Typed>| {
                keys.iter()
                    .positions(|key| set.iter().any(|member| member.expression == *key))
                    .collect_vec()
            };
            sets = sets.into_iter().unique_by(list_members).collect();
        }
        Ok(sets)
    }

    /// Makes a key of its own of each of `items` that repeats an earlier one, if `elements` name both.
    /// In `SELECT n AS a, n AS b ... GROUP BY a, ROLLUP (b)`, only `b` is NULL in a subtotal.
    fn separate_repeated_keys(
        &self,
        elements: &[ast::Expr],
        items: &mut [(String, Typed)],
        scope: &Scope,
    ) -> Result<()> {
        if items.iter().map(|item| &item.1.expression).all_unique() {
            return Ok(());
        }
        // An alias makes an expression unequal to all others, and does not change its value.
        let mut separated = items.to_vec();
        for (index, (_, value)) in separated.iter_mut().enumerate() {
            if items[..index].iter().any(|item| item.1.expression == value.expression) {
                value.expression = value.expression.clone().alias(self.create_name("key"));
            }
        }
        let mut keys = Vec::new();
        for element in elements.iter().filter(|element| !is_marker(element, DISTINCT_GROUPING)) {
            // If two equal items also have equal names, then that name refers to the first.
            let sets = (self.bind_grouping_element(element, &separated, scope))
                .or_else(|_| self.bind_grouping_element(element, items, scope))?;
            keys.extend(sets.into_iter().flatten().map(|key| key.expression));
        }
        let mut first_keys = Vec::new();
        for (item, separate) in items.iter_mut().zip(separated) {
            match keys.contains(&separate.1.expression) {
                true if first_keys.contains(&item.1.expression) => *item = separate,
                true => first_keys.push(item.1.expression.clone()),
                false => {}
            }
        }
        Ok(())
    }

    /// Returns the sets of one element of `GROUP BY`, or more than the maximum if it has too many.
    fn bind_grouping_element(
        &self,
        element: &ast::Expr,
        items: &[(String, Typed)],
        scope: &Scope,
    ) -> Result<Grouping> {
        let bind_keys = |keys: &[ast::Expr]| {
            keys.iter()
                .map(|key| self.bind_group_key(key, items, scope))
                .collect::<Result<Vec<_>>>()
        };
        let bind_lists = |lists: &[Vec<ast::Expr>]| {
            lists.iter().map(|keys| bind_keys(keys)).collect::<Result<Grouping>>()
        };
        Ok(match element {
            ast::Expr::GroupingSets(lists) => {
                let bind_member = |keys: &Vec<ast::Expr>| match parse_nested_element(keys) {
                    Some(nested) => self.bind_grouping_element(&nested, items, scope),
                    None => Ok(vec![bind_keys(keys)?]),
                };
                lists
                    .iter()
                    .map(bind_member)
                    .flatten_ok()
                    .take(MAX_GROUPING_SET_COUNT + 1)
                    .try_collect()?
            }
            ast::Expr::Rollup(lists) => {
                let lists = bind_lists(lists)?;
                (0..=lists.len()).rev().map(|length| lists[..length].concat()).collect()
            }
            ast::Expr::Cube(lists) => bind_lists(lists)?
                .into_iter()
                .powerset()
                .take(MAX_GROUPING_SET_COUNT + 1)
                .map(|lists| lists.concat())
                .collect(),
            ast::Expr::Tuple(keys) => vec![bind_keys(keys)?],
            key => vec![bind_keys(std::slice::from_ref(key))?],
        })
    }

    /// A name is that of an input column before it is that of a result column.
    fn bind_group_key(
        &self,
        key: &ast::Expr,
        items: &[(String, Typed)],
        scope: &Scope,
    ) -> Result<Typed> {
        let value = match key {
            ast::Expr::Nested(inner) => return self.bind_group_key(inner, items, scope),
            ast::Expr::Identifier(name)
                if find_column(scope.columns, None, &normalize_identifier(name))?.is_some() =>
            {
                self.bind_expression(key, scope)?
            }
            _ => find_item(key, items)?.map_or_else(|| self.bind_expression(key, scope), Ok)?,
        };
        reject_aggregates(&value.expression, "GROUP BY")?;
        reject_windows(&value.expression, "GROUP BY")?;
        Ok(value)
    }
}

/// Returns the `ROLLUP` or `CUBE` within `GROUPING SETS` that the parser has read as a call.
fn parse_nested_element(keys: &[ast::Expr]) -> Option<ast::Expr> {
    let [
        ast::Expr::Function(ast::Function {
            name, args: ast::FunctionArguments::List(list), ..
        }),
    ] = keys
    else {
        return None;
    };
    let build_element = match name.to_string().to_ascii_lowercase().as_str() {
        "rollup" => ast::Expr::Rollup,
        "cube" => ast::Expr::Cube,
        _ => return None,
    };
    let lists = list.args.iter().map(|argument| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(ast::Expr::Tuple(keys))) => {
            Some(keys.clone())
        }
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(key)) => Some(vec![key.clone()]),
        _ => None,
    });
    lists.collect::<Option<_>>().map(build_element)
}
