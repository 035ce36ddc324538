use std::path::Path;

use rumordb_filesystem::MemoryFileSystem;
use rumordb_types::{Cut, HybridTimestamp};

use super::*;
use crate::{CommitRequest, PreparedCommit};

const ORIGIN: OriginId = OriginId(2);
const OTHER_ORIGIN: OriginId = OriginId(4);

type Ranges = Vec<(u64, u64)>;

fn build_entry(origin: OriginId, from: u64, to: u64) -> LogEntry {
    let build_commit = |sequence| {
        let request =
            CommitRequest { token: Cut::default(), mutations: Vec::new(), ..Default::default() };
        (HybridTimestamp(sequence), PreparedCommit::new(request).unwrap())
    };
    let commits = (from..to).map(build_commit).collect();
    LogEntry::Batch(Arc::new(Batch::new(origin, from, Arc::default(), commits)))
}

/// Returns the log, and the ranges of `ORIGIN` that it recovered.
fn open_log(file_system: &Arc<MemoryFileSystem>, file_size: u64) -> (CommitLog, Ranges) {
    let mut ranges = Vec::new();
    let recover_entry = |entry: &LogEntry| match entry {
        LogEntry::Batch(batch) if batch.origin == ORIGIN => {
            ranges.push((batch.from, batch.get_end()))
        }
        _ => {}
    };
    let log = CommitLog::open(file_system.clone(), "log".into(), file_size, 1, recover_entry);
    (log.unwrap(), ranges)
}

fn read_ranges(log: &CommitLog, after: u64, up_to: u64) -> Ranges {
    let batches = log.read_batches(ORIGIN, after, up_to, u64::MAX).unwrap();
    batches.iter().map(|batch| (batch.from, batch.get_end())).collect()
}

fn list_paths(file_system: &MemoryFileSystem) -> Vec<PathBuf> {
    let names = file_system.list_directory(Path::new("log")).unwrap();
    names.iter().map(|name| Path::new("log").join(name)).collect()
}

#[test]
fn reading_orders_batches_and_stops_at_a_gap() {
    for file_size in [1, 4096] {
        let (log, _) = open_log(&Arc::default(), file_size);
        for (from, to) in [(3, 5), (0, 3), (3, 5), (6, 8)] {
            log.append_entries(&[build_entry(ORIGIN, from, to), build_entry(OTHER_ORIGIN, 5, 6)])
                .unwrap();
        }
        assert_eq!(read_ranges(&log, 0, 8), [(0, 3), (3, 5)]);
        assert_eq!(read_ranges(&log, 1, 3), [(0, 3)]);
        assert_eq!(read_ranges(&log, 5, 8), []);
        assert_eq!(read_ranges(&log, 7, 8), [(6, 8)]);
    }
}

#[test]
fn a_torn_tail_or_a_damaged_byte_loses_only_its_frame() {
    let original = Arc::<MemoryFileSystem>::default();
    let (log, _) = open_log(&original, 4096);
    (0..3).for_each(|from| log.append_entries(&[build_entry(ORIGIN, from, from + 1)]).unwrap());
    let path = &list_paths(&original)[0];
    let frame_size = log.writer.lock().active.as_ref().unwrap().offset as usize / 3;
    let bytes = &original.read_file(path).unwrap()[..3 * frame_size];
    for (offset, byte) in bytes.iter().enumerate() {
        let frame_index = offset / frame_size;
        let mut expected = vec![(0, 1), (1, 2), (2, 3)];
        let damaged = Arc::new(original.copy_durable_state());
        damaged.open_file(path).unwrap().write_all_at(&[!byte], offset as u64).unwrap();
        let (log, recovered) = open_log(&damaged, 4096);
        expected.remove(frame_index);
        assert_eq!(recovered, expected, "damage at offset {offset}");
        assert!(expected.iter().all(|&(from, to)| read_ranges(&log, from, to) == [(from, to)]));

        damaged.open_file(path).unwrap().set_length(offset as u64).unwrap();
        let (log, recovered) = open_log(&damaged, 4096);
        expected.truncate(frame_index);
        assert_eq!(recovered, expected, "tail torn at offset {offset}");
        log.append_entries(&[build_entry(ORIGIN, 7, 8)]).unwrap();
        expected.push((7, 8));
        assert_eq!(open_log(&Arc::new(damaged.copy_durable_state()), 4096).1, expected);
    }
}

#[test]
fn truncation_keeps_unreleased_commits_and_reuses_files() {
    let file_system = Arc::<MemoryFileSystem>::default();
    let (log, _) = open_log(&file_system, 500);
    for end in 1..200u64 {
        log.append_entries(&[build_entry(ORIGIN, end - 1, end)]).unwrap();
        let released = end.saturating_sub(10);
        let checkpoint = Checkpoint::with_released([(ORIGIN, released)].into_iter().collect());
        log.truncate_files(Arc::new(checkpoint)).unwrap();
        log.remove_dropped_files().unwrap();
        assert!(list_paths(&file_system).len() <= 4 + MAX_SPARE_FILE_COUNT);
        let (restarted, recovered) = open_log(&Arc::new(file_system.copy_durable_state()), 500);
        assert!(recovered.is_sorted(), "a reused file showed old frames: {recovered:?}");
        let expected: Ranges = (released..end).map(|from| (from, from + 1)).collect();
        assert_eq!(read_ranges(&restarted, released, end), expected);
    }
}

#[test]
fn released_backlog_is_removed_gradually_and_not_by_the_writer() {
    let file_system = Arc::<MemoryFileSystem>::default();
    let (log, _) = open_log(&file_system, 1);
    for end in 1..=40 {
        log.append_entries(&[build_entry(ORIGIN, end - 1, end)]).unwrap();
    }
    let checkpoint = Arc::new(Checkpoint::with_released([(ORIGIN, 40)].into_iter().collect()));
    log.truncate_files(checkpoint).unwrap();
    assert_eq!(list_paths(&file_system).len(), 41);
    log.remove_dropped_files().unwrap();
    assert_eq!(list_paths(&file_system).len(), 41 - 40 / REMOVAL_DIVISOR);
    (0..40).for_each(|_| log.remove_dropped_files().unwrap());
    assert!(list_paths(&file_system).len() <= 1 + MAX_SPARE_FILE_COUNT);
}

#[test]
fn truncation_drops_the_copies_in_the_active_file() {
    for (has_original, expected_ranges) in [(false, vec![]), (true, vec![(0, 1)])] {
        let (log, _) = open_log(&Arc::default(), 4096);
        log.append_entries(&[build_entry(ORIGIN, 0, 1)]).unwrap();
        if has_original {
            log.append_entries(&[build_entry(OTHER_ORIGIN, 0, 1)]).unwrap();
        }
        log.truncate_files_and_copies(Arc::default(), |origin| origin == ORIGIN).unwrap();
        assert_eq!(read_ranges(&log, 0, 1), expected_ranges);
    }
}
