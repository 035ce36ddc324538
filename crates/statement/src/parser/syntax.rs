//! Inspection and composition of syntax trees.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, Ident, SelectItem, TableWithJoins};
use rumordb_catalog::RelationName;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState};

use crate::DATABASE_NAME;

pub use rumordb_sql::normalize_identifier;

/// The name of a table, a view or an index, as a statement gives it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TableName {
    /// The schema, if the name is qualified.
    pub schema: Option<String>,
    /// The name within the schema.
    pub name: String,
}

impl std::fmt::Display for TableName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.schema.iter().try_for_each(|schema| write!(formatter, "{schema}."))?;
        formatter.write_str(&self.name)
    }
}

/// Returns the normalized parts of a qualified name.
pub fn normalize_object_name(name: &ast::ObjectName) -> Vec<String> {
    name.0.iter().filter_map(ast::ObjectNamePart::as_ident).map(normalize_identifier).collect()
}

/// Converts `[[database.]schema.]table`.
pub fn get_table_name(name: &ast::ObjectName) -> SqlResult<TableName> {
    let mut parts = normalize_object_name(name);
    let table_name = TableName { name: parts.pop().unwrap_or_default(), schema: parts.pop() };
    if parts.is_empty() || parts == [DATABASE_NAME] {
        return Ok(table_name);
    }
    Err(SqlError::unsupported(format_args!("the cross-database reference {name}")))
}

/// Returns `"schema"."name"`.
pub fn quote_relation_name(name: &RelationName) -> String {
    format!("{}.{}", quote_name(&name.schema), quote_name(&name.name))
}

/// Returns the zero-based index of the placeholder `$n`.
pub fn parse_parameter_index(placeholder: &str) -> SqlResult<usize> {
    match placeholder.strip_prefix('$').and_then(|number| number.parse::<u16>().ok()) {
        Some(number @ 1..) => Ok(usize::from(number) - 1),
        _ => Err(build_undefined_parameter_error(placeholder)),
    }
}

/// Returns the error for a `placeholder` that has no value.
pub fn build_undefined_parameter_error(placeholder: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {placeholder}"))
}

/// Returns `expression` without enclosing parentheses.
pub fn strip_parentheses(mut expression: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expression {
        expression = inner;
    }
    expression
}

/// Returns the operands of the top-level `AND` of `expression`, without enclosing parentheses.
pub fn split_conjunction(expression: &Expr) -> Vec<&Expr> {
    split_operands(expression, &ast::BinaryOperator::And)
}

/// Returns the same for any associative `operator`.
pub fn split_operands<'a>(expression: &'a Expr, operator: &ast::BinaryOperator) -> Vec<&'a Expr> {
    let (mut operands, mut pending) = (Vec::new(), vec![expression]);
    while let Some(expression) = pending.pop() {
        match strip_parentheses(expression) {
            Expr::BinaryOp { left, op, right } if op == operator => {
                pending.extend([&**right, &**left]);
            }
            operand => operands.push(operand),
        }
    }
    operands
}

/// Returns the fields of `(a, b)` or `ROW(a, b)`. Any other expression is its own only field.
pub fn split_row(expression: &Expr) -> Vec<&Expr> {
    let fields = match strip_parentheses(expression) {
        Expr::Tuple(fields) => Some(fields.iter().collect()),
        Expr::Function(call @ ast::Function { args: ast::FunctionArguments::List(list), .. })
            if get_function_name(call) == "row" =>
        {
            let fields = list.args.iter().map(|argument| match argument {
                ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(field)) => Some(field),
                _ => None,
            });
            fields.collect()
        }
        _ => None,
    };
    fields.unwrap_or_else(|| vec![expression])
}

/// Returns a call of the function `name` with `arguments`.
pub fn build_call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> SqlResult<Expr> {
    let mut call = super::parse_expression(&format!("{name}()"))?;
    if let Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) =
        &mut call
    {
        let arguments = arguments.into_iter().map(ast::FunctionArgExpr::Expr);
        list.args.extend(arguments.map(ast::FunctionArg::Unnamed));
    }
    Ok(call)
}

