//! `tidewell nodes`: the management calls on nodes.

use anyhow::{Result, ensure};
use reqwest::Method;
use serde_json::json;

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
    /// Declare a node's disk lost for good
    Retire {
        name: String,
        /// Do it even to a healthy log node, or while the catalog is waiting for this member
        #[arg(long)]
        force: bool,
    },
}

pub async fn run(command: Command, client: &Client) -> Result<Report> {
    let (method, name, action, outcome) = match command {
        Command::List => {
            let columns = ["name", "role", "address", "machine", "healthy", "databases"];
            return Ok(Report::list(client.get(&["nodes"]).await?, "nodes", &columns));
        }
        Command::Drain { name } => {
            (Method::POST, name, "drain", "takes no new work, and is handing over what it has")
        }
        Command::Undrain { name } => (Method::DELETE, name, "drain", "takes work again"),
        Command::Retire { name, force } => {
            if !force {
                refuse_healthy_log_node(client, &name).await?;
            }
            (Method::POST, name, "retire", "has had its disk retired")
        }
    };
    Ok(Report::new(
        client.call(method, &["nodes", &name, action], json!({})).await?,
        format!("{name} {outcome}"),
    ))
}

/// A slip of one digit, when one node is dead already, would give up two of some commits' three copies.
async fn refuse_healthy_log_node(client: &Client, name: &str) -> Result<()> {
    let list = client.get(&["nodes"]).await?;
    let mut nodes = list["nodes"].as_array().into_iter().flatten();
    ensure!(
        !nodes.any(|node| node["name"] == name && node["role"] == "log" && node["healthy"] == true),
        "{name} is healthy, and retiring its disk can't be undone. If it has just died, try again in 5 s; \
         to remove it, drain and stop it; or give --force"
    );
    Ok(())
}
