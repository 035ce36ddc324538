//! The client of one bucket.

use std::sync::Arc;

use object_store::path::Path as ObjectKey;
use object_store::{ObjectStore, ObjectStoreExt};
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::runtime::Handle;

#[derive(Debug)]
pub struct Bucket {
    pub name: String,
    pub store: Arc<dyn ObjectStore>,
    /// Runs the requests of blocking threads.
    pub runtime: Handle,
}

impl Bucket {
    pub fn connect(name: &str) -> SqlResult<Self> {
        Ok(Self { name: name.to_owned(), store: build_client(name)?, runtime: Handle::current() })
    }

    /// Returns whether `key` is an object with contents. An empty one can stand for a directory.
    pub async fn has_object(&self, key: &ObjectKey) -> SqlResult<bool> {
        if key.as_ref().is_empty() {
            return Ok(false);
        }
        match self.store.head(key).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            result => Ok(result.map_err(convert_error)?.size > 0),
        }
    }
}

fn build_client(_bucket_name: &str) -> SqlResult<Arc<dyn ObjectStore>> {
    Err(SqlError::unsupported("object storage"))
}

pub fn convert_error(error: object_store::Error) -> SqlError {
    SqlError::new(SqlState::IO_ERROR, error.to_string())
}
