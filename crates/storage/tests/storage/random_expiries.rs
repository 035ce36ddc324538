//! Random writes with concurrent expiries and erasures, at replicas that discard rows at different times.

mod erasure_promises;
mod removals;

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rand::prelude::{IndexedRandom, RngExt, SeedableRng, SliceRandom, StdRng};
use rumordb_catalog::RetentionPeriod;
use rumordb_storage::*;
use rumordb_types::*;

use crate::expiry::{
    TIME, create_expiring_table, get_integer, plan_expiry, plan_purge, reclaim_space,
};
use crate::model::{ModelConflict, UPSERT_BRANCHES, replay_model};
use crate::random_histories::{convert_conflict, list_seeds, start_random_node};
use crate::support::*;
use crate::sweeps::plan_erasure;

const PERIOD: i64 = 20 * SECOND as i64;

struct ModelExpiry {
    commit: CommitId,
    times: Range<i64>,
    seen: VersionVector,
    aged: VersionVector,
    timestamp: HybridTimestamp,
    /// The version of its rule. In 2, a concurrent insert yields to an expired row, and in 4 only an
    /// earlier one does.
    version: u8,
    /// The commit and the frontier of each purge. Before version 4, the expiry is its own.
    purges: Vec<(CommitId, VersionVector)>,
}

/// Which expiries the writers commit.
#[derive(Clone, Copy, PartialEq)]
enum PurgeMode {
    /// Those of versions 2 and 3, which erase at once.
    Immediate,
    /// Mostly those of version 4, with purges at any frontier.
    Forced,
    /// Those of version 4, with purges that all writers have confirmed.
    Confirmed,
}

struct History {
    /// Holds all commits, and runs no maintenance.
    reference: Node,
    schema: Arc<TableSchema>,
    key_count: i64,
    /// What each writer has seen. Its origin is its index plus 2.
    writer_cuts: [VersionVector; 3],
    /// Each commit with its operations, and with the cut that ends in it.
    commits: Vec<(Commit, Vec<Operation>, VersionVector)>,
    expiries: Vec<ModelExpiry>,
    /// The commit, the frontier and the base of each erasure. One of release 0.2 has its frontier as its base.
    erasures: Vec<(CommitId, VersionVector, VersionVector)>,
    /// Makes most erasures remove unseen writes too, and the others those of release 0.2.
    erases_unseen_writes: bool,
    /// The conflicts that erasures have copied, each with the erasure's commit.
    copies: Vec<(CommitId, Conflict)>,
    /// The catalog before any removal of the table.
    catalog: Arc<Catalog>,
    /// Each commit that drops, truncates or purges the table.
    removals: Vec<removals::ModelRemoval>,
    /// Makes writers drop, truncate and purge the table at several steps, and not at most once.
    has_concurrent_removals: bool,
    /// Makes writers that have seen a removal delete conflicts, and some erasures those of `VACUUM FULL`.
    deletes_conflicts: bool,
    deleted_conflicts: Vec<Conflict>,
    has_expiries: bool,
    purge_mode: PurgeMode,
    has_erasures: bool,
    /// Makes most writes upserts, which an expiry erases at once, and gives key 0 a long history.
    has_frequent_upserts: bool,
    /// Makes the assigned time of an operation independent of the time of its row, and stores some
    /// upserts as an update and an upsert without assignments.
    has_independent_times: bool,
}

impl History {
    fn start(random: &mut StdRng) -> Self {
        let reference = Node::start_default();
        let period = RetentionPeriod { microseconds: PERIOD as u64, ..Default::default() };
        Self {
            schema: create_expiring_table(&reference, period),
            key_count: *[1, 10, 40, 300].choose(random).unwrap(),
            writer_cuts: std::array::from_fn(|_| reference.get_vector()),
            catalog: reference.storage.get_catalog(),
            removals: Vec::new(),
            has_concurrent_removals: false,
            deletes_conflicts: false,
            deleted_conflicts: Vec::new(),
            reference,
            commits: Vec::new(),
            expiries: Vec::new(),
            erasures: Vec::new(),
            erases_unseen_writes: false,
            copies: Vec::new(),
            has_expiries: true,
            purge_mode: PurgeMode::Immediate,
            has_erasures: false,
            has_frequent_upserts: false,
            has_independent_times: false,
        }
    }

