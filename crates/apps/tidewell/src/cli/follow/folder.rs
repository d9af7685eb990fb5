//! A folder of numbered files of changes, and the cursors that they lead to.
//!
//! Lines go to a partial file, and cursors into an open transaction of `_follow.db`. Saving syncs the file, commits, and then
//! gives the file its name. After a kill, a partial file whose commit is there gets its name, and any other is dropped.
//!
//! A feed's `due` counts the turns that it has had since it became due. It is null if the feed has caught up, and -1 if this
//! run has set it aside.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rusqlite::{Connection, OptionalExtension};

use super::lines::{Format, Line, Lines};

/// A larger file is saved even within a transaction, so that a kill loses little work.
const FILE_BYTES_MAX: usize = 256 << 20;

const SCHEMA: &str = "PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE;
    CREATE TABLE IF NOT EXISTS run (source TEXT, cursor TEXT, files INTEGER, lines INTEGER);
    CREATE TABLE IF NOT EXISTS feeds (name TEXT PRIMARY KEY, id TEXT UNIQUE, cursor TEXT, due INTEGER);
    CREATE INDEX IF NOT EXISTS by_turn ON feeds (due) WHERE due IS NOT NULL;
    UPDATE feeds SET due = 0 WHERE due < 0";

pub struct Folder {
    path: PathBuf,
    format: Format,
    /// Begins the names of the state and the partial file, so that a tool which reads the whole folder passes over them.
    hidden: &'static str,
    state: Connection,
    /// How many are saved.
    files: i64,
    lines: i64,
    partial: Option<Lines>,
}

/// One database that is followed.
pub struct Feed {
    pub name: String,
    /// Absent if it is followed by its name alone.
    pub id: Option<String>,
    pub cursor: Option<String>,
}

impl Folder {
    /// `source` says what is followed, and must be the same each time.
    pub fn open(path: &Path, format: Format, source: &str) -> Result<Self> {
        fs::create_dir_all(path).with_context(|| format!("can't make {}", path.display()))?;
        // A folder of release 0.4.0 keeps its names.
        let hidden = if path.join("follow.db").try_exists()? { "" } else { "_" };
        let state = Connection::open(path.join(format!("{hidden}follow.db")))?;
        state
            .execute_batch(SCHEMA)
            .with_context(|| format!("can't lock {}: is it being followed into?", path.display()))?;
        state.execute("INSERT INTO run SELECT ?, '', 0, 0 WHERE NOT EXISTS (SELECT * FROM run)", [source])?;
        let (earlier, files, lines): (String, _, _) =
            state.query_row("SELECT source, files, lines FROM run", [], |row| row.try_into())?;
        ensure!(
            earlier == source,
            "{} follows {earlier}, so use another folder for {source}",
            path.display()
        );
        let folder = Self { path: path.into(), format, hidden, state, files, lines, partial: None };
        folder.name_last_file()?;
        ensure!(
            !folder.file(files + 1).exists(),
            "{} has files that its {hidden}follow.db knows nothing of",
            path.display()
        );
        Ok(folder)
    }

    fn file(&self, number: i64) -> PathBuf {
        self.path.join(format!("{number:012}.{}", self.format.extension()))
    }

    fn partial_file(&self, number: i64) -> PathBuf {
        self.path.join(format!("{}{number:012}.partial", self.hidden))
    }

    fn name_last_file(&self) -> Result<()> {
        let partial = self.partial_file(self.files);
        if partial.exists() { Ok(fs::rename(partial, self.file(self.files))?) } else { Ok(()) }
    }

    /// Whether no run has written a line.
    pub fn is_empty(&self) -> bool {
        self.lines == 0
    }

    /// Gives the line its number.
    pub fn write(&mut self, line: Line<'_>) -> Result<()> {
        let file = match self.partial {
            Some(ref mut partial) => partial,
            None => self
                .partial
                .insert(Lines::new(File::create(self.partial_file(self.files + 1))?, self.format)?),
        };
        self.lines += 1;
        file.write(&Line { line: self.lines, ..line })
    }

    pub fn has_unsaved_lines(&self) -> bool {
        self.partial.is_some()
    }

