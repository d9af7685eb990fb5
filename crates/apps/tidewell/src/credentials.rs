//! `tidewell credentials`: the file of secrets that every node of a cluster reads.

use std::fs::{DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tempfile::NamedTempFile;
use tidewell_node::Credentials;

#[derive(clap::Args)]
pub struct Options {
    /// The file to create, with any folders that it needs. Only its owner can read it
    file: PathBuf,
    /// Take the store's keys from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and any AWS_SESSION_TOKEN [default: random, for the stand-in]
    #[arg(long)]
    store_keys_from_env: bool,
}

pub fn run(Options { file, store_keys_from_env }: Options) -> Result<()> {
    let mut credentials = Credentials::generate();
    if store_keys_from_env {
        let key = |name| {
            std::env::var(name).map(|key| key.trim().to_owned()).with_context(|| format!("can't read {name}"))
        };
        (credentials.store_access_key, credentials.store_secret_key) =
            (key("AWS_ACCESS_KEY_ID")?, key("AWS_SECRET_ACCESS_KEY")?);
        credentials.store_session_token = key("AWS_SESSION_TOKEN").ok();
    }
    let (shown, folder) = (file.display(), std::path::absolute(&file)?.with_file_name(""));
    let unwritable = || format!("can't write {shown}");
    DirBuilder::new().recursive(true).mode(0o700).create(&folder).with_context(unwritable)?;
    let draft = NamedTempFile::new_in(&folder).with_context(unwritable)?.into_temp_path();
    credentials.save(&draft)?;
    match draft.persist_noclobber(&file).map_err(|failure| failure.error) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            bail!("{shown} exists, and new secrets would void every token")
        }
        outcome => outcome.and_then(|()| File::open(folder)?.sync_all()).with_context(unwritable)?,
    }
    println!("Wrote {shown}. Copy it to every machine; its admin_token is for TIDEWELL_TOKEN.");
    Ok(())
}
