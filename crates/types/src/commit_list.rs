//! The serialization of a list of commits, for `#[serde(with = "rumordb_types::commit_list")]`.
//!
//! A schema or a dependency vector is larger than a typical commit's rows, so the list stores each
//! distinct one once.

use std::borrow::Cow;
use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Commit, CommitId, ConflictRule, Dependencies, HybridTimestamp, Mutation, MutationBody,
    TableSchema, VersionVector,
};

#[derive(Serialize, Deserialize)]
struct EncodedList<'a> {
    schemas: Vec<Arc<TableSchema>>,
    #[serde(with = "crate::vector_list")]
    vectors: Vec<Arc<VersionVector>>,
    rules: Vec<ConflictRule>,
    commits: Vec<EncodedCommit<'a>>,
}

#[derive(Serialize, Deserialize)]
struct EncodedCommit<'a> {
    id: CommitId,
    timestamp: HybridTimestamp,
    own_sequence: u64,
    vector_index: usize,
    rule_index: usize,
    mutations: Vec<(usize, Cow<'a, MutationBody>)>,
}

/// Assigns consecutive indices to distinct values. Repeating the previous value needs no hash.
pub struct Interner<T> {
    /// The distinct values, by index.
    pub values: Vec<T>,
    indices: HashMap<T, usize>,
    previous_index: usize,
}

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self { values: Vec::new(), indices: HashMap::new(), previous_index: 0 }
    }
}

impl<T: Clone + Eq + Hash> Interner<T> {
    /// Returns the index of `value`.
    pub fn intern_value(&mut self, value: &T) -> usize {
        if self.values.get(self.previous_index) != Some(value) {
            self.previous_index = *self.indices.entry(value.clone()).or_insert_with(|| {
                self.values.push(value.clone());
                self.values.len() - 1
            });
        }
        self.previous_index
    }
}

/// Serializes `commits`.
pub fn serialize<S: Serializer>(commits: &[Commit], serializer: S) -> Result<S::Ok, S::Error> {
    let (mut schemas, mut vectors) = (Interner::default(), Interner::default());
    let mut rules = Interner::default();
    let commits = commits.iter().map(|commit| EncodedCommit {
        id: commit.id,
        timestamp: commit.timestamp,
        own_sequence: commit.dependencies.own_sequence,
        vector_index: vectors.intern_value(&commit.dependencies.other_origins),
        rule_index: rules.intern_value(&commit.dependencies.rule),
        mutations: (commit.mutations.iter())
            .map(|mutation| (schemas.intern_value(&mutation.schema), Cow::Borrowed(&mutation.body)))
            .collect(),
    });
    let commits = commits.collect();
    EncodedList { schemas: schemas.values, vectors: vectors.values, rules: rules.values, commits }
        .serialize(serializer)
}

/// Deserializes what [`serialize`] wrote.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Commit>, D::Error> {
    let EncodedList { schemas, vectors, rules, commits } = EncodedList::deserialize(deserializer)?;
    let decode_commit = |commit: EncodedCommit| {
        let mutations = commit.mutations.into_iter().map(|(schema_index, body)| {
            Some(Mutation { schema: schemas.get(schema_index)?.clone(), body: body.into_owned() })
        });
        Some(Commit {
            id: commit.id,
            timestamp: commit.timestamp,
            dependencies: Dependencies {
                own_sequence: commit.own_sequence,
                other_origins: vectors.get(commit.vector_index)?.clone(),
                rule: rules.get(commit.rule_index)?.clone(),
            },
            mutations: mutations.collect::<Option<_>>()?,
        })
    };
    let commits = commits.into_iter().map(decode_commit).collect::<Option<_>>();
    commits.ok_or_else(|| D::Error::custom("a commit's schema or vector index is out of range"))
}
