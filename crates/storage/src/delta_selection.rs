//! The choice of the received deltas that add commits to a replica, and of an order without gaps.

use itertools::Itertools;
use rumordb_types::{Delta, PartitionId, SqlResult};

use crate::segment_delta::{SegmentDelta, SequenceRange};
use crate::state::State;
use crate::storage::DeltaOutcome;

/// A delta of one origin, in either form.
enum Input {
    Rows(Delta),
    Segments(SegmentDelta),
}

/// Returns the deltas that add commits to `state`, encoded and sorted by partition, and the outcome
/// of each of `row_deltas` followed by that of each of `segment_deltas`.
pub(crate) fn select_new_deltas(
    state: &State,
    row_deltas: Vec<Delta>,
    segment_deltas: Vec<SegmentDelta>,
) -> SqlResult<(Vec<SegmentDelta>, Vec<DeltaOutcome>)> {
    let mut inputs = Vec::new();
    for delta in row_deltas {
        let range = SequenceRange { origin: delta.origin, from: delta.from, to: delta.to };
        inputs.push((delta.partition, range, inputs.len(), Input::Rows(delta)));
    }
    let mut outcomes = vec![DeltaOutcome::Applied; inputs.len() + segment_deltas.len()];
    // A pulled delta has many origins. It comes first, and ingestion trims what it overlaps.
    let mut pulled = Vec::new();
    for (delta, index) in segment_deltas.into_iter().zip(inputs.len()..) {
        if let [range] = delta.ranges[..] {
            inputs.push((delta.partition, range, index, Input::Segments(delta)));
            continue;
        }
        let vector = &state.get_replica(delta.partition)?.vector;
        for range in &delta.ranges {
            let held_sequence = vector.get_sequence(range.origin);
            if range.from > held_sequence {
                outcomes[index] = DeltaOutcome::Gap { held_sequence };
            }
        }
        pulled.push(delta);
    }
    inputs.sort_by_key(|&(partition, range, ..)| (partition, range));
    let mut selected: Vec<(PartitionId, SequenceRange, Input)> = Vec::new();
    for (partition, range, index, input) in inputs {
        let held_sequence = match selected.last() {
            Some(&(other, last, _)) if (other, last.origin) == (partition, range.origin) => last.to,
            _ => state.get_replica(partition)?.vector.get_sequence(range.origin),
        };
        if range.from > held_sequence {
            outcomes[index] = DeltaOutcome::Gap { held_sequence };
        } else if range.to > held_sequence {
            selected.push((partition, SequenceRange { from: held_sequence, ..range }, input));
        }
    }
    let deltas = pulled.into_iter().chain(encode_inputs(selected)?);
    Ok((deltas.sorted_by_key(|delta| delta.partition).collect(), outcomes))
}

/// Encodes each run of row deltas of one partition as one delta.
fn encode_inputs(inputs: Vec<(PartitionId, SequenceRange, Input)>) -> SqlResult<Vec<SegmentDelta>> {
    let mut encoded = Vec::new();
    let runs = inputs.into_iter().chunk_by(|(id, _, input)| (*id, matches!(input, Input::Rows(_))));
    for ((partition, _), run) in &runs {
        let mut row_deltas = Vec::new();
        for (_, range, input) in run {
            match input {
                Input::Rows(delta) => row_deltas.push((delta, range.from)),
                Input::Segments(delta) => encoded.push(delta),
            }
        }
        if !row_deltas.is_empty() {
            let deltas = row_deltas.iter().map(|(delta, from)| (delta, *from));
            encoded.push(SegmentDelta::encode_deltas(partition, deltas, 1)?);
        }
    }
    Ok(encoded)
}
