//! The global allocator of each test program that uses this crate. It counts bytes per thread.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

thread_local! {
    /// The bytes in use and their maximum, both since the start of the last measurement.
    static BYTE_COUNTS: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

/// Returns the result of `run`, and the most bytes that it has held at once.
pub fn measure_peak_allocation<T>(run: impl FnOnce() -> T) -> (T, usize) {
    BYTE_COUNTS.set((0, 0));
    (run(), BYTE_COUNTS.get().1 as usize)
}

struct CountingAllocator;

// SAFETY: each method passes its arguments to the system allocator, and counting does not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_bytes(layout.size() as isize);
        // SAFETY: the caller meets the same requirements.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_bytes(layout.size() as isize);
        // SAFETY: the caller meets the same requirements.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count_bytes(-(layout.size() as isize));
        // SAFETY: the caller meets the same requirements.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn count_bytes(change: isize) {
    let (current, peak) = BYTE_COUNTS.get();
    let current = current.saturating_add(change);
    BYTE_COUNTS.set((current, peak.max(current)));
}
