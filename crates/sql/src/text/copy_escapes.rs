//! The escape sequences of the text format of `COPY`.

/// The control characters that the text format writes as a backslash and a letter.
pub const TEXT_ESCAPES: [(u8, u8); 6] =
    [(8, b'b'), (12, b'f'), (b'\n', b'n'), (b'\r', b'r'), (b'\t', b't'), (11, b'v')];

/// Consumes what follows a backslash in the text format, and returns the byte that it stands for.
pub fn read_escape(rest: &mut &[u8]) -> Option<u8> {
    let read_digits = |rest: &mut &[u8], radix: u32, max_length: usize| {
        let digits =
            rest.iter().take(max_length).map_while(|&byte| char::from(byte).to_digit(radix));
        let (length, value) =
            digits.fold((0, 0), |(length, value), digit| (length + 1, value * radix + digit));
        *rest = &rest[length..];
        (length > 0).then_some(value as u8)
    };
    if let Some(byte) = read_digits(rest, 8, 3) {
        return Some(byte);
    }
    Some(match *rest.split_off_first()? {
        b'x' => read_digits(rest, 16, 2).unwrap_or(b'x'),
        letter => {
            TEXT_ESCAPES.iter().find(|escape| escape.1 == letter).map_or(letter, |escape| escape.0)
        }
    })
}
