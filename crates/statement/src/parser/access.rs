//! The grammar of `CREATE`, `ALTER` and `DROP ROLE`, `GRANT` and `REVOKE`.

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use rumordb_catalog::{DatabasePrivilege, Privilege, SchemaPrivilege};

use super::control::{SettingAssignment, parse_assignments, parse_setting_name};
use super::cursor::refuse_statement;
use super::{
    ParserResult, Statement, consume_any_words, consume_words, expect_words, is_at_end, parse_name,
};

/// A statement about roles. It has no text form, because it can hold a password.
pub enum AccessStatement {
    CreateRole(String, RoleOptions),
    AlterRole(String, RoleOptions),
    DropRoles { names: Vec<String>, if_exists: bool },
    ChangePrivileges(PrivilegeChange),
}

/// The options that a statement names.
#[derive(Default)]
pub struct RoleOptions {
    pub can_log_in: Option<bool>,
    pub is_superuser: Option<bool>,
    /// Empty for `PASSWORD NULL`.
    pub password: Option<String>,
    /// -1 removes the limit.
    pub connection_limit: Option<i64>,
    pub settings: Vec<SettingAssignment>,
    pub resets_all_settings: bool,
}

/// A `GRANT` or a `REVOKE`.
pub struct PrivilegeChange {
    pub is_grant: bool,
    pub target: PrivilegeTarget,
    pub role_names: Vec<String>,
}

/// The privileges of a [`PrivilegeChange`], and the objects that they are on.
pub enum PrivilegeTarget {
    Tables(Vec<Privilege>, Vec<ast::ObjectName>),
    /// All tables and views of the named schemas.
    AllTables(Vec<Privilege>, Vec<String>),
    Schemas(Vec<SchemaPrivilege>, Vec<String>),
    Database(Vec<DatabasePrivilege>, String),
}

impl AccessStatement {
    /// Returns the command tag.
    pub fn get_command(&self) -> &'static str {
        match self {
            Self::CreateRole(..) => "CREATE ROLE",
            Self::AlterRole(..) => "ALTER ROLE",
            Self::DropRoles { .. } => "DROP ROLE",
            Self::ChangePrivileges(change) if change.is_grant => "GRANT",
            Self::ChangePrivileges(_) => "REVOKE",
        }
    }
}

/// Parses a statement about roles. Consumes nothing if the statement is another.
pub(super) fn parse_access_statement(parser: &mut Parser) -> ParserResult<Option<Statement>> {
    Ok(Some(if consume_words(parser, "create role") {
        parse_role(parse_name(parser)?, parser, None, AccessStatement::CreateRole)?
    } else if consume_words(parser, "create user") {
        parse_role(parse_name(parser)?, parser, Some(true), AccessStatement::CreateRole)?
    } else if consume_any_words(parser, &["alter role", "alter user"]) {
        parse_role_alteration(parser)?
    } else if consume_any_words(parser, &["drop role", "drop user"]) {
        let if_exists = consume_words(parser, "if exists");
        let names = parser.parse_comma_separated(parse_name)?;
        Statement::Access(AccessStatement::DropRoles { names, if_exists })
    } else if consume_words(parser, "grant") {
        parse_privilege_change(parser, true)?
    } else if consume_words(parser, "revoke") {
        parse_privilege_change(parser, false)?
    } else if consume_any_words(parser, &["alter default privileges", "set role"]) {
        refuse_statement(parser, "ALTER DEFAULT PRIVILEGES or SET ROLE")
    } else {
        return Ok(None);
    }))
}

fn parse_role_alteration(parser: &mut Parser) -> ParserResult<Statement> {
    if consume_words(parser, "all") {
        return Ok(refuse_statement(parser, "ALTER ROLE ALL"));
    }
    let (name, mut options) = (parse_name(parser)?, RoleOptions::default());
    if consume_words(parser, "set") {
        options.settings = parse_assignments(parser)?;
    } else if consume_words(parser, "reset all") {
        options.resets_all_settings = true;
    } else if consume_words(parser, "reset") {
        options.settings = vec![(parse_setting_name(parser)?, None)];
    } else {
        return parse_role(name, parser, None, AccessStatement::AlterRole);
    }
    Ok(Statement::Access(AccessStatement::AlterRole(name, options)))
}

