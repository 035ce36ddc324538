//! A cache of freed blocks for each running query thread.
//!
//! Operators allocate and free a few vectors for every batch. The underlying allocators return blocks that
//! have left the processor's caches, and one of them takes a lock. This cache returns the block of the
//! same *size class* that was freed last. A thread empties it before it waits, so an idle node has none.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

/// Sizes up to this are rounded up to multiples of [`MIN_ALIGNMENT`].
const MAX_SMALL_SIZE: usize = 256;
const MAX_CACHED_SIZE: usize = 128 << 10;
/// Each doubling of a larger size has this many classes, so rounding adds at most 6%.
const CLASSES_PER_DOUBLING: usize = MAX_SMALL_SIZE / MIN_ALIGNMENT;
const SIZE_CLASS_COUNT: usize =
    CLASSES_PER_DOUBLING * (1 + (MAX_CACHED_SIZE / MAX_SMALL_SIZE).ilog2() as usize);
const MIN_ALIGNMENT: usize = 16;
const MAX_ALIGNMENT: usize = 128;
const CLASS_COUNT: usize =
    SIZE_CLASS_COUNT * (1 + (MAX_ALIGNMENT / MIN_ALIGNMENT).ilog2() as usize);

/// A cache that would exceed this size is emptied, which also removes the classes that are out of use.
const CAPACITY: usize = 2 << 20;
/// A block counts as at least this size, since it keeps a page of its allocator resident.
const MIN_CHARGED_SIZE: usize = 1 << 10;

thread_local! {
    static CACHE: ThreadCache = const {
        ThreadCache {
            is_enabled: Cell::new(false),
            size: Cell::new(0),
            first_blocks: [const { Cell::new(null_mut()) }; CLASS_COUNT],
        }
    };
}

struct ThreadCache {
    is_enabled: Cell<bool>,
    size: Cell<usize>,
    /// The list of each class.
    first_blocks: [Cell<*mut FreeBlock>; CLASS_COUNT],
}

/// The first bytes of a cached block.
struct FreeBlock {
    next: *mut FreeBlock,
    size: u32,
    alignment: u32,
}

/// The allocator `A` behind the cache. A thread must use its cache with one instance.
pub struct CachedAllocator<A>(pub A);

impl<A: GlobalAlloc> CachedAllocator<A> {
    /// Makes the calling thread start or stop caching. Stopping frees its cached blocks.
    pub fn set_caching(&self, is_enabled: bool) {
        CACHE.with(|cache| {
            cache.is_enabled.set(is_enabled);
            self.free_blocks(cache);
        });
    }

    #[cold]
    fn free_blocks(&self, cache: &ThreadCache) {
        if cache.size.replace(0) == 0 {
            return;
        }
        for first_block in &cache.first_blocks {
            let mut block = first_block.replace(null_mut());
            while !block.is_null() {
                // SAFETY: `dealloc` has written the header, with the layout that `A` has allocated.
                unsafe {
                    let FreeBlock { next, size, alignment } = block.read();
                    let layout =
                        Layout::from_size_align_unchecked(size as usize, alignment as usize);
                    self.0.dealloc(block.cast(), layout);
                    block = next;
                }
            }
        }
    }
}

/// Returns the layout of the block that serves `layout`, and its class if it can be cached.
#[inline]
fn classify_layout(layout: Layout) -> (Layout, Option<usize>) {
    if layout.size() > MAX_CACHED_SIZE || layout.align() > MAX_ALIGNMENT {
        return (layout, None);
    }
    let (last_offset, alignment) = (layout.size().max(1) - 1, layout.align().max(MIN_ALIGNMENT));
    let doubling_count = (last_offset | MAX_SMALL_SIZE).ilog2() - MAX_SMALL_SIZE.ilog2();
    let step_bits = MIN_ALIGNMENT.ilog2() + doubling_count;
    let class = doubling_count as usize * CLASSES_PER_DOUBLING
        + (last_offset >> step_bits)
        + SIZE_CLASS_COUNT * (alignment / MIN_ALIGNMENT).ilog2() as usize;
    let size = ((last_offset >> step_bits) + 1) << step_bits;
    // SAFETY: `alignment` is a power of two, and `size` is at most `MAX_CACHED_SIZE`.
    (unsafe { Layout::from_size_align_unchecked(size, alignment) }, Some(class))
}

