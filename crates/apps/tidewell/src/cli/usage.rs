//! `tidewell usage`: what a database, a team or the cluster has used, by the hour.

use anyhow::Result;
use reqwest::Method;

use super::Target;
use super::print::{Report, line};
use super::time::moment_or_day;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    scope: Scope,
    /// Print the answer as JSON
    #[arg(long, conflicts_with = "csv")]
    json: bool,
    /// Print the answer as CSV
    #[arg(long)]
    csv: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args, serde::Serialize)]
struct Scope {
    /// One database [default: all that the token reaches]
    #[arg(long, value_name = "NAME")]
    database: Option<String>,
    /// The start, such as 2027-01-01T12:00:00Z, or 2027-01-01 for the start of that day in UTC
    #[arg(long, value_name = "TIME", value_parser = moment_or_day)]
    from: Option<String>,
    /// The end
    #[arg(long, value_name = "TIME", value_parser = moment_or_day)]
    to: Option<String>,
    /// Give the span's totals for each team or each database, in place of its hours
    #[arg(long, value_parser = ["team", "database"], conflicts_with = "database")]
    by: Option<String>,
}

pub async fn run(Options { mut scope, json, csv, target }: Options) -> Result<()> {
    let client = target.connect()?;
    scope.database = scope.database.map(|name| client.full_name(&name));
    let request = client.api(Method::GET, &["usage"])?.query(&scope).query(&[("team", &client.team)]);
    if csv {
        return line(client.send(request.query(&[("format", "csv")])).await?.text().await?.trim_end());
    }
    let (list, label) = if scope.by.is_some() { ("totals", "name") } else { ("hours", "hour") };
    let columns = [&[label][..], &tidewell_gateway::USAGE_FIGURES].concat();
    Report::list(client.json(request).await?, list, &columns).print(json)
}
