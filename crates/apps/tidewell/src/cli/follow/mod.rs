//! `tidewell follow`: copies changed rows into a [`folder`], with nothing lost or doubled by a kill.
//!
//! Each round asks which databases have changed, and then reads some more of each that is due.

mod calls;
mod folder;
mod lines;
mod parquet;

use std::cell::RefCell;
use std::collections::HashSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use self::calls::{Failure, Rows};
use self::folder::{Feed, Folder};
use self::lines::{Format, Line};
use super::{Client, Target};

const DATABASES_A_ROUND: u32 = 1000;
const DATABASES_AT_ONCE: usize = 16;
/// Shorter than most proxies let a request go unanswered.
const WAIT: Duration = Duration::from_secs(25);
/// Between two files, and before what has failed is tried again.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Options {
    /// [default: all that the token reaches]
    database: Option<String>,
    /// Only this group's databases
    #[arg(long, value_name = "NAME", conflicts_with = "database")]
    group: Option<String>,
    /// The folder for the files, and for what a later run needs to go on
    #[arg(long, value_name = "DIR")]
    into: PathBuf,
    /// The files' format
    #[arg(long, value_enum, default_value_t = Format::Jsonl)]
    format: Format,
    /// Only these tables
    #[arg(long, value_name = "A,B")]
    tables: Option<String>,
    /// End once it has caught up
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    target: Target,
}

struct Follower {
    options: Options,
    client: Client,
    folder: RefCell<Folder>,
    /// The warnings since the last round that had no failure.
    said: RefCell<HashSet<String>>,
    /// Those of `--tables` that no database has shown, until a folder's first run has caught up.
    unseen_tables: RefCell<Vec<String>>,
}

pub async fn run(options: Options) -> Result<()> {
    let client = options.target.connect()?;
    let Options { database, group, tables, into, format, .. } = &options;
    let source = json!({"team": client.team, "group": group, "database": database, "tables": tables, "format": format.extension()});
    let folder = Folder::open(into, *format, &source.to_string())?;
    let unseen = tables.iter().filter(|_| folder.is_empty()).flat_map(|it| it.split(','));
    let unseen_tables = Vec::from_iter(unseen.map(|it| it.trim().to_owned())).into();
    let follower =
        Follower { options, client, folder: folder.into(), said: RefCell::default(), unseen_tables };
    let (mut wait, mut saved) = (Duration::ZERO, Instant::now());
    loop {
        let (has_more, failures) = follower.round(wait).await?;
        let has_caught_up = !has_more && failures == 0;
        if has_caught_up {
            for table in follower.unseen_tables.take() {
                eprintln!("warning: no database that was read has a table `{table}`");
            }
        }
        let is_done = follower.options.once && has_caught_up;
        let mut folder = follower.folder.borrow_mut();
        if is_done || saved.elapsed() >= PAUSE {
            saved = folder.save().map(|()| Instant::now())?;
        }
        if is_done {
            let names = folder.names_set_aside()?;
            ensure!(names.is_empty(), "all has been copied but the changes of {}", names.join(", "));
            return Ok(());
        }
        wait = match () {
            () if has_more => Duration::ZERO,
            () if failures > 0 => PAUSE,
            () if folder.has_unsaved_lines() => PAUSE.saturating_sub(saved.elapsed()),
            () => WAIT,
        };
    }
}

impl Follower {
    /// Gives whether there is more to read at once, and how many calls have failed.
    async fn round(&self, wait: Duration) -> Result<(bool, u32)> {
        let (has_more, wait) = match &self.options.database {
            Some(name) => (self.folder.borrow_mut().note_changed(name, None).map(|()| false)?, wait),
            None => match self.list(wait).await? {
                Some(has_more) => (has_more, Duration::ZERO),
                None => return Ok((false, 1)),
            },
        };
        let due = self.folder.borrow().take_turns(DATABASES_A_ROUND)?;
        let reads = stream::iter(due).map(|feed| self.read(feed, wait)).buffer_unordered(DATABASES_AT_ONCE);
        let failures =
            reads.try_fold(0, async |failures, is_read| Ok(failures + u32::from(!is_read))).await?;
        if failures == 0 {
            self.said.borrow_mut().clear();
        }
        Ok((has_more || self.folder.borrow().count_due(failures + 1)? > failures, failures))
    }

