//! The S3 client.

use std::sync::Arc;

use anyhow::Context;
use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder};

use crate::store_client::Client;
use crate::{Credentials, StoreArgs};

impl StoreArgs {
    /// A client that tries each request once: callers know better when to hedge or retry.
    ///
    /// The endpoint and the keys are always explicit, so it never asks a cloud's metadata service for them.
    pub fn connect(&self, credentials: &Credentials) -> anyhow::Result<Arc<AmazonS3>> {
        let host =
            |url: &String| url.parse::<http::Uri>()?.authority().cloned().context("--store-url needs a host");
        let hosts = self.store_url.iter().map(host).collect::<anyhow::Result<_>>()?;
        let is_https = self.store_url.iter().any(|url| url.to_ascii_lowercase().starts_with("https:"));
        let store = AmazonS3Builder::new()
            .with_endpoint(self.store_url.first().context("--store-url is needed")?.trim_end_matches('/'))
            .with_allow_http(true)
            .with_bucket_name(&self.store_bucket)
            .with_region(&self.store_region)
            .with_access_key_id(&credentials.store_access_key)
            .with_secret_access_key(&credentials.store_secret_key)
            .with_unsigned_payload(self.store_url.iter().all(|url| keeps_bytes_intact(url)))
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_http_connector(Client::new(hosts, is_https)?)
            // A bulk delete has its keys in the body, where they can't be routed.
            .with_disable_bulk_delete(self.store_url.len() > 1);
        Ok(Arc::new(store.build()?))
    }
}

/// An object's own checksums find damage only after the log has let go of it. So where nothing better than TCP's
/// checksum guards an upload, its hash is signed, and the store refuses it if it arrives changed.
fn keeps_bytes_intact(url: &str) -> bool {
    url.parse::<http::Uri>().is_ok_and(|url| {
        let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
        let is_loopback = host.parse().map_or(host == "localhost", |ip: std::net::IpAddr| ip.is_loopback());
        is_loopback || url.scheme() == Some(&http::uri::Scheme::HTTPS)
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_tls_and_loopback_excuse_an_upload_from_its_hash() {
        let urls = ["https://s3.example", "http://127.0.0.1:9", "http://[::1]:9", "http://s3.example:8333"];
        assert_eq!(urls.map(super::keeps_bytes_intact), [true, true, true, false]);
    }
}
