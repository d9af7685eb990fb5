//! The gateway's TLS certificate, which follows its files. Tools such as certbot and cert-manager renew those in place.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::RwLock;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tidewell_node::metrics::Gauge;
use tokio_rustls::TlsAcceptor;

const READ_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Files {
    pub chain: PathBuf,
    pub key: PathBuf,
}

#[derive(Debug)]
struct Present(RwLock<Arc<CertifiedKey>>);

impl ResolvesServerCert for Present {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }
}

impl Files {
    /// Also gives the Unix time at which the certificate expires.
    fn read(&self) -> anyhow::Result<(Arc<CertifiedKey>, i64)> {
        let read = |path| tidewell_node::read_named_file(path).map_err(pem::Error::Io);
        let chain = read(&self.chain)
            .and_then(|pem| CertificateDer::pem_slice_iter(&pem).collect())
            .with_context(|| format!("can't read certificates from {}", self.chain.display()))?;
        let key = read(&self.key)
            .and_then(|pem| PrivateKeyDer::from_pem_slice(&pem))
            .with_context(|| format!("can't read a private key from {}", self.key.display()))?;
        let certified = CertifiedKey::from_der(chain, key, &default_provider())
            .context("can't use the TLS certificate with that key")?;
        let (_, own) = x509_parser::parse_x509_certificate(certified.end_entity_cert()?)?;
        let expiry = own.validity().not_after.timestamp();
        Ok((certified.into(), expiry))
    }

    /// While the files can't be read or don't match, as in the middle of a renewal, the last certificate serves.
    pub fn acceptor(self, expiry: Gauge) -> anyhow::Result<TlsAcceptor> {
        let (first, expires) = self.read()?;
        expiry.set(expires);
        let present = Arc::new(Present(RwLock::new(first)));
        let mut config = rustls::ServerConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(present.clone());
        config.alpn_protocols = vec![super::http2::PROTOCOL.to_vec(), b"http/1.1".to_vec()];
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(READ_EVERY).await;
                let files = self.clone();
                match tokio::task::spawn_blocking(move || files.read())
                    .await
                    .expect("a panic ends the process")
                {
                    Ok((next, expires)) => {
                        if std::mem::replace(&mut *present.0.write(), next.clone()).cert != next.cert {
                            tracing::info!("serving a new TLS certificate");
                        }
                        expiry.set(expires);
                    }
                    Err(error) => {
                        tracing::warn!(error = format!("{error:#}"), "keeping the last TLS certificate")
                    }
                }
            }
        });
        Ok(Arc::new(config).into())
    }
}
