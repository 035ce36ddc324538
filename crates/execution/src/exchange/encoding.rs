//! The wire format of a record batch. Both ends know the schema, so only values are sent.
//!
//! Integers, decimals and times are bit-packed as offsets from their minimum, and a NULL takes only
//! its validity bit. Strings are dictionary-coded if they repeat. Otherwise short ones lose their
//! common prefix, and long ones are compressed with LZ4.
//! Nested types fall back to Arrow IPC. `journal/design/exchange.md` has the measurements.

use std::borrow::Cow;
use std::io::Cursor;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBuffer, OffsetBuffer};
use arrow::compute::{cast, take};
use arrow::datatypes::{ArrowNativeType, DataType, Int64Type, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use itertools::Itertools;
use rumordb_kernels::{ValueInterner, filter_values, list_set_bits, map_values, zip_values};
use rumordb_segment::{decode_hashes, encode_hashes, gather_texts};
use rumordb_types::hash::{hash_integer, invert_integer_hash};
use rumordb_types::{SqlError, SqlResult};

use super::packing::{Reader, build_format_error, write_bytes, write_integers, write_varint};
use crate::batch::build_batch;

/// The highest row count of an encoded batch.
pub(super) const MAX_CHUNK_ROW_COUNT: usize = 8192;
/// Operators hold a few decoded batches without reserving memory for them.
const MAX_CHUNK_TEXT_SIZE: usize = 1 << 20;

/// Shorter string data is not compressed.
const MIN_COMPRESSED_SIZE: usize = 256;
/// Neither are strings of this mean length after their common prefix: LZ4 would take 35 ns for each, and
/// save at most a few bytes.
const MAX_UNCOMPRESSED_LENGTH: usize = 10;
/// The longest common prefix, and the most bytes that one instruction copies.
const COPY_SIZE: usize = 16;
/// LZ4 expands data by at most this factor.
const MAX_COMPRESSION_RATIO: usize = 255;

/// Keys whose first values are in hash order, as the groups of a dictionary are, go as a hash list
/// if that is smaller. The list is exact for any order.
const HASH_ORDER_SAMPLE_SIZE: usize = 16;

const PACKED_TAG: u64 = 0;
const RAW_TAG: u64 = 1;
const DICTIONARY_TAG: u64 = 2;
const COMPRESSED_TAG: u64 = 3;
const HASH_LIST_TAG: u64 = 4;
const PREFIX_TAG: u64 = 5;

/// A column to encode.
pub struct ChunkColumn {
    /// The integers of a packable type of at least 32 bits may have the type `Int64` instead.
    pub values: ArrayRef,
    /// If given, `values` are 64-bit indices into these texts.
    pub dictionary: Option<ArrayRef>,
}

/// Like [`encode_columns`], for the columns of `batch`.
pub fn encode_chunks(batch: &RecordBatch, rows: Range<usize>) -> SqlResult<Vec<Bytes>> {
    let columns =
        batch.columns().iter().cloned().map(|values| ChunkColumn { values, dictionary: None });
    encode_columns(&columns.collect_vec(), rows)
}

/// Encodes `rows` of `columns` in pieces of at most [`MAX_CHUNK_ROW_COUNT`] rows, and on average at most
/// [`MAX_CHUNK_TEXT_SIZE`] bytes of text without a dictionary.
pub fn encode_columns(columns: &[ChunkColumn], rows: Range<usize>) -> SqlResult<Vec<Bytes>> {
    let offsets =
        columns.iter().filter_map(|column| Some(column.values.as_string_opt::<i32>()?.offsets()));
    let text_size: usize =
        offsets.map(|offsets| (offsets[rows.end] - offsets[rows.start]) as usize).sum();
    let step =
        rows.len().div_ceil(text_size / MAX_CHUNK_TEXT_SIZE + 1).clamp(1, MAX_CHUNK_ROW_COUNT);
    let encode = |start| encode_chunk(columns, start, step.min(rows.end - start));
    rows.clone().step_by(step).map(encode).collect()
}

/// Decompresses an LZ4 block of exactly `size` bytes. It allocates only a size that is possible.
pub fn decompress_bytes(compressed: &[u8], size: usize) -> Option<Vec<u8>> {
    let is_possible = size <= compressed.len() * MAX_COMPRESSION_RATIO;
    let bytes = is_possible.then(|| lz4_flex::block::decompress(compressed, size).ok())??;
    (bytes.len() == size).then_some(bytes)
}

fn encode_chunk(columns: &[ChunkColumn], first_row: usize, row_count: usize) -> SqlResult<Bytes> {
    let mut output = Vec::with_capacity(16 + row_count * columns.len() * 8);
    write_varint(row_count as u64, &mut output);
    for column in columns {
        let values = column.values.slice(first_row, row_count);
        match &column.dictionary {
            Some(entries) if (1..=row_count / 2).contains(&entries.len()) => {
                write_nulls(&values, &mut output);
                let codes = values.as_primitive::<Int64Type>().values();
                write_dictionary(cast(entries, &DataType::Binary)?.as_binary(), codes, &mut output);
            }
            Some(entries) => encode_column(&take(entries, &values, None)?, &mut output)?,
            None => encode_column(&values, &mut output)?,
        }
    }
    Ok(Bytes::copy_from_slice(&output))
}

/// Decodes one piece of [`encode_chunks`] for a batch with `schema`.
pub fn decode_batch(bytes: &[u8], schema: &SchemaRef) -> SqlResult<RecordBatch> {
    let mut reader = Reader::new(bytes);
    let row_count = reader.read_length(MAX_CHUNK_ROW_COUNT)?;
    let fields = schema.fields().iter();
    let columns = fields.map(|field| decode_column(&mut reader, field.data_type(), row_count));
    build_batch(schema, columns.collect::<SqlResult<_>>()?, row_count)
}

/// How the values of a type are laid out in memory.
enum ValueLayout {
    Bits,
    Fixed { width: usize },
    Variable,
    Nested,
}

fn find_value_layout(data_type: &DataType) -> ValueLayout {
    use DataType::*;
    match data_type {
        Boolean => ValueLayout::Bits,
        Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView => ValueLayout::Variable,
        FixedSizeBinary(16) => ValueLayout::Fixed { width: 16 },
        _ => data_type
            .primitive_width()
            .map_or(ValueLayout::Nested, |width| ValueLayout::Fixed { width }),
    }
}

fn encode_column(array: &ArrayRef, output: &mut Vec<u8>) -> SqlResult<()> {
    let layout = find_value_layout(array.data_type());
    let nulls =
        if matches!(layout, ValueLayout::Nested) { None } else { write_nulls(array, output) };
    match layout {
        ValueLayout::Bits => write_bits(array.as_boolean().values(), output),
        ValueLayout::Fixed { width } => encode_fixed_values(&array.to_data(), width, nulls, output),
        ValueLayout::Variable => encode_strings(&cast(array, &DataType::Binary)?, output)?,
        ValueLayout::Nested => {
            let batch = RecordBatch::try_from_iter([("", array.clone())])?;
            let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
            writer.write(&batch)?;
            write_bytes(&writer.into_inner()?, output);
        }
    }
    Ok(())
}

fn decode_column(
    reader: &mut Reader,
    data_type: &DataType,
    row_count: usize,
) -> SqlResult<ArrayRef> {
    let layout = find_value_layout(data_type);
    let has_nulls = !matches!(layout, ValueLayout::Nested) && reader.read_varint()? != 0;
    let nulls = has_nulls.then(|| read_bits(reader, row_count).map(NullBuffer::new)).transpose()?;
    match layout {
        ValueLayout::Bits => Ok(Arc::new(BooleanArray::new(read_bits(reader, row_count)?, nulls))),
        ValueLayout::Fixed { width } => {
            let values = decode_fixed_values(reader, data_type, width, row_count, nulls.as_ref())?;
            let builder = ArrayData::builder(data_type.clone()).len(row_count).nulls(nulls);
            Ok(make_array(builder.add_buffer(values).build()?))
        }
        ValueLayout::Variable => decode_strings(reader, data_type, row_count, nulls),
        ValueLayout::Nested => {
            let mut batches = StreamReader::try_new(Cursor::new(reader.read_bytes()?), None)?;
            let batch = batches.next().ok_or_else(build_format_error)??;
            batch.columns().first().cloned().ok_or_else(build_format_error)
        }
    }
}

/// Writes the validity of `array`, and returns it if some value is NULL.
fn write_nulls<'a>(array: &'a ArrayRef, output: &mut Vec<u8>) -> Option<&'a NullBuffer> {
    let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
    write_varint(nulls.is_some().into(), output);
    nulls.inspect(|nulls| write_bits(nulls.inner(), output))
}

