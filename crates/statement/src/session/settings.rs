//! The run-time parameters of a session.
//!
//! A parameter whose other values would change results accepts only the value that rumordb
//! implements. Any other is refused with SQLSTATE 0A000, never ignored.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_execution::ResourceShare;
use rumordb_query::{JoinStrategy, PartialAggregates, QuerySettings, ShuffleScope};
use rumordb_sql::{TimeZone, parse_text};
use rumordb_types::hash::hash_bytes;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use crate::limits::check_complexity;
use crate::parser::parse_search_path;
use crate::principal::Principal;

const MAX_SEARCH_PATH_BYTES: usize = 10_000;
const SERVER_VERSION: &str = concat!("15.0 (rumordb ", env!("CARGO_PKG_VERSION"), ")");
const CPU_WEIGHT: &str = "rumordb.cpu_weight";
const MAX_MEMORY_PERCENT: &str = "rumordb.max_memory_percent";
const MAX_STALENESS: &str = "rumordb.max_staleness";
/// No cut is known to be more recent than 15 s, so a lower limit would fail queries without any fault.
const MIN_STALENESS_LIMIT: Duration = Duration::from_secs(20);
pub(super) const SESSION_AUTHORIZATION: &str = "session_authorization";
pub(super) const ROLE: &str = "role";
/// The value of [`ROLE`] for the role that has logged in.
pub(super) const NO_ROLE: &str = "none";

/// The values that a parameter accepts.
#[derive(Clone, Copy)]
enum Domain {
    ReadOnly,
    Text,
    Boolean,
    Duration,
    /// 0, or a duration of at least [`MIN_STALENESS_LIMIT`].
    Staleness,
    /// An integer from 1 to this, which only `ALTER ROLE` sets.
    RoleInteger(u16),
    JoinStrategy,
    SearchPath,
    TimeZone,
    /// One of these lowercase values.
    OneOf(&'static [&'static str]),
    /// One of these lowercase values, all of which mean the default.
    Synonyms(&'static [&'static str]),
}

/// Each parameter's name, default and domain, and whether the protocol reports its changes.
type Definition = (&'static str, &'static str, Domain, bool);

const ISOLATION_LEVELS: Domain =
    Domain::OneOf(&["repeatable read", "read committed", "read uncommitted"]);
const UTF8_NAMES: Domain = Domain::Synonyms(&["utf8", "utf-8", "'utf-8'", "unicode", "sql_ascii"]);

