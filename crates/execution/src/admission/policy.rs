//! Chooses the queries that a node pauses.
//!
//! Nothing is estimated: a query counts as short until it has used more than a little CPU time or
//! memory on this node. The oldest query that makes progress is never paused. All nodes order
//! queries alike, so the oldest one of the cluster runs everywhere, and waits form no cycle.

use std::collections::HashSet;
use std::time::Duration;

use itertools::Itertools;

/// The CPU time up to which a query is short. Each further level is [`LEVEL_RATIO`] times longer.
const SHORT_CPU_TIME: Duration = Duration::from_millis(4);
const LEVEL_RATIO: u128 = 8;
/// A query up to this level may use the memory that longer ones must leave free.
const MAX_OVERTAKING_LEVEL: u32 = 2;
/// The long queries that run beside the oldest, and use the threads while it waits for a stage. Beyond
/// them, each other role runs one.
const CONCURRENT_QUERY_COUNT: usize = 2;
/// A query that has not needed a thread for this long leaves its turn to the next.
pub const DEMAND_TIMEOUT: Duration = Duration::from_millis(8);
/// A query that has not needed a thread for this long, such as an open cursor, delays no other.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// What one query has used on this node.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub cpu_time: Duration,
    pub memory_size: usize,
    /// The time since it last ran or was ready to run.
    pub idle_time: Duration,
    /// Whether it is idle and waits for a lock that another query may hold. It then does not count as the
    /// oldest, because it would keep a younger holder paused.
    pub is_blocked: bool,
    /// Whether a task of it has started again to free its memory.
    pub was_preempted: bool,
    /// Whether it has run since it started or was last preempted.
    pub has_run: bool,
    /// See [`super::ResourceShare::role_hash`].
    pub role_hash: u64,
}

/// Returns the reservation up to which a query is small, on a node with `memory_limit`.
pub fn compute_small_size(memory_limit: usize) -> usize {
    memory_limit / 128
}

/// Returns whether the process has too little `free_size` for other queries than the oldest.
fn is_process_full(memory_limit: usize, free_size: usize) -> bool {
    free_size < memory_limit / 8
}

/// Returns whether to pause each of `queries`, which are ordered from oldest to newest.
///
/// Queries that have used less CPU time go first, and older ones among similar queries. Those other
/// than the oldest stop growing at a quarter of `memory_limit` together, or at half if they are small
/// or [may overtake](Usage::may_overtake). The oldest must also find the rest within `free_size`,
/// which is the free memory of the process and of its caches.
pub fn choose_paused_queries(
    queries: &[Usage],
    memory_limit: usize,
    free_size: usize,
) -> Vec<bool> {
    let mut is_paused = vec![false; queries.len()];
    let makes_progress = |query: &Usage| query.idle_time < STALL_TIMEOUT && !query.is_blocked;
    let Some(oldest) = queries.iter().position(makes_progress) else {
        return is_paused;
    };
    let other_size =
        queries.iter().map(|query| query.memory_size).sum::<usize>() - queries[oldest].memory_size;
    let stalled_queries = queries.iter().filter(|query| query.idle_time >= STALL_TIMEOUT);
    let stalled_size = stalled_queries.map(|query| query.memory_size).sum::<usize>();
    let spare_size = free_size.saturating_add(queries[oldest].memory_size);
    let (mut running_count, mut running_roles) = (0, HashSet::from([queries[oldest].role_hash]));
    for index in (oldest + 1..queries.len()).sorted_by_key(|&index| queries[index].get_level()) {
        let query = queries[index];
        let is_small =
            !query.was_preempted && query.memory_size <= compute_small_size(memory_limit);
        let is_long = query.get_level() > 0;
        let (max_other_size, min_spare_size) = match (query.may_overtake(memory_limit), is_small) {
            // Waiting frees no memory of a stalled query, so these share half of the rest.
            (true, true) => (memory_limit.midpoint(stalled_size), 0),
            (true, false) | (false, true) => (memory_limit / 2, memory_limit / 2),
            (false, false) => (memory_limit / 4, memory_limit / 4 * 3),
        };
        is_paused[index] = other_size > max_other_size
            || is_process_full(memory_limit, free_size)
            || spare_size < min_spare_size
            || (is_long
                && running_count >= CONCURRENT_QUERY_COUNT
                && running_roles.contains(&query.role_hash));
        if is_long && !is_paused[index] && query.idle_time < DEMAND_TIMEOUT {
            running_count += 1;
            running_roles.insert(query.role_hash);
        }
    }
    is_paused
}

