//! The edge counters of LLVM's SanitizerCoverage. A build without instrumentation has none.

use std::sync::OnceLock;

/// The address and the number of the counters.
static COUNTERS: OnceLock<(usize, usize)> = OnceLock::new();

/// An instrumented program calls this before `main`.
#[unsafe(no_mangle)]
extern "C" fn __sanitizer_cov_8bit_counters_init(start: *mut u8, end: *mut u8) {
    COUNTERS.get_or_init(|| (start.expose_provenance(), end.addr() - start.addr()));
}

/// For each edge, one bit for each power of two of the counts that it has had.
#[derive(Default)]
pub struct Coverage(Vec<u8>);

impl Coverage {
    /// Resets the counters, and returns whether one of them had a new count.
    pub fn take_new_edges(&mut self) -> bool {
        const ZEROS: [u8; 256] = [0; _];
        let Some(&(address, length)) = COUNTERS.get() else { return false };
        let start = std::ptr::with_exposed_provenance_mut::<u8>(address);
        // SAFETY: the counters are static. `run_guided.sh` runs one test in a process and does not
        // instrument this crate, so nothing else accesses them during this call.
        let counters = unsafe { std::slice::from_raw_parts_mut(start, length) };
        self.0.resize(length, 0);
        let mut is_new = false;
        let chunks = counters.chunks_mut(ZEROS.len()).zip(self.0.chunks_mut(ZEROS.len()));
        for (counters, masks) in chunks.filter(|(counters, _)| **counters != ZEROS) {
            for (counter, mask) in counters.iter_mut().zip(masks) {
                let bit = std::mem::take(counter).checked_ilog2().map_or(0, |power| 1 << power);
                is_new |= *mask & bit != bit;
                *mask |= bit;
            }
        }
        is_new
    }
}
