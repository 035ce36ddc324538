//! The client of one bucket.

use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path as ObjectKey;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt};
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::runtime::Handle;

/// The 64 uploads of a backup share one link, so a part of 10 MiB can exceed the library's 30 s.
const REQUEST_TIMEOUT: &str = "300s";

/// Each of these combinations of settings is a source of credentials. Without any, `object_store` would ask the
/// instance metadata service, so its address must be set like any other source.
const CREDENTIAL_SOURCES: [&[AmazonS3ConfigKey]; 5] = {
    use AmazonS3ConfigKey::*;
    [
        &[AccessKeyId],
        &[WebIdentityTokenFile, RoleArn],
        &[ContainerCredentialsRelativeUri],
        &[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile],
        &[MetadataEndpoint],
    ]
};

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

/// Returns the client that the environment variables `AWS_*` describe.
fn build_client(bucket_name: &str) -> SqlResult<Arc<dyn ObjectStore>> {
    if bucket_name.is_empty() {
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "the URL names no bucket"));
    }
    let timeout = std::env::var("AWS_TIMEOUT").unwrap_or_else(|_| REQUEST_TIMEOUT.to_owned());
    let builder = AmazonS3Builder::from_env()
        .with_bucket_name(bucket_name)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout);
    check_credentials(&builder)?;
    // The HTTP client uses the provider of the process. An error means that it is already installed.
    let _ = crate::tls::build_crypto_provider().install_default();
    Ok(Arc::new(builder.build().map_err(convert_error)?))
}

/// Fails unless `builder` has one of [`CREDENTIAL_SOURCES`].
fn check_credentials(builder: &AmazonS3Builder) -> SqlResult<()> {
    let is_set = |key| builder.get_config_value(key).is_some_and(|value| !value.is_empty());
    if CREDENTIAL_SOURCES.iter().any(|keys| keys.iter().all(is_set)) {
        return Ok(());
    }
    let message = "the environment has no credentials for the object storage";
    Err(SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message).with_hint(
        "Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_REGION or AWS_ENDPOINT_URL.",
    ))
}

pub fn convert_error(error: object_store::Error) -> SqlError {
    SqlError::new(SqlState::IO_ERROR, describe_error(&error))
}

/// Returns the message of `error`, which includes most of its causes, with its first cause.
pub fn describe_error(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(error.source(), |cause| cause.source());
    let (message, cause) =
        (error.to_string(), causes.last().map(ToString::to_string).unwrap_or_default());
    if message.contains(&cause) { message } else { format!("{message}: {cause}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn incomplete_source_of_credentials_is_refused() {
        use AmazonS3ConfigKey::*;
        let check_keys = |keys: &[AmazonS3ConfigKey]| {
            let set_key = |builder: AmazonS3Builder, key: &_| builder.with_config(*key, "value");
            check_credentials(&keys.iter().fold(AmazonS3Builder::new(), set_key)).is_ok()
        };
        for key in
            [Region, Endpoint, Token, RoleArn, WebIdentityTokenFile, ContainerCredentialsFullUri]
        {
            assert!(!check_keys(&[key]), "{key:?}");
        }
        assert!(check_keys(&[AccessKeyId, SecretAccessKey]));
        assert!(check_keys(&[RoleArn, WebIdentityTokenFile]));
    }
}
