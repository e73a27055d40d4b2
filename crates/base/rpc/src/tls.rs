//! TLS: mutual between nodes, from the cluster key, and the server's side of HTTPS.
//!
//! A cluster key is one PEM file with a private key and its self-signed certificate. Every node presents that
//! certificate and trusts no other, so holding the file is what makes a node a member. The certificate names
//! no host and is valid for two thousand years, so neither a new address nor a wrong clock can lock a node out.
//!
//! While a key is being replaced, the file has several in a row. The node presents the first and trusts them all.

use std::{
    io,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rustls::{
    ClientConfig, CommonState, RootCertStore, ServerConfig,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem, pem::PemObject},
    server::{VerifierBuilderError, WebPkiClientVerifier},
    time_provider::TimeProvider,
    version::TLS13,
};
use tidemark_env::Stream;
use tokio::io::BufReader;
use tokio_rustls::TlsConnector;
pub use tokio_rustls::{TlsAcceptor, server::TlsStream};

const CLUSTER_NAME: &str = "cluster.tidemark.invalid";

/// rustls asks the socket for 4 KiB at a time, which would be eight times the system calls.
const SOCKET_READ_BYTES: usize = 32 << 10;

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("no certificate in PEM form could be read: {0}")]
    Certificate(pem::Error),
    #[error("no unencrypted private key in PEM form could be read: {0}")]
    PrivateKey(pem::Error),
    #[error("the certificate and private key cannot be used: {0}")]
    Unusable(#[from] rustls::Error),
    #[error("the certificate cannot be trusted: {0}")]
    Untrusted(#[from] VerifierBuilderError),
    #[error("a key could not be made: {0}")]
    Generate(#[from] rcgen::Error),
}

#[derive(Clone)]
pub struct ClusterKey {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    trusted: Vec<Certificate>,
}

pub(crate) type Certificate = CertificateDer<'static>;

/// A connection, with the certificate that the peer presented if it is encrypted.
pub(crate) type Greeted = (Box<dyn Stream>, Option<Certificate>);

impl PartialEq for ClusterKey {
    fn eq(&self, other: &Self) -> bool {
        self.trusted == other.trusted
    }
}

impl ClusterKey {
    /// The contents of a new key file. It is a secret: whoever reads it can read and change all data.
    pub fn generate_pem() -> Result<String, TlsError> {
        let (certificate, private_key) = self_signed(&[CLUSTER_NAME])?;
        Ok(certificate + &private_key)
    }

    pub fn from_pem(pem: &[u8]) -> Result<Self, TlsError> {
        let (trusted, private_key) = read_identity(pem, pem)?;
        let mut roots = RootCertStore::empty();
        trusted.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
        let (roots, chain) = (Arc::new(roots), trusted[..1].to_vec());

        let client = ClientConfig::builder_with_details(provider(), Arc::new(KeyClock))
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), private_key.clone_key())?;
        let mut server = ServerConfig::builder_with_details(provider(), Arc::new(KeyClock))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(
                WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?,
            )
            .with_single_cert(chain, private_key)?;
        // All peers go by one name, so a ticket would mostly be offered to the wrong one.
        server.send_tls13_tickets = 0;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into(), trusted })
    }

    /// The start of each key's BLAKE3 hash, which is no secret. The node presents the first.
    pub fn fingerprints(&self) -> Vec<String> {
        self.trusted.iter().map(|certificate| blake3::hash(certificate).to_hex()[..8].into()).collect()
    }

    pub(crate) fn trusts(&self, peer: &Certificate) -> bool {
        self.trusted.contains(peer)
    }

    pub(crate) async fn connect(&self, stream: Box<dyn Stream>) -> io::Result<Greeted> {
        let name = ServerName::try_from(CLUSTER_NAME).expect("the name is a valid host name");
        let stream =
            self.connector.connect(name, BufReader::with_capacity(SOCKET_READ_BYTES, stream)).await?;
        let peer = presented(stream.get_ref().1);
        Ok((Box::new(stream), peer))
    }

    pub(crate) async fn accept(&self, stream: Box<dyn Stream>) -> io::Result<Greeted> {
        let stream = self.acceptor.accept(BufReader::with_capacity(SOCKET_READ_BYTES, stream)).await?;
        let peer = presented(stream.get_ref().1);
        Ok((Box::new(stream), peer))
    }
}

/// The wall clock, but never before the certificates of cluster keys begin, which is in 1975.
#[derive(Debug)]
struct KeyClock;

impl KeyClock {
    fn reading(wall: SystemTime) -> UnixTime {
        const YEAR_1980: Duration = Duration::from_secs(315_532_800);
        UnixTime::since_unix_epoch(wall.duration_since(UNIX_EPOCH).unwrap_or_default().max(YEAR_1980))
    }
}

impl TimeProvider for KeyClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::reading(SystemTime::now()))
    }
}

fn presented(connection: &CommonState) -> Option<Certificate> {
    connection.peer_certificates()?.first().cloned()
}

/// The server's side of HTTPS, from a certificate chain and its private key. They may be the same file.
pub fn https_acceptor(chain_pem: &[u8], private_key_pem: &[u8]) -> Result<TlsAcceptor, TlsError> {
    let (chain, private_key) = read_identity(chain_pem, private_key_pem)?;
    let builder = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(Arc::new(builder.with_no_client_auth().with_single_cert(chain, private_key)?).into())
}

/// A new certificate for these host names or IP addresses, and its private key, both in PEM.
pub fn self_signed(hosts: &[&str]) -> Result<(String, String), TlsError> {
    let made =
        rcgen::generate_simple_self_signed(hosts.iter().map(|host| host.to_string()).collect::<Vec<_>>())?;
    Ok((made.cert.pem(), made.signing_key.serialize_pem()))
}

/// The chain is never empty.
fn read_identity(
    chain_pem: &[u8],
    private_key_pem: &[u8],
) -> Result<(Vec<Certificate>, PrivateKeyDer<'static>), TlsError> {
    let chain: Vec<_> =
        CertificateDer::pem_slice_iter(chain_pem).collect::<Result<_, _>>().map_err(TlsError::Certificate)?;
    if chain.is_empty() {
        return Err(TlsError::Certificate(pem::Error::NoItemsFound));
    }
    Ok((chain, PrivateKeyDer::from_pem_slice(private_key_pem).map_err(TlsError::PrivateKey)?))
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_key_is_valid_on_a_clock_that_has_been_reset() {
        let certificate =
            ClusterKey::from_pem(ClusterKey::generate_pem().unwrap().as_bytes()).unwrap().trusted.remove(0);
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone()).unwrap();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider()).build().unwrap();
        let hour = Duration::from_secs(3600);
        for wall in [UNIX_EPOCH - hour, UNIX_EPOCH + hour] {
            verifier.verify_client_cert(&certificate, &[], KeyClock::reading(wall)).unwrap();
        }
        let unadjusted = UnixTime::since_unix_epoch(hour);
        assert!(verifier.verify_client_cert(&certificate, &[], unadjusted).is_err());
    }
}