    pub fn save(&mut self) -> Result<()> {
        if let Some(file) = self.partial.take() {
            file.finish()?.sync_all()?;
            // This also keeps the name of the file before.
            File::open(&self.path)?.sync_all()?;
            self.files += 1;
            self.state.execute("UPDATE run SET files = ?, lines = ?", [self.files, self.lines])?;
        }
        self.state.execute_batch("COMMIT; BEGIN")?;
        self.name_last_file()
    }

    /// That of the team's list.
    pub fn cursor(&self) -> Result<String> {
        Ok(self.state.query_row("SELECT cursor FROM run", [], |row| row.get(0))?)
    }

    pub fn set_cursor(&self, cursor: &str) -> Result<()> {
        Ok(self.state.execute("UPDATE run SET cursor = ?1 WHERE cursor != ?1", [cursor]).map(drop)?)
    }

    /// Makes a database due. Its rows go from any former name, as do those of another that had this name.
    pub fn note_changed(&mut self, name: &str, id: Option<&str>) -> Result<()> {
        let others = "SELECT name FROM feeds WHERE name = ?1 AND id != ?2 OR id = ?2 AND name != ?1";
        let others: Vec<String> = self
            .state
            .prepare_cached(others)?
            .query_map((name, id), |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        others.iter().try_for_each(|other| self.forget(other))?;
        let add = "INSERT INTO feeds VALUES (?, ?, NULL, 0) ON CONFLICT (name) DO UPDATE SET due = coalesce(due, 0)";
        Ok(self.state.prepare_cached(add)?.execute((name, id)).map(drop)?)
    }

    pub fn note_deleted(&mut self, id: &str) -> Result<()> {
        let name =
            self.state.query_row("SELECT name FROM feeds WHERE id = ?", [id], |row| row.get::<_, String>(0));
        name.optional()?.map_or(Ok(()), |name| self.forget(&name))
    }

    pub fn make_all_due(&self) -> Result<()> {
        Ok(self.state.execute("UPDATE feeds SET due = 0", []).map(drop)?)
    }

    /// Some that are due, those that have had the fewest turns first.
    pub fn take_turns(&self, count: u32) -> Result<Vec<Feed>> {
        let mut take = self.state.prepare_cached(
            "UPDATE feeds SET due = due + 1 WHERE name IN (SELECT name FROM feeds WHERE due >= 0 ORDER BY due LIMIT ?)
             RETURNING name, id, cursor",
        )?;
        let feeds = take
            .query_map([count], |row| Ok(Feed { name: row.get(0)?, id: row.get(1)?, cursor: row.get(2)? }))?;
        Ok(feeds.collect::<Result<_, _>>()?)
    }

    pub fn count_due(&self, count_max: u32) -> Result<u32> {
        let count = "SELECT count(*) FROM (SELECT 1 FROM feeds WHERE due >= 0 LIMIT ?)";
        Ok(self.state.query_row(count, [count_max], |row| row.get(0))?)
    }

    /// It gets no more turns in this run, and is due in the next.
    pub fn set_aside(&self, name: &str) -> Result<()> {
        Ok(self.state.execute("UPDATE feeds SET due = -1 WHERE name = ?", [name]).map(drop)?)
    }

    pub fn names_set_aside(&self) -> Result<Vec<String>> {
        let mut names = self.state.prepare("SELECT name FROM feeds WHERE due < 0 ORDER BY name")?;
        Ok(names.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?)
    }

    /// Due straight after the lines that lead to the cursor.
    pub fn advance(&mut self, name: &str, cursor: &str, has_more: bool) -> Result<()> {
        let update = "UPDATE feeds SET cursor = ?, due = iif(?, coalesce(due, 0), NULL) WHERE name = ?";
        self.state.prepare_cached(update)?.execute((cursor, has_more, name))?;
        if self.partial.as_ref().is_some_and(|it| it.bytes() > FILE_BYTES_MAX) { self.save() } else { Ok(()) }
    }

    /// Says that the database's lines so far no longer hold, if it has any.
    pub fn start_afresh(&mut self, name: &str) -> Result<()> {
        if self
            .state
            .execute("UPDATE feeds SET cursor = NULL WHERE name = ? AND cursor IS NOT NULL", [name])?
            > 0
        {
            self.write(Line { database: name, op: "x", ..Line::default() })?;
        }
        Ok(())
    }

    pub fn forget(&mut self, name: &str) -> Result<()> {
        self.start_afresh(name)?;
        Ok(self.state.execute("DELETE FROM feeds WHERE name = ?", [name]).map(drop)?)
    }
}
