//! The manifest: the state of all replicas at the last checkpoint. It is replaced atomically.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_catalog::validate_schema;
use rumordb_types::error::build_corruption_error;
use rumordb_types::{
    Partition, PartitionId, Seals, SqlError, SqlResult, TableSchema, VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::encoding::{compress_value, decompress_extended_value, decompress_value};
use crate::expiry::{ExpirySet, Reclamation};
use crate::files::{FileId, FileStore};
use crate::recovery::SalvagedReplica;
use crate::replica::{Replica, Table};
use crate::stored_segment::{SegmentDescriptor, SegmentKind, StoredSegment};

/// The first bytes of the file. The format covers the commit indexes and the catalog entries.
const FORMAT_HEADER: &[u8] = b"rumordb storage 4\n";
/// Replaces that if a replica has `sealed_ends`.
const SEALED_FORMAT_HEADER: &[u8] = b"rumordb storage 5\n";
const FORMAT_NAME: &[u8] = b"rumordb storage ";
const DESCRIPTION: &str = "the storage manifest";

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The logs with higher numbers hold what was applied afterwards.
    pub file_number: u64,
    replicas: Vec<ReplicaDescriptor>,
}

#[derive(Serialize, Deserialize)]
struct ReplicaDescriptor {
    partition: Partition,
    vector: VersionVector,
    tables: Vec<TableDescriptor>,
    /// Since version 3. The list of these follows the [`TableExtension`]s.
    #[serde(skip)]
    finished_erasures: VersionVector,
    /// Since version 5. The list of these is last.
    #[serde(skip)]
    sealed_ends: Seals,
}

#[derive(Serialize, Deserialize)]
struct TableDescriptor {
    schema: Arc<TableSchema>,
    segments: Vec<SegmentDescriptor>,
    discarded: Option<VersionVector>,
    /// The commits of the expiries that the flags reflect.
    applied_expiries: VersionVector,
    reclamation: Reclamation,
    #[serde(skip)]
    has_unsummarized_keys: bool,
    /// Up to version 3, the reuse of a key whose expired operations were removed could leave wrong
    /// flags, resolved rows and summaries, also for other keys.
    #[serde(skip)]
    needs_repair: bool,
}

/// What version 2 adds to a table. The list of these follows the [`Manifest`].
#[derive(Serialize, Deserialize)]
struct TableExtension {
    has_unsummarized_keys: bool,
    /// For each segment.
    pending_rows: Vec<Arc<RoaringBitmap>>,
}

