//! The record of a run: what each client sent and received, and which faults were active.
//!
//! Times are milliseconds since the start of the run. Nodes are indices into [`History::nodes`].

mod cluster_events;
mod stores;

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::ops::{Range, RangeInclusive};
use std::path::Path;

use anyhow::Result;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

pub use self::cluster_events::*;
pub(crate) use self::stores::*;
pub(crate) use crate::cut::{CommitId, Cut};

/// The SQLSTATE of a query that cannot read its cut.
pub(crate) const DATA_UNAVAILABLE: &str = "58R01";

/// Identifies a notice which says that a statement may lack writes of its own client.
pub(crate) const OMISSION_PHRASE: &str = "this client";

/// The record of one run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// The Unix time of the start, to find an operation in the nodes' logs.
    pub(crate) start_unix_milliseconds: u64,
    pub(crate) nodes: Vec<NodeName>,
    /// The server's names of the origins. Commit ids and cuts refer to them by index.
    pub(crate) origins: Vec<String>,
    /// When the clients ran.
    pub(crate) load_times: Range<u64>,
    /// After the last complete layout change.
    pub(crate) partitions: Partitions,
    pub(crate) layout_changes: Vec<LayoutChange>,
    pub(crate) replica_samples: Vec<ReplicaSample>,
    /// What the nodes held at the time of each failed query and omission notice, by end time.
    pub(crate) held_commits: Vec<HeldCommits>,
    pub(crate) stalls: Vec<Stall>,
    /// In the order of completion.
    pub(crate) operations: Vec<Operation>,
    pub(crate) faults: Vec<Fault>,
    /// The rows of `system.expiries` at the end.
    pub(crate) expiries: Vec<Expiry>,
    /// The cut in the manifest of the backup.
    pub(crate) backup_cut: Option<Cut>,
    /// The processes that ended without a signal from the checker.
    pub(crate) exits: Vec<ProcessExit>,
    pub(crate) recoveries: Vec<Recovery>,
    /// The state of each replica at the end.
    pub(crate) replicas: Vec<ReplicaState>,
    #[serde(default)]
    pub(crate) stores: StoreHistory,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeName {
    pub name: String,
    pub region: String,
}

/// One transaction of a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Operation {
    pub client: Client,
    /// The number of the client's connection, from 0.
    pub connection: u32,
    /// When the client began to open that connection.
    pub connect_time: u64,
    pub node: usize,
    pub start_time: u64,
    pub end_time: u64,
    /// When each query of a transaction of several was sent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub query_start_times: Vec<u64>,
    /// The cut of the session's last read, if the request has failed and the session has reported one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure_cut: Option<Cut>,
    pub request: Request,
    pub outcome: Outcome,
    pub notices: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Client {
    pub id: u32,
    pub kind: ClientKind,
}

