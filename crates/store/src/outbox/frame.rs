//! The frames of an outbox file.
//!
//! | bytes | content, little-endian |
//! | --- | --- |
//! | 8 | the boot id, by which a reader finds the frame after a damaged one |
//! | 8 | the sequence |
//! | 4 | the length of the entry |
//! | 4 | the CRC-32 of the fields above |
//! | any | the entry, which has a checksum of its own |

use bytes::{Buf, Bytes};

use crate::message::{BootId, append_checksum, verify_checksum};

const HEADER_SIZE: usize = 24;

/// Returns the bytes that precede `entry` in its frame.
pub(super) fn encode_header(boot_id: BootId, sequence: u64, entry: &[u8]) -> Vec<u8> {
    let length = (entry.len() as u32).to_le_bytes();
    append_checksum([&boot_id.to_le_bytes()[..], &sequence.to_le_bytes(), &length].concat())
}

/// Returns the entries in the `contents` of a file, each with its sequence.
///
/// The bytes of frames with damaged headers count as one entry, which the gateway rejects and keeps. A
/// truncated frame, or zeros at the end, are what a crash leaves of a write without an acknowledgement.
pub(super) fn parse_frames(
    mut contents: Bytes,
    boot_id: BootId,
    first_sequence: u64,
) -> Vec<(u64, Bytes)> {
    let mut entries = Vec::<(u64, Bytes)>::new();
    while contents.len() >= HEADER_SIZE {
        let next_sequence = entries.last().map_or(first_sequence, |(sequence, _)| sequence + 1);
        let find_header = |offset: usize| {
            let (sequence, length) = parse_header(&contents[offset..], boot_id)?;
            (sequence >= next_sequence).then_some((offset, sequence, length))
        };
        let Some((offset, sequence, length)) = (0..contents.len()).find_map(find_header) else {
            entries.extend(
                contents.iter().any(|&byte| byte != 0).then_some((next_sequence, contents)),
            );
            break;
        };
        let damaged = contents.split_to(offset);
        entries.extend((sequence > next_sequence).then_some((next_sequence, damaged)));
        if contents.len() < HEADER_SIZE + length {
            break;
        }
        contents.advance(HEADER_SIZE);
        entries.push((sequence, contents.split_to(length)));
    }
    entries
}

/// Returns the sequence and the length in the header at the start of `bytes`, if that is valid.
fn parse_header(bytes: &[u8], boot_id: BootId) -> Option<(u64, usize)> {
    let header =
        bytes.get(..HEADER_SIZE).filter(|header| header.starts_with(&boot_id.to_le_bytes()))?;
    let mut fields = &verify_checksum(header)?[size_of::<BootId>()..];
    Some((fields.get_u64_le(), fields.get_u32_le() as usize))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENTRY: &[u8] = b"entry";
    const FRAME_SIZE: usize = HEADER_SIZE + ENTRY.len();

    fn build_file() -> Vec<u8> {
        (5..8)
            .flat_map(|sequence| [encode_header(9, sequence, ENTRY), ENTRY.to_vec()].concat())
            .collect()
    }

    #[test]
    fn flipped_bit_damages_only_its_entry() {
        for index in 0..3 * FRAME_SIZE {
            let mut contents = build_file();
            contents[index] ^= 1;
            let entries = parse_frames(contents.into(), 9, 5);
            let states = entries.iter().map(|(sequence, entry)| (*sequence, entry == ENTRY));
            let expected =
                (5..8).map(|sequence| (sequence, sequence != 5 + (index / FRAME_SIZE) as u64));
            assert!(states.eq(expected), "byte {index}: {entries:?}");
        }
    }

    #[test]
    fn torn_write_leaves_no_entry() {
        for length in 0..3 * FRAME_SIZE {
            let contents = Bytes::from(build_file()).split_to(length);
            assert_eq!(parse_frames(contents, 9, 5).len(), length / FRAME_SIZE);
        }
        assert_eq!(parse_frames([build_file(), vec![0; 100]].concat().into(), 9, 5).len(), 3);
    }
}
