//! The global allocator: mimalloc, except for blocks of medium size.
//!
//! mimalloc has pages of up to 512 KiB for each thread and size class, and one live block keeps its
//! whole page resident. Cached and recent rows are such blocks among the buffers of queries, so a node
//! held several times its live memory. glibc reuses the gaps for any size, and can return them.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::Range;

use mimalloc::MiMalloc;

use crate::allocator_cache::CachedAllocator;

/// Smaller blocks fill their pages densely, and a larger one shares its page with no other.
const MEDIUM_SIZES: Range<usize> = 1 << 10..128 << 10;

#[global_allocator]
static ALLOCATOR: CachedAllocator<SplitAllocator> = CachedAllocator(SplitAllocator);

struct SplitAllocator;

fn uses_system_allocator(size: usize) -> bool {
    cfg!(all(target_os = "linux", target_env = "gnu")) && MEDIUM_SIZES.contains(&size)
}

/// Calls `$method` of the allocator for blocks of `$layout`.
macro_rules! call_allocator {
    ($layout:ident, $method:ident($($argument:expr),*)) => {
        match uses_system_allocator($layout.size()) {
            true => System.$method($($argument),*),
            false => MiMalloc.$method($($argument),*),
        }
    };
}

// SAFETY: the size of a block selects its allocator, and callers pass the layout that the block has.
unsafe impl GlobalAlloc for SplitAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller meets the same preconditions.
        unsafe { call_allocator!(layout, alloc(layout)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller meets the same preconditions.
        unsafe { call_allocator!(layout, alloc_zeroed(layout)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the allocator for `layout` has allocated `block`.
        unsafe { call_allocator!(layout, dealloc(block, layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if uses_system_allocator(layout.size()) == uses_system_allocator(new_size) {
            // SAFETY: the allocator for `layout` has allocated `block`.
            return unsafe { call_allocator!(layout, realloc(block, layout, new_size)) };
        }
        // SAFETY: the caller guarantees that the new layout is valid. Both blocks are live during the
        // copy, so they do not overlap.
        unsafe {
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

/// Makes the calling thread start or stop reusing the blocks that it frees.
pub fn set_thread_caching(is_enabled: bool) {
    ALLOCATOR.set_caching(is_enabled);
}

/// Returns the free pages between blocks of medium size to the operating system.
pub fn trim_system_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: the function has no preconditions, and any thread may call it.
    unsafe {
        libc::malloc_trim(0);
    }
}