/// The ways in which connections are the same client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum ClientKind {
    /// Sets an empty token, so each connection is a client of its own.
    Connection,
    /// Carries its token from node to node.
    Token,
    /// Never sets a token, and always connects to the same node.
    AddressAtOneNode,
    /// Never sets a token, and moves from node to node, also when its node fails.
    AddressAtAnyNode,
    /// A further connection of the `AddressAtAnyNode` client with the id `pool_id`. It has the same
    /// source address, and sends its requests concurrently.
    Pooled { pool_id: u32 },
    /// Reads after convergence.
    Final,
    /// Runs `rumordb backup`. Its answers come from the restored cluster, with the manifest's cut.
    Backup,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Opens a connection and sets its token. Only failures are recorded.
    Connect,
    /// `rumordb backup`. Only failures are recorded.
    Backup,
    Write(Write),
    /// Several queries are one transaction.
    Read {
        queries: Vec<Query>,
        settings: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Write {
    /// Inserts rows into up to three tables. They are a function of `id`, so a resend is identical.
    Basket {
        id: u32,
        method: BasketMethod,
    },
    Increment {
        counter: u32,
        amount: u32,
        method: IncrementMethod,
    },
    /// A transaction that reads a row of `stock`. It then changes the row's key to `new_key`, or
    /// without one sets the quantity to the value that all such transactions write.
    Stock {
        key: u32,
        new_key: Option<u32>,
    },
    /// Changes consecutive rows of the dimension `prices`. No two writes have the same `price`.
    Price {
        first_item: u32,
        item_count: u32,
        price: u32,
        action: PriceAction,
    },
    /// No two writes have the same `value`.
    Register {
        key: u32,
        value: u32,
        action: RegisterAction,
    },
    /// Changes the table `temporary_{id}`. Only one client writes to it.
    Table {
        id: u32,
        step: TableStep,
    },
    /// Changes a row of the table with a retention period. A row has one insert, and at most one
    /// further write, by the same session.
    Event {
        id: u32,
        action: EventAction,
    },
    /// Changes the table `feed`. No two writes have the same `id`.
    Feed {
        id: u32,
        action: FeedAction,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum FeedAction {
    Append,
    /// `TRUNCATE` and `INSERT`.
    Reload,
    /// `CREATE TABLE AS`, `DROP TABLE` and `RENAME`.
    Swap,
}

/// The statements that add to counters. A list also names the counters after the first one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum IncrementMethod {
    Update,
    Upsert,
    KeyList,
    ValuesList,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum PriceAction {
    Insert,
    Update,
    Delete,
}

/// The times are Unix times in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum EventAction {
    Insert { time: u64 },
    Update { time: u64 },
    Delete,
}

/// The transactions on a temporary table, in their order. Each depends on the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum TableStep {
    /// Creates the table with row 0.
    Create,
    CreateView,
    /// Adds a column, and row 1 with a value in it.
    AddColumn,
    /// Truncates the table, and inserts row 2.
    Truncate,
    /// Inserts row 3, possibly at a node that lacks the earlier steps.
    Insert,
    /// Drops the table and its view. It can follow any step.
    Drop,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum BasketMethod {
    SimpleQuery,
    Prepared,
    Copy,
    /// Ends with `ROLLBACK`.
    RolledBack,
}

/// A statement on a row with two columns besides its key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum RegisterAction {
    Insert,
    InsertIfAbsent,
    Upsert { column: usize },
    Update { column: usize },
    Delete,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Query {
    Baskets {
        shape: BasketShape,
        ids: RangeInclusive<u32>,
    },
    /// The count and the revenue of all lines, by store, with or without a join to the items.
    StoreTotals {
        is_joined: bool,
    },
    /// The count and the revenue of the lines of some baskets at the current `prices`, by item or by
    /// category. `ItemTotals` and `Prices` follow it in the same transaction.
    PricedLines {
        ids: RangeInclusive<u32>,
        is_by_category: bool,
    },
    /// The count and the quantity of the lines of some baskets, by item.
    ItemTotals {
        ids: RangeInclusive<u32>,
    },
    Prices,
    /// The keys of the rows of `stock` that differ from the initial rows.
    ChangedStock,
    Counters,
    Registers {
        keys: RangeInclusive<u32>,
    },
    Table {
        id: u32,
        is_view: bool,
    },
    Events {
        ids: RangeInclusive<u32>,
    },
    Feed {
        table_name: String,
    },
    Conflicts,
}

/// The queries that return the id, the line count and the total of each basket.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum BasketShape {
    Headers,
    ReplicatedHeaders,
    GroupedLines,
    ItemJoin,
    LeftJoin,
    FullJoin,
    SemiJoin,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// `commit` and `cut` are absent if the connection ended right after the acknowledgement.
    Acknowledged {
        row_count: u64,
        commit: Option<CommitId>,
        cut: Option<Cut>,
    },
    Answered {
        answers: Vec<Answer>,
        cut: Cut,
    },
    Failed {
        code: String,
        message: String,
    },
    Disconnected,
    TimedOut,
}

pub(crate) type Row = Vec<Option<String>>;

/// The rows of one query.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// A compressed form of the rows that describe a whole basket: their ids.
    #[serde(with = "id_ranges")]
    pub baskets: RoaringBitmap,
    /// All other rows, and each repetition of a basket's row.
    pub rows: Vec<Row>,
}

