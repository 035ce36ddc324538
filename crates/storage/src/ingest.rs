//! The application of deltas to a copy of a replica.
//!
//! The segments of a delta join their tables as they are, unless the replica already holds some of
//! their commits. Then the keys that may have other operations are resolved.

use std::collections::BTreeMap;
use std::sync::Arc;

use rumordb_catalog::validate_schema;
use rumordb_segment::SegmentSchema;
use rumordb_types::{SqlError, SqlResult, TableId, TableSchema, VersionVector};

use crate::files::{FileRange, FileStore};
use crate::merge::{Destination, write_segment};
use crate::replica::{Replica, Table};
use crate::resolution::{Resolver, flag_pending_rows, is_damage};
use crate::segment_delta::{NewSegment, SegmentDelta, SequenceRange};
use crate::stored_segment::{SegmentDescriptor, SegmentKind, StoredSegment};

/// Collects the deltas of one replica.
pub(crate) struct Ingestion<'a> {
    previous: &'a Replica,
    replica: Replica,
    /// The changed tables, each with the index of its first new segment.
    tables: BTreeMap<TableId, (Table, usize)>,
    files: &'a FileStore,
}

impl<'a> Ingestion<'a> {
    pub fn new(replica: &'a Replica, files: &'a FileStore) -> Self {
        Self { previous: replica, replica: replica.clone(), tables: BTreeMap::new(), files }
    }

    /// Adds the commits of `delta` that follow those held, and none after a gap (I3). `locations`
    /// yields where the log holds each segment of the delta.
    pub fn add_delta(
        &mut self,
        delta: &SegmentDelta,
        locations: &mut impl Iterator<Item = FileRange>,
    ) -> SqlResult<()> {
        let mut ignored = VersionVector::default();
        for &SequenceRange { origin, from, to } in &delta.ranges {
            let held_sequence = self.replica.vector.get_sequence(origin);
            if from <= held_sequence {
                ignored.advance_origin(origin, held_sequence);
                self.replica.vector.advance_origin(origin, to);
            } else {
                ignored.advance_origin(origin, to);
            }
        }
        for (segment, location) in delta.segments.iter().zip(locations) {
            if !segment.commits.summary.is_covered_by(&ignored) {
                self.add_segment(segment, location, &ignored)?;
            }
        }
        for (schema, commit) in &delta.discard_markers {
            if !ignored.contains_commit(*commit) {
                let discarded = self.get_table(schema)?.start_discarding();
                discarded.advance_origin(commit.origin, commit.sequence);
            }
        }
        for (schema, reclamation) in &delta.reclamations {
            self.get_table(schema)?.reclamation.join(reclamation);
        }
        Ok(())
    }

    /// Returns the new state. Of each table, `resolver` resolves one slice.
    pub fn finish_replica(mut self, resolver: &mut Resolver) -> SqlResult<Replica> {
        let (previous, now, mut is_resolved) = (self.previous, resolver.now, true);
        for (id, (mut table, first_new_segment)) in self.tables {
            self.replica.parse_entries(id, &table.segments[first_new_segment..])?;
            for segment in &mut table.segments[first_new_segment..] {
                Arc::make_mut(segment).arrival_time = now;
            }
            if table.discarded.is_none()
                && let pending_count @ 1.. = flag_pending_rows(&mut table, first_new_segment)?
            {
                if let Some(previous_table) = previous.tables.get(&id) {
                    let vectors = [&previous.vector, &self.replica.vector];
                    table.add_version(previous_table, vectors, pending_count, now);
                }
                match resolver.resolve_slice(&mut table, first_new_segment) {
                    Ok(()) => is_resolved &= !table.needs_resolution(first_new_segment),
                    Err(error) if is_damage(&error) => {
                        tracing::warn!(%error, table = table.schema.name, "operations stay pending");
                    }
                    Err(error) => return Err(error),
                }
                table.remove_obsolete_segments();
            }
            self.replica.tables.insert(id, Arc::new(table));
        }
        if !is_resolved {
            for (origin, _) in self.replica.vector.list_changes(&previous.vector) {
                self.replica
                    .unreported
                    .entry(origin)
                    .or_insert(previous.vector.get_sequence(origin));
            }
        }
        Ok(self.replica)
    }

    /// Returns a state that can only supply its operations.
    pub fn finish_without_resolution(mut self) -> Replica {
        let tables = self.tables.into_iter().map(|(id, (table, _))| (id, Arc::new(table)));
        self.replica.tables.extend(tables);
        self.replica
    }

    /// Adds the rows of `new` whose commits are not in `ignored`.
    fn add_segment(
        &mut self,
        new: &NewSegment,
        location: FileRange,
        ignored: &VersionVector,
    ) -> SqlResult<()> {
        let files = self.files;
        let table = self.get_table(&new.schema)?;
        // Segments that share a schema compare it by address.
        let schema = if table.schema == new.schema { &table.schema } else { &new.schema };
        let descriptor =
            SegmentDescriptor::new(new.kind, schema.clone(), new.data.clone(), new.commits.clone());
        let mut segment = StoredSegment::open(descriptor, files)?;
        if *segment.data.get_schema() != SegmentSchema::from(&**schema) {
            let message = format!("a block does not have the columns of table \"{}\"", schema.name);
            return Err(SqlError::internal(message));
        }
        if new.commits.summary.intersects(ignored) {
            let excluded = segment.list_all_rows() - segment.commits.find_rows_outside(ignored)?;
            let sources = [(&segment, &excluded)];
            segment = write_segment(new.kind, &sources, &mut Destination::Memory, files)?;
        } else if new.is_block && files.keeps_block_in_log(segment.get_byte_count()) {
            segment.log_copy = Some(location);
        }
        if new.kind == SegmentKind::History {
            segment.flags.masked = Arc::new(segment.list_all_rows());
        }
        table.segments.push(Arc::new(segment));
        Ok(())
    }

    /// Returns the changed copy of the table of `schema`, which has all columns of `schema`.
    fn get_table(&mut self, schema: &Arc<TableSchema>) -> SqlResult<&mut Table> {
        validate_schema(schema)?;
        let (table, _) = self.tables.entry(schema.id).or_insert_with(|| {
            let stored = self.replica.tables.get(&schema.id).map(|table| Table::clone(table));
            let table = stored.unwrap_or_else(|| Table::new(schema.clone()));
            let segment_count = table.segments.len();
            (table, segment_count)
        });
        table.merge_schema(schema)?;
        Ok(table)
    }
}