    /// Adds a commit one second after the previous one. Writer 2 rarely hears of the others.
    fn add_commit(&mut self, random: &mut StdRng, is_drop: bool) {
        self.reference.advance_clock(SECOND);
        let time = (self.commits.len() as i64 + 1) * SECOND as i64;
        let (writer, peer) = (random.random_range(0..3), random.random_range(0..3));
        if writer.max(peer) < 2 || random.random_ratio(1, 8) {
            let peer_cut = self.writer_cuts[peer].clone();
            self.writer_cuts[writer].join(&peer_cut);
        }
        let purge = (!is_drop).then(|| self.choose_purge(writer, random)).flatten();
        let (seen, origin) = (self.writer_cuts[writer].clone(), OriginId(writer as u64 + 2));
        let id = CommitId { origin, sequence: seen.get_sequence(origin) + 1 };
        let operations =
            (0..random.random_range(1..6)).map(|_| self.generate_operation(time, random));
        let mut operations = operations.collect_vec();
        if self.has_independent_times && random.random_ratio(1, 4) {
            operations = operations.into_iter().flat_map(split_upsert).collect();
        }
        let mut mutation = build_mutation(&self.schema, operations.clone());
        let (mut copies, mut removes_unseen_writes) = (Vec::new(), false);
        if is_drop {
            (mutation, operations) = (self.build_removal(id, &seen, random), Vec::new());
        } else if let Some((purge, confirmed)) = purge {
            (mutation, operations) = (purge, Vec::new());
            for expiry in &mut self.expiries {
                let is_purged =
                    expiry.purges.iter().any(|(commit, _)| seen.contains_commit(*commit));
                if confirmed.contains_commit(expiry.commit) && !is_purged {
                    expiry.purges.push((id, seen.clone()));
                }
            }
        } else if self.deletes_conflicts && self.has_removal(&seen) && random.random_ratio(1, 5) {
            (mutation, operations) = (self.delete_conflicts(&seen, random), Vec::new());
        } else if self.has_erasures && random.random_ratio(1, 10) {
            let mut base = seen.clone();
            (mutation, operations) = (build_earlier_erasure(&seen), Vec::new());
            removes_unseen_writes = self.erases_unseen_writes && random.random_ratio(4, 5);
            if removes_unseen_writes {
                let report;
                let is_full = self.deletes_conflicts && random.random_bool(0.5);
                (report, copies) = plan_erasure(&self.reference, &seen, is_full);
                (mutation, base) = (copies.pop().unwrap(), report.base);
            }
            self.erasures.push((id, seen.clone(), base));
        } else if self.has_expiries
            && random.random_ratio(1, 5)
            && let Some(expiry) = plan_expiry(&[&self.reference], &seen, 1)
        {
            (mutation, operations) = (expiry, Vec::new());
            let earlier = self.expiries.iter().filter(|other| seen.contains_commit(other.commit));
            let times =
                earlier.clone().next_back().map_or(i64::MIN, |last| last.times.end)..time - PERIOD;
            let last_old = earlier.rev().find(|other| other.times.end + PERIOD <= times.end);
            let aged = last_old.map(|old| old.seen.clone()).unwrap_or_default();
            let version = match self.purge_mode {
                PurgeMode::Immediate => 2 + (self.commits.len() % 2) as u8,
                PurgeMode::Forced if random.random_ratio(1, 8) => 3,
                _ => 4,
            };
            let purges = Vec::from_iter((version < 4).then(|| (id, seen.clone())));
            if version < 4 {
                set_earlier_rule(&mut mutation, version);
            }
            self.expiries.push(ModelExpiry {
                commit: id,
                times,
                seen: seen.clone(),
                aged,
                timestamp: HybridTimestamp(time as u64),
                version,
                purges,
            });
        }
        let archive_writes = copies.iter().filter(|write| write.schema.id == ARCHIVE_SCHEMA.id);
        let copied_rows = archive_writes.flat_map(|copies| match &copies.body {
            MutationBody::Operations(operations) => operations,
            MutationBody::Blocks(_) => panic!("expected operations"),
        });
        let parse_copy = |operation: &Operation| match operation {
            Operation::Insert { row } if let [.., Value::Bytes(bytes)] = &row[..] => {
                (id, postcard::from_bytes(bytes).unwrap())
            }
            _ => panic!("expected the insert of a copy"),
        };
        self.copies.extend(copied_rows.map(parse_copy));
        copies.push(mutation);
        let commit = build_commit((origin.0, id.sequence), time as u64, &seen, copies);
        self.reference.apply_commit(&commit);
        self.writer_cuts[writer].advance_origin(origin, id.sequence);
        let cut = self.writer_cuts[writer].clone();
        self.commits.push((commit, operations, cut.clone()));
        if removes_unseen_writes && self.deletes_conflicts {
            self.check_sweep(&seen, &cut);
        }
        if removes_unseen_writes && !self.has_expiries && !self.has_removal(&seen) {
            self.check_erasure(&seen, &cut);
        }
    }