const DEFINITIONS: &[Definition] = &[
    ("application_name", "", Domain::Text, true),
    ("bytea_output", "hex", Domain::Synonyms(&["hex"]), false),
    ("check_function_bodies", "on", Domain::Boolean, false),
    ("client_encoding", "UTF8", UTF8_NAMES, true),
    ("client_min_messages", "notice", Domain::OneOf(&["notice", "warning", "error"]), false),
    ("DateStyle", "ISO, MDY", Domain::Synonyms(&["iso", "iso, mdy", "iso,mdy"]), true),
    ("default_table_access_method", "heap", Domain::Synonyms(&["heap"]), false),
    ("default_tablespace", "", Domain::Synonyms(&[""]), false),
    ("default_transaction_isolation", "repeatable read", ISOLATION_LEVELS, false),
    ("default_transaction_read_only", "off", Domain::Boolean, true),
    ("extra_float_digits", "1", Domain::OneOf(&["1", "2", "3"]), false),
    ("idle_in_transaction_session_timeout", "0", Domain::Duration, false),
    ("in_hot_standby", "off", Domain::ReadOnly, true),
    ("integer_datetimes", "on", Domain::ReadOnly, true),
    ("IntervalStyle", "postgres", Domain::Synonyms(&["postgres"]), true),
    ("is_superuser", "off", Domain::ReadOnly, true),
    ("jit", "off", Domain::Synonyms(&["off"]), false),
    // No statement ever waits for a lock.
    ("lock_timeout", "0", Domain::Duration, false),
    ("max_identifier_length", "63", Domain::ReadOnly, false),
    ("max_index_keys", "32", Domain::ReadOnly, false),
    ("password_encryption", "scram-sha-256", Domain::Synonyms(&["scram-sha-256"]), false),
    (ROLE, NO_ROLE, Domain::Text, false),
    // No table has a row security policy.
    ("row_security", "on", Domain::Boolean, false),
    ("rumordb.combiner", "on", Domain::Boolean, false),
    (CPU_WEIGHT, "100", Domain::RoleInteger(10_000), false),
    ("rumordb.join_strategy", "auto", Domain::JoinStrategy, false),
    ("rumordb.partial_aggregates", "on", Domain::OneOf(&["on", "off", "always"]), false),
    (MAX_MEMORY_PERCENT, "100", Domain::RoleInteger(100), false),
    (MAX_STALENESS, "0", Domain::Staleness, false),
    ("rumordb.shuffle_scope", "auto", Domain::OneOf(&ShuffleScope::NAMES), false),
    ("rumordb.skew_handling", "on", Domain::Boolean, false),
    ("search_path", "\"$user\", public", Domain::SearchPath, false),
    ("server_encoding", "UTF8", Domain::ReadOnly, true),
    ("server_version", SERVER_VERSION, Domain::ReadOnly, true),
    ("server_version_num", "150000", Domain::ReadOnly, false),
    (SESSION_AUTHORIZATION, "", Domain::ReadOnly, true),
    ("standard_conforming_strings", "on", Domain::Synonyms(&["on"]), true),
    ("statement_timeout", "0", Domain::Duration, false),
    ("synchronize_seqscans", "off", Domain::Boolean, false),
    ("synchronous_commit", "on", Domain::Synonyms(&["on"]), false),
    ("TimeZone", "UTC", Domain::TimeZone, true),
    // The defaults of these two are the values of the parameters with the prefix `default_`.
    ("transaction_isolation", "", ISOLATION_LEVELS, false),
    ("transaction_read_only", "", Domain::Boolean, false),
    ("xmloption", "content", Domain::Synonyms(&["content"]), false),
];

/// The units of a duration, largest first, in milliseconds.
const DURATION_UNITS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

/// The values of all parameters.
#[derive(Clone)]
pub struct Settings {
    /// The values that have been set, by the name in [`DEFINITIONS`].
    values: BTreeMap<&'static str, String>,
    /// The role that [`ROLE`] names, unless the session has the privileges of its login.
    assumed_role: Option<Principal>,
}

impl Settings {
    /// Returns the defaults for a session of `user`.
    pub fn new(user: String) -> Self {
        Self { values: BTreeMap::from([(SESSION_AUTHORIZATION, user)]), assumed_role: None }
    }

    /// Returns the approximate size in memory.
    pub(super) fn measure_size(&self) -> usize {
        /// An entry of the map, whose nodes can be half empty.
        const ENTRY_BYTES: usize = 2 * size_of::<(&str, String)>();
        size_of::<Self>()
            + self.values.values().map(|value| ENTRY_BYTES + value.len()).sum::<usize>()
    }

    /// Returns the value of `current_user`.
    pub(crate) fn get_current_user(&self) -> &str {
        self.values
            .get(ROLE)
            .filter(|name| *name != NO_ROLE)
            .map_or(self.get_user(), String::as_str)
    }

    /// Returns the role of `SET ROLE`, unless the session has the privileges of its login.
    pub(super) fn get_assumed_role(&self) -> Option<&Principal> {
        self.assumed_role.as_ref()
    }

    /// Sets [`ROLE`] to `name`, which stands for `assumed_role`.
    pub(super) fn set_role(&mut self, name: &str, assumed_role: Option<Principal>) {
        self.values.insert(ROLE, name.to_owned());
        self.assumed_role = assumed_role;
    }

    /// Sets [`ROLE`] to its value in `other`.
    pub(super) fn copy_role(&mut self, other: &Self) {
        self.set_role(
            other.values.get(ROLE).map_or(NO_ROLE, String::as_str),
            other.assumed_role.clone(),
        );
    }

