//! The two connections of a store to its gateway: one forwards the outbox, and one feeds the local copy.
//!
//! Each connection to a gateway forwards all entries that the outbox has not released, and the gateway
//! omits those that have a receipt. Its commits depend on a cut that holds the earlier entries. So the store
//! keeps no state about a gateway, and can use any that can read this cut.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::time::{sleep, sleep_until};

use crate::connection::{GatewayConfig, GatewayConnection};
use crate::message::{Receipt, Request, Response, build_message_error};
use crate::{Store, run_blocking};

/// The time between two batches of a store without a backlog.
pub const FORWARD_INTERVAL: Duration = Duration::from_secs(1);
/// A gateway fails a read of unavailable data sooner.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(12);
/// A page of a reload can need a scan of a large table. The other connection detects a silent gateway.
const FEED_TIMEOUT: Duration = Duration::from_secs(1800);
/// The wait after all gateways have failed is between this and twice this.
const RETRY_DELAY: Duration = Duration::from_millis(750);
const MAX_FEED_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A gateway that replicates no batch for this long may be cut off, so the store tries the next one.
/// The timeout doubles each time, because none replicates while a whole region is cut off.
const MIN_REPLICATION_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_REPLICATION_TIMEOUT: Duration = Duration::from_secs(640);

impl Store {
    /// Exchanges data with the gateways of `config`, until it is cancelled.
    pub async fn run_uplink(self: Arc<Self>, config: GatewayConfig) {
        let mut replication_timeout = MIN_REPLICATION_TIMEOUT;
        loop {
            for address in &config.addresses {
                let Err(error) = self.use_gateway(&config, address, &mut replication_timeout).await;
                self.record_link_error(address, &error);
            }
            self.prepare_local_copy().await;
            sleep(RETRY_DELAY.mul_f64(rand::random_range(1.0..2.0))).await;
        }
    }

    async fn use_gateway(
        self: &Arc<Self>,
        config: &GatewayConfig,
        address: &str,
        replication_timeout: &mut Duration,
    ) -> SqlResult<Infallible> {
        let connection = GatewayConnection::open(config, address).await?;
        // The feed ends between two messages, so that no change of the local copy is interrupted.
        let (_stop_on_drop, stop) = tokio::sync::watch::channel(());
        let feed =
            Feed { store: self.clone(), config: config.clone(), address: address.into(), stop };
        tokio::spawn(feed.run_until_stopped());
        self.forward_entries(&connection, address, replication_timeout).await
    }

    async fn forward_entries(
        &self,
        connection: &GatewayConnection,
        address: &str,
        replication_timeout: &mut Duration,
    ) -> SqlResult<Infallible> {
        // A cluster that was restored from a backup can lack replicated entries that the outbox still has.
        let mut sent_sequence = self.outbox.get_released_sequence();
        let (_, mut predecessor_cut) = self.get_replicated_position();
        let mut predecessor_boot_id = self.outbox.find_released_boot_id(sent_sequence);
        let mut copy_cut = self.get_copy_cut();
        let (mut applied, mut progress_time) = ((0, 0), Instant::now());
        loop {
            let (start_time, outbox) = (tokio::time::Instant::now(), self.outbox.clone());
            let mut batch = run_blocking(move || outbox.read_batch(sent_sequence, applied)).await?;
            (batch.predecessor_cut, batch.copy_cut) = (predecessor_cut.take(), copy_cut.take());
            batch.predecessor_boot_id = predecessor_boot_id.take();
            let (boot_id, mut end_sequence, mut is_last) =
                (batch.boot_id, batch.end_sequence, batch.is_last);
            let last_sequence = batch.entries.last().map_or(0, |(sequence, _)| *sequence);
            let response = connection.exchange_messages(Request::Forward(batch), FORWARD_TIMEOUT);
            let Response::Receipt(receipt) = response.await? else {
                return Err(build_message_error("expected a receipt"));
            };
            if receipt.applied_sequence < last_sequence {
                (end_sequence, is_last) = (receipt.applied_sequence, false);
            }
            let previous_sequence = self.get_replicated_sequence();
            let replicated_sequence = receipt.replicated_sequence.min(end_sequence);
            if replicated_sequence > previous_sequence || previous_sequence == end_sequence {
                (*replication_timeout, progress_time) = (MIN_REPLICATION_TIMEOUT, Instant::now());
            }
            (sent_sequence, applied) = (end_sequence, (boot_id, receipt.applied_sequence));
            self.record_receipt(address, Receipt { replicated_sequence, ..receipt });
            if is_last && progress_time.elapsed() > *replication_timeout {
                let message = format!("no batch was replicated within {replication_timeout:?}");
                *replication_timeout = MAX_REPLICATION_TIMEOUT.min(*replication_timeout * 2);
                return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message));
            }
            if is_last {
                sleep_until(start_time + FORWARD_INTERVAL).await;
            }
        }
    }
}

/// The updates of the local copy from one gateway.
struct Feed {
    store: Arc<Store>,
    config: GatewayConfig,
    address: String,
    /// It is closed when the store leaves the gateway.
    stop: tokio::sync::watch::Receiver<()>,
}

impl Feed {
    async fn run_until_stopped(self) {
        let _lock = self.store.feed_lock.lock().await;
        let mut retry_delay = RETRY_DELAY;
        while self.stop.has_changed().is_ok() {
            let Err(error) = self.update_copy(&mut retry_delay).await;
            self.store.recover_from_feed_error(self.stop.has_changed().ok().and(Some(error))).await;
            let delay = async {
                sleep(retry_delay).await;
                Ok(())
            };
            let _ = self.wait_unless_stopped(delay).await;
            retry_delay = MAX_FEED_RETRY_DELAY.min(retry_delay * 2);
        }
    }

    async fn update_copy(&self, retry_delay: &mut Duration) -> SqlResult<Infallible> {
        let (store, copy) = (&self.store, &self.store.local_copy);
        let connection = GatewayConnection::open(&self.config, &self.address);
        let connection = self.wait_unless_stopped(connection).await?;
        let send_request =
            |request| self.wait_unless_stopped(connection.exchange_messages(request, FEED_TIMEOUT));
        loop {
            let request = copy.lock().await.build_change_request();
            match send_request(Request::ReadChanges(request)).await? {
                Response::Changes(position, tables) => {
                    copy.lock().await.apply_changes(position, &tables).await?
                }
                Response::Reload(position, tables) => {
                    copy.lock().await.start_reload(tables).await?;
                    loop {
                        match send_request(Request::ReadPage).await? {
                            Response::Page(Some((index, rows))) => {
                                copy.lock().await.add_page(index, &rows).await?
                            }
                            Response::Page(None) => break,
                            _ => return Err(build_message_error("expected a page")),
                        }
                    }
                    copy.lock().await.finish_reload(position).await?;
                }
                _ => return Err(build_message_error("expected changes")),
            }
            store.record_feed_step().await?;
            *retry_delay = RETRY_DELAY;
        }
    }

    async fn wait_unless_stopped<T>(
        &self,
        wait: impl Future<Output = SqlResult<T>>,
    ) -> SqlResult<T> {
        let mut stop = self.stop.clone();
        tokio::select! {
            result = wait => result,
            _ = stop.changed() => {
                Err(SqlError::new(SqlState::QUERY_CANCELED, "the store has left the gateway"))
            }
        }
    }
}
