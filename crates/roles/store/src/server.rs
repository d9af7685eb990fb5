//! Accepts connections, and answers the two calls for tests: `_faults` and `_stats`.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tidewell_node::metrics::{Counter, Metrics};
use tokio::net::{TcpListener, TcpStream};

use crate::faults::{Faults, Injector};
use crate::http::{Connection, Request};
use crate::mirror::Mirror;
use crate::objects::Objects;
use crate::s3::Call;
use crate::signature::{Keys, same_secret};
use crate::upload::Multiparts;

/// Totals since the process started. Requests count whether or not they succeed.
#[derive(Default)]
pub(crate) struct Counters {
    pub get: Counter,
    /// The part of `get` that asked only whether an object is there: by `HEAD`, or for its first byte.
    pub head: Counter,
    pub put: Counter,
    pub copy: Counter,
    pub list: Counter,
    pub delete: Counter,
    pub bytes_in: Counter,
    pub bytes_out: Counter,
    pub connections: Counter,
    pub slow_down: Counter,
}

impl Counters {
    fn named(&self) -> [(&'static str, &Counter); 10] {
        let Self { get, head, put, copy, list, delete, bytes_in, bytes_out, connections, slow_down } = self;
        [
            ("get", get),
            ("head", head),
            ("put", put),
            ("copy", copy),
            ("list", list),
            ("delete", delete),
            ("bytes_in", bytes_in),
            ("bytes_out", bytes_out),
            ("connections", connections),
            ("slow_down", slow_down),
        ]
    }

    pub fn register(&self, metrics: &Metrics) {
        for (name, counter) in self.named() {
            metrics.register(&format!("stand_in_{name}"), "A total, as in _stats", counter.clone());
        }
    }
}

pub struct Store {
    pub(crate) objects: Arc<Objects>,
    pub(crate) mirror: Option<Arc<Mirror>>,
    pub(crate) multiparts: Multiparts,
    pub(crate) injector: Injector,
    pub(crate) counters: Counters,
    pub(crate) keys: Keys,
}

impl Store {
    pub fn open(dir: &Path, keys: Keys, faults: Faults, mirror: Option<Mirror>) -> Result<Arc<Self>> {
        let injector = Injector::new(faults.check()?);
        let objects =
            Objects::open(dir).with_context(|| format!("can't open the store in {}", dir.display()))?;
        Ok(Arc::new(Self {
            objects: objects.into(),
            mirror: mirror.map(Arc::new),
            multiparts: Multiparts::default(),
            injector,
            counters: Counters::default(),
            keys,
        }))
    }

    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => {
                    let store = self.clone();
                    tokio::spawn(async move {
                        match store.converse(stream).await {
                            Err(error) if !error.is::<std::io::Error>() => {
                                tracing::warn!(%error, "a request failed")
                            }
                            _ => {}
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "can't accept a connection");
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            }
        }
    }

    async fn converse(&self, stream: TcpStream) -> Result<()> {
        let local = stream.peer_addr()?.ip().to_canonical().is_loopback();
        let mut connection = Connection::new(stream)?;
        loop {
            let request = connection.next_request().await?;
            if matches!(request.path.as_str(), "/_faults" | "/_stats") {
                let (status, answer) =
                    self.test_call(&request, &connection.read_whole_body().await?, local)?;
                let body = answer.to_string();
                let headers = "content-type: application/json\r\n";
                connection.respond(status, headers, body.len() as u64, body.as_bytes()).await?;
            } else {
                Call::answer(self, &request, &mut connection).await?;
            }
            if request.header("connection").is_some_and(|wish| wish.eq_ignore_ascii_case("close")) {
                return Ok(());
            }
        }
    }

    fn test_call(&self, request: &Request, body: &[u8], local: bool) -> Result<(u16, Value)> {
        let token = request.header("authorization").and_then(|header| header.strip_prefix("Bearer "));
        if !local && !token.is_some_and(|token| same_secret(token, &self.keys.secret_key)) {
            return Ok((
                401,
                json!({"error": "beyond loopback, give the store's secret key as a bearer token"}),
            ));
        }
        Ok(match (request.method.as_str(), request.path.as_str()) {
            ("GET", "/_stats") => (200, self.stats()?),
            ("GET", _) => (200, json!(self.injector.current())),
            ("PUT", "/_faults") => match self.injector.change(body) {
                Ok(()) => (200, json!(self.injector.current())),
                Err(error) => (400, json!({"error": error.to_string()})),
            },
            _ => (405, json!({"error": "method not allowed"})),
        })
    }

    fn stats(&self) -> Result<Value> {
        let counts = self.counters.named().map(|(name, counter)| (name, counter.get()));
        let totals = ["objects", "stored_bytes", "disk_bytes"].into_iter().zip(self.objects.totals()?);
        Ok(counts.into_iter().chain(totals).collect())
    }
}
