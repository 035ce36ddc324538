//! The scheduler under scripted and seeded faults, on virtual time.

mod simulation;

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rumordb_types::{Layout, NodeId};

use self::simulation::{COORDINATOR, Condition, HEALTHY, ModelStage, Simulation};
use super::*;

const TASK_MILLISECONDS: u64 = 200;

/// Returns a stage with one task per partition of `layout`.
fn build_partition_stage(layout: &Layout, consumer: StageIndex, is_gathered: bool) -> ModelStage {
    let candidates = layout.partitions.iter().map(|partition| partition.replicas[..].into());
    let descriptor = StageDescriptor {
        key_readers: Vec::new(),
        has_sink: false,
        candidates: candidates.collect(),
        is_balanced: true,
        affinity_stage: None,
        consumers: vec![consumer],
        is_gathered,
    };
    let location = if is_gathered { OutputLocation::Inline } else { OutputLocation::Stored };
    ModelStage {
        descriptor,
        location,
        task_sizes: vec![TASK_MILLISECONDS; layout.partitions.len()],
    }
}

fn build_last_stage() -> ModelStage {
    let descriptor = StageDescriptor {
        key_readers: Vec::new(),
        has_sink: false,
        candidates: vec![[COORDINATOR].into()],
        is_balanced: true,
        affinity_stage: None,
        consumers: Vec::new(),
        is_gathered: true,
    };
    ModelStage { descriptor, location: OutputLocation::Inline, task_sizes: vec![20] }
}

/// Returns two scans that are shuffled into a join, which is gathered.
fn build_join_stages(node_count: u16) -> Vec<ModelStage> {
    let layout = Layout::build_uniform(node_count, 3);
    let scan = build_partition_stage(&layout, 2, false);
    let mut join = build_partition_stage(&layout, 3, true);
    join.descriptor.affinity_stage = Some(0);
    vec![scan.clone(), scan, join, build_last_stage()]
}

fn run_join(faults: &[(u64, NodeId, Condition)]) -> Simulation {
    let mut simulation = Simulation::new(build_join_stages(12));
    simulation.run_query(faults).unwrap();
    simulation
}

#[test]
fn healthy_query_gives_each_node_one_task_per_stage() {
    let simulation = run_join(&[]);
    let placements =
        simulation.dispatches.iter().map(|dispatch| (dispatch.task.stage, dispatch.node));
    assert!(placements.clone().all_unique());
    assert_eq!(placements.count(), 3 * 12 + 1);
    assert!(
        simulation.now < Duration::from_millis(3 * TASK_MILLISECONDS),
        "the scans did not overlap"
    );
}

#[test]
fn short_query_sends_no_probe() {
    let mut stages = build_join_stages(12);
    stages.iter_mut().for_each(|stage| stage.task_sizes.fill(20));
    let mut simulation = Simulation::new(stages);
    simulation.run_query(&[]).unwrap();
    assert_eq!(simulation.probe_count, 0);
}

#[test]
fn killed_paused_or_slow_node_costs_at_most_about_a_second() {
    let normal_time = run_join(&[]).now;
    for condition in [Condition::Killed, Condition::Paused, Condition::Running { slowdown: 10 }] {
        let measure_delay = |time| run_join(&[(time, NodeId(4), condition)]).now - normal_time;
        let delay = (0..450).step_by(10).map(measure_delay).max().unwrap();
        println!("{condition:?} delays a query of {normal_time:?} by at most {delay:?}");
        assert!(delay <= Duration::from_millis(1000), "{condition:?} cost {delay:?}");
    }
}

#[test]
fn stage_that_reads_keys_uses_the_accepted_attempts_of_their_producer() {
    let cases = itertools::iproduct!([false, true], [Condition::Killed, Condition::Paused], 0..65);
    for (is_gathered, condition, step) in cases {
        let mut stages = build_join_stages(12);
        (stages[1].descriptor.key_readers, stages[1].descriptor.is_gathered) =
            (vec![0], is_gathered);
        let mut simulation = Simulation::new(stages);
        simulation.run_query(&[(10 * step, NodeId(4), condition)]).unwrap();
        let mut readers = simulation.dispatches.iter().filter(|dispatch| dispatch.task.stage == 0);
        assert!(readers.all(|dispatch| dispatch.inputs.len() == 12));
    }
}

