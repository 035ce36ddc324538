//! The compression of the concatenated values of a page of byte strings.
//!
//! Short values use FSST (Boncz, Neumann and Leis, VLDB 2020), which replaces frequent sequences of up to
//! 8 bytes by one byte. It decodes four times as fast as zstd, but is larger, so zstd remains for long values
//! and wherever it is far smaller. Each page has its own copy of the symbol table, so a merge can copy it.
//! `journal/design/text-scans.md` has the measurements.

use fsst::{Compressor, Decompressor, ESCAPE_CODE, Symbol};
use rumordb_types::SqlResult;
use rumordb_types::compression::{compress_frame, decompress_frame};

use crate::bit_packing::{take_array, take_bytes};
use crate::{build_corruption_error, check_integrity};

/// The first byte of values with a symbol table. That of a zstd frame is 0x28.
const SYMBOL_TABLE_TAG: u8 = 1;
const MAX_SYMBOL_COUNT: usize = 255;
const MAX_SYMBOL_LENGTH: usize = 8;
const MIN_COMPRESSIBLE_LENGTH: usize = 128;
/// Training takes as long as compressing 5 pages, so it starts after this many, and then repeats rarely.
const FIRST_TRAINED_PAGE: usize = 4;
const PAGES_PER_TRAINING: usize = 128;
const MAX_MEAN_VALUE_LENGTH: usize = 128;
/// A symbol table is used if its page has at most this percentage of the size with zstd.
const MAX_SIZE_PERCENTAGE: usize = 175;
/// The values of a page are compressed in independent pieces of this length, several at a time.
const PIECE_LENGTH: usize = 2048;
/// The codes that are decoded at once. The output has room for their longest result.
const DECODED_CODE_COUNT: usize = 512;

/// Compresses the consecutive pages of a column.
#[derive(Default)]
pub struct TextCompressor {
    page_count: usize,
    symbol_table: Option<Box<Compressor>>,
    output: Vec<u8>,
}

impl TextCompressor {
    /// Returns the compressed form of the `value_count` concatenated `values` if it saves an eighth, and
    /// else `values`.
    pub fn compress_values<'a>(&'a mut self, values: &'a [u8], value_count: usize) -> &'a [u8] {
        if values.len() < MIN_COMPRESSIBLE_LENGTH {
            return values;
        }
        let is_short = values.len() <= MAX_MEAN_VALUE_LENGTH * value_count;
        if is_short && self.page_count % PAGES_PER_TRAINING == FIRST_TRAINED_PAGE {
            self.symbol_table = train_symbol_table(values, &mut self.output);
        }
        self.page_count += 1;
        let max_length = values.len() - values.len() / 8;
        if let Some(table) = self.symbol_table.as_ref().filter(|_| is_short) {
            encode_symbols(table, values, &mut self.output);
            if self.output.len() < max_length {
                return &self.output;
            }
        }
        match compress_frame(values, &[], &mut self.output) {
            Ok(()) if self.output.len() < max_length => &self.output,
            _ => values,
        }
    }
}

/// Returns a symbol table for `values`, unless zstd makes them far smaller.
fn train_symbol_table(values: &[u8], buffer: &mut Vec<u8>) -> Option<Box<Compressor>> {
    compress_frame(values, &[], buffer).ok()?;
    let (frame_length, table) = (buffer.len(), Box::new(Compressor::train(&vec![values])));
    encode_symbols(&table, values, buffer);
    let max_length = (frame_length * MAX_SIZE_PERCENTAGE / 100).min(values.len() / 8 * 7);
    (buffer.len() <= max_length).then_some(table)
}

/// Replaces `output` by the tag, the number of symbols, their lengths, their bytes, and the codes of `values`.
fn encode_symbols(table: &Compressor, values: &[u8], output: &mut Vec<u8>) {
    output.clear();
    output.extend([SYMBOL_TABLE_TAG, table.n_symbols() as u8]);
    output.extend_from_slice(table.symbol_lengths());
    for (symbol, &length) in table.symbol_table().iter().zip(table.symbol_lengths()) {
        output.extend_from_slice(&symbol.to_u64().to_le_bytes()[..length.into()]);
    }
    let pieces = Vec::from_iter(values.chunks(PIECE_LENGTH));
    table.compress_bulk_into::<{ Compressor::DEFAULT_BULK_LANES }>(
        &pieces,
        output,
        &mut Vec::new(),
    );
}

/// Returns whether `encoded`, the stored form of values with `length` bytes, has a symbol table. That can
/// hold parts of the values of other pages.
pub fn has_symbol_table(encoded: &[u8], length: usize) -> bool {
    encoded.len() != length && encoded.first() == Some(&SYMBOL_TABLE_TAG)
}

/// Reverses [`TextCompressor::compress_values`] for values with `length` bytes.
pub fn decompress_values(encoded: &[u8], length: usize) -> SqlResult<Vec<u8>> {
    let values = if encoded.len() == length {
        encoded.to_vec()
    } else if has_symbol_table(encoded, length) {
        decode_symbols(&encoded[1..], length)?
    } else {
        decompress_frame(encoded, &[], length).map_err(build_corruption_error)?
    };
    check_integrity(values.len() == length, "the values of a page have a wrong length")?;
    Ok(values)
}

