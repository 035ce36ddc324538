//! Rows that an operator sets aside in parts, by the hash of their keys. They have the format and the
//! buffer of an exchange.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use rumordb_types::SqlResult;

use super::Chunk;
use super::buffer::OutputBuffer;
use super::encoding::encode_chunks;
use super::read::decode_pages;
use crate::TaskEnvironment;
use crate::batch::take_rows;
use crate::key_filter::mix_fingerprint;
use crate::runtime::yield_periodically;

/// Encoded rows, in a temporary file while memory is short.
pub struct SpilledRows {
    buffer: OutputBuffer,
    schema: SchemaRef,
    depth: u32,
}

impl SpilledRows {
    pub const PART_COUNT: usize = 16;
    /// A part that is still too large after this many divisions consists of few keys.
    pub const MAX_DEPTH: u32 = 3;

    /// Returns empty parts for rows that have been divided `depth` times before.
    pub fn new(environment: &TaskEnvironment, schema: SchemaRef, depth: u32) -> Self {
        Self { buffer: OutputBuffer::new(environment, Self::PART_COUNT, 0), schema, depth }
    }

    /// Adds the rows of `batch`, so that those with equal `fingerprints` are in one part.
    pub fn append_rows(&mut self, batch: &RecordBatch, fingerprints: &[i64]) -> SqlResult<()> {
        let mut parts = [const { Vec::new() }; Self::PART_COUNT];
        for (&fingerprint, row) in fingerprints.iter().zip(0..) {
            // A join's hash table uses the upper bits.
            let hash = mix_fingerprint(fingerprint) >> (20 + Self::PART_COUNT.ilog2() * self.depth);
            parts[hash as usize % Self::PART_COUNT].push(row);
        }
        for (part, indices) in parts.into_iter().enumerate() {
            self.append_to_part(part, &take_rows(batch, &indices)?)?;
        }
        Ok(())
    }

    /// Adds `rows` to the end of `part`.
    pub fn append_to_part(&mut self, part: usize, rows: &RecordBatch) -> SqlResult<()> {
        for bytes in encode_chunks(rows, 0..rows.num_rows())? {
            self.buffer.append_chunk(part, Chunk::from(bytes))?;
        }
        Ok(())
    }

    pub fn count_used_parts(&self) -> usize {
        self.buffer.get_share_sizes().iter().filter(|&&size| size > 0).count()
    }

    pub fn read_part(self: Arc<Self>, part: usize) -> BoxStream<'static, SqlResult<RecordBatch>> {
        let schema = self.schema.clone();
        let pages = stream::try_unfold(Some(0), move |position: Option<usize>| {
            let page = position.map(|position| self.buffer.read_page(part, None, position));
            std::future::ready(page.transpose())
        });
        yield_periodically(decode_pages(pages.boxed(), schema)).boxed()
    }
}
