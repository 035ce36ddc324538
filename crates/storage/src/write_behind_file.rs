//! A temporary file that a thread of its own creates, writes and closes.
//!
//! Queries write the files of caches. If the disk hangs, they must neither wait for it nor block the
//! threads of other queries, so a write only enters a short queue, from which reads are served too.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rumordb_filesystem::File;
use rumordb_types::{SqlError, SqlResult, SqlState};

/// A write waits while this many bytes are queued.
const MAX_QUEUED_BYTE_COUNT: usize = 2 << 20;
/// It fails instead once the disk has completed nothing for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The thread ends after this time without a write.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

type CreateFile = Box<dyn Fn() -> SqlResult<Arc<dyn File>> + Send + Sync>;

pub(crate) struct WriteBehindFile(Arc<Shared>);

struct Shared {
    create_file: CreateFile,
    state: Mutex<State>,
    has_changed: Condvar,
}

struct State {
    /// `None` until the first write.
    file: Option<Arc<dyn File>>,
    /// The offset and the bytes of each write that has not succeeded, oldest first.
    queue: VecDeque<(u64, Arc<[u8]>)>,
    queued_byte_count: usize,
    /// When the first write of `queue` became the first.
    progress_time: Instant,
    has_thread: bool,
    is_dropped: bool,
    /// The failure of that write. The next call reports it, and the one after that repeats the write.
    error: Option<SqlError>,
}

impl WriteBehindFile {
    pub fn new(create_file: CreateFile) -> Self {
        let state = State {
            file: None,
            queue: VecDeque::new(),
            queued_byte_count: 0,
            progress_time: Instant::now(),
            has_thread: false,
            is_dropped: false,
            error: None,
        };
        Self(Arc::new(Shared { create_file, state: state.into(), has_changed: Condvar::new() }))
    }

    /// Queues `bytes` for `offset`. Any two writes must have the same offset, or no common byte.
    pub fn write_bytes(&self, bytes: Arc<[u8]>, offset: u64) -> SqlResult<()> {
        let mut state = self.0.state.lock();
        loop {
            state.error.take().map_or(Ok(()), Err)?;
            self.start_thread(&mut state)?;
            if state.queued_byte_count < MAX_QUEUED_BYTE_COUNT {
                break;
            }
            let deadline = state.progress_time + STALL_TIMEOUT;
            if Instant::now() >= deadline {
                let message = format!("the disk has completed no write for {STALL_TIMEOUT:?}");
                return Err(SqlError::new(SqlState::IO_ERROR, message));
            }
            self.0.has_changed.wait_until(&mut state, deadline);
        }
        if state.queue.is_empty() {
            state.progress_time = Instant::now();
        }
        state.queued_byte_count += bytes.len();
        state.queue.push_back((offset, bytes));
        self.0.has_changed.notify_all();
        Ok(())
    }

    /// Fills `output` with the bytes of the last write to `offset`, which must have its length.
    pub fn read_bytes(&self, output: &mut [u8], offset: u64) -> SqlResult<()> {
        let state = self.0.state.lock();
        if let Some((_, bytes)) = state.queue.iter().rfind(|(other, _)| *other == offset) {
            output.copy_from_slice(bytes);
            return Ok(());
        }
        let file =
            state.file.clone().expect("a write that has left the queue has created the file");
        drop(state);
        Ok(file.read_exact_at(output, offset)?)
    }

    fn start_thread(&self, state: &mut State) -> SqlResult<()> {
        if !state.has_thread {
            let shared = Arc::clone(&self.0);
            std::thread::Builder::new()
                .name("cache-file".into())
                .spawn(move || shared.run_thread())?;
            (state.has_thread, state.progress_time) = (true, Instant::now());
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn wait_until_written(&self) {
        self.0.has_changed.wait_while(&mut self.0.state.lock(), |state| !state.queue.is_empty());
    }
}

impl Drop for WriteBehindFile {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_dropped = true;
        // Closing a file without a name frees its blocks, which is a write.
        if state.file.is_some() {
            _ = self.start_thread(&mut state);
        }
        self.0.has_changed.notify_all();
    }
}

impl Shared {
    fn run_thread(&self) {
        let mut state = self.state.lock();
        while !state.is_dropped && state.error.is_none() {
            let Some((offset, bytes)) = state.queue.front().cloned() else {
                let is_idle = self.has_changed.wait_for(&mut state, IDLE_TIMEOUT).timed_out();
                if is_idle && state.queue.is_empty() {
                    break;
                }
                continue;
            };
            let mut file = state.file.clone();
            let result = MutexGuard::unlocked(&mut state, || -> SqlResult<()> {
                let opened = file.take().map_or_else(&self.create_file, Ok)?;
                Ok(file.insert(opened).write_all_at(&bytes, offset)?)
            });
            (state.file, state.progress_time, state.error) = (file, Instant::now(), result.err());
            if state.error.is_none() {
                state.queue.pop_front();
                state.queued_byte_count -= bytes.len();
            }
            self.has_changed.notify_all();
        }
        state.has_thread = false;
        let closed_file = if state.is_dropped { state.file.take() } else { None };
        drop((state, closed_file));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use rumordb_filesystem::{FileSystem, MemoryFileSystem};

    use super::*;

    fn create_memory_file() -> SqlResult<Arc<dyn File>> {
        Ok(MemoryFileSystem::default().create_file("cache".as_ref())?)
    }

    fn read_byte(file: &WriteBehindFile, offset: u64) -> u8 {
        let mut output = [0];
        file.read_bytes(&mut output, offset).unwrap();
        output[0]
    }

    #[test]
    fn hung_disk_fails_the_writes_beyond_the_queue_and_loses_none_before() {
        let disk = Arc::new(Mutex::new(()));
        let (guard, thread_disk) = (disk.lock(), Arc::clone(&disk));
        let file = WriteBehindFile::new(Box::new(move || {
            drop(thread_disk.lock());
            create_memory_file()
        }));
        file.write_bytes([1].into(), 0).unwrap();
        file.write_bytes([2].into(), 0).unwrap();
        file.write_bytes(vec![3; MAX_QUEUED_BYTE_COUNT].into(), 2).unwrap();
        assert_eq!(file.write_bytes([4].into(), 1).unwrap_err().state, SqlState::IO_ERROR);
        assert_eq!(read_byte(&file, 0), 2);
        drop(guard);
        file.wait_until_written();
        file.write_bytes([5].into(), 1).unwrap();
        assert_eq!([read_byte(&file, 0), read_byte(&file, 1)], [2, 5]);
    }

    #[test]
    fn failed_write_stays_readable_and_is_repeated() {
        let has_failed = AtomicBool::new(false);
        let file = WriteBehindFile::new(Box::new(move || match has_failed.swap(true, Relaxed) {
            false => Err(SqlError::new(SqlState::DISK_FULL, "no space")),
            true => create_memory_file(),
        }));
        file.write_bytes([1].into(), 0).unwrap();
        file.0.has_changed.wait_while(&mut file.0.state.lock(), |state| state.error.is_none());
        assert_eq!(file.write_bytes([2].into(), 1).unwrap_err().state, SqlState::DISK_FULL);
        assert_eq!(read_byte(&file, 0), 1);
        file.write_bytes([3].into(), 1).unwrap();
        file.wait_until_written();
        assert_eq!([read_byte(&file, 0), read_byte(&file, 1)], [1, 3]);
    }
}
