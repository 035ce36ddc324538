//! Access to the stored rows and operations of given keys, in bounded memory.

mod batch;
mod history;
mod scan;

pub(crate) use batch::{BatchSizer, KeyBatch, MAX_KEY_BATCH_SIZE, RowAddress};
pub(crate) use history::{StoredOperation, visit_histories, visit_in_replay_order};
pub(crate) use scan::{FoundOperation, OperationFilter, visit_operations};
