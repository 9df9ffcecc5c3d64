//! TLS for the driver, with the channel binding `tls-server-end-point` (RFC 5929, section 4.1).
//!
//! `tokio-postgres-rustls` has a binding for few signature algorithms, and hides the certificate.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use rustls::pki_types::ServerName;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};
use sha3::{Sha3_224, Sha3_256, Sha3_384, Sha3_512};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_postgres::tls::{ChannelBinding, TlsConnect};
use x509_parser::oid_registry::OID_PKCS1_RSASSAPSS;
use x509_parser::signature_algorithm::RsaSsaPssParams;

type HashFunction = fn(&[u8]) -> Vec<u8>;

/// Each function with the OIDs that select it: its own, and those of RSA and ECDSA with it.
/// SHA-256 also replaces MD5 and SHA-1. SHA-512/224 and SHA-512/256 are left out, since PostgreSQL fails
/// a login that is bound with them.
const HASH_FUNCTIONS: [(HashFunction, &[&str]); 9] = [
    (
        hash_bytes::<Sha256>,
        &[
            "1.3.14.3.2.26",
            "1.2.840.113549.1.1.4",
            "1.2.840.113549.1.1.5",
            "1.3.14.3.2.29",
            "1.2.840.10045.4.1",
        ],
    ),
    (
        hash_bytes::<Sha224>,
        &["2.16.840.1.101.3.4.2.4", "1.2.840.113549.1.1.14", "1.2.840.10045.4.3.1"],
    ),
    (
        hash_bytes::<Sha256>,
        &["2.16.840.1.101.3.4.2.1", "1.2.840.113549.1.1.11", "1.2.840.10045.4.3.2"],
    ),
    (
        hash_bytes::<Sha384>,
        &["2.16.840.1.101.3.4.2.2", "1.2.840.113549.1.1.12", "1.2.840.10045.4.3.3"],
    ),
    (
        hash_bytes::<Sha512>,
        &["2.16.840.1.101.3.4.2.3", "1.2.840.113549.1.1.13", "1.2.840.10045.4.3.4"],
    ),
    (hash_bytes::<Sha3_224>, &["2.16.840.1.101.3.4.3.13", "2.16.840.1.101.3.4.3.9"]),
    (hash_bytes::<Sha3_256>, &["2.16.840.1.101.3.4.3.14", "2.16.840.1.101.3.4.3.10"]),
    (hash_bytes::<Sha3_384>, &["2.16.840.1.101.3.4.3.15", "2.16.840.1.101.3.4.3.11"]),
    (hash_bytes::<Sha3_512>, &["2.16.840.1.101.3.4.3.16", "2.16.840.1.101.3.4.3.12"]),
];

pub(super) struct TlsConnector {
    pub config: Arc<rustls::ClientConfig>,
    /// Empty for a Unix socket, which has no TLS.
    pub server_name: String,
}

pub(super) struct TlsStream<S>(tokio_rustls::client::TlsStream<S>);

impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> TlsConnect<S> for TlsConnector {
    type Stream = TlsStream<S>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<TlsStream<S>>>;

    fn connect(self, stream: S) -> Self::Future {
        Box::pin(async move {
            let server_name = ServerName::try_from(self.server_name).map_err(io::Error::other)?;
            let connector = tokio_rustls::TlsConnector::from(self.config);
            Ok(TlsStream(connector.connect(server_name, stream).await?))
        })
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> tokio_postgres::tls::TlsStream for TlsStream<S> {
    fn channel_binding(&self) -> ChannelBinding {
        let certificate = self.0.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let digest = certificate.and_then(|certificate| hash_certificate(certificate));
        digest.map_or_else(ChannelBinding::none, ChannelBinding::tls_server_end_point)
    }
}

/// Hashes `der` with the function of its signature algorithm. Ed25519, for example, has none.
fn hash_certificate(der: &[u8]) -> Option<Vec<u8>> {
    let algorithm = x509_parser::parse_x509_certificate(der).ok()?.1.signature_algorithm;
    let oid = if algorithm.algorithm == OID_PKCS1_RSASSAPSS {
        RsaSsaPssParams::try_from(algorithm.parameters()?).ok()?.hash_algorithm_oid().to_id_string()
    } else {
        algorithm.algorithm.to_id_string()
    };
    let (hash_function, _) = HASH_FUNCTIONS.iter().find(|(_, oids)| oids.contains(&&*oid))?;
    Some(hash_function(der))
}

fn hash_bytes<D: Digest>(bytes: &[u8]) -> Vec<u8> {
    D::digest(bytes).to_vec()
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for TlsStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for TlsStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
