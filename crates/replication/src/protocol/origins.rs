//! The open origins of one lane, and the rule that assigns a commit to one of them.
//!
//! An origin is published in order, and the token of a commit holds all earlier commits of its origin
//! with their dependencies. So a commit *inherits* those, and waits for whatever they wait for.
//!
//! A *slow dependency* is a commit outside the stable frontier that another node has taken, or that
//! is large or deferred. The first kind can become unreachable, a large commit takes seconds to apply,
//! and a deferred one waits for its client's other nodes (`deferrals`).
//!
//! **The rule: a commit inherits no slow dependency that its own token lacks.**
//!
//! For example, a session moves from node A to this node, and writes before its last commit at A is
//! stable. Its new commit enters origin 1. A session that has never left this node cannot follow it
//! there, and uses origin 0. If A now fails, only the first session waits. Once the commit of A is
//! stable, origin 1 has no slow dependency left, and any commit may use it again.
//!
//! A small commit without slow dependencies always enters the *main origin*, which takes no others. If no
//! origin admits one of the others, it enters the *overflow origin*, which is exempt from the rule.
//! DDL never does, because other clients' writes depend on it. The node replaces its origins instead.
//! Nor does a commit that is deferred or follows a deferred one, because the token of the next commit would let
//! another client read it too early. It takes an *extra origin*, of which the pool opens as many as it needs.
//!
//! Once commits that were readable have no reachable replica, the origins may have inherited them. So
//! the node replaces all origins, and the sessions that have not read those commits stay independent of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rumordb_types::{ClientId, CommitId, HybridTimestamp, OriginId, Seals, VersionVector};

use super::context::Context;
use super::{Lane, RequestId, View};
use crate::batch::{Batch, PreparedCommit};

/// The origins of a lane. Only those that have commits take an entry in version vectors.
const ORIGIN_COUNT: u8 = 64;
const MAIN_INDEX: usize = 0;
const OVERFLOW_INDEX: usize = ORIGIN_COUNT as usize - 1;
/// Further clients with deferred commits take extra origins, and leave the others free.
const MAX_DEFERRED_ORIGIN_COUNT: usize = 16;

pub(super) struct OriginPool {
    origins: Vec<OpenOrigin>,
    classifier: DependencyClassifier,
    /// The batches that have ended since the last call of [`Self::take_batches`].
    batches: Vec<(Arc<Batch>, Vec<Requester>)>,
}

/// The request of a commit.
pub(super) struct Requester {
    pub id: RequestId,
    /// The void commits of its token, which the session's next query must still report.
    pub void_commits: Vec<CommitId>,
}

struct OpenOrigin {
    id: OriginId,
    sequence: u64,
    /// The dependencies on other origins of all commits so far.
    closure: Arc<VersionVector>,
    /// The slow dependencies that the next commit would inherit.
    slow_dependencies: Vec<CommitId>,
    /// The commits of the next batch, which end at `sequence`, and their requests.
    commits: Vec<(HybridTimestamp, PreparedCommit)>,
    requests: Vec<Requester>,
}

/// Finds the slow dependencies in a version vector.
struct DependencyClassifier {
    /// Identifies the origins of the pool, by its node and boot id.
    main_origin: OriginId,
    extra_origins: BTreeSet<OriginId>,
    stable: VersionVector,
    seals: Seals,
    /// The commits of the pool that exceed its lane's window, until they are stable.
    large_commits: BTreeSet<CommitId>,
    /// The runs of deferred sequences of each origin that are not stable, in ascending order, and the
    /// client of the first.
    deferred_commits: BTreeMap<OriginId, (Vec<RangeInclusive<u64>>, ClientId)>,
}

impl OriginPool {
    /// Opens the origins of `lane`, with a new random boot id.
    pub fn new(context: &mut Context, lane: Lane) -> Self {
        Self::open_slots(context, lane, 0)
    }

    /// Replaces all origins. The new ones have other slots, because `push_prefixes` identifies a
    /// stream by its slot, and the old origins may still be pushed.
    pub fn replace_origins(&mut self, context: &mut Context) {
        let main_origin = self.classifier.main_origin;
        let first_slot = (main_origin.get_index() / 2) ^ ORIGIN_COUNT;
        let (batches, lane) = (self.take_batches(), Lane::of_origin(main_origin));
        *self = Self { batches, ..Self::open_slots(context, lane, first_slot) };
    }

