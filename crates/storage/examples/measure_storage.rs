//! Measures the CPU time of storage on one node's share of a workload, under a simulated clock.
//!
//! Usage: `measure_storage DIRECTORY ORIGIN_COUNT PHASE:STEP_COUNT...`. The node is one of 12 and
//! stores 3 partitions. A step is 100 ms and one `apply_deltas` call. The phases, with the rows per
//! step in the whole cluster:
//!
//! - `live`, `live-random`: 6,000 wide inserts, with ascending or random keys.
//! - `bulk`, `bulk-random`: a million narrow rows in blocks. `reload` repeats those of `bulk`.
//! - `update`: 600 increments of random rows of `bulk:10`. `counter`: 600 upserts of 100 keys.
//! - `export`, without steps: supplies, hashes and exports one whole replica.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::{Int64Array, RecordBatch};
use itertools::Itertools;
use rumordb_filesystem::DiskFileSystem;
use rumordb_storage::*;
use rumordb_types::array::read_value;
use rumordb_types::hash::hash_integer;
use rumordb_types::*;
use rumordb_workload::{Dataset, Table};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEP_MICROSECONDS: u64 = 100_000;
const LIVE_ROWS_PER_STEP: u64 = 6000;
const BULK_ROWS_PER_STEP: u64 = 1_000_000;
const CHANGES_PER_STEP: u64 = 600;
const FIRST_LIVE_INDEX: u64 = 300_000_000;
const DATASET: Dataset = Dataset { scale: 0.1, seed: 1, is_wide: false };
const BASKET_ROW_COUNT: usize = 10;

#[derive(Debug, Default)]
struct SimulatedClock(AtomicU64);

