//! The *cluster clock* of one node, from which its commits take their timestamps.
//!
//! It runs with the monotonic clock, and is raised to the wall clock and to each later time that a peer
//! reports. It never moves back. So a time that is ahead keeps running at the real rate, on both sides of a
//! network partition and after the correction of the clock that caused it. `clocks` exchanges and stores it.
//!
//! The *lead* of a node is the difference between the cluster clock and its wall clock. A clock that always
//! adopts the latest time runs at the rate of whichever machine is the fastest at each moment, and so would
//! gain without bound. It is therefore *slowed* while no wall clock of the cluster is near it.

use std::collections::VecDeque;
use std::time::Duration;

use super::Time;

/// A larger change of a clock against the monotonic one is a *jump*.
pub(super) const JUMP_MICROSECONDS: u64 = 500_000;
/// A slowed clock loses 500 microseconds a second, which is the largest frequency error that NTP corrects.
pub(super) const SLOWDOWN_DIVISOR: u64 = 2000;
/// The longest `window` of [`ClusterClock::find_lowest_time`].
const MAX_WINDOW: Duration = Duration::from_secs(15);

/// A clock that showed `time` at the monotonic `start_time`, and runs with the monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct RunningClock {
    pub time: u64,
    pub start_time: Duration,
    pub is_slowed: bool,
}

impl RunningClock {
    pub fn new(time: u64, start_time: Duration) -> Self {
        Self { time, start_time, is_slowed: false }
    }

    pub fn get_time(&self, now: Duration) -> u64 {
        let elapsed = now.saturating_sub(self.start_time).as_micros() as u64;
        let loss = if self.is_slowed { elapsed / SLOWDOWN_DIVISOR } else { 0 };
        self.time.saturating_add(elapsed - loss)
    }
}

pub(super) struct ClusterClock {
    pub clock: RunningClock,
    /// The time of the last call of [`Self::advance_to`].
    last_time: Time,
    /// The clocks that were recently found to be over a jump behind this one: its own earlier states, and
    /// those of peers. They ascend both by their times and by when they were found.
    lagging_clocks: VecDeque<RunningClock>,
}

impl ClusterClock {
    /// Starts at `min_time`, or at the wall clock if that is later.
    pub fn new(min_time: u64, time: Time) -> Self {
        let clock = RunningClock::new(min_time.max(time.unix_microseconds), time.monotonic);
        Self { clock, last_time: time, lagging_clocks: VecDeque::new() }
    }

    pub fn get_time(&self) -> u64 {
        self.clock.get_time(self.last_time.monotonic)
    }

    pub fn get_lead(&self) -> u64 {
        self.get_time().saturating_sub(self.last_time.unix_microseconds)
    }

    /// Moves to `time`, and returns whether the wall clock has jumped in either direction.
    pub fn advance_to(&mut self, time: Time) -> bool {
        let lead = self.get_lead();
        let expected_time =
            RunningClock::new(self.last_time.unix_microseconds, self.last_time.monotonic)
                .get_time(time.monotonic);
        self.last_time = time;
        // The correction of a slow clock is about as large as its lead at most. A much larger step has
        // another cause, such as a suspended machine, and leaves the other clocks as far ahead as before.
        let step = time.unix_microseconds.saturating_sub(expected_time);
        let kept_lead = if step > JUMP_MICROSECONDS && step / 2 > lead { lead } else { 0 };
        self.raise_to(time.unix_microseconds.saturating_add(kept_lead));
        expected_time.abs_diff(time.unix_microseconds) > JUMP_MICROSECONDS
    }

    /// Adopts `time` if it is later, and returns whether that is a jump.
    pub fn raise_to(&mut self, time: u64) -> bool {
        let previous_time = self.get_time();
        if time > previous_time {
            (self.clock.time, self.clock.start_time) = (time, self.last_time.monotonic);
        }
        self.record_lagging_time(previous_time)
    }

    /// Records that some node's clock has just shown `time`, and returns whether that is over a jump behind.
    pub fn record_lagging_time(&mut self, time: u64) -> bool {
        if self.get_time().saturating_sub(time) <= JUMP_MICROSECONDS {
            return false;
        }
        let (now, clocks) = (self.last_time.monotonic, &mut self.lagging_clocks);
        clocks.retain(|clock| now < clock.start_time + MAX_WINDOW && clock.get_time(now) < time);
        clocks.push_back(RunningClock::new(time, now));
        true
    }

    /// Returns the time that this clock would show without the jumps of the last `window`. A timestamp that
    /// is older than that by some duration is really that old.
    pub fn find_lowest_time(&self, window: Duration) -> u64 {
        let now = self.last_time.monotonic;
        let clock = self.lagging_clocks.iter().find(|clock| now < clock.start_time + window);
        clock.map_or(u64::MAX, |clock| clock.get_time(now)).min(self.get_time())
    }

    pub fn set_slowed(&mut self, is_slowed: bool) {
        if is_slowed != self.clock.is_slowed {
            let clock = RunningClock::new(self.get_time(), self.last_time.monotonic);
            self.clock = RunningClock { is_slowed, ..clock };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    fn build_time(monotonic_seconds: u64, unix_seconds: u64) -> Time {
        let monotonic = Duration::from_secs(monotonic_seconds);
        Time { monotonic, unix_microseconds: unix_seconds * SECOND }
    }

    #[test]
    fn repeated_steps_of_the_wall_clock_do_not_add_up() {
        let mut clock = ClusterClock::new(0, build_time(0, 1000));
        for seconds in 1..=20 {
            assert!(clock.advance_to(build_time(seconds, 1000 + seconds + seconds % 2 * 500)));
            assert_eq!(clock.get_time(), (1500 + seconds) * SECOND);
        }
    }

    #[test]
    fn forward_step_keeps_the_lead_unless_it_can_be_a_correction() {
        for (lead, step, expected_time) in [(5, 70, 1076), (70, 70, 1071), (70, 71, 1072)] {
            let mut clock = ClusterClock::new((1000 + lead) * SECOND, build_time(0, 1000));
            clock.advance_to(build_time(1, 1001 + step));
            assert_eq!(clock.get_time(), expected_time * SECOND, "lead {lead}, step {step}");
        }
    }

    #[test]
    fn lowest_time_omits_the_jumps_of_the_window() {
        let mut clock = ClusterClock::new(0, build_time(0, 1000));
        assert!(clock.raise_to(2000 * SECOND));
        clock.advance_to(build_time(4, 1004));
        assert!(clock.raise_to(3004 * SECOND));
        for (seconds, expected_time) in [(9, 1009), (10, 2010), (14, 3014)] {
            clock.advance_to(build_time(seconds, 1000 + seconds));
            assert_eq!(clock.find_lowest_time(Duration::from_secs(10)), expected_time * SECOND);
        }
    }
}