/// Returns whether `expression` is a subquery, or applies an operator or a function to one.
pub fn is_subquery(expression: &Expr) -> bool {
    match expression {
        Expr::Exists { .. } | Expr::InSubquery { .. } | Expr::Subquery(_) => true,
        Expr::Function(call) => matches!(call.args, ast::FunctionArguments::Subquery(_)),
        _ => false,
    }
}

/// Returns the table and the name of the column that `expression` consists of. As in the binder, a
/// schema or a database before the table does not change which column that is.
pub fn match_column_reference(expression: &Expr) -> Option<(Option<String>, String)> {
    match strip_parentheses(expression) {
        Expr::Identifier(name) if rumordb_sql::is_keyword_function(name) => None,
        Expr::Identifier(column) => Some((None, normalize_identifier(column))),
        Expr::CompoundIdentifier(parts) if let [.., table, column] = &parts[..] => {
            Some((Some(normalize_identifier(table)), normalize_identifier(column)))
        }
        _ => None,
    }
}

/// Returns whether `expression` is the keyword `DEFAULT`.
pub fn is_default_keyword(expression: &Expr) -> bool {
    matches!(expression, Expr::Identifier(word)
        if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"))
}

/// Returns the name of the function of `call`, without its schema.
pub fn get_function_name(call: &ast::Function) -> String {
    normalize_object_name(&call.name).pop().unwrap_or_default()
}

/// Returns whether `expression` calls a function that returns another value each time.
pub fn is_volatile_call(expression: &Expr) -> bool {
    matches!(expression, Expr::Function(call)
        if matches!(get_function_name(call).as_str(), "gen_random_uuid" | "next_id" | "random"))
}

/// Returns whether `predicate` holds for `node` or for any expression inside it. The name of an
/// argument, as in `make_interval(days => 2)`, is not an expression, although the parser stores it as one.
pub fn contains_expression(
    node: &impl ast::Visit,
    mut predicate: impl FnMut(&Expr) -> bool,
) -> bool {
    let mut argument_names = HashSet::new();
    let visit = |inner: &Expr| {
        argument_names.extend(list_argument_names(inner).map(std::ptr::from_ref));
        match !argument_names.contains(&std::ptr::from_ref(inner)) && predicate(inner) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    };
    ast::visit_expressions(node, visit).is_break()
}

/// Returns the names of the named arguments of `expression`, if it is a call.
pub fn list_argument_names(expression: &Expr) -> impl Iterator<Item = &Expr> {
    let arguments = match expression {
        Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) => {
            &list.args[..]
        }
        _ => &[],
    };
    arguments.iter().filter_map(|argument| match argument {
        ast::FunctionArg::ExprNamed { name, .. } => Some(name),
        _ => None,
    })
}

/// Returns the body of `query` if it has no `WITH`, `ORDER BY`, `LIMIT` or locking clause.
pub fn match_plain_body(query: &ast::Query) -> Option<&ast::SetExpr> {
    let is_plain = query.with.is_none()
        && query.order_by.is_none()
        && query.limit_clause.is_none()
        && query.fetch.is_none()
        && query.locks.is_empty();
    is_plain.then_some(&query.body)
}

/// Returns the `VALUES` list that `query` consists of, also in parentheses.
pub fn match_values(query: &ast::Query) -> Option<&ast::Values> {
    match match_plain_body(query)? {
        ast::SetExpr::Values(values) => Some(values),
        ast::SetExpr::Query(inner) => match_values(inner),
        _ => None,
    }
}

/// Returns `name` as a quoted identifier.
pub fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns the expression `"qualifier"."column"`.
pub fn build_column_reference(qualifier: &str, column: &str) -> Expr {
    Expr::CompoundIdentifier([qualifier, column].map(|name| Ident::with_quote('"', name)).into())
}

/// Returns `expression` as a query computes it for a column of type `target`. Only the binder knows
/// the scale and the padding that decide the text of a value.
pub fn build_assigned_value(expression: Expr, target: ColumnType) -> Expr {
    if !target.to_arrow().is_string() || target.is_json() {
        return expression;
    }
    let expression = match target {
        ColumnType::Array(element) => {
            rumordb_sql::build_array_cast(unify_elements(expression), element.to_column_type())
        }
        _ => expression,
    };
    build_cast(expression, ast::DataType::Text)
}

