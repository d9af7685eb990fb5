//! `tidewell audit`: the management calls that changed or exported something.

use anyhow::Result;

use super::Target;
use super::print::Report;
use super::time::moment_or_day;

#[derive(clap::Args)]
pub struct Options {
    /// One team's log [default: all that the token reaches]
    #[arg(long, value_name = "NAME")]
    team: Option<String>,
    /// The start, such as 2027-01-01T12:00:00Z, or 2027-01-01 for the start of that day in UTC
    #[arg(long, value_name = "TIME", value_parser = moment_or_day)]
    from: Option<String>,
    /// Print the answer as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Options { team, from, json, target }: Options) -> Result<()> {
    let filter = [("team", team.as_deref()), ("from", from.as_deref())];
    let calls = target.connect()?.list(["audit", "calls"], &filter, None, usize::MAX).await?;
    Report::list(calls, "calls", &["time", "by", "team", "status", "method", "path", "body"]).print(json)
}
