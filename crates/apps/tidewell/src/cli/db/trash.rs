//! Which deleted databases a name means. In the trash, several teams' can have the same plain name.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use tidewell_wire::names::{join, split};

use crate::cli::Client;

#[derive(Deserialize)]
struct Deleted {
    id: String,
    team: Option<String>,
    deleted_at: String,
}

/// Gives their one full name, and their ids. The last to be deleted comes first.
pub async fn find(client: &Client, name: &str, id: Option<String>) -> Result<(String, Vec<String>)> {
    ensure!(!name.is_empty(), "a name can't be empty");
    let mut list =
        client.list(["deleted"; 2], &[("name", Some(&client.full_name(name)))], None, usize::MAX).await?;
    let mut found: Vec<Deleted> = serde_json::from_value(list["deleted"].take())?;
    ensure!(!found.is_empty(), "there is no deleted database named {name}; it may have been erased");
    if let Some(id) = id.map(|id| id.trim().to_lowercase()) {
        found.retain(|it| it.id == id);
        ensure!(
            !found.is_empty(),
            "no deleted database named {name} has the id {id}: `db deleted` lists them"
        );
    }
    let full_name = |it: &Deleted| join(split(name).0, it.team.as_deref());
    let names = Vec::from_iter(BTreeSet::from_iter(found.iter().map(full_name)));
    let [only] = &names[..] else {
        bail!(
            "deleted databases of several owners are named {name}: {}. Name the team, or give --id from `db deleted`",
            names.join(", ")
        );
    };
    found.sort_by_cached_key(|it| Reverse((it.deleted_at.parse::<jiff::Timestamp>().ok(), it.id.clone())));
    Ok((only.clone(), found.into_iter().map(|it| it.id).collect()))
}
