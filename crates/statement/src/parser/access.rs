//! The grammar of `CREATE`, `ALTER` and `DROP ROLE`, `GRANT`, `REVOKE` and `ALTER DEFAULT PRIVILEGES`.

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use rumordb_catalog::{DatabasePrivilege, DefaultPrivilege, Privilege, SchemaPrivilege};

use super::control::{SettingAssignment, parse_assignments, parse_setting_name};
use super::cursor::refuse_statement;
use super::{
    ParserResult, Statement, consume_any_words, consume_words, expect_words, is_at_end, parse_name,
};

const SCHEMA_PRIVILEGES: [(SchemaPrivilege, &str); 2] =
    [(SchemaPrivilege::Usage, "usage"), (SchemaPrivilege::Create, "create")];

/// A statement about roles. It has no text form, because it can hold a password.
pub enum AccessStatement {
    CreateRole(String, RoleOptions),
    AlterRole(String, RoleOptions),
    DropRoles {
        names: Vec<String>,
        if_exists: bool,
    },
    ChangePrivileges(PrivilegeChange),
    /// `GRANT groups TO members`, or its `REVOKE`.
    ChangeMemberships {
        is_grant: bool,
        group_names: Vec<String>,
        member_names: Vec<String>,
    },
}

/// The options that a statement names.
#[derive(Default)]
pub struct RoleOptions {
    pub can_log_in: Option<bool>,
    pub is_superuser: Option<bool>,
    pub inherits: Option<bool>,
    /// Empty for `PASSWORD NULL`.
    pub password: Option<String>,
    /// -1 removes the limit.
    pub connection_limit: Option<i64>,
    pub settings: Vec<SettingAssignment>,
    pub resets_all_settings: bool,
    /// `IN ROLE`.
    pub group_names: Vec<String>,
    /// `ROLE`.
    pub member_names: Vec<String>,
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
    /// The objects that the named roles will create in the named schemas. Without names, those are the
    /// current role and any schema.
    Defaults {
        privileges: Vec<DefaultPrivilege>,
        creator_names: Vec<String>,
        schema_names: Vec<String>,
    },
}

impl AccessStatement {
    /// Returns the command tag.
    pub fn get_command(&self) -> &'static str {
        match self {
            Self::CreateRole(..) => "CREATE ROLE",
            Self::AlterRole(..) => "ALTER ROLE",
            Self::DropRoles { .. } => "DROP ROLE",
            Self::ChangeMemberships { is_grant: true, .. } => "GRANT ROLE",
            Self::ChangeMemberships { .. } => "REVOKE ROLE",
            Self::ChangePrivileges(PrivilegeChange {
                target: PrivilegeTarget::Defaults { .. },
                ..
            }) => "ALTER DEFAULT PRIVILEGES",
            Self::ChangePrivileges(change) if change.is_grant => "GRANT",
            Self::ChangePrivileges(_) => "REVOKE",
        }
    }
}

/// Parses a statement about roles. Consumes nothing if the statement is another.
pub(super) fn parse_access_statement(parser: &mut Parser) -> ParserResult<Option<Statement>> {
    Ok(Some(if consume_words(parser, "create role") {
        parse_role(parse_name(parser)?, parser, None, true)?
    } else if consume_words(parser, "create user") {
        parse_role(parse_name(parser)?, parser, Some(true), true)?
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
    } else if consume_words(parser, "alter default privileges") {
        parse_default_privileges(parser)?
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
        return parse_role(name, parser, None, false);
    }
    Ok(Statement::Access(AccessStatement::AlterRole(name, options)))
}

fn parse_role(
    name: String,
    parser: &mut Parser,
    can_log_in: Option<bool>,
    is_new: bool,
) -> ParserResult<Statement> {
    const DEFAULT_OPTIONS: [&str; 4] =
        ["nocreatedb", "nocreaterole", "noreplication", "nobypassrls"];
    let mut options = RoleOptions { can_log_in, ..Default::default() };
    consume_words(parser, "with");
    while !is_at_end(parser) {
        if let Some(is_set) = parse_flag(parser, "login") {
            options.can_log_in = Some(is_set);
        } else if let Some(is_set) = parse_flag(parser, "superuser") {
            options.is_superuser = Some(is_set);
        } else if let Some(is_set) = parse_flag(parser, "inherit") {
            options.inherits = Some(is_set);
        } else if is_new && consume_any_words(parser, &["in role", "in group"]) {
            options.group_names = parser.parse_comma_separated(parse_name)?;
        } else if is_new && consume_any_words(parser, &["role", "user"]) {
            options.member_names = parser.parse_comma_separated(parse_name)?;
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
                "a role option other than LOGIN, SUPERUSER, INHERIT, PASSWORD, CONNECTION LIMIT, IN ROLE or ROLE",
            ));
        }
    }
    let build_statement =
        if is_new { AccessStatement::CreateRole } else { AccessStatement::AlterRole };
    Ok(Statement::Access(build_statement(name, options)))
}