#[test]
fn task_that_is_lost_late_runs_on_both_other_replicas() {
    let mut simulation = Simulation::new(vec![
        build_partition_stage(&Layout::build_uniform(12, 3), 1, true),
        build_last_stage(),
    ]);
    let slow_nodes = [4, 5].map(|node| (0, NodeId(node), Condition::Running { slowdown: 2 }));
    simulation
        .run_query(&[&slow_nodes[..], &[(390, NodeId(4), Condition::Killed)]].concat())
        .unwrap();
    println!("the query took {:?}", simulation.now);
    assert_eq!(simulation.count_retries(), 2);
    assert!(simulation.now < Duration::from_millis(700), "{:?}", simulation.now);
}

#[test]
fn hedged_task_that_lacks_memory_on_every_node_fails_with_that_error() {
    let stages = [build_partition_stage(&Layout::build_uniform(3, 3), 1, true), build_last_stage()];
    let mut scheduler =
        Scheduler::new(stages.map(|stage| stage.descriptor).into(), COORDINATOR, []);
    let error = SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory");
    let mut running_attempts = VecDeque::new();
    let failure = (0..1000).map(Duration::from_millis).find_map(|now| {
        let actions = match scheduler.poll_actions(now) {
            Ok(actions) => actions,
            Err(failure) => return Some(failure),
        };
        for action in actions {
            match action {
                Action::Start(Dispatch { attempt, task, .. }) if task.index == 0 => {
                    running_attempts.push_back(attempt)
                }
                Action::Start(Dispatch { attempt, .. }) => {
                    scheduler.handle_completion(now, attempt, OutputLocation::Inline, vec![1]);
                }
                Action::Probe(node) => scheduler.handle_probe_result(now, node, true),
                _ => {}
            }
        }
        if running_attempts.len() > 1 {
            let attempt = running_attempts.pop_front()?;
            scheduler.handle_failure(now, attempt, AttemptFailure::Fatal(error.clone()));
        }
        None
    });
    assert_eq!(failure, Some(QueryFailure::Error(error)));
}

#[test]
fn uniformly_busy_cluster_is_not_hedged() {
    let faults = (0..12)
        .map(|node| (0, NodeId(node), Condition::Running { slowdown: 20 + u32::from(node) / 2 }));
    assert_eq!(run_join(&faults.collect_vec()).count_retries(), 0);
}

#[test]
fn unevenly_busy_cluster_is_hedged_within_the_budget() {
    let faults = (0..12).map(|node| {
        (0, NodeId(node), Condition::Running { slowdown: 1 + u32::from(node % 3) * 20 })
    });
    assert!((1..=3 * 2).contains(&run_join(&faults.collect_vec()).count_retries()));
}

#[test]
fn task_with_a_hot_key_is_not_hedged() {
    let mut stages = build_join_stages(12);
    stages[2].task_sizes[5] *= 27;
    let mut simulation = Simulation::new(stages);
    simulation.run_query(&[]).unwrap();
    assert_eq!(simulation.count_retries(), 0);
}

#[test]
fn lost_replica_set_is_named_within_ten_seconds() {
    let layout = Layout::build_uniform(12, 3);
    let nodes = &layout.partitions[3].replicas;
    let conditions = [Condition::Killed, Condition::Paused, Condition::Lagging];
    let combinations = nodes.iter().map(|_| conditions).multi_cartesian_product();
    // The shorter deadline is that of a statement that has already waited.
    for (conditions, deadline) in combinations.cartesian_product([8500, 3500]) {
        let faults = nodes
            .iter()
            .zip(conditions)
            .map(|(&node, condition)| (0, node, condition))
            .collect_vec();
        let (mut simulation, deadline) =
            (Simulation::new(build_join_stages(12)), Duration::from_millis(deadline));
        simulation.scheduler.set_deadline(deadline);
        let Err(QueryFailure::Unavailable { tasks, .. }) = simulation.run_query(&faults) else {
            panic!("the query completed under {faults:?}");
        };
        assert!(
            tasks.iter().all(|task| layout.partitions[task.index].replicas.contains(&nodes[0]))
        );
        assert!(simulation.now <= deadline, "{faults:?} took {:?}", simulation.now);
    }
}

#[test]
fn replica_set_that_is_lost_shortly_before_the_deadline_is_named_within_ten_seconds() {
    let nodes = &Layout::build_uniform(12, 3).partitions[3].replicas;
    let conditions = [Condition::Killed, Condition::Paused];
    for (condition, skipped_time) in itertools::iproduct!(conditions, [6000, 7000, 7500]) {
        let faults = nodes.iter().map(|&node| (0, node, condition)).collect_vec();
        let skipped_time = Duration::from_millis(skipped_time);
        let mut simulation = Simulation::new(build_join_stages(12));
        simulation.scheduler.set_deadline(Duration::from_millis(8500));
        simulation.scheduler.record_skipped_time(skipped_time);
        assert!(matches!(simulation.run_query(&faults), Err(QueryFailure::Unavailable { .. })));
        let age = skipped_time + simulation.now;
        assert!(age < Duration::from_secs(10), "{condition:?} after {skipped_time:?}: {age:?}");
    }
}

