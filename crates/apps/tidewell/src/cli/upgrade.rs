//! `tidewell upgrade`: follows a rolling upgrade, and ends it.

use std::time::{Duration, Instant};

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::Client;
use super::print::Report;

/// How long `finalize` waits for every node to record the new version.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL_EVERY: Duration = Duration::from_millis(200);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the cluster's version and each node's, and which node to restart next
    Status,
    /// Let the cluster use the new release's formats. No node can go back afterwards
    Finalize,
}

pub async fn run(command: Command, client: &Client) -> Result<Report> {
    match command {
        Command::Status => {
            let status = client.get(&["upgrade"]).await?;
            let columns = ["name", "role", "healthy", "version", "newest_version", "safe_to_restart"];
            let notes = [format!("The cluster uses version {}.", status["cluster_version"]), advice(&status)];
            Ok(Report::list(status, "nodes", &columns).with_notes(&notes))
        }
        Command::Finalize => {
            let mut status = client.call(Method::POST, &["upgrade", "finalize"], json!({})).await?;
            let began = Instant::now();
            while is_finalizing(&status) {
                anyhow::ensure!(began.elapsed() < PATIENCE, "{}", advice(&status));
                tokio::time::sleep(POLL_EVERY).await;
                status = client.get(&["upgrade"]).await?;
            }
            let text = format!("The cluster uses version {}.", status["cluster_version"]);
            Ok(Report::new(status, text))
        }
    }
}

fn is_finalizing(status: &Value) -> bool {
    status["cluster_version"] != status["required_version"]
}

fn advice(status: &Value) -> String {
    let names = |is_meant: &dyn Fn(&Value) -> bool| {
        let nodes = status["nodes"].as_array().into_iter().flatten().filter(|node| is_meant(node));
        nodes.filter_map(|node| node["name"].as_str()).collect::<Vec<_>>().join(", ")
    };
    let (required, newest) = (&status["required_version"], &status["newest_version"]);
    let ailing = names(&|node| node["healthy"] == false && node["retired"] == false);
    let late = names(&|node| node["required_version"] != *required && node["retired"] == false);
    if is_finalizing(status) && late.is_empty() {
        format!(
            "Version {required} is final, and comes into use once the store has taken the catalog's backup."
        )
    } else if is_finalizing(status) {
        format!(
            "Version {required} is final, and comes into use once these nodes have recorded it: {late}. \
             Each must run the new release with room on its disk, or be retired."
        )
    } else if let Some(next) = status["next"].as_str() {
        format!("Upgrade {next} next. Any node can still go back.")
    } else if !ailing.is_empty() {
        format!("Restart no other node until these are healthy: {ailing}.")
    } else if let Some(first) = status["older"][0].as_str() {
        format!(
            "Upgrade {first} next. Its role has no node to spare, so requests will wait while it restarts."
        )
    } else if newest != required {
        format!("Every node knows version {newest}. Run `tidewell upgrade finalize` to end the way back.")
    } else {
        "Every node knows that version and no newer one, so there is nothing to finalize.".into()
    }
}
