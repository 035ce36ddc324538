//! The random requests of one client.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::SystemTime;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::feed::{FEED_TABLE, INITIAL_LOAD_ID};
use crate::history::{
    BasketMethod, BasketShape, EventAction, FeedAction, IncrementMethod, PriceAction, Query,
    RegisterAction, Request, TableStep, Write,
};
use crate::schema::{
    Basket, COUNTER_COUNT, KEY_LIST_LENGTH, RETENTION_SECONDS, STOCK_ROW_COUNT, is_bulk_basket,
};

pub const JOIN_STRATEGIES: [&str; 4] = ["auto", "shuffle", "broadcast", "semi_join"];

/// A key gets few writes, so that a later write seldom hides the loss of a concurrent one.
const WRITES_PER_REGISTER: u32 = 4;
const RECENT_ID_COUNT: u32 = 300;
const PREPARED_LINE_LIMIT: u64 = 20;
const SECONDS_PER_YEAR: u64 = 365 * 86_400;
const TABLE_STEP_PROBABILITY: f64 = 0.04;
const TABLE_CREATION_SHARE: f64 = 0.06;

const STOCK_WRITE_PROBABILITY: f64 = 0.04;
const WRITES_PER_STOCK_ROW: u32 = 3;
/// Of this many rows of `stock`, one gets changes of its key instead of its quantity.
const KEY_CHANGE_INTERVAL: u32 = 4;

const PRICE_REQUEST_PROBABILITY: f64 = 0.05;
/// Only the first items change, so that each is deleted and inserted again many times.
const CHANGING_ITEM_COUNT: u32 = 40;
/// Exceeds all initial prices.
const FIRST_WRITTEN_PRICE: u32 = 10_000;
/// Prices change only in every second interval of this length, so that caches are also reused.
const PRICE_INTERVAL_SECONDS: u64 = 3;

/// The share of the scans that read all lines.
const STORE_TOTALS_SHARE: f64 = 0.02;

/// The number of baskets in one final read: about a million lines.
const FINAL_READ_BASKET_COUNT: u32 = 20_000;

/// The sources of the ids that are unique among all clients.
#[derive(Default)]
pub struct IdCounters {
    basket: AtomicU32,
    register_value: AtomicU32,
    table: AtomicU32,
    event: AtomicU32,
    stock_write: AtomicU32,
    price: AtomicU32,
    feed_write: AtomicU32,
}

impl IdCounters {
    /// Returns ranges that cover the ids of all baskets.
    pub fn list_basket_ranges(&self) -> impl Iterator<Item = RangeInclusive<u32>> {
        (0..self.basket.load(Ordering::Relaxed))
            .step_by(FINAL_READ_BASKET_COUNT as usize)
            .map(|first_id| first_id..=first_id + FINAL_READ_BASKET_COUNT - 1)
    }

    /// Returns a query of each temporary table and of its view.
    pub fn list_table_queries(&self) -> impl Iterator<Item = Query> {
        (0..self.table.load(Ordering::Relaxed))
            .flat_map(|id| [false, true].map(|is_view| Query::Table { id, is_view }))
    }
}

pub struct RequestGenerator {
    pub random: StdRng,
    counters: Arc<IdCounters>,
    last_basket: Option<Write>,
    last_basket_id: u32,
    last_register_key: u32,
    /// The last table that this client has created, and the last step that it has sent for it.
    last_table: Option<(u32, TableStep)>,
    /// Whether the session token holds that step.
    has_seen_table_step: bool,
    /// The events that this session has inserted, and not written again.
    inserted_events: Vec<u32>,
}

impl RequestGenerator {
    pub fn new(random: StdRng, counters: Arc<IdCounters>) -> Self {
        Self {
            random,
            counters,
            last_basket: None,
            last_basket_id: 0,
            last_register_key: 0,
            last_table: None,
            has_seen_table_step: false,
            inserted_events: Vec::new(),
        }
    }

