//! SCRAM-SHA-256 verifiers. No password is stored, and a verifier does not suffice to log in.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use itertools::Itertools;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, gen_salted_password};
use ring::digest;
use rumordb_catalog::{PasswordVerifier, Permission};
use rumordb_maintenance::{Maintenance, fetch_peer_catalog};
use rumordb_replication::Replication;
use rumordb_statement::Principal;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::PostgresConfig;

const VERIFIER_PREFIX: &str = "SCRAM-SHA-256$";
const SALT_BYTES: usize = 16;

/// Finds the roles that may log in.
pub struct RoleDirectory {
    administrator: String,
    /// Derived once, because PBKDF2 takes milliseconds.
    administrator_verifier: PasswordVerifier,
    cluster_key: [u8; 32],
    replication: Arc<Replication>,
    maintenance: Arc<Maintenance>,
}

impl RoleDirectory {
    /// Returns the role of `config` and those in the catalog of `replication`.
    pub fn new(
        config: &PostgresConfig,
        replication: Arc<Replication>,
        maintenance: Arc<Maintenance>,
    ) -> SqlResult<Self> {
        let salt = derive_salt(&config.token_key, &config.user);
        Ok(Self {
            administrator: config.user.clone(),
            administrator_verifier: derive_verifier(&config.password, salt)?,
            cluster_key: config.token_key,
            replication,
            maintenance,
        })
    }

    /// Fails with SQLSTATE 57P03 if the node joins or leaves the cluster, and so may lack the roles.
    pub fn check_serving(&self) -> SqlResult<()> {
        self.replication.check_serving()
    }

    /// Returns the role called `name`, if it may log in, and its secret. Any other name gets a
    /// secret that no password matches, so that the exchange does not tell which roles exist.
    pub async fn find_login(&self, name: &str) -> (Option<Principal>, ScramSecret) {
        if let Some((principal, verifier)) = self.find_verifier(name).await
            && let Some(secret) = parse_verifier(&verifier.0)
        {
            return (Some(principal), secret);
        }
        let (salt, random_bytes) =
            (derive_salt(&self.cluster_key, name), rand::random::<[u8; 32]>().into());
        (None, ScramSecret::verifier_from_salted_password(salt, random_bytes, SCRAM_ITERATIONS))
    }

    /// Returns the error of a failed login as `name`. A node whose roles may be of any age does not
    /// claim that the password is wrong. Neither error tells whether the role exists.
    pub fn build_login_error(&self, name: &str) -> SqlError {
        let view = self.replication.get_view();
        match view.describe_outdated_catalog().filter(|_| name != self.administrator) {
            Some(cause) => {
                let message = format!("cannot verify the password of user \"{name}\": {cause}");
                SqlError::new(SqlState::CANNOT_CONNECT_NOW, message)
                    .with_hint("Connect to another node.")
            }
            None => {
                let message = format!("password authentication failed for user \"{name}\"");
                SqlError::new(SqlState::INVALID_PASSWORD, message)
            }
        }
    }

    async fn find_verifier(&self, name: &str) -> Option<(Principal, PasswordVerifier)> {
        if name == self.administrator {
            return Some((Principal::Administrator, self.administrator_verifier.clone()));
        }
        // The catalog on an old or empty disk lacks changes of roles.
        if !self.replication.is_ready()
            && let Err(error) = fetch_peer_catalog(&self.replication).await
        {
            tracing::warn!(%error, "cannot merge the catalog of a peer");
        }
        self.maintenance.wait_for_published_ddl().await;
        let catalog = self.replication.get_storage().get_catalog();
        let access = catalog.get_access_control();
        let role = access
            .find_role(name)
            .filter(|&role| access.has_permission(Permission::Login(role)))?;
        Some((Principal::Role(name.into(), role, None), access.find_verifier(role)?.clone()))
    }
}

/// Returns the verifier of `password`, which may already be one. An empty password has none.
pub fn build_verifier(password: &str) -> SqlResult<Option<PasswordVerifier>> {
    if password.is_empty() {
        return Ok(None);
    } else if parse_verifier(password).is_some() {
        return Ok(Some(PasswordVerifier(password.into())));
    } else if password.starts_with(VERIFIER_PREFIX)
        || password.starts_with("md5") && password.len() == 35
    {
        let message = "an encrypted password must be a valid SCRAM-SHA-256 verifier";
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
    }
    derive_verifier(password, rand::random::<[u8; SALT_BYTES]>().into()).map(Some)
}

fn derive_verifier(password: &str, salt: Vec<u8>) -> SqlResult<PasswordVerifier> {
    let salted_password = gen_salted_password(password, &salt, SCRAM_ITERATIONS)
        .map_err(|error| SqlError::internal(error.to_string()))?;
    let secret =
        ScramSecret::verifier_from_salted_password(salt, salted_password, SCRAM_ITERATIONS);
    let ScramSecret::Verifier { salt, iterations, stored_key, server_key } = secret else {
        return Err(SqlError::internal("a derived secret is not a verifier"));
    };
    let [salt, stored_key, server_key] =
        [salt, stored_key, server_key].map(|bytes| STANDARD.encode(bytes));
    let text = format!("{VERIFIER_PREFIX}{iterations}:{salt}${stored_key}:{server_key}");
    Ok(PasswordVerifier(text))
}

fn parse_verifier(text: &str) -> Option<ScramSecret> {
    let [iterations, salt, stored_key, server_key] =
        text.strip_prefix(VERIFIER_PREFIX)?.split([':', '$']).collect_array()?;
    let decode_key =
        |text| STANDARD.decode(text).ok().filter(|key| key.len() == digest::SHA256_OUTPUT_LEN);
    Some(ScramSecret::Verifier {
        salt: STANDARD.decode(salt).ok()?,
        iterations: iterations.parse().ok()?,
        stored_key: decode_key(stored_key)?,
        server_key: decode_key(server_key)?,
    })
}

/// Returns a salt for `name` that is equal at all nodes, as that of a role in the catalog is.
fn derive_salt(cluster_key: &[u8; 32], name: &str) -> Vec<u8> {
    let hash =
        digest::digest(&digest::SHA256, &[b"salt", &cluster_key[..], name.as_bytes()].concat());
    hash.as_ref()[..SALT_BYTES].to_vec()
}