fn write_bits(bits: &BooleanBuffer, output: &mut Vec<u8>) {
    output.extend_from_slice(&bits.sliced()[..bits.len().div_ceil(8)]);
}

fn read_bits(reader: &mut Reader, bit_count: usize) -> SqlResult<BooleanBuffer> {
    Ok(BooleanBuffer::new(reader.read_slice(bit_count.div_ceil(8))?.into(), 0, bit_count))
}

/// Returns whether values of `data_type` are packed as the signed integers with the same bits.
pub(super) fn is_packable(data_type: &DataType) -> bool {
    use DataType::*;
    !matches!(data_type, FixedSizeBinary(_) | Interval(_) | Decimal256(..))
}

/// Returns whether 64 bits hold each of `values`.
pub(super) fn are_narrow(values: &[i128]) -> bool {
    let find_excess = |&value: &i128| (value >> 64) as i64 ^ (value as i64) >> 63;
    values.iter().map(find_excess).fold(0, |all, bits| all | bits) == 0
}

fn encode_fixed_values(
    data: &ArrayData,
    width: usize,
    nulls: Option<&NullBuffer>,
    output: &mut Vec<u8>,
) {
    fn widen_values<T: ArrowNativeType + Into<i64>>(data: &ArrayData) -> Option<Cow<'_, [i64]>> {
        Some(map_values(&data.buffer::<T>(0)[..data.len()], T::into).into())
    }
    let integers = match width {
        _ if !is_packable(data.data_type()) => None,
        1 => widen_values::<i8>(data),
        2 => widen_values::<i16>(data),
        4 => widen_values::<i32>(data),
        8 => Some(data.buffer::<i64>(0)[..data.len()].into()),
        _ => {
            let values = &data.buffer::<i128>(0)[..data.len()];
            are_narrow(values).then(|| map_values(values, |value| value as i64).into())
        }
    };
    let Some(mut integers) = integers else {
        write_varint(RAW_TAG, output);
        return output
            .extend_from_slice(&data.buffers()[0][data.offset() * width..][..data.len() * width]);
    };
    if let Some(nulls) = nulls {
        integers = filter_values(&integers, nulls.inner()).into();
    }
    let start = output.len();
    write_varint(PACKED_TAG, output);
    write_integers(&integers, output);
    let sample = integers.iter().dedup().take(HASH_ORDER_SAMPLE_SIZE);
    if width == 8
        && output.len() - start > integers.len()
        && sample.map(|&value| hash_integer(value) >> 32).is_sorted()
    {
        let (mut list, mut encoded) = (vec![HASH_LIST_TAG as u8], Vec::new());
        encode_hashes(&map_values(&integers, hash_integer), &mut encoded);
        write_bytes(&encoded, &mut list);
        if list.len() < output.len() - start {
            output.truncate(start);
            output.extend(list);
        }
    }
}

