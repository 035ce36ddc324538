//! The messages of the lookup service. An empty request is a ping, which is answered at once.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use rumordb_execution::{CompactCut, QueryId, ReadDeadline};
use rumordb_kernels::{
    IntegerVector, PackedBits, PackedSequence, PackedVector, list_set_bits, pack_bits,
};
use rumordb_network::ServiceId;
use rumordb_types::{HashRange, PartitionId, SqlResult};
use serde::{Deserialize, Serialize};

use super::check_words::Checksum;
use super::keys::EncodedKeys;
use super::prefixes::KeyProof;
use crate::scan::Encoding;
use crate::wire::{build_protocol_error, decode_array, encode_array};

pub(super) const LOOKUP_SERVICE: ServiceId = ServiceId(50);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct LookupRequest {
    pub query: QueryId,
    pub cut: CompactCut,
    pub deadline: ReadDeadline,
    /// Whether `query` names a refresh of cached columns, which no coordinator releases.
    pub is_background: bool,
    /// The encoded [`crate::specification::Dimension`].
    pub dimension: Bytes,
    /// That of the query's layout, which the owner may have replaced.
    pub partition_count: u16,
    pub partitions: Vec<PartitionRequest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PartitionRequest {
    pub partition: PartitionId,
    pub selection: Selection,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Selection {
    /// The qualifying rows with these keys.
    Keys(EncodedKeys),
    /// The qualifying rows whose integer keys have hashes with these upper halves.
    Prefixes(Vec<PackedSequence>),
    /// The qualifying rows whose fingerprints have these abbreviations.
    Abbreviations(EncodedKeys),
    AllRows,
    /// The qualifying rows that the partition stores, and whose keys have hashes in this range.
    RowsInRange(HashRange),
    /// The repeated keys of the qualifying rows whose hashes are in this range.
    KeysInRange(HashRange),
}

/// The reply of a node, and its CPU time.
pub(super) type LookupResponse = SqlResult<(NodeReply, Duration)>;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct NodeReply {
    /// One reply per partition of the request.
    partitions: Vec<PartitionReply>,
    /// The array of each output that has a [`ReplyDictionary::Shared`].
    dictionaries: Vec<Option<Bytes>>,
}

impl NodeReply {
    /// `shared_encodings` are those of the columns of `partitions` with a shared dictionary.
    pub fn combine_replies(
        partitions: Vec<PartitionReply>,
        shared_encodings: &[Encoding],
    ) -> SqlResult<Self> {
        let encode_dictionary = |(index, encoding): (usize, &Encoding)| {
            let mut columns = partitions.iter().filter_map(|reply| reply.columns.get(index));
            match columns.any(|column| matches!(column.dictionary, ReplyDictionary::Shared(_))) {
                true => encoding.list_values()?.map(encode_array).transpose(),
                false => Ok(None),
            }
        };
        let dictionaries = shared_encodings.iter().enumerate().map(encode_dictionary);
        Ok(Self { dictionaries: dictionaries.collect::<SqlResult<_>>()?, partitions })
    }

    /// Returns the reply of each partition, with references to the shared dictionaries.
    pub fn split_replies(mut self) -> Vec<PartitionReply> {
        for (index, array) in self.dictionaries.into_iter().enumerate() {
            let shared =
                array.map(|array| Arc::new(SharedDictionary { array, ids: OnceLock::new() }));
            for column in
                self.partitions.iter_mut().filter_map(|reply| reply.columns.get_mut(index))
            {
                if let ReplyDictionary::Shared(dictionary) = &mut column.dictionary {
                    dictionary.clone_from(&shared);
                }
            }
        }
        self.partitions
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PartitionReply {
    pub matches: ReplyMatches,
    /// Each output of the dimension, for the matching rows only. If keys can have several rows and
    /// are matched by position, a last column has the row count of each match.
    pub columns: Vec<ReplyColumn>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ReplyMatches {
    /// Whether each key of the request has a qualifying row.
    ByPosition(PackedBits),
    /// The same for each prefix of the request, and then for each alternative.
    ByPrefix(PackedBits, KeyProof),
    /// The same for each abbreviation, with a checksum of the check words of the matches.
    ByAbbreviation(PackedBits, Checksum),
    /// Too many keys share the abbreviations or the prefixes of the request.
    Ambiguous,
    /// The keys of all qualifying rows.
    ByKey(EncodedKeys),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ReplyColumn {
    values: PackedVector,
    dictionary: ReplyDictionary,
}

/// The array that the values of a column are indices in.
#[derive(Debug, Serialize, Deserialize)]
enum ReplyDictionary {
    /// The values are integers themselves.
    Absent,
    Own(Bytes),
    /// That of the [`NodeReply`].
    Shared(#[serde(skip)] Option<Arc<SharedDictionary>>),
}

#[derive(Debug)]
struct SharedDictionary {
    array: Bytes,
    /// The id of each element in the requester's encoding.
    ids: OnceLock<SqlResult<IntegerVector>>,
}

impl ReplyColumn {
    pub fn encode_integers(vector: &IntegerVector) -> Self {
        Self { values: PackedVector::pack_vector(vector), dictionary: ReplyDictionary::Absent }
    }

    pub fn decode_integers(&self, length: usize) -> SqlResult<IntegerVector> {
        self.values.unpack_vector(length)
    }

    /// Encodes `ids` of an encoding that the partitions of this node share.
    pub fn encode_shared_column(ids: &IntegerVector) -> Self {
        Self { values: PackedVector::pack_vector(ids), dictionary: ReplyDictionary::Shared(None) }
    }

    /// Encodes `vector`. Of interned values, only those that occur in it are included.
    pub fn encode_column(vector: &IntegerVector, encoding: &Encoding) -> SqlResult<Self> {
        if let Encoding::Integer(_) = encoding {
            return Ok(Self::encode_integers(vector));
        }
        let id_count = vector.get_bounds().max as usize + 1;
        let ids = vector.to_indices(0, id_count as u32);
        let mut new_ids = vec![0; id_count + 1];
        ids.iter().for_each(|&id| new_ids[id as usize] = 1);
        let used_ids = list_set_bits(&pack_bits(&new_ids[..id_count], |flag| flag != 0));
        new_ids[id_count] = 0;
        used_ids.iter().zip(0..).for_each(|(&id, new_id)| new_ids[id as usize] = new_id);
        let max_new_id = used_ids.len().saturating_sub(1) as u32;
        let renumbered = IntegerVector::from_offsets(new_ids, 0, 1, max_new_id).take_values(&ids);
        let used_ids = IntegerVector::from_offsets(used_ids, 0, 1, id_count as u32 - 1);
        Ok(Self {
            values: PackedVector::pack_vector(&renumbered.with_nulls(vector.get_nulls().cloned())),
            dictionary: ReplyDictionary::Own(encode_array(encoding.decode_vector(&used_ids)?)?),
        })
    }

    /// Decodes `length` values into the requester's `encoding`.
    pub fn decode_column(&self, length: usize, encoding: &Encoding) -> SqlResult<IntegerVector> {
        let values = self.values.unpack_vector(length)?;
        let intern_array = |array: &[u8]| encoding.encode_array(&decode_array(array)?);
        let ids = match &self.dictionary {
            ReplyDictionary::Absent => return Ok(values),
            ReplyDictionary::Own(array) => intern_array(array)?,
            ReplyDictionary::Shared(Some(shared)) => {
                shared.ids.get_or_init(|| intern_array(&shared.array)).clone()?
            }
            ReplyDictionary::Shared(None) => {
                return Err(build_protocol_error("expected a shared dictionary"));
            }
        };
        Ok(ids.take_values(&values.to_indices(0, 0)).with_nulls(values.get_nulls().cloned()))
    }
}