    /// Sometimes returns a purge at the cut of `writer`, and the expiries that it may purge. A confirmed
    /// one first extends that cut by the commits that have not seen those.
    fn choose_purge(
        &mut self,
        writer: usize,
        random: &mut StdRng,
    ) -> Option<(Mutation, VersionVector)> {
        if self.purge_mode == PurgeMode::Immediate || !random.random_ratio(1, 12) {
            return None;
        }
        let mut confirmed = self.writer_cuts[writer].clone();
        if self.purge_mode == PurgeMode::Confirmed {
            self.writer_cuts.iter().for_each(|cut| confirmed.meet(cut));
            let expiries =
                self.expiries.iter().filter(|expiry| confirmed.contains_commit(expiry.commit));
            for (expiry, (.., cut)) in expiries.cartesian_product(&self.commits) {
                if !cut.contains_commit(expiry.commit) {
                    self.writer_cuts[writer].join(cut);
                }
            }
        }
        plan_purge(&self.reference, &confirmed, &self.writer_cuts[writer])
            .map(|purge| (purge, confirmed))
    }

    fn generate_operation(&self, now: i64, random: &mut StdRng) -> Operation {
        let time = generate_time(now, random);
        let key_count =
            if self.has_frequent_upserts && random.random_bool(0.5) { 1 } else { self.key_count };
        let row = build_row(random.random_range(0..key_count), time, &now.to_string());
        let (key, index) = (row[..1].to_vec(), *[TIME, NOTE].choose(random).unwrap());
        let action = AssignmentAction::Set(if self.has_independent_times && index == TIME {
            Value::Integer(generate_time(now + PERIOD * random.random_range(0..4), random))
        } else {
            row[index].clone()
        });
        let assignments = vec![Assignment { column: self.schema.columns[index].id, action }];
        let branch = UPSERT_BRANCHES.get(self.commits.len() % (UPSERT_BRANCHES.len() + 1));
        let build_upsert = |row, assignments| match branch {
            Some(&branch) => {
                Operation::Upsert { row, assignments, branch, defaults: Default::default() }
            }
            None => Operation::UpsertVersion1 { row, assignments },
        };
        if self.has_frequent_upserts && random.random_ratio(3, 4) {
            return build_upsert(row, assignments);
        }
        match random.random_range(0..8) {
            0..3 => Operation::Insert { row },
            3 if self.has_frequent_upserts && random.random_bool(0.5) => {
                Operation::InsertNew { row }
            }
            3 => Operation::InsertIfAbsent { row },
            4 => build_upsert(row, assignments),
            5 if self.has_erasures && random.random_ratio(1, 3) => {
                Operation::ChangeKey { key, new_key: vec![Value::Integer(-1)] }
            }
            5 => Operation::Delete { key },
            _ => Operation::Update { key, assignments },
        }
    }