/// Decodes `input` until the result exceeds `max_length`. It checks everything that the library would panic on.
fn decode_symbols(mut input: &[u8], max_length: usize) -> SqlResult<Vec<u8>> {
    let (mut symbols, mut lengths) = ([Symbol::ZERO; MAX_SYMBOL_COUNT], [0; MAX_SYMBOL_COUNT]);
    let [symbol_count] = take_array(&mut input)?;
    for (index, &length) in take_bytes(&mut input, symbol_count.into())?.iter().enumerate() {
        check_integrity(usize::from(length) <= MAX_SYMBOL_LENGTH, "a symbol is too long")?;
        // The bytes of a symbol after its length have no effect.
        let word = input.first_chunk().copied();
        let bytes = take_bytes(&mut input, length.into())?;
        let word = word.unwrap_or_else(|| {
            std::array::from_fn(|at| bytes.get(at).copied().unwrap_or_default())
        });
        (symbols[index], lengths[index]) = (Symbol::from_slice(&word), length);
    }
    let (decompressor, max_length) =
        (Decompressor::new(&symbols, &lengths), max_length.min(MAX_SYMBOL_LENGTH * input.len()));
    let mut values = Vec::with_capacity(max_length + MAX_SYMBOL_LENGTH * (DECODED_CODE_COUNT + 1));
    while !input.is_empty() && values.len() <= max_length {
        let codes = &input[..input.len().min(DECODED_CODE_COUNT)];
        // After an odd number of escape codes, the next byte belongs to the last of them.
        let escape_count = codes.iter().rev().take_while(|&&code| code == ESCAPE_CODE).count();
        let codes = take_bytes(&mut input, codes.len() + escape_count % 2)?;
        let length = decompressor.decompress_into(codes, values.spare_capacity_mut());
        // SAFETY: the decompressor has initialized `length` further bytes.
        unsafe { values.set_len(values.len() + length) };
    }
    check_integrity(input.is_empty(), "the values of a page are too long")?;
    Ok(values)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use rumordb_fuzz::fuzz_decoder;

    use super::*;

    /// Returns `word_count` words of a vocabulary that depends on `language`.
    fn generate_words(language: u64, word_count: u64) -> Vec<u8> {
        let mut random = StdRng::seed_from_u64(language);
        let words: [u16; 60] = std::array::from_fn(|_| random.random());
        let choose_word = |_| format!("{:x} ", words.choose(&mut random).unwrap()).into_bytes();
        (0..word_count).flat_map(choose_word).collect()
    }

    /// Compresses `values` as the next page, checks the result, and returns whether it has a symbol table.
    fn check_page(compressor: &mut TextCompressor, values: &[u8], value_count: usize) -> bool {
        let encoded = compressor.compress_values(values, value_count);
        assert!(encoded.len() <= values.len());
        assert!(decompress_values(encoded, values.len()).unwrap() == values);
        has_symbol_table(encoded, values.len())
    }

    #[test]
    fn only_later_pages_of_short_values_have_symbol_tables() {
        let (mut compressor, words) = (TextCompressor::default(), generate_words(0, 7000));
        for page_index in 0..FIRST_TRAINED_PAGE + 2 {
            assert_eq!(check_page(&mut compressor, &words, 2000), page_index >= FIRST_TRAINED_PAGE);
        }
        assert!(!check_page(&mut compressor, &words, 100), "the values are long");
        assert!(!check_page(&mut compressor, &[b'Z'; 60_000], 2000), "no symbol occurs");
    }

    #[test]
    fn values_that_zstd_makes_far_smaller_have_no_symbol_table() {
        let (mut compressor, values) =
            (TextCompressor::default(), generate_words(0, 70).repeat(100));
        assert!((0..2 * FIRST_TRAINED_PAGE).all(|_| !check_page(&mut compressor, &values, 2000)));
    }

    #[test]
    fn fuzz_symbol_tables() {
        let build_sample = |language| {
            let (values, mut encoded) = (generate_words(language, 300), Vec::new());
            let table = Compressor::train(&vec![&generate_words(0, 300)[..]]);
            encode_symbols(&table, &values, &mut encoded);
            [&(values.len() as u16).to_le_bytes(), &encoded[..]].concat()
        };
        fuzz_decoder([0, 1].map(build_sample).into(), |input| {
            let (&length, encoded) = input.split_first_chunk()?;
            decompress_values(encoded, u16::from_le_bytes(length).into()).ok()
        });
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn any_bytes_round_trip_with_any_symbol_table(
            sample in vec(prop_oneof![Just(0), Just(1), Just(ESCAPE_CODE), any::<u8>()], 0..300),
            values in vec(prop_oneof![Just(0), Just(1), Just(ESCAPE_CODE), any::<u8>()], 0..12_000),
        ) {
            let mut encoded = Vec::new();
            encode_symbols(&Compressor::train(&vec![&sample[..]]), &values, &mut encoded);
            prop_assert_eq!(decode_symbols(&encoded[1..], values.len()).unwrap(), values);
        }
    }
}