    /// Returns the name of the role that has logged in.
    pub(crate) fn get_user(&self) -> &str {
        &self.values[SESSION_AUTHORIZATION]
    }

    /// Returns `application_name`, truncated to PostgreSQL's 63 bytes.
    pub fn get_application_name(&self) -> &str {
        let name = self.values.get("application_name").map_or("", String::as_str);
        &name[..name.floor_char_boundary(63)]
    }

    /// Returns the spelling in PostgreSQL of the parameter `name`.
    pub(crate) fn find_canonical_name(name: &str) -> SqlResult<&'static str> {
        find_definition(name).map(|definition| definition.0)
    }

    /// Returns the value of the parameter `name`.
    pub(crate) fn get_value(&self, name: &str) -> SqlResult<String> {
        find_definition(name).map(|definition| self.get_defined_value(definition).to_owned())
    }

    /// Sets the parameter `name` to `value`, or else to its value in `initial`.
    pub(crate) fn set_value(
        &mut self,
        name: &str,
        value: Option<&str>,
        initial: &Self,
    ) -> SqlResult<()> {
        let definition @ &(name, _, domain, _) = find_definition(name)?;
        if matches!(domain, Domain::RoleInteger(_)) {
            let message = format!("parameter \"{name}\" can be changed only by ALTER ROLE");
            return Err(SqlError::new(SqlState::CANT_CHANGE_RUNTIME_PARAM, message));
        }
        let value = value.map(|value| normalize_value(definition, value)).transpose()?;
        match value.or_else(|| initial.values.get(name).cloned()) {
            Some(value) => self.values.insert(name, value),
            None => self.values.remove(name),
        };
        Ok(())
    }

    /// Checks `ALTER ROLE ... SET name = value`, and returns both as `SHOW` prints them.
    pub(crate) fn normalize_role_default(
        name: &str,
        value: Option<&str>,
    ) -> SqlResult<(&'static str, Option<String>)> {
        let definition @ &(name, ..) = find_definition(name)?;
        if name.starts_with("transaction_") {
            let message = format!("parameter \"{name}\" cannot be set for a role");
            return Err(SqlError::new(SqlState::CANT_CHANGE_RUNTIME_PARAM, message)
                .with_hint(format!("Set default_{name} instead.")));
        }
        Ok((name, value.map(|value| normalize_value(definition, value)).transpose()?))
    }

    /// Applies a result of [`Self::normalize_role_default`].
    pub(crate) fn set_role_default(&mut self, name: &str, value: &str) -> SqlResult<()> {
        self.values.insert(Self::find_canonical_name(name)?, value.to_owned());
        Ok(())
    }

    /// Returns the share of each node's CPU time and memory that the queries of the role have.
    pub(crate) fn get_resource_share(&self) -> ResourceShare {
        let find_number = |name| self.values.get(name)?.parse().ok();
        let default = ResourceShare::default();
        ResourceShare {
            role_hash: hash_bytes(self.get_user().as_bytes()),
            cpu_weight: find_number(CPU_WEIGHT).unwrap_or(default.cpu_weight),
            memory_percent: find_number(MAX_MEMORY_PERCENT).unwrap_or(default.memory_percent),
        }
    }

    /// Iterates over the name and the value of each parameter.
    pub fn list_values(&self) -> impl Iterator<Item = (&'static str, &str)> {
        DEFINITIONS.iter().map(|definition| (definition.0, self.get_defined_value(definition)))
    }

    /// Iterates over the reported parameters whose values differ from those in `previous`.
    pub fn list_changes_to_report<'a>(
        &'a self,
        previous: Option<&'a Self>,
    ) -> impl Iterator<Item = (&'static str, &'a str)> {
        DEFINITIONS.iter().filter(|(.., is_reported)| *is_reported).filter_map(move |definition| {
            let value = self.get_defined_value(definition);
            let previous_value = previous.map(|previous| previous.get_defined_value(definition));
            (previous_value != Some(value)).then_some((definition.0, value))
        })
    }

    /// Returns `statement_timeout`, unless it is 0.
    pub fn get_statement_timeout(&self) -> Option<Duration> {
        self.get_timeout("statement_timeout")
    }

    /// Returns `idle_in_transaction_session_timeout`, unless it is 0.
    pub fn get_idle_transaction_timeout(&self) -> Option<Duration> {
        self.get_timeout("idle_in_transaction_session_timeout")
    }

    /// Returns `rumordb.max_staleness`, unless it is 0.
    pub(crate) fn get_max_staleness(&self) -> Option<Duration> {
        self.get_timeout(MAX_STALENESS)
    }

    fn get_timeout(&self, name: &str) -> Option<Duration> {
        let milliseconds = parse_duration(self.values.get(name)?)?;
        (milliseconds > 0).then(|| Duration::from_millis(milliseconds))
    }

    /// Returns `search_path`, unless it has its default.
    pub(crate) fn get_search_path(&self) -> Option<&str> {
        self.values.get("search_path").map(String::as_str)
    }

    /// Returns `TimeZone`.
    pub fn get_time_zone(&self) -> TimeZone {
        let zone = self.values.get("TimeZone").and_then(|name| TimeZone::parse_name(name).ok());
        zone.unwrap_or(TimeZone::UTC)
    }

    /// Returns whether the transaction is read-only.
    pub(crate) fn is_read_only(&self) -> bool {
        let value = self.values.get("transaction_read_only");
        value
            .or_else(|| self.values.get("default_transaction_read_only"))
            .is_some_and(|value| value == "on")
    }

    /// Restores the access mode of the open transaction, which a new default does not change.
    pub(crate) fn keep_access_mode(&mut self, is_read_only: bool) {
        if self.is_read_only() != is_read_only {
            let value = if is_read_only { "on" } else { "off" };
            self.values.insert("transaction_read_only", value.into());
        }
    }

    /// Returns whether `client_min_messages` lets a warning, or else a notice, reach the client.
    pub(crate) fn allows_message(&self, is_warning: bool) -> bool {
        self.values
            .get("client_min_messages")
            .is_none_or(|level| level == "notice" || (is_warning && level == "warning"))
    }

    /// Returns the settings of the distributed planner.
    pub(crate) fn get_query_settings(&self) -> QuerySettings {
        let is_enabled = |name| self.values.get(name).is_none_or(|value| value == "on");
        let join_strategy =
            self.values.get("rumordb.join_strategy").and_then(|name| name.parse().ok());
        let scope_name = self.values.get("rumordb.shuffle_scope").map(String::as_str);
        let scope_index = ShuffleScope::NAMES.iter().position(|&name| Some(name) == scope_name);
        QuerySettings {
            shuffle_scope: ShuffleScope::ALL[scope_index.unwrap_or(0)],
            join_strategy: join_strategy.unwrap_or(JoinStrategy::Auto),
            skew_handling: is_enabled("rumordb.skew_handling"),
            combiner: is_enabled("rumordb.combiner"),
            partial_aggregates: match self
                .values
                .get("rumordb.partial_aggregates")
                .map(String::as_str)
            {
                Some("off") => PartialAggregates::Off,
                Some("always") => PartialAggregates::Always,
                _ => PartialAggregates::On,
            },
        }
    }

    fn get_defined_value(&self, &(name, default, ..): &Definition) -> &str {
        let is_default_of = |other: &&Definition| other.0.strip_prefix("default_") == Some(name);
        match (self.values.get(name), DEFINITIONS.iter().find(is_default_of)) {
            (Some(value), _) => value,
            (None, Some(definition)) => self.get_defined_value(definition),
            (None, None) => default,
        }
    }
}

