//! `tidewell check`: rebuilds a database from the store alone, with no page server or cache, and verifies it.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use tidewell_core::{DatabaseId, HeadRef};
use tidewell_layer_format::{Error as Layers, ObjectId, ROOT};
use tidewell_layer_reader::{Head, Store, StoreOptions};
use tidewell_layer_writer::{Audit, loans};
use tidewell_node::{StoreAccess, StoreArgs};
use tidewell_transfer::Error;

use super::print::Report;
use super::{Client, Target};
use crate::manifest::{Manifest, credentials_path};

const ATTEMPTS_MAX: usize = 20;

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

#[derive(Clone, Deserialize)]
struct Shown {
    id: String,
    position: u64,
    head: Option<HeadRef>,
}

/// The database, as the catalog last showed it.
struct Subject<'a> {
    client: Client,
    store: &'a Store,
    name: &'a str,
    shown: Shown,
}

impl<'a> Subject<'a> {
    async fn find(client: Client, store: &'a Store, name: &'a str) -> Result<Self> {
        // Only the admin is shown a head, so to anyone else every database would seem empty.
        client.get(&["nodes"]).await.context(format!("{name} could not be checked"))?;
        let shown = serde_json::from_value(client.get(&["databases", name]).await?)?;
        Ok(Self { client, store, name, shown })
    }

    /// Does work on the head. A newer head may let its objects go meanwhile, and the work is then done on that one.
    /// An object is lost only if a head still needs it after it was seen to be missing.
    async fn read<T: Default>(
        &mut self,
        mut work: impl AsyncFnMut(DatabaseId, &HeadRef) -> Result<T, Error>,
    ) -> Result<T> {
        let (name, database, mut missed) = (self.name, self.shown.id.parse()?, Vec::new());
        while let Some(head) = &self.shown.head {
            match work(database, head).await {
                Err(Error::Layers(Layers::Missing(object))) if !missed.contains(&object) => {
                    let Self { shown, .. } = Self::find(self.client.clone(), self.store, name).await?;
                    ensure!(shown.id == self.shown.id, "{name} was deleted during its check");
                    if shown.head.as_ref().is_some_and(|newest| newest.object == head.object) {
                        return Err(self.fail(database, head, Layers::Missing(object).into()).await);
                    }
                    missed.push(object);
                    ensure!(
                        missed.len() < ATTEMPTS_MAX,
                        "{name} could not be checked, since its objects are replaced too fast: check a copy of it"
                    );
                    self.shown = shown;
                }
                Err(error @ Error::Layers(Layers::Unavailable(_) | Layers::Scratch(_))) => {
                    return Err(error).context(format!("{name} could not be checked"));
                }
                Err(error) => return Err(self.fail(database, head, error).await),
                Ok(value) => return Ok(value),
            }
        }
        Ok(T::default())
    }

    /// Tells the cluster of the object at fault, and says where that may be. A branch uses some of its ancestors'.
    async fn fail(&self, database: DatabaseId, head: &HeadRef, error: Error) -> anyhow::Error {
        let loans = async { loans(&Head::open(self.store, database, head).await?).await };
        let owners = [database].into_iter().chain(loans.await.unwrap_or_default().into_keys());
        let folders: Vec<_> = owners.map(|owner| format!("{ROOT}{owner}/")).collect();
        if let Error::Layers(error) = &error
            && let Some(suspect) = error.suspect()
        {
            let report = json!({"object": ObjectId::from(suspect).to_string(), "piece": suspect.piece});
            if let Err(error) = self.client.post(&["databases", self.name, "damage"], report).await {
                eprintln!(
                    "The cluster could not be told of the damage, and may go on taking commits: {error:#}"
                );
            }
        }
        anyhow::Error::from(error).context(format!(
            "{} fails its check, in {}",
            self.name,
            folders.join(" or ")
        ))
    }
}

pub async fn run(Options { name, json, mut credentials, mut store, target }: Options) -> Result<()> {
    if let Some(dir) = target.local_dir()? {
        if store.store_url.is_empty() {
            store = Manifest::load(&dir)?.store().context("cluster.json names no store")?;
        }
        credentials.get_or_insert(credentials_path(&dir));
    }
    let credentials = StoreAccess::load(&credentials.context("--credentials is needed")?)?;
    store.require_keys(&credentials).await?;
    let store = Store::new(store.connect(&credentials)?, StoreOptions::default());
    let (mut subject, mut audit) = (Subject::find(target.connect()?, &store, &name).await?, Audit::default());
    let temp_dir = std::env::temp_dir();
    let check = async |database, head: &HeadRef| {
        tidewell_transfer::check(&store, database, head, &temp_dir, &mut audit).await
    };
    let tidewell_transfer::Verified { tables, rows, .. } = subject.read(check).await?;
    let Shown { position, head, .. } = subject.shown.clone();
    subject
        .read(async |database, head| Ok(audit.the_rest(&Head::open(&store, database, head).await?).await?))
        .await?;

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
