//! The partial aggregate of one or several segments at one cut.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use roaring::RoaringBitmap;
use rumordb_kernels::Groups;
use rumordb_segment::Segment;
use rumordb_storage::SnapshotPart;
use rumordb_types::Cut;

use super::known_rows::KnownRows;
use super::slope_table::SlopeTable;

/// The groups of the rows of `members` without `excluded_rows`, with the dimensions at `label`.
#[derive(Clone)]
pub(super) struct Partial {
    /// All versions of one build share this value, which identifies them.
    pub members: Arc<Members>,
    /// For each member.
    pub excluded_rows: Vec<Option<Arc<RoaringBitmap>>>,
    pub label: Arc<Label>,
    /// The groups of the build, in their order, with the shifts of the covered keys since then.
    pub base: Option<Arc<Groups>>,
    /// The signed groups of all other changes.
    pub corrections: Option<Arc<Groups>>,
    pub slopes: Option<Arc<SlopeTable>>,
    /// The signed slope groups of the rows that have changed since the build.
    pub slope_corrections: Option<Arc<Groups>>,
}

/// The segments of a partial aggregate. A task can use it only if its snapshot has all of them.
pub(super) struct Members {
    /// With their ids.
    pub segments: Vec<(u64, Weak<Segment>)>,
    /// Whether they are final segments that were built with few others, so that a later build may merge them.
    pub is_unmerged: bool,
    /// Whether the partial aggregate should be built again, with the slopes of all keys. It serves until then.
    pub needs_replacement: AtomicBool,
    /// The cost of the searches for its uncovered keys since it has needed that, in searched rows.
    pub search_cost: AtomicUsize,
}

/// A cut, and some rows of each dimension at that cut.
pub(super) struct Label {
    pub cut: Cut,
    pub known_rows: Vec<Arc<KnownRows>>,
}

/// A partial aggregate, and its members in the snapshot of a task.
pub(super) struct MatchedPartial {
    pub partial: Partial,
    pub parts: Vec<SnapshotPart>,
}

impl Label {
    pub fn has_same_cut(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || self.cut.vector == other.cut.vector
    }
}

impl Members {
    pub fn list_ids(&self) -> impl Iterator<Item = u64> {
        self.segments.iter().map(|&(id, _)| id)
    }

    pub fn overlaps_with(&self, other: &Self) -> bool {
        self.list_ids().any(|id| other.list_ids().any(|other_id| other_id == id))
    }
}

impl Partial {
    pub fn list_groups(&self) -> impl Iterator<Item = &Groups> {
        self.base.iter().chain(&self.corrections).map(Arc::as_ref)
    }

    /// Returns whether the shift of the key with `hash` needs no rows.
    pub fn covers_key(&self, hash: u64) -> bool {
        self.slopes.as_ref().is_some_and(|slopes| slopes.covers_key(hash))
    }

    pub fn needs_replacement(&self) -> bool {
        self.members.needs_replacement.load(Relaxed)
    }

    pub fn uses_file(&self) -> bool {
        self.slopes.as_ref().is_some_and(|slopes| slopes.uses_file())
    }

    pub fn measure_distance(&self, cut: &Cut) -> u64 {
        self.label.cut.timestamp.0.abs_diff(cut.timestamp.0)
    }

    /// Returns whether the label is strictly after `cut`.
    pub fn is_newer_than(&self, cut: &Cut) -> bool {
        self.label.cut.vector != cut.vector && self.label.cut.vector.covers(&cut.vector)
    }
}

/// Returns the members of all `partials`.
pub(super) fn list_parts<'a>(
    partials: impl IntoIterator<Item = &'a MatchedPartial>,
) -> impl Iterator<Item = &'a SnapshotPart> {
    partials.into_iter().flat_map(|matched| &matched.parts)
}

pub(super) fn count_rows<'a>(parts: impl IntoIterator<Item = &'a SnapshotPart>) -> usize {
    parts.into_iter().map(|part| part.segment.get_row_count()).sum()
}

pub(super) fn list_excluded_rows(parts: &[SnapshotPart]) -> Vec<Option<Arc<RoaringBitmap>>> {
    parts.iter().map(|part| part.excluded_rows.clone()).collect()
}
