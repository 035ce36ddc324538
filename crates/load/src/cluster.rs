//! Connections to the nodes of a cluster, and what the loader reads from its system tables.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::Duration;

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use futures::StreamExt;
use itertools::Itertools;
use rumordb_catalog::{PUBLIC_SCHEMA, RelationName};
use rumordb_types::{BACKUP_APPLICATION_NAME, ColumnType, SqlError, SqlResult, SqlState};
use tokio_postgres::config::{ChannelBinding, Host, SslMode};
use tokio_postgres::{AsyncMessage, Client, Config, SimpleQueryMessage};

use crate::table::{Table, TableColumn};
use crate::tls::create_tls_connector;

/// PostgreSQL's `connection_failure`.
pub const CONNECTION_FAILURE: SqlState = SqlState(*b"08006");
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The time after which a node that takes no data or does not answer counts as failed.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
/// A node holds several chunks, and copies of them for its mirror and the replicas.
const MIN_MEMORY_PER_CHUNK_WEIGHT: u64 = 10;
/// The time after which a wait for visibility prints a warning and starts again.
const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(20);
/// The wait for commits from before the load, which exceeds that for a lagging replica.
const INITIAL_TOKEN_TIMEOUT: Duration = Duration::from_secs(3);
/// A node ends a transaction whose `COMMIT` is this late, before the loader sends its rows again.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(100);

/// Commits, and returns the token of that commit. A pool runs one query string on one server connection.
pub const COMMIT_AND_SHOW_TOKEN: &str = "COMMIT; SHOW rumordb.session_token";

pub struct Cluster {
    /// The user's connection string, which may be the only one that reaches the cluster.
    entry_config: Config,
    /// The nodes that are up, starting with the one that the user named.
    node_configs: Vec<Config>,
    /// The memory for queries and transactions at the node that the user named.
    pub reservable_byte_count: u64,
}