/// Removes the first block of `class`, whose blocks have `size`, from the cache of this thread.
#[inline]
fn take_block(class: usize, size: usize) -> Option<*mut u8> {
    CACHE.with(|cache| {
        let block = cache.first_blocks[class].get();
        // SAFETY: a block in a list has its header, and only this thread refers to it.
        cache.first_blocks[class].set(unsafe { block.as_ref() }?.next);
        cache.size.set(cache.size.get() - size.max(MIN_CHARGED_SIZE));
        Some(block.cast())
    })
}

// SAFETY: `A` sees each block with the layout of `classify_layout`, which satisfies every layout of its
// class. A block is in at most one list, and only from its deallocation to its next allocation.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CachedAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (layout, class) = classify_layout(layout);
        let block = class.and_then(|class| take_block(class, layout.size()));
        // SAFETY: the size of `layout` is not 0.
        block.unwrap_or_else(|| unsafe { self.0.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let (block_layout, class) = classify_layout(layout);
        // SAFETY: the size of `block_layout` is not 0, and at least that of `layout`.
        unsafe {
            match class.and_then(|class| take_block(class, block_layout.size())) {
                Some(block) => {
                    block.write_bytes(0, layout.size());
                    block
                }
                None => self.0.alloc_zeroed(block_layout),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (layout, class) = classify_layout(layout);
        CACHE.with(|cache| {
            let Some(class) = class.filter(|_| cache.is_enabled.get()) else {
                // SAFETY: `A` has allocated `block` with `layout`.
                return unsafe { self.0.dealloc(block, layout) };
            };
            let charged_size = layout.size().max(MIN_CHARGED_SIZE);
            if cache.size.get() + charged_size > CAPACITY {
                self.free_blocks(cache);
            }
            cache.size.set(cache.size.get() + charged_size);
            let next = cache.first_blocks[class].replace(block.cast());
            let (size, alignment) = (layout.size() as u32, layout.align() as u32);
            // SAFETY: the caller gives up `block`, whose size and alignment are at least 16.
            unsafe { block.cast::<FreeBlock>().write(FreeBlock { next, size, alignment }) };
        });
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that the new layout is valid. Both blocks are live during a
        // copy, so they do not overlap.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            let ((old, old_class), (new, new_class)) =
                (classify_layout(layout), classify_layout(new_layout));
            if old == new {
                return block;
            }
            let is_cached =
                old_class.or(new_class).is_some() && CACHE.with(|cache| cache.is_enabled.get());
            if !is_cached && old.align() == new.align() {
                return self.0.realloc(block, old, new.size());
            }
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::allocator::set_thread_caching;

    #[test]
    fn each_class_has_one_layout_that_satisfies_its_requests() {
        let mut layouts = HashMap::new();
        for alignment in [1, 8, 16, 32, 64, 128] {
            for size in 1..=MAX_CACHED_SIZE {
                let (layout, class) =
                    classify_layout(Layout::from_size_align(size, alignment).unwrap());
                assert!((size..=size + (size / 16).max(15)).contains(&layout.size()), "{size}");
                assert!(layout.align() >= alignment && layout.size() >= size_of::<FreeBlock>());
                assert_eq!(*layouts.entry(class.unwrap()).or_insert(layout), layout);
            }
        }
        assert_eq!(layouts.keys().max(), Some(&(CLASS_COUNT - 1)));
    }

    #[test]
    fn freed_block_is_reused_and_zeroed_and_the_cache_is_bounded() {
        let get_cache_size = || CACHE.with(|cache| cache.size.get());
        set_thread_caching(true);
        let freed_block = std::hint::black_box(vec![7_u8; 5000]);
        let address = freed_block.as_ptr() as usize;
        drop(freed_block);
        let mut block = std::hint::black_box(vec![0_u8; 4990]);
        assert_eq!((block.as_ptr() as usize, block.iter().max()), (address, Some(&0)));
        block.fill(3);
        block.resize(1 << 20, 3);
        assert!(block.iter().all(|&byte| byte == 3));
        drop(std::hint::black_box(vec![vec![1_u8; 3000]; 5000]));
        assert!((1..=CAPACITY).contains(&get_cache_size()));
        set_thread_caching(false);
        drop(block);
        assert_eq!(get_cache_size(), 0);
    }
}
