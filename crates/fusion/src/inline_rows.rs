//! The result of a small subquery, which travels with the plan as the dimension of a lookup.

use std::hash::{Hash, Hasher};

use arrow::array::RecordBatch;
use arrow::row::{RowConverter, SortField};
use bytes::Bytes;
use datafusion::common::Result;
use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::specification::Expression;
use crate::wire::{decode_batch, encode_batch};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct InlineRows {
    #[serde(serialize_with = "serialize_batch", deserialize_with = "deserialize_batch")]
    pub batch: RecordBatch,
    /// The number of leading columns that form the join key.
    pub key_count: usize,
    pub distinct_key_count: usize,
    /// The number of rows with the most frequent key.
    pub top_key_row_count: usize,
}

impl InlineRows {
    pub fn new(batch: RecordBatch, key_count: usize) -> Result<Self> {
        let keys = &batch.columns()[..key_count];
        let fields = keys.iter().map(|column| SortField::new(column.data_type().clone()));
        let rows = RowConverter::new(fields.collect())?.convert_columns(keys)?;
        let row_counts = rows.iter().counts();
        let top_key_row_count = row_counts.values().copied().max().unwrap_or(0);
        Ok(Self { batch, key_count, distinct_key_count: row_counts.len(), top_key_row_count })
    }

    pub fn has_duplicate_keys(&self) -> bool {
        self.distinct_key_count < self.batch.num_rows()
    }

    /// Makes the columns that `outputs` name the only ones after the key, in that order.
    pub fn retain_outputs(&mut self, outputs: &[Expression]) -> Result<()> {
        let columns = outputs.iter().filter_map(|output| output.0.try_as_col());
        let indices = columns.map(|column| self.batch.schema_ref().index_of(&column.name));
        let indices: Vec<_> = (0..self.key_count).map(Ok).chain(indices).try_collect()?;
        self.batch = self.batch.project(&indices)?;
        Ok(())
    }
}

/// Arrow compares the bits of floats, so every batch equals itself.
impl Eq for InlineRows {}

impl Hash for InlineRows {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.batch.num_rows().hash(state);
    }
}

fn serialize_batch<S: Serializer>(batch: &RecordBatch, serializer: S) -> Result<S::Ok, S::Error> {
    encode_batch(batch).map_err(ser::Error::custom)?.serialize(serializer)
}

fn deserialize_batch<'de, D: Deserializer<'de>>(deserializer: D) -> Result<RecordBatch, D::Error> {
    decode_batch(&Bytes::deserialize(deserializer)?).map_err(de::Error::custom)
}
