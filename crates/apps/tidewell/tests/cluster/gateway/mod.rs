//! What the gateway adds: the protocol's variants, access, fail-over as clients see it, history, and the console.

mod access;
mod activity;
mod blocks;
mod budgets;
mod clocks;
mod connections;
mod console_changes;
mod crashes;
mod fail_over;
mod history;
mod http2;
mod lost;
mod mistakes;
mod operations;
mod preview_tokens;
mod protection;
mod quotas;
mod revocation;
mod sizes;
mod tools;
mod transactions;
mod usage;
mod wakes;

use std::fmt::Debug;
use std::time::Duration;

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, Failure, eventually};
use tokio::process::Command;

use crate::clients::install::install;
use crate::{start, succeeds};

/// A command that runs one of this folder's scripts against a cluster.
async fn script(name: &str, source: &str, cluster: &Cluster) -> Command {
    let (dir, api) = (install("gateway").await, cluster.api());
    std::fs::write(dir.join(name), source).unwrap();
    let mut node = Command::new("node");
    node.arg(name).current_dir(dir).env("GATEWAY", api.url).env("TOKEN", api.token).kill_on_drop(true);
    node
}

#[track_caller]
fn refused<T: Debug>(outcome: Result<T, Failure>, status: u16, code: &str) -> String {
    let failure = outcome.expect_err(code);
    assert_eq!((failure.status, failure.code.as_str()), (status, code), "{}", failure.message);
    failure.message
}

fn second_gateway(cluster: &Cluster) -> Api {
    Api::new(&cluster.manifest().gateways[1], &cluster.api().token)
}

/// The same gateway, under the token that a call gives.
async fn with_new_token(api: &Api, path: &str, body: Value) -> Api {
    api.with_token(api.post(path, body).await["token"].as_str().unwrap())
}

/// Starts `work` while every member of the catalog is paused.
async fn with_catalog_silent<T>(cluster: &Cluster, silence: Duration, work: impl Future<Output = T>) -> T {
    let members = cluster.names("catalog");
    members.iter().for_each(|member| cluster.pause(member));
    let resume = async {
        tokio::time::sleep(silence).await;
        members.iter().for_each(|member| cluster.resume(member));
    };
    tokio::join!(work, resume).0
}

async fn until_metric(cluster: &Cluster, name: &str, value: f64) {
    eventually(name, async || cluster.metric("gateway-1", name).await == Some(value)).await;
}

fn execute(sql: &str) -> Value {
    json!({"type": "execute", "stmt": {"sql": sql}})
}

#[tokio::test]
async fn every_variant_of_the_protocol_works_through_a_real_client() {
    let cluster = start(&[]).await;
    succeeds(&mut script("variants.js", include_str!("variants.js"), &cluster).await).await;
}

#[tokio::test]
async fn the_meter_agrees_with_a_counting_proxy() {
    let cluster = start(&[]).await;
    succeeds(&mut script("meter.js", include_str!("meter.js"), &cluster).await).await;
}

#[tokio::test]
async fn the_console_sets_a_budget_and_shows_what_is_left() {
    in_a_browser("console-budgets.js", include_str!("console-budgets.js")).await;
}

#[tokio::test]
async fn a_socket_keeps_the_protocols_rules() {
    let cluster = start(&[]).await;
    succeeds(&mut script("socket.js", include_str!("socket.js"), &cluster).await).await;
}

async fn in_a_browser(name: &str, source: &str) {
    in_a_browser_with(name, source, &[]).await;
}

/// Needs Chromium, which only a system's package manager can install. CI does, and sets `CI`.
async fn in_a_browser_with(name: &str, source: &str, variables: &[(&str, &str)]) {
    let path = std::env::var_os("PATH").unwrap();
    let candidates = std::env::split_paths(&path)
        .flat_map(|dir| ["chromium", "chromium-browser", "google-chrome"].map(|name| dir.join(name)));
    let Some(chromium) = candidates.into_iter().find(|file| file.exists()) else {
        assert!(std::env::var_os("CI").is_none(), "Chromium is not installed");
        return eprintln!("the console is not tested, since Chromium is not installed");
    };
    let cluster = start(&[]).await;
    succeeds(script(name, source, &cluster).await.env("CHROMIUM", chromium).envs(variables.iter().copied()))
        .await;
}

#[tokio::test]
async fn the_console_works_in_a_browser() {
    in_a_browser("console.js", include_str!("console.js")).await;
}

#[tokio::test]
async fn the_console_browses_and_downloads_rows_exactly() {
    in_a_browser("console-rows.js", include_str!("console-rows.js")).await;
}

#[tokio::test]
async fn the_console_sorts_databases_across_pages() {
    in_a_browser("console-sorting.js", include_str!("console-sorting.js")).await;
}

#[tokio::test]
async fn the_console_bears_a_new_users_mistakes() {
    in_a_browser("console-mistakes.js", include_str!("console-mistakes.js")).await;
}

#[tokio::test]
async fn the_console_explains_failures_and_keeps_teams_apart() {
    in_a_browser("console-failures.js", include_str!("console-failures.js")).await;
}

#[tokio::test]
async fn the_console_opens_no_namesake() {
    in_a_browser("console-namesakes.js", include_str!("console-namesakes.js")).await;
}
