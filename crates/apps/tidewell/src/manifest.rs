//! `cluster.json`, through which other programs find a local cluster.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{Args, FromArgMatches};
use serde::{Deserialize, Serialize};
use tidewell_node::StoreArgs;

pub const DEFAULT_DIR: &str = "tidewell-data";

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub url: String,
    pub gateways: Vec<String>,
    pub admin_token: String,
    pub store_url: String,
    pub nodes: Vec<NodeEntry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: String,
    pub role: String,
    pub pid: u32,
    pub address: String,
    pub data_dir: PathBuf,
    pub metrics_url: String,
    pub command: Vec<String>,
}

impl Manifest {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    pub fn load(dir: &Path) -> anyhow::Result<Self> {
        let path = Self::path(dir);
        anyhow::ensure!(
            path.exists(),
            "no cluster is running in {}: start one with `tidewell up`",
            dir.display()
        );
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        read().with_context(|| format!("can't read {}", path.display()))
    }

    /// The store as the page servers reach it.
    pub fn store(&self) -> Option<StoreArgs> {
        let command = &self.nodes.iter().find(|node| node.role == "page")?.command;
        let value = |option| command.iter().skip_while(|word| *word != option).nth(1);
        let apart = ["--store-url", "--store-bucket", "--store-region"];
        let joined = apart.iter().filter_map(|option| Some(format!("{option}={}", value(option)?)));
        let whole =
            command.iter().filter(|word| word.starts_with("--store-") && !apart.contains(&word.as_str()));
        let parser = clap::Command::new("store").no_binary_name(true).args_override_self(true);
        let options =
            StoreArgs::augment_args(parser).try_get_matches_from(joined.chain(whole.cloned())).ok()?;
        StoreArgs::from_arg_matches(&options).ok()
    }

    pub fn save(&self, dir: &Path) -> anyhow::Result<()> {
        Ok(tidewell_node::write_atomically(&Self::path(dir), &serde_json::to_vec_pretty(self)?)?)
    }
}

pub fn credentials_path(dir: &Path) -> PathBuf {
    dir.join("credentials.json")
}