    /// Replaces the origins if `commit` is DDL that only the overflow origin would admit.
    pub fn reserve_ddl_origin(
        &mut self,
        context: &mut Context,
        view: &View,
        commit: &PreparedCommit,
    ) {
        let list_dependencies = || self.classifier.list_slow_dependencies(&commit.token.vector);
        if commit.is_catalog_change()
            && self.choose_origin(commit, &list_dependencies()) == OVERFLOW_INDEX
        {
            self.replace_origins(context);
            self.adopt_view(view);
        }
    }

    fn open_slots(context: &mut Context, lane: Lane, first_slot: u8) -> Self {
        let boot_id = context.generate_id();
        let open_origin = |slot| OpenOrigin::new(context, lane, boot_id, slot);
        let origins: Vec<_> = (first_slot..first_slot + ORIGIN_COUNT).map(open_origin).collect();
        let (main_origin, (extra_origins, stable, seals, large_commits, deferred_commits)) =
            (origins[MAIN_INDEX].id, Default::default());
        let classifier = DependencyClassifier {
            main_origin,
            extra_origins,
            stable,
            seals,
            large_commits,
            deferred_commits,
        };
        Self { origins, classifier, batches: Vec::new() }
    }

    /// Returns whether no origin has a commit.
    pub fn is_empty(&self) -> bool {
        self.origins.iter().all(|origin| origin.sequence == 0)
    }

    /// Returns whether `origin` is one of the pool's.
    pub fn contains_origin(&self, origin: OriginId) -> bool {
        self.classifier.is_in_pool(origin)
    }

    /// Forgets the dependencies that are stable or void in `view`.
    pub fn adopt_view(&mut self, view: &View) {
        if self.classifier.seals != *view.get_seals() {
            self.adopt_seals(view);
        }
        let DependencyClassifier { stable, large_commits, deferred_commits, .. } =
            &mut self.classifier;
        stable.join(&view.build_minimum_vector());
        large_commits.retain(|&commit| !stable.contains_commit(commit));
        deferred_commits.retain(|&origin, (runs, _)| {
            runs.drain(..runs.partition_point(|run| *run.end() <= stable.get_sequence(origin)));
            !runs.is_empty()
        });
        for origin in &mut self.origins {
            origin.slow_dependencies.retain(|&commit| !self.classifier.is_settled(commit));
        }
    }

    /// Ends the inheritance of void commits, which a raised seal would make slow dependencies again.
    fn adopt_seals(&mut self, view: &View) {
        self.classifier.seals.clone_from(view.get_seals());
        for origin in &mut self.origins {
            origin.closure = Arc::new(view.get_seals().select_valid_commits(&origin.closure));
            origin.slow_dependencies = self
                .classifier
                .list_slow_dependencies(&origin.build_inherited_vector(origin.sequence));
        }
    }