impl Manifest {
    pub fn describe_replicas<'a>(
        file_number: u64,
        replicas: impl Iterator<Item = &'a Replica>,
        describe_segment: impl Fn(&StoredSegment) -> SegmentDescriptor,
    ) -> Self {
        let describe_table = |table: &Arc<Table>| TableDescriptor {
            schema: table.schema.clone(),
            segments: table.segments.iter().map(|segment| describe_segment(segment)).collect(),
            discarded: table.discarded.clone(),
            applied_expiries: table.expiries.commits.clone(),
            reclamation: table.reclamation.clone(),
            has_unsummarized_keys: table.has_unsummarized_keys,
            needs_repair: false,
        };
        let describe_replica = |replica: &Replica| ReplicaDescriptor {
            partition: replica.partition.clone(),
            vector: replica.vector.clone(),
            tables: replica.tables.values().map(describe_table).collect(),
            finished_erasures: replica.erasures.finished_commits.clone(),
            sealed_ends: replica.erasures.sealed_ends.clone(),
        };
        Self { file_number, replicas: replicas.map(describe_replica).collect() }
    }

    /// Returns the stored manifest, or None if the directory is new.
    pub fn read_from(files: &FileStore) -> SqlResult<Option<Self>> {
        files.read_manifest()?.map(|contents| Self::decode_contents(&contents)).transpose()
    }

    /// Returns the stored manifest, if it is intact or its parity repairs it.
    pub fn read_with_repair(files: &FileStore) -> Option<Self> {
        let read_repaired = || Self::decode_contents(&files.read_repaired_manifest()?).ok();
        Self::read_from(files).ok().flatten().or_else(read_repaired)
    }

    /// Replaces a damaged manifest if its parity repairs it, and returns whether it has.
    pub fn repair_file(files: &FileStore) -> SqlResult<bool> {
        let is_repair = |contents: &Vec<u8>| {
            Self::read_from(files).is_err() && Self::decode_contents(contents).is_ok()
        };
        let Some(contents) = files.read_repaired_manifest().filter(is_repair) else {
            return Ok(false);
        };
        files.write_repaired_manifest(&contents)?;
        Ok(true)
    }

    fn decode_contents(contents: &[u8]) -> SqlResult<Self> {
        let Some(&[version @ b'1'..=b'9', b'\n', ref encoded @ ..]) =
            contents.strip_prefix(FORMAT_NAME)
        else {
            return Err(build_corruption_error(DESCRIPTION, "unknown format"));
        };
        let mut sealed_ends = Vec::new();
        let (mut manifest, extensions, finished_erasures): (Self, Vec<_>, Vec<_>) = match version {
            // Version 1, of release 0.1, has no extensions.
            b'1' | b'2' => {
                let (manifest, extensions) = decompress_extended_value(encoded, DESCRIPTION)?;
                (manifest, extensions.unwrap_or_default(), Vec::new())
            }
            b'3' | b'4' => decompress_value(encoded, DESCRIPTION)?,
            b'5' => {
                let values;
                (values, sealed_ends) = decompress_value(encoded, DESCRIPTION)?;
                values
            }
            _ => {
                let feature = format!("format version {} of {DESCRIPTION}", char::from(version));
                return Err(SqlError::unsupported(feature));
            }
        };
        for (replica, commits) in manifest.replicas.iter_mut().zip(finished_erasures) {
            replica.finished_erasures = commits;
        }
        for (replica, ends) in manifest.replicas.iter_mut().zip(sealed_ends) {
            replica.sealed_ends = ends;
        }
        let mut extensions = extensions.into_iter();
        for table in manifest.replicas.iter_mut().flat_map(|replica| &mut replica.tables) {
            table.restore_extension(extensions.next());
            table.needs_repair = version < b'4'
                && table.discarded.is_none()
                && !table.applied_expiries.is_empty()
                && !table.reclamation.erased_commits.is_empty();
        }
        Ok(manifest)
    }

    pub fn write_to(&self, files: &FileStore) -> SqlResult<()> {
        files.replace_manifest(&self.encode_contents()?)
    }

    pub fn encode_contents(&self) -> SqlResult<Vec<u8>> {
        let tables = self.replicas.iter().flat_map(|replica| &replica.tables);
        let extensions = tables.map(TableDescriptor::build_extension).collect_vec();
        let erasures = self.replicas.iter().map(|replica| &replica.finished_erasures).collect_vec();
        let sealed_ends = self.replicas.iter().map(|replica| &replica.sealed_ends).collect_vec();
        let values = (self, extensions, erasures);
        Ok(match sealed_ends.iter().all(|ends| ends.is_empty()) {
            true => [FORMAT_HEADER, &compress_value(&values)?].concat(),
            false => [SEALED_FORMAT_HEADER, &compress_value(&(values, sealed_ends))?].concat(),
        })
    }

    pub fn list_referenced_files(&self) -> BTreeSet<FileId> {
        let tables = self.replicas.iter().flat_map(|replica| &replica.tables);
        let segments = tables.flat_map(|table| &table.segments);
        segments.filter_map(|segment| segment.data.get_file()).collect()
    }

    /// Removes the files that this manifest, which must be durable, does not need. Segment files
    /// from `first_retained_number` on are kept.
    pub fn remove_obsolete_files(
        &self,
        files: &FileStore,
        first_retained_number: u64,
    ) -> SqlResult<()> {
        let referenced = self.list_referenced_files();
        for file in files.list_files()? {
            let is_old = match file {
                FileId::Log(number) | FileId::LogCopy(number) => number < self.file_number,
                FileId::Segment(number) => number < first_retained_number,
            };
            if is_old && !referenced.contains(&file) {
                files.remove_file(file);
            }
        }
        Ok(())
    }

    pub fn open_replicas(self, files: &FileStore) -> SqlResult<Vec<Replica>> {
        self.replicas.into_iter().map(|replica| replica.open_replica(files)).collect()
    }

    /// Opens the intact segments of the replicas whose partition and vector satisfy `is_selected`.
    pub fn salvage_replicas(
        self,
        files: &FileStore,
        is_selected: impl Fn(PartitionId, &VersionVector) -> bool,
    ) -> Vec<SalvagedReplica> {
        let replicas = self.replicas.into_iter();
        let replicas =
            replicas.filter(|replica| is_selected(replica.partition.id, &replica.vector));
        replicas.map(|replica| replica.salvage_replica(files)).collect()
    }
}

