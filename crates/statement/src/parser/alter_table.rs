//! The grammar of `ALTER TABLE`, `ALTER [MATERIALIZED] VIEW` and `COMMENT`.

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use rumordb_catalog::RelationKind;

use super::cursor::refuse_statement;
use super::identity::{IDENTITY_WORDS, UNSUPPORTED_OPTIONS, parse_sequence_options};
use super::storage_parameters::{StorageParameters, parse_parameter_list};
use super::{
    ParserResult, Statement, consume_any_words, consume_words, expect_words, is_at_end, parse_name,
    parse_name_list, syntax,
};

/// A statement that changes one table or view.
pub struct AlterStatement {
    /// The command tag.
    pub command: &'static str,
    pub name: ast::ObjectName,
    pub if_exists: bool,
    /// The kind that the relation must have. `ALTER TABLE` accepts all.
    pub kind: Option<RelationKind>,
    pub actions: Vec<AlterAction>,
}

/// One of the comma-separated parts of the statement.
pub enum AlterAction {
    Rename(String),
    SetSchema(String),
    SetOwner(String),
    SetParameters(StorageParameters),
    /// The comment on a column, or else on the relation.
    SetComment(Option<String>, Option<String>),
    AddColumn {
        column: ast::ColumnDef,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        is_cascading: bool,
    },
    RenameColumn(String, String),
    SetDefault(String, Option<Box<ast::Expr>>),
    SetType(String, ast::DataType),
    /// `SET NOT NULL` or `DROP NOT NULL`, with whether the column then allows NULL.
    SetNullability(String, bool),
    AddIdentity(String),
    AddPrimaryKey(Vec<String>),
    AddForeignKey(Box<ast::ForeignKeyConstraint>),
    /// Valid in PostgreSQL, with the name of the feature.
    Unsupported(&'static str),
}

/// Consumes nothing if the statement is another.
pub(super) fn parse_alter_statement(parser: &mut Parser) -> ParserResult<Option<Statement>> {
    if consume_words(parser, "comment on") {
        return parse_comment(parser).map(Some);
    }
    let mut commands = [
        ("ALTER TABLE", None),
        ("ALTER VIEW", Some(RelationKind::View)),
        ("ALTER MATERIALIZED VIEW", Some(RelationKind::MaterializedView)),
    ]
    .into_iter();
    let Some((command, kind)) = commands.find(|(command, _)| consume_words(parser, command)) else {
        return Ok(None);
    };
    let if_exists = consume_words(parser, "if exists");
    consume_words(parser, "only");
    let name = parser.parse_object_name(false)?;
    let actions = parser.parse_comma_separated(parse_action)?;
    Ok(Some(Statement::Alter(AlterStatement { command, name, if_exists, kind, actions })))
}

fn parse_action(parser: &mut Parser) -> ParserResult<AlterAction> {
    const CONSTRAINT_ACTIONS: [&str; 8] = [
        "add constraint",
        "add check",
        "add unique",
        "add primary",
        "add foreign",
        "alter constraint",
        "drop constraint",
        "rename constraint",
    ];
    Ok(if let Some(names) = parser.maybe_parse(parse_primary_key)? {
        match parser.peek_token_ref().token {
            Token::Comma | Token::EOF => AlterAction::AddPrimaryKey(names),
            _ => refuse_action(parser, "ADD PRIMARY KEY with options"),
        }
    } else if let Some(key) = parser.maybe_parse(parse_foreign_key)? {
        // No row is checked in either case.
        consume_words(parser, "not valid");
        AlterAction::AddForeignKey(key.into())
    } else if consume_any_words(parser, &CONSTRAINT_ACTIONS) {
        refuse_action(
            parser,
            "ALTER TABLE of a constraint, other than ADD PRIMARY KEY or ADD FOREIGN KEY,",
        )
    } else if consume_words(parser, "rename to") {
        AlterAction::Rename(parse_name(parser)?)
    } else if consume_any_words(parser, &["rename column", "rename"]) {
        let name = parse_name(parser)?;
        expect_words(parser, "to")?;
        AlterAction::RenameColumn(name, parse_name(parser)?)
    } else if consume_words(parser, "set schema") {
        AlterAction::SetSchema(parse_name(parser)?)
    } else if consume_words(parser, "owner to") {
        AlterAction::SetOwner(parse_name(parser)?)
    } else if parser.peek_nth_token_ref(1).token == Token::LParen && consume_words(parser, "set") {
        AlterAction::SetParameters(parse_parameter_list(parser)?)
    } else if consume_words(parser, "reset") {
        AlterAction::SetParameters(
            parse_name_list(parser)?.into_iter().map(|name| (name, None)).collect(),
        )
    } else if consume_any_words(parser, &["add column", "add"]) {
        let if_not_exists = consume_words(parser, "if not exists");
        AlterAction::AddColumn { column: parser.parse_column_def()?, if_not_exists }
    } else if consume_any_words(parser, &["drop column", "drop"]) {
        let if_exists = consume_words(parser, "if exists");
        AlterAction::DropColumn {
            name: parse_name(parser)?,
            if_exists,
            is_cascading: parse_cascade(parser),
        }
    } else if consume_any_words(parser, &["alter column", "alter"]) {
        parse_column_action(parser)?
    } else if is_at_end(parser) {
        return parser.expected("an action", parser.peek_token());
    } else {
        refuse_action(parser, "this form of ALTER TABLE")
    })
}

/// Parses `ADD [CONSTRAINT name] PRIMARY KEY (columns)`. As in `CREATE TABLE`, the name is not stored.
fn parse_primary_key(parser: &mut Parser) -> ParserResult<Vec<String>> {
    expect_words(parser, "add")?;
    if consume_words(parser, "constraint") {
        parse_name(parser)?;
    }
    expect_words(parser, "primary key")?;
    parse_name_list(parser)
}

fn parse_foreign_key(parser: &mut Parser) -> ParserResult<ast::ForeignKeyConstraint> {
    expect_words(parser, "add")?;
    match parser.parse_optional_table_constraint()? {
        Some(ast::TableConstraint::ForeignKey(key)) => Ok(key),
        _ => parser.expected("a foreign key", parser.peek_token()),
    }
}

fn parse_column_action(parser: &mut Parser) -> ParserResult<AlterAction> {
    let name = parse_name(parser)?;
    Ok(if consume_words(parser, "set default") {
        AlterAction::SetDefault(name, Some(parser.parse_expr()?.into()))
    } else if consume_words(parser, "drop default") {
        AlterAction::SetDefault(name, None)
    } else if consume_words(parser, &format!("add {IDENTITY_WORDS}")) {
        match parse_sequence_options(parser)? {
            true => AlterAction::AddIdentity(name),
            false => AlterAction::Unsupported(UNSUPPORTED_OPTIONS),
        }
    } else if consume_words(parser, "add generated always") {
        refuse_action(parser, "GENERATED ALWAYS, unlike GENERATED BY DEFAULT,")
    } else if consume_words(parser, "set not null") {
        AlterAction::SetNullability(name, false)
    } else if consume_words(parser, "drop not null") {
        AlterAction::SetNullability(name, true)
    } else if consume_any_words(parser, &["set data type", "type"]) {
        let data_type = parser.parse_data_type()?;
        match consume_any_words(parser, &["using", "collate"]) {
            true => refuse_action(parser, "ALTER COLUMN TYPE with USING or COLLATE"),
            false => AlterAction::SetType(name, data_type),
        }
    } else {
        refuse_action(parser, "ALTER COLUMN of anything but the type, the default or NOT NULL")
    })
}

/// Parses an optional `CASCADE` or `RESTRICT`, and returns whether it is the former.
pub(super) fn parse_cascade(parser: &mut Parser) -> bool {
    !consume_words(parser, "restrict") && consume_words(parser, "cascade")
}

fn parse_comment(parser: &mut Parser) -> ParserResult<Statement> {
    let kind = [RelationKind::Table, RelationKind::View, RelationKind::MaterializedView]
        .into_iter()
        .find(|kind| consume_words(parser, &kind.to_string()));
    if kind.is_none() && !consume_words(parser, "column") {
        return Ok(refuse_statement(parser, "COMMENT on anything but a table, a view or a column"));
    }
    let mut name = parser.parse_object_name(false)?;
    let column = name.0.pop_if(|_| kind.is_none());
    let column = column.and_then(|part| part.as_ident().map(syntax::normalize_identifier));
    expect_words(parser, "is")?;
    let text = match parser.parse_value()?.value {
        ast::Value::Null => None,
        value => match value.into_string() {
            Some(text) => Some(text).filter(|text| !text.is_empty()),
            None => return parser.expected("a string or NULL", parser.get_current_token().clone()),
        },
    };
    let actions = vec![AlterAction::SetComment(column, text)];
    Ok(Statement::Alter(AlterStatement {
        command: "COMMENT",
        name,
        if_exists: false,
        kind,
        actions,
    }))
}

fn refuse_action(parser: &mut Parser, feature: &'static str) -> AlterAction {
    refuse_statement(parser, feature);
    AlterAction::Unsupported(feature)
}
