//! Streams database files to and from the cluster.

use std::fs::File;
use std::io::{self, Cursor, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};
use reqwest::Method;
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, OpenFlags};
use serde_json::{Value, json};
use tempfile::NamedTempFile;
use tokio_util::io::ReaderStream;

use super::print::{Report, printable};
use super::{Client, dump};

const STANDARD_STREAM: &str = "-";
const SNIFF_BYTES: u64 = 512;
/// The byte of the header that says whether a file is in WAL mode, and its value if so.
const WRITE_VERSION_AT: usize = 18;
const WAL_VERSION: u8 = 2;
const CHUNK_BYTES: usize = 1 << 20;

pub async fn import(client: &Client, name: &str, path: &Path) -> Result<Value> {
    // Say so before a long upload, not after.
    ensure!(client.get(&["databases", name]).await.is_err(), "a database named {name} already exists");
    let unreadable = || format!("can't read {}", path.display());
    let source = if path == STANDARD_STREAM { "/dev/stdin".as_ref() } else { path };
    let mut file = File::open(source).with_context(unreadable)?;
    // A link, or standard input that is a file, leads to the folder that has the side files.
    let real = source.canonicalize().ok().filter(|real| real.is_file());
    let mut start = Vec::new();
    (&file).take(SNIFF_BYTES).read_to_end(&mut start).with_context(unreadable)?;

    let is_database = start.starts_with(b"SQLite format 3\0");
    let staged = if !is_database && dump::is_text(&start) {
        let progress = progress("Loading SQL", length(&file));
        let text = progress.wrap_read(Cursor::new(std::mem::take(&mut start)).chain(&file));
        Some(
            stage(|database| dump::load(text, database))
                .with_context(|| format!("can't load {}", path.display()))?,
        )
    } else if let Some(real) = real.as_ref().filter(|real| is_database && !side_files(real).is_empty()) {
        start.clear();
        Some(stage(|database| snapshot(real, database)).with_context(unreadable)?)
    } else {
        if is_database && real.is_none() && start.get(WRITE_VERSION_AT) == Some(&WAL_VERSION) {
            eprintln!(
                "note: this file is in WAL mode, and a pipe leaves out any commits that are still in its -wal file"
            );
        }
        None
    };
    if let Some(staged) = &staged {
        file = staged.reopen()?;
    }

    let mut request = client.api(Method::PUT, &["databases", name, "file"])?;
    let progress = progress("Importing", length(&file));
    if let Some(bytes) = length(&file) {
        request = request.header("content-length", bytes);
    }
    let body = upload(start, file, progress.clone())?;
    let answer = client.json(request.body(body)).await;
    progress.finish_and_clear();
    let notes = answer.iter().filter_map(|answer| answer["notes"].as_array()).flatten();
    notes.filter_map(Value::as_str).for_each(|note| eprintln!("note: {}", printable(note)));
    answer
}

fn length(file: &File) -> Option<u64> {
    file.metadata().ok().filter(|file| file.is_file()).map(|file| file.len())
}

/// The write-ahead log or journal that holds part of a database's state.
fn side_files(database: &Path) -> Vec<PathBuf> {
    let beside = |suffix| PathBuf::from([database.as_os_str(), suffix].join("".as_ref()));
    let paths = ["-wal".as_ref(), "-journal".as_ref()].map(beside).into_iter();
    paths.filter(|path| path.metadata().is_ok_and(|file| file.len() > 0)).collect()
}

/// Builds a database in a temporary file.
fn stage(build: impl FnOnce(&mut Connection) -> Result<()>) -> Result<NamedTempFile> {
    let file = NamedTempFile::with_prefix("tidewell-import-")?;
    let mut database = Connection::open(file.path())?;
    database.execute_batch(
        "PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF; PRAGMA cache_size = -131072",
    )?;
    build(&mut database)?;
    database.close().map_err(|(_, error)| error)?;
    Ok(file)
}

/// Copies a database under SQLite's locks, so it is consistent even while an application writes to it.
fn snapshot(path: &Path, copy: &mut Connection) -> Result<()> {
    let source = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let copied = Backup::new(&source, copy).and_then(|backup| backup.step(-1));
    let hint = "it has a -wal or -journal file that must be applied; opening it once with sqlite3 does that";
    ensure!(copied.context(hint)? == StepResult::Done, "another program keeps it locked");
    Ok(())
}

/// Streams `start` and the rest of `file`. Fails before the end if the file has changed meanwhile.
fn upload(start: Vec<u8>, file: File, progress: ProgressBar) -> Result<reqwest::Body> {
    let watched = file.try_clone()?;
    let version =
        move || watched.metadata().ok().filter(|file| file.is_file()).and_then(|file| file.modified().ok());
    let first_version = version();
    let mut file = tokio::fs::File::from_std(file);
    file.set_max_buf_size(CHUNK_BYTES);
    let reader = tokio::io::AsyncReadExt::chain(Cursor::new(start), file);
    Ok(reqwest::Body::wrap_stream(ReaderStream::with_capacity(reader, CHUNK_BYTES).map(move |chunk| {
        if version() != first_version {
            return Err(io::Error::other("the file changed while it was being read; stop its writer first"));
        }
        progress.inc(chunk.as_ref().map_or(0, |chunk| chunk.len() as u64));
        if progress.length() == Some(progress.position()) {
            progress.set_message("Checking and storing");
        }
        chunk
    })))
}

pub async fn export(client: &Client, name: &str, path: &Path, force: bool) -> Result<Report> {
    if path == STANDARD_STREAM {
        download(client, name, &mut io::stdout()).await?;
        return Ok(Report::new(Value::Null, ""));
    }
    let shown = path.display();
    ensure!(
        path.is_file() || !path.exists(),
        "{shown} is not a plain file: give a file's name, or - for standard output"
    );
    ensure!(force || !path.exists(), "{shown} exists: give --force to replace it");
    if let Some(side) = side_files(path).pop() {
        anyhow::bail!(
            "SQLite would apply {} to the new file and damage it: move it away first",
            side.display()
        );
    }
    // The file appears whole or not at all.
    let folder = std::path::absolute(path)?.with_file_name("");
    let mut file =
        NamedTempFile::new_in(&folder).with_context(|| format!("can't write in {}", folder.display()))?;
    let bytes = download(client, name, &mut file).await?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    let json = json!({"name": name, "file": path.to_string_lossy(), "size_bytes": bytes});
    Ok(Report::new(json, format!("Exported {name} to {shown} ({})", HumanBytes(bytes))))
}

async fn download(client: &Client, name: &str, to: &mut impl Write) -> Result<u64> {
    let gathering = progress("Gathering pages", None);
    let mut response = client.send(client.api(Method::GET, &["databases", name, "file"])?).await?;
    drop(gathering);
    let progress = progress("Exporting", response.content_length());
    while let Some(chunk) = response.chunk().await.context("the export was cut short")? {
        to.write_all(&chunk)?;
        progress.inc(chunk.len() as u64);
    }
    to.flush()?;
    Ok(progress.position())
}

/// A bar on standard error, if that is a terminal. It goes when it is dropped.
fn progress(doing: &'static str, total_bytes: Option<u64>) -> ProgressBar {
    let (bar, template) = match total_bytes {
        Some(bytes) => (
            ProgressBar::new(bytes),
            "{spinner} {msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}",
        ),
        None => (ProgressBar::no_length(), "{spinner} {msg} {bytes} {elapsed}"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = bar.with_style(style).with_message(doing).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(std::time::Duration::from_millis(100));
    bar
}
