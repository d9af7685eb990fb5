//! `tidewell db`: the management calls on databases.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use reqwest::Method;
use serde_json::{Value, json};

use super::print::Report;
use super::token::{Terms, token};
use super::{Client, files, losses, teams};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an empty database
    Create {
        name: String,
        #[command(flatten)]
        settings: NewSettings,
    },
    /// Create a database from a SQLite file or a SQL dump
    Import {
        name: String,
        /// A -wal file beside it is picked up. Give - for standard input
        file: PathBuf,
        /// The digits with which it turns reals into text: 15 as libSQL on x86-64, 15-portable as SQLite 3.47 to 3.51,
        /// or 17 [default: as its source did]
        #[arg(long, value_parser = files::parse_digits)]
        real_digits: Option<tidewell_engine::Digits>,
        /// Its group [default: `default`]
        #[arg(long, value_name = "NAME")]
        group: Option<String>,
    },
    /// Save a consistent SQLite file of a database
    Export {
        name: String,
        /// Give - for standard output [default: NAME.db]
        file: Option<PathBuf>,
        #[command(flatten)]
        point: Point,
        /// Replace the file if it exists
        #[arg(long)]
        force: bool,
    },
    /// List databases, without waking them
    List {
        /// Only names that start with this
        #[arg(long, default_value = "")]
        prefix: String,
        /// Only this group's
        #[arg(long, value_name = "NAME")]
        group: Option<String>,
        /// Only names that sort after this one
        #[arg(long, value_name = "NAME")]
        after: Option<String>,
        /// At most this many [default: all]
        #[arg(long, value_name = "N")]
        limit: Option<std::num::NonZeroUsize>,
    },
    /// Show a database's state, without waking it
    Show { name: String },
    /// Print the URL to give a libSQL client
    Url { name: String },
    /// Change a database's settings
    Configure {
        name: String,
        #[command(flatten)]
        settings: ChangedSettings,
    },
    /// Give a database another name. Its open transactions are aborted, and its own tokens need making again
    Rename { name: String, new_name: String },
    /// Make a database idle now
    Suspend {
        name: String,
        /// Also drop it from every cache, so that the next wake is fully cold
        #[arg(long)]
        evict: bool,
    },
    /// Copy a database's used pages to its page server's disk, so that its next wakes are quick
    Warm { name: String },
    /// Let a database that was set aside for crashing computes run SQL again
    Reinstate { name: String },
    /// Let a database go on without the commits that its log has lost. They can't be brought back afterwards
    AcceptLoss {
        #[arg(required_unless_present = "all")]
        name: Option<String>,
        /// Every database that waits for lost log disks
        #[arg(long, conflicts_with = "name")]
        all: bool,
    },
    /// Create a database that starts from another and shares its stored pages. It takes the source's settings, but for --delete-protection
    Branch {
        source: String,
        name: String,
        #[command(flatten)]
        point: Point,
        #[command(flatten)]
        settings: NewSettings,
    },
    /// Create an independent copy of a database. It takes the source's settings, but for --delete-protection
    Copy {
        source: String,
        name: String,
        #[command(flatten)]
        settings: NewSettings,
    },
    /// Put a database back to an earlier point, as a new commit
    #[command(mut_group("Point", |group| group.required(true)))]
    Restore {
        name: String,
        #[command(flatten)]
        point: Point,
    },
    /// Make a branch what its parent is now. It keeps its URL and tokens, and what it was can be undeleted under another name
    Reset { name: String },
    /// Show how a database's schema differs from its parent's
    Diff {
        name: String,
        /// Compare it with this database instead
        #[arg(long, value_name = "NAME")]
        against: Option<String>,
    },
    /// Set when a database is deleted by itself
    Expire {
        name: String,
        /// From now, or `none`
        #[arg(value_parser = teams::limit)]
        seconds: teams::Limit,
    },
    /// Make a token that reaches only this database's SQL
    Token {
        name: String,
        #[command(flatten)]
        terms: Terms,
    },
    /// Revoke every token made for a database so far
    RevokeTokens { name: String },
    /// Show what a database has used so far. `tidewell usage` has it by the hour
    Usage { name: String },
    /// List a database's statements, the costliest first
    Statements { name: String },
    /// List a database's running statements, and the holder of its write lock
    Running { name: String },
    /// List a database's latest requests that took over a second, or one request's reads of the object store
    Slow { name: String, request_id: Option<String> },
    /// Cancel a statement that `db running` lists, and roll back its transaction
    Cancel { name: String, id: String },
    /// List the deleted databases that can be brought back
    Deleted,
    /// Bring back the database that was last deleted under a name
    Undelete {
        name: String,
        /// Give it another name
        #[arg(long = "as", value_name = "NAME")]
        new_name: Option<String>,
        /// Another of that name, from `db deleted`
        #[arg(long)]
        id: Option<String>,
    },
    /// Erase every deleted database of a name now
    Erase {
        name: String,
        /// Don't ask first. It asks only on a terminal
        #[arg(long, short)]
        yes: bool,
    },
    /// Delete a database. It can be undeleted for as long as its history window
    Delete {
        name: String,
        /// Delete it for good at once
        #[arg(long)]
        erase: bool,
        /// Don't ask first. It asks only on a terminal
        #[arg(long, short)]
        yes: bool,
    },
}

