//! `tidewell teams`: the management calls on teams.

use anyhow::Result;
use reqwest::Method;
use serde_json::json;

use super::Client;
use super::print::Report;
use super::token::token;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a team, and print its token
    Create {
        name: String,
        #[command(flatten)]
        quota: Limits,
    },
    /// List the teams
    List,
    /// Show a team's quota and totals
    Show { name: String },
    /// Change a team's quota. A limit that is left out stays as it is
    Quota {
        name: String,
        #[command(flatten)]
        quota: Limits,
    },
    /// Refuse a team's new transactions, exports, syncs, branches and copies. Its data and tokens stay
    Block { name: String },
    /// Lift a team's block
    Unblock { name: String },
    /// Delete a team whose databases have all been erased. Its name can't be used again
    Delete { name: String },
    /// Make another token for a team
    Token { name: String },
    /// Revoke every token made so far for a team, and for its databases
    RevokeTokens {
        name: String,
        /// Leave its databases' tokens valid. After a leak, some of those may be the thief's
        #[arg(long)]
        keep_database_tokens: bool,
    },
    /// Show the quota and totals of the token's own team, or the cluster's totals
    Mine,
}

#[derive(clap::Args, serde::Serialize)]
pub struct Limits {
    /// The most databases that it may have, or `none`
    #[arg(long, value_name = "N", value_parser = limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    databases: Option<Limit>,
    /// The most bytes that they may store, or `none`
    #[arg(long, value_name = "BYTES", value_parser = limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    stored_bytes: Option<Limit>,
    /// The most that may be awake at once, or `none`
    #[arg(long, value_name = "N", value_parser = limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    awake: Option<Limit>,
    /// The longest idle timeout that a database may be given, or `none`
    #[arg(long, value_name = "MS", value_parser = limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    idle_timeout_ms: Option<Limit>,
    /// The longest history that a database may be given, or `none`
    #[arg(long, value_name = "MS", value_parser = limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    history_ms: Option<Limit>,
    #[command(flatten)]
    #[serde(skip_serializing_if = "Option::is_none")]
    monthly: Option<Monthly>,
}

#[derive(clap::Args, serde::Serialize)]
pub struct Monthly {
    /// The most CPU time in a UTC month, or `none`
    #[arg(long = "monthly-cpu-ms", value_name = "MS", value_parser = limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    cpu_ms: Option<Limit>,
    /// The most rows read in a UTC month, or `none`
    #[arg(long = "monthly-rows-read", value_name = "N", value_parser = limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_read: Option<Limit>,
    /// The most rows written in a UTC month, or `none`
    #[arg(long = "monthly-rows-written", value_name = "N", value_parser = limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_written: Option<Limit>,
    /// The most bytes written in a UTC month, or `none`
    #[arg(long = "monthly-bytes-written", value_name = "BYTES", value_parser = limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    bytes_written: Option<Limit>,
    /// The most bytes sent in a UTC month, or `none`
    #[arg(long = "monthly-bytes-sent", value_name = "BYTES", value_parser = limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    bytes_sent: Option<Limit>,
}

/// Holds nothing for no limit.
#[derive(Clone, serde::Serialize)]
pub struct Limit(Option<u64>);

pub fn limit(text: &str) -> Result<Limit, &'static str> {
    let most = (text != "none").then(|| text.parse()).transpose();
    most.map(Limit).map_err(|_| "give a whole number, or `none`")
}

pub async fn run(command: Command, client: &Client) -> Result<Report> {
    Ok(match command {
        Command::Create { name, quota } => {
            token(client.post(&["teams"], json!({"name": name, "quota": quota})).await?)
        }
        Command::List => {
            let columns = [
                "name",
                "totals/databases",
                "totals/awake",
                "totals/stored_bytes",
                "charged_bytes",
                "blocked",
            ];
            Report::list(client.list(["teams"; 2], &[], None, usize::MAX).await?, "teams", &columns)
        }
        Command::Show { name } => Report::fields(client.get(&["teams", &name]).await?),
        Command::Quota { name, quota } => {
            let request = client.api(Method::PUT, &["teams", &name, "quota"])?;
            Report::fields(client.json(request.json(&quota)).await?)
        }
        Command::Block { name } => Report::new(
            client.json(client.api(Method::POST, &["teams", &name, "block"])?).await?,
            format!("Blocked {name}"),
        ),
        Command::Unblock { name } => Report::new(
            client.json(client.api(Method::DELETE, &["teams", &name, "block"])?).await?,
            format!("Unblocked {name}"),
        ),
        Command::Token { name } => token(client.post(&["teams", &name, "tokens"], json!({})).await?),
        Command::RevokeTokens { name, keep_database_tokens } => {
            let request = client.api(Method::DELETE, &["teams", &name, "tokens"])?;
            let answer =
                client.json(request.query(&[("keep_database_tokens", keep_database_tokens)])).await?;
            let more = if keep_database_tokens { "" } else { " and of its databases" };
            Report::new(answer, format!("Revoked the tokens of {name}{more}"))
        }
        Command::Delete { name } => Report::new(
            client.json(client.api(Method::DELETE, &["teams", &name])?).await?,
            format!("Deleted {name}"),
        ),
        Command::Mine => Report::fields(match &client.team {
            Some(team) => client.get(&["teams", team]).await?,
            None => client.get(&["account"]).await?,
        }),
    })
}
