//! The two calls of a follower, and what it can do about each failure.

use std::time::Duration;

use anyhow::anyhow;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_json::value::RawValue;

use super::folder::Feed;
use crate::cli::Client;

/// Longer than any wait, and than a gateway holds a request.
const SILENCE_MAX: Duration = Duration::from_secs(120);

pub enum Failure {
    StartAfresh,
    /// It has been deleted or renamed.
    Gone(String),
    FeedOff(String),
    /// An outage.
    Passing(String),
    /// Somebody must see to the database, as when it is blocked or damaged, or has a row that is too large.
    Lasting(String),
    Fatal(anyhow::Error),
}

#[derive(Deserialize)]
pub struct Rows {
    pub transactions: Vec<Transaction>,
    pub position: Option<u64>,
    pub cursor: String,
    pub more: bool,
}

#[derive(Deserialize)]
pub struct Transaction {
    pub position: u64,
    pub committed_at: String,
    pub changes: Vec<Change>,
}

#[derive(Deserialize)]
pub struct Change {
    pub source: Source,
    pub op: String,
    pub key: Option<Box<RawValue>>,
    pub before: Option<Box<RawValue>>,
    pub after: Option<Box<RawValue>>,
    pub columns: Option<Box<RawValue>>,
}

#[derive(Deserialize)]
pub struct Source {
    pub table: String,
}

#[derive(Deserialize)]
pub struct Databases {
    pub databases: Vec<Database>,
    pub cursor: String,
    pub more: bool,
}

#[derive(Deserialize)]
pub struct Database {
    pub name: String,
    pub id: String,
    #[serde(default)]
    pub deleted: bool,
}

pub async fn rows(
    client: &Client,
    feed: &Feed,
    tables: Option<&str>,
    wait: Duration,
) -> Result<Rows, Failure> {
    let request = client.request(Method::GET, &["db", &feed.name, "changes"]).map_err(Failure::Fatal)?;
    let request =
        request.query(&[("cursor", feed.cursor.as_deref()), ("tables", tables), ("limit", Some("10000"))]);
    send(feed.id.iter().fold(request, |request, id| request.header("tidewell-database-id", id)), wait).await
}

pub async fn databases(
    client: &Client,
    group: Option<&str>,
    cursor: &str,
    wait: Duration,
) -> Result<Databases, Failure> {
    let request = client.api(Method::GET, &["changes"]).map_err(Failure::Fatal)?;
    send(request.query(&[("team", client.team.as_deref()), ("group", group), ("cursor", Some(cursor))]), wait)
        .await
}

async fn send<T: DeserializeOwned>(request: RequestBuilder, wait: Duration) -> Result<T, Failure> {
    let unanswered = |error: reqwest::Error| Failure::Passing(anyhow!(error).root_cause().to_string());
    let response = request
        .query(&[("wait_ms", wait.as_millis() as u64)])
        .timeout(SILENCE_MAX)
        .send()
        .await
        .map_err(unanswered)?;
    let (status, body) = (response.status(), response.bytes().await.map_err(unanswered)?);
    if status.is_success() {
        return serde_json::from_slice(&body)
            .map_err(|error| Failure::Fatal(anyhow!("the answer is no feed's: {error}")));
    }
    let body: Value = serde_json::from_slice(&body).unwrap_or_default();
    let message = body["message"].as_str().map_or_else(|| format!("the answer is {status}"), String::from);
    Err(match (body["code"].as_str(), status.as_u16()) {
        (Some("START_AFRESH"), _) => Failure::StartAfresh,
        (Some("NOT_FOUND"), _) => Failure::Gone(message),
        (Some("FEED_OFF"), _) => Failure::FeedOff(message),
        (Some("DAMAGED"), _) => Failure::Lasting(message),
        (_, 429 | 500..) => Failure::Passing(message),
        (None, _) | (_, 401) => Failure::Fatal(anyhow!(message)),
        (Some(_), _) => Failure::Lasting(message),
    })
}
