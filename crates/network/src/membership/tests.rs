//! Seeded simulations of whole clusters on virtual time.

use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::PROTOCOL_VERSION;

const TICK_MILLISECONDS: u64 = TICK_INTERVAL.as_millis() as u64;
const REGION_COUNT: u16 = 3;

enum Event {
    Tick(usize),
    Delivery { sender: usize, recipient: usize, packet: Packet },
}

struct SimulatedNode {
    /// `None` after the node is killed.
    membership: Option<Membership>,
    down_nodes: BTreeSet<usize>,
    /// The node handles no event before this time.
    resume_time: u64,
    /// The node pauses for up to this long after each tick.
    max_pause: u64,
    clock_offset: u64,
}

struct Simulation {
    layout: Layout,
    nodes: Vec<SimulatedNode>,
    /// Milliseconds since the start.
    time: u64,
    events: BTreeMap<u64, Vec<Event>>,
    random: SmallRng,
    loss_rate: f64,
    duplication_rate: f64,
    is_link_cut: fn(usize, usize) -> bool,
    /// The activity on every link in every tick.
    activity: LinkActivity,
    /// Each observer and subject of a change to down.
    down_reports: Vec<(usize, usize)>,
    packet_count: usize,
    byte_count: usize,
}

impl Simulation {
    /// Starts the nodes at random times within a second, and runs until gossip is steady.
    fn start(node_count: u16) -> Self {
        let layout = Layout::build_uniform(node_count, REGION_COUNT);
        let mut random = SmallRng::seed_from_u64(u64::from(node_count));
        let nodes = layout.nodes.iter().map(|node| SimulatedNode {
            membership: Some(Membership::new(node.id, &layout, random.random())),
            down_nodes: BTreeSet::new(),
            resume_time: 0,
            max_pause: 0,
            clock_offset: 1 << 40,
        });
        let mut simulation = Self {
            nodes: nodes.collect(),
            layout,
            time: 0,
            events: BTreeMap::new(),
            random,
            loss_rate: 0.0,
            duplication_rate: 0.0,
            is_link_cut: |_, _| false,
            activity: LinkActivity::Idle,
            down_reports: Vec::new(),
            packet_count: 0,
            byte_count: 0,
        };
        for index in 0..node_count.into() {
            let time = simulation.random.random_range(0..1000);
            simulation.schedule_event(time, Event::Tick(index));
        }
        simulation.run_for(4000);
        assert_eq!(simulation.down_reports, []);
        simulation
    }

    fn restart_node(&mut self, index: usize) {
        let membership = Membership::new(NodeId(index as u16), &self.layout, self.random.random());
        self.nodes[index].membership = Some(membership);
        self.nodes[index].down_nodes.clear();
    }

    /// Runs until each live node's view of each other node is `is_down(observer, subject)`.
    /// Returns the milliseconds that this took.
    fn run_until_views(&mut self, is_down: impl Fn(usize, usize) -> bool) -> u64 {
        let indices = 0..self.nodes.len();
        let list_down = |observer| {
            indices
                .clone()
                .filter(|&subject| subject != observer && is_down(observer, subject))
                .collect()
        };
        let expected: Vec<BTreeSet<_>> = indices.clone().map(list_down).collect();
        let start_time = self.time;
        let differs = |(node, expected): (&SimulatedNode, &BTreeSet<_>)| {
            node.membership.is_some() && node.down_nodes != *expected
        };
        while self.nodes.iter().zip(&expected).any(differs) {
            assert!(self.time < start_time + 30_000, "the views do not reach the expected state");
            self.run_for(50);
        }
        self.time - start_time
    }