#[test]
fn replicas_behind_a_flapping_link_are_named_within_ten_seconds() {
    let mut faults = vec![(0, NodeId(3), Condition::Lagging)];
    for (node, time) in itertools::iproduct!([NodeId(4), NodeId(5)], (0..30_000).step_by(4000)) {
        let slow = Condition::Running { slowdown: 1000 };
        faults.extend([(time, node, Condition::Paused), (time + 3000, node, slow)]);
    }
    let mut simulation = Simulation::new(build_join_stages(12));
    simulation.scheduler.set_deadline(Duration::from_millis(8500));
    assert!(matches!(simulation.run_query(&faults), Err(QueryFailure::Unavailable { .. })));
    assert!(simulation.now < Duration::from_secs(10), "{:?}", simulation.now);
}

#[test]
fn only_reachable_replica_may_catch_up_after_its_first_refusal() {
    let mut faults = vec![(0, NodeId(3), Condition::Lagging), (3000, NodeId(3), HEALTHY)];
    faults.extend([4, 5].map(|index| (0, NodeId(index), Condition::Killed)));
    assert!(run_join(&faults).now > CUT_TIMEOUT);
}

#[test]
fn partition_without_a_replica_fails_before_any_task_starts() {
    let mut stages = build_join_stages(12);
    stages[2].descriptor.candidates[7] = [].into();
    let mut simulation = Simulation::new(stages);
    let expected =
        QueryFailure::Unavailable { tasks: vec![TaskId { stage: 2, index: 7 }], cause: None };
    assert_eq!(simulation.run_query(&[]), Err(expected));
    assert!(simulation.dispatches.is_empty());
}

#[test]
fn query_on_300_nodes_survives_a_paused_region() {
    let faults =
        (1..300).step_by(3).map(|node| (100, NodeId(node), Condition::Paused)).collect_vec();
    let mut stages = build_join_stages(300);
    stages.drain(..2);
    (stages[0].descriptor.consumers, stages[0].descriptor.affinity_stage) = (vec![1], None);
    let mut simulation = Simulation::new(stages);
    simulation.run_query(&faults).unwrap();
    assert_eq!(simulation.count_retries(), 100);
    assert!(simulation.now < Duration::from_millis(1500), "{:?}", simulation.now);
}

#[test]
fn fault_of_a_relay_or_of_its_member_delays_a_scan_on_300_nodes_briefly() {
    let conditions = [Condition::Killed, Condition::Paused, Condition::Running { slowdown: 10 }];
    let mut scan = build_partition_stage(&Layout::build_uniform(300, 3), 1, true);
    scan.task_sizes.fill(100);
    for (condition, (node, limit)) in itertools::iproduct!(conditions, [(4, 300), (1, 800)]) {
        let mut simulation = Simulation::new(vec![scan.clone(), build_last_stage()]);
        simulation.uses_relays = true;
        simulation.run_query(&[(50, NodeId(node), condition)]).unwrap();
        println!("{condition:?} node {node}: {:?}", simulation.now);
        assert!(simulation.now < Duration::from_millis(limit));
        let is_paused_relay = (condition, node) == (Condition::Paused, 1);
        assert!(
            simulation.scheduler.list_overtaken_relays().eq(is_paused_relay.then_some(NodeId(1)))
        );
        assert!(simulation.probe_count < 5, "{} probes", simulation.probe_count);
    }
}

/// Returns a scan of 30 nodes whose tasks take 20 ms.
fn build_short_scan(hedge_credit: usize) -> Simulation {
    let mut scan = build_partition_stage(&Layout::build_uniform(30, 3), 1, true);
    scan.task_sizes.fill(20);
    let mut simulation = Simulation::new(vec![scan, build_last_stage()]);
    simulation.scheduler.set_hedge_credit(hedge_credit);
    simulation
}

#[test]
fn straggler_of_a_short_stage_is_hedged_early_while_the_node_has_credit() {
    for (hedge_credit, range) in [(1, 0..150), (0, 300..400)] {
        let mut simulation = build_short_scan(hedge_credit);
        simulation.run_query(&[(0, NodeId(4), Condition::Paused)]).unwrap();
        assert!(range.contains(&simulation.now.as_millis()), "{:?}", simulation.now);
        assert_eq!(simulation.count_retries(), 1);
        assert_eq!(simulation.scheduler.get_overtaken_nodes().len(), hedge_credit);
    }
}

