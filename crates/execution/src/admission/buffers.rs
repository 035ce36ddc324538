//! The buffers of encoded rows that any thread can move to disk.
//!
//! An operator spills only while it runs. The output of a finished task has no such moment, and would
//! keep its memory until the query ends. So whichever thread lacks memory spills it.

use std::fmt;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// Reserved memory whose content is as usable in a temporary file.
///
/// A buffer must not reserve memory while it holds a lock that [`Self::spill_content`] takes.
pub(crate) trait SpillableBuffer: Send + Sync {
    /// Writes the content to disk, and returns the bytes that this frees.
    fn spill_content(&self) -> usize;
}

/// The spillable buffers of one node, oldest first.
#[derive(Default)]
pub(crate) struct SpillableBuffers(Mutex<Vec<Weak<dyn SpillableBuffer>>>);

impl SpillableBuffers {
    pub fn register_buffer(&self, buffer: Weak<dyn SpillableBuffer>) {
        let mut buffers = self.0.lock();
        buffers.retain(|buffer| buffer.strong_count() > 0);
        buffers.push(buffer);
    }

    /// Spills buffers until that has freed `required_size` bytes, and returns whether it has freed any.
    pub fn spill_buffers(&self, required_size: usize) -> bool {
        let buffers: Vec<Arc<_>> = self.0.lock().iter().filter_map(Weak::upgrade).collect();
        let mut freed_size = 0;
        for buffer in buffers {
            if freed_size < required_size {
                freed_size += buffer.spill_content();
            }
        }
        freed_size > 0
    }
}

impl fmt::Debug for SpillableBuffers {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SpillableBuffers").finish_non_exhaustive()
    }
}