    fn run_for(&mut self, duration: u64) {
        let end_time = self.time + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| *entry.key() < end_time) {
            self.time = *entry.key();
            entry.remove().into_iter().for_each(|event| self.handle_event(event));
        }
        self.time = end_time;
    }

    fn handle_event(&mut self, event: Event) {
        let (Event::Tick(index) | Event::Delivery { recipient: index, .. }) = event;
        let resume_time = self.nodes[index].resume_time;
        if resume_time > self.time {
            return self.schedule_event(resume_time, event);
        }
        if let Event::Tick(_) = event {
            self.schedule_event(self.time + TICK_MILLISECONDS, Event::Tick(index));
            let node = &mut self.nodes[index];
            node.resume_time = self.time + self.random.random_range(0..=node.max_pause);
        }
        let node = &mut self.nodes[index];
        let Some(membership) = &mut node.membership else { return };
        let outbox = match event {
            Event::Tick(_) => {
                let unix_time = Duration::from_millis(self.time + node.clock_offset);
                membership.advance_tick(unix_time, |_| self.activity)
            }
            Event::Delivery { sender, packet, .. } => {
                membership.handle_packet(NodeId(sender as u16), packet)
            }
        };
        for (subject, is_down) in membership.take_changes() {
            if is_down {
                node.down_nodes.insert(subject.0.into());
                self.down_reports.push((index, subject.0.into()));
            } else {
                node.down_nodes.remove(&subject.0.into());
            }
        }
        for (recipient, packet) in outbox {
            self.send_packet(index, recipient.0.into(), packet);
        }
    }

    fn send_packet(&mut self, sender: usize, recipient: usize, packet: Packet) {
        let size = encode_packet(
            &[0; 32],
            PROTOCOL_VERSION,
            NodeId(sender as u16),
            NodeId(recipient as u16),
            &packet,
        )
        .len();
        assert!(size <= MAX_PACKET_SIZE);
        self.packet_count += 1;
        self.byte_count += size;
        if (self.is_link_cut)(sender, recipient) || self.random.random_bool(self.loss_rate) {
            return;
        }
        if self.random.random_bool(self.duplication_rate) {
            let time = self.time + self.random.random_range(0..5000);
            self.schedule_event(
                time,
                Event::Delivery { sender, recipient, packet: packet.clone() },
            );
        }
        let delay = if get_region(sender) == get_region(recipient) { 1 } else { 15 };
        self.schedule_event(self.time + delay, Event::Delivery { sender, recipient, packet });
    }

    fn schedule_event(&mut self, time: u64, event: Event) {
        self.events.entry(time).or_default().push(event);
    }

    /// Makes every twentieth node CPU-starved, and the network lossy.
    fn degrade_conditions(&mut self) {
        (self.loss_rate, self.duplication_rate) = (0.05, 0.2);
        self.nodes.iter_mut().step_by(20).for_each(|node| node.max_pause = 1500);
    }
}

fn get_region(index: usize) -> usize {
    index % usize::from(REGION_COUNT)
}

fn crosses_first_region(sender: usize, recipient: usize) -> bool {
    (get_region(sender) == 0) != (get_region(recipient) == 0)
}

#[test]
fn killed_node_is_down_everywhere_until_it_restarts_with_an_earlier_clock() {
    for node_count in [2, 3, 12, 100] {
        let mut simulation = Simulation::start(node_count);
        simulation.nodes[1].membership = None;
        assert!(simulation.run_until_views(|_, subject| subject == 1) <= 6000);
        simulation.nodes[1].clock_offset -= 3_600_000;
        simulation.restart_node(1);
        assert!(simulation.run_until_views(|_, _| false) <= 3000);
        simulation.run_for(5000);
        assert_eq!(simulation.down_reports.len(), usize::from(node_count) - 1);
    }
}

#[test]
fn region_is_down_while_its_link_is_cut_in_either_direction() {
    let mut simulation = Simulation::start(90);
    let link_cuts: [fn(usize, usize) -> bool; 3] = [
        crosses_first_region,
        |sender, recipient| get_region(sender) == 0 && get_region(recipient) != 0,
        |sender, recipient| get_region(sender) != 0 && get_region(recipient) == 0,
    ];
    for is_link_cut in link_cuts {
        simulation.is_link_cut = is_link_cut;
        assert!(simulation.run_until_views(crosses_first_region) <= 6000);
        simulation.run_for(2000);
        simulation.is_link_cut = |_, _| false;
        assert!(simulation.run_until_views(|_, _| false) <= 1000);
    }
    assert_eq!(simulation.down_reports.len(), link_cuts.len() * 2 * 30 * 60);
}