/// Returns the indices of the paused queries whose tasks should free their memory and start again.
///
/// Each long query takes memory before it is known to be long. Without preemption, many of them would
/// fill the half that short queries need. While a short query is paused, the newest long ones are preempted until the rest hold 3/8 of
/// `memory_limit`. They continue only when the queries other than the oldest hold under a quarter.
///
/// If the process lacks `free_size` for the short query, the paused ones hold memory that they have not
/// reserved. Then all that are no longer short are preempted.
pub fn choose_preempted_queries(
    queries: &[Usage],
    is_paused: &[bool],
    memory_limit: usize,
    free_size: usize,
) -> Vec<usize> {
    let is_blocked =
        |(query, &is_paused): (&Usage, _)| is_paused && query.may_overtake(memory_limit);
    if !queries.iter().zip(is_paused).any(is_blocked) {
        return Vec::new();
    }
    let mut paused_size = 0;
    let is_excessive = |&index: &usize| {
        let query = queries[index];
        paused_size += query.memory_size;
        let holds_reserved_memory = paused_size > memory_limit / 8 * 3
            && query.memory_size > compute_small_size(memory_limit);
        let holds_unreserved_memory =
            is_process_full(memory_limit, free_size) && query.has_run && query.get_level() > 0;
        (holds_reserved_memory || holds_unreserved_memory) && query.idle_time < STALL_TIMEOUT
    };
    let indices = is_paused.iter().positions(|&is_paused| is_paused);
    // Of the queries that may still be short, one that has waited longer is more probably long.
    let get_rank = |&index: &usize| match queries[index].may_overtake(memory_limit) {
        true => -(index as isize),
        false => index as isize,
    };
    indices.sorted_by_key(get_rank).filter(is_excessive).collect()
}

impl Usage {
    /// Returns whether the query has used so little CPU time and memory that it may soon end.
    fn may_overtake(&self, memory_limit: usize) -> bool {
        !self.was_preempted
            && self.get_level() <= MAX_OVERTAKING_LEVEL
            && self.memory_size <= memory_limit / 16
    }

