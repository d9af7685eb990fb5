//! `tidewell db accept-loss`.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use serde_json::{Value, json};

use super::Client;
use super::print::Report;

const CALLS_AT_ONCE: usize = 16;

async fn call(client: &Client, name: &str) -> Result<(Value, String)> {
    let answer = client.post(&["databases", name, "accept-loss"], json!({})).await?;
    let text = match answer["accepted"].as_bool() {
        Some(true) => format!("{name} goes on from position {}", answer["position"]),
        _ => format!("{name} has no loss to accept"),
    };
    Ok((answer, text))
}

pub async fn accept(client: &Client, name: &str) -> Result<Report> {
    call(client, name).await.map(|(answer, text)| Report::new(answer, text))
}

/// A database that fails holds up no other.
pub async fn accept_all(client: &Client) -> Result<Report> {
    let list = client.list(["databases"; 2], &[("team", client.team.as_deref())], None, usize::MAX).await?;
    let waiting = list["databases"].as_array().into_iter().flatten().filter(|it| !it["loss"].is_null());
    let calls = waiting
        .filter_map(|database| database["name"].as_str())
        .map(async |name| call(client, name).await.with_context(|| name.to_owned()));
    let outcomes: Vec<_> = stream::iter(calls).buffered(CALLS_AT_ONCE).collect().await;
    let line = |outcome: &Result<(Value, String)>| match outcome {
        Ok((_, text)) => text.clone(),
        Err(error) => format!("{error:#}"),
    };
    let lines = outcomes.iter().map(line).collect::<Vec<_>>().join("\n");
    ensure!(outcomes.iter().all(Result::is_ok), "not every database goes on:\n{lines}");
    let answers: Vec<_> = outcomes.into_iter().flatten().map(|(answer, _)| answer).collect();
    let text = if answers.is_empty() { "No database has a loss to accept" } else { &lines };
    Ok(Report::new(json!({"databases": answers}), text))
}
