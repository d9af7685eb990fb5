//! The HTTP client under the S3 client. It differs from the stock one in four ways.
//!
//! A connection's buffer stays small. The stock one's grows to 400 KB and is kept, and a storm has thousands.
//!
//! A connection ends with a reset. A storm cuts off over a thousand hedges' losers a second, and after a polite close
//! each would keep its port for a minute, of the 28,000 that there are.
//!
//! A copy may take minutes, since the store moves up to a gigabyte before it answers. All else has 30 s.
//!
//! Databases can be spread over several stand-in stores, since one process can't play S3 for a large fleet. A request
//! is signed for the first endpoint, and then sent to the one that holds its database.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use hyper::body::{Body, Bytes, Frame, Incoming};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{self, connect};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody, HttpService,
};
use rustls_platform_verifier::BuilderVerifierExt;
use tidewell_core::{DatabaseId, checksum};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};
use tower::util::MapResponse;

const BUFFER_BYTES_MAX: usize = 64 << 10;
const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
const REQUEST_TIME_MAX: Duration = Duration::from_secs(30);
const COPY_TIME_MAX: Duration = Duration::from_secs(600);
const USER_AGENT: &str = concat!("tidewell/", env!("CARGO_PKG_VERSION"));

type Socket = TokioIo<TcpStream>;
type Dialer = MapResponse<connect::HttpConnector, fn(Socket) -> Socket>;

#[derive(Clone, Debug)]
pub struct Client {
    endpoints: Vec<http::uri::Authority>,
    pool: legacy::Client<HttpsConnector<Dialer>, HttpRequestBody>,
}

/// An answer's body, which fails once its request's time is up.
struct Timed {
    body: Incoming,
    late: Pin<Box<Sleep>>,
}

fn too_late() -> HttpError {
    HttpError::new_boxed(HttpErrorKind::Timeout, "the store took too long to answer".into())
}

impl Body for Timed {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        match Pin::new(&mut self.body).poll_frame(task) {
            Poll::Pending => self.late.as_mut().poll(task).map(|()| Some(Err(too_late()))),
            frame => frame.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error)),
        }
    }
}

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.endpoints.len() > 1 {
            self.redirect(&mut request);
        }
        request.headers_mut().insert(http::header::USER_AGENT, http::HeaderValue::from_static(USER_AGENT));
        let is_copy = request.headers().contains_key("x-amz-copy-source");
        let mut late = Box::pin(sleep(if is_copy { COPY_TIME_MAX } else { REQUEST_TIME_MAX }));
        let response = tokio::select! {
            biased;
            response = self.pool.request(request) => response,
            () = &mut late => return Err(too_late()),
        };
        let response = response.map_err(|error| {
            let kind = if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request };
            // Only the error's sources say what went wrong.
            HttpError::new_boxed(kind, format!("{:#}", anyhow::Error::new(error)).into())
        })?;
        Ok(response.map(|body| HttpResponseBody::new(Timed { body, late })))
    }
}

impl Client {
    pub fn new(endpoints: Vec<http::uri::Authority>, is_https: bool) -> anyhow::Result<Self> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls =
            rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        // A bare container has no certificates.
        let tls = match is_https {
            true => tls.with_platform_verifier()?,
            false => tls.with_root_certificates(rustls::RootCertStore::empty()),
        };
        let mut tcp = connect::HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIME_MAX));
        let tcp: Dialer = MapResponse::new(tcp, |socket| {
            _ = socket.inner().set_zero_linger();
            socket
        });
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls.with_no_client_auth())
            .https_or_http()
            .enable_http1()
            .wrap_connector(tcp);
        let pool = legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .http1_max_buf_size(BUFFER_BYTES_MAX)
            .build(connector);
        Ok(Self { endpoints, pool })
    }

    fn redirect(&self, request: &mut HttpRequest) {
        // A key and a listing's prefix both hold the database's id. All else is on the first endpoint.
        let target = request.uri().path_and_query().map_or("", |target| target.as_str());
        let id = ["/db/", "prefix=db%2F"].iter().find_map(|before| target.split_once(before));
        if let Some(id) = id.and_then(|(_, rest)| rest.get(..2 * size_of::<DatabaseId>())) {
            let endpoint = &self.endpoints[checksum(id.as_bytes()) as usize % self.endpoints.len()];
            let mut parts = request.uri().clone().into_parts();
            let signed = parts.authority.replace(endpoint.clone()).expect("the endpoint has a host");
            request.headers_mut().insert("host", signed.as_str().try_into().expect("a host fits a header"));
            *request.uri_mut() = parts.try_into().expect("only the host has changed");
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::{Instant, pause, resume};

    use super::*;

    /// How long the client waits for a store that sends `start` and no more.
    async fn patience(header: &str, start: &[u8]) -> Duration {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let request = http::Request::put(format!("http://{}/bucket/key", listener.local_addr().unwrap()));
        let request = request.header(header, "a").body(HttpRequestBody::empty()).unwrap();
        let (client, began) = (Client::new(Vec::new(), false).unwrap(), Instant::now());
        let call = tokio::spawn(async move { client.call(request).await?.into_body().bytes().await });
        let mut socket = listener.accept().await.unwrap().0;
        socket.read_u8().await.unwrap();
        socket.write_all(start).await.unwrap();
        pause();
        assert_eq!(call.await.unwrap().unwrap_err().kind(), HttpErrorKind::Timeout);
        resume();
        began.elapsed()
    }

    #[tokio::test]
    async fn a_silent_store_fails_a_request_and_a_copy_much_later() {
        for start in [&b""[..], b"HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\npart"] {
            assert!((REQUEST_TIME_MAX..COPY_TIME_MAX).contains(&patience("x-amz-meta-other", start).await));
            assert!(patience("x-amz-copy-source", start).await >= COPY_TIME_MAX);
        }
    }
}