    /// Returns the time of the row of `operation`, and the highest time that it may write.
    fn get_times(&self, operation: &Operation) -> (Option<i64>, i64) {
        let row = match operation {
            Operation::Insert { row }
            | Operation::InsertNew { row }
            | Operation::InsertIfAbsent { row }
            | Operation::InsertIfExpired { row }
            | Operation::InsertMoved { row, .. }
            | Operation::InsertMovedVersion1 { row }
            | Operation::UpsertVersion1 { row, .. }
            | Operation::Upsert { row, .. } => Some(row),
            Operation::Update { .. }
            | Operation::Delete { .. }
            | Operation::ChangeKey { .. }
            | Operation::Skip { .. }
            | Operation::Stamp { .. } => None,
        };
        let row_time = row.map(|row| get_integer(&row[TIME]));
        (row_time, row_time.max(get_assigned_time(operation)).unwrap_or(i64::MIN))
    }

    /// Returns the operations in `cut` of each key, without those that deletions erase at `erasure_cut`.
    fn list_histories(
        &self,
        cut: &VersionVector,
        erasure_cut: &VersionVector,
    ) -> Vec<Vec<(&Commit, &Operation)>> {
        let commits = self.commits.iter().filter(|(commit, ..)| cut.contains_commit(commit.id));
        let operations = commits.flat_map(|(commit, operations, _)| {
            operations.iter().map(move |operation| (commit, operation))
        });
        let keys =
            operations.into_group_map_by(|(_, operation)| operation.iter_key(&self.schema).next());
        let is_erasing = |deletion: &Commit, write: &Commit| {
            self.erasures.iter().any(|(erasure, frontier, base)| {
                let has_seen = deletion.id == write.id || deletion.has_seen(write.id);
                let is_in_range = frontier.contains_commit(write.id)
                    && !base.contains_commit(deletion.id)
                    && [write.id, deletion.id]
                        .iter()
                        .all(|&id| self.precedes_removals(id, frontier));
                erasure_cut.contains_commit(*erasure)
                    && frontier.contains_commit(deletion.id)
                    && (has_seen || is_in_range)
            })
        };
        let mut histories = keys.into_values().collect_vec();
        for history in &mut histories {
            for index in (0..history.len()).rev() {
                let (commit, operation) = history[index];
                let is_erased = history[index + 1..]
                    .iter()
                    .any(|(later, operation)| is_deletion(operation) && is_erasing(later, commit));
                if is_erased && !is_deletion(operation) {
                    history.remove(index);
                }
            }
        }
        histories
    }

    /// Returns the rows at `cut`, without flags, checkpoints or segments.
    fn compute_rows(&self, cut: &VersionVector) -> Vec<Row> {
        let expiries = self.expiries.iter().filter(|expiry| cut.contains_commit(expiry.commit));
        // Without expiries, the rows must be what they would be without erasures.
        let erasure_cut = if self.has_expiries { cut } else { &VersionVector::default() };
        let compute_row = |mut operations: Vec<(&Commit, &Operation)>| {
            let mut previous_count = usize::MAX;
            while std::mem::replace(&mut previous_count, operations.len()) > operations.len() {
                for expiry in expiries.clone() {
                    let purges =
                        expiry.purges.iter().filter(|(purge, _)| cut.contains_commit(*purge));
                    purges.for_each(|(_, frontier)| {
                        self.erase_operations(expiry, frontier, &mut operations)
                    });
                }
            }
            let replay_row =
                |operations: &[_]| replay_model(&self.schema, operations.iter().copied()).0.pop();
            let read_row = |operations: &[_], is_applicable: &dyn Fn(&&ModelExpiry) -> bool| {
                let bound =
                    expiries.clone().filter(is_applicable).map(|expiry| expiry.times.end).max();
                replay_row(operations).filter(|row| Some(get_integer(&row[TIME])) >= bound)
            };
            let (mut start, mut last_writer) = (0, None);
            for (index, (commit, operation)) in operations.iter().enumerate() {
                let is_update = matches!(
                    operation,
                    Operation::Update { .. }
                        | Operation::Upsert { .. }
                        | Operation::UpsertVersion1 { .. }
                );
                // A write that depends on the row follows a concurrent expiry, unless its own commit
                // has written the row.
                let may_yield = matches!(
                    operation,
                    Operation::InsertIfAbsent { .. } | Operation::InsertNew { .. }
                );
                let follows_expiry = |expiry: &ModelExpiry| match expiry.version {
                    2 => is_update,
                    3 => is_update || may_yield,
                    _ => is_update || commit.timestamp > expiry.timestamp,
                };
                // It also precedes an expiry that has seen a later assignment of a live time.
                let keeps_row = |expiry: &ModelExpiry| {
                    operations[index + 1..].iter().any(|(later, operation)| {
                        expiry.seen.contains_commit(later.id)
                            && get_assigned_time(operation) >= Some(expiry.times.end)
                    })
                };
                let row = read_row(&operations[start..index], &|expiry| {
                    let is_late = last_writer != Some(commit.id)
                        && follows_expiry(expiry)
                        && !expiry.seen.contains_commit(commit.id);
                    commit.has_seen(expiry.commit) || (is_late && !keeps_row(expiry))
                });
                if row.is_none() {
                    start = index;
                }
                if is_update || row != replay_row(&operations[start..=index]) {
                    last_writer = Some(commit.id);
                }
            }
            read_row(&operations[start..], &|_| true)
        };
        self.list_histories(cut, erasure_cut).into_iter().filter_map(compute_row).sorted().collect()
    }

