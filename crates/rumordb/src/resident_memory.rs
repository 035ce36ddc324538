//! The size of this process, which admission control keeps within `memory_limit_mib`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use libmimalloc_sys::{
    mi_collect, mi_option_arena_purge_min_size, mi_option_arena_purge_mult, mi_option_set,
};
use rumordb_execution::ProcessMemory;

use crate::allocator::{set_thread_caching, trim_system_heap};

/// Transparent huge pages speed up queries, but would add 20 MiB to an idle node. They are off until
/// the process has this size.
const MIN_HUGE_PAGE_SIZE: usize = 32 << 20;
/// Under a lower limit they stay off, because their unused parts would leave queries no memory.
const MIN_HUGE_PAGE_LIMIT: usize = 1 << 30;
const DEFAULT_PURGE_DELAY: Duration = Duration::from_secs(4);
/// With huge pages, the allocator keeps freed memory for this long instead, so that the next
/// query reuses it. The kernel takes up to half of a large query's CPU time to supply new pages.
const PURGE_DELAY_SECONDS: std::ffi::c_long = 60;
/// A trim locks each arena of the system allocator, so query threads must not run one at each measurement.
const PRESSURE_TRIM_INTERVAL: Duration = Duration::from_millis(100);
const CRITICAL_TRIM_INTERVAL: Duration = Duration::from_millis(5);
const MAX_MONITOR_INTERVAL: Duration = Duration::from_millis(100);
/// The monitor measures once for each growth by a sixteenth of the limit, at this speed.
const MAX_GROWTH_BYTES_PER_SECOND: f64 = 1e9;

/// What the query threads can allocate between two measurements, whatever the limit.
const MIN_RESERVE_SIZE: usize = 56 << 20;

/// The anonymous resident memory of this process. Only Linux reports it; elsewhere it counts as 0.
#[derive(Debug)]
pub struct ResidentMemory {
    limit: usize,
    last_trim_time: Mutex<Instant>,
}

impl ResidentMemory {
    /// Makes the allocator return free memory that does not fill a huge page, and starts a thread
    /// that also measures while no query runs. Call it before other threads start.
    pub fn start_monitor(limit: usize) -> Arc<Self> {
        const MIN_PURGE_KIB: std::ffi::c_long = 64;
        // SAFETY: the option exists, and no other thread reads it yet.
        unsafe { mi_option_set(mi_option_arena_purge_min_size, MIN_PURGE_KIB) };
        if limit >= MIN_HUGE_PAGE_LIMIT {
            // SAFETY: as above. The option multiplies a delay of 1 s.
            unsafe { mi_option_set(mi_option_arena_purge_mult, PURGE_DELAY_SECONDS) };
        }
        set_huge_pages(false);
        let memory = Arc::new(Self { limit, last_trim_time: Mutex::new(Instant::now()) });
        let monitored = memory.clone();
        std::thread::spawn(move || monitored.run_monitor());
        memory
    }

    fn run_monitor(&self) {
        while read_resident_size() < Some(MIN_HUGE_PAGE_SIZE) {
            std::thread::sleep(MAX_MONITOR_INTERVAL);
        }
        set_huge_pages(self.limit >= MIN_HUGE_PAGE_LIMIT);
        let seconds = (self.limit / 16) as f64 / MAX_GROWTH_BYTES_PER_SECOND;
        let purge_delay = match self.limit >= MIN_HUGE_PAGE_LIMIT {
            true => Duration::from_secs(PURGE_DELAY_SECONDS as u64),
            false => DEFAULT_PURGE_DELAY,
        };
        loop {
            // The allocator returns expired memory only during a call, and an idle node makes none.
            release_free_memory(false);
            self.trim_heap(purge_delay);
            self.measure_size();
            std::thread::sleep(MAX_MONITOR_INTERVAL.min(Duration::from_secs_f64(seconds)));
        }
    }

    fn get_reserve_size(&self) -> usize {
        MIN_RESERVE_SIZE.clamp(self.limit / 8, self.limit / 4)
    }

    fn measure_size(&self) -> usize {
        let size = read_resident_size().unwrap_or(0);
        // The allocator otherwise keeps freed memory for up to a minute, and an operator that has
        // reserved memory can fill it between two measurements. Each release makes running queries
        // fault their pages in again, so it is frequent only near the size at which they fail.
        let reserve_size = self.get_reserve_size();
        if size > self.limit - 2 * reserve_size {
            release_free_memory(true);
            self.trim_heap(CRITICAL_TRIM_INTERVAL);
        } else if size > self.limit - 3 * reserve_size && self.trim_heap(PRESSURE_TRIM_INTERVAL) {
            release_free_memory(true);
        } else {
            return size;
        }
        read_resident_size().unwrap_or(0)
    }

    /// Trims the heap of the system allocator, unless that happened within `interval`. Returns whether it did.
    fn trim_heap(&self, interval: Duration) -> bool {
        let last_time = self.last_trim_time.try_lock().ok();
        let Some(mut last_time) = last_time.filter(|time| time.elapsed() >= interval) else {
            return false;
        };
        trim_system_heap();
        *last_time = Instant::now();
        true
    }
}

impl ProcessMemory for ResidentMemory {
    /// Keeps at least an eighth of the limit for writes, and for the growth between measurements.
    fn measure_free_size(&self) -> usize {
        (self.limit - self.get_reserve_size()).saturating_sub(self.measure_size())
    }

    fn release_free_memory(&self) {
        release_free_memory(true);
    }

    fn measure_free_size_for_writes(&self) -> usize {
        (self.limit / 8 * 7).saturating_sub(self.measure_size())
    }

    fn set_thread_active(&self, is_active: bool) {
        set_thread_caching(is_active);
    }
}

fn release_free_memory(is_forced: bool) {
    // SAFETY: the function has no preconditions, and any thread may call it.
    unsafe { mi_collect(is_forced) };
}

fn set_huge_pages(_is_enabled: bool) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!_is_enabled) {
        tracing::warn!(%error, "cannot switch transparent huge pages");
    }
}

fn read_resident_size() -> Option<usize> {
    // The query threads measure every 2 ms, and opening the file costs more than reading it.
    static FILE: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut buffer = [0; 128];
    let length = FILE.as_ref()?.read_at(&mut buffer, 0).ok()?;
    let text = str::from_utf8(&buffer[..length]).ok()?;
    let mut page_counts = text.split(' ').skip(1).map(|field| field.parse::<usize>().ok());
    let (resident_count, file_backed_count) = (page_counts.next()??, page_counts.next()??);
    Some(resident_count.saturating_sub(file_backed_count) * rustix::param::page_size())
}