fn decode_fixed_values(
    reader: &mut Reader,
    data_type: &DataType,
    width: usize,
    row_count: usize,
    nulls: Option<&NullBuffer>,
) -> SqlResult<Buffer> {
    /// Moves `values` to the valid rows of `nulls`.
    fn expand_values<T: ArrowNativeType>(values: Vec<T>, nulls: Option<&NullBuffer>) -> Buffer {
        let Some(nulls) = nulls else { return values.into() };
        let mut expanded_values = vec![T::default(); nulls.len()];
        for (row, value) in list_set_bits(nulls.inner()).into_iter().zip(values) {
            expanded_values[row as usize] = value;
        }
        expanded_values.into()
    }
    let (tag, count) = (reader.read_varint()?, row_count - nulls.map_or(0, NullBuffer::null_count));
    if tag == HASH_LIST_TAG && is_packable(data_type) && matches!(width, 4 | 8 | 16) {
        let mut hashes = Vec::with_capacity(count);
        if decode_hashes(reader.read_bytes()?, &mut hashes).is_err() || hashes.len() != count {
            return Err(build_format_error());
        }
        let values = map_values(&hashes, invert_integer_hash);
        return Ok(match width {
            4 => expand_values(map_values(&values, |value| value as i32), nulls),
            8 => expand_values(values, nulls),
            _ => expand_values(map_values(&values, i128::from), nulls),
        });
    }
    if tag == RAW_TAG || !is_packable(data_type) {
        let mut buffer = MutableBuffer::new(row_count * width);
        buffer.extend_from_slice(reader.read_slice(row_count * width)?);
        return Ok(buffer.into());
    }
    Ok(match width {
        1 => expand_values(reader.read_integers(count, |value| value as i8)?, nulls),
        2 => expand_values(reader.read_integers(count, |value| value as i16)?, nulls),
        4 => expand_values(reader.read_integers(count, |value| value as i32)?, nulls),
        8 => expand_values(reader.read_integers(count, |value| value)?, nulls),
        _ => expand_values(reader.read_integers(count, i128::from)?, nulls),
    })
}

