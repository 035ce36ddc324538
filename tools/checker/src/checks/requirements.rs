//! What the cut of a failed request had to include. Only those commits can justify the failure.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;

use crate::history::{Cut, History, Operation, Outcome};

/// What a client had written or read by the end of a request.
#[derive(Clone, Default)]
pub(super) struct Requirements {
    pub cut: Cut,
    /// For a client without a token, the end time of its last write at each node whose commit id
    /// is unknown. Later requests depend on such a write if it has committed.
    pub unknown_write_times: HashMap<usize, u64>,
    /// For a client without a token, the nodes to which it has sent writes.
    pub writer_nodes: BTreeSet<usize>,
}

/// Returns the requirements of each operation with an error, by its index in `history`.
pub(super) fn collect_requirements(history: &History) -> HashMap<usize, Requirements> {
    let get_client = |operation: &Operation| match operation.client.get_tokenless_id() {
        Some(id) => (id, 0),
        None => operation.get_session(),
    };
    let operations = history.operations.iter().enumerate();
    let mut result = HashMap::new();
    for operations in operations.into_group_map_by(|(_, operation)| get_client(operation)).values()
    {
        let failures = (operations.iter())
            .filter(|(_, operation)| matches!(operation.outcome, Outcome::Failed { .. }))
            .sorted_by_key(|(_, operation)| operation.end_time);
        let mut remaining =
            operations.iter().sorted_by_key(|(_, operation)| operation.start_time).peekable();
        let mut requirements = Requirements::default();
        for &(index, failure) in failures {
            remaining
                .peeking_take_while(|(_, operation)| operation.start_time < failure.end_time)
                .for_each(|(_, operation)| requirements.add_operation(operation));
            result.insert(index, requirements.clone());
        }
    }
    result
}

impl Requirements {
    fn add_operation(&mut self, operation: &Operation) {
        operation.get_cut().inspect(|cut| self.cut.join(cut));
        if operation.get_write().is_some() && operation.client.get_tokenless_id().is_some() {
            self.writer_nodes.insert(operation.node);
        }
        if let Some(commit) = operation.get_commit() {
            self.cut.add_commit(commit);
        } else if operation.may_commit()
            && operation.client.get_tokenless_id().is_some()
            && operation.get_cut().is_none()
        {
            self.unknown_write_times.insert(operation.node, operation.end_time);
        }
    }
}
