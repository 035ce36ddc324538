//! Executes the procedures that `rumordb backup` calls.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{Field, Schema};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rumordb_replication::NodeState;
use rumordb_replication::Replication;
use rumordb_sql::ResultColumn;
use rumordb_storage::{SnapshotPart, TableSnapshot};
use rumordb_transaction::{Reservation, decode_token, encode_token};
use rumordb_types::{ColumnType, PartitionId, SqlError, SqlResult, SqlState, Value, VersionVector};
use serde_json::json;
use tokio::sync::OwnedSemaphorePermit;

use super::cut::ReadKind;
use super::parquet_export::{FileChunks, ROW_GROUP_BYTES, encode_parquet, read_snapshot_batches};
use super::stores::decode_listings;
use super::{Outcome, RowSource, Rows, Session};
use crate::node::{EXPORT_BYTES, Node};
use crate::parser::{BackupCall, ExportSubject};
use crate::plan::check::list_current_checks;
use crate::plan::{STORE_SCHEMA, find_table};
use crate::system::{SystemTable, stream_local_conflicts};
use crate::values::{build_batch, read_rows};

/// How long a replica waits for the commits of the cut.
const CUT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long an export waits for other exports. `rumordb backup` then asks the next replica.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(10);
/// The uncompressed size from which a segment has a file of its own. Smaller ones are merged soon.
const MIN_SEPARATE_SEGMENT_BYTES: u64 = 1 << 20;

/// Returns the columns of the result of any [`BackupCall`].
pub fn describe_backup_call() -> Arc<[ResultColumn]> {
    [ResultColumn::new("data", ColumnType::Bytea)].into()
}

impl Session {
    pub(super) async fn execute_backup_call(&mut self, call: &BackupCall) -> SqlResult<Outcome> {
        let (mut reservation, mut permit) = (Reservation::default(), None);
        let chunks = match call.clone() {
            BackupCall::Start => encode_json(&self.plan_backup().await?),
            BackupCall::Export { token, partition, subject } => {
                let (cut, _) = decode_token(&self.node.token_key, &token)?;
                let replication = self.node.replication.clone();
                let mut cut = replication.expand_cut(&cut)?;
                replication.check_token(&mut cut)?;
                replication.catch_up_to_cut(partition, &cut.vector, CUT_TIMEOUT).await?;
                permit = Some(acquire_export_permit(&self.node).await?);
                reservation.resize_buffer(&self.node, EXPORT_BYTES)?;
                let open = move || open_export(&replication, partition, &cut.vector, subject);
                self.node.run_conversion(ROW_GROUP_BYTES, open).await?
            }
        };
        // The reservation is dropped first, so that the next export finds its memory free.
        let resources = (reservation, permit);
        let batches = chunks.map(move |chunk| {
            let _resources = &resources;
            build_batch(&describe_backup_call(), &[vec![Value::Bytes(chunk?)]])
        });
        let source = RowSource::Stream(batches.boxed());
        Ok(Outcome::Rows(Rows { columns: describe_backup_call(), source, command: "SELECT" }))
    }

    /// Returns the cut that a query would read, and each partition's replicas by preference.
    async fn plan_backup(&mut self) -> SqlResult<serde_json::Value> {
        // An operator needs a backup most during an outage. Its manifest keeps the notices.
        self.omit_silent_writers().await;
        self.refresh_token(ReadKind::Scan, &[]).await?;
        let read_plan = self.choose_read_plan(ReadKind::Scan).await?;
        let notices = self.take_notices().into_iter().map(|notice| notice.message);
        let notices = notices.chain(read_plan.notices).collect_vec();
        let replication = &self.node.replication;
        let (layout, states) =
            (self.backup_layout.insert(read_plan.layout), replication.list_node_states());
        let replicas = layout.partitions.iter().map(|partition| {
            let nodes = partition.replicas.iter();
            let nodes = nodes.sorted_by_key(|&&node| !states.contains(&(node, NodeState::Up)));
            nodes.filter_map(|&node| self.node.find_client_address(node)).collect_vec()
        });
        let cut = read_plan.cut.vector.iter();
        let cut = cut.map(|(origin, sequence)| (origin.to_string(), sequence));
        Ok(json!({
            "token": encode_token(&self.node.token_key, &replication.compact_cut(&read_plan.cut), &Default::default())?,
            "cut": cut.collect::<serde_json::Value>(),
            "notices": notices,
            "first_partition": layout.partitions[0].id,
            "replicas": replicas.collect_vec(),
        }))
    }
}

