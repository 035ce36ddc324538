//! The grammar of the statements that control a session or its transaction.

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;

use super::{
    BackupCall, ParserResult, Statement, consume_any_words, consume_words, is_at_end, parse_name,
    parse_option_value,
};

/// A statement that starts or ends a transaction or a savepoint.
#[derive(Clone, Debug)]
pub enum TransactionStatement {
    /// `BEGIN`, with the settings that its transaction modes stand for.
    Begin(Vec<SettingAssignment>),
    /// `COMMIT` or `END`.
    Commit,
    /// `ROLLBACK` or `ABORT`.
    Rollback,
    /// `SAVEPOINT name`.
    Savepoint(String),
    /// `RELEASE SAVEPOINT name`.
    Release(String),
    /// `ROLLBACK TO SAVEPOINT name`.
    RollbackTo(String),
}

/// A statement that reads or changes the state of the session.
#[derive(Clone, Debug)]
pub enum ControlStatement {
    /// `SET` or `RESET`.
    Set {
        assignments: Vec<SettingAssignment>,
        is_local: bool,
        tag: &'static str,
    },
    ResetAll,
    Show(String),
    ShowAll,
    DiscardAll,
    DiscardTemporary,
    /// `PREPARE` or `EXECUTE`, which the connection runs.
    Prepared(super::PreparedCommand),
    /// `DEALLOCATE` of one prepared statement, or of all.
    Deallocate(Option<String>),
    /// `CLOSE` of one cursor or portal, or of all.
    Close(Option<String>),
    /// A statement with which pools reset state that no session has, such as `UNLISTEN *`, by its command tag.
    NoOperation(&'static str),
    /// `CALL rumordb.wait_until_visible()`.
    WaitUntilVisible,
    /// `CALL rumordb.bootstrap()`.
    Bootstrap,
    /// `VACUUM`, with the tables that `FULL` rewrites.
    Vacuum(Vec<super::syntax::TableName>),
    /// `CALL rumordb.discard_void_commits(node, ...)`.
    DiscardVoidCommits(Vec<String>),
    /// `PURGE` of tables in the recycle bin.
    Purge(Vec<super::syntax::TableName>),
    Backup(BackupCall),
    ChangeLayout(rumordb_replication::LayoutRequest),
}

/// The lowercase name of a setting and its value, which is `None` for the default.
pub type SettingAssignment = (String, Option<String>);

/// The names of settings that have a syntax of their own.
const SETTING_ALIASES: [(&str, &str); 5] = [
    ("schema", "search_path"),
    ("time zone", "timezone"),
    ("transaction isolation level", "transaction_isolation"),
    ("session authorization", "session_authorization"),
    ("names", "client_encoding"),
];

/// Parses a transaction or control statement. Consumes nothing if the statement is neither.
pub(super) fn parse_session_statement(parser: &mut Parser) -> ParserResult<Option<Statement>> {
    if let Some(statement) = parse_transaction_statement(parser)? {
        return Ok(Some(Statement::Transaction(statement)));
    }
    Ok(parse_control_statement(parser)?.map(Statement::Control))
}

fn parse_transaction_statement(parser: &mut Parser) -> ParserResult<Option<TransactionStatement>> {
    let consume_verb = |parser: &mut Parser, verbs: &[&str]| {
        let is_match = consume_any_words(parser, verbs);
        if is_match {
            consume_any_words(parser, &["work", "transaction"]);
        }
        is_match
    };
    let parse_savepoint_name = |parser: &mut Parser| {
        consume_words(parser, "savepoint");
        parse_name(parser)
    };
    Ok(Some(if consume_verb(parser, &["begin", "start transaction"]) {
        TransactionStatement::Begin(parse_transaction_modes(parser, "")?)
    } else if consume_verb(parser, &["commit", "end"]) {
        TransactionStatement::Commit
    } else if consume_verb(parser, &["rollback", "abort"]) {
        if consume_words(parser, "to") {
            TransactionStatement::RollbackTo(parse_savepoint_name(parser)?)
        } else {
            TransactionStatement::Rollback
        }
    } else if consume_words(parser, "savepoint") {
        TransactionStatement::Savepoint(parse_name(parser)?)
    } else if consume_words(parser, "release") {
        TransactionStatement::Release(parse_savepoint_name(parser)?)
    } else {
        return Ok(None);
    }))
}

fn parse_control_statement(parser: &mut Parser) -> ParserResult<Option<ControlStatement>> {
    let parse_name_or_all = |parser: &mut Parser| {
        (!consume_words(parser, "all")).then(|| parse_name(parser)).transpose()
    };
    Ok(Some(if consume_words(parser, "set") {
        parse_set(parser)?
    } else if consume_words(parser, "reset all") {
        ControlStatement::ResetAll
    } else if consume_words(parser, "reset") {
        let assignments = vec![(parse_setting_name(parser)?, None)];
        ControlStatement::Set { assignments, is_local: false, tag: "RESET" }
    } else if consume_words(parser, "show all") {
        ControlStatement::ShowAll
    } else if consume_words(parser, "show") {
        ControlStatement::Show(parse_setting_name(parser)?)
    } else if consume_words(parser, "discard all") {
        ControlStatement::DiscardAll
    } else if consume_any_words(parser, &["discard temp", "discard temporary"]) {
        ControlStatement::DiscardTemporary
    } else if consume_words(parser, "discard sequences") {
        ControlStatement::NoOperation("DISCARD SEQUENCES")
    } else if consume_words(parser, "discard plans") {
        ControlStatement::NoOperation("DISCARD PLANS")
    } else if consume_any_words(parser, &["deallocate prepare", "deallocate"]) {
        ControlStatement::Deallocate(parse_name_or_all(parser)?)
    } else if consume_words(parser, "close") {
        ControlStatement::Close(parse_name_or_all(parser)?)
    } else if consume_words(parser, "unlisten") {
        parser.expect_token(&Token::Mul)?;
        ControlStatement::NoOperation("UNLISTEN")
    } else {
        return Ok(None);
    }))
}

fn parse_set(parser: &mut Parser) -> ParserResult<ControlStatement> {
    let is_local = consume_words(parser, "local");
    Ok(ControlStatement::Set { assignments: parse_assignments(parser)?, is_local, tag: "SET" })
}

/// Parses what follows `SET` or `SET LOCAL`.
pub(super) fn parse_assignments(parser: &mut Parser) -> ParserResult<Vec<SettingAssignment>> {
    Ok(if consume_words(parser, "session characteristics as transaction") {
        parse_transaction_modes(parser, "default_")?
    } else if consume_words(parser, "transaction") {
        parse_transaction_modes(parser, "")?
    } else {
        let name = if consume_words(parser, "session authorization") {
            "session_authorization".to_owned()
        } else {
            consume_words(parser, "session");
            parse_setting_name(parser)?
        };
        if !parser.consume_token(&Token::Eq) {
            consume_words(parser, "to");
        }
        let is_default = consume_words(parser, "default")
            || (name == "timezone" && consume_words(parser, "local"));
        let is_interval = name == "timezone" && consume_words(parser, "interval");
        let values = (!is_default).then(|| parser.parse_comma_separated(parse_option_value));
        let format_value = |value: String| {
            if name == "search_path" { rumordb_sql::quote_identifier(&value) } else { value }
        };
        let mut value =
            values.transpose()?.map(|values| values.into_iter().map(format_value).join(", "));
        if is_interval {
            let is_hours =
                !consume_words(parser, "hour to minute") && consume_words(parser, "hour");
            value = value
                .map(|text| format!("interval '{text}{}'", if is_hours { " hour" } else { "" }));
        }
        vec![(name, value)]
    })
}

pub(super) fn parse_setting_name(parser: &mut Parser) -> ParserResult<String> {
    if let Some((_, name)) = SETTING_ALIASES.iter().find(|(words, _)| consume_words(parser, words))
    {
        return Ok((*name).to_owned());
    }
    let mut name = parse_name(parser)?;
    while parser.consume_token(&Token::Period) {
        name = format!("{name}.{}", parse_name(parser)?);
    }
    Ok(name.to_ascii_lowercase())
}

/// Parses transaction modes into assignments of the settings whose names start with `prefix`.
fn parse_transaction_modes(
    parser: &mut Parser,
    prefix: &str,
) -> ParserResult<Vec<SettingAssignment>> {
    const MODES: [(&str, &str, &str); 6] = [
        ("isolation level read uncommitted", "isolation", "read uncommitted"),
        ("isolation level read committed", "isolation", "read committed"),
        ("isolation level repeatable read", "isolation", "repeatable read"),
        ("isolation level serializable", "isolation", "serializable"),
        ("read only", "read_only", "on"),
        ("read write", "read_only", "off"),
    ];
    let mut assignments = Vec::new();
    while !is_at_end(parser) {
        if let Some((_, name, value)) = MODES.iter().find(|mode| consume_words(parser, mode.0)) {
            assignments.push((format!("{prefix}transaction_{name}"), Some((*value).to_owned())));
        } else if !parser.consume_token(&Token::Comma)
            // As in PostgreSQL, these affect only serializable transactions.
            && !consume_any_words(parser, &["deferrable", "not deferrable"])
        {
            return parser.expected("a transaction mode", parser.peek_token());
        }
    }
    Ok(assignments)
}
