//! The primitive of `has_table_privilege` and its relatives in `binder/catalog_functions.txt`.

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
    search_access_list(Text, Text, Boolean, Text, Text) -> Boolean = Rows(search_access_list);
}

/// `(access control list, role, is owner, privileges, valid letters)`: whether the role or `PUBLIC` holds
/// any of the comma-separated privileges. Only an owner has grant options.
fn search_access_list(row: &Arguments) -> SqlResult<Value> {
    let mut letters = Vec::new();
    for text in row.get_text(3).split(',').map(str::trim) {
        let name = text.to_ascii_uppercase();
        let grantable = name.strip_suffix(" WITH GRANT OPTION");
        let found = PRIVILEGES.iter().find(|known| known.0 == grantable.unwrap_or(&name));
        let Some(&(_, letter)) = found.filter(|known| row.get_text(4).contains(known.1)) else {
            let message = format!("unrecognized privilege type: \"{text:.100}\"");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        };
        letters.extend(grantable.is_none().then_some(letter));
    }
    let role = quote_identifier(row.get_text(1));
    let is_granted = |item: &String| {
        let grant = item.strip_prefix('=').or_else(|| item.strip_prefix(&role)?.strip_prefix('='));
        grant
            .and_then(|grant| grant.split_once('/'))
            .is_some_and(|(held, _)| held.contains(&*letters))
    };
    let is_owner = *row.get_value(2) == Value::Boolean(true);
    Ok(Value::Boolean(
        is_owner || parse_elements(row.get_text(0))?.iter().flatten().any(is_granted),
    ))
}
