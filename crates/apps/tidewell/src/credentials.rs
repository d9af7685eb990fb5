//! `tidewell credentials`: the file of secrets that every node of a cluster reads.

use std::fs::{DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use tempfile::NamedTempFile;
use tidewell_node::{Credentials, RotationStep};

#[derive(clap::Args)]
pub struct Options {
    /// The file to create, with any folders that it needs. Only its owner can read it
    file: PathBuf,
    /// Take the store's keys from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and any AWS_SESSION_TOKEN [default: random, for the stand-in]
    #[arg(long)]
    store_keys_from_env: bool,
    /// Take an existing file one step towards a new secret and admin token
    #[arg(long, value_name = "STEP", conflicts_with = "store_keys_from_env")]
    rotate: Option<RotationStep>,
}

/// Keeps the file's owner, group and mode, by which nodes may read it.
fn rotate_file(file: &Path, step: RotationStep) -> Result<()> {
    let mut credentials = Credentials::load(file)?;
    credentials.rotate(step)?;
    let replace = || -> Result<()> {
        let target = file.canonicalize()?;
        let (before, folder) = (target.metadata()?, target.with_file_name(""));
        let draft = NamedTempFile::new_in(&folder)?.into_temp_path();
        credentials.save(&draft)?;
        std::os::unix::fs::chown(&draft, Some(before.uid()), Some(before.gid()))?;
        std::fs::set_permissions(&draft, before.permissions())?;
        draft.persist(&target)?;
        Ok(File::open(folder)?.sync_all()?)
    };
    replace().with_context(|| format!("can't write {}", file.display()))?;
    let then = match step {
        RotationStep::Add => "Then run this with `--rotate use`.",
        RotationStep::Use => "Then give your tools its new admin_token, and run this with `--rotate drop`.",
        RotationStep::Drop => "The old secret and admin token are then refused.",
        RotationStep::EndOldTokens => {
            "Tokens and signing keys from before the last rotation are then refused, as are those that such tokens made. \
             If the upgrade to version 8 isn't final, finalize it, so that teams can add keys again."
        }
    };
    println!("Changed {}. Copy it to every machine, and restart the nodes in turn. {then}", file.display());
    Ok(())
}

pub fn run(Options { file, store_keys_from_env, rotate }: Options) -> Result<()> {
    if let Some(step) = rotate {
        return rotate_file(&file, step);
    }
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
            bail!("{shown} exists, and new secrets would void every token. To replace them, use --rotate")
        }
        outcome => outcome.and_then(|()| File::open(folder)?.sync_all()).with_context(unwritable)?,
    }
    println!("Wrote {shown}. Copy it to every machine; its admin_token is for TIDEWELL_TOKEN.");
    Ok(())
}
