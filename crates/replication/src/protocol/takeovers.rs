//! The mirrors that push commits of this node which its own log lacks.
//!
//! A replica that no peer can supply demands a commit from its origin's node. That node passes the
//! demand on to such a mirror. It knows them from their requests, which repeat until the release.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::seq::IteratorRandom;
use rumordb_types::{NodeId, OriginId, VersionVector};

use super::context::Context;

/// For each origin and mirror, the sequences after which the mirror has the next commit.
#[derive(Default)]
pub(super) struct Takeovers(BTreeMap<(OriginId, NodeId), Range<u64>>);

impl Takeovers {
    /// Records what `mirror` holds of `origin`, and forgets the copies that are `released`.
    pub fn add_mirror(
        &mut self,
        (origin, mirror): (OriginId, NodeId),
        sequences: Range<u64>,
        released: &VersionVector,
    ) {
        self.0.insert((origin, mirror), sequences);
        self.0.retain(|&(origin, _), sequences| released.get_sequence(origin) < sequences.end);
    }

    /// Returns a random live mirror that has the commit of `origin` after sequence `after`.
    pub fn choose_mirror(
        &self,
        context: &mut Context,
        origin: OriginId,
        after: u64,
    ) -> Option<NodeId> {
        let holders =
            self.0.iter().filter(|(key, sequences)| key.0 == origin && sequences.contains(&after));
        let mirrors = holders.map(|(&(_, mirror), _)| mirror);
        mirrors.filter(|&mirror| !context.peers.is_down(mirror)).choose(&mut context.random)
    }
}