    pub fn generate_request(&mut self) -> Request {
        if self.random.random_bool(TABLE_STEP_PROBABILITY)
            && let Some(write) = self.generate_table_step()
        {
            return Request::Write(write);
        }
        if self.random.random_bool(STOCK_WRITE_PROBABILITY)
            && let Some(write) = self.generate_stock_write()
        {
            return Request::Write(write);
        }
        if self.random.random_bool(PRICE_REQUEST_PROBABILITY)
            && let Some(request) = self.generate_price_request()
        {
            return request;
        }
        match self.random.random_range(0..216) {
            0..4 => Request::Write(self.generate_basket(false)),
            4..80 => Request::Write(self.generate_basket(true)),
            80..86 => {
                Request::Write(self.last_basket.unwrap_or_else(|| self.generate_basket(true)))
            }
            86..110 => Request::Write(self.generate_increment()),
            110..155 => Request::Write(self.generate_register_write()),
            155..192 => {
                Request::Read { queries: vec![self.generate_lookup()], settings: String::new() }
            }
            192..204 => Request::Write(self.generate_event_write()),
            204..208 => {
                let id = self.draw_earlier_id(self.counters.event.load(Ordering::Relaxed));
                let ids = if self.random.random_bool(0.2) { 0..=u32::MAX } else { id..=id };
                Request::Read { queries: vec![Query::Events { ids }], settings: String::new() }
            }
            _ => self.generate_scans(),
        }
    }

    pub fn generate_feed_request(&mut self) -> Request {
        let action = match self.random.random_range(0..12) {
            0 => FeedAction::Reload,
            1 => FeedAction::Swap,
            2..9 => FeedAction::Append,
            _ => {
                let queries = vec![Query::Feed { table_name: FEED_TABLE.into() }; 3];
                return Request::Read { queries, settings: String::new() };
            }
        };
        let id = INITIAL_LOAD_ID + 1 + self.counters.feed_write.fetch_add(1, Ordering::Relaxed);
        Request::Write(Write::Feed { id, action })
    }

    /// Records that `write` is in the session token.
    pub fn record_commit(&mut self, write: Write) {
        match write {
            Write::Table { id, step } => {
                (self.last_table, self.has_seen_table_step) = (Some((id, step)), true);
            }
            Write::Event { id, action: EventAction::Insert { .. } } => {
                self.inserted_events.push(id)
            }
            _ => {}
        }
    }

    /// Records that the client no longer has the session token of its earlier requests.
    pub fn record_new_session(&mut self) {
        self.has_seen_table_step = false;
        self.inserted_events.clear();
    }

    pub fn generate_basket(&mut self, is_committed: bool) -> Write {
        let id = self.counters.basket.fetch_add(1, Ordering::Relaxed);
        let method = match self.random.random_range(0..10) {
            _ if is_bulk_basket(id) => BasketMethod::Copy,
            _ if !is_committed => BasketMethod::RolledBack,
            0..2 => BasketMethod::Copy,
            2..6 if Basket::count_lines(id) <= PREPARED_LINE_LIMIT => BasketMethod::Prepared,
            _ => BasketMethod::SimpleQuery,
        };
        self.last_basket_id = id;
        *self.last_basket.insert(Write::Basket { id, method })
    }

    fn generate_increment(&mut self) -> Write {
        Write::Increment {
            counter: self.random.random_range(0..COUNTER_COUNT),
            amount: self.random.random_range(1..1_000_000_000),
            method: match self.random.random_range(0..6) {
                0..2 => IncrementMethod::Update,
                2..4 => IncrementMethod::Upsert,
                4 => IncrementMethod::KeyList,
                _ => IncrementMethod::ValuesList,
            },
        }
    }