impl History {
    /// Reads a file that [`Self::write_file`] has written.
    pub fn read_file(path: &Path) -> Result<Self> {
        Ok(serde_json::from_reader(BufReader::new(zstd::Decoder::new(File::open(path)?)?))?)
    }

    /// Writes the history as JSON, compressed with zstd.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        let mut output = BufWriter::new(zstd::Encoder::new(File::create(path)?, 1)?);
        serde_json::to_writer(&mut output, self)?;
        output.into_inner().map_err(|error| error.into_error())?.finish()?;
        Ok(())
    }
}

impl Client {
    /// Returns the id that the connections of a client without a token share.
    pub fn get_tokenless_id(self) -> Option<u32> {
        match self.kind {
            ClientKind::AddressAtOneNode | ClientKind::AddressAtAnyNode => Some(self.id),
            ClientKind::Pooled { pool_id } => Some(pool_id),
            _ => None,
        }
    }
}

impl Write {
    /// Returns whether the server reads the stored rows before it writes.
    pub fn reads_rows(self) -> bool {
        match self {
            Self::Basket { .. } | Self::Table { .. } => false,
            Self::Increment { .. } | Self::Stock { .. } => true,
            Self::Feed { action, .. } => action != FeedAction::Append,
            Self::Price { action, .. } => action != PriceAction::Insert,
            Self::Register { action, .. } => action != RegisterAction::Insert,
            Self::Event { action, .. } => !matches!(action, EventAction::Insert { .. }),
        }
    }
}

impl Operation {
    pub fn get_write(&self) -> Option<Write> {
        match self.request {
            Request::Write(write) => Some(write),
            _ => None,
        }
    }

    pub fn get_queries(&self) -> &[Query] {
        match &self.request {
            Request::Read { queries, .. } => queries,
            _ => &[],
        }
    }

    pub fn get_commit(&self) -> Option<&CommitId> {
        match &self.outcome {
            Outcome::Acknowledged { commit, .. } => commit.as_ref(),
            _ => None,
        }
    }

    /// Returns the cut of the connection's last read, up to and including this operation.
    pub fn get_cut(&self) -> Option<&Cut> {
        match &self.outcome {
            Outcome::Acknowledged { cut, .. } => cut.as_ref(),
            Outcome::Answered { cut, .. } => Some(cut),
            _ => None,
        }
    }

    /// Returns whether the client was told that this write has changed something.
    pub fn is_saved(&self) -> bool {
        matches!(self.outcome, Outcome::Acknowledged { row_count: 1.., .. }) && self.may_commit()
    }

    /// Returns whether this is a write that was neither refused nor rolled back.
    pub fn may_commit(&self) -> bool {
        match self.get_write() {
            None | Some(Write::Basket { method: BasketMethod::RolledBack, .. }) => false,
            Some(_) => !matches!(self.outcome, Outcome::Failed { .. }),
        }
    }

    /// Returns the key that is equal for operations that share a session token.
    pub fn get_session(&self) -> (u32, u32) {
        (self.client.id, if self.client.kind == ClientKind::Token { 0 } else { self.connection })
    }
}

/// Stores a set of ids as a list of inclusive ranges.
mod id_ranges {
    use itertools::Itertools;
    use roaring::RoaringBitmap;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(ids: &RoaringBitmap, output: S) -> Result<S::Ok, S::Error> {
        output.collect_seq(ids.iter().map(|id| (id, id)).coalesce(|left, right| {
            if left.1 + 1 == right.0 { Ok((left.0, right.1)) } else { Err((left, right)) }
        }))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<RoaringBitmap, D::Error> {
        let mut ids = RoaringBitmap::new();
        for (first, last) in Vec::<(u32, u32)>::deserialize(input)? {
            ids.insert_range(first..=last);
        }
        Ok(ids)
    }
}