fn encode_strings(array: &ArrayRef, output: &mut Vec<u8>) -> SqlResult<()> {
    match build_dictionary(array)? {
        Some((entries, codes)) => write_dictionary(entries.as_binary(), &codes, output),
        None => encode_string_data(array.as_binary(), output),
    }
    Ok(())
}

fn write_dictionary(entries: &BinaryArray, codes: &[i64], output: &mut Vec<u8>) {
    write_varint(DICTIONARY_TAG, output);
    write_varint(entries.len() as u64, output);
    write_integers(codes, output);
    encode_string_data(entries, output);
}

/// Returns the distinct strings of `array` and each row's index among them, unless over a quarter
/// of the rows are distinct, or nearly all of the first ones.
fn build_dictionary(array: &ArrayRef) -> SqlResult<Option<(ArrayRef, Vec<i64>)>> {
    // With few enough distinct values, this many rows are expected to have 8 repetitions.
    let sample_size = 2 * array.len().isqrt();
    let (mut interner, mut codes) = (ValueInterner::new(&DataType::Binary)?, Vec::new());
    while codes.len() < array.len() {
        let length = (2 * codes.len()).clamp(sample_size, 4 * sample_size);
        let values = array.slice(codes.len(), length.min(array.len() - codes.len()));
        let previous_count = interner.get_value_count();
        codes.extend_from_slice(&interner.intern_values(&values)?.to_integers());
        let count = interner.get_value_count();
        // The rate of new values falls, but rarely to under a third of the present one.
        let remaining_count = (array.len() - codes.len()) * (count - previous_count) / length / 3;
        if count + remaining_count * usize::from(previous_count > 0) > array.len() / 4
            || previous_count == 0 && count + 1 >= sample_size
        {
            return Ok(None);
        }
    }
    let entries = Some(interner.get_values()?).filter(|entries| !entries.is_empty());
    Ok(entries.map(|entries| (entries, codes)))
}

fn encode_string_data(array: &BinaryArray, output: &mut Vec<u8>) {
    let offsets = array.offsets();
    let data = &array.values()[offsets[0] as usize..offsets[array.len()] as usize];
    let mut lengths =
        zip_values(&offsets[..array.len()], &offsets[1..], |start, end| i64::from(end - start));
    let prefix = find_common_prefix(array);
    let has_short_suffixes = data.len() <= array.len() * (prefix.len() + MAX_UNCOMPRESSED_LENGTH);
    if has_short_suffixes && !prefix.is_empty() {
        lengths.iter_mut().for_each(|length| *length -= prefix.len() as i64);
        write_varint(PREFIX_TAG, output);
        write_integers(&lengths, output);
        write_bytes(prefix, output);
        let mut suffixes = Vec::with_capacity(data.len() + COPY_SIZE);
        for bounds in offsets.windows(2) {
            let start = bounds[0] as usize + prefix.len();
            append_bytes(&mut suffixes, &array.values()[start..], bounds[1] as usize - start);
        }
        return write_bytes(&suffixes, output);
    }
    let is_compressible = data.len() >= MIN_COMPRESSED_SIZE && !has_short_suffixes;
    let compressed = is_compressible.then(|| lz4_flex::block::compress(data));
    let compressed = compressed.filter(|compressed| compressed.len() < data.len());
    write_varint(if compressed.is_some() { COMPRESSED_TAG } else { RAW_TAG }, output);
    write_integers(&lengths, output);
    write_bytes(compressed.as_deref().unwrap_or(data), output);
}

/// Returns the longest prefix of all values of `array`, up to [`COPY_SIZE`] bytes.
fn find_common_prefix(array: &BinaryArray) -> &[u8] {
    let data = array.value_data();
    let read_word = |start: i32| {
        let bytes = &data[start as usize..];
        bytes.first_chunk().map_or_else(|| read_last_word(bytes), |&word| u128::from_le_bytes(word))
    };
    let (offsets, first_word) = (array.offsets(), read_word(array.offsets()[0]));
    let differences =
        offsets[..array.len()].iter().fold(0, |bits, &start| bits | read_word(start) ^ first_word);
    let length =
        offsets.lengths().min().unwrap_or(0).min(differences.trailing_zeros() as usize / 8);
    &array.values()[offsets[0] as usize..][..length]
}

