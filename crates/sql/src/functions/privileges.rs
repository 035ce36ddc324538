//! The primitives of `has_table_privilege`, `pg_has_role` and their relatives in `binder/catalog_functions.txt`.

use rumordb_types::{SqlError, SqlResult, SqlState, Value};

use super::builtin::{Arguments, declare_builtins};
use crate::{parse_elements, quote_identifier};

/// Each privilege with its letter in an access control list.
const PRIVILEGES: [(&str, char); 9] = [
    ("CREATE", 'C'),
    ("DELETE", 'd'),
    ("INSERT", 'a'),
    ("REFERENCES", 'x'),
    ("SELECT", 'r'),
    ("TRIGGER", 't'),
    ("TRUNCATE", 'D'),
    ("UPDATE", 'w'),
    ("USAGE", 'U'),
];

declare_builtins! {
    search_access_list(Text, Text, Text, Boolean, Text, Text) -> Boolean = Rows(search_access_list);
    search_membership(Boolean, Text, Text) -> Boolean = Rows(search_membership);
}

/// `(access control list, role, inherited roles, is owner, privileges, valid letters)`: whether one of the roles
/// or `PUBLIC` holds any of the comma-separated privileges. Only an owner has grant options.
fn search_access_list(row: &Arguments) -> SqlResult<Value> {
    let mut letters = Vec::new();
    for text in row.get_text(4).split(',').map(str::trim) {
        let name = text.to_ascii_uppercase();
        let grantable = name.strip_suffix(" WITH GRANT OPTION");
        let found = PRIVILEGES.iter().find(|known| known.0 == grantable.unwrap_or(&name));
        let Some(&(_, letter)) = found.filter(|known| row.get_text(5).contains(known.1)) else {
            return Err(build_unknown_privilege_error(text));
        };
        letters.extend(grantable.is_none().then_some(letter));
    }
    let inherited_roles = parse_elements(row.get_text(2))?;
    let names = inherited_roles.iter().flatten().map(String::as_str).chain([row.get_text(1)]);
    let roles: Vec<_> = names.map(quote_identifier).chain([String::new()]).collect();
    let is_granted = |item: &String| {
        let grant = roles.iter().find_map(|role| item.strip_prefix(role)?.strip_prefix('='));
        grant
            .and_then(|grant| grant.split_once('/'))
            .is_some_and(|(held, _)| held.contains(&*letters))
    };
    let is_owner = *row.get_value(3) == Value::Boolean(true);
    Ok(Value::Boolean(
        is_owner || parse_elements(row.get_text(0))?.iter().flatten().any(is_granted),
    ))
}

/// `(is superuser, is inherited, privileges)`: whether a role holds any of the comma-separated privileges on
/// another. The second argument is `true`, `false`, or empty without a membership. Only a superuser has admin options.
fn search_membership(row: &Arguments) -> SqlResult<Value> {
    let mut is_held = *row.get_value(0) == Value::Boolean(true);
    for text in row.get_text(2).split(',').map(str::trim) {
        is_held |= match &*text.to_ascii_uppercase() {
            "USAGE" => row.get_text(1) == "true",
            "MEMBER" => !row.get_text(1).is_empty(),
            "USAGE WITH GRANT OPTION"
            | "USAGE WITH ADMIN OPTION"
            | "MEMBER WITH GRANT OPTION"
            | "MEMBER WITH ADMIN OPTION" => false,
            _ => return Err(build_unknown_privilege_error(text)),
        };
    }
    Ok(Value::Boolean(is_held))
}

fn build_unknown_privilege_error(text: &str) -> SqlError {
    let message = format!("unrecognized privilege type: \"{text:.100}\"");
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
