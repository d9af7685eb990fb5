//! Recognises the one kind of request that nearly all traffic is: a small JSON pipeline or cursor, on a kept connection.
//!
//! It never refuses anything. Whatever it isn't sure of, well formed or not, is for hyper to judge.

use std::mem::MaybeUninit;
use std::ops::Range;

use httparse::Status;
use tidewell_core::Position;
use tidewell_wire::compute::Endpoint;

use crate::auth::bearer_in;
use crate::body::SMALL_BYTES;
use crate::sql::{Address, MIN_POSITION};

const HEAD_BYTES_MAX: usize = 8 << 10;
const HEADERS_MAX: usize = 32;
/// Each of these changes how a request is read or answered.
const UNUSUAL_HEADERS: [&str; 5] =
    ["transfer-encoding", "expect", "upgrade", "origin", super::ENCRYPTION_KEY];

/// The ranges are of the received bytes, and the body ends the request.
#[derive(Debug, PartialEq, Eq)]
pub struct Plain {
    pub address: Address,
    pub endpoint: Endpoint,
    pub min_position: Option<Position>,
    pub token: Range<usize>,
    pub body: Range<usize>,
}

#[derive(Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a box would cost each request an allocation")]
pub enum Sorted {
    Plain(Plain),
    /// It may yet turn out to be plain.
    Unfinished,
    Other,
}

pub fn sort(received: &[u8], domain: &str) -> Sorted {
    let mut headers = [MaybeUninit::uninit(); HEADERS_MAX];
    let mut request = httparse::Request::new(&mut []);
    let head = &received[..received.len().min(HEAD_BYTES_MAX)];
    match request.parse_with_uninit_headers(head, &mut headers) {
        Ok(Status::Complete(head_bytes)) => match recognise(received, &request, head_bytes, domain) {
            Some(plain) if plain.body.end <= received.len() => Sorted::Plain(plain),
            Some(_) => Sorted::Unfinished,
            None => Sorted::Other,
        },
        Ok(Status::Partial) if head.len() < HEAD_BYTES_MAX => Sorted::Unfinished,
        _ => Sorted::Other,
    }
}

fn values<'a>(headers: &[httparse::Header<'a>], name: &'static str) -> impl Iterator<Item = &'a [u8]> {
    headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name)).map(|header| header.value)
}

fn recognise(received: &[u8], request: &httparse::Request, head_bytes: usize, domain: &str) -> Option<Plain> {
    // Most of the names that are looked for are absent, and their lengths alone show that.
    let length_bit = |name: &str| 1u64.rotate_left(name.len() as u32);
    let lengths = request.headers.iter().fold(0, |lengths, header| lengths | length_bit(header.name));
    let all = |name| values(if lengths & length_bit(name) == 0 { &[] } else { request.headers }, name);
    let path = request.path?;
    let is_plain = (request.method, request.version) == (Some("POST"), Some(1))
        && path.starts_with('/')
        && path.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/-_".contains(&byte))
        && UNUSUAL_HEADERS.iter().all(|name| all(name).next().is_none())
        && all("connection").all(|value| value.eq_ignore_ascii_case(b"keep-alive"))
        && all("content-length").count() == 1;
    if !is_plain {
        return None;
    }
    let length = number(all("content-length").next()?).filter(|length| *length <= SMALL_BYTES as u64)?;
    let min_position = match all(MIN_POSITION).next() {
        Some(value) => Some(Position(number(value)?)),
        None => None,
    };
    let mut address = Address::parse(path);
    address.complete(|name| all(name).next(), request.headers.iter().map(|header| header.name), domain);
    let token = bearer_in(all("authorization").next()?).filter(|token| !token.is_empty())?;
    let token_start = token.as_ptr().addr() - received.as_ptr().addr();
    Some(Plain {
        endpoint: address.endpoint.forwarded()?,
        address,
        min_position,
        token: token_start..token_start + token.len(),
        body: head_bytes..head_bytes + length as usize,
    })
}

fn number(value: &[u8]) -> Option<u64> {
    str::from_utf8(value).ok().filter(|text| !text.starts_with('+'))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const PLAIN: &str = "POST /v2/pipeline HTTP/1.1\r\nHost: shop.example.com\r\nConnection: Keep-Alive\r\n\
        Authorization: Bearer tw_a\r\nTidewell-Min-Position: 7\r\nContent-Length: 2\r\n\r\n{}";

    #[test]
    fn a_plain_request_is_known_once_it_is_whole() {
        for length in 0..PLAIN.len() {
            assert_eq!(sort(&PLAIN.as_bytes()[..length], "example.com"), Sorted::Unfinished, "{length}");
        }
        let two = PLAIN.repeat(2);
        let Sorted::Plain(plain) = sort(two.as_bytes(), "example.com") else { panic!("it is plain") };
        assert_eq!((plain.address.name.as_deref(), plain.min_position), (Some("shop"), Some(Position(7))));
        assert_eq!((two[plain.token].trim(), plain.body.end, &two[plain.body]), ("tw_a", PLAIN.len(), "{}"));
    }

    #[test]
    fn anything_doubtful_is_left_to_hyper() {
        let long = format!("Cookie: {}\r\nHost", "x".repeat(HEAD_BYTES_MAX));
        for (usual, other) in [
            ("POST", "PUT"),
            ("1.1", "1.0"),
            ("pipeline", "pipeline?x"),
            ("v2/pipeline", "v1/batch"),
            ("/v2", "http://other/v2"),
            ("Keep-Alive", "close"),
            ("Bearer", "Basic"),
            (": 7", ": soon"),
            (": 2", ": +2"),
            (": 2", ": 2, 2"),
            (": 2", ": 65537"),
            ("Content-Length", "Length"),
            ("Host", "content-length: 2\r\nHost"),
            ("Host", "Transfer-Encoding: chunked\r\nHost"),
            ("Host", "Expect: 100-continue\r\nHost"),
            ("Host", "Origin: null\r\nHost"),
            ("Host", "Bad Name"),
            ("Host", &long),
        ] {
            assert_eq!(
                sort(PLAIN.replacen(usual, other, 1).as_bytes(), "example.com"),
                Sorted::Other,
                "{other}"
            );
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 5000, ..ProptestConfig::default() })]

        #[test]
        fn a_changed_request_never_reaches_outside_itself(at: prop::sample::Index, byte: u8) {
            let mut changed = PLAIN.as_bytes().to_vec();
            changed[at.index(PLAIN.len())] = byte;
            if let Sorted::Plain(plain) = sort(&changed, "example.com") {
                prop_assert!(plain.token.end <= plain.body.start && plain.body.end <= changed.len());
                prop_assert!(str::from_utf8(&changed[plain.token]).is_ok());
            }
        }
    }
}
