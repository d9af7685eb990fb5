//! Streams database files to and from the cluster.

use std::io::{self, Cursor, Seek, SeekFrom, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::NamedTempFile;
use tidewell_sqlite_file::Digits;
use tokio_util::io::ReaderStream;

use super::db::Point;
use super::print::{Report, printable};
use super::source::{DATABASE_MAGIC, STANDARD_STREAM, Source, side_files};
use super::{Client, dump};

const CHUNK_BYTES: usize = 1 << 20;

pub fn parse_digits(text: &str) -> Result<Digits> {
    Digits::named(text).context("give 15, 15-portable or 17")
}

pub async fn import(
    client: &Client,
    name: &str,
    path: &Path,
    digits: Option<Digits>,
    printer: Option<dump::Printer>,
    group: Option<String>,
) -> Result<Value> {
    // Say so before a long upload, not after.
    ensure!(client.get(&["databases", name]).await.is_err(), "a database named {name} already exists");
    let mut source = Source::open(path).with_context(|| format!("can't read {}", path.display()))?;
    if !source.start.starts_with(DATABASE_MAGIC) && dump::is_text(&source.start) {
        let is_csv = dump::is_csv(path, &source.start);
        source = load(source, digits, printer)
            .map_err(|error| {
                if is_csv {
                    anyhow::anyhow!("{error:#}. It looks like a CSV file. {}", dump::FROM_CSV)
                } else {
                    error
                }
            })
            .with_context(|| format!("can't load {}", path.display()))?;
    }
    digits.into_iter().for_each(|digits| source.set_digits(digits));

    let mut request = client.api(Method::PUT, &["databases", name, "file"])?.query(&[("group", group)]);
    let progress = progress("Importing", source.length);
    if let Some(bytes) = source.length {
        request = request.header("content-length", bytes);
    }
    let answer = client.json(request.body(upload(source, progress.clone())?)).await;
    progress.finish_and_clear();
    let notes = answer.iter().filter_map(|answer| answer["notes"].as_array()).flatten();
    notes.filter_map(Value::as_str).for_each(|note| eprintln!("note: {}", printable(note)));
    answer
}

/// Another program's dump shows only in its rows how many digits its source gave a real. So it may be run twice.
fn load(source: Source, digits: Option<Digits>, printer: Option<dump::Printer>) -> Result<Source> {
    let mut dump = source.into_rereadable()?;
    let (start, length) = (dump.stream_position()?, dump.metadata()?.len());
    let stated = dump::stated_digits(&dump)?;
    let (mut digits, printer) = (digits.or(stated), printer.or(stated.map(|_| dump::Printer::Exact)));
    loop {
        dump.seek(SeekFrom::Start(start))?;
        let text = progress("Loading SQL", Some(length.saturating_sub(start))).wrap_read(&dump);
        let (tried, mut is_wrong) = (digits.unwrap_or_default(), false);
        let mut loaded = Source::staged(|database| {
            let tables = dump::load(text, database, tried, printer)?;
            is_wrong = digits.is_none() && dump::has_fifteen_digits(database)?;
            if is_wrong { Ok(()) } else { dump::mend_indexes(database, &tables) }
        })?;
        if !is_wrong {
            loaded.set_digits(tried);
            return Ok(loaded);
        }
        eprintln!("note: the dump has reals as text of 15 digits, so the database will go on writing 15");
        digits = Some(Digits::Fifteen);
    }
}

/// Fails before the end if the file has changed meanwhile. The file is closed, and so unlocked, once it has been sent.
fn upload(Source { start, file, modified, .. }: Source, progress: ProgressBar) -> Result<reqwest::Body> {
    let watched = file.try_clone()?;
    let mut file = tokio::fs::File::from_std(file);
    file.set_max_buf_size(CHUNK_BYTES);
    let reader = tokio::io::AsyncReadExt::chain(Cursor::new(start), file);
    Ok(reqwest::Body::wrap_stream(ReaderStream::with_capacity(reader, CHUNK_BYTES).map(move |chunk| {
        if modified.is_some() && watched.metadata()?.modified().ok() != modified {
            return Err(io::Error::other("the file changed while it was being read; stop its writer first"));
        }
        progress.inc(chunk.as_ref().map_or(0, |chunk| chunk.len() as u64));
        if progress.length() == Some(progress.position()) {
            progress.set_message("Checking and storing");
        }
        chunk
    })))
}

pub async fn export(client: &Client, name: &str, path: &Path, point: &Point, force: bool) -> Result<Report> {
    if path == STANDARD_STREAM {
        download(client, name, point, &mut io::stdout()).await?;
        return Ok(Report::new(Value::Null, ""));
    }
    let shown = path.display();
    ensure!(
        path.is_file() || !path.exists(),
        "{shown} is not a plain file: give a file's name, or - for standard output"
    );
    let exists = format!("{shown} exists: give --force to replace it");
    ensure!(force || !path.exists(), exists);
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
    let bytes = download(client, name, point, &mut file).await?;
    file.as_file().sync_all()?;
    match if force { file.persist(path) } else { file.persist_noclobber(path) } {
        Err(failure) if failure.error.kind() == io::ErrorKind::AlreadyExists => anyhow::bail!(exists),
        outcome => outcome?,
    };
    let json = json!({"name": name, "file": path.to_string_lossy(), "size_bytes": bytes});
    Ok(Report::new(json, format!("Exported {name} to {shown} ({})", HumanBytes(bytes))))
}

async fn download(client: &Client, name: &str, point: &Point, to: &mut impl Write) -> Result<u64> {
    let gathering = progress("Gathering pages", None);
    let mut response =
        client.send(client.api(Method::GET, &["databases", name, "file"])?.query(point)).await?;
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
