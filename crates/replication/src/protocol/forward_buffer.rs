//! Keeps the forwarded deltas that follow a gap, so that no row crosses a link twice.
//!
//! A replica that lags in an origin cannot apply its live deltas. It buffers them, pulls only the gap
//! before them, and then applies them. If the gap is still open after [`MAX_BUFFERING_TIME`], or the
//! buffer is full, the replica *declines* the origin, and `relay` sends it only the sequences. It accepts
//! deltas again once it has applied the buffered ones. Each such cycle leaves a shorter gap, until one
//! closes while the live deltas are buffered.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::{OriginId, VersionVector};

use super::context::Context;
use super::message::PushedRange;
use super::{Lane, SetId};
use crate::codec::CompressedDeltas;

const MAX_BUFFERING_TIME: Duration = Duration::from_secs(10);
/// After deltas from another region, the next ones of their origin count as being on their way for this
/// long. On a busy link the frontier overtakes them.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(3);
/// What a buffered range counts in addition to its deltas, so that their number is limited too.
const RANGE_OVERHEAD_SIZE: u64 = 256;

#[derive(Default)]
pub(super) struct ForwardBuffer {
    streams: BTreeMap<(SetId, OriginId), Stream>,
    byte_count: u64,
}

/// The forwards of one origin to one replica set.
#[derive(Default)]
struct Stream {
    /// By the sequence after which each starts.
    ranges: BTreeMap<u64, BufferedRange>,
    /// The end of the ranges that storage is applying, or 0.
    queued_end: u64,
    delivery_deadline: Duration,
}

struct BufferedRange {
    to: u64,
    lane: Lane,
    /// It is `None` if the buffer was full.
    payload: Option<CompressedDeltas>,
    arrival_time: Duration,
}

/// Buffered deltas that storage can now apply.
#[derive(Default)]
pub(super) struct ReleasedDeltas {
    pub ends: Vec<(OriginId, u64)>,
    pub payloads: Vec<CompressedDeltas>,
}

impl BufferedRange {
    fn get_size(&self) -> u64 {
        RANGE_OVERHEAD_SIZE + self.payload.as_ref().map_or(0, |payload| payload.get_size() as u64)
    }
}

impl ForwardBuffer {
    /// Returns whether `range` continues the sequence `held`, or the ranges that storage is applying.
    /// Otherwise it buffers `range`. `is_remote` says that its sender is in another region.
    pub fn add_range(
        &mut self,
        context: &Context,
        (set, lane): (SetId, Lane),
        range: &PushedRange,
        held: u64,
        is_remote: bool,
    ) -> bool {
        let stream = self.streams.entry((set, range.origin)).or_default();
        let is_contiguous = range.from <= held.max(stream.queued_end);
        let is_delivered = is_remote && range.payload.is_some();
        stream.delivery_deadline =
            if is_delivered { context.now + DELIVERY_TIMEOUT } else { Duration::ZERO };
        if !is_contiguous && range.payload.is_some() && !stream.has_overflowed() {
            let (to, payload, arrival_time) = (range.to, range.payload.clone(), context.now);
            let mut buffered = BufferedRange { to, lane, payload, arrival_time };
            if self.byte_count + buffered.get_size() > context.buffer_size {
                buffered.payload = None;
            }
            self.byte_count += buffered.get_size();
            let replaced = stream.ranges.insert(range.from, buffered);
            self.byte_count -= replaced.map_or(0, |replaced| replaced.get_size());
        }
        is_contiguous
    }

    /// Records that storage has been given the contiguous ranges of `set` up to `ends`.
    pub fn start_application(&mut self, set: SetId, ends: &[(OriginId, u64)]) {
        for &(origin, to) in ends {
            let stream = self.streams.entry((set, origin)).or_default();
            stream.queued_end = stream.queued_end.max(to);
        }
    }

    /// Records that storage has processed a range that ends at `to`, and now holds `held`.
    pub fn finish_application(&mut self, key: (SetId, OriginId), to: u64, held: u64) {
        if let Some(stream) = self.streams.get_mut(&key) {
            if held < to {
                stream.delivery_deadline = Duration::ZERO;
            }
            if held < to || stream.queued_end <= to {
                stream.queued_end = 0;
            }
        }
    }

    /// Returns whether the deltas of `key` would be discarded, or would only delay the pull of a backlog.
    pub fn is_declined(&self, key: (SetId, OriginId), now: Duration) -> bool {
        self.streams.get(&key).is_some_and(|stream| {
            let first = stream.ranges.values().next();
            stream.has_overflowed()
                || first.is_some_and(|range| range.arrival_time + MAX_BUFFERING_TIME <= now)
        })
    }

    /// Removes the ranges whose gaps have closed, and returns those that add commits. `get_held`
    /// returns the sequence that a set holds of an origin.
    pub fn release_ranges(
        &mut self,
        now: Duration,
        get_held: impl Fn(SetId, OriginId) -> u64,
    ) -> BTreeMap<(SetId, Lane), ReleasedDeltas> {
        let mut released = BTreeMap::<_, ReleasedDeltas>::new();
        self.streams.retain(|&(set, origin), stream| {
            let held = if stream.ranges.is_empty() { 0 } else { get_held(set, origin) };
            let (mut end, mut stream_lane) = (held.max(stream.queued_end), None);
            while let Some(entry) = stream.ranges.first_entry().filter(|entry| *entry.key() <= end)
            {
                let range = entry.remove();
                self.byte_count -= range.get_size();
                if let Some(payload) = range.payload.filter(|_| range.to > end) {
                    // The workers of two lanes would not keep the order.
                    let lane = *stream_lane.get_or_insert(range.lane);
                    let deltas = released.entry((set, lane)).or_default();
                    deltas.ends.push((origin, range.to));
                    deltas.payloads.push(payload);
                    end = range.to;
                }
            }
            !stream.ranges.is_empty() || stream.queued_end > 0 || now < stream.delivery_deadline
        });
        released
    }

    /// Discards the ranges for which `is_obsolete` holds, given their set, origin and end.
    pub fn discard_ranges(&mut self, is_obsolete: impl Fn(SetId, OriginId, u64) -> bool) {
        for (&(set, origin), stream) in &mut self.streams {
            let obsolete =
                stream.ranges.extract_if(.., |_, range| is_obsolete(set, origin, range.to));
            self.byte_count -= obsolete.map(|(_, range)| range.get_size()).sum::<u64>();
        }
    }

    /// Returns the part of `expected` that a replica of `set` must pull, because no forward brings it.
    /// The state machine wakes when that changes by a timeout.
    pub fn limit_pull(
        &self,
        context: &mut Context,
        set: SetId,
        (held, expected): (&VersionVector, &VersionVector),
    ) -> VersionVector {
        let limit_origin = |(origin, sequence): (OriginId, u64)| {
            let held = held.get_sequence(origin);
            let Some(stream) = self.streams.get(&(set, origin)).filter(|_| held < sequence) else {
                return (origin, sequence);
            };
            if stream.queued_end > held
                || stream.ranges.is_empty() && !context.is_due(stream.delivery_deadline)
            {
                return (origin, held);
            }
            (origin, stream.ranges.keys().next().map_or(sequence, |&from| from.min(sequence)))
        };
        expected.iter().map(limit_origin).collect()
    }
}

impl Stream {
    fn has_overflowed(&self) -> bool {
        self.ranges.values().next_back().is_some_and(|range| range.payload.is_none())
    }
}