impl TableDescriptor {
    fn build_extension(&self) -> TableExtension {
        let pending_rows = self.segments.iter().map(|segment| segment.flags.pending.clone());
        TableExtension {
            has_unsummarized_keys: self.has_unsummarized_keys,
            pending_rows: pending_rows.collect(),
        }
    }

    fn restore_extension(&mut self, extension: Option<TableExtension>) {
        let Some(TableExtension { has_unsummarized_keys, pending_rows }) = extension else {
            self.has_unsummarized_keys =
                self.segments.iter().any(|segment| !segment.flags.replayed.is_empty());
            return;
        };
        self.has_unsummarized_keys = has_unsummarized_keys;
        for (segment, rows) in self.segments.iter_mut().zip(pending_rows) {
            segment.flags.pending = rows;
        }
    }
}

impl ReplicaDescriptor {
    fn salvage_replica(self, files: &FileStore) -> SalvagedReplica {
        let mut replica = Replica { vector: self.vector, ..Replica::new(self.partition) };
        let mut gaps = Vec::new();
        for TableDescriptor { schema, segments, discarded, reclamation, .. } in self.tables {
            let mut table = Table { discarded, reclamation, ..Table::new(schema) };
            for descriptor in segments {
                let commits = descriptor.commits.summary.clone();
                match StoredSegment::open(descriptor, files) {
                    Ok(segment) => table.segments.push(Arc::new(segment)),
                    Err(_) => gaps.extend(commits.sequences),
                }
            }
            replica.tables.insert(table.schema.id, Arc::new(table));
        }
        SalvagedReplica { replica, gaps }
    }

    fn open_replica(self, files: &FileStore) -> SqlResult<Replica> {
        let mut replica = Replica { vector: self.vector, ..Replica::new(self.partition) };
        let erasures = Arc::make_mut(&mut replica.erasures);
        (erasures.finished_commits, erasures.sealed_ends) =
            (self.finished_erasures, self.sealed_ends);
        let mut tables = BTreeMap::new();
        // The table of expiries precedes those of users, because its id is lower.
        for TableDescriptor {
            schema,
            segments,
            discarded,
            applied_expiries,
            reclamation,
            has_unsummarized_keys,
            needs_repair,
        } in self.tables
        {
            let mut table = Table::new(schema.clone());
            let table_segments =
                segments.iter().filter(|found| found.kind != SegmentKind::Summaries);
            for schema in table_segments.map(|segment| &segment.schema).chain([&schema]) {
                (validate_schema(schema).and_then(|()| table.merge_schema(schema)))
                    .map_err(|error| build_corruption_error(DESCRIPTION, error))?;
            }
            let segments = segments.into_iter().map(|segment| StoredSegment::open(segment, files));
            let segments: Vec<_> = segments.map_ok(Arc::new).try_collect()?;
            replica.parse_entries(schema.id, &segments)?;
            table.expiries = ExpirySet::new(replica.list_expiries(schema.id, &applied_expiries));
            let mut table =
                Table { segments, discarded, reclamation, has_unsummarized_keys, ..table };
            if needs_repair {
                table.reset_resolution();
            }
            tables.insert(schema.id, Arc::new(table));
        }
        Ok(Replica { tables, ..replica })
    }
}