#[derive(clap::Args, serde::Serialize)]
pub struct Settings {
    /// Suspend it after this long without a request
    #[arg(long, value_name = "MS")]
    idle_timeout_ms: Option<u64>,
    /// How far back a branch or a restore can reach
    #[arg(long, value_name = "MS")]
    history_ms: Option<u64>,
    /// Take BEGIN for BEGIN CONCURRENT, so that an ORM's transactions overlap. A COMMIT can then fail on a conflict
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    concurrent_transactions: Option<bool>,
    /// Refuse to delete it
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    delete_protection: Option<bool>,
    /// The size beyond which no commit may grow it, or `none`
    #[arg(long, value_name = "BYTES", value_parser = teams::limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    size_limit_bytes: Option<teams::Limit>,
}

#[derive(clap::Args, serde::Serialize)]
pub struct NewSettings {
    /// Delete it after so long [default: never]
    #[arg(long, value_name = "SECONDS")]
    expires_in_s: Option<u64>,
    /// Its group [default: its source's, or `default`]
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    #[command(flatten)]
    #[serde(flatten)]
    settings: Settings,
}

#[derive(clap::Args, serde::Serialize)]
pub struct ChangedSettings {
    /// Refuse all SQL
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    block_reads: Option<bool>,
    /// Refuse commits
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    block_writes: Option<bool>,
    #[command(flatten)]
    #[serde(flatten)]
    settings: Settings,
}

#[derive(clap::Args, serde::Serialize)]
#[group(multiple = false)]
pub struct Point {
    /// A position in the history window
    #[arg(long, value_name = "N")]
    position: Option<u64>,
    /// A time in the history window, such as 2027-01-05T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = super::time::moment)]
    timestamp: Option<String>,
}

impl Command {
    /// The database that it changes, or that it makes another from.
    fn subject(&self) -> Option<&str> {
        match self {
            Self::Configure { name, .. }
            | Self::Suspend { name, .. }
            | Self::Rename { name, .. }
            | Self::Warm { name }
            | Self::Restore { name, .. }
            | Self::Reset { name }
            | Self::Expire { name, .. }
            | Self::RevokeTokens { name }
            | Self::AcceptLoss { name: Some(name), .. }
            | Self::Delete { name, .. }
            | Self::Branch { source: name, .. }
            | Self::Copy { source: name, .. } => Some(name),
            _ => None,
        }
    }
}

/// The options that were given. Null lifts a size limit.
fn given(settings: &impl serde::Serialize) -> Value {
    let mut body = json!(settings);
    if let Some(fields) = body.as_object_mut() {
        fields.retain(|name, value| !value.is_null() || name == "size_limit_bytes");
    }
    body
}

fn with_source(settings: &NewSettings, from: Value) -> Value {
    let mut body = given(settings);
    body["from"] = given(&from);
    body
}

