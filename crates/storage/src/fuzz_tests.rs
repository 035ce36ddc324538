//! Wrong deltas, log records, manifests and commit indexes whose checksums are valid. What storage
//! accepts is then read in every way.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::RecordBatch;
use rumordb_catalog::{ColumnSpecification, TableDefinition};
use rumordb_filesystem::{FileSystem, MemoryFileSystem};
use rumordb_fuzz::{fuzz_decoder, fuzz_messages};
use rumordb_types::array::build_array;
use rumordb_types::compression::decompress_frame;
use rumordb_types::*;
use serde::ser::SerializeTuple;

use crate::commit_index::{CommitIndex, CommitIndexDescriptor, CommitSummary};
use crate::encoding::{compress_value, decode_value, decompress_value, encode_value};
use crate::files::{Blob, FileId, FileStore};
use crate::*;

const MANIFEST_PATH: &str = "storage/manifest";
const PARTITION: PartitionId = PartitionId(0);

#[test]
fn fuzz_compressed_values() {
    let compressed = compress_value(&build_deltas()).unwrap();
    fuzz_decoder(vec![compressed[..compressed.len() - 4].to_vec()], |input| {
        let bytes = [input, &crc32fast::hash(input).to_le_bytes()].concat();
        decompress_value::<Vec<Delta>>(&bytes, "the input").ok()
    });
}

#[test]
fn fuzz_deltas() {
    fuzz_decoder(vec![encode_value(&build_deltas())], |input| {
        let deltas = decode_value(input, "the input").ok()?;
        let storage = open_storage(&Arc::default())?;
        storage.apply_deltas(deltas).ok()?;
        read_replica(&storage)
    });
}

#[test]
fn fuzz_log_records() {
    let disk = Arc::default();
    let storage = open_storage(&disk).unwrap();
    storage.apply_deltas(build_deltas()).unwrap();
    let path = find_log_file(&disk);
    let record = disk.read_file(&path).unwrap();
    let (version, deltas_length) =
        (&record[..4], u64::from_le_bytes(record[4..12].try_into().unwrap()));
    let (deltas, blocks) = record[24..].split_at(deltas_length as usize);
    // The input starts with a mask for each of the two lengths in the header.
    fuzz_decoder(vec![[vec![0; 16], deltas.to_vec()].concat()], |input| {
        let (masks, deltas) = input.split_at_checked(16)?;
        let lengths = [deltas.len(), blocks.len()].map(|length| (length as u64).to_le_bytes());
        let lengths = lengths.as_flattened().iter().zip(masks).map(|(byte, mask)| byte ^ mask);
        let header = [version, &Vec::from_iter(lengths)].concat();
        let checksum = crc32fast::hash(&[&header, deltas, blocks].concat()).to_le_bytes();
        read_with_file(&disk, &path, &[&header, &checksum[..], deltas, blocks].concat())
    });
}

#[test]
fn fuzz_manifests() {
    let disk = Arc::<MemoryFileSystem>::default();
    let storage = open_storage(&disk).unwrap();
    let empty_manifest = disk.read_file(MANIFEST_PATH.as_ref()).ok();
    storage.apply_deltas(build_deltas()).unwrap();
    while storage.run_maintenance().unwrap() {}
    let manifest = disk.read_file(MANIFEST_PATH.as_ref()).unwrap();
    assert_ne!(Some(&manifest), empty_manifest.as_ref(), "expected a checkpoint");
    let (header, body) =
        manifest.split_at(manifest.iter().position(|&byte| byte == b'\n').unwrap() + 1);
    fuzz_decoder(vec![decompress_bytes(body)], |input| {
        let contents = [header, &compress_value(&RawBytes(input)).unwrap()].concat();
        read_with_file(&disk, MANIFEST_PATH.as_ref(), &contents)
    });
}

/// The input is the summary and the rows of a directory's only page, followed by that page.
#[test]
fn fuzz_commit_indexes() {
    let files = FileStore::new(Arc::new(MemoryFileSystem::default()), &StorageOptions::default());
    fuzz_messages(&[], |input| {
        let ((summary, rows), page): ((CommitSummary, std::ops::Range<u32>), _) =
            postcard::take_from_bytes(input).ok()?;
        let mut bytes = compress_value(&RawBytes(page)).unwrap();
        let page_length = bytes.len() as u64;
        bytes.extend(compress_value(&vec![(&summary, 1_usize, rows, 0..page_length)]).unwrap());
        let directory_bytes = page_length..bytes.len() as u64;
        let descriptor = encode_value(&(Blob::Memory(bytes.into()), summary, directory_bytes));
        let descriptor: CommitIndexDescriptor =
            decode_value(&descriptor, "the descriptor").unwrap();
        let index = CommitIndex::open(descriptor, &files).ok()?;
        index.read_provenances(&[0, 1]).ok();
        index.find_rows_outside(&VersionVector::from_iter([(OriginId(1), 1)])).ok();
        index.visit_runs(|_| Ok(())).ok()
    });
}

#[test]
fn fuzz_peer_catalogs() {
    let storage = open_storage(&Arc::default()).unwrap();
    storage.apply_deltas(build_deltas()).unwrap();
    fuzz_decoder(vec![storage.encode_catalog()], |input| {
        let storage = open_storage(&Arc::default())?;
        storage.merge_catalog(input).ok()?;
        Some(storage.get_catalog().list_tables().count())
    });
}