impl Cluster {
    /// Reads the nodes through `dsn`, and returns that connection too.
    pub async fn connect(dsn: &str) -> SqlResult<(Self, Client)> {
        let entry_config: Config = dsn.parse().map_err(|error| {
            SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("--dsn: {}", describe_error(&error)),
            )
        })?;
        let client = connect_node(&entry_config).await?;
        let nodes =
            query_rows(&client, "SELECT host, port FROM system.nodes WHERE state = 'up'").await?;
        let mut node_configs: Vec<Config> = (nodes.iter())
            .filter_map(|[host, port]| Some(derive_config(&entry_config, host, port.parse().ok()?)))
            .collect();
        let entry_index =
            node_configs.iter().position(|node| node.get_hosts() == entry_config.get_hosts());
        node_configs.rotate_left(entry_index.unwrap_or(0));
        let reservable_byte_count = (query_value(&client, "SHOW rumordb.reservable_bytes")
            .await?
            .parse())
        .map_err(|error| SqlError::internal(format!("rumordb.reservable_bytes: {error}")))?;
        Ok((Self { entry_config, node_configs, reservable_byte_count }, client))
    }

    /// Returns the weight of the largest chunk that leaves a node enough memory.
    pub fn compute_max_chunk_weight(&self) -> u64 {
        self.reservable_byte_count / MIN_MEMORY_PER_CHUNK_WEIGHT
    }

    /// Returns the number of nodes that were up at the start.
    pub fn get_node_count(&self) -> usize {
        self.node_configs.len()
    }

    /// Connects to the node at `host` and `port` for a backup, with the user's credentials.
    pub async fn connect_address(&self, host: &str, port: u16) -> SqlResult<Client> {
        connect_node(
            derive_config(&self.entry_config, host, port).application_name(BACKUP_APPLICATION_NAME),
        )
        .await
    }

    /// Connects to the node with `index`, modulo their number. If that fails, it tries the user's
    /// connection string and then the next node.
    pub async fn connect_client(&self, index: usize) -> SqlResult<Client> {
        let get_node = |index: usize| self.node_configs.get(index % self.node_configs.len().max(1));
        let mut result = Err(SqlError::internal("no connection was attempted"));
        for config in
            [get_node(index), Some(&self.entry_config), get_node(index + 1)].into_iter().flatten()
        {
            result = connect_node(config).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Returns the value of the read-only `query` in a transaction with `tokens`. It runs at the node
    /// that the user named, or after a failure at the next one.
    pub async fn query_with_failover(&self, tokens: &[String], query: &str) -> SqlResult<String> {
        let mut index = 0;
        loop {
            let result = async {
                let client = self.connect_client(index).await?;
                begin_transaction(&client, tokens).await?;
                query_value(&client, &format!("{query}; COMMIT")).await
            };
            match result.await {
                Err(error) if is_node_failure(&error) && index < self.get_node_count() => {
                    index += 1
                }
                result => return result,
            }
        }
    }

    /// Waits until the commits of `tokens` are visible at the node that the user named and at each
    /// that it reaches, and returns one token for them. They follow those of `initial_token`. Commits behind
    /// a partition need its heal: without `waits_for_heal`, the wait fails after 40 s if an outage hides them.
    pub async fn wait_until_visible(
        &self,
        tokens: &[String],
        initial_token: &str,
        waits_for_heal: bool,
    ) -> SqlResult<String> {
        let mut may_fail = false;
        loop {
            if let Some(token) = self.try_wait_until_visible(tokens, VISIBILITY_TIMEOUT).await? {
                return Ok(token);
            }
            if may_fail && self.has_blocking_outage(initial_token).await? {
                let message = "some rows are not visible yet, because nodes are unreachable";
                return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message).with_hint(
                    "All rows are committed, and appear when those nodes return. Do not load them again.",
                ));
            }
            print_warning(
                "the rows are committed, but not yet visible at every node; still waiting",
            );
            may_fail = !waits_for_heal;
        }
    }

    /// Returns one token for `tokens` once their commits are visible, or None after `timeout`.
    async fn try_wait_until_visible(
        &self,
        tokens: &[String],
        timeout: Duration,
    ) -> SqlResult<Option<String>> {
        let query = format!(
            "SET LOCAL statement_timeout = {}; CALL rumordb.wait_until_visible(); SHOW rumordb.session_token",
            timeout.as_millis()
        );
        match self.query_with_failover(tokens, &query).await {
            Err(error) if error.state == SqlState::QUERY_CANCELED => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns whether fewer nodes are up than at the start, or any is down and the commits of
    /// `initial_token` are not visible. An outage from before the start can hide only those.
    async fn has_blocking_outage(&self, initial_token: &str) -> SqlResult<bool> {
        let check_count = async |condition: &str, state: &str| {
            let query =
                format!("SELECT count(*) {condition} FROM system.nodes WHERE state = '{state}'");
            self.query_with_failover(&[String::new()], &query).await.map(|value| value == "t")
        };
        let tokens = [initial_token.to_owned()];
        Ok(check_count(&format!("< {}", self.get_node_count()), "up").await?
            || (check_count("> 0", "down").await?
                && self.try_wait_until_visible(&tokens, INITIAL_TOKEN_TIMEOUT).await?.is_none()))
    }
}

/// Starts a transaction with the join of the session tokens `tokens`. A token makes the transaction a
/// client of its own, whose commit waits for no other's.
///
/// All settings end with the transaction, because a pool may then give the connection to another client.
pub async fn begin_transaction(client: &Client, tokens: &[String]) -> SqlResult<()> {
    let timeout = COMMIT_TIMEOUT.as_millis();
    let mut statements =
        format!("BEGIN; SET LOCAL idle_in_transaction_session_timeout = {timeout}");
    for token in tokens.iter().unique() {
        statements += &format!("; SET LOCAL rumordb.session_token = {}", quote_literal(token));
    }
    await_response(client.batch_execute(&statements)).await
}

/// Returns whether `error` concerns only its node, so that another can take the request.
pub fn is_node_failure(error: &SqlError) -> bool {
    [
        CONNECTION_FAILURE,
        SqlState::ADMIN_SHUTDOWN,
        SqlState::CANNOT_CONNECT_NOW,
        SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
        SqlState::STATEMENT_COMPLETION_UNKNOWN,
        // PgBouncer reports the loss of its server connection with this state.
        SqlState::PROTOCOL_VIOLATION,
    ]
    .contains(&error.state)
}

/// Prints `message` to standard error, once for all connections.
pub fn print_warning(message: &str) {
    static PRINTED_MESSAGES: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    if PRINTED_MESSAGES.lock().expect("no holder panics").insert(message.to_owned()) {
        eprintln!("warning: {message}");
    }
}

/// Connects to one node. Unless its address is a loopback address, the node must use TLS, and prove
/// through channel binding that it knows the password. Its notices are printed as warnings.
pub async fn connect_node(config: &Config) -> SqlResult<Client> {
    let mut config = config.clone();
    // Loopback traffic needs no encryption, which costs processor time at both ends.
    if config.get_ssl_mode() == SslMode::Prefer
        && config.get_channel_binding() != ChannelBinding::Require
        && config.get_hostaddrs().is_empty()
        && config.get_hosts().iter().all(is_loopback)
    {
        config.ssl_mode(SslMode::Disable);
    }
    if config.get_ssl_mode() != SslMode::Disable
        && config.get_channel_binding() == ChannelBinding::Prefer
    {
        config.channel_binding(ChannelBinding::Require);
    }
    let timeout = config.get_connect_timeout().copied().unwrap_or(CONNECT_TIMEOUT);
    config.connect_timeout(timeout);
    config.keepalives_idle(config.get_keepalives_idle().min(RESPONSE_TIMEOUT));
    let total_timeout = timeout * config.get_hosts().len().max(1) as u32;
    let (client, mut connection) =
        tokio::time::timeout(total_timeout, config.connect(create_tls_connector()))
            .await
            .map_err(|_| {
                SqlError::new(CONNECTION_FAILURE, format!("no connection within {total_timeout:?}"))
            })?
            .map_err(convert_error)?;
    let mut messages = futures::stream::poll_fn(move |context| connection.poll_message(context));
    tokio::spawn(async move {
        while let Some(Ok(message)) = messages.next().await {
            if let AsyncMessage::Notice(notice) = message {
                print_warning(notice.message());
            }
        }
    });
    Ok(client)
}

fn is_loopback(host: &Host) -> bool {
    matches!(host, Host::Tcp(name) if name.parse().is_ok_and(|address: IpAddr| address.is_loopback()))
}

/// Returns the credentials and settings of `template` for another node.
fn derive_config(template: &Config, host: &str, port: u16) -> Config {
    let mut config = Config::new();
    config
        .host(host)
        .port(port)
        .ssl_mode(template.get_ssl_mode())
        .channel_binding(template.get_channel_binding());
    template.get_user().map(|user| config.user(user));
    template.get_password().map(|password| config.password(password));
    template.get_dbname().map(|name| config.dbname(name));
    template.get_options().map(|options| config.options(options));
    template.get_connect_timeout().map(|&timeout| config.connect_timeout(timeout));
    config
}

/// Finds the table called `name` as written, or else as SQL reads that name. A name without a
/// schema means the table that the connection's `search_path` finds.
pub async fn fetch_table(client: &Client, name: &str) -> SqlResult<Table> {
    let query = "SELECT table_name, column_name, data_type, is_nullable, has_default, is_primary_key, \
                 schema_name FROM system.columns ORDER BY ordinal";
    let rows: Vec<[String; 7]> = query_rows(client, query).await?;
    let sql_name = parse_full_name(name).unwrap_or_default();
    let mut full_names = Vec::new();
    for parts in [Some(vec![name.to_owned()]), parse_name_parts(name)].into_iter().flatten().dedup()
    {
        let [relation_name] = &parts[..] else { continue };
        // `pg_table_is_visible` searches `pg_class` for each row, so OFFSET makes the name's filter run first.
        let query = format!(
            "SELECT nspname, relname FROM (SELECT oid, relname, relnamespace FROM pg_catalog.pg_class \
             WHERE relname = {} OFFSET 0) class JOIN pg_catalog.pg_namespace \
             ON pg_namespace.oid = relnamespace WHERE pg_table_is_visible(class.oid)",
            quote_literal(relation_name)
        );
        let tables = query_rows::<2>(client, &query).await?.into_iter();
        full_names.extend(tables.map(|[schema, name]| RelationName { schema, name }.to_string()));
    }
    let has_schema =
        name.contains('.') && parse_name_parts(name).is_none_or(|parts| parts.len() > 1);
    if has_schema {
        full_names.extend([name.to_owned(), sql_name]);
    }
    let Some([table_name, .., schema_name]) =
        full_names.iter().find_map(|name| rows.iter().find(|row| row[0] == *name))
    else {
        return Err(SqlError::new(
            SqlState::UNDEFINED_TABLE,
            format!("relation \"{name}\" does not exist"),
        )
        .with_hint("Create it with CREATE TABLE before loading."));
    };
    let parse_column =
        |[_, name, data_type, is_nullable, has_default, is_primary_key, _]: &[String; 7]| {
            Ok(TableColumn {
                name: name.clone(),
                column_type: parse_column_type(data_type)?,
                is_nullable: is_nullable == "t",
                has_default: has_default == "t",
                is_primary_key: is_primary_key == "t",
            })
        };
    let columns = rows.iter().filter(|row| row[0] == *table_name).map(parse_column);
    Ok(Table {
        name: table_name.clone(),
        schema_name: schema_name.clone(),
        columns: columns.collect::<SqlResult<_>>()?,
        is_restored: false,
    })
}

/// Returns the full name of the table that SQL calls `[schema.]table`.
pub fn parse_full_name(text: &str) -> Option<String> {
    let mut parts = parse_name_parts(text)?;
    let (name, schema) = (parts.pop()?, parts.pop().unwrap_or_else(|| PUBLIC_SCHEMA.into()));
    parts.is_empty().then(|| RelationName { schema, name }.to_string())
}

pub fn parse_name_parts(text: &str) -> Option<Vec<String>> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(text).ok()?;
    let parts = parser.parse_multipart_identifier().ok()?;
    Some(parts.iter().map(rumordb_sql::normalize_identifier).collect())
}