/// Parses `word` or `NOword`.
fn parse_flag(parser: &mut Parser, word: &str) -> Option<bool> {
    let is_set = consume_words(parser, word);
    (is_set || consume_words(parser, &format!("no{word}"))).then_some(is_set)
}

fn parse_privilege_change(parser: &mut Parser, is_grant: bool) -> ParserResult<Statement> {
    let keywords = parse_keywords(parser)?;
    if let Some(group_names) = &keywords
        && consume_words(parser, get_preposition(is_grant))
    {
        return parse_grantees(parser, |member_names| AccessStatement::ChangeMemberships {
            is_grant,
            group_names: group_names.clone(),
            member_names,
        });
    }
    let target = parse_privilege_target(parser, keywords, is_grant)?;
    finish_privilege_change(parser, target, is_grant)
}

/// Parses what follows `ALTER DEFAULT PRIVILEGES`.
fn parse_default_privileges(parser: &mut Parser) -> ParserResult<Statement> {
    let (mut creator_names, mut schema_names) = (Vec::new(), Vec::new());
    loop {
        if creator_names.is_empty() && consume_any_words(parser, &["for role", "for user"]) {
            creator_names = parser.parse_comma_separated(parse_name)?;
        } else if schema_names.is_empty() && consume_words(parser, "in schema") {
            schema_names = parser.parse_comma_separated(parse_name)?;
        } else {
            break;
        }
    }
    let is_grant = consume_words(parser, "grant");
    if !is_grant {
        expect_words(parser, "revoke")?;
    }
    let keywords = parse_keywords(parser)?;
    let privileges = if consume_words(parser, "on tables") {
        select_privileges(
            &keywords,
            &Privilege::ALL.map(|known| (DefaultPrivilege::Table(known.0), known.1)),
        )
    } else if consume_words(parser, "on schemas") {
        select_privileges(
            &keywords,
            &SCHEMA_PRIVILEGES.map(|known| (DefaultPrivilege::Schema(known.0), known.1)),
        )
    } else {
        None
    };
    let target = privileges.map(|privileges| PrivilegeTarget::Defaults {
        privileges,
        creator_names,
        schema_names,
    });
    finish_privilege_change(parser, target, is_grant)
}

/// Parses what follows `target`, which is `None` if rumordb lacks it.
fn finish_privilege_change(
    parser: &mut Parser,
    target: Option<PrivilegeTarget>,
    is_grant: bool,
) -> ParserResult<Statement> {
    let Some(target) = target else {
        return Ok(refuse_statement(parser, "this privilege, grant option or kind of object"));
    };
    expect_words(parser, get_preposition(is_grant))?;
    parse_grantees(parser, |role_names| {
        AccessStatement::ChangePrivileges(PrivilegeChange { is_grant, target, role_names })
    })
}

fn get_preposition(is_grant: bool) -> &'static str {
    if is_grant { "to" } else { "from" }
}

/// Parses the roles and the options at the end of a `GRANT` or a `REVOKE`.
fn parse_grantees(
    parser: &mut Parser,
    build_statement: impl FnOnce(Vec<String>) -> AccessStatement,
) -> ParserResult<Statement> {
    let role_names = parser.parse_comma_separated(parse_name)?;
    if consume_any_words(parser, &["with grant option", "with admin option", "granted by"]) {
        return Ok(refuse_statement(parser, "WITH GRANT OPTION, WITH ADMIN OPTION or GRANTED BY"));
    }
    // No privilege depends on another.
    consume_any_words(parser, &["cascade", "restrict"]);
    Ok(Statement::Access(build_statement(role_names)))
}

/// Parses the names of privileges or roles. Returns `None` for `ALL`.
fn parse_keywords(parser: &mut Parser) -> ParserResult<Option<Vec<String>>> {
    let is_all = consume_any_words(parser, &["all privileges", "all"]);
    (!is_all).then(|| parser.parse_comma_separated(parse_name)).transpose()
}

/// Parses `ON objects` after the privileges `keywords`. Returns `None` if rumordb lacks one of them.
fn parse_privilege_target(
    parser: &mut Parser,
    mut keywords: Option<Vec<String>>,
    is_grant: bool,
) -> ParserResult<Option<PrivilegeTarget>> {
    if !consume_words(parser, "on")
        || consume_any_words(parser, &["sequence", "function", "all sequences", "all functions"])
    {
        return Ok(None);
    }
    let table_privileges =
        select_privileges(&keywords, &Privilege::ALL.map(|known| (known.0, known.1)));
    Ok(if consume_words(parser, "schema") {
        let names = parser.parse_comma_separated(parse_name)?;
        select_privileges(&keywords, &SCHEMA_PRIVILEGES)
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
