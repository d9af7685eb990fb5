//! `tidewell check`: rebuilds a database from the store alone, with no page server or cache, and verifies it.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::json;
use tidewell_core::{DatabaseId, HeadRef};
use tidewell_layer_format::ROOT;
use tidewell_layer_reader::{Store, StoreOptions};
use tidewell_node::{Credentials, StoreArgs};

use super::Target;
use super::print::Report;
use crate::manifest::{Manifest, credentials_path};

#[derive(clap::Args)]
pub struct Options {
    /// The database. Only the name of its head comes from the catalog
    name: String,
    /// Print the answer as JSON
    #[arg(long)]
    json: bool,
    /// The cluster's credentials file [default: the local cluster's]
    #[arg(long, value_name = "FILE")]
    credentials: Option<PathBuf>,
    #[command(flatten)]
    store: StoreArgs,
    #[command(flatten)]
    target: Target,
}

#[derive(Deserialize)]
struct Shown {
    id: String,
    position: u64,
    head: Option<HeadRef>,
}

pub async fn run(Options { name, json, mut credentials, mut store, target }: Options) -> Result<()> {
    if let Some(dir) = target.local_dir()? {
        if store.store_url.is_empty() {
            store = Manifest::load(&dir)?.store().context("cluster.json names no store")?;
        }
        credentials.get_or_insert(credentials_path(&dir));
    }
    let credentials = Credentials::load(&credentials.context("--credentials is needed")?)?;
    let store = Store::new(store.connect(&credentials)?, StoreOptions::default());
    let shown = target.connect()?.get(&["databases", &name]).await?;
    let Shown { id, position, head } = serde_json::from_value(shown).context("this needs the admin token")?;
    let database: DatabaseId = id.parse()?;

    let verified = match &head {
        Some(head) => tidewell_transfer::check(&store, database, head, &std::env::temp_dir()).await,
        None => Ok(Default::default()),
    };
    let tidewell_transfer::Verified { tables, rows, .. } =
        verified.with_context(|| format!("{name} fails its check, in {ROOT}{database}/"))?;
    let (checked, pages) = head.map_or((0, 0), |head| (head.position.0, head.page_count));
    let mut text =
        format!("{name} is sound at position {checked}: {pages} pages, {tables} tables, {rows} rows");
    if position > checked {
        text += &format!(
            "\nIts last {} commits are still only in the log, and were not checked",
            position - checked
        );
    }
    let answer = json!({"name": name, "position": position, "checked_position": checked, "pages": pages, "tables": tables, "rows": rows});
    Report::new(answer, text).print(json)
}
