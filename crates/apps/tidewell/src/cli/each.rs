//! `tidewell each`: migrations and queries, on each database of a group or a prefix.

use std::fs::File;
use std::io::Read;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use reqwest::Method;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::io::AsyncBufReadExt;
use tokio::time::Instant;
use tokio_util::io::StreamReader;

use super::Client;
use super::print::{Report, line, printable};
use super::statements::{Piece, Script};

const LOOK_EVERY: Duration = Duration::from_millis(300);
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// A management call's body can be no longer.
const SCRIPT_BYTES_MAX: usize = 64 << 10;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Apply a script once to each database, as one transaction. The cluster goes on with it if this command ends
    Migrate {
        /// Give - for standard input
        file: PathBuf,
        /// What each database records it as [default: the file's name, without its extension]
        #[arg(long, required_if_eq("file", "-"))]
        name: Option<String>,
        #[command(flatten)]
        selection: Selection,
        #[command(flatten)]
        manner: Manner,
    },
    /// Run a query on each database, and print its rows as they come, after its name
    Query {
        sql: String,
        #[command(flatten)]
        selection: Selection,
    },
    /// List the latest migrations
    List,
    /// Show a migration's progress and failures
    Show(Which),
    /// Stop a migration
    Stop(Which),
    /// Apply a migration to each of its databases that still lacks it
    Resume {
        #[command(flatten)]
        which: Which,
        #[command(flatten)]
        manner: Manner,
    },
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Selection {
    /// This group's databases
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    /// The databases whose names start with this. An empty one means all
    #[arg(long)]
    prefix: Option<String>,
}

#[derive(clap::Args)]
pub struct Which {
    name: String,
    /// If several have the name: the one that was started for this group
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    /// If several have the name: the one that was started for this prefix
    #[arg(long)]
    prefix: Option<String>,
}

#[derive(clap::Args)]
pub struct Manner {
    /// Stop once so many databases have failed [default: 1, or as before]
    #[arg(long, value_name = "N")]
    failures_max: Option<NonZeroU64>,
    /// Don't wait for its end
    #[arg(long)]
    detach: bool,
}

pub async fn run(manage: super::Manage<Command>) -> Result<()> {
    let (client, as_json) = (&manage.target.connect()?, manage.json);
    let (status, waits) = match manage.command {
        Command::Migrate { file, name, selection: Selection { group, prefix }, manner } => {
            let sql = read_script(&file).with_context(|| format!("reading {}", file.display()))?;
            let name = name.or_else(|| Some(file.file_stem()?.to_string_lossy().into()));
            let body = json!({"name": name, "sql": sql, "group": group, "prefix": prefix, "team": client.team, "failures_max": manner.failures_max});
            (client.post(&["migrations"], body).await?, !manner.detach)
        }
        Command::Query { sql, selection: Selection { group, prefix } } => {
            let body = json!({"sql": sql, "group": group, "prefix": prefix, "team": client.team});
            return query(client, body, as_json).await;
        }
        Command::List => {
            let columns = ["name", "state", "migrated", "failed", "total", "started_at", "group", "prefix"];
            return Report::list(list(client).await?, "migrations", &columns).print(as_json);
        }
        Command::Show(which) => (which.call(client, None).await?, false),
        Command::Stop(which) => (which.call(client, Some(("stop", json!({})))).await?, false),
        Command::Resume { which, manner } => {
            let body = json!({"failures_max": manner.failures_max});
            (which.call(client, Some(("resume", body))).await?, !manner.detach)
        }
    };
    let status = if waits { follow(client, status).await? } else { status };
    describe(status.clone(), as_json).print(as_json)?;
    ensure!(
        !waits || status["state"] == "done",
        "the migration has stopped. `tidewell each resume` goes on with it"
    );
    Ok(())
}

impl Which {
    /// Shows it, unless given an action and its body.
    async fn call(&self, client: &Client, action: Option<(&str, Value)>) -> Result<Value> {
        let request = match action {
            Some((action, body)) => {
                client.api(Method::POST, &["migrations", &self.name, action])?.json(&body)
            }
            None => client.api(Method::GET, &["migrations", &self.name])?,
        };
        let query = [("team", &client.team), ("group", &self.group), ("prefix", &self.prefix)];
        client.json(request.query(&query)).await
    }
}