fn find_definition(name: &str) -> SqlResult<&'static Definition> {
    DEFINITIONS.iter().find(|definition| definition.0.eq_ignore_ascii_case(name)).ok_or_else(|| {
        let lowercase = name.to_ascii_lowercase();
        let is_custom = name.contains('.') && !lowercase.starts_with("rumordb.");
        if is_custom
            || include_str!("unsupported_settings.txt")
                .split_ascii_whitespace()
                .any(|known| known == lowercase)
        {
            return SqlError::unsupported(format_args!("the configuration parameter \"{name}\""));
        }
        let message = format!("unrecognized configuration parameter \"{name}\"");
        SqlError::new(SqlState::UNDEFINED_OBJECT, message)
    })
}

/// Returns `value` as `SHOW` prints it.
fn normalize_value(&(name, default, domain, _): &Definition, value: &str) -> SqlResult<String> {
    let lowercase = value.to_ascii_lowercase();
    let normalized = match domain {
        Domain::ReadOnly => {
            let message = format!("parameter \"{name}\" cannot be changed");
            return Err(SqlError::new(SqlState::CANT_CHANGE_RUNTIME_PARAM, message));
        }
        // The protocol reports the value in a short message.
        Domain::Text => {
            Some(value.chars().filter(|&character| character != '\0').take(63).collect())
        }
        Domain::Boolean => parse_text(ColumnType::Boolean, value)
            .ok()
            .map(|parsed| if parsed == Value::Boolean(true) { "on" } else { "off" }.to_owned()),
        Domain::Staleness
            if parse_duration(&lowercase).is_some_and(|milliseconds| {
                (1..MIN_STALENESS_LIMIT.as_millis() as u64).contains(&milliseconds)
            }) =>
        {
            let message = format!(
                "parameter \"{name}\" must be 0 or at least {MIN_STALENESS_LIMIT:?}, not \"{value}\""
            );
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        Domain::Duration | Domain::Staleness => parse_duration(&lowercase).map(format_duration),
        Domain::RoleInteger(max) => {
            let number = value.trim().parse().ok().filter(|number| (1..=max).contains(number));
            let Some(number) = number else {
                let message = format!(
                    "parameter \"{name}\" must be an integer from 1 to {max}, not \"{value}\""
                );
                return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
            };
            Some(number.to_string())
        }
        Domain::SearchPath => {
            check_complexity(value.len(), MAX_SEARCH_PATH_BYTES, "bytes of search_path")?;
            parse_search_path(value).map(|_| value.to_owned())
        }
        Domain::TimeZone => Some(TimeZone::normalize_setting(value)?),
        Domain::JoinStrategy => Some(value.parse::<JoinStrategy>()?.to_string()),
        Domain::OneOf(values) | Domain::Synonyms(values)
            if !values.contains(&lowercase.as_str()) =>
        {
            return Err(SqlError::unsupported(format_args!("{name} = '{value}'"))
                .with_hint(format!("Available values: {}.", values.join("; "))));
        }
        Domain::OneOf(_) => Some(lowercase),
        Domain::Synonyms(_) => Some(default.to_owned()),
    };
    normalized.ok_or_else(|| {
        let message = format!("invalid value for parameter \"{name}\": \"{value}\"");
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
    })
}

/// Returns the milliseconds of a duration such as `250` or `1.5s`.
fn parse_duration(text: &str) -> Option<u64> {
    let number = text.trim().trim_end_matches(char::is_alphabetic);
    let unit = Some(&text.trim()[number.len()..]).filter(|unit| !unit.is_empty()).unwrap_or("ms");
    let (_, factor) = DURATION_UNITS.iter().find(|(name, _)| *name == unit)?;
    let milliseconds = (number.trim().parse::<f64>().ok()? * *factor as f64).round();
    (0.0..=f64::from(i32::MAX)).contains(&milliseconds).then_some(milliseconds as u64)
}

fn format_duration(milliseconds: u64) -> String {
    match DURATION_UNITS.iter().find(|(_, factor)| milliseconds.is_multiple_of(*factor)) {
        Some((unit, factor)) if milliseconds > 0 => format!("{}{unit}", milliseconds / factor),
        _ => "0".to_owned(),
    }
}
