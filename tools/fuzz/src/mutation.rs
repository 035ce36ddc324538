//! Random edits of a byte string.

use rand::RngExt;
use rand::rngs::StdRng;

const MAX_SPAN_LENGTH: usize = 24;

/// Makes one or more edits.
pub fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut StdRng) {
    edit_bytes(bytes, random);
    while random.random_bool(0.4) {
        edit_bytes(bytes, random);
    }
}

fn edit_bytes(bytes: &mut Vec<u8>, random: &mut StdRng) {
    if bytes.is_empty() {
        return bytes.push(random.random());
    }
    let start = random.random_range(0..bytes.len());
    let end = bytes.len().min(start + random.random_range(1..=MAX_SPAN_LENGTH));
    match random.random_range(0..16) {
        0..3 => bytes[start] ^= 1 << random.random_range(0..8),
        3..5 => bytes[start] = bytes[start].wrapping_add_signed(random.random_range(-3..=3)),
        5..7 => bytes[start] = random.random_range(0..20),
        7 => bytes[start] = random.random(),
        8 => {
            let integer = draw_boundary_integer(random).to_le_bytes();
            bytes[start..end].iter_mut().zip(integer).for_each(|(byte, value)| *byte = value);
        }
        9..12 => {
            let length = bytes[start..].iter().position(|&byte| byte < 0x80).unwrap_or(0);
            bytes.splice(start..=start + length, encode_varint(draw_boundary_integer(random)));
        }
        12 => drop(bytes.drain(start..end)),
        13 => bytes.truncate(start),
        14 => {
            let destination = random.random_range(0..=bytes.len() - (end - start));
            bytes.copy_within(start..end, destination);
        }
        _ => drop(bytes.splice(end..end, bytes[start..end].to_vec())),
    }
}

/// Returns a power of two, or one less. The limits of the integer types are the most frequent.
fn draw_boundary_integer(random: &mut StdRng) -> u64 {
    let bit_count = match random.random() {
        true => [16, 31, 32, 63, 64][random.random_range(0..5)],
        false => random.random_range(1..=64),
    };
    (u64::MAX >> (64 - bit_count)).wrapping_add(random.random_range(0..2))
}

fn encode_varint(mut value: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
    bytes
}