fn parse_role(
    name: String,
    parser: &mut Parser,
    can_log_in: Option<bool>,
    build_statement: fn(String, RoleOptions) -> AccessStatement,
) -> ParserResult<Statement> {
    const DEFAULT_OPTIONS: [&str; 5] =
        ["inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls"];
    let mut options = RoleOptions { can_log_in, ..Default::default() };
    consume_words(parser, "with");
    while !is_at_end(parser) {
        if let Some(is_set) = parse_flag(parser, "login") {
            options.can_log_in = Some(is_set);
        } else if let Some(is_set) = parse_flag(parser, "superuser") {
            options.is_superuser = Some(is_set);
        } else if consume_words(parser, "password null") {
            options.password = Some(String::new());
        } else if consume_any_words(parser, &["password", "encrypted password"]) {
            options.password = Some(parser.parse_literal_string()?);
        } else if consume_words(parser, "connection limit") {
            let sign = if parser.consume_token(&Token::Minus) { -1 } else { 1 };
            let limit = i64::try_from(parser.parse_literal_uint()?).unwrap_or(i64::MAX);
            options.connection_limit = Some(sign * limit);
        } else if !consume_any_words(parser, &DEFAULT_OPTIONS) {
            return Ok(refuse_statement(
                parser,
                "a role option other than LOGIN, SUPERUSER, PASSWORD or CONNECTION LIMIT",
            ));
        }
    }
    Ok(Statement::Access(build_statement(name, options)))
}

/// Parses `word` or `NOword`.
fn parse_flag(parser: &mut Parser, word: &str) -> Option<bool> {
    let is_set = consume_words(parser, word);
    (is_set || consume_words(parser, &format!("no{word}"))).then_some(is_set)
}

fn parse_privilege_change(parser: &mut Parser, is_grant: bool) -> ParserResult<Statement> {
    let Some(target) = parse_privilege_target(parser, is_grant)? else {
        return Ok(refuse_statement(parser, "this privilege or role membership"));
    };
    expect_words(parser, if is_grant { "to" } else { "from" })?;
    let role_names = parser.parse_comma_separated(parse_name)?;
    if consume_any_words(parser, &["with grant option", "granted by"]) {
        return Ok(refuse_statement(parser, "WITH GRANT OPTION or GRANTED BY"));
    }
    // No privilege depends on another.
    consume_any_words(parser, &["cascade", "restrict"]);
    let change = PrivilegeChange { is_grant, target, role_names };
    Ok(Statement::Access(AccessStatement::ChangePrivileges(change)))
}

/// Parses `privileges ON objects`. Returns `None` if rumordb lacks one of them.
fn parse_privilege_target(
    parser: &mut Parser,
    is_grant: bool,
) -> ParserResult<Option<PrivilegeTarget>> {
    let is_all = consume_any_words(parser, &["all privileges", "all"]);
    let mut keywords = (!is_all).then(|| parser.parse_comma_separated(parse_name)).transpose()?;
    if !consume_words(parser, "on")
        || consume_any_words(parser, &["sequence", "function", "all sequences", "all functions"])
    {
        return Ok(None);
    }
    let table_privileges =
        select_privileges(&keywords, &Privilege::ALL.map(|known| (known.0, known.1)));
    Ok(if consume_words(parser, "schema") {
        let known = [(SchemaPrivilege::Usage, "usage"), (SchemaPrivilege::Create, "create")];
        let names = parser.parse_comma_separated(parse_name)?;
        select_privileges(&keywords, &known)
            .map(|privileges| PrivilegeTarget::Schemas(privileges, names))
    } else if consume_words(parser, "database") {
        // Every role with `LOGIN` can connect.
        keywords.iter_mut().for_each(|words| words.retain(|word| !is_grant || word != "connect"));
        let known = [
            (DatabasePrivilege::Create, "create"),
            (DatabasePrivilege::Temporary, "temporary"),
            (DatabasePrivilege::Temporary, "temp"),
        ];
        let name = parse_name(parser)?;
        select_privileges(&keywords, &known)
            .map(|privileges| PrivilegeTarget::Database(privileges, name))
    } else if consume_words(parser, "all tables in schema") {
        let names = parser.parse_comma_separated(parse_name)?;
        table_privileges.map(|privileges| PrivilegeTarget::AllTables(privileges, names))
    } else {
        consume_words(parser, "table");
        let names = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
        table_privileges.map(|privileges| PrivilegeTarget::Tables(privileges, names))
    })
}

/// Returns the `known` privilege of each of `keywords`, or all if there are no keywords.
fn select_privileges<T: Copy>(
    keywords: &Option<Vec<String>>,
    known: &[(T, &str)],
) -> Option<Vec<T>> {
    let find_privilege =
        |word: &String| Some(known.iter().find(|known| known.1.eq_ignore_ascii_case(word))?.0);
    match keywords {
        Some(keywords) => keywords.iter().map(find_privilege).collect(),
        None => Some(known.iter().map(|known| known.0).collect()),
    }
}
