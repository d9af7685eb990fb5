//! A client of the outer interface that never retries and never panics: each call gives what came back.

pub mod local_copy;
pub mod mirror;
mod protobuf;
mod stream;

use std::sync::Arc;
use std::time::Duration;

use reqwest::{Method, RequestBuilder, Response};
use serde_json::{Value, json};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};

use crate::record::Failure;

pub use stream::{Answer, Stream, Transport};

pub use crate::statement::Statement;

/// Longer than a gateway holds a request, and than a writer waits for its turn.
pub const TIMEOUT: Duration = Duration::from_secs(45);

/// How SQL is put on the wire.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dialect {
    Json,
    Protobuf,
    /// For each pipeline that is a whole stream. The rest is JSON.
    Version1,
}

#[derive(Clone)]
pub struct Client {
    pub dialect: Dialect,
    gateways: Vec<String>,
    token: String,
    http: reqwest::Client,
    /// Read by each call that makes a database or a team, or changes a setting.
    definitions: Arc<RwLock<()>>,
}

impl Client {
    /// Each request goes to any one of `gateways`.
    pub fn new(gateways: Vec<String>, token: String) -> Self {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build().unwrap();
        Self { dialect: Dialect::Json, gateways, token, http, definitions: Arc::default() }
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    pub fn gateways(&self) -> Vec<String> {
        self.gateways.clone()
    }

    /// Waits for the calls that make databases or teams, or change settings, and holds back any more of them. That binds this
    /// client's clones too, but not the one that it returns.
    pub async fn hold_definitions(&self) -> (OwnedRwLockWriteGuard<()>, Self) {
        (self.definitions.clone().write_owned().await, Self { definitions: Arc::default(), ..self.clone() })
    }

    /// A client of one gateway only.
    pub fn through(&self, gateway: usize) -> Self {
        Self { gateways: vec![self.gateways[gateway].clone()], ..self.clone() }
    }

    /// It shares this client's connections.
    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    fn url(&self, path: &str) -> String {
        format!("{}{path}", fastrand::choice(&self.gateways).unwrap().trim_end_matches('/'))
    }

    pub fn request(&self, method: &str, path: &str) -> RequestBuilder {
        let method = Method::from_bytes(method.as_bytes()).unwrap();
        self.http.request(method, self.url(path)).bearer_auth(&self.token)
    }

    /// A management call. Null stands for no body.
    pub async fn call(&self, method: &str, path: &str, body: Value) -> Result<Value, Failure> {
        let defines = matches!((method, path), ("POST", "databases" | "teams") | ("PATCH", _));
        let _turn = if defines { Some(self.definitions.read().await) } else { None };
        let request = self.request(method, &format!("/api/v1/{path}"));
        let answer = send(if body.is_null() { request } else { request.json(&body) }).await?.bytes().await?;
        if answer.is_empty() { Ok(Value::Null) } else { parse(&answer) }
    }

    /// Creates a database from a SQLite file. `settings` is a query string.
    pub async fn import(&self, name: &str, settings: &str, file: &[u8]) -> Result<(), Failure> {
        let _turn = self.definitions.read().await;
        let request = self.request("PUT", &format!("/api/v1/databases/{name}/file?{settings}"));
        send(request.body(file.to_vec())).await.map(drop)
    }

    /// The database as a SQLite file, and the position that it shows.
    pub async fn export(&self, name: &str) -> Result<(Vec<u8>, u64), Failure> {
        let response = send(self.request("GET", &format!("/api/v1/databases/{name}/file"))).await?;
        let position = position(&response)?;
        Ok((response.bytes().await?.into(), position))
    }

    /// The nodes that are listed as healthy, or `None` if no list came.
    pub async fn healthy(&self) -> Option<Vec<String>> {
        let list = self.call("GET", "nodes", Value::Null).await.ok()?;
        let nodes = list["nodes"].as_array()?.iter().filter(|node| node["healthy"] == true);
        nodes.map(|node| node["name"].as_str().map(String::from)).collect()
    }
}

async fn send(request: RequestBuilder) -> Result<Response, Failure> {
    accept(request.send().await?).await
}

async fn accept(response: Response) -> Result<Response, Failure> {
    if response.status().is_success() {
        return Ok(response);
    }
    let (status, retry_after) = (response.status().as_u16(), response.headers().contains_key("Retry-After"));
    Err(Failure { retry_after, ..failure(status, &parse(&response.bytes().await?)?) })
}

fn position(response: &Response) -> Result<u64, Failure> {
    let position =
        response.headers().get("Tidewell-Position").and_then(|text| text.to_str().ok()?.parse().ok());
    position.ok_or_else(|| malformed("an answer has no Tidewell-Position"))
}

fn parse(json: &[u8]) -> Result<Value, Failure> {
    serde_json::from_slice(json).map_err(|_| malformed(String::from_utf8_lossy(json)))
}

fn failure(status: u16, error: &Value) -> Failure {
    match (error["code"].as_str(), error["message"].as_str()) {
        (Some(code), Some(message)) => Failure { status, ..Failure::local(code, message) },
        _ => malformed(error),
    }
}

pub(crate) fn malformed(answer: impl std::fmt::Display) -> Failure {
    Failure::local(Failure::MALFORMED, format!("{:.500}", answer.to_string()))
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        let code = if error.is_connect() { Self::NOT_SENT } else { Self::NO_ANSWER };
        Self::local(code, anyhow::Error::from(error).root_cause())
    }
}

impl Statement {
    fn json(&self) -> Value {
        let argument = |number: &u64| json!({"type": "integer", "value": number.to_string()});
        json!({"sql": self.sql, "args": self.arguments.iter().map(argument).collect::<Value>()})
    }
}