#[test]
fn slow_calls_between_all_nodes_reveal_one_cut_link_with_bounded_traffic() {
    let mut simulation = Simulation::start(100);
    (simulation.activity, simulation.packet_count) = (LinkActivity::Waiting, 0);
    simulation.is_link_cut = |sender, recipient| (sender, recipient) == (98, 99);
    let duration = simulation.run_until_views(|observer, subject| observer.min(subject) == 98);
    assert!(duration <= 8000);
    assert_eq!(simulation.down_reports.len(), 2);
    let tick_count = (duration / TICK_MILLISECONDS) as usize;
    assert!(simulation.packet_count / 100 / tick_count <= 2 * (2 + MAX_SILENCE_PROBE_COUNT));
}

#[test]
fn paused_node_marks_no_peer_down() {
    let mut simulation = Simulation::start(12);
    simulation.nodes[5].resume_time = simulation.time + 60_000;
    assert!(simulation.run_until_views(|_, subject| subject == 5) <= 5000);
    simulation.run_for(65_000);
    assert_eq!(simulation.run_until_views(|_, _| false), 0);
    assert!(simulation.down_reports.iter().all(|&(_, subject)| subject == 5));
}

#[test]
fn starved_nodes_and_duplicated_packets_mark_no_healthy_node_down() {
    let mut simulation = Simulation::start(300);
    simulation.degrade_conditions();
    simulation.run_for(15_000);
    simulation.down_reports.retain(|&(_, subject)| simulation.nodes[subject].max_pause == 0);
    assert_eq!(simulation.down_reports, []);
}

#[test]
fn restarts_of_all_nodes_do_not_increase_the_traffic() {
    let mut simulation = Simulation::start(300);
    let measure_bytes = |simulation: &mut Simulation| {
        simulation.byte_count = 0;
        simulation.run_for(1000);
        simulation.byte_count
    };
    let initial_byte_count = measure_bytes(&mut simulation);
    for index in (0..300).cycle().take(900) {
        simulation.restart_node(index);
        simulation.run_for(5);
    }
    simulation.run_for(3000);
    assert_eq!(simulation.run_until_views(|_, _| false), 0);
    assert!(measure_bytes(&mut simulation) < initial_byte_count * 11 / 10);
}

#[test]
fn each_kind_of_fault_is_reported_and_no_healthy_node() {
    // With SIMULATION_NODES=12,300,1000 this prints the figures of journal/design/membership.md.
    let node_counts = std::env::var("SIMULATION_NODES").unwrap_or_else(|_| "12".to_owned());
    for node_count in node_counts.split(',').map(|count| count.parse().unwrap()) {
        let mut simulation = Simulation::start(node_count);
        (simulation.packet_count, simulation.byte_count) = (0, 0);
        simulation.run_for(10_000);
        let [packet_rate, byte_rate] = [simulation.packet_count, simulation.byte_count]
            .map(|count| count / usize::from(node_count) / 10);
        simulation.nodes[1].membership = None;
        let kill = simulation.run_until_views(|_, subject| subject == 1);
        simulation.restart_node(1);
        let restart = simulation.run_until_views(|_, _| false);
        simulation.is_link_cut = crosses_first_region;
        let cut = simulation.run_until_views(crosses_first_region);
        simulation.is_link_cut = |_, _| false;
        let heal = simulation.run_until_views(|_, _| false);
        simulation.down_reports.clear();
        simulation.degrade_conditions();
        simulation.run_for(120_000);
        let is_starved = |&&(_, subject): &&(usize, usize)| simulation.nodes[subject].max_pause > 0;
        let starved_count = simulation.down_reports.iter().filter(is_starved).count();
        let healthy_count = simulation.down_reports.len() - starved_count;
        println!(
            "{node_count} nodes: {packet_rate} packets/s, {byte_rate} B/s; kill {kill} ms, \
             restart {restart} ms, cut {cut} ms, heal {heal} ms; false reports of \
             healthy nodes {healthy_count}, of starved nodes {starved_count}"
        );
        assert_eq!(healthy_count, 0);
    }
}