    fn erase_operations(
        &self,
        expiry: &ModelExpiry,
        frontier: &VersionVector,
        operations: &mut Vec<(&Commit, &Operation)>,
    ) {
        let mut seen = operations.iter().filter(|(commit, _)| frontier.contains_commit(commit.id));
        if seen.all(|(_, operation)| self.get_times(operation).1 < expiry.times.end) {
            operations.retain(|(commit, operation)| {
                let is_timely = self.get_times(operation).0 >= Some(expiry.times.start);
                is_deletion(operation)
                    || !(if is_timely { &expiry.seen } else { &expiry.aged })
                        .contains_commit(commit.id)
            });
        }
    }

    /// Checks two promises for each key, without the rule: a row that no expiry has seen below its bound
    /// is what it would be without expiries, and updates do not return an expired row.
    fn check_promises(&self, earlier_cut: &VersionVector) {
        let cut = self.reference.get_vector();
        let [earlier_rows, rows] = [earlier_cut, &cut].map(|cut| self.compute_rows(cut));
        let bound = self.expiries.iter().map(|expiry| expiry.times.end).max();
        for key in (0..self.key_count).map(Value::Integer) {
            let operations = self.commits.iter().flat_map(|(commit, operations, _)| {
                operations.iter().map(move |operation| (commit, operation))
            });
            let operations =
                operations.filter(|(_, operation)| operation.iter_key(&self.schema).eq([&key]));
            let replay_row = |cut: &VersionVector| {
                let included =
                    operations.clone().filter(|(commit, _)| cut.contains_commit(commit.id));
                replay_model(&self.schema, included).0.pop()
            };
            let list_later = |cut: &VersionVector| {
                let later =
                    operations.clone().filter(|(commit, _)| !cut.contains_commit(commit.id));
                later.map(|(_, operation)| operation).collect_vec()
            };
            let is_update = |operation: &&Operation| matches!(operation, Operation::Update { .. });
            let has_stayed_live = |expiry: &ModelExpiry| {
                replay_row(&expiry.seen).is_some_and(|row| Some(get_integer(&row[TIME])) >= bound)
                    && list_later(&expiry.seen).iter().all(|operation| {
                        is_update(operation)
                            && get_assigned_time(operation).is_none_or(|time| Some(time) >= bound)
                    })
            };
            let find_row = |rows: &[Row]| rows.iter().find(|row| row[0] == key).cloned();
            if self.expiries.iter().all(has_stayed_live) {
                assert_eq!(find_row(&rows), replay_row(&cut), "a live row has changed");
            }
            // An insert that has lost to a concurrent one can take effect once that is erased.
            let has_one_insert =
                operations.clone().filter(|(_, operation)| !is_update(operation)).count() == 1;
            if has_one_insert
                && find_row(&earlier_rows).is_none()
                && list_later(earlier_cut).iter().all(is_update)
            {
                assert_eq!(find_row(&rows), None, "an expired row has returned");
            }
        }
    }

