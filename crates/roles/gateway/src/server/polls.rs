//! Recognizes a call for changed rows, or a browser's preflight of one. Such calls wait for long and in great numbers, and
//! hyper's buffers would be half of what each costs. Anything unusual is left to hyper.

use axum::body::Body;
use axum::http::{Method, Request, header};

use crate::routing::Meant;
use crate::sql::Address;

const HEADERS_MAX: usize = 48;

/// The request that these bytes start with, if it is whole and has no body, and its length.
pub fn parse(received: &[u8], meant: Meant) -> Option<(Request<Body>, usize)> {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut head = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(length) = head.parse(received).ok()? else { return None };
    let method = head.method.filter(|it| ["GET", "OPTIONS"].contains(it) && head.version == Some(1))?;
    let start = Request::builder().method(method).uri(head.path?).extension(meant);
    let request = head.headers.iter().fold(start, |request, it| request.header(it.name, it.value));
    let request = request.body(Body::empty()).ok()?;
    let unusual = [header::CONTENT_LENGTH, header::TRANSFER_ENCODING, header::EXPECT, header::UPGRADE];
    let is_usual = !unusual.iter().any(|it| request.headers().contains_key(it))
        && request
            .headers()
            .get_all(header::CONNECTION)
            .iter()
            .all(|it| it.as_bytes().eq_ignore_ascii_case(b"keep-alive"));
    (is_usual && Address::parse(request.uri().path()).endpoint.is_feed()).then_some((request, length))
}

/// The bytes of a request that hyper has read, if [`parse`] would take them.
pub fn written<B>(request: &Request<B>) -> Option<Vec<u8>> {
    let (method, uri) = (request.method(), request.uri());
    if method == Method::POST || !Address::parse(uri.path()).endpoint.is_feed() {
        return None;
    }
    let mut head = format!("{method} {uri} {:?}\r\n", request.version()).into_bytes();
    for (name, value) in request.headers() {
        head.extend([name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat());
    }
    head.extend(b"\r\n");
    parse(&head, Meant::now()).map(|_| head)
}

#[test]
fn only_a_whole_call_of_a_feed_without_a_body_is_taken() {
    let length = |text: &str| parse(text.as_bytes(), Meant::now()).map(|it| it.1);
    for call in ["GET /db/a/changes?cursor=x", "OPTIONS /v1/shape?offset=-1"] {
        let head = format!("{call} HTTP/1.1\r\nConnection: Keep-Alive\r\n");
        assert_eq!(length(&format!("{head}\r\nGET /next")), Some(head.len() + 2));
        for rest in [
            "",
            "Content-Length: 1\r\n\r\nx",
            "Transfer-Encoding: chunked\r\n\r\n",
            "Connection: close\r\n\r\n",
        ] {
            assert_eq!(length(&format!("{head}{rest}")), None, "{rest}");
        }
    }
    for other in ["GET /db/a/changes HTTP/1.0", "HEAD /db/a/changes HTTP/1.1", "GET /api/v1/changes HTTP/1.1"]
    {
        assert_eq!(length(&format!("{other}\r\n\r\n")), None, "{other}");
    }
}
