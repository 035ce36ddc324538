//! The session settings that affect distributed planning.

use std::fmt;
use std::str::FromStr;

pub use rumordb_fusion::PartialAggregates;
use rumordb_types::{SqlError, SqlResult, SqlState};

/// The values of the session parameters `rumordb.NAME`, for each field `NAME`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct QuerySettings {
    /// The strategy to use for every join where it is valid.
    pub join_strategy: JoinStrategy,
    /// Whether a hash shuffle keeps the rows of heavy hitters on their nodes.
    pub skew_handling: bool,
    /// Whether rows are aggregated before they move.
    pub combiner: bool,
    /// The nodes among which a large hash shuffle moves rows.
    pub shuffle_scope: ShuffleScope,
    /// Whether repeated aggregations keep and use the partial aggregates of segments.
    pub partial_aggregates: PartialAggregates,
}

impl Default for QuerySettings {
    fn default() -> Self {
        Self {
            join_strategy: JoinStrategy::Auto,
            skew_handling: true,
            combiner: true,
            shuffle_scope: ShuffleScope::Auto,
            partial_aggregates: PartialAggregates::On,
        }
    }
}

impl QuerySettings {
    /// Returns whether a setting forces a part of the plan. Kept aggregates change no plan.
    pub(crate) fn forces_strategy(&self) -> bool {
        *self != Self { partial_aggregates: self.partial_aggregates, ..Self::default() }
    }

    /// Returns whether a plan may ship keys to reduce rows, as fused scans do too.
    pub(crate) fn allows_semi_join(&self) -> bool {
        matches!(self.join_strategy, JoinStrategy::Auto | JoinStrategy::SemiJoin)
    }
}

/// A value of `rumordb.join_strategy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum JoinStrategy {
    /// The strategy with the lowest estimated cost.
    Auto,
    /// Repartitions the inputs by the hash of the join key.
    Shuffle,
    /// Sends one input to every task of the other.
    Broadcast,
    /// Sends join keys first, and then only the rows that match them.
    SemiJoin,
}

impl JoinStrategy {
    /// Every value of the setting.
    pub const ALL: [Self; 4] = [Self::Auto, Self::Shuffle, Self::Broadcast, Self::SemiJoin];
}

impl fmt::Display for JoinStrategy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Auto => "auto",
            Self::Shuffle => "shuffle",
            Self::Broadcast => "broadcast",
            Self::SemiJoin => "semi_join",
        })
    }
}

impl FromStr for JoinStrategy {
    type Err = SqlError;

    fn from_str(text: &str) -> SqlResult<Self> {
        let is_named = |strategy: &Self| strategy.to_string().eq_ignore_ascii_case(text);
        Self::ALL.into_iter().find(is_named).ok_or_else(|| {
            let message =
                format!("invalid value for parameter \"rumordb.join_strategy\": \"{text}\"");
            let names = Self::ALL.map(|strategy| strategy.to_string()).join(", ");
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
                .with_hint(format!("Available values: {names}."))
        })
    }
}

/// A value of `rumordb.shuffle_scope`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ShuffleScope {
    /// The scope with the lowest estimated time.
    Auto,
    /// Rows move among the nodes of all regions.
    Cluster,
    /// The query runs in the coordinator's region alone.
    OneRegion,
    /// Every region scans all partitions, and keeps the rows of its part of the keys.
    EachRegion,
}

impl ShuffleScope {
    /// Every value of the setting.
    pub const ALL: [Self; 4] = [Self::Auto, Self::Cluster, Self::OneRegion, Self::EachRegion];
    /// The name of each of [`Self::ALL`].
    pub const NAMES: [&str; 4] = ["auto", "cluster", "one_region", "each_region"];
}
