//! Wrong messages, deltas and log entries, inside valid compression and checksums.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use rumordb_filesystem::{FileSystem, MemoryFileSystem};
use rumordb_fuzz::{fuzz_decoder, fuzz_messages, generate_samples};
use rumordb_types::{Layout, MutationBody, NodeId, OriginId};

use crate::codec::{CompressedDeltas, decode_value, encode_value};
use crate::log::{CommitLog, LogEntry};
use crate::protocol::{Lane, Message, RecoveredState};

const LOG_FILE_SIZE: u64 = 64;

#[test]
fn fuzz_peer_messages() {
    let decode = |input: &[u8]| {
        let message = Message::decode(input).ok()?;
        if let Message::Mirror { batch, .. } = &message {
            batch.decode_commits((0, u64::MAX), 1, Ok).for_each(drop);
        }
        Some(message.encode())
    };
    let samples = generate_samples(&encode_value(&()), decode);
    let variants = BTreeSet::from_iter(samples.iter().map(|sample| usize::from(sample[1])));
    assert_eq!(variants.last(), Some(&(variants.len() - 1)), "a variant has no sample");
    fuzz_decoder(samples, decode);
}

#[test]
fn fuzz_mutations() {
    fuzz_messages(&encode_value(&()), |input| {
        decode_value::<MutationBody>(input, "the input").ok()
    });
}

#[test]
fn fuzz_deltas() {
    let layout = Layout::build_uniform(2, 1);
    fuzz_messages(&encode_value(&()), |input| {
        let deltas = CompressedDeltas::compress_encoding(input, &[]).unwrap().decompress();
        let commits = deltas.ok()?.into_iter().flat_map(|delta| delta.commits);
        Some(Vec::from_iter(commits.map(|commit| commit.split_by_partition(&layout))))
    });
}

/// The input is a mask for the length in a frame's header, followed by the rest of the frame.
#[test]
fn fuzz_log_frames() {
    let disk = Arc::<MemoryFileSystem>::default();
    let log = CommitLog::open(disk.clone(), "log".into(), LOG_FILE_SIZE, 1, |_| {}).unwrap();
    log.append_entries(&[LogEntry::Probe]).unwrap();
    let path = Path::new("log").join(&disk.list_directory("log".as_ref()).unwrap()[0]);
    let marker = &disk.read_file(&path).unwrap()[..8];
    let header = [&[0; 4][..], &1u64.to_le_bytes(), &9u64.to_le_bytes(), &encode_value(&())];
    fuzz_messages(&header.concat(), |input| {
        let (mask, rest) = input.split_first_chunk()?;
        let length = u32::from_le_bytes(*mask) ^ (rest.len() as u32).checked_sub(16)?;
        let contents = [&length.to_le_bytes(), rest].concat();
        let frame = [marker, &crc32fast::hash(&contents).to_le_bytes(), &contents].concat();
        disk.replace_file(&path, &frame.repeat(2)).unwrap();
        let (mut state, mut entry_count) = (RecoveredState::new(NodeId(0)), 0);
        let recover_entry = |entry: &LogEntry| {
            state.recover_entry(Lane::Live, entry);
            entry_count += 1;
        };
        let log =
            CommitLog::open(disk.clone(), "log".into(), LOG_FILE_SIZE, 1, recover_entry).ok()?;
        for batch in log.read_batches(OriginId(1), 1, u64::MAX, u64::MAX).unwrap_or_default() {
            batch.decode_commits((0, u64::MAX), 1, Ok).for_each(drop);
        }
        (entry_count > 0).then_some(())
    });
}
