//! Keeps a client from acting on a store that may be the wrong one.
//!
//! No key is ever reused, so an object that a read finds is right wherever it comes from. Nothing else is: a write
//! would go where nobody looks, and a listing or a 404 would say that objects are gone. Until the guard is lifted
//! those fail as they do in an outage.

use std::sync::Arc;
use std::time::Duration;

use http::{Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use tokio::sync::SetOnce;

/// How long one attempt waits for the guard to be lifted.
const WAIT: Duration = Duration::from_millis(250);

/// Clones are lifted together.
#[derive(Clone, Debug, Default)]
pub struct Guard(Arc<SetOnce<()>>);

impl Guard {
    pub fn lifted() -> Self {
        Self(Arc::new(SetOnce::new_with(Some(()))))
    }

    pub fn lift(&self) {
        self.0.set(()).ok();
    }

    pub fn is_lifted(&self) -> bool {
        self.0.initialized()
    }

    pub async fn until_lifted(&self) {
        self.0.wait().await;
    }

    pub(crate) fn around<S>(self, service: S) -> Guarded<S> {
        Guarded { guard: self, service }
    }

    async fn pass(&self) -> Result<(), HttpError> {
        tokio::time::timeout(WAIT, self.until_lifted()).await.map_err(|_| {
            HttpError::new_boxed(
                HttpErrorKind::Connect,
                "the store is not yet known to be the cluster's".into(),
            )
        })
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Guarded<S> {
    guard: Guard,
    service: S,
}

impl<S: HttpService + Clone> HttpConnector for Guarded<S> {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl<S: HttpService> HttpService for Guarded<S> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.guard.is_lifted() {
            return self.service.call(request).await;
        }
        if !matches!(*request.method(), Method::GET | Method::HEAD) || request.uri().query().is_some() {
            self.guard.pass().await?;
        }
        let response = self.service.call(request).await?;
        if response.status() == StatusCode::NOT_FOUND {
            self.guard.pass().await?;
        }
        Ok(response)
    }
}
