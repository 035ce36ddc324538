//! Pushes all origins of a node together, so that more origins cost no more messages.
//!
//! The origins of a lane share their rounds. One job builds the deltas of a round, and the pushes for
//! one replica travel in one message. That replica forwards them together, and answers with one message.

use std::collections::HashMap;

use rumordb_network::TrafficClass;

use super::message::Push;
use super::pusher::RoundUrgency;
use super::{Action, Lane, Message, Protocol};
use crate::worker::Job;

/// Pushes are merged into messages of at most this many bytes of deltas.
const MAX_MERGED_SIZE: usize = 256 << 10;

impl Protocol {
    /// Starts a round of `lane` if one is due, and the transfers that replicas have demanded.
    pub(super) fn advance_transfers(&mut self, lane: Lane) {
        let (context, round_time) = (&mut self.context, &mut self.push_round_times[lane as usize]);
        let holders =
            self.holders.iter_mut().filter(|(origin, _)| Lane::of_origin(**origin) == lane);
        let mut holders: Vec<_> = holders.map(|(_, holder)| holder).collect();
        let is_round_due =
            match holders.iter_mut().filter_map(|holder| holder.prepare_round(context)).max() {
                Some(RoundUrgency::Immediate) => true,
                Some(RoundUrgency::Regular) => context.is_due(*round_time),
                None => false,
            };
        if is_round_due {
            *round_time = context.compute_next_round_time();
        }
        let requests =
            holders.into_iter().filter_map(|holder| holder.start_transfers(context, is_round_due));
        let requests: Vec<_> = requests.collect();
        if !requests.is_empty() {
            let weight_limit = lane.get_transfer_size(context.buffer_size);
            context.run_job(lane, Job::BuildDeltas { requests, weight_limit });
        }
    }
}

/// Merges the small pushes among `actions` that have the same receiver, and likewise the replies, and the
/// requests of mirrors. Each restart during a network partition adds origins that keep sending those.
pub(super) fn merge_pushes(actions: Vec<Action>) -> Vec<Action> {
    let (mut merged, mut last_indices) = (Vec::with_capacity(actions.len()), HashMap::new());
    for mut action in actions {
        if let Action::Send(node, TrafficClass::Delta | TrafficClass::Control, message) =
            &mut action
        {
            let key = (*node, std::mem::discriminant(message));
            if let Some(Action::Send(_, _, earlier)) =
                last_indices.get(&key).map(|&index: &usize| &mut merged[index])
                && append_message(earlier, message)
            {
                continue;
            }
            last_indices.insert(key, merged.len());
        }
        merged.push(action);
    }
    merged
}

/// Moves the contents of `later` into `earlier`, and returns whether that was possible.
fn append_message(earlier: &mut Message, later: &mut Message) -> bool {
    match (earlier, later) {
        (Message::Pushes(earlier), Message::Pushes(later))
            if is_mergeable(earlier.iter().chain(&*later)) =>
        {
            earlier.append(later)
        }
        (Message::RoutedPushes(earlier), Message::RoutedPushes(later))
            if is_mergeable(earlier.iter().chain(&*later).map(|(_, push)| push)) =>
        {
            earlier.append(later)
        }
        (Message::PushReplies(earlier), Message::PushReplies(later)) => earlier.append(later),
        (Message::OriginRequests(earlier), Message::OriginRequests(later)) => earlier.append(later),
        _ => return false,
    }
    true
}

fn is_mergeable<'a>(pushes: impl Iterator<Item = &'a Push>) -> bool {
    pushes.map(Push::get_size).sum::<usize>() <= MAX_MERGED_SIZE
}
