//! The stored form of one partial aggregate.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_kernels::{GroupKey, Groups, PackedVector};
use rumordb_segment::Segment;
use rumordb_storage::{AggregateFile, Storage};
use rumordb_types::{Cut, SqlResult};
use serde::{Deserialize, Serialize};

use super::aggregation::ViewProgram;
use super::partial::{Label, Members, Partial};
use super::slope_table::{SlopeLocation, SlopeTable};
use crate::saved_records::SavedValues;
use crate::scan::Encoding;

#[derive(Serialize, Deserialize)]
pub(super) struct SavedPartial {
    /// The digest of each segment, whose id lasts only for one process, and its excluded rows.
    members: Vec<(u64, Option<Arc<RoaringBitmap>>)>,
    is_unmerged: bool,
    needs_replacement: bool,
    label: Cut,
    /// The base, the corrections and the slope corrections.
    groups: [Option<SavedGroups>; 3],
    pub slopes: Option<SlopeLocation>,
}

#[derive(Serialize, Deserialize)]
struct SavedGroups {
    group_count: usize,
    keys: Vec<SavedValues>,
    results: Vec<PackedVector>,
}

impl SavedPartial {
    /// Also saves the slopes beside `view_file`. `segments` are the members of `partial`.
    pub fn encode_partial(
        partial: &Partial,
        segments: &[Arc<Segment>],
        compiled: &ViewProgram,
        view_file: &AggregateFile,
        storage: &Storage,
    ) -> SqlResult<Self> {
        let Partial { members, excluded_rows, label, base, corrections, slopes, slope_corrections } =
            partial;
        let [base, corrections, slope_corrections] = [base, corrections, slope_corrections]
            .map(|groups| groups.as_ref().map(|one| SavedGroups::encode_groups(one, compiled)));
        let digests = segments.iter().map(|segment| segment.compute_digest());
        Ok(Self {
            members: digests.zip(excluded_rows.iter().cloned()).collect(),
            is_unmerged: members.is_unmerged,
            needs_replacement: members.needs_replacement.load(Relaxed),
            label: label.cut.clone(),
            groups: [base.transpose()?, corrections.transpose()?, slope_corrections.transpose()?],
            slopes: slopes
                .as_ref()
                .map(|table| table.save_table(view_file, storage))
                .transpose()?,
        })
    }

    /// Takes the members from `segments`, which are by digest. Returns `None` if one is missing.
    pub fn decode_partial(
        self,
        segments: &mut HashMap<u64, &Arc<Segment>>,
        compiled: &ViewProgram,
        view_file: &AggregateFile,
    ) -> SqlResult<Option<Partial>> {
        let take_segment = |(digest, _): &(u64, _)| {
            segments.remove(digest).map(|segment| (segment.get_id(), Arc::downgrade(segment)))
        };
        let Some(segments) = self.members.iter().map(take_segment).collect() else {
            return Ok(None);
        };
        let [base, corrections, slope_corrections] =
            self.groups.map(|groups| groups.map(|one| one.decode_groups(compiled).map(Arc::new)));
        let slopes = self.slopes.map(|location| SlopeTable::load_table(view_file, location));
        let known_rows = vec![Arc::default(); compiled.dimensions.len()];
        Ok(Some(Partial {
            members: Arc::new(Members {
                segments,
                is_unmerged: self.is_unmerged,
                needs_replacement: self.needs_replacement.into(),
                search_cost: 0.into(),
            }),
            excluded_rows: self.members.into_iter().map(|(_, rows)| rows).collect(),
            label: Arc::new(Label { cut: self.label, known_rows }),
            base: base.transpose()?,
            corrections: corrections.transpose()?,
            slopes: slopes.transpose()?.map(Arc::new),
            slope_corrections: slope_corrections.transpose()?,
        }))
    }
}

impl SavedGroups {
    fn encode_groups(groups: &Groups, compiled: &ViewProgram) -> SqlResult<Self> {
        let keys = groups.keys.iter().zip(list_encodings(compiled));
        let encode_key = |(key, encoding): (&GroupKey, _)| {
            SavedValues::encode_values(&key.decode_values(), &encoding)
        };
        Ok(Self {
            group_count: groups.group_count,
            keys: keys.map(encode_key).try_collect()?,
            results: groups.results.iter().map(PackedVector::pack_vector).collect(),
        })
    }

    fn decode_groups(self, compiled: &ViewProgram) -> SqlResult<Groups> {
        let (group_count, keys) =
            (self.group_count, self.keys.iter().zip(list_encodings(compiled)));
        let keys = keys.map(|(key, encoding)| key.decode_values(group_count, &encoding));
        let results = self.results.iter().map(|values| values.unpack_vector(group_count));
        Ok(Groups {
            group_count,
            keys: keys.map_ok(|values| values.compact_values().into()).try_collect()?,
            results: results.map_ok(|values| values.compact_values()).try_collect()?,
        })
    }
}

/// Returns the encoding of each key of the view, and then that of the hash in a slope group.
fn list_encodings(compiled: &ViewProgram) -> impl Iterator<Item = Encoding> {
    let hash_encoding = Encoding::Integer(arrow::datatypes::DataType::Int64);
    compiled.list_key_encodings().cloned().chain([hash_encoding])
}
