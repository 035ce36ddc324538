//! The node's files of logins, denials and DDL, with one JSON object in each line.
//!
//! Each file has a thread, which appends and syncs the queued records together. A disk that fails or hangs
//! stops no login and no statement: the records are then counted as lost.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use chrono::{DateTime, Utc};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use itertools::Itertools;
use serde::Serialize;
use tokio::sync::{mpsc, oneshot};

/// At this size a file replaces its predecessor, whose name has the suffix `.1`.
const MAX_FILE_BYTES: u64 = if cfg!(test) { 1000 } else { 64 << 20 };
const QUEUE_LENGTH: usize = 16_384;
/// The pause between two syncs of logins, which would otherwise compete with those of commits.
const ACCESS_SYNC_INTERVAL: Duration = Duration::from_millis(200);
/// How long a commit waits for its records.
const SYNC_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_STATEMENT_BYTES: usize = 64 << 10;
const MAX_NAME_BYTES: usize = 256;

/// The audit files of a node.
pub struct AuditLog {
    access: AuditFile,
    changes: AuditFile,
}

/// One line of a file.
#[derive(Clone, Serialize)]
pub(crate) struct AuditRecord {
    pub time: DateTime<Utc>,
    pub event: &'static str,
    pub user: String,
    pub address: IpAddr,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pid: Option<i32>,
    /// That of `SET ROLE`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statement: Option<String>,
    /// A SQLSTATE. The message can hold a value.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

/// Records, and the channel that is closed once they are durable or lost.
type Request = (Vec<AuditRecord>, Option<oneshot::Sender<()>>);

struct AuditFile {
    sender: mpsc::Sender<Request>,
    lost_count: Arc<AtomicU64>,
}

impl AuditRecord {
    pub fn new(event: &'static str, user: &str, address: IpAddr) -> Self {
        let user = user[..user.floor_char_boundary(MAX_NAME_BYTES)].to_owned();
        let (pid, role, statement, error) = Default::default();
        Self {
            time: Utc::now(),
            event,
            user,
            address: address.to_canonical(),
            pid,
            role,
            statement,
            error,
        }
    }
}

impl AuditLog {
    /// Starts the threads that write the files in `directory`. They end when the result is dropped.
    pub fn start(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            access: AuditFile::start(directory.join("access.jsonl"), ACCESS_SYNC_INTERVAL)?,
            changes: AuditFile::start(directory.join("changes.jsonl"), Duration::ZERO)?,
        })
    }

    /// Queues `record`, a login or a denial.
    pub(crate) fn record_access(&self, record: AuditRecord) {
        self.access.send_request((vec![record], None));
    }

    /// Returns once `records` are durable or lost, or after [`SYNC_TIMEOUT`].
    pub(crate) async fn record_changes(&self, records: Vec<AuditRecord>) {
        let (sender, receiver) = oneshot::channel();
        self.changes.send_request((records, Some(sender)));
        if tokio::time::timeout(SYNC_TIMEOUT, receiver).await.is_err() {
            tracing::warn!("the audit log is not synced after {SYNC_TIMEOUT:?}");
        }
    }
}

impl AuditFile {
    fn start(path: PathBuf, sync_interval: Duration) -> io::Result<Self> {
        let (sender, mut receiver) = mpsc::channel::<Request>(QUEUE_LENGTH);
        let lost_count = Arc::new(AtomicU64::new(0));
        let file = Self { sender, lost_count: lost_count.clone() };
        std::thread::Builder::new().name("audit-log".into()).spawn(move || {
            let mut requests = Vec::new();
            while receiver.blocking_recv_many(&mut requests, QUEUE_LENGTH) > 0 {
                let records = requests.iter().flat_map(|request| &request.0).collect_vec();
                let earlier_count = lost_count.swap(0, Ordering::Relaxed);
                if let Err(error) = append_records(&path, earlier_count, &records) {
                    lost_count.fetch_add(earlier_count + records.len() as u64, Ordering::Relaxed);
                    if earlier_count == 0 {
                        tracing::error!(%error, path = %path.display(), "cannot write the audit log");
                    }
                }
                requests.clear();
                std::thread::sleep(sync_interval);
            }
        })?;
        Ok(file)
    }

    fn send_request(&self, request: Request) {
        if let Err(error) = self.sender.try_send(request) {
            self.lost_count.fetch_add(error.into_inner().0.len() as u64, Ordering::Relaxed);
        }
    }
}