fn read_script(file: &Path) -> Result<String> {
    let bytes: Box<dyn Read> =
        if file == "-" { Box::new(std::io::stdin()) } else { Box::new(File::open(file)?) };
    let (mut script, mut sql) = (Script::new(bytes)?, String::new());
    while let Some((number, piece)) = script.next()? {
        let Piece::Sql(statement) = piece else { bail!("line {number} is a shell's command, and not SQL") };
        sql.extend([&statement, "\n;"]);
        ensure!(sql.len() <= SCRIPT_BYTES_MAX, "the script is over 64 KiB: make it several migrations");
    }
    Ok(sql)
}

async fn list(client: &Client) -> Result<Value> {
    client.json(client.api(Method::GET, &["migrations"])?.query(&[("team", &client.team)])).await
}

/// Another job may have started one of the same name since, whose outcome says nothing of this one's.
async fn refresh(client: &Client, known: &Value) -> Result<Value> {
    let is_it = |it: &Value| ["name", "group", "prefix"].iter().all(|field| it[field] == known[field]);
    let name = known["name"].as_str().context("the answer has no name")?.into();
    let latest = Which { name, group: None, prefix: None }.call(client, None).await?;
    if is_it(&latest) {
        return Ok(latest);
    }
    let list = list(client).await?;
    let found = list["migrations"].as_array().into_iter().flatten().find(|it| is_it(it));
    found.cloned().context("the migration is no longer listed")
}

async fn follow(client: &Client, mut status: Value) -> Result<Value> {
    let mut heard = Instant::now();
    let bar = indicatif::ProgressBar::no_length();
    while status["state"] == "running" {
        status["total"].as_u64().inspect(|total| bar.set_length(*total));
        bar.set_position(status["migrated"].as_u64().unwrap_or(0));
        tokio::time::sleep(LOOK_EVERY).await;
        match refresh(client, &status).await {
            Ok(newer) => (status, heard) = (newer, Instant::now()),
            Err(_) if heard.elapsed() < SILENCE_MAX => {}
            Err(error) => return Err(error.context("the migration may still be running")),
        }
    }
    bar.finish_and_clear();
    Ok(status)
}

fn describe(mut status: Value, as_json: bool) -> Report {
    let failures = status
        .as_object_mut()
        .filter(|_| !as_json)
        .and_then(|fields| fields.remove("failures"))
        .unwrap_or_default();
    let note =
        |it: &Value| ["database", "message"].map(|field| it[field].as_str().unwrap_or_default()).join(": ");
    Report::fields(status).with_notes(&Vec::from_iter(failures.as_array().into_iter().flatten().map(note)))
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Line {
    database: String,
    columns: Vec<String>,
    rows: Vec<Vec<Box<RawValue>>>,
    message: Option<String>,
    done: bool,
}

async fn query(client: &Client, body: Value, as_json: bool) -> Result<()> {
    let response = client.send(client.api(Method::POST, &["queries"])?.json(&body)).await?;
    let mut lines = StreamReader::new(response.bytes_stream().map_err(std::io::Error::other)).lines();
    let (mut heading, mut failed) = (Vec::new(), 0);
    loop {
        let text = lines
            .next_line()
            .await
            .ok()
            .flatten()
            .context("the answer broke off before the last database")?;
        let Line { database, columns, rows, message, done } = serde_json::from_str(&text)?;
        failed += u64::from(message.is_some());
        if done {
            ensure!(failed == 0, "the query failed on {failed} of the databases");
            return Ok(());
        } else if as_json {
            line(&text)?;
        } else if let Some(message) = message {
            eprintln!("{database}: {}", printable(&message));
        } else {
            if columns != heading {
                heading = columns;
                print_row("database", heading.iter().cloned())?;
            }
            let cell = |value: Box<RawValue>| {
                serde_json::from_str(value.get()).unwrap_or_else(|_| value.get().to_owned())
            };
            rows.into_iter().try_for_each(|row| print_row(&database, row.into_iter().map(cell)))?;
        }
    }
}

fn print_row(first: &str, cells: impl Iterator<Item = String>) -> Result<()> {
    line(&cells.fold(first.to_owned(), |row, cell| row + "\t" + &printable(&cell)))
}
