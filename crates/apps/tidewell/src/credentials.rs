//! `tidewell credentials`: the operator's file of all secrets, and the file that each role's nodes read.
//!
//! ```text
//! NAME.json                          the cluster's
//! NAME.roles/ROLE/credentials.json   each in a folder of its own, since a node may read the folder of its file
//! ```

use std::fs::{DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use tempfile::NamedTempFile;
use tidewell_node::{Credentials, RotationStep, write_atomically};
use tidewell_wire::fleet::Role;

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
    /// Also write the file of each role, under FILE's name with `.roles` for `.json`. FILE may exist already
    #[arg(long)]
    roles: bool,
}

fn roles_folder(file: &Path) -> PathBuf {
    match file.extension().is_some_and(|extension| extension == "json") {
        true => file.with_extension("roles"),
        false => file.with_added_extension("roles"),
    }
}

pub fn role_file(file: &Path, role: Role) -> PathBuf {
    roles_folder(file).join(role.as_str()).join("credentials.json")
}

/// Brings the roles' files up to date with the cluster's.
pub fn write_role_files(file: &Path) -> Result<()> {
    // `tidewell up` does this too. Whoever writes last has then read last.
    let folder = roles_folder(file);
    let lock =
        DirBuilder::new().recursive(true).mode(0o700).create(&folder).and_then(|()| File::open(&folder));
    let _lock = lock
        .and_then(|it| it.lock().map(|()| it))
        .with_context(|| format!("can't write {}", folder.display()))?;
    let credentials = Credentials::load(file)?;
    for role in Role::ALL {
        let (path, text) = (role_file(file, role), serde_json::to_vec_pretty(&credentials.of_role(role))?);
        let write = || match std::fs::read(&path) {
            Ok(present) if present == text => Ok(()),
            Ok(_) => replace(&path, &text),
            Err(_) => {
                DirBuilder::new().recursive(true).mode(0o700).create(path.with_file_name(""))?;
                write_atomically(&path, &text)
            }
        };
        write().with_context(|| format!("can't write {}", path.display()))?;
    }
    Ok(())
}

/// Keeps the file's owner, group and mode, by which nodes may read it.
fn replace(file: &Path, text: &[u8]) -> std::io::Result<()> {
    let target = file.canonicalize()?;
    let (before, folder) = (target.metadata()?, target.with_file_name(""));
    let draft = NamedTempFile::new_in(&folder)?.into_temp_path();
    write_atomically(&draft, text)?;
    std::os::unix::fs::chown(&draft, Some(before.uid()), Some(before.gid()))?;
    std::fs::set_permissions(&draft, before.permissions())?;
    draft.persist(&target)?;
    File::open(folder)?.sync_all()
}

/// Writes the roles' files if that is asked for, or if there are some. Says what the nodes are to be given.
fn hand_out(file: &Path, roles: bool) -> Result<String> {
    let folder = roles_folder(file);
    if !roles && !folder.exists() {
        return Ok("Copy it to every machine".into());
    }
    write_role_files(file)?;
    Ok(format!(
        "Keep it off the nodes. Give each node its role's file, {}/ROLE/credentials.json",
        folder.display()
    ))
}

fn rotate_file(file: &Path, step: RotationStep, roles: bool) -> Result<()> {
    let mut credentials = Credentials::load(file)?;
    credentials.rotate(step)?;
    replace(file, &serde_json::to_vec_pretty(&credentials)?)
        .with_context(|| format!("can't write {}", file.display()))?;
    let advice = hand_out(file, roles)
        .context("the step is taken, so mend this and run the command with only --roles")?;
    let then = match step {
        RotationStep::Add => "Then run this with `--rotate use`.",
        RotationStep::Use => "Then give your tools its new admin_token, and run this with `--rotate drop`.",
        RotationStep::Drop => "The old secret and admin token are then refused.",
        RotationStep::EndOldTokens => {
            "Tokens and signing keys from before the last rotation are then refused, as are those that such tokens made."
        }
    };
    println!("Changed {}. {advice}, and restart the nodes in turn. {then}", file.display());
    Ok(())
}

pub fn run(Options { file, store_keys_from_env, rotate, roles }: Options) -> Result<()> {
    if let Some(step) = rotate {
        return rotate_file(&file, step, roles);
    }
    if roles && !store_keys_from_env && file.exists() {
        println!("Read {}. {}.", file.display(), hand_out(&file, roles)?);
        return Ok(());
    }
    let mut credentials = Credentials::generate();
    if store_keys_from_env {
        let key = |name| {
            std::env::var(name).map(|key| key.trim().to_owned()).with_context(|| format!("can't read {name}"))
        };
        (credentials.store.store_access_key, credentials.store.store_secret_key) =
            (key("AWS_ACCESS_KEY_ID")?, key("AWS_SECRET_ACCESS_KEY")?);
        credentials.store.store_session_token = key("AWS_SESSION_TOKEN").ok();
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
    println!("Wrote {shown}, whose admin_token is for TIDEWELL_TOKEN. {}.", hand_out(&file, roles)?);
    Ok(())
}
