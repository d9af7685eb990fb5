//! `tidewell top`: the busiest databases or teams.

use anyhow::Result;
use reqwest::Method;

use super::Target;
use super::print::Report;

#[derive(clap::Args)]
pub struct Options {
    /// List teams instead of databases
    #[arg(long)]
    teams: bool,
    #[command(flatten)]
    scope: Scope,
    /// Print the answer as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args, serde::Serialize)]
struct Scope {
    /// Only those that this node works for
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// At most this many
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: u32,
}

pub async fn run(Options { teams, scope, json, target }: Options) -> Result<()> {
    let client = target.connect()?;
    let busiest = client
        .json(client.api(Method::GET, &["busiest"])?.query(&scope).query(&[("team", &client.team)]))
        .await?;
    let columns = ["name", "team", "cpu_ms", "statements", "commits", "bytes_written"];
    Report::list(busiest, if teams { "teams" } else { "databases" }, &columns).print(json)
}
