//! `tidewell audit`: the management calls that changed or exported something.

use anyhow::Result;

use super::Target;
use super::print::Report;
use super::time::moment_or_day;

#[derive(clap::Args)]
pub struct Options {
    /// The start, such as 2027-01-01T12:00:00Z, or 2027-01-01 for the start of that day in UTC
    #[arg(long, value_name = "TIME", value_parser = moment_or_day)]
    from: Option<String>,
    /// Print the answer as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Options { from, json, target }: Options) -> Result<()> {
    let client = target.connect()?;
    let filter = [("team", client.team.as_deref()), ("from", from.as_deref())];
    let calls = client.list(["audit", "calls"], &filter, None, usize::MAX).await?;
    Report::list(calls, "calls", &["time", "by", "token", "team", "status", "method", "path", "body"])
        .print(json)
}