    /// Checks all kinds of reads of `partition` at `cut`. Returns false if `node` refuses the cut.
    fn check_cut(&self, node: &Node, partition: PartitionId, cut: &VersionVector) -> bool {
        let keys = (0..self.key_count).map(|id| vec![Value::Integer(id)]).collect_vec();
        let read_all = |storage: &Storage| -> SqlResult<_> {
            let rows =
                list_rows(&storage.read_snapshot(partition, &self.schema, cut)?, &self.schema);
            let found_rows = storage.read_rows(partition, &self.schema, &keys, cut)?;
            assert_eq!(found_rows.into_iter().flatten().collect_vec(), rows);
            let mut conflicts = storage.read_conflicts(partition, cut)?;
            conflicts.sort_by(|left, right| left.id.cmp(&right.id));
            Ok((rows, conflicts, storage.compute_cut_digest(partition, cut)?))
        };
        let actual = match read_all(&node.storage) {
            Err(error) if error.state == SqlState::DATA_UNAVAILABLE => return false,
            actual => actual.unwrap(),
        };
        let mut expected_rows = self.compute_rows(cut);
        expected_rows
            .retain(|row| node.layout.find_partition(hash::hash_key([&row[0]])) == partition);
        assert_eq!(actual.0, expected_rows);
        if !self.has_expiries {
            let operations = self.list_histories(cut, cut).into_iter().flatten();
            let is_compared = |(key, kind, ..): &ModelConflict| {
                node.layout.find_partition(hash::hash_key(key)) == partition
                    && kind != "concurrent_key_change"
            };
            let conflicts = actual.1.iter().map(convert_conflict).sorted().filter(is_compared);
            let copies = self.copies.iter().filter(|(commit, _)| cut.contains_commit(*commit));
            let copies =
                copies.map(|(_, copy)| copy).unique_by(|copy| &copy.id).map(convert_conflict);
            let derived = replay_model(&self.schema, operations).1.into_iter();
            let expected = derived.chain(copies).sorted().filter(is_compared);
            let is_dropped = !self.removals.is_empty();
            assert!(is_dropped || conflicts.eq(expected), "the conflicts differ from the model");
        }
        let expected = read_all(&self.reference.storage).unwrap();
        itertools::assert_equal(actual.1, expected.1);
        assert_eq!((actual.0, actual.2), (expected.0, expected.2));
        true
    }
}

fn generate_time(now: i64, random: &mut StdRng) -> i64 {
    now + PERIOD * [0, 0, 0, 0, 0, -3, -4, -9, 6].choose(random).unwrap() / 4
}

/// Returns the two operations that an earlier release stores for a `DO UPDATE` that raises the time of its row.
fn split_upsert(operation: Operation) -> Vec<Operation> {
    let (Operation::Upsert { row, assignments, .. }
    | Operation::UpsertVersion1 { row, assignments }) = operation
    else {
        return vec![operation];
    };
    let update = Operation::Update { key: row[..1].to_vec(), assignments };
    vec![update, Operation::UpsertVersion1 { row, assignments: Vec::new() }]
}

/// Makes `expiry` the write of an earlier release. The last byte of an entry has the `version` of its rule.
fn set_earlier_rule(expiry: &mut Mutation, version: u8) {
    let MutationBody::Operations(operations) = &mut expiry.body else {
        panic!("expected operations")
    };
    let [Operation::Insert { row }] = &mut operations[..] else { panic!("expected one insert") };
    let [Value::Uuid(key), Value::Bytes(entry)] = &mut row[..] else { panic!("expected an entry") };
    (key[0], *entry.last_mut().unwrap()) = (key[0] ^ version, version - 1);
}

/// Returns the erasure of release 0.2, whose entry ends before the base.
fn build_earlier_erasure(frontier: &VersionVector) -> Mutation {
    let mut erasure = build_erasure(frontier, frontier);
    let MutationBody::Operations(operations) = &mut erasure.body else {
        panic!("expected operations")
    };
    let [Operation::Insert { row }] = &mut operations[..] else { panic!("expected one insert") };
    let [Value::Uuid(key), Value::Bytes(entry)] = &mut row[..] else { panic!("expected an entry") };
    (key[0], *entry) = (!key[0], postcard::to_vec(frontier).unwrap());
    erasure
}

