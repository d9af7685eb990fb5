//! One file of changes, in either format.

use std::fs::File;
use std::io::{BufWriter, Write};

use anyhow::Result;
use serde::Serialize;
use serde_json::value::RawValue;

use super::parquet::{Cell, Kind, Parquet};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Jsonl,
    Parquet,
}

impl Format {
    pub fn extension(self) -> &'static str {
        match self {
            Self::Jsonl => "jsonl",
            Self::Parquet => "parquet",
        }
    }
}

/// Its values stay as the feed wrote them, so that no number is rounded.
#[derive(Default, Serialize)]
pub struct Line<'a> {
    pub line: i64,
    pub database: &'a str,
    pub position: Option<u64>,
    pub committed_at: Option<&'a str>,
    pub table: Option<&'a str>,
    pub op: &'a str,
    pub key: Option<&'a RawValue>,
    pub before: Option<&'a RawValue>,
    pub after: Option<&'a RawValue>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub columns: Option<&'a RawValue>,
}

const COLUMNS: [(&str, Kind); 10] = [
    ("line", Kind::Integer),
    ("database", Kind::Text),
    ("position", Kind::Integer),
    ("committed_at", Kind::Time),
    ("table", Kind::Text),
    ("op", Kind::Text),
    ("key", Kind::Json),
    ("before", Kind::Json),
    ("after", Kind::Json),
    ("columns", Kind::Json),
];

impl Line<'_> {
    fn cells(&self) -> Result<[Option<Cell<'_>>; COLUMNS.len()]> {
        let time = self.committed_at.map(str::parse::<jiff::Timestamp>).transpose()?;
        let [key, before, after, columns] =
            [self.key, self.before, self.after, self.columns].map(|it| it.map(|json| Cell::Text(json.get())));
        Ok([
            Some(Cell::Integer(self.line)),
            Some(Cell::Text(self.database)),
            self.position.map(|it| Cell::Integer(it as i64)),
            time.map(|it| Cell::Integer(it.as_millisecond())),
            self.table.map(Cell::Text),
            Some(Cell::Text(self.op)),
            key,
            before,
            after,
            columns,
        ])
    }
}

pub enum Lines {
    /// With its length.
    Json(BufWriter<File>, usize),
    Parquet(Parquet<File>),
}

impl Lines {
    pub fn new(file: File, format: Format) -> Result<Self> {
        Ok(match format {
            Format::Jsonl => Self::Json(BufWriter::new(file), 0),
            Format::Parquet => Self::Parquet(Parquet::new(file, &COLUMNS)?),
        })
    }

    pub fn write(&mut self, line: &Line<'_>) -> Result<()> {
        match self {
            Self::Json(file, bytes) => {
                let mut text = serde_json::to_vec(line)?;
                text.push(b'\n');
                *bytes += text.len();
                Ok(file.write_all(&text)?)
            }
            Self::Parquet(file) => file.write(&line.cells()?),
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Json(_, bytes) => *bytes,
            Self::Parquet(file) => file.written_bytes(),
        }
    }

    /// The file isn't synced yet.
    pub fn finish(self) -> Result<File> {
        match self {
            Self::Json(file, _) => Ok(file.into_inner()?),
            Self::Parquet(file) => file.finish(),
        }
    }
}
