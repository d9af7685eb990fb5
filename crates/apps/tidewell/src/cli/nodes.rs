//! `tidewell nodes`: the management calls on nodes.

use anyhow::{Result, ensure};
use reqwest::Method;
use serde_json::{Value, json};

use super::Client;
use super::print::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the nodes and their health
    List,
    /// Move a node's work away
    Drain { name: String },
    /// Let a drained node take work again
    Undrain { name: String },
    /// Go on without the silent log nodes and catalog members, until they return. This can lose commits if another
    /// node's disk has been restored from a copy
    GoOn,
    /// Declare a node's disk lost for good
    Retire {
        name: String,
        /// Do it even to a log node that is running, or while the catalog is waiting for this member
        #[arg(long)]
        force: bool,
    },
}

/// Whether the promise of two zones holds, if log nodes name enough zones for it.
fn binding(list: &Value) -> Option<&'static str> {
    let logs =
        list["nodes"].as_array()?.iter().filter(|node| node["role"] == "log" && node["retired"] == false);
    let zones = std::collections::BTreeSet::from_iter(logs.filter_map(|node| node["zone"].as_str()));
    match list["zones_bind"].as_bool()? {
        true => Some("zones bind: every commit is in two zones"),
        false => (zones.len() >= 3).then_some(
            "a commit may still be in one zone. That ends once the upgrade is final, every awake database has heard of \
             the three zones, and its earlier commits are uploaded",
        ),
    }
}

pub async fn run(command: Command, client: &Client) -> Result<Report> {
    let (method, name, action, outcome) = match command {
        Command::List => {
            let columns = [
                "name",
                "role",
                "address",
                "machine",
                "healthy",
                "databases",
                "cpu_cores",
                "version",
                "newest_version",
                "safe_to_restart",
            ];
            let list = client.get(&["nodes"]).await?;
            let nodes = list["nodes"].as_array().into_iter().flatten();
            let mut notes: Vec<_> =
                nodes.flat_map(|node| [idleness(node), trouble(node)]).flatten().collect();
            let risks = list["zone_risks"].as_array().into_iter().flatten().map(|risk| &risk["message"]);
            notes.extend(
                risks
                    .chain([&list["witness_risk"], &list["waiting"]])
                    .filter_map(Value::as_str)
                    .map(String::from),
            );
            notes.extend(binding(&list).map(String::from));
            return Ok(Report::list(list, "nodes", &columns).with_notes(&notes));
        }
        Command::GoOn => {
            let answer = client.call(Method::POST, &["nodes", "go-on"], json!({})).await?;
            let names = answer["without"].as_array().into_iter().flatten().filter_map(Value::as_str);
            let text = match names.collect::<Vec<_>>().join(", ") {
                names if names.is_empty() => "no log node or catalog member is silent".into(),
                names => format!("the cluster goes on without {names}. Each rejoins when it is started"),
            };
            return Ok(Report::new(answer, text));
        }
        Command::Drain { name } => {
            (Method::POST, name, "drain", "takes no new work, and is handing over what it has")
        }
        Command::Undrain { name } => (Method::DELETE, name, "drain", "takes work again"),
        Command::Retire { name, force } => {
            if !force {
                refuse_a_slip(client, &name).await?;
            }
            (Method::POST, name, "retire", "has had its disk retired")
        }
    };
    Ok(Report::new(
        client.call(method, &["nodes", &name, action], json!({})).await?,
        format!("{name} {outcome}"),
    ))
}

/// Why a node takes no work.
fn idleness(node: &Value) -> Option<String> {
    let reason = match ["retired", "alive", "draining"].map(|field| node[field] == true) {
        [true, true, _] => "is retired, and takes no work until it starts on an empty folder",
        [true, false, _] => "is retired, and its copies have yet to be made again",
        [false, false, _] if node["awaited"] == true => "is down, and is waited for",
        [false, false, _] if node["given_up"] == true => "is down, and the cluster goes on without it",
        [false, _, true] => "is draining",
        [false, false, false] => "is down",
        [false, true, false] => return None,
    };
    Some(format!("{} {reason}", node["name"].as_str()?))
}

/// Such as `page-1 is replaced: the link to the store is cut`.
fn trouble(node: &Value) -> Option<String> {
    let link = |link: &Value| {
        Some(format!("the link to {} is {}", link["peer"].as_str()?, link["condition"].as_str()?))
    };
    let links: Vec<_> = node["bad_links"].as_array()?.iter().filter_map(link).collect();
    let measure = node["measure"].as_str().map(|measure| format!(" is {measure}")).unwrap_or_default();
    let name = node["name"].as_str().filter(|_| !links.is_empty())?;
    Some(format!("{name}{measure}: {}", links.join("; ")))
}

/// A slip of one digit, when one node is dead already, would give up two of some commits' three copies.
async fn refuse_a_slip(client: &Client, name: &str) -> Result<()> {
    let list = client.get(&["nodes"]).await?;
    ensure!(
        list["catalog_serves"] != false,
        "{}. To declare {name}'s disk lost for good now, give --force",
        list["waiting"].as_str().unwrap_or_default()
    );
    let mut nodes = list["nodes"].as_array().into_iter().flatten();
    ensure!(
        !nodes.any(|node| node["name"] == name && node["role"] == "log" && node["alive"] == true),
        "{name} is running, and retiring its disk can't be undone. If it has just died, try again in 5 s; \
         to remove it, drain and stop it; or give --force"
    );
    Ok(())
}