async fn acquire_export_permit(node: &Node) -> SqlResult<OwnedSemaphorePermit> {
    let permit = node.export_permits.clone().acquire_owned();
    tokio::time::timeout(PERMIT_TIMEOUT, permit).await.ok().and_then(Result::ok).ok_or_else(|| {
        let message = "out of memory: other exports hold the share of memory_limit_mib for backups";
        SqlError::new(SqlState::OUT_OF_MEMORY, message)
    })
}

fn open_export(
    replication: &Replication,
    partition: PartitionId,
    cut: &VersionVector,
    subject: ExportSubject,
) -> SqlResult<FileChunks> {
    let storage = replication.get_storage();
    match subject {
        ExportSubject::Catalog => {
            let catalog = storage.read_catalog(cut)?;
            let mut dump = catalog.build_dump();
            for table in dump.tables.iter_mut().map(|table| &mut table.definition) {
                table.checks = list_current_checks(&*find_table(&catalog, &table.name)?)?;
            }
            if let Some(table) = catalog.find_relation_in(STORE_SCHEMA, "publications")
                && table.view.is_none()
            {
                let snapshot = storage.read_snapshot(partition, &table.schema, cut)?;
                for batch in read_snapshot_batches(table.schema.clone(), snapshot) {
                    for listing in decode_listings(&read_rows(batch?.columns())?) {
                        catalog.add_listing_to_dump(&mut dump, &listing);
                    }
                }
            }
            Ok(encode_json(&dump))
        }
        ExportSubject::Conflicts => {
            let batches = stream_local_conflicts(replication, partition, cut.clone())?;
            let columns = SystemTable::Conflicts.list_columns();
            let fields = columns
                .iter()
                .map(|column| Field::new(&column.name, column.column_type.to_arrow(), true));
            encode_parquet(&Schema::new(fields.collect_vec()), batches)
        }
        ExportSubject::Table(ref name) | ExportSubject::TableFiles(ref name) => {
            let table = find_table(&*storage.read_catalog(cut)?, name)?;
            let mut snapshot = storage.read_snapshot(partition, &table.schema, cut)?;
            let schema = Arc::new(table.build_schema_without_dropped_columns());
            let encode_snapshot = move |snapshot| {
                let batches = read_snapshot_batches(schema.clone(), snapshot);
                encode_parquet(&schema.to_arrow(), stream::iter(batches).boxed())
            };
            // The file of a segment stays the same until one of its rows changes.
            let is_separate = |part: &mut SnapshotPart| {
                matches!(subject, ExportSubject::TableFiles(_))
                    && part.segment.get_value_byte_count() >= MIN_SEPARATE_SEGMENT_BYTES
            };
            let separate_parts = snapshot.parts.extract_if(.., is_separate).collect_vec();
            let first_file = encode_snapshot(snapshot)?;
            let other_files = stream::iter(separate_parts).map(move |part| {
                let chunks = encode_snapshot(TableSnapshot { parts: vec![part] })?;
                SqlResult::Ok(stream::iter([Ok(Vec::new())]).chain(chunks))
            });
            Ok(first_file.chain(other_files.try_flatten()).boxed())
        }
    }
}

fn encode_json(value: &impl serde::Serialize) -> FileChunks {
    let json = serde_json::to_vec_pretty(value);
    stream::iter([json.map_err(|error| SqlError::internal(error.to_string()))]).boxed()
}
