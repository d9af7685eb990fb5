//! Where a bucket is.

use std::net::IpAddr;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};

use super::{Bucket, IN_PATH, encode};
use crate::http::Pool;

pub(super) struct Endpoint {
    pub pool: Arc<Pool>,
    /// As the `Host` header has it.
    pub host: String,
    /// The bucket's.
    pub url: String,
    /// An object's own checksums find damage only after the log has let go of it. So an upload's hash is signed, and
    /// the store refuses one that arrives changed. TLS is no excuse, since it often ends at a proxy. The exception is
    /// plain HTTP within one machine.
    pub signs_uploads: bool,
}

impl Endpoint {
    pub fn new(url: &str, bucket: &Bucket) -> anyhow::Result<Self> {
        let uri: http::Uri = url.trim().parse().with_context(|| format!("--store-url {url} is not a URL"))?;
        let is_https = match uri.scheme_str().map(str::to_ascii_lowercase).as_deref() {
            Some("https") => true,
            Some("http") => false,
            _ => bail!("--store-url must start with https:// or http://"),
        };
        let name = uri.host().context("--store-url needs a host")?.to_ascii_lowercase();
        let usual_port = if is_https { 443 } else { 80 };
        let (bare, port) = (name.trim_matches(['[', ']']), uri.port_u16().unwrap_or(usual_port));
        let is_loopback = bare.parse().map_or(bare == "localhost", |ip: IpAddr| ip.is_loopback());
        ensure!(
            is_https || is_loopback || bucket.allows_plain_http,
            "databases' pages would cross the network in the clear to {url}: give --store-url an https:// endpoint, \
             or add --store-plain-http on a network that you trust"
        );
        let (name, folder) = match bucket.style.is_virtual_hosted {
            true => (virtual_host(bare, bucket.name)?, String::new()),
            false => (name.clone(), encode(bucket.name, IN_PATH).to_string()),
        };
        // A name under `localhost` is this machine, whatever a resolver would say.
        let dialed = if bucket.style.is_virtual_hosted && !is_loopback { &name } else { bare };
        let host = if port == usual_port { name.clone() } else { format!("{name}:{port}") };
        Ok(Self {
            pool: Pool::new(dialed, port, is_https)?,
            url: format!(
                "{}://{host}{}/{folder}",
                if is_https { "https" } else { "http" },
                uri.path().trim_end_matches('/')
            ),
            host,
            signs_uploads: is_https || !is_loopback,
        })
    }
}

/// `host` may have the bucket's name already, as a store's console shows it.
fn virtual_host(host: &str, bucket: &str) -> anyhow::Result<String> {
    ensure!(
        host.parse::<IpAddr>().is_err(),
        "--store-virtual-hosted needs a name in --store-url, and not an address"
    );
    ensure!(
        !bucket.is_empty()
            && bucket.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'.')),
        "--store-virtual-hosted needs a bucket whose name has only lower-case letters, digits, hyphens and dots"
    );
    let prefix = format!("{bucket}.");
    Ok(format!("{prefix}{}", host.strip_prefix(&prefix).unwrap_or(host)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Style, fixed_keys};

    fn bucket(allows_plain_http: bool) -> Bucket<'static> {
        let (keys, style) = (fixed_keys("id", "secret"), Style::default());
        Bucket { urls: &[], name: "b", region: "r", keys, allows_plain_http, style }
    }

    #[test]
    fn a_virtual_host_names_the_bucket_once() {
        let url = |url, name| {
            let style = Style { is_virtual_hosted: true, encryption: None };
            Endpoint::new(url, &Bucket { name, style, ..bucket(false) }).map(|it| it.url).ok()
        };
        assert_eq!(url("https://s3.example:9", "b").unwrap(), "https://b.s3.example:9/");
        assert_eq!(url("https://B.s3.example/", "b").unwrap(), "https://b.s3.example/");
        assert_eq!([url("https://[::1]", "b"), url("https://s3.example", "other.example/")], [None, None]);
    }

    #[test]
    fn only_plain_http_on_loopback_excuses_an_upload_from_its_hash() {
        let urls = [
            "https://s3.example",
            "https://127.0.0.1",
            "http://s3.example:83",
            "http://127.0.0.1:9",
            "http://[::1]:9",
        ];
        assert_eq!(
            urls.map(|url| Endpoint::new(url, &bucket(true)).unwrap().signs_uploads),
            [true, true, true, false, false]
        );
    }

    #[test]
    fn plain_http_leaves_the_machine_only_on_request() {
        let urls = [
            "https://s3.example",
            "http://localhost:9",
            "http://[::1]:9",
            "HTTP://s3.example",
            "http://192.0.2.1",
        ];
        assert_eq!(
            urls.map(|url| Endpoint::new(url, &bucket(false)).is_ok()),
            [true, true, true, false, false]
        );
    }

    #[test]
    fn a_url_may_have_a_path_a_slash_and_its_usual_port() {
        let endpoint = Endpoint::new("HTTP://S3.example:80/storage/s3/", &bucket(true)).unwrap();
        assert_eq!([endpoint.host, endpoint.url], ["s3.example", "http://s3.example/storage/s3/b"]);
        assert!(Endpoint::new("s3.example:9000", &bucket(true)).is_err());
    }
}