    /// Returns `None` once all rows of `stock` have had their writes.
    fn generate_stock_write(&mut self) -> Option<Write> {
        let index = self.counters.stock_write.fetch_add(1, Ordering::Relaxed);
        let (key, rank) = (index / WRITES_PER_STOCK_ROW, index % WRITES_PER_STOCK_ROW);
        let new_key =
            key.is_multiple_of(KEY_CHANGE_INTERVAL).then_some(key + (rank + 1) * STOCK_ROW_COUNT);
        (key < STOCK_ROW_COUNT).then_some(Write::Stock { key, new_key })
    }

    /// Returns a join with `prices` or a write to it, or `None` instead of a write that is not due.
    fn generate_price_request(&mut self) -> Option<Request> {
        if self.random.random_bool(0.3) {
            let is_full_scan = self.random.random_bool(STORE_TOTALS_SHARE);
            let ids =
                if is_full_scan { 0..=u32::MAX } else { self.draw_range(self.last_basket_id) };
            // With `auto`, the fused scan fetches all rows of so small a dimension.
            let strategy = if self.random.random_bool(0.75) { "semi_join" } else { "auto" };
            let queries = Query::list_price_join(ids, self.random.random());
            return Some(Request::Read {
                queries,
                settings: self.add_partial_aggregates(format_settings(strategy, true, true)),
            });
        }
        let write = Write::Price {
            first_item: self.random.random_range(0..CHANGING_ITEM_COUNT),
            item_count: self.random.random_range(1..=KEY_LIST_LENGTH),
            price: FIRST_WRITTEN_PRICE + self.counters.price.fetch_add(1, Ordering::Relaxed),
            action: match self.random.random_range(0..4) {
                0 => PriceAction::Insert,
                1 => PriceAction::Delete,
                _ => PriceAction::Update,
            },
        };
        (get_unix_seconds() / PRICE_INTERVAL_SECONDS)
            .is_multiple_of(2)
            .then_some(Request::Write(write))
    }

    /// Most writes are concurrent writes to the newest key. The others go to a key that is visible.
    fn generate_register_write(&mut self) -> Write {
        let value = self.counters.register_value.fetch_add(1, Ordering::Relaxed);
        let (newest_key, column) = (value / WRITES_PER_REGISTER, self.random.random_range(0..2));
        let (key, action_index) = match self.random.random_range(0..10) {
            0..4 => (newest_key, self.random.random_range(0..4)),
            4 => (self.last_register_key, self.random.random_range(0..8)),
            _ => (newest_key.saturating_sub(RECENT_ID_COUNT / 4), self.random.random_range(2..8)),
        };
        let action = match action_index {
            0 => RegisterAction::Insert,
            1 => RegisterAction::InsertIfAbsent,
            2 | 3 => RegisterAction::Upsert { column },
            4..7 => RegisterAction::Update { column },
            _ => RegisterAction::Delete,
        };
        self.last_register_key = key;
        Write::Register { key, value, action }
    }

    /// Some events are close to the bound of the expiries or below it, and a few outlast the run.
    fn generate_event_write(&mut self) -> Write {
        let now = get_unix_seconds();
        let time = match self.random.random_range(0..50) {
            0 => now + SECONDS_PER_YEAR,
            1..25 => now - self.random.random_range(0..RETENTION_SECONDS * 3 / 2),
            _ => now,
        };
        if self.inserted_events.is_empty() || self.random.random() {
            let id = self.counters.event.fetch_add(1, Ordering::Relaxed);
            return Write::Event { id, action: EventAction::Insert { time } };
        }
        let action =
            if self.random.random() { EventAction::Update { time } } else { EventAction::Delete };
        Write::Event { id: self.inserted_events.remove(0), action }
    }

