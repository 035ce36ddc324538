//! Lengthens the hedge delays of a node while hedges do not help.
//!
//! A hedge replaces one slow node. If all are slow, each of the three levels of a gather would ask all its three
//! candidates, which multiplies the load of an overloaded cluster by up to 27.

use std::time::Duration;

use parking_lot::Mutex;

const MAX_FACTOR: f64 = 8.0;
/// What a response without any hedge multiplies the factor by.
const DECAY_FACTOR: f64 = 0.875;

/// The factor of all hedge delays.
pub(super) struct HedgeBackoff(Mutex<f64>);

impl Default for HedgeBackoff {
    fn default() -> Self {
        Self(Mutex::new(1.0))
    }
}

impl HedgeBackoff {
    pub fn scale_delay(&self, delay: Duration) -> Duration {
        delay.mul_f64(*self.0.lock())
    }

    /// Records that the candidate with `index` has answered first. `has_other_calls` says that another
    /// candidate had been asked, and had not failed.
    pub fn record_response(&self, index: usize, has_other_calls: bool) {
        match (index, has_other_calls) {
            (_, false) => self.multiply_factor(DECAY_FACTOR),
            (0, true) => self.record_useless_hedge(),
            (_, true) => self.multiply_factor(0.5),
        }
    }

    /// Records that no further candidate has answered before the first one, or before the timeout.
    pub fn record_useless_hedge(&self) {
        self.multiply_factor(2.0);
    }

    fn multiply_factor(&self, multiplier: f64) {
        let mut factor = self.0.lock();
        *factor = (*factor * multiplier).clamp(1.0, MAX_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_millis(80);

    #[test]
    fn delay_grows_only_while_the_first_candidate_wins_against_its_hedge() {
        let backoff = HedgeBackoff::default();
        (0..10).for_each(|_| backoff.record_response(1, true));
        assert_eq!(backoff.scale_delay(DELAY), DELAY);
        (0..10).for_each(|_| backoff.record_response(0, true));
        assert_eq!(backoff.scale_delay(DELAY), DELAY.mul_f64(MAX_FACTOR));
        (0..20).for_each(|_| backoff.record_response(0, false));
        assert_eq!(backoff.scale_delay(DELAY), DELAY);
    }
}