pub fn parse_column_type(name: &str) -> SqlResult<ColumnType> {
    let sql_type = Parser::new(&PostgreSqlDialect {})
        .try_with_sql(name)
        .and_then(|mut parser| parser.parse_data_type());
    rumordb_sql::convert_declared_type(
        &sql_type.map_err(|_| SqlError::unsupported(format_args!("type {name}")))?,
    )
}

/// Returns the rows of `query` as texts. NULL is an empty text.
pub async fn query_rows<const COLUMN_COUNT: usize>(
    client: &Client,
    query: &str,
) -> SqlResult<Vec<[String; COLUMN_COUNT]>> {
    Ok(parse_rows(&await_response(client.simple_query(query)).await?))
}

/// Returns the rows in `messages` as [`query_rows`] does.
pub fn parse_rows<const COLUMN_COUNT: usize>(
    messages: &[SimpleQueryMessage],
) -> Vec<[String; COLUMN_COUNT]> {
    let rows = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some(std::array::from_fn(|index| {
            row.try_get(index).ok().flatten().unwrap_or_default().to_owned()
        })),
        _ => None,
    });
    rows.collect()
}

/// Returns the text of the only value that the statements of `query` return.
pub async fn query_value(client: &Client, query: &str) -> SqlResult<String> {
    Ok(query_rows::<1>(client, query).await?.concat().concat())
}