    /// Gives `commit` the next sequence of an origin that admits it.
    pub fn add_commit(
        &mut self,
        context: &mut Context,
        request: Requester,
        timestamp: HybridTimestamp,
        mut commit: PreparedCommit,
    ) {
        let deferred_client = commit.get_deferred_client();
        let deferred_index = deferred_client.and_then(|client| self.find_deferred_origin(client));
        // The concurrent commits of a pool would else take one origin each, until the heal.
        if let Some(origin) = deferred_index.map(|index| &self.origins[index]) {
            commit.follow_origin(
                CommitId { origin: origin.id, sequence: origin.sequence },
                &origin.closure,
            );
        }
        let mut slow_dependencies = self.classifier.list_slow_dependencies(&commit.token.vector);
        let is_large = commit.is_large();
        let index = deferred_index.unwrap_or_else(|| {
            let index = self.choose_origin(&commit, &slow_dependencies);
            let needs_extra_origin = match deferred_client {
                Some(_) if self.classifier.deferred_commits.len() >= MAX_DEFERRED_ORIGIN_COUNT => {
                    true
                }
                Some(_) => index == OVERFLOW_INDEX,
                None => {
                    index == OVERFLOW_INDEX
                        && self
                            .classifier
                            .list_deferred_commits(&commit.token.vector)
                            .next()
                            .is_some()
                }
            };
            if needs_extra_origin { self.choose_extra_origin(context, &commit) } else { index }
        });
        slow_dependencies.retain(|&dependency| !self.origins[index].contains_commit(dependency));
        // The commits of a batch share one closure, so the earlier ones would inherit from this one.
        if is_large || !slow_dependencies.is_empty() {
            self.finish_batch(index);
        }
        let origin = &mut self.origins[index];
        let is_new = |(id, sequence)| id != origin.id && sequence > origin.closure.get_sequence(id);
        if commit.token.vector.iter().any(is_new) {
            let closure = Arc::make_mut(&mut origin.closure);
            closure.join(&commit.token.vector);
            closure.remove_origin(origin.id);
        }
        // The catalog derives a table's creating cut from the dependencies of its commit.
        if commit.is_catalog_change() {
            commit.token.vector.join(&origin.closure);
            commit.token.vector.advance_origin(origin.id, origin.sequence);
        }
        origin.sequence += 1;
        if is_large {
            let id = CommitId { origin: origin.id, sequence: origin.sequence };
            self.classifier.large_commits.insert(id);
            slow_dependencies.push(id);
        }
        if let Some(client) = deferred_client {
            let id = CommitId { origin: origin.id, sequence: origin.sequence };
            let (runs, _) =
                self.classifier.deferred_commits.entry(id.origin).or_insert((Vec::new(), client));
            let last_run = runs.pop_if(|run| run.end() + 1 == id.sequence);
            runs.push(last_run.map_or(id.sequence, |run| *run.start())..=id.sequence);
            slow_dependencies.push(id);
        }
        // A dependency replaces the earlier ones of the same origin, which it implies.
        let is_implied =
            |old: &CommitId| slow_dependencies.iter().any(|new| new.origin == old.origin);
        origin.slow_dependencies.retain(|old| !is_implied(old));
        origin.slow_dependencies.extend(slow_dependencies);
        origin.commits.push((timestamp, commit));
        origin.requests.push(request);
    }

    /// Returns the index of an origin whose deferred commits begin with one of `client`.
    fn find_deferred_origin(&self, client: ClientId) -> Option<usize> {
        let mut origins = self.classifier.deferred_commits.iter();
        let (&id, _) = origins.find(|(_, (_, first_client))| *first_client == client)?;
        self.origins.iter().position(|origin| origin.id == id)
    }

    /// Returns the index of a regular origin that admits `commit`, whose token has `slow_dependencies`.
    fn choose_origin(&self, commit: &PreparedCommit, slow_dependencies: &[CommitId]) -> usize {
        if !commit.is_large()
            && commit.get_deferred_client().is_none()
            && slow_dependencies.is_empty()
        {
            return MAIN_INDEX;
        }
        self.find_admitting_origin(MAIN_INDEX + 1..OVERFLOW_INDEX, commit).unwrap_or(OVERFLOW_INDEX)
    }

    /// Returns the index of an extra origin that admits `commit`, and opens one if there is none.
    fn choose_extra_origin(&mut self, context: &mut Context, commit: &PreparedCommit) -> usize {
        let indices = OVERFLOW_INDEX + 1..self.origins.len();
        self.find_admitting_origin(indices.clone(), commit).unwrap_or_else(|| {
            // It takes the slot of a regular origin of the previous pool, and never that of a main origin.
            let main_origin = self.classifier.main_origin;
            let offset = 1 + (indices.len() % OVERFLOW_INDEX) as u8;
            let slot = ((main_origin.get_index() / 2) ^ ORIGIN_COUNT) + offset;
            let boot_id = context.generate_id();
            let origin = OpenOrigin::new(context, Lane::of_origin(main_origin), boot_id, slot);
            self.classifier.extra_origins.insert(origin.id);
            self.origins.push(origin);
            indices.end
        })
    }

    /// Returns one of `indices` whose origin has only slow dependencies that are in the token of `commit`. It
    /// prefers the one with the most, which leaves the others to the sessions that lack those.
    fn find_admitting_origin(
        &self,
        indices: Range<usize>,
        commit: &PreparedCommit,
    ) -> Option<usize> {
        let token = &commit.token.vector;
        let get_dependencies = |index: usize| &self.origins[index].slow_dependencies;
        indices
            .filter(|&index| {
                get_dependencies(index).iter().all(|&commit| token.contains_commit(commit))
            })
            .min_by_key(|&index| std::cmp::Reverse(get_dependencies(index).len()))
    }