#[test]
fn late_node_gets_no_task_and_displaces_no_other() {
    let (layout, late_node) = (Layout::build_uniform(30, 3), NodeId(3));
    let mut simulation = build_short_scan(0);
    simulation.scheduler.set_late_nodes([late_node].into());
    simulation.run_query(&[]).unwrap();
    for dispatch in simulation.dispatches.iter().filter(|dispatch| dispatch.task.stage == 0) {
        let first_replica = layout.partitions[dispatch.task.index].replicas[0];
        assert_eq!(dispatch.node == first_replica, first_replica != late_node);
    }
}

#[test]
fn node_that_needs_a_hedge_counts_as_late_although_it_ends_first() {
    let mut simulation = build_short_scan(1);
    simulation.run_query(&[(0, NodeId(4), Condition::Running { slowdown: 5 })]).unwrap();
    assert_eq!(simulation.count_retries(), 1);
    assert!(simulation.scheduler.get_overtaken_nodes().is_empty());
    assert_eq!(simulation.scheduler.get_delaying_nodes(), &[NodeId(4)].into());
}

#[test]
fn attempt_in_place_of_a_late_node_names_that_node() {
    let mut scheduler = build_short_scan(0).scheduler;
    scheduler.set_late_nodes([NodeId(3)].into());
    let actions = scheduler.poll_actions(Duration::ZERO).unwrap();
    let find_straggler = |action: &Action| match action {
        Action::Start(dispatch) => scheduler.find_short_straggler(dispatch.task, dispatch.attempt),
        _ => None,
    };
    assert_eq!(actions.iter().filter_map(find_straggler).collect_vec(), [NodeId(3)]);
}

#[test]
fn stalled_task_is_hedged_after_others_have_used_the_budget() {
    let stalled = Condition::Running { slowdown: 4000 };
    let faults = (1..8).map(|replica_set| (0, NodeId(3 * replica_set), stalled)).collect_vec();
    let mut simulation = build_short_scan(64);
    simulation.run_query(&faults).unwrap();
    assert_eq!(simulation.count_retries(), faults.len());
    assert!(simulation.now < Duration::from_secs(2), "{:?}", simulation.now);
}

#[test]
fn task_whose_hedge_stalls_too_runs_on_the_third_replica() {
    let stalled = Condition::Running { slowdown: 4000 };
    let mut simulation = build_short_scan(64);
    simulation.run_query(&[(0, NodeId(3), stalled), (50, NodeId(4), stalled)]).unwrap();
    assert_eq!(simulation.count_retries(), 2);
    assert!(simulation.now < Duration::from_secs(2), "{:?}", simulation.now);
}

#[test]
fn no_hedge_of_a_short_stage_waits_for_an_idle_node() {
    let (mut scheduler, mut stragglers) = (build_short_scan(64).scheduler, Vec::new());
    for now in (0..3000).step_by(10).map(Duration::from_millis) {
        for action in scheduler.poll_actions(now).unwrap() {
            match action {
                Action::Start(Dispatch { attempt, task, .. }) if task.index == 3 => {
                    stragglers.push(scheduler.find_short_straggler(task, attempt))
                }
                Action::Start(Dispatch { attempt, .. }) => {
                    scheduler.handle_completion(now, attempt, OutputLocation::Inline, vec![1]);
                }
                Action::Probe(node) => scheduler.handle_probe_result(now, node, true),
                _ => {}
            }
        }
    }
    let first_replica = Layout::build_uniform(30, 3).partitions[3].replicas[0];
    assert_eq!(stragglers, [None, Some(first_replica), Some(first_replica)]);
}

#[test]
fn tasks_of_a_slow_coordinator_are_hedged_on_the_nodes_that_it_has_wrongly_suspected() {
    let scan = build_partition_stage(&Layout::build_uniform(3, 3), 1, true);
    let (stages, other_nodes) = (vec![scan, build_last_stage()], [NodeId(1), NodeId(2)]);
    for (condition, expected_nodes) in [(HEALTHY, &other_nodes[..]), (Condition::Paused, &[])] {
        let mut simulation = Simulation::new(stages.clone());
        let descriptors = stages.iter().map(|stage| stage.descriptor.clone()).collect();
        simulation.scheduler = Scheduler::new(descriptors, COORDINATOR, other_nodes);
        simulation.scheduler.set_hedge_credit(64);
        let mut faults = other_nodes.map(|node| (0, node, condition)).to_vec();
        faults.push((0, COORDINATOR, Condition::Running { slowdown: 200 }));
        simulation.run_query(&faults).unwrap();
        let hedges = simulation.dispatches.iter().filter(|dispatch| dispatch.is_retry);
        let nodes = hedges.map(|dispatch| dispatch.node).unique().sorted().collect_vec();
        assert_eq!(nodes, expected_nodes);
    }
}

