//! A node under test, and builders of its input.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::RecordBatch;
use itertools::Itertools;
use rumordb_catalog::{ColumnSpecification, TableDefinition};
use rumordb_filesystem::FileSystem;
use rumordb_storage::*;
use rumordb_types::array::{build_array, read_value};
use rumordb_types::*;

use crate::faulty_file_system::FaultyFileSystem;

pub type Row = Vec<Value>;

pub const SECOND: u64 = 1_000_000;
pub const QUANTITY: usize = 1;
pub const NOTE: usize = 2;

#[derive(Debug, Default)]
pub struct ManualClock(AtomicU64);

impl Clock for ManualClock {
    fn get_unix_microseconds(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// A node that stores every partition of its layout.
pub struct Node {
    pub storage: Arc<Storage>,
    pub file_system: Arc<FaultyFileSystem>,
    pub layout: Layout,
    clock: Arc<ManualClock>,
    options: StorageOptions,
}

impl Node {
    pub fn start(partition_count: u16, options: StorageOptions) -> Self {
        Self::start_with_layout(Layout::build_uniform(partition_count, 1), options)
    }

    pub fn start_with_layout(layout: Layout, options: StorageOptions) -> Self {
        let (file_system, clock) =
            (Arc::<FaultyFileSystem>::default(), Arc::<ManualClock>::default());
        let storage =
            Storage::open(file_system.clone(), clock.clone(), &layout.partitions, options.clone());
        Self { storage: storage.unwrap(), file_system, layout, clock, options }
    }

    pub fn start_default() -> Self {
        Self::start(2, StorageOptions::default())
    }

    pub fn open_storage(&self) -> SqlResult<Arc<Storage>> {
        let options = self.options.clone();
        Storage::open(
            self.file_system.clone(),
            self.clock.clone(),
            &self.layout.partitions,
            options,
        )
    }

    pub fn restart_process(&mut self) {
        self.storage = self.open_storage().unwrap();
    }

    pub fn lose_power(&mut self) {
        self.file_system = Arc::new(self.file_system.copy_durable_state());
        self.restart_process();
    }

    pub fn advance_clock(&self, microseconds: u64) {
        self.clock.0.fetch_add(microseconds, Ordering::Relaxed);
    }

    /// Runs all maintenance that is due now.
    pub fn run_due_maintenance(&self) {
        assert!((0..10_000).any(|_| !self.storage.run_maintenance().unwrap()), "maintenance loops");
    }

    /// Runs all maintenance that becomes due on an idle node.
    pub fn finish_maintenance(&self) {
        for _ in 0..4 {
            self.advance_clock(100 * SECOND);
            self.run_due_maintenance();
        }
    }

    pub fn list_partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        self.layout.partitions.iter().map(|partition| partition.id).collect_vec().into_iter()
    }

    /// Returns the deltas of `commit`, one for each partition.
    pub fn build_deltas(&self, commit: &Commit) -> Vec<Delta> {
        let CommitId { origin, sequence } = commit.id;
        let mut parts = commit.clone().split_by_partition(&self.layout);
        let build_delta = |partition| {
            let commits = parts.remove(&partition).into_iter().collect();
            Delta { partition, origin, from: sequence - 1, to: sequence, commits }
        };
        self.list_partitions().map(build_delta).collect()
    }

    pub fn apply_commit(&self, commit: &Commit) {
        let outcomes = self.storage.apply_deltas(self.build_deltas(commit)).unwrap();
        assert!(outcomes.iter().all(|outcome| *outcome == DeltaOutcome::Applied));
    }

    pub fn get_vector(&self) -> VersionVector {
        self.storage.get_vector(PartitionId(0))
    }

    pub fn read_table(&self, schema: &TableSchema) -> Vec<Row> {
        let snapshots = self.list_partitions().map(|id| self.read_snapshot(id, schema));
        snapshots.flat_map(|snapshot| list_rows(&snapshot, schema)).sorted().collect()
    }

    pub fn read_snapshot(&self, partition: PartitionId, schema: &TableSchema) -> TableSnapshot {
        self.storage.read_snapshot(partition, schema, &self.storage.get_vector(partition)).unwrap()
    }

    pub fn read_conflicts(&self) -> Vec<Conflict> {
        let read_partition = |id| self.storage.read_conflicts(id, &self.get_vector()).unwrap();
        self.list_partitions().flat_map(read_partition).collect()
    }

    /// Returns the export and the summary of each replica.
    pub fn export_replicas(&self) -> Vec<(Vec<u8>, ReplicaSummary)> {
        let export_replica = |partition| {
            let mut bytes = Vec::new();
            self.storage.export_replica(partition, &mut bytes).unwrap();
            (bytes, self.storage.summarize_replica(partition).unwrap())
        };
        self.list_partitions().map(export_replica).collect()
    }

    /// Pulls one batch of what `source` holds of `partition`, and returns whether there was any.
    pub fn pull_batch(&self, source: &Node, partition: PartitionId, byte_limit: usize) -> bool {
        let (after, up_to) =
            (self.storage.get_vector(partition), source.storage.get_vector(partition));
        let delta = source.storage.read_delta(partition, &after, &up_to, byte_limit).unwrap();
        assert_eq!(delta.is_none(), after.covers(&up_to));
        let outcomes = self.storage.apply_mixed_deltas(Vec::new(), Vec::from_iter(delta)).unwrap();
        assert!(outcomes.iter().all(|outcome| *outcome == DeltaOutcome::Applied));
        !outcomes.is_empty()
    }

    pub fn pull_all(&self, source: &Node, byte_limit: usize) {
        for partition in self.list_partitions() {
            while self.pull_batch(source, partition, byte_limit) {}
        }
    }

    /// Returns the paths and sizes of the files whose names end in `suffix`.
    pub fn list_files(&self, suffix: &str) -> Vec<(std::path::PathBuf, u64)> {
        let directory = Path::new("storage");
        let names = self.file_system.list_directory(directory).unwrap().into_iter();
        let paths = names.filter(|name| name.ends_with(suffix)).map(|name| directory.join(name));
        let get_size =
            |path: &Path| self.file_system.open_file(path).unwrap().get_length().unwrap();
        paths.map(|path| (path.clone(), get_size(&path))).collect()
    }
}

pub fn list_rows(snapshot: &TableSnapshot, schema: &TableSchema) -> Vec<Row> {
    let columns = schema.columns.iter().map(|column| (column.id, column.column_type)).collect_vec();
    let mut rows = Vec::new();
    for SnapshotPart { segment, excluded_rows } in &snapshot.parts {
        let arrays = segment.read_rows(&columns, 0..segment.get_row_count()).unwrap();
        let is_included =
            |&index: &usize| excluded_rows.as_ref().is_none_or(|rows| !rows.contains(index as u32));
        let read_row =
            |index| arrays.iter().map(|array| read_value(array, index).unwrap()).collect();
        rows.extend((0..segment.get_row_count()).filter(is_included).map(read_row));
    }
    rows.sort();
    rows
}

/// Returns `name (id BIGINT PRIMARY KEY, quantity SMALLINT NOT NULL, note TEXT)`.
pub fn build_definition(name: &str) -> TableDefinition {
    let columns = [
        ("id", ColumnType::BigInt),
        ("quantity", ColumnType::SmallInt),
        ("note", ColumnType::Text),
    ];
    let columns = columns.map(|(name, column_type)| ColumnSpecification {
        name: name.to_owned(),
        column_type,
        is_nullable: name == "note",
        is_hidden: false,
        missing_value: Value::Null,
        default: None,
    });
    TableDefinition {
        name: name.to_owned(),
        columns: columns.into(),
        primary_key: vec![0],
        distribution: Distribution::Hash(vec![0]),
        checks: Vec::new(),
    }
}

pub fn build_schema(definition: TableDefinition) -> Arc<TableSchema> {
    let name = definition.name.clone();
    let (mutation, _) = Catalog::default().build_create_mutation(definition).unwrap();
    Catalog::default()
        .apply_uncommitted(&mutation)
        .unwrap()
        .find_table(&name)
        .unwrap()
        .schema
        .clone()
}

pub fn build_row(id: i64, quantity: i64, note: &str) -> Row {
    vec![Value::Integer(id), Value::Integer(quantity), Value::Text(note.to_owned())]
}

pub fn build_mutation(schema: &Arc<TableSchema>, operations: Vec<Operation>) -> Mutation {
    Mutation { schema: schema.clone(), body: MutationBody::Operations(operations) }
}

pub fn build_inserts(schema: &Arc<TableSchema>, rows: &[Row]) -> Mutation {
    build_mutation(schema, rows.iter().map(|row| Operation::Insert { row: row.clone() }).collect())
}

pub fn build_bulk_mutation(schema: &Arc<TableSchema>, rows: &[Row], layout: &Layout) -> Mutation {
    let arrays = schema.columns.iter().enumerate().map(|(index, column)| {
        build_array(column.column_type, rows.iter().map(|row| &row[index])).unwrap()
    });
    let batch = RecordBatch::try_new(schema.to_arrow(), arrays.collect()).unwrap();
    let body = MutationBody::Blocks(build_blocks(schema, &[batch], layout).unwrap());
    Mutation { schema: schema.clone(), body }
}

pub fn build_commit(
    (origin, sequence): (u64, u64),
    timestamp: u64,
    seen: &VersionVector,
    mutations: Vec<Mutation>,
) -> Commit {
    let mut other_origins = seen.clone();
    let own_sequence = other_origins.remove_origin(OriginId(origin));
    Commit {
        id: CommitId { origin: OriginId(origin), sequence },
        timestamp: HybridTimestamp(timestamp),
        dependencies: Dependencies {
            own_sequence,
            other_origins: Arc::new(other_origins),
            rule: ConflictRule::default(),
        },
        mutations,
    }
}

/// Commits `mutations` to `origin` at `node`, having seen all that it holds.
pub fn commit_at(node: &Node, origin: u64, timestamp: u64, mutations: Vec<Mutation>) {
    let seen = node.get_vector();
    let sequence = seen.get_sequence(OriginId(origin)) + 1;
    node.apply_commit(&build_commit((origin, sequence), timestamp, &seen, mutations));
}

/// Gives each node the commits of the other, and checks that their replicas are then identical.
pub fn exchange_commits(left: &Node, right: &Node) {
    left.pull_all(right, 1 << 20);
    right.pull_all(left, 1 << 20);
    assert!(left.export_replicas() == right.export_replicas());
}
