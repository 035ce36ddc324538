//! A SQL connection that sends the requests of the workload.

use std::net::{Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::SinkExt;
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_load::tls::create_tls_connector;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio_postgres::config::Host;
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::{AsyncMessage, Client, Config, Error, SimpleQueryMessage};
use tokio_util::task::AbortOnDropHandle;

use super::Recorder;
use crate::feed::format_feed_write;
use crate::history::{BasketMethod, CommitId, Cut, Query, Row, Write};
use crate::nodes::Node;
use crate::schema::{self, Basket};

/// The delay after each query of a transaction, in which newer commits become visible.
const STATEMENT_DELAY: Duration = Duration::from_millis(100);

/// Dropping it closes the socket.
pub struct Connection {
    client: Client,
    notices: Arc<Mutex<Vec<String>>>,
    _driver: AbortOnDropHandle<()>,
}

/// What the server reports about a connection.
#[derive(Default)]
pub struct SessionState {
    pub last_commit: Option<CommitId>,
    pub last_cut: Option<Cut>,
    pub token: String,
}

impl Connection {
    /// Connects to `node`. On Linux a connection to a local node comes from `source_address`.
    pub async fn open(node: &Node, source_address: Ipv4Addr) -> Result<Self> {
        let config: Config = node.dsn.parse()?;
        let ([Host::Tcp(host)], &[port]) = (config.get_hosts(), config.get_ports()) else {
            bail!("the connection string of node {} needs one host and one port", node.name);
        };
        let address = lookup_host((host.as_str(), port)).await?.find(SocketAddr::is_ipv4);
        let address = address.with_context(|| format!("host {host} has no IPv4 address"))?;
        let socket = TcpSocket::new_v4()?;
        if cfg!(target_os = "linux") && address.ip().is_loopback() {
            socket.bind((source_address, 0).into())?;
        }
        let stream = socket.connect(address).await?;
        stream.set_nodelay(true)?;
        let tls = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut create_tls_connector(), host)?;
        let (client, mut connection) = config.connect_raw(stream, tls).await?;
        let notices = Arc::<Mutex<Vec<_>>>::default();
        let received_notices = notices.clone();
        let driver = tokio::spawn(async move {
            while let Some(Ok(message)) =
                std::future::poll_fn(|context| connection.poll_message(context)).await
            {
                if let AsyncMessage::Notice(notice) = message {
                    received_notices.lock().push(notice.message().to_owned());
                }
            }
        });
        Ok(Self { client, notices, _driver: AbortOnDropHandle::new(driver) })
    }

    /// Runs `write` as one transaction. Returns the affected row count of a write by key, else 1.
    pub async fn send_write(&self, write: Write) -> Result<u64, Error> {
        let sql = match write {
            Write::Basket { id, method } => {
                return self.send_basket(&Basket::generate(id), method).await.map(|()| 1);
            }
            Write::Increment { counter, amount, method } => {
                let sql = schema::format_increment(counter, amount, method);
                return self.client.execute(&sql, &[]).await;
            }
            Write::Register { key, value, action } => {
                let sql = schema::format_register_write(key, value, action);
                return self.client.execute(&sql, &[]).await;
            }
            Write::Stock { key, new_key } => {
                return self.send_stock_transaction(key, new_key).await;
            }
            Write::Price { first_item, item_count, price, action } => {
                let sql =
                    schema::format_price_write(first_item..first_item + item_count, price, action);
                return self.client.execute(&sql, &[]).await;
            }
            Write::Event { id, action } => {
                return self.client.execute(&schema::format_event_write(id, action), &[]).await;
            }
            Write::Feed { id, action } => {
                for (index, sql) in format_feed_write(id, action).iter().enumerate() {
                    if index > 0 {
                        tokio::time::sleep(STATEMENT_DELAY).await;
                    }
                    self.execute_batch(sql).await?;
                }
                return Ok(1);
            }
            Write::Table { id, step } => step.format_sql(id),
        };
        self.execute_batch(&sql).await.map(|()| 1)
    }

    /// Runs `queries` as one transaction, after the statements in `settings`.
    pub async fn send_queries(
        &self,
        queries: &[Query],
        settings: &str,
        mut record_query_start: impl FnMut(),
    ) -> Result<Vec<Vec<Row>>, Error> {
        if !settings.is_empty() {
            self.execute_batch(settings).await?;
        }
        if let [query] = queries {
            return Ok(vec![self.query_rows(&query.format_sql()).await?]);
        }
        self.execute_batch("BEGIN").await?;
        let mut results = Vec::new();
        for query in queries {
            record_query_start();
            results.push(self.query_rows(&query.format_sql()).await?);
            tokio::time::sleep(STATEMENT_DELAY).await;
        }
        self.execute_batch("COMMIT").await?;
        Ok(results)
    }

    pub async fn fetch_session_state(&self, recorder: &Recorder) -> Result<SessionState> {
        let sql = "SHOW rumordb.last_commit; SHOW rumordb.last_cut; SHOW rumordb.session_token";
        let cells = self.query_rows(sql).await?.into_iter().flatten();
        let [last_commit, last_cut, token] = cells.collect_array().context("expected 3 values")?;
        Ok(SessionState {
            last_commit: last_commit.map(|json| recorder.parse_commit(&json)).transpose()?,
            last_cut: last_cut.map(|json| recorder.parse_cut(&json)).transpose()?,
            token: token.unwrap_or_default(),
        })
    }

    pub async fn set_token(&self, token: &str) -> Result<(), Error> {
        self.execute_batch(&format!("SET rumordb.session_token = '{token}'")).await
    }

    pub async fn execute_batch(&self, sql: &str) -> Result<(), Error> {
        self.client.batch_execute(sql).await
    }

    pub async fn query_rows(&self, sql: &str) -> Result<Vec<Row>, Error> {
        let convert_message = |message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect())
            }
            _ => None,
        };
        Ok(self.client.simple_query(sql).await?.into_iter().filter_map(convert_message).collect())
    }

    /// Returns the notices since the previous call.
    pub fn take_notices(&self) -> Vec<String> {
        std::mem::take(&mut self.notices.lock())
    }

    async fn send_stock_transaction(&self, key: u32, new_key: Option<u32>) -> Result<u64, Error> {
        self.execute_batch(&format!("BEGIN; SELECT quantity FROM stock WHERE id = {key}")).await?;
        tokio::time::sleep(STATEMENT_DELAY).await;
        let row_count =
            self.client.execute(&schema::format_stock_update(key, new_key), &[]).await?;
        self.execute_batch("COMMIT").await.map(|()| row_count)
    }

    async fn send_basket(&self, basket: &Basket, method: BasketMethod) -> Result<(), Error> {
        let format_inserts = || {
            basket.format_header_inserts()
                + &schema::format_insert("lines", basket.lines.iter().copied())
        };
        match method {
            BasketMethod::SimpleQuery => self.execute_batch(&format_inserts()).await,
            BasketMethod::RolledBack => {
                self.execute_batch(&format!("BEGIN; {}", format_inserts())).await?;
                self.execute_batch("ROLLBACK").await
            }
            BasketMethod::Prepared | BasketMethod::Copy => {
                self.execute_batch(&format!("BEGIN; {}", basket.format_header_inserts())).await?;
                if method == BasketMethod::Copy {
                    self.copy_lines(basket).await?;
                } else {
                    self.insert_prepared_lines(basket).await?;
                }
                self.execute_batch("COMMIT").await
            }
        }
    }

    async fn copy_lines(&self, basket: &Basket) -> Result<(), Error> {
        let text: String = basket.lines.iter().map(|line| line.iter().join("\t") + "\n").collect();
        let mut sink = pin!(self.client.copy_in("COPY lines FROM STDIN").await?);
        sink.send(Bytes::from(text)).await?;
        sink.finish().await.map(drop)
    }

    async fn insert_prepared_lines(&self, basket: &Basket) -> Result<(), Error> {
        let insert =
            self.client.prepare("INSERT INTO lines VALUES ($1, $2, $3, $4, $5, $6)").await?;
        let inserts = basket.lines.iter().map(|line| self.client.execute_raw(&insert, line));
        try_join_all(inserts).await.map(drop)
    }
}
