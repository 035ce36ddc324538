//! The grammar of `CALL rumordb.procedure(...)`. All arguments are literals.

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use rumordb_replication::{LayoutRequest, MemberAddress};
use rumordb_types::{NodeDescriptor, NodeId, PartitionId};

use super::{
    ControlStatement, ParserResult, Statement, consume_words, parse_name, parse_option_value,
};

/// A call of `rumordb backup`. Its result is one file, as consecutive rows of one `BYTEA` column.
#[derive(Clone, Debug)]
pub enum BackupCall {
    /// `start_backup()` returns a cut and the replicas of each partition, as JSON.
    Start,
    /// Reads this node's replica of `partition` at exactly the cut of the session token `token`.
    Export { token: String, partition: PartitionId, subject: ExportSubject },
}

/// What a call exports.
#[derive(Clone, Debug)]
pub enum ExportSubject {
    /// `export_catalog(token, partition)`, as JSON.
    Catalog,
    /// `export_conflicts(token, partition)`, as Parquet.
    Conflicts,
    /// `export_table(token, partition, name)`, as Parquet.
    Table(String),
    /// `export_table_files(token, partition, name)`, as Parquet files with an empty row between them.
    TableFiles(String),
}

/// Parses a call of a built-in procedure. Consumes nothing if the statement is not one.
pub(super) fn parse_call(parser: &mut Parser) -> ParserResult<Option<Statement>> {
    if !consume_words(parser, "call rumordb") {
        return Ok(None);
    }
    parser.expect_token(&Token::Period)?;
    let (name_token, name) = (parser.peek_token(), parse_name(parser)?);
    if let Some(statement) = super::publication::parse_store_call(parser, &name)? {
        return Ok(Some(statement));
    }
    let arguments = parser.parse_parenthesized(|parser| {
        parser.parse_comma_separated0(parse_option_value, Token::RParen)
    })?;
    match match_procedure(&name, &arguments) {
        None => parser.expected("a procedure that takes these arguments", name_token),
        statement => Ok(statement),
    }
}

/// Parses the arguments of `add_node` that describe one node.
fn parse_new_node(arguments: &[String]) -> Option<(NodeDescriptor, MemberAddress)> {
    let [id, name, region, host, peer_port, sql_port] = arguments.to_vec().try_into().ok()?;
    let (peer_port, sql_port) = (peer_port.parse().ok()?, sql_port.parse().ok()?);
    let id = NodeId(id.parse().ok()?);
    Some((NodeDescriptor { id, name, region }, MemberAddress { host, peer_port, sql_port }))
}

fn match_procedure(name: &str, arguments: &[String]) -> Option<Statement> {
    let build_export = |subject| {
        let (token, partition) = (arguments[0].clone(), PartitionId(arguments[1].parse().ok()?));
        Some(ControlStatement::Backup(BackupCall::Export { token, partition, subject }))
    };
    Some(Statement::Control(match (name, arguments) {
        ("wait_until_visible", []) => ControlStatement::WaitUntilVisible,
        ("bootstrap", []) => ControlStatement::Bootstrap,
        ("start_backup", []) => ControlStatement::Backup(BackupCall::Start),
        ("export_catalog", [_, _]) => build_export(ExportSubject::Catalog)?,
        ("export_conflicts", [_, _]) => build_export(ExportSubject::Conflicts)?,
        ("export_table", [_, _, name]) => build_export(ExportSubject::Table(name.clone()))?,
        ("export_table_files", [_, _, name]) => {
            build_export(ExportSubject::TableFiles(name.clone()))?
        }
        ("add_node", [_, ..]) => ControlStatement::ChangeLayout(LayoutRequest::AddNodes(
            arguments.chunks(6).map(parse_new_node).collect::<Option<_>>()?,
        )),
        ("remove_node", [_, ..]) => {
            ControlStatement::ChangeLayout(LayoutRequest::DrainNodes(arguments.to_vec()))
        }
        ("remove_dead_node", [_, ..]) => {
            ControlStatement::ChangeLayout(LayoutRequest::RemoveDeadNodes(arguments.to_vec()))
        }
        ("suspend_node", [_, ..]) => {
            ControlStatement::ChangeLayout(LayoutRequest::SuspendNodes(arguments.to_vec()))
        }
        ("discard_void_commits", [_, ..]) => {
            ControlStatement::DiscardVoidCommits(arguments.to_vec())
        }
        ("restore_catalog", [json]) => return Some(Statement::RestoreCatalog(json.clone())),
        _ => return None,
    }))
}