impl Clock for SimulatedClock {
    fn get_unix_microseconds(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

struct Benchmark {
    storage: Arc<Storage>,
    clock: Arc<SimulatedClock>,
    layout: Layout,
    partitions: Vec<Partition>,
    schema: Arc<TableSchema>,
    origin_count: u64,
    commit_count: u64,
    max_part_count: usize,
    /// The CPU seconds of each call, by name.
    samples: BTreeMap<&'static str, Vec<f64>>,
}

fn main() -> SqlResult<()> {
    let arguments = std::env::args().skip(1).collect_vec();
    let [directory, origin_count, phases @ ..] = &arguments[..] else {
        return Err(SqlError::internal("expected DIRECTORY ORIGIN_COUNT PHASE:STEP_COUNT..."));
    };
    let directory = tempfile::tempdir_in(directory)?;
    let mut benchmark =
        Benchmark::start(directory.path(), origin_count.parse().expect("a number"))?;
    for argument in phases {
        let (phase, step_count) = argument.split_once(':').unwrap_or((argument, "0"));
        if phase == "export" {
            benchmark.measure_whole_replica()?;
        }
        for step in 0..step_count.parse().expect("a number") {
            benchmark.run_step(phase, step)?;
        }
        benchmark.finish_maintenance()?;
        benchmark.print_results(argument)?;
    }
    Ok(())
}

fn build_sales_schema() -> Arc<TableSchema> {
    use ColumnType::*;
    let money = Numeric { precision: 10, scale: 2 };
    let types = [BigInt, Integer, BigInt, BigInt, Timestamp, Integer, money, Text];
    let columns = types.into_iter().zip(0..).map(|(column_type, id)| ColumnDefinition {
        id: ColumnId(id),
        name: format!("column_{id}"),
        column_type,
        is_nullable: true,
        is_hidden: false,
        missing_value: Value::Null,
    });
    let (name, columns) = ("sales".to_owned(), columns.collect());
    let distribution = Distribution::Hash(vec![0]);
    Arc::new(TableSchema { id: TableId(100), name, columns, primary_key: vec![0], distribution })
}

fn measure_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

impl Benchmark {
    fn start(directory: &Path, origin_count: u64) -> SqlResult<Self> {
        let (layout, clock) = (Layout::build_uniform(12, 3), Arc::<SimulatedClock>::default());
        let partitions = layout.list_node_partitions(NodeId(0)).cloned().collect_vec();
        let file_system = Arc::new(DiskFileSystem::open(directory)?);
        let storage = Storage::open(file_system, clock.clone(), &partitions, Default::default())?;
        let (schema, samples) = (build_sales_schema(), BTreeMap::new());
        Ok(Self {
            storage,
            clock,
            layout,
            partitions,
            schema,
            origin_count,
            commit_count: 0,
            max_part_count: 0,
            samples,
        })
    }

    fn measure_call<T>(&mut self, name: &'static str, call: impl FnOnce(&Storage) -> T) -> T {
        let start = measure_cpu_seconds();
        let result = call(&self.storage);
        self.samples.entry(name).or_default().push(measure_cpu_seconds() - start);
        result
    }

    fn run_step(&mut self, phase: &str, step: u64) -> SqlResult<()> {
        self.clock.0.fetch_add(STEP_MICROSECONDS, Ordering::Relaxed);
        let (partition, schema) = (self.partitions[0].id, self.schema.clone());
        let cut = self.storage.get_vector(partition);
        let deltas = self.build_deltas(self.generate_transactions(phase, step)?);
        self.measure_call("apply_deltas", |storage| storage.apply_deltas(deltas))?;
        while self.measure_call("run_maintenance", Storage::run_maintenance)? {}
        let snapshot = self.measure_call("read_snapshot", |storage| {
            storage.read_snapshot(partition, &schema, &cut)
        })?;
        self.max_part_count = self.max_part_count.max(snapshot.parts.len());
        self.measure_call("get_statistics", |storage| storage.get_statistics(partition, &schema))?;
        let mut keys = (step * 1000..).map(|index| DATASET.generate_sale(index).sale_id);
        let key = keys.find(|&key| self.layout.find_partition(hash_integer(key)) == partition);
        let keys = [vec![key.map_or(Value::Null, Value::Integer)]];
        self.measure_call("read_rows", |storage| {
            storage.read_rows(partition, &schema, &keys, &cut)
        })?;
        Ok(())
    }

    fn generate_transactions(&self, phase: &str, step: u64) -> SqlResult<Vec<MutationBody>> {
        let (kind, key_order) = phase.split_once('-').unwrap_or((phase, "ascending"));
        let row_count = match kind {
            "bulk" | "reload" => BULK_ROWS_PER_STEP,
            "live" => LIVE_ROWS_PER_STEP,
            _ => CHANGES_PER_STEP,
        };
        let first_index = if kind == "live" { FIRST_LIVE_INDEX } else { 0 } + step * row_count;
        let indices = first_index..first_index + row_count;
        let dataset = Dataset { is_wide: kind == "live", ..DATASET };
        let batch = dataset.generate_batch(Table::Sales, indices.clone());
        let choose_key = |index: u64| {
            let random = hash_integer(index as i64) >> 32;
            match kind {
                "update" => DATASET.generate_sale(random % (10 * BULK_ROWS_PER_STEP)).sale_id,
                "counter" => random as i64 % 100,
                _ if key_order == "random" => random as i64,
                _ => DATASET.generate_sale(index).sale_id,
            }
        };
        let mut columns = batch.columns().to_vec();
        columns[0] = Arc::new(Int64Array::from_iter_values(indices.map(choose_key)));
        if row_count == BULK_ROWS_PER_STEP {
            let batch = RecordBatch::try_new(batch.schema(), columns)?;
            return Ok(vec![MutationBody::Blocks(build_blocks(
                &self.schema,
                &[batch],
                &self.layout,
            )?)]);
        }
        let build_operation = |index| {
            let row: Vec<_> = columns.iter().map(|array| read_value(array, index)).try_collect()?;
            let action = AssignmentAction::Increment(Value::Integer(1));
            let assignments = vec![Assignment { column: ColumnId(5), action }];
            Ok(match kind {
                "update" => Operation::Update { key: row[..1].to_vec(), assignments },
                "counter" => Operation::Upsert {
                    row,
                    assignments,
                    branch: rumordb_types::UpsertBranch::Update,
                    defaults: Default::default(),
                },
                _ => Operation::Insert { row },
            })
        };
        let operations: Vec<_> =
            (0..batch.num_rows()).map(build_operation).collect::<SqlResult<_>>()?;
        Ok(operations
            .chunks(BASKET_ROW_COUNT)
            .map(|basket| MutationBody::Operations(basket.to_vec()))
            .collect())
    }

    fn build_deltas(&mut self, transactions: Vec<MutationBody>) -> Vec<Delta> {
        let mut deltas = BTreeMap::new();
        for (body, index) in transactions.into_iter().zip(0..) {
            let origin = OriginId(self.commit_count % self.origin_count);
            let sequence = self.commit_count / self.origin_count + 1;
            self.commit_count += 1;
            let commit = Commit {
                id: CommitId { origin, sequence },
                timestamp: HybridTimestamp(self.clock.get_unix_microseconds() + index * 100),
                dependencies: Dependencies { own_sequence: sequence - 1, ..Default::default() },
                mutations: vec![Mutation { schema: self.schema.clone(), body }],
            };
            let mut parts = commit.split_by_partition(&self.layout);
            for partition in self.partitions.iter().map(|partition| partition.id) {
                let empty = Delta { partition, origin, from: sequence - 1, to: 0, commits: vec![] };
                let delta = deltas.entry((partition, origin)).or_insert(empty);
                delta.to = sequence;
                delta.commits.extend(parts.remove(&partition));
            }
        }
        deltas.into_values().collect()
    }

    fn finish_maintenance(&mut self) -> SqlResult<()> {
        for _ in 0..3 {
            self.clock.0.fetch_add(100 * STEP_MICROSECONDS, Ordering::Relaxed);
            while self.measure_call("run_maintenance", Storage::run_maintenance)? {}
        }
        Ok(())
    }

    fn measure_whole_replica(&mut self) -> SqlResult<()> {
        let partition = self.partitions[0].id;
        let (mut after, up_to) = (VersionVector::default(), self.storage.get_vector(partition));
        while after != up_to {
            let read_delta =
                |storage: &Storage| storage.read_delta(partition, &after, &up_to, 2 << 20);
            if let Some(delta) = self.measure_call("read_delta", read_delta)? {
                after.join(&delta.build_end_vector());
            }
        }
        for _ in 0..2 {
            self.measure_call("summarize_replica", |storage| storage.summarize_replica(partition))?;
        }
        self.measure_call("export_replica", |storage| {
            storage.export_replica(partition, &mut std::io::sink())
        })
    }

    fn print_results(&mut self, phase: &str) -> SqlResult<()> {
        let partition = self.partitions[0].id;
        let snapshot = self.storage.read_snapshot(
            partition,
            &self.schema,
            &self.storage.get_vector(partition),
        )?;
        let sizes = snapshot
            .parts
            .iter()
            .map(|part| (part.segment.get_row_count(), part.segment.get_byte_count()));
        println!(
            "{phase}: rows and bytes of the segments of one partition: {:?}",
            sizes.collect_vec()
        );
        println!(
            "{:<20}{:>8}{:>12}{:>12}{:>12}",
            "CPU time", "calls", "total ms", "median ms", "max ms"
        );
        for (name, mut samples) in std::mem::take(&mut self.samples) {
            samples.sort_by(f64::total_cmp);
            let [total, median, maximum] =
                [samples.iter().sum(), samples[samples.len() / 2], samples[samples.len() - 1]]
                    .map(|time| time * 1e3);
            println!("{name:<20}{:>8}{total:>12.0}{median:>12.3}{maximum:>12.3}", samples.len());
        }
        println!("most parts in a snapshot: {}", std::mem::take(&mut self.max_part_count));
        // Only Linux has these files.
        let read_statistics =
            |name| std::fs::read_to_string(format!("/proc/self/{name}")).unwrap_or_default();
        let statistics = read_statistics("io") + &read_statistics("status");
        println!(
            "{}",
            statistics
                .lines()
                .filter(|line| line.contains("wchar") || line.contains("VmHWM"))
                .join(", ")
        );
        Ok(())
    }
}
