//! The S3 client.

use std::sync::Arc;

use anyhow::Context;
use object_store::RetryConfig;
use object_store::aws::AmazonS3Builder;

use crate::{Client, Guard, http as transport};

/// Where a bucket is, and the keys to it.
pub struct Bucket<'a> {
    /// One endpoint, or several stand-in stores that share the databases out.
    pub urls: &'a [String],
    pub name: &'a str,
    pub region: &'a str,
    pub access_key: &'a str,
    pub secret_key: &'a str,
}

impl Client {
    /// The endpoint and the keys are always explicit, so it never asks a cloud's metadata service for them.
    pub fn connect(bucket: &Bucket) -> anyhow::Result<Self> {
        Self::connect_guarded(bucket, Guard::lifted())
    }

    pub fn connect_guarded(bucket: &Bucket, guard: Guard) -> anyhow::Result<Self> {
        let host =
            |url: &String| url.parse::<http::Uri>()?.authority().cloned().context("--store-url needs a host");
        let hosts = bucket.urls.iter().map(host).collect::<anyhow::Result<_>>()?;
        let is_https = bucket.urls.iter().any(|url| url.to_ascii_lowercase().starts_with("https:"));
        let store = AmazonS3Builder::new()
            .with_endpoint(bucket.urls.first().context("--store-url is needed")?.trim_end_matches('/'))
            .with_allow_http(true)
            .with_bucket_name(bucket.name)
            .with_region(bucket.region)
            .with_access_key_id(bucket.access_key)
            .with_secret_access_key(bucket.secret_key)
            .with_unsigned_payload(bucket.urls.iter().all(|url| keeps_bytes_intact(url)))
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_http_connector(guard.around(transport::Client::new(hosts, is_https)?))
            // A bulk delete has its keys in the body, where they can't be routed.
            .with_disable_bulk_delete(bucket.urls.len() > 1);
        Ok(Arc::new(store.build()?).into())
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