/// Returns a random tree of stages.
fn generate_stages(random: &mut StdRng, layout: &Layout) -> Vec<ModelStage> {
    let last_index = random.random_range(1..5);
    let generate_stage = |index| {
        let consumer = random.random_range(index + 1..=last_index);
        let mut stage = build_partition_stage(layout, consumer, random.random());
        if random.random_bool(0.3) {
            let nodes = layout.nodes.iter().map(|node| node.id).collect();
            stage.descriptor.candidates = vec![nodes; random.random_range(1..5)];
        }
        let is_shared = consumer < last_index && (index + consumer) % 2 == 0;
        stage.descriptor.consumers.extend(is_shared.then_some(consumer + 1));
        let is_streamable = consumer == last_index && stage.descriptor.is_gathered;
        let locations = [OutputLocation::Inline, OutputLocation::Stored, OutputLocation::Streaming];
        stage.location = *locations[..2 + usize::from(is_streamable)].choose(random).unwrap();
        stage.task_sizes =
            stage.descriptor.candidates.iter().map(|_| random.random_range(10..400)).collect();
        stage
    };
    (0..last_index).map(generate_stage).chain([build_last_stage()]).collect()
}

#[test]
fn seeded_faults_never_mix_attempts_and_fail_only_without_a_replica() {
    run_seeded_faults(false);
}

#[test]
fn seeded_faults_of_relays_never_mix_attempts_and_fail_only_without_a_replica() {
    assert!(run_seeded_faults(true) > 0, "expected a merged output that repeats a task");
}

/// Returns the number of merged outputs that were rejected.
fn run_seeded_faults(uses_relays: bool) -> usize {
    let (mut retry_count, mut failure_count, mut rejected_batch_count) = (0, 0, 0);
    for seed in 0..1000 {
        let mut random = StdRng::seed_from_u64(seed);
        let node_count = random.random_range(3..10);
        let layout = Layout::build_uniform(node_count, 3);
        let conditions = [
            Condition::Killed,
            Condition::Paused,
            Condition::Lagging,
            Condition::Running { slowdown: 10 },
        ];
        let mut faults = Vec::new();
        for _ in 0..random.random_range(1..6) {
            let (time, node) =
                (random.random_range(0..1200), NodeId(random.random_range(1..node_count)));
            faults.push((time, node, *conditions.choose(&mut random).unwrap()));
            if random.random() {
                faults.push((time + random.random_range(10..1500), node, HEALTHY));
            }
        }
        let stages = generate_stages(&mut random, &layout);
        let mut simulation = Simulation::new(stages.clone());
        simulation.uses_relays = uses_relays;
        simulation.scheduler.set_hedge_credit(seed as usize % 2 * 64);
        if let Err(failure) = simulation.run_query(&faults) {
            let QueryFailure::Unavailable { tasks, .. } = failure else {
                panic!("seed {seed}: {failure:?}")
            };
            let is_faulty = |node: &&NodeId| faults.iter().any(|fault| fault.1 == **node);
            let count_faulty_nodes = |task: &TaskId| {
                stages[task.stage].descriptor.candidates[task.index]
                    .iter()
                    .filter(is_faulty)
                    .count()
            };
            assert!(
                tasks.iter().all(|task| count_faulty_nodes(task) >= 3),
                "seed {seed}: {tasks:?}"
            );
            failure_count += 1;
        }
        retry_count += simulation.count_retries();
        rejected_batch_count += simulation.rejected_batch_count;
    }
    assert!(
        retry_count > 1000 && failure_count > 0,
        "{retry_count} retries, {failure_count} failures"
    );
    rejected_batch_count
}

#[test]
fn last_replica_whose_link_keeps_failing_is_named_within_ten_seconds() {
    let layout = Layout::build_uniform(12, 3);
    let nodes = &layout.partitions[3].replicas;
    let mut faults = nodes[1..].iter().map(|&node| (0, node, Condition::Killed)).collect_vec();
    for time in (0..60_000).step_by(1500) {
        faults.push((time, nodes[0], Condition::Running { slowdown: 1000 }));
        faults.push((time + 1490, nodes[0], Condition::Killed));
    }
    let mut simulation = Simulation::new(build_join_stages(12));
    assert!(matches!(simulation.run_query(&faults), Err(QueryFailure::Unavailable { .. })));
    assert!(simulation.now < Duration::from_secs(10), "the query took {:?}", simulation.now);
}