pub async fn run(command: Command, client: &Client) -> Result<Report> {
    let client = &match command.subject() {
        Some(name) => client.bound_to(name).await?,
        None => client.clone(),
    };
    let create = async |name: &str, mut body: Value| {
        body["name"] = name.into();
        body["team"] = json!(client.team);
        located(
            client,
            name,
            "Created",
            client.json(client.api(Method::POST, &["databases"])?.json(&body)).await?,
        )
    };
    Ok(match command {
        Command::Create { name, settings } => create(&name, given(&settings)).await?,
        Command::Branch { source, name, point, settings } => {
            let mut from = json!(point);
            from["database"] = client.full_name(&source).into();
            create(&name, with_source(&settings, from)).await?
        }
        Command::Copy { source, name, settings } => {
            create(
                &name,
                with_source(&settings, json!({"database": client.full_name(&source), "copy": true})),
            )
            .await?
        }
        Command::Import { name, file, real_digits, group } => located(
            client,
            &name,
            "Imported",
            files::import(client, &name, &file, real_digits, group).await?,
        )?,
        Command::Export { name, file, point, force } => {
            let file = file.unwrap_or_else(|| format!("{name}.db").into());
            files::export(client, &name, &file, &point, force).await?
        }
        Command::List { prefix, group, after, limit } => {
            let list = client
                .list(
                    ["databases"; 2],
                    &[
                        ("prefix", Some(&prefix)),
                        ("group", group.as_deref()),
                        ("team", client.team.as_deref()),
                    ],
                    after,
                    limit.map_or(usize::MAX, usize::from),
                )
                .await?;
            let has_loss = list["databases"].as_array().into_iter().flatten().any(|it| !it["loss"].is_null());
            let columns = ["name", "state", "size_bytes", "loss"];
            Report::list(list, "databases", &columns[..if has_loss { 4 } else { 3 }])
        }
        Command::Show { name } => Report::fields(client.get(&["databases", &name]).await?),
        Command::Url { name } => {
            client.get(&["databases", &name]).await?;
            let url = client.url(&["db", &name, ""])?;
            Report::new(json!({"url": url.as_str()}), url)
        }
        Command::Configure { name, settings } => Report::fields(
            client.json(client.api(Method::PATCH, &["databases", &name])?.json(&given(&settings))).await?,
        ),
        Command::Suspend { name, evict } => {
            let answer = client.post(&["databases", &name, "suspend"], json!({"evict": evict})).await?;
            Report::new(answer, format!("{name} is idle"))
        }
        Command::Rename { name, new_name } => {
            let answer = client.post(&["databases", &name, "rename"], json!({"name": new_name})).await?;
            located(client, &new_name, &format!("Renamed {name} to"), answer)?
        }
        Command::Warm { name } => {
            let answer = client.post(&["databases", &name, "warm"], json!({})).await?;
            Report::new(answer, format!("{name} is warm"))
        }
        Command::Reinstate { name } => {
            let answer = client.post(&["databases", &name, "reinstate"], json!({})).await?;
            Report::new(answer, format!("{name} is in service"))
        }
        Command::AcceptLoss { name: Some(name), .. } => losses::accept(client, &name).await?,
        Command::AcceptLoss { name: None, .. } => losses::accept_all(client).await?,
        Command::Restore { name, point } => {
            let answer = client.post(&["databases", &name, "restore"], json!(point)).await?;
            let text = format!("Restored {name}, as position {}", answer["position"]);
            Report::new(answer, text)
        }
        Command::Reset { name } => {
            located(client, &name, "Reset", client.post(&["databases", &name, "reset"], json!({})).await?)?
        }
        Command::Diff { name, against } => super::diff::diff(client, &name, against).await?,
        Command::Expire { name, seconds } => {
            let request = client.api(Method::PUT, &["databases", &name, "expiry"])?;
            Report::fields(client.json(request.json(&json!({"expires_in_s": seconds}))).await?)
        }
        Command::Token { name, terms } => {
            token(client.post(&["databases", &name, "tokens"], terms.body()).await?)
        }
        Command::RevokeTokens { name } => {
            let answer = client.json(client.api(Method::DELETE, &["databases", &name, "tokens"])?).await?;
            Report::new(answer, format!("Revoked the tokens of {name}"))
        }
        Command::Usage { name } => Report::fields(client.get(&["databases", &name, "usage"]).await?),
        Command::Delete { name, erase, yes } => {
            confirm_deletion(&name, erase, yes)?;
            let request = client.api(Method::DELETE, &["databases", &name])?.query(&[("erase", erase)]);
            Report::new(client.json(request).await?, format!("Deleted {name}"))
        }
        Command::Statements { name } => {
            let columns = ["calls", "cpu_ms", "pages_ms", "lock_ms", "log_ms", "rows_read", "sql"];
            Report::list(client.get(&["databases", &name, "statements"]).await?, "statements", &columns)
        }
        Command::Running { name } => {
            let columns = ["id", "state", "age_ms", "holds_lock", "sql"];
            Report::list(client.get(&["databases", &name, "running"]).await?, "running", &columns)
        }
        Command::Slow { name, request_id } => {
            let list = client.get(&["databases", &name, "slow"]).await?;
            let Some(id) = request_id else {
                let columns =
                    ["id", "time", "outcome", "cpu_ms", "pages_ms", "lock_ms", "log_ms", "other_ms", "sql"];
                let suggestions: Option<Vec<String>> = serde_json::from_value(list["suggestions"].clone())?;
                return Ok(
                    Report::list(list, "requests", &columns).with_notes(&suggestions.unwrap_or_default())
                );
            };
            let mut requests = list["requests"].as_array().into_iter().flatten();
            let request = requests.find(|it| it["id"] == id.trim().to_lowercase());
            let request =
                request.ok_or_else(|| anyhow::anyhow!("no slow request of {name} has the id {id:?}"))?;
            let columns = ["start_ms", "queued_ms", "store_ms", "bytes", "reason", "succeeded"];
            Report::list(request.clone(), "store_reads", &columns)
        }
        Command::Cancel { name, id } => {
            let answer =
                client.json(client.api(Method::DELETE, &["databases", &name, "running", &id])?).await?;
            Report::new(answer, format!("Cancelled {id}"))
        }
        Command::Deleted => {
            let list =
                client.list(["deleted"; 2], &[("team", client.team.as_deref())], None, usize::MAX).await?;
            Report::list(list, "deleted", &["name", "id", "size_bytes", "deleted_at", "erased_at"])
        }
        Command::Undelete { name, new_name, id } => {
            let ids = deleted_ids(client, &name).await?;
            let id = id.map_or_else(|| ids[0].clone(), |id| id.trim().to_lowercase());
            ensure!(
                ids.contains(&id),
                "no deleted database named {name} has the id {id}: `db deleted` lists them"
            );
            let answer = client.post(&["deleted", &id, "undelete"], json!({"name": new_name})).await?;
            located(client, new_name.as_ref().unwrap_or(&name), "Undeleted", answer)?
        }
        Command::Erase { name, yes } => {
            let ids = deleted_ids(client, &name).await?;
            confirm_deletion(&name, true, yes)?;
            for id in &ids {
                client.json(client.api(Method::DELETE, &["deleted", id])?).await?;
            }
            Report::new(json!({"erased": ids}), format!("Erased {name}"))
        }
    })
}