fn is_deletion(operation: &Operation) -> bool {
    matches!(operation, Operation::Delete { .. } | Operation::ChangeKey { .. })
}

fn get_assigned_time(operation: &Operation) -> Option<i64> {
    let (Operation::Upsert { assignments, .. }
    | Operation::UpsertVersion1 { assignments, .. }
    | Operation::Update { assignments, .. }) = operation
    else {
        return None;
    };
    match assignments.first()?.action {
        AssignmentAction::Set(Value::Integer(time)) => Some(time),
        _ => None,
    }
}

#[test]
fn replicas_that_discard_at_different_times_match_the_model_and_converge() {
    check_random_replicas(6, |history| history);
}

#[test]
fn replicas_that_erase_at_different_times_keep_all_rows_and_converge() {
    check_random_replicas(4, |history| History {
        has_expiries: false,
        has_erasures: true,
        ..history
    });
}

#[test]
fn replicas_with_both_expiries_and_erasures_match_the_model_and_converge() {
    check_random_replicas(4, |history| History { has_erasures: true, ..history });
}

/// An expiry erases the row of an update that is concurrent with an earlier deletion, whose erasure has finished.
#[test]
fn replicas_list_a_retained_update_beside_a_finished_erasure() {
    let [_, answer_count] =
        check_seeds(236..237, |history| History { has_erasures: true, ..history });
    assert!(answer_count > 0);
}

#[test]
fn replicas_that_erase_unseen_writes_list_the_lost_ones_and_converge() {
    check_random_replicas(8, |history| History {
        has_expiries: false,
        has_erasures: true,
        erases_unseen_writes: true,
        ..history
    });
}

#[test]
fn replicas_that_erase_unseen_writes_beside_expiries_match_the_model_and_converge() {
    check_random_replicas(4, |history| History {
        has_erasures: true,
        erases_unseen_writes: true,
        ..history
    });
}

#[test]
fn replicas_that_erase_unseen_writes_beside_purges_match_the_model_and_converge() {
    check_random_replicas(4, |history| History {
        has_erasures: true,
        erases_unseen_writes: true,
        purge_mode: PurgeMode::Confirmed,
        ..history
    });
}

#[test]
fn replicas_with_reused_keys_and_a_long_history_match_the_model_and_converge() {
    check_random_replicas(4, |history| History {
        has_erasures: true,
        has_frequent_upserts: true,
        key_count: 40,
        ..history
    });
}

#[test]
fn replicas_with_upserts_that_assign_another_time_match_the_model_and_converge() {
    check_random_replicas(4, |history| History {
        has_frequent_upserts: true,
        has_independent_times: true,
        key_count: 100,
        ..history
    });
}

#[test]
fn replicas_with_forced_purges_and_erasures_match_the_model_and_converge() {
    check_random_replicas(4, |history| History {
        purge_mode: PurgeMode::Forced,
        has_erasures: true,
        ..history
    });
}

#[test]
fn replicas_with_forced_purges_and_upserts_match_the_model_and_converge() {
    check_random_replicas(4, |history| History {
        purge_mode: PurgeMode::Forced,
        has_frequent_upserts: true,
        has_independent_times: true,
        key_count: 100,
        ..history
    });
}

#[test]
fn replicas_with_confirmed_purges_and_erasures_match_the_model_and_converge() {
    check_random_replicas(4, |history| History {
        purge_mode: PurgeMode::Confirmed,
        has_erasures: true,
        ..history
    });
}