    /// Returns 0 for a short query, and one more for each factor of [`LEVEL_RATIO`] in CPU time.
    pub fn get_level(&self) -> u32 {
        let multiple = self.cpu_time.as_nanos() / SHORT_CPU_TIME.as_nanos();
        multiple.checked_ilog(LEVEL_RATIO).map_or(0, |level| level + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_usage(
        &(cpu_milliseconds, memory_size, idle_milliseconds): &(u64, usize, u64),
    ) -> Usage {
        Usage {
            cpu_time: Duration::from_millis(cpu_milliseconds),
            memory_size,
            idle_time: Duration::from_millis(idle_milliseconds),
            is_blocked: false,
            was_preempted: false,
            has_run: true,
            role_hash: 0,
        }
    }

    /// Returns the indices that run, given each query's CPU time, memory and idle time.
    fn list_running(queries: &[(u64, usize, u64)]) -> Vec<usize> {
        let is_paused =
            choose_paused_queries(&queries.iter().map(build_usage).collect_vec(), 1280, usize::MAX);
        is_paused.into_iter().positions(|is_paused| !is_paused).collect()
    }

    #[test]
    fn similar_queries_run_in_order_and_shorter_ones_overtake_them() {
        let long = (400, 0, 0);
        assert_eq!(list_running(&[long; 5]), [0, 1, 2]);
        assert_eq!(list_running(&[long, long, long, (10, 0, 0), (1, 0, 0)]), [0, 1, 3, 4]);
        assert_eq!(list_running(&[long, (400, 0, 50), long, long, long]), [0, 1, 2, 3]);
    }

    #[test]
    fn each_role_runs_one_long_query_beside_those_of_others() {
        let mut queries = [build_usage(&(400, 0, 0)); 6];
        queries[4..].iter_mut().for_each(|query| query.role_hash = 1);
        let is_paused = choose_paused_queries(&queries, 1280, usize::MAX);
        assert_eq!(is_paused, [false, false, false, true, false, true]);
    }

    #[test]
    fn younger_queries_leave_half_of_the_memory_to_the_oldest() {
        assert_eq!(list_running(&[(9, 900, 0), (9, 300, 0), (1, 5, 0)]), [0, 1, 2]);
        assert_eq!(list_running(&[(9, 100, 0), (9, 400, 0), (1, 5, 0)]), [0, 2]);
        assert_eq!(list_running(&[(9, 100, 0), (9, 700, 0), (1, 5, 0)]), [0]);
    }

    #[test]
    fn short_query_runs_in_the_memory_that_paused_queries_give_up() {
        let (long, short) = ((900, 150, 0), (20, 40, 0));
        let mut queries = [long, long, long, long, long, long, short].map(|one| build_usage(&one));
        let is_paused = choose_paused_queries(&queries, 1280, usize::MAX);
        assert_eq!(is_paused, [false, true, true, true, true, true, true]);
        assert_eq!(choose_preempted_queries(&queries, &is_paused, 1280, usize::MAX), [3, 4, 5]);
        queries[3..6].fill(Usage { memory_size: 0, was_preempted: true, ..build_usage(&long) });
        let is_paused = choose_paused_queries(&queries, 1280, usize::MAX);
        assert_eq!(is_paused, [false, true, true, true, true, true, false]);
        assert_eq!(choose_preempted_queries(&queries, &is_paused, 1280, usize::MAX), [0; 0]);
    }

    #[test]
    fn queries_that_were_paused_while_still_short_are_preempted_too() {
        let mut queries = vec![build_usage(&(20, 70, 0)); 11];
        queries.push(build_usage(&(40, 20, 0)));
        let is_paused = choose_paused_queries(&queries, 1280, usize::MAX);
        assert_eq!(choose_preempted_queries(&queries, &is_paused, 1280, usize::MAX), [4, 3, 2, 1]);
    }

    #[test]
    fn small_short_query_runs_while_the_oldest_lacks_spare_memory() {
        let queries = [(900, 0, 0), (900, 5, 0), (1, 5, 0)].map(|one| build_usage(&one));
        assert_eq!(choose_paused_queries(&queries, 1280, 200), [false, true, false]);
    }

    #[test]
    fn small_short_query_runs_beside_the_memory_of_stalled_queries() {
        assert_eq!(list_running(&[(9, 700, 5000), (900, 0, 0), (900, 5, 0), (1, 5, 0)]), [0, 1, 3]);
    }

    #[test]
    fn full_process_preempts_paused_queries_without_reservations_once() {
        let mut queries =
            [(900, 0, 0), (20, 0, 0), (20, 0, 0), (0, 0, 0)].map(|one| build_usage(&one));
        (queries[2].was_preempted, queries[2].has_run) = (true, false);
        let is_paused = choose_paused_queries(&queries, 1280, 100);
        assert_eq!(choose_preempted_queries(&queries, &is_paused, 1280, 100), [1]);
    }

    #[test]
    fn stalled_query_does_not_keep_its_successor_paused() {
        assert_eq!(list_running(&[(9, 700, 5000), (9, 400, 0), (9, 50, 0)]), [0, 1]);
    }
}