    /// Makes the changed databases due. Gives whether there are more, unless the call has failed.
    async fn list(&self, wait: Duration) -> Result<Option<bool>> {
        let cursor = self.folder.borrow().cursor()?;
        match calls::databases(&self.client, self.options.group.as_deref(), &cursor, wait).await {
            Ok(list) => {
                let mut folder = self.folder.borrow_mut();
                for it in &list.databases {
                    if it.deleted {
                        folder.note_deleted(&it.id)?
                    } else {
                        folder.note_changed(&it.name, Some(&it.id))?
                    }
                }
                folder.set_cursor(&list.cursor).map(|()| Some(list.more))
            }
            // Each that has been deleted meanwhile will be found gone, as will each that the token no longer reaches.
            Err(Failure::StartAfresh) => {
                let folder = self.folder.borrow();
                folder.make_all_due().and(folder.set_cursor("")).map(|()| Some(true))
            }
            Err(Failure::Passing(why)) => self.pause_for(why).await.map(|()| None),
            Err(Failure::Gone(why) | Failure::FeedOff(why) | Failure::Lasting(why)) => bail!(why),
            Err(Failure::Fatal(error)) => Err(error),
        }
    }

    /// Reads one answer, and on to the end of its last transaction. False if the database must be tried again.
    async fn read(&self, mut feed: Feed, wait: Duration) -> Result<bool> {
        let failure = loop {
            match calls::rows(&self.client, &feed, self.options.tables.as_deref(), wait).await {
                Ok(rows) if self.keep(&feed.name, &rows)? => return Ok(true),
                Ok(rows) => feed.cursor = Some(rows.cursor),
                Err(failure) => break failure,
            }
        };
        let (name, is_listed) = (&feed.name, feed.id.is_some());
        match failure {
            Failure::StartAfresh => self.folder.borrow_mut().start_afresh(name).map(|()| true),
            Failure::Gone(_) if is_listed => self.folder.borrow_mut().forget(name).map(|()| true),
            Failure::FeedOff(why) if is_listed => {
                eprintln!("warning: {name} is left out, since {why}");
                self.folder.borrow_mut().forget(name).map(|()| true)
            }
            Failure::Lasting(why) if is_listed && self.options.once => {
                eprintln!("warning: {name} is left for the next run, since {why}");
                self.folder.borrow().set_aside(name).map(|()| true)
            }
            Failure::Lasting(why) | Failure::Passing(why) if is_listed => {
                Ok(self.warn(format!("{name}: {why}")))
            }
            Failure::Passing(why) => self.pause_for(why).await.map(|()| false),
            Failure::Gone(why) | Failure::FeedOff(why) => {
                let mut folder = self.folder.borrow_mut();
                folder.forget(name)?;
                folder.save()?;
                bail!("{name}: {why}")
            }
            Failure::Lasting(why) => bail!("{name}: {why}"),
            Failure::Fatal(error) => Err(error),
        }
    }

    /// Gives whether the answer ends between two transactions.
    fn keep(&self, name: &str, rows: &Rows) -> Result<bool> {
        let mut folder = self.folder.borrow_mut();
        for it in &rows.transactions {
            for change in &it.changes {
                self.unseen_tables
                    .borrow_mut()
                    .retain(|it| !it.eq_ignore_ascii_case(change.source.table.trim()));
                folder.write(Line {
                    database: name,
                    position: Some(it.position),
                    committed_at: Some(&it.committed_at),
                    table: Some(&change.source.table),
                    op: &change.op,
                    key: change.key.as_deref(),
                    before: change.before.as_deref(),
                    after: change.after.as_deref(),
                    columns: change.columns.as_deref(),
                    ..Line::default()
                })?;
            }
        }
        folder.advance(name, &rows.cursor, rows.more).map(|()| rows.position.is_some())
    }

    /// Says a thing once, leaving aside how soon to retry. Gives false, for a read that has failed.
    fn warn(&self, failure: String) -> bool {
        let cause = failure.split("retry after").next().unwrap_or_default().to_owned();
        if self.said.borrow_mut().insert(cause) {
            eprintln!("warning: trying again, after {failure}");
        }
        false
    }

    async fn pause_for(&self, failure: String) -> Result<()> {
        self.warn(failure);
        tokio::time::sleep(PAUSE).await;
        Ok(())
    }
}
