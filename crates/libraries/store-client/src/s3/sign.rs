//! AWS Signature Version 4. The key is derived once a day, so a request costs one hash and one HMAC.

use std::fmt::Write;

use data_encoding::HEXLOWER;
use hmac::{Hmac, KeyInit, Mac};
use jiff::Timestamp;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

pub(super) struct Signer {
    access_key: String,
    secret_key: String,
    region: String,
    /// A date, and its key.
    derived: Mutex<Option<(String, Hmac<Sha256>)>>,
}

/// What a signature covers. All of it is already percent-encoded.
pub(super) struct Signed<'a> {
    pub method: &'a str,
    pub host: &'a str,
    pub path: &'a str,
    /// Sorted by name.
    pub query: &'a str,
    pub payload_hash: &'a str,
    pub copy_source: Option<&'a str>,
}

fn keyed(key: &[u8]) -> Hmac<Sha256> {
    Hmac::new_from_slice(key).expect("HMAC takes a key of any length")
}

impl Signer {
    pub fn new(access_key: &str, secret_key: &str, region: &str) -> Self {
        let [access_key, secret_key, region] = [access_key, secret_key, region].map(String::from);
        Self { access_key, secret_key, region, derived: Mutex::default() }
    }

    fn key(&self, date: &str) -> Hmac<Sha256> {
        let mut derived = self.derived.lock();
        derived.take_if(|(day, _)| day != date);
        let derive = || {
            let root = keyed(format!("AWS4{}", self.secret_key).as_bytes());
            let scope = [date, &self.region, "s3", "aws4_request"];
            (
                date.into(),
                scope.iter().fold(root, |key, part| keyed(&key.chain_update(part).finalize().into_bytes())),
            )
        };
        derived.get_or_insert_with(derive).1.clone()
    }

    /// The request's line and its signed headers, each with its CRLF.
    pub fn head(&self, request: &Signed, now: Timestamp) -> String {
        let Signed { method, host, path, query, payload_hash, copy_source } = *request;
        let time = now.strftime("%Y%m%dT%H%M%SZ").to_string();
        let (date, Self { access_key, region, .. }) = (&time[..8], self);
        let headers = [
            ("host", Some(host)),
            ("x-amz-content-sha256", Some(payload_hash)),
            ("x-amz-copy-source", copy_source),
            ("x-amz-date", Some(&time)),
        ];
        let headers = headers.iter().filter_map(|&(name, value)| Some((name, value?)));
        let names = match copy_source {
            Some(_) => "host;x-amz-content-sha256;x-amz-copy-source;x-amz-date",
            None => "host;x-amz-content-sha256;x-amz-date",
        };

        let mut text = String::with_capacity(1024);
        text.extend([method, "\n", path, "\n", query, "\n"]);
        text.extend(headers.clone().flat_map(|(name, value)| [name, ":", value, "\n"]));
        text.extend(["\n", names, "\n", payload_hash]);
        let digest = Sha256::digest(&text);
        text.clear();
        text.extend(["AWS4-HMAC-SHA256\n", &time, "\n", date, "/", region, "/s3/aws4_request\n"]);
        HEXLOWER.encode_append(&digest, &mut text);
        let signature = self.key(date).chain_update(&text).finalize().into_bytes();

        text.clear();
        text.extend([method, " ", path, if query.is_empty() { "" } else { "?" }, query, " HTTP/1.1\r\n"]);
        text.extend(headers.flat_map(|(name, value)| [name, ": ", value, "\r\n"]));
        _ = write!(
            text,
            "authorization: AWS4-HMAC-SHA256 Credential={access_key}/{date}/{region}/s3/aws4_request, \
             SignedHeaders={names}, Signature={}\r\n",
            HEXLOWER.encode_display(&signature)
        );
        text
    }
}

#[cfg(test)]
mod tests {
    use object_store::aws::{AwsAuthorizer, AwsCredential};
    use object_store::client::HttpRequestBody;

    use super::*;

    #[test]
    fn signatures_match_another_implementations_after_midnight_too() {
        let credential = AwsCredential { key_id: "id".into(), secret_key: "s/e+cret".into(), token: None };
        let mut theirs =
            http::Request::put("https://s3.example:8443/bucket/a%20b?partNumber=1&uploadId=x%2By")
                .header("x-amz-copy-source", "bucket/c")
                .body(HttpRequestBody::empty())
                .unwrap();
        AwsAuthorizer::new(&credential, "s3", "eu-west-1").try_authorize(&mut theirs, None).unwrap();
        let header = |name| theirs.headers()[name].to_str().unwrap();
        let ours = Signed {
            method: "PUT",
            host: "s3.example:8443",
            path: "/bucket/a%20b",
            query: "partNumber=1&uploadId=x%2By",
            payload_hash: header("x-amz-content-sha256"),
            copy_source: Some("bucket/c"),
        };
        let signer = Signer::new("id", "s/e+cret", "eu-west-1");
        signer.head(&ours, Timestamp::UNIX_EPOCH);
        let head = signer.head(&ours, header("x-amz-date").parse().unwrap());
        assert!(head.contains(header("authorization")), "{head}");
    }
}
