//! The cluster's certificate authority and the credentials of its nodes.
//!
//! A node trusts only the cluster's own authority. Each certificate carries a DNS name that
//! encodes the node id, and both ends of a connection verify it.

use std::sync::Arc;
use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rumordb_types::NodeId;
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::version::{format_protocol_name, list_offered_versions};

/// A failure to generate or to use keys.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// A key or certificate could not be generated.
    #[error("cannot generate a certificate: {0}")]
    Generation(#[from] rcgen::Error),
    /// A key or certificate is not valid PEM.
    #[error("cannot parse a certificate or private key: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    /// A key or certificate does not match the others or the node.
    #[error("unusable certificate or private key: {0}")]
    Tls(#[from] rustls::Error),
    /// The authority's certificate is not a usable trust anchor.
    #[error("unusable authority certificate: {0}")]
    Authority(#[from] rustls::server::VerifierBuilderError),
}

/// The secrets from which the keys of all nodes are issued. No running node needs them.
pub struct ClusterKeys {
    /// The authority's certificate, in PEM.
    pub authority_certificate: String,
    /// The authority's private key, in PEM.
    pub authority_private_key: String,
    /// See [`NodeKeys::cluster_secret`].
    pub cluster_secret: [u8; 32],
}

impl ClusterKeys {
    /// Generates the keys of a new cluster.
    pub fn generate() -> Result<Self, KeyError> {
        let authority_private_key = generate_key_pair()?.serialize_pem();
        Ok(Self {
            authority_certificate: Self::issue_authority_certificate(&authority_private_key)?,
            authority_private_key,
            cluster_secret: rand::random(),
        })
    }

    /// Returns a self-signed certificate of the authority with `private_key`. Both are in PEM.
    pub fn issue_authority_certificate(private_key: &str) -> Result<String, KeyError> {
        Ok(build_authority_parameters().self_signed(&KeyPair::from_pem(private_key)?)?.pem())
    }

    /// Issues credentials for `node`. The certificate is also valid for the DNS name or IP address
    /// `host`, so that SQL clients can verify it.
    pub fn issue_node_keys(&self, node: NodeId, host: &str) -> Result<NodeKeys, KeyError> {
        let authority_key = KeyPair::from_pem(&self.authority_private_key)?;
        let issuer = Issuer::new(build_authority_parameters(), authority_key);
        let mut parameters = CertificateParams::new([format_node_name(node), host.to_owned()])?;
        parameters.distinguished_name.push(DnType::CommonName, host);
        parameters.use_authority_key_identifier_extension = true;
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key_pair = generate_key_pair()?;
        Ok(NodeKeys {
            authority_certificate: self.authority_certificate.clone(),
            certificate: parameters.signed_by(&key_pair, &issuer)?.pem(),
            private_key: key_pair.serialize_pem(),
            cluster_secret: self.cluster_secret,
        })
    }
}

/// Uses P-256: a handshake with rcgen's default curve, P-384, takes several times more CPU.
fn generate_key_pair() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn build_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "rumordb cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

/// The credentials of one node.
#[derive(Clone)]
pub struct NodeKeys {
    /// The certificate of the cluster's authority, in PEM. During a rotation there are two.
    pub authority_certificate: String,
    /// The node's certificate, in PEM.
    pub certificate: String,
    /// The node's private key, in PEM.
    pub private_key: String,
    /// The secret that all nodes share. Use it through [`Self::derive_key`].
    pub cluster_secret: [u8; 32],
}

impl NodeKeys {
    /// Derives the key that all nodes of the cluster use for `purpose`.
    pub fn derive_key(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.cluster_secret)
    }

    pub(crate) fn build_tls_configs(
        &self,
        node: NodeId,
        protocol_version: u8,
    ) -> Result<(ClientConfig, ServerConfig), KeyError> {
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes())?;
        verify_node_certificate(&certificate, node)?;
        let private_key = PrivateKeyDer::from_pem_slice(self.private_key.as_bytes())?;
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(self.authority_certificate.as_bytes()) {
            roots.add(authority?)?;
        }
        let roots = Arc::new(roots);
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange; the other dependencies use it too"
        )]
        let mut provider = rustls::crypto::ring::default_provider();
        // The default prefers P-384, which would take most of a handshake's CPU time.
        provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let provider = Arc::new(provider);

        let mut client =
            ClientConfig::builder_with_details(provider.clone(), Arc::new(CertificateClock))
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_root_certificates(roots.clone())
                .with_client_auth_cert(vec![certificate.clone()], private_key.clone_key())?;
        client.alpn_protocols =
            list_offered_versions(protocol_version).map(format_protocol_name).collect();
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(CertificateClock))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(vec![certificate], private_key)?;
        server.alpn_protocols = client.alpn_protocols.clone();
        server.send_tls13_tickets = 0;
        Ok((client, server))
    }
}

/// The wall clock, but no earlier than the start of the validity of all issued certificates. A machine
/// whose real-time clock was reset starts before that, in 1970.
#[derive(Debug)]
struct CertificateClock;

impl TimeProvider for CertificateClock {
    fn current_time(&self) -> Option<UnixTime> {
        let start_seconds = CertificateParams::default().not_before.unix_timestamp();
        let start_time = Duration::from_secs(start_seconds.try_into().ok()?);
        Some(UnixTime::now().max(UnixTime::since_unix_epoch(start_time)))
    }
}

/// Checks that `certificate` names `node`. The TLS handshake checks its signature.
pub(crate) fn verify_node_certificate(
    certificate: &CertificateDer<'_>,
    node: NodeId,
) -> Result<(), rustls::Error> {
    let certificate = ParsedCertificate::try_from(certificate)?;
    rustls::client::verify_server_name(&certificate, &build_server_name(node))
}

pub(crate) fn build_server_name(node: NodeId) -> ServerName<'static> {
    ServerName::try_from(format_node_name(node)).expect("a node name is a valid DNS name")
}

/// Uses the reserved domain `invalid`, so that no real host has a node's name.
fn format_node_name(node: NodeId) -> String {
    format!("node-{node}.rumordb.invalid")
}
