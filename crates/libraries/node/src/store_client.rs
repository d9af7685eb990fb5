//! The HTTP client under the S3 client. It differs from the stock one in two ways.
//!
//! A copy may take minutes, since the store moves up to a gigabyte before it answers. All else keeps the usual 30 s.
//!
//! Databases can be spread over several stand-in stores, since one process can't play S3 for a large fleet. A request
//! is signed for the first endpoint, and then sent to the one that holds its database.

use std::time::Duration;

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use tidewell_core::{DatabaseId, checksum};

const COPY_TIME_MAX: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub struct Endpoints(pub Vec<http::uri::Authority>);

#[derive(Debug)]
struct Client {
    endpoints: Vec<http::uri::Authority>,
    usual: HttpClient,
    for_copies: HttpClient,
}

impl HttpConnector for Endpoints {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let connect = |options: &_| ReqwestConnector::default().connect(options);
        Ok(HttpClient::new(Client {
            endpoints: self.0.clone(),
            usual: connect(options)?,
            for_copies: connect(&options.clone().with_timeout(COPY_TIME_MAX))?,
        }))
    }
}

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.endpoints.len() > 1 {
            self.redirect(&mut request);
        }
        let is_copy = request.headers().contains_key("x-amz-copy-source");
        if is_copy { &self.for_copies } else { &self.usual }.execute(request).await
    }
}

impl Client {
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
    use object_store::client::HttpRequestBody;

    use super::*;

    #[tokio::test]
    async fn a_copy_outlasts_the_usual_timeout() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/bucket/key", listener.local_addr().unwrap());
        let slow =
            axum::Router::new().fallback(async || tokio::time::sleep(Duration::from_millis(500)).await);
        tokio::spawn(axum::serve(listener, slow).into_future());
        let options = ClientOptions::new().with_allow_http(true).with_timeout(Duration::from_millis(20));
        let client = Endpoints(Vec::new()).connect(&options).unwrap();
        let put =
            |header| http::Request::put(&url).header(header, "a").body(HttpRequestBody::empty()).unwrap();
        assert!(client.execute(put("x-amz-copy-source")).await.is_ok());
        assert!(client.execute(put("x-amz-meta-other")).await.is_err());
    }
}