/// The last to be deleted comes first.
async fn deleted_ids(client: &Client, name: &str) -> Result<Vec<String>> {
    ensure!(!name.is_empty(), "a name can't be empty");
    let list =
        client.list(["deleted"; 2], &[("name", Some(&client.full_name(name)))], None, usize::MAX).await?;
    let facts = |it: &Value| Some((it["deleted_at"].as_str()?.parse().ok()?, it["id"].as_str()?.to_owned()));
    let mut found: Vec<(jiff::Timestamp, _)> =
        list["deleted"].as_array().into_iter().flatten().filter_map(facts).collect();
    ensure!(!found.is_empty(), "there is no deleted database named {name}; it may have been erased");
    found.sort();
    Ok(found.into_iter().rev().map(|(_, id)| id).collect())
}

fn confirm_deletion(name: &str, is_final: bool, yes: bool) -> Result<()> {
    if yes || !std::io::stdin().is_terminal() {
        return Ok(());
    }
    let way_back = if is_final {
        "This can't be undone"
    } else {
        "`db undelete` works for as long as its history window"
    };
    eprint!("Delete {name}? {way_back}. [y/N] ");
    let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(["y", "yes"].contains(&&*answer.trim().to_lowercase()), "{name} was not deleted");
    Ok(())
}

fn located(client: &Client, name: &str, verb: &str, mut answer: Value) -> Result<Report> {
    // The admin's name for it ends in its team's, if another team had the name first.
    let url = client.url(&["db", answer["name"].as_str().unwrap_or(name), ""])?;
    answer["url"] = url.as_str().into();
    Ok(Report::new(answer, format!("{verb} {name}, at {url}")))
}
