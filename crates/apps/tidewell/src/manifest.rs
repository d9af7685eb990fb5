//! `cluster.json`, through which other programs find a local cluster.

use std::path::{Path, PathBuf};

use anyhow::Context;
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
        let value = |option| command.iter().skip_while(|word| *word != option).nth(1).cloned();
        Some(StoreArgs {
            store_url: value("--store-url")?.split(',').map(Into::into).collect(),
            store_bucket: value("--store-bucket")?,
            store_region: value("--store-region")?,
            store_plain_http: command.iter().any(|word| word == "--store-plain-http"),
        })
    }

    pub fn save(&self, dir: &Path) -> anyhow::Result<()> {
        Ok(tidewell_node::write_atomically(&Self::path(dir), &serde_json::to_vec_pretty(self)?)?)
    }
}

pub fn credentials_path(dir: &Path) -> PathBuf {
    dir.join("credentials.json")
}