/// Serializes as its bytes, without a length.
struct RawBytes<'a>(&'a [u8]);

impl serde::Serialize for RawBytes<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

#[derive(Debug)]
struct ConstantClock;

impl Clock for ConstantClock {
    fn get_unix_microseconds(&self) -> u64 {
        0
    }
}

/// Returns the encoding inside a result of `compress_value`, which ends with a length and a checksum.
fn decompress_bytes(compressed: &[u8]) -> Vec<u8> {
    decompress_frame(&compressed[..compressed.len() - 12], &[], usize::MAX).unwrap()
}

fn find_log_file(disk: &MemoryFileSystem) -> PathBuf {
    let mut paths = (0..10).map(|number| FileId::Log(number).build_path());
    paths.find(|path| disk.open_file(path).is_ok()).unwrap()
}

fn open_storage(disk: &Arc<MemoryFileSystem>) -> Option<Arc<Storage>> {
    let options =
        StorageOptions { checkpoint_byte_count: 1, embedded_byte_count: 0, ..Default::default() };
    let partitions = Layout::build_uniform(1, 1).partitions;
    Storage::open(disk.clone(), Arc::new(ConstantClock), &partitions, options).ok()
}

fn read_with_file(disk: &MemoryFileSystem, path: &Path, contents: &[u8]) -> Option<()> {
    let disk = Arc::new(disk.copy_durable_state());
    disk.replace_file(path, contents).unwrap();
    read_replica(&*open_storage(&disk)?)
}

/// Uses each reader, also after another one has failed. Returns `Some` if there is a table to export.
fn read_replica(storage: &Storage) -> Option<()> {
    let (vector, catalog) = (storage.get_vector(PARTITION), storage.get_catalog());
    for cut in [&vector, &VersionVector::from_iter(vector.iter().take(1))] {
        for table in catalog.list_tables() {
            storage.read_snapshot(PARTITION, &table.schema, cut).ok();
            storage.read_rows(PARTITION, &table.schema, &[vec![Value::Integer(1)]], cut).ok();
        }
        storage.read_conflicts(PARTITION, cut).ok();
    }
    storage.read_delta(PARTITION, &VersionVector::default(), &vector, 1 << 20).ok();
    storage.summarize_replica(PARTITION).ok();
    storage.export_replica(PARTITION, &mut std::io::sink()).ok()?;
    catalog.list_tables().next().map(drop)
}

/// Returns the creation of a table, and concurrent operations of every kind on it.
fn build_deltas() -> Vec<Delta> {
    let (creation, _) = Catalog::default().build_create_mutation(build_definition()).unwrap();
    let catalog = Catalog::default().apply_uncommitted(&creation).unwrap();
    let schema = &catalog.find_table("t").unwrap().schema;
    let build_row =
        |id, note: &str| vec![Value::Integer(id), Value::Integer(5), Value::Text(note.into())];
    let assign =
        |index: usize, action| vec![Assignment { column: schema.columns[index].id, action }];
    let (key, amount) = (vec![Value::Integer(1)], Value::Integer(2));
    let operations = MutationBody::Operations(vec![
        Operation::Insert { row: build_row(1, "a") },
        Operation::InsertIfAbsent { row: build_row(2, "b") },
        Operation::UpsertVersion1 {
            row: build_row(2, "c"),
            assignments: assign(2, AssignmentAction::Set(Value::Null)),
        },
        Operation::Upsert {
            row: build_row(2, "e"),
            assignments: assign(2, AssignmentAction::SetInserted(Value::Text("e".into()))),
            branch: UpsertBranch::Unknown,
            defaults: DefaultColumns::from_iter([schema.columns[1].id]),
        },
        Operation::Update { key, assignments: assign(1, AssignmentAction::Increment(amount)) },
        Operation::Delete { key: vec![Value::Integer(3)] },
    ]);
    let arrays = schema.columns.iter().zip(build_row(1, "d"));
    let arrays = arrays.map(|(column, value)| build_array(column.column_type, [&value]).unwrap());
    let batch = RecordBatch::try_new(schema.to_arrow(), arrays.collect()).unwrap();
    let blocks = build_blocks(schema, &[batch], &Layout::build_uniform(1, 1)).unwrap();
    let [operations, blocks] = [operations, MutationBody::Blocks(blocks)]
        .map(|body| Mutation { schema: schema.clone(), body });
    vec![build_delta(1, vec![creation, blocks]), build_delta(2, vec![operations])]
}

fn build_delta(origin: u64, mutations: Vec<Mutation>) -> Delta {
    let (timestamp, origin) = (HybridTimestamp(origin), OriginId(origin));
    let id = CommitId { origin, sequence: 1 };
    let commit = Commit { id, timestamp, dependencies: Dependencies::default(), mutations };
    Delta { partition: PARTITION, origin, from: 0, to: 1, commits: vec![commit] }
}

fn build_definition() -> TableDefinition {
    let columns = [("k", ColumnType::BigInt), ("q", ColumnType::SmallInt), ("n", ColumnType::Text)];
    let columns = columns.map(|(name, column_type)| ColumnSpecification {
        name: name.into(),
        column_type,
        is_nullable: name != "k",
        is_hidden: false,
        missing_value: Value::Null,
        default: None,
    });
    TableDefinition {
        name: "t".into(),
        columns: columns.into(),
        primary_key: vec![0],
        distribution: Distribution::Hash(vec![0]),
        checks: Vec::new(),
    }
}