/// Does not use the model: a second node gets an empty commit in place of each purge and erasure.
#[test]
fn confirmed_purges_and_erasures_change_no_row() {
    let mut purge_count = 0;
    for seed in list_seeds(20) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let mut history = History {
            purge_mode: PurgeMode::Confirmed,
            has_erasures: true,
            has_frequent_upserts: seed % 2 == 1,
            has_independent_times: seed % 4 >= 2,
            ..History::start(random)
        };
        let control = Node::start_default();
        control.pull_all(&history.reference, 1 << 20);
        for _ in 0..120 {
            history.add_commit(random, false);
            let (commit, operations, _) = history.commits.last().unwrap();
            let mut commit = commit.clone();
            if operations.is_empty()
                && history.expiries.iter().all(|expiry| expiry.commit != commit.id)
            {
                commit.mutations.clear();
            }
            control.apply_commit(&commit);
            assert_eq!(
                history.reference.read_table(&history.schema),
                control.read_table(&history.schema)
            );
        }
        purge_count += history.expiries.iter().map(|expiry| expiry.purges.len()).sum::<usize>();
    }
    assert!(purge_count > 0);
}

fn check_random_replicas(seed_count: u64, configure_history: fn(History) -> History) {
    let answer_counts = check_seeds(list_seeds(seed_count), configure_history);
    let [refusal_count, answer_count] = answer_counts;
    assert!(0 < refusal_count && refusal_count < answer_count, "{answer_counts:?}");
}

/// Returns the numbers of the refused and of the compared cuts.
fn check_seeds(seeds: Range<u64>, configure_history: fn(History) -> History) -> [usize; 2] {
    let mut answer_counts = [0; 2];
    for seed in seeds {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let mut history = configure_history(History::start(random));
        let mut nodes: [_; 3] = std::array::from_fn(|_| start_random_node(random));
        nodes.iter().for_each(|node| node.pull_all(&history.reference, 1 << 20));
        for step in 0..160 {
            let is_drop = match history.has_concurrent_removals {
                true => step > 20 + seed as usize % 5 * 25 && random.random_ratio(1, 8),
                false => seed % 4 == 3 && step == 120,
            };
            history.add_commit(random, is_drop);
            nodes.shuffle(random);
            let [node, other, _] = &mut nodes;
            let partition = node.layout.partitions.choose(random).unwrap().id;
            let recent = &history.commits[step - step.min(10)..];
            let cut = &recent.choose(random).unwrap().2;
            match random.random_range(0..10) {
                0..3 => {
                    let held = node.storage.get_vector(partition);
                    let commits = history.commits.iter().map(|(commit, ..)| commit);
                    let commits = commits.filter(|commit| {
                        cut.contains_commit(commit.id) && !held.contains_commit(commit.id)
                    });
                    node.storage
                        .apply_deltas(
                            commits.flat_map(|commit| node.build_deltas(commit)).collect(),
                        )
                        .unwrap();
                }
                3 => _ = node.pull_batch(other, partition, random.random_range(0..2000)),
                4 => node.pull_all(other, 3000),
                5..9 => reclaim_space(node),
                _ => node.lose_power(),
            }
            let held = node.storage.get_vector(partition);
            let cuts =
                history.commits.iter().rev().map(|(.., cut)| cut).filter(|cut| held.covers(cut));
            for cut in cuts.step_by(2).take(2) {
                let has_answer = history.check_cut(node, partition, cut);
                // A node refuses all cuts of a table that it has discarded.
                if has_answer || !history.has_concurrent_removals || history.removals.is_empty() {
                    answer_counts[usize::from(has_answer)] += 1;
                }
            }
        }
        history.check_writes_after_removals();
        let expected = history.reference.export_replicas();
        for (source, node) in [&history.reference].into_iter().chain(&nodes).tuple_windows() {
            node.pull_all(source, 3000);
            assert!(node.export_replicas() == expected);
            reclaim_space(node);
            assert!(node.export_replicas() == expected);
        }
    }
    answer_counts
}

#[test]
fn expiries_change_no_live_row_and_updates_return_no_expired_one() {
    let purge_modes = [PurgeMode::Immediate, PurgeMode::Forced];
    for (seed, purge_mode) in list_seeds(40).cartesian_product(purge_modes) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let mut history = History { purge_mode, ..History::start(random) };
        for _ in 0..40 {
            history.add_commit(random, false);
            history.check_promises(&history.commits.choose(random).unwrap().2);
        }
    }
}
