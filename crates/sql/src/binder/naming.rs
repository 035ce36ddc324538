//! PostgreSQL's rules for identifiers and for the names of result columns.

use datafusion::sql::sqlparser::ast::{
    AccessExpr, DataType, Expr, Ident, ObjectName, SelectItem, SetExpr, TrimWhereField,
};

use crate::sql_type::split_time_precision;
use crate::{PgType, resolve_type_oid};

/// The length to which PostgreSQL truncates a name.
const MAX_NAME_BYTES: usize = 63;

/// Returns the name of a result column that has no alias.
pub fn derive_column_name(expression: &Expr) -> String {
    derive_name(expression)
        .or_else(|| derive_fallback_name(expression))
        .unwrap_or_else(|| "?column?".into())
}

/// Returns a name that an enclosing cast or `CASE` does not inherit.
fn derive_fallback_name(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => derive_fallback_name(inner),
        Expr::Cast { data_type, .. } => derive_type_name(data_type),
        Expr::TypedString(literal) => derive_type_name(&literal.data_type),
        Expr::Interval(_) => Some("interval".into()),
        Expr::Case { .. } => Some("case".into()),
        _ => None,
    }
}

fn derive_name(expression: &Expr) -> Option<String> {
    Some(match expression {
        Expr::Identifier(identifier) => normalize_identifier(identifier),
        Expr::CompoundIdentifier(identifiers) => normalize_identifier(identifiers.last()?),
        Expr::Function(function) => normalize_identifier(function.name.0.last()?.as_ident()?),
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => derive_name(inner)?,
        Expr::Cast { expr, .. } | Expr::Case { else_result: Some(expr), .. } => derive_name(expr)?,
        Expr::Extract { .. } => "extract".into(),
        Expr::Exists { .. } => "exists".into(),
        Expr::Subquery(query) => match &*query.body {
            SetExpr::Select(select) => match select.projection.first()? {
                SelectItem::UnnamedExpr(expression) => derive_column_name(expression),
                SelectItem::ExprWithAlias { alias, .. } => normalize_identifier(alias),
                _ => return None,
            },
            _ => return None,
        },
        Expr::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain.iter().rev().find_map(|access| match access {
                AccessExpr::Dot(field) => Some(field),
                _ => None,
            });
            derive_name(field.unwrap_or(root))?
        }
        Expr::Array(_) => "array".into(),
        Expr::Ceil { .. } => "ceil".into(),
        Expr::Floor { .. } => "floor".into(),
        Expr::Position { .. } => "position".into(),
        Expr::Overlay { .. } => "overlay".into(),
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => "ltrim".into(),
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => "rtrim".into(),
        Expr::Trim { .. } => "btrim".into(),
        Expr::Substring { shorthand: true, .. } => "substr".into(),
        Expr::Substring { .. } => "substring".into(),
        Expr::AtTimeZone { .. } => "timezone".into(),
        _ => return None,
    })
}

fn derive_type_name(data_type: &DataType) -> Option<String> {
    Some(
        PgType::find_by_oid(resolve_type_oid(&split_time_precision(data_type).0).ok()?)?
            .0
            .name
            .into(),
    )
}

/// Folds an unquoted identifier to lower case.
pub fn normalize_identifier(identifier: &Ident) -> String {
    if identifier.quote_style.is_some() {
        identifier.value.clone()
    } else {
        identifier.value.to_ascii_lowercase()
    }
}

/// Returns those of `candidates` that have `name`. If there are none, a name counts only with its first
/// [`MAX_NAME_BYTES`] bytes, as in PostgreSQL.
pub(super) fn select_by_name<'a, T>(
    candidates: impl Iterator<Item = &'a T>,
    name: &str,
    get_name: fn(&T) -> &str,
) -> Vec<&'a T> {
    fn truncate_name(name: &str) -> &str {
        &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
    }
    let (exact, truncated): (Vec<_>, Vec<_>) = candidates
        .filter(|candidate| truncate_name(get_name(candidate)) == truncate_name(name))
        .partition(|candidate| get_name(candidate) == name);
    if exact.is_empty() { truncated } else { exact }
}

/// Returns whether `name` is a function without parentheses, which the parser reads as an identifier.
pub fn is_keyword_function(name: &Ident) -> bool {
    const NAMES: [&str; 6] = [
        "current_catalog",
        "current_role",
        "current_schema",
        "current_user",
        "session_user",
        "user",
    ];
    name.quote_style.is_none() && NAMES.iter().any(|known| name.value.eq_ignore_ascii_case(known))
}

/// Returns whether `collation` sorts by code point, as all text does.
pub fn is_default_collation(collation: &ObjectName) -> bool {
    let name = collation.0.last().and_then(|part| part.as_ident());
    name.is_some_and(|name| ["C", "POSIX", "default"].contains(&name.value.as_str()))
}