/// Gives the elements of `ARRAY[...]` their common type, which a cast of the constructor would not do.
/// The binder does that for a constructor without the keyword.
fn unify_elements(expression: Expr) -> Expr {
    match strip_parentheses(&expression) {
        Expr::Array(array) => Expr::Array(ast::Array { elem: array.elem.clone(), named: false }),
        _ => expression,
    }
}

/// Returns `CAST(expression AS data_type)`.
pub fn build_cast(expression: Expr, data_type: ast::DataType) -> Expr {
    Expr::Cast { kind: ast::CastKind::Cast, expr: expression.into(), data_type, format: None }
}

/// Returns the `FROM` clause whose text, without the keyword, is `sql`.
pub fn parse_from_clause(sql: &str) -> SqlResult<Vec<TableWithJoins>> {
    match *super::parse_query(&format!("SELECT 1 FROM {sql}"))?.body {
        ast::SetExpr::Select(select) => Ok(select.from),
        _ => Err(SqlError::internal(format!("{sql} is not a FROM clause"))),
    }
}

/// Returns `SELECT projection FROM from WHERE selection`.
pub fn build_select(
    projection: Vec<SelectItem>,
    from: Vec<TableWithJoins>,
    selection: Option<Expr>,
) -> SqlResult<ast::Statement> {
    build_query(projection, from, selection).map(ast::Statement::Query)
}

/// Returns the same as a subquery.
pub fn build_query(
    projection: Vec<SelectItem>,
    from: Vec<TableWithJoins>,
    selection: Option<Expr>,
) -> SqlResult<Box<ast::Query>> {
    let mut query = super::parse_query("SELECT 1")?;
    if let ast::SetExpr::Select(select) = &mut *query.body {
        (select.projection, select.from, select.selection) = (projection, from, selection);
    }
    Ok(query)
}

/// Returns `expressions` as a select list with distinct column names.
pub fn build_projection(expressions: impl IntoIterator<Item = Expr>) -> Vec<SelectItem> {
    let build_item = |(index, expr)| SelectItem::ExprWithAlias {
        expr,
        alias: Ident::with_quote('"', format!("value {index}")),
    };
    expressions.into_iter().enumerate().map(build_item).collect()
}

/// Returns SQL text from which `parse` builds `node` again.
pub fn format_node<T: ast::VisitMut + Clone + PartialEq + ToString>(
    node: &T,
    parse: fn(&str) -> SqlResult<T>,
) -> SqlResult<String> {
    struct StringEscaper;
    impl ast::VisitorMut for StringEscaper {
        type Break = ();

        /// `sqlparser` prints two adjacent quotes, or one after a backslash, without escaping.
        fn pre_visit_value(&mut self, value: &mut ast::ValueWithSpan) -> ControlFlow<()> {
            if let ast::Value::SingleQuotedString(text) = &mut value.value
                && text.contains('\'')
            {
                value.value = ast::Value::EscapedStringLiteral(std::mem::take(text));
            }
            ControlFlow::Continue(())
        }
    }
    struct NameEscaper;
    impl ast::VisitorMut for NameEscaper {
        type Break = ();

        /// Likewise for the quotes in a name. It prints doubled ones as they are.
        fn pre_visit_ident(&mut self, name: &mut Ident) -> ControlFlow<()> {
            if name.quote_style == Some('"') {
                name.value = name.value.replace('"', "\"\"");
            }
            ControlFlow::Continue(())
        }
    }
    let mut node = node.clone();
    let _ = ast::VisitMut::visit(&mut node, &mut StringEscaper);
    let mut escaped_node = node.clone();
    let _ = ast::VisitMut::visit(&mut escaped_node, &mut NameEscaper);
    let text = escaped_node.to_string();
    if parse(&text).is_ok_and(|parsed| parsed == node) {
        return Ok(text);
    }
    Err(SqlError::unsupported(format_args!("storing the definition {text:.200}")))
}