/// Returns the result of `request`. No response in time is a connection failure.
pub async fn await_response<T>(
    request: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> SqlResult<T> {
    let Ok(result) = tokio::time::timeout(RESPONSE_TIMEOUT, request).await else {
        return Err(SqlError::new(
            CONNECTION_FAILURE,
            format!("a node did not respond within {RESPONSE_TIMEOUT:?}"),
        ));
    };
    result.map_err(convert_error)
}

/// Returns the server's error, or a connection failure.
pub fn convert_error(error: tokio_postgres::Error) -> SqlError {
    let Some(server_error) = error.as_db_error() else {
        return SqlError::new(CONNECTION_FAILURE, describe_error(&error));
    };
    SqlError {
        state: server_error
            .code()
            .code()
            .as_bytes()
            .try_into()
            .map_or(SqlState::INTERNAL_ERROR, SqlState),
        message: server_error.message().to_owned(),
        hint: server_error.hint().map(str::to_owned),
        retry_reason: None,
    }
}

fn describe_error(error: &tokio_postgres::Error) -> String {
    std::error::Error::source(error)
        .map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}"))
}

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns `text` as a SQL string literal.
pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn server_that_requests_a_cleartext_password_does_not_get_it() {
        const TLS_REFUSAL: &[u8] = b"N";
        const CLEARTEXT_REQUEST: &[u8] = b"R\0\0\0\x08\0\0\0\x03";
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = listener.local_addr().unwrap().port();
        let serve_client = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            for response in [TLS_REFUSAL, CLEARTEXT_REQUEST] {
                let length = socket.read_u32().await.unwrap();
                socket.read_exact(&mut vec![0; length as usize - 4]).await.unwrap();
                socket.write_all(response).await.unwrap();
            }
            socket.read(&mut [0; 64]).await.unwrap()
        };
        // With `hostaddr`, the connection counts as one that leaves the machine.
        let dsn = format!("host=node hostaddr=127.0.0.1 port={port} user=rumordb password=secret");
        let config = dsn.parse().unwrap();
        let (result, byte_count) = tokio::join!(connect_node(&config), serve_client);
        assert!(result.unwrap_err().message.contains("channel binding"));
        assert_eq!(byte_count, 0);
    }
}
