//! A gateway's command line.

use std::path::PathBuf;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// A host of the form NAME.DOMAIN names a database. No other does
    #[arg(long, default_value = "localhost", value_parser = domain)]
    pub domain: String,
    /// The URL by which clients reach the gateways through a proxy, such as https://db.example.com
    #[arg(long, value_name = "URL", value_parser = public_url)]
    pub public_url: Option<String>,
    /// Serve HTTPS with this PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Serve plain HTTP beyond loopback, behind a proxy that ends TLS. --plaintext allows it too
    #[arg(long, conflicts_with = "tls_cert")]
    pub plain_http: bool,
    /// Teams may register a JWKS at this address or under it. Repeat it for several [default: none]
    #[arg(long, value_name = "URL", value_parser = jwks_address)]
    pub jwks_allow: Vec<reqwest::Url>,
    /// The most client connections, of which one team may hold half. Never over seven eighths of the limit on open files
    #[arg(long, default_value_t = 100_000, value_name = "N", value_parser = clap::value_parser!(u32).range(2..))]
    pub connections_max: u32,
    /// The budget of memory that all its limits are shares of, beside what each connection takes. At least 1024
    #[arg(long, default_value_t = crate::memory::MB_BY_DEFAULT, value_name = "MB", env = "TIDEWELL_MEMORY_MB")]
    pub memory_mb: usize,
    /// The most turns for wakes, which teams share. Fewer are given while computes or page servers are busy
    #[arg(long, default_value_t = 2048, value_name = "N")]
    pub wakes_max: usize,
    /// The most wakes that may wait for a turn
    #[arg(long, default_value_t = 8192, value_name = "N")]
    pub wake_queue_max: usize,
    /// How long a request is held while its database can't be reached, before it is refused
    #[arg(long, default_value_t = 20_000, value_name = "MS")]
    pub hold_ms: u64,
    /// How long a client may pause in the middle of sending a request or reading an answer
    #[arg(long, default_value_t = 30_000, value_name = "MS")]
    pub client_stall_ms: u64,
    /// How long after this gateway dies the objects of its unfinished imports, copies and branches are deleted, and the history that it was reading is let go
    #[arg(long, default_value_t = 300_000, value_name = "MS", value_parser = clap::value_parser!(u64).range(1000..))]
    pub abandon_ms: u64,
}

fn domain(text: &str) -> Result<String, &'static str> {
    let domain = text.trim().trim_start_matches("*.").trim_matches('.');
    let is_name = domain.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
    (is_name && !domain.is_empty())
        .then(|| domain.into())
        .ok_or("it must be a name such as db.example.com, with no scheme or port")
}

fn jwks_address(text: &str) -> Result<reqwest::Url, &'static str> {
    let is_safe = |url: &reqwest::Url| {
        matches!(
            (url.scheme(), url.host_str()),
            ("https", _) | ("http", Some("127.0.0.1" | "[::1]" | "localhost"))
        )
    };
    text.parse().ok().filter(is_safe).ok_or("it must be an https:// URL, or an http:// one on loopback")
}

fn public_url(text: &str) -> Result<String, &'static str> {
    let is_whole =
        |url: axum::http::Uri| matches!(url.scheme_str(), Some("http" | "https")) && url.query().is_none();
    let url = text.parse().is_ok_and(is_whole).then(|| text.trim_end_matches('/').to_owned());
    url.ok_or("it must begin with http:// or https://, and have no query")
}