    /// Returns the commits added since the last call, as batches in the order of their sequences.
    pub fn take_batches(&mut self) -> Vec<(Arc<Batch>, Vec<Requester>)> {
        (0..self.origins.len()).for_each(|index| self.finish_batch(index));
        std::mem::take(&mut self.batches)
    }

    /// Ends the batch of the origin at `index`, if it has commits, and asserts the rule for each.
    fn finish_batch(&mut self, index: usize) {
        let origin = &mut self.origins[index];
        if origin.commits.is_empty() {
            return;
        }
        let commits = std::mem::take(&mut origin.commits);
        let from = origin.sequence - commits.len() as u64;
        let inherited = origin.build_inherited_vector(from);
        for dependency in self.classifier.list_slow_dependencies(&inherited) {
            let mut tokens = commits.iter().map(|(_, commit)| &commit.token.vector);
            assert!(
                index == OVERFLOW_INDEX || tokens.all(|token| token.contains_commit(dependency)),
                "a commit of origin {} after sequence {from} inherits the slow dependency {dependency}",
                origin.id
            );
        }
        let batch = Batch::new(origin.id, from, origin.closure.clone(), commits);
        self.batches.push((Arc::new(batch), std::mem::take(&mut origin.requests)));
    }
}

impl OpenOrigin {
    fn new(context: &mut Context, lane: Lane, boot_id: u64, slot: u8) -> Self {
        let id = lane.build_origin(context.node, boot_id, slot);
        context.open_origins.insert(id);
        let (sequence, closure, slow_dependencies, commits, requests) = Default::default();
        Self { id, sequence, closure, slow_dependencies, commits, requests }
    }

    /// Returns the commits that the commit after `sequence` inherits.
    fn build_inherited_vector(&self, sequence: u64) -> VersionVector {
        let mut inherited = VersionVector::clone(&self.closure);
        inherited.advance_origin(self.id, sequence);
        inherited
    }

    /// Returns whether `commit` belongs to this origin or to its dependencies.
    fn contains_commit(&self, commit: CommitId) -> bool {
        commit.origin == self.id || self.closure.contains_commit(commit)
    }
}

impl DependencyClassifier {
    fn is_in_pool(&self, origin: OriginId) -> bool {
        let get_boot = |origin: OriginId| (origin.get_node(), origin.get_boot_id());
        get_boot(origin) == get_boot(self.main_origin) || self.extra_origins.contains(&origin)
    }

    /// Returns whether nothing can wait for `commit` any longer.
    fn is_settled(&self, commit: CommitId) -> bool {
        self.stable.contains_commit(commit) || self.seals.is_void(commit)
    }

    /// Returns the slow dependencies in `vector`. The origins that this node has outside the pool count
    /// as those of another node: they hold loads, the backlog of an outage, or commits of a lost disk.
    fn list_slow_dependencies(&self, vector: &VersionVector) -> Vec<CommitId> {
        let ends = vector.iter().map(|(origin, sequence)| CommitId { origin, sequence });
        let foreign = ends.filter(|&end| !self.is_in_pool(end.origin));
        let large =
            self.large_commits.iter().copied().filter(|&commit| vector.contains_commit(commit));
        let commits = foreign.chain(large).chain(self.list_deferred_commits(vector));
        commits.filter(|&commit| !self.is_settled(commit)).collect()
    }

    /// Iterates over the last deferred commit of each origin in `vector`. An earlier one cannot stand for
    /// it, because that may be published, and so be in the token of any session.
    fn list_deferred_commits(&self, vector: &VersionVector) -> impl Iterator<Item = CommitId> {
        self.deferred_commits.iter().filter_map(|(&origin, (runs, _))| {
            let end = vector.get_sequence(origin);
            let run = runs[..runs.partition_point(|run| *run.start() <= end)].last()?;
            let commit = CommitId { origin, sequence: end.min(*run.end()) };
            (!self.stable.contains_commit(commit)).then_some(commit)
        })
    }
}
