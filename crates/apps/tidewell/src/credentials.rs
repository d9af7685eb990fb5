//! `tidewell credentials`: the file of secrets that every node of a cluster reads.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewell_node::Credentials;

#[derive(clap::Args)]
pub struct Options {
    /// The file to create. Only its owner can read it
    file: PathBuf,
    /// Take the store's keys from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and any AWS_SESSION_TOKEN [default: random, for the stand-in]
    #[arg(long)]
    store_keys_from_env: bool,
}

pub fn run(Options { file, store_keys_from_env }: Options) -> Result<()> {
    ensure!(!file.exists(), "{} exists, and new secrets would void every token", file.display());
    let mut credentials = Credentials::generate();
    if store_keys_from_env {
        let key = |name| {
            std::env::var(name).map(|key| key.trim().to_owned()).with_context(|| format!("can't read {name}"))
        };
        (credentials.store_access_key, credentials.store_secret_key) =
            (key("AWS_ACCESS_KEY_ID")?, key("AWS_SECRET_ACCESS_KEY")?);
        credentials.store_session_token = key("AWS_SESSION_TOKEN").ok();
    }
    credentials.save(&file)?;
    println!("Wrote {}. Copy it to every machine; its admin_token is for TIDEWELL_TOKEN.", file.display());
    Ok(())
}
