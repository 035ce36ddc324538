//! The functions with which queries derive an integer from a text, such as the number of a test group.

use rumordb_types::{SqlError, SqlResult, SqlState, Value};

use super::builtin::{Arguments, declare_builtins};

declare_builtins! {
    hashtext(Text) -> Integer = Rows(|row| Ok(Value::Integer((compute_lookup3(row.get_text(0).as_bytes()) as i32).into())));
    parse_bits(Text, Integer) -> BigInt = Rows(parse_bits);
}

/// Bob Jenkins's `lookup3`, with PostgreSQL's initial state and its last block on little-endian machines.
fn compute_lookup3(bytes: &[u8]) -> u32 {
    let mut state = [(0x9e37_79b9_u32 + 3_923_095).wrapping_add(bytes.len() as u32); 3];
    let read_words = |block: &[u8; 12]| {
        std::array::from_fn::<_, 3, _>(|index| u32::from_le_bytes(block.as_chunks().0[index]))
    };
    let add_words = |state: [u32; 3], words: [u32; 3]| {
        std::array::from_fn(|index| state[index].wrapping_add(words[index]))
    };
    let (blocks, rest) = bytes.as_chunks();
    for block in blocks {
        state = add_words(state, read_words(block));
        for (step, rotation) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
            let [target, next, source] = [step, step + 1, step + 2].map(|index| index % 3);
            state[target] =
                state[target].wrapping_sub(state[source]) ^ state[source].rotate_left(rotation);
            state[source] = state[source].wrapping_add(state[next]);
        }
    }
    let mut block = [0; 12];
    block[..rest.len()].copy_from_slice(rest);
    let [first, second, third] = read_words(&block);
    state = add_words(state, [first, second, third << 8]);
    for (step, rotation) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let [source, target] = [step + 1, step + 2].map(|index| index % 3);
        state[target] =
            (state[target] ^ state[source]).wrapping_sub(state[source].rotate_left(rotation));
    }
    state[2]
}

/// `(text, bit count)`: the first bits of a binary text, or of a hexadecimal one that starts with `x`.
/// Zeros follow a shorter text.
fn parse_bits(row: &Arguments) -> SqlResult<Value> {
    let text = row.get_text(0);
    let (digits, digit_width, name) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 4, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1, "binary"),
    };
    let (mut bits, mut free_bit_count) = (0_u64, u64::BITS);
    for character in digits.chars() {
        let digit = character.to_digit(1 << digit_width).ok_or_else(|| {
            let message = format!("\"{character}\" is not a valid {name} digit");
            SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        })?;
        if free_bit_count > 0 {
            free_bit_count -= digit_width;
            bits |= u64::from(digit) << free_bit_count;
        }
    }
    Ok(Value::Integer(bits.unbounded_shr(u64::BITS.wrapping_sub(row.get_integer(1) as u32)) as i64))
}