#[cold]
fn read_last_word(bytes: &[u8]) -> u128 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u128::from(byte))
}

/// Appends the first `length` bytes of `source`, with one instruction if they are few.
#[inline(always)]
fn append_bytes(output: &mut Vec<u8>, source: &[u8], length: usize) {
    match source.first_chunk::<COPY_SIZE>().filter(|_| length <= COPY_SIZE) {
        Some(chunk) => {
            output.extend_from_slice(chunk);
            output.truncate(output.len() - COPY_SIZE + length);
        }
        None => output.extend_from_slice(&source[..length]),
    }
}

/// Returns the values that consist of `prefix` and the next of `suffixes`, and adds the length of
/// `prefix` to `lengths`, which are those of the suffixes.
fn restore_prefixes(prefix: &[u8], mut suffixes: &[u8], lengths: &mut [usize]) -> Option<Vec<u8>> {
    (prefix.len() <= COPY_SIZE && lengths.iter().sum::<usize>() == suffixes.len()).then_some(())?;
    let padded_prefix = [prefix, &[0; COPY_SIZE]].concat();
    let mut data = Vec::with_capacity(suffixes.len() + lengths.len() * prefix.len() + COPY_SIZE);
    for length in lengths {
        append_bytes(&mut data, &padded_prefix, prefix.len());
        append_bytes(&mut data, suffixes, *length);
        suffixes = &suffixes[*length..];
        *length += prefix.len();
    }
    Some(data).filter(|data| data.len() <= i32::MAX as usize)
}

fn decode_strings(
    reader: &mut Reader,
    data_type: &DataType,
    row_count: usize,
    nulls: Option<NullBuffer>,
) -> SqlResult<ArrayRef> {
    let tag = reader.read_varint()?;
    if tag != DICTIONARY_TAG {
        return decode_string_data(reader, tag, data_type, row_count, nulls);
    }
    let entry_count = reader.read_length(row_count)?;
    let codes = reader.read_integers(row_count, |code| code as u32)?;
    if codes.iter().any(|&code| code as usize >= entry_count) {
        return Err(build_format_error());
    }
    let tag = reader.read_varint()?;
    let entries = decode_string_data(reader, tag, data_type, entry_count, None)?;
    match entries.as_string_opt() {
        Some(texts) => Ok(Arc::new(gather_texts(texts, &codes, nulls)?)),
        None => Ok(take(&entries, &UInt32Array::new(codes.into(), nulls), None)?),
    }
}

fn decode_string_data(
    reader: &mut Reader,
    tag: u64,
    data_type: &DataType,
    row_count: usize,
    nulls: Option<NullBuffer>,
) -> SqlResult<ArrayRef> {
    let mut lengths = reader.read_integers(row_count, |length| length as u32 as usize)?;
    let (stored_data, size) = (reader.read_bytes()?, lengths.iter().sum::<usize>());
    if size > i32::MAX as usize {
        return Err(build_format_error());
    }
    let data = match tag {
        COMPRESSED_TAG => decompress_bytes(stored_data, size).ok_or_else(build_format_error)?,
        PREFIX_TAG => restore_prefixes(stored_data, reader.read_bytes()?, &mut lengths)
            .ok_or_else(build_format_error)?,
        _ => stored_data.to_vec(),
    };
    let (offsets, mut end) = (std::iter::once(0).chain(lengths), 0);
    let offsets = Vec::from_iter(offsets.map(|length| {
        end += length as i32;
        end
    }));
    // SAFETY: the offsets ascend from 0, because the sum of all lengths fits 31 bits.
    let offsets = unsafe { OffsetBuffer::new_unchecked(offsets.into()) };
    let array = BinaryArray::try_new(offsets, data.into(), nulls)?;
    let array: ArrayRef = match data_type.is_string() {
        true if array.value_data().is_ascii() => {
            let (offsets, data, nulls) = array.into_parts();
            // SAFETY: any range of ASCII is valid UTF-8.
            Arc::new(unsafe { StringArray::new_unchecked(offsets, data, nulls) })
        }
        true => Arc::new(StringArray::try_from_binary(array)?),
        false => Arc::new(array),
    };
    cast(&array, data_type).map_err(SqlError::from)
}
