//! Checks AWS Signature Version 4, as S3 clients put it in the `Authorization` header.

use std::fmt::Write;

use data_encoding::HEXLOWER;
use hmac::{Hmac, KeyInit, Mac};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use sha2::{Digest, Sha256};

use crate::http::Request;

const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// The one pair of credentials that the store accepts.
#[derive(Clone)]
pub struct Keys {
    pub access_key: String,
    pub secret_key: String,
}

/// Compares digests, so that the time taken says nothing about a secret.
pub fn same_secret(a: &str, b: &str) -> bool {
    Sha256::digest(a) == Sha256::digest(b)
}

fn sign(key: &[u8], message: &str) -> Vec<u8> {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    mac.chain_update(message).finalize().into_bytes().to_vec()
}

impl Keys {
    pub fn signed(&self, request: &Request) -> bool {
        self.verify(request).unwrap_or(false)
    }

    fn verify(&self, request: &Request) -> Option<bool> {
        let fields = request.header("authorization")?.strip_prefix("AWS4-HMAC-SHA256 ")?;
        let field = |name| fields.split(',').find_map(|field| field.trim().strip_prefix(name));
        let (access_key, scope) = field("Credential=")?.split_once('/')?;
        let signed_headers = field("SignedHeaders=")?;

        let encode = |text| utf8_percent_encode(text, RESERVED).to_string();
        let mut query: Vec<_> =
            request.query.iter().map(|(name, value)| [encode(name), encode(value)]).collect();
        query.sort();
        let query: Vec<_> = query.iter().map(|pair| pair.join("=")).collect();
        let mut canonical = format!("{}\n{}\n{}\n", request.method, request.path, query.join("&"));
        for name in signed_headers.split(';') {
            writeln!(canonical, "{name}:{}", request.header(name)?).ok()?;
        }
        write!(canonical, "\n{signed_headers}\n{}", request.header("x-amz-content-sha256")?).ok()?;

        let date = request.header("x-amz-date")?;
        let message =
            format!("AWS4-HMAC-SHA256\n{date}\n{scope}\n{}", HEXLOWER.encode(&Sha256::digest(canonical)));
        let secret = format!("AWS4{}", self.secret_key).into_bytes();
        let key = scope.split('/').fold(secret, |key, part| sign(&key, part));
        Some(
            access_key == self.access_key
                && same_secret(&HEXLOWER.encode(&sign(&key, &message)), field("Signature=")?),
        )
    }
}