/// Durably appends `records` to the file at `path`, after a line with `lost_count` unless that is 0. It opens
/// the file each time, so an operator can move it.
fn append_records(path: &Path, lost_count: u64, records: &[&AuditRecord]) -> io::Result<()> {
    let directory = path.with_file_name("");
    if !directory.exists() {
        DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        File::open(directory.join(".."))?.sync_all()?;
    }
    if path.metadata().is_ok_and(|metadata| metadata.len() >= MAX_FILE_BYTES) {
        std::fs::rename(path, path.with_added_extension("1"))?;
    }
    let mut file = File::options().read(true).append(true).create(true).mode(0o600).open(path)?;
    let (length, mut last_byte, mut text) = (file.metadata()?.len(), [b'\n'], Vec::new());
    file.read_at(&mut last_byte, length.saturating_sub(1))?;
    // A crash or a full disk can leave part of a line.
    text.extend((last_byte != [b'\n']).then_some(b'\n'));
    if lost_count > 0 {
        writeln!(
            text,
            "{}",
            serde_json::json!({"time": Utc::now(), "event": "records_lost", "count": lost_count})
        )?;
    }
    for record in records {
        serde_json::to_writer(&mut text, record)?;
        text.push(b'\n');
    }
    file.write_all(&text)?;
    file.sync_data()?;
    if length == 0 { File::open(directory)?.sync_all() } else { Ok(()) }
}

/// Returns `sql` without comments and with `?` for each literal, which can be a password or personal data.
/// If `sql` is truncated within a token, the result ends before that.
pub(crate) fn redact_statement(sql: &str) -> String {
    let mut tokens = Vec::new();
    let is_complete = Tokenizer::new(&PostgreSqlDialect {}, sql)
        .with_unescape(false)
        .tokenize_with_location_into_buf(&mut tokens)
        .is_ok();
    let mut keywords = tokens.iter().filter_map(|token| match &token.token {
        Token::Word(word) => Some(word.keyword),
        _ => None,
    });
    let defines_role =
        matches!(keywords.nth(1), Some(Keyword::ROLE | Keyword::USER | Keyword::GROUP));
    let mut follows_password = false;
    let words = tokens.into_iter().map(|token| match token.token {
        Token::Whitespace(_) => " ".to_owned(),
        // A password can also have the form of a name.
        Token::Word(word)
            if std::mem::replace(
                &mut follows_password,
                defines_role && word.keyword == Keyword::PASSWORD,
            ) && word.keyword != Keyword::NULL =>
        {
            "?".to_owned()
        }
        Token::Word(word) => word.to_string(),
        // Any other token with a letter, a digit or a quote is a literal or a parameter.
        token => {
            follows_password = false;
            Some(token.to_string())
                .filter(|text| {
                    !text.contains(|symbol: char| symbol.is_alphanumeric() || "'$".contains(symbol))
                })
                .unwrap_or_else(|| "?".to_owned())
        }
    });
    let mut text =
        words.dedup_by(|left, right| left == " " && right == " ").join("").trim().to_owned();
    if !is_complete || text.len() > MAX_STATEMENT_BYTES {
        text.truncate(text.floor_char_boundary(MAX_STATEMENT_BYTES));
        text.push_str(" ...");
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redaction_removes_each_form_of_literal() {
        for literal in [
            "'a''b'",
            "E'a\\'b'",
            "$$-$$",
            "$tag$secret$tag$",
            "U&'secret'",
            "1.5e3",
            "x'ff'",
            "'!'",
            "\"secret\"",
            "secret",
        ] {
            let sql = format!("ALTER ROLE \"A\"\"b\" /* secret */\n PASSWORD {literal} -- secret");
            assert_eq!(redact_statement(&sql), "ALTER ROLE \"A\"\"b\" PASSWORD ?");
        }
        assert_eq!(redact_statement("SELECT (a + 1), 'secr"), "SELECT (a + ?), ...");
    }

    #[tokio::test]
    async fn failed_writes_are_counted_and_a_full_file_is_rotated() {
        let directory = tempfile::tempdir().unwrap();
        let (log, path) =
            (AuditLog::start(directory.path()).unwrap(), directory.path().join("changes.jsonl"));
        let write_records = async |count| {
            let (sender, receiver) = oneshot::channel();
            let record = AuditRecord::new("change", "analyst", [127, 0, 0, 1].into());
            log.changes.send_request((vec![record; count], Some(sender)));
            receiver.await.unwrap_err();
        };
        std::os::unix::fs::symlink("missing/file", &path).unwrap();
        write_records(3).await;
        std::fs::remove_file(&path).unwrap();
        std::fs::write(&path, "{\"time").unwrap();
        write_records(20).await;
        write_records(1).await;
        let old_text = std::fs::read_to_string(path.with_added_extension("1")).unwrap();
        let values = old_text.lines().skip(1).map(|line| serde_json::from_str(line).unwrap());
        let values: Vec<serde_json::Value> = values.collect();
        assert_eq!((values.len(), &values[0]["count"]), (21, &3.into()));
        assert_eq!(std::fs::read_to_string(path).unwrap().lines().count(), 1);
    }
}