    /// A step follows the previous one in the same session, so that the two are not concurrent. But
    /// any session may drop a new table, because a write depends on the creation of its table.
    fn generate_table_step(&mut self) -> Option<Write> {
        if self.random.random_bool(TABLE_CREATION_SHARE) {
            let id = self.counters.table.fetch_add(1, Ordering::Relaxed);
            return Some(Write::Table { id, step: TableStep::Create });
        }
        let (id, last_step) = self.last_table?;
        let step = match std::mem::take(&mut self.has_seen_table_step) {
            true => last_step.get_next_step()?,
            false => (last_step == TableStep::Create).then_some(TableStep::Drop)?,
        };
        self.last_table = Some((id, step));
        Some(Write::Table { id, step })
    }

    /// Returns a small read of one of the client's own writes, or of another client's table.
    fn generate_lookup(&mut self) -> Query {
        match (self.random.random_range(0..10), self.last_table) {
            (0, Some((own_id, _))) => {
                let other_id = self.draw_earlier_id(self.counters.table.load(Ordering::Relaxed));
                let id = if self.random.random_bool(0.7) { own_id } else { other_id };
                Query::Table { id, is_view: self.random.random_bool(0.3) }
            }
            (0..5, _) => Query::Registers { keys: self.last_register_key..=self.last_register_key },
            _ => Query::Baskets {
                shape: BasketShape::Headers,
                ids: self.last_basket_id..=self.last_basket_id,
            },
        }
    }

    fn generate_scans(&mut self) -> Request {
        if self.random.random_bool(STORE_TOTALS_SHARE) {
            let queries = vec![Query::StoreTotals { is_joined: self.random.random() }];
            let settings = self.add_partial_aggregates(format_settings("auto", true, true));
            return Request::Read { queries, settings };
        }
        let query_count = if self.random.random_bool(0.3) { 3 } else { 1 };
        let queries = (0..query_count).map(|_| self.generate_scan()).collect();
        let strategy = JOIN_STRATEGIES.choose(&mut self.random).unwrap_or(&"auto");
        let (skew_handling, combiner) =
            (self.random.random_bool(0.8), self.random.random_bool(0.8));
        let settings = format_settings(strategy, skew_handling, combiner);
        Request::Read { queries, settings: self.add_partial_aggregates(settings) }
    }

    /// Extends `settings`, so that half of the scans use partial aggregates although the tables are small.
    fn add_partial_aggregates(&mut self, settings: String) -> String {
        let value = if self.random.random() { "always" } else { "on" };
        format!("{settings}; SET rumordb.partial_aggregates = {value}")
    }

    fn generate_scan(&mut self) -> Query {
        match BasketShape::ALL.get(self.random.random_range(0..BasketShape::ALL.len() + 2)) {
            Some(&shape) => Query::Baskets { shape, ids: self.draw_range(self.last_basket_id) },
            None if self.random.random() => Query::Counters,
            None => Query::Registers { keys: self.draw_range(self.last_register_key) },
        }
    }

    /// Returns a range around `own_id` or an earlier id. Its size is constant, so that neither the
    /// cost of a scan nor its record grows during a run.
    fn draw_range(&mut self, own_id: u32) -> RangeInclusive<u32> {
        let center =
            if self.random.random_bool(0.2) { own_id } else { self.draw_earlier_id(own_id) };
        center.saturating_sub(RECENT_ID_COUNT)..=center + RECENT_ID_COUNT
    }

    /// Returns an id whose distance from `id` is log-uniform. At any write rate, that includes ids
    /// that are just becoming visible, and old ones in compacted segments.
    fn draw_earlier_id(&mut self, id: u32) -> u32 {
        id.saturating_sub(f64::from(id).powf(self.random.random()) as u32)
    }
}

pub fn format_settings(join_strategy: &str, skew_handling: bool, combiner: bool) -> String {
    let format_switch = |is_on| if is_on { "on" } else { "off" };
    format!(
        "SET rumordb.join_strategy = {join_strategy}; SET rumordb.skew_handling = {}; \
         SET rumordb.combiner = {}",
        format_switch(skew_handling),
        format_switch(combiner)
    )
}

fn get_unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
