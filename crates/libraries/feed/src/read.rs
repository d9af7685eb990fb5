//! Goes through a snapshot and then each commit, a table at a time, and gives their changes to a [`Sink`].
//!
//! What it gives depends only on the database's history. So a [`Place`] means the same to every reader, at any time.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tidewell_core::{PastCommit, Position, Timestamp};

use crate::compare::{Comparison, Found, Suspects, is_tired};
use crate::definitions::Definitions;
use crate::history::{Error, History};
use crate::pages::{Known, Pages};
use crate::schema::{SCHEMA_ROOT, Schema};
use crate::scratch::Conventions;
use crate::table::{Row, Table};
use crate::walk::{Entry, Front, Walk};

/// Commits are fetched in runs, which grow from the first of these sizes to the second.
const RUN_BYTES: [u32; 2] = [256 << 10, 1 << 20];
/// A reader begins no further commit once it has run for so many slices, which is about a second.
const SLICES_MAX: usize = 2000;
/// A change with more needs room of its own.
const USUAL_CHANGE_BYTES_MAX: usize = 256 << 10;

pub struct Wanted<'a> {
    /// Absent for all of them.
    pub tables: Option<&'a [String]>,
    /// The newest position to read. A snapshot is taken there.
    pub to: Position,
}

pub enum Change<'a> {
    Drop,
    /// The table exists, and is empty.
    Empty,
    /// A row of a table that has just been emptied.
    Resend(&'a Row<'a>),
    Create(&'a Row<'a>),
    Update {
        before: &'a Row<'a>,
        after: &'a Row<'a>,
    },
    Delete(&'a Row<'a>),
}

impl<'a> Change<'a> {
    /// Before and after.
    pub(crate) fn rows(&self) -> [Option<&'a Row<'a>>; 2] {
        match *self {
            Self::Drop | Self::Empty => [None, None],
            Self::Resend(row) | Self::Create(row) => [None, Some(row)],
            Self::Update { before, after } => [Some(before), Some(after)],
            Self::Delete(row) => [Some(row), None],
        }
    }
}

/// Hears of a commit only if that has changed something that is wanted.
pub trait Sink: Send {
    /// Hears of each wanted table that exists where the read starts.
    fn start(&mut self, _table: &Arc<Table>, _conventions: Conventions) {}
    fn is_full(&self) -> bool;
    /// A transaction begins, or goes on from an earlier call.
    fn begin(&mut self, position: Position, committed_at: Timestamp);
    /// The most memory that a large change will take here.
    fn bytes_for(&self, table: &Table, change: &Change<'_>) -> usize;
    /// Comes before a large change, with its [bytes](Self::bytes_for).
    fn reserve(&mut self, _bytes: usize) {}
    fn change(&mut self, table: &Table, change: Change<'_>);
    fn end(&mut self, is_complete: bool);
}

/// Where a reader has stopped.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    /// The last commit that it has read, if only in part.
    pub position: Position,
    pub committed_at: Timestamp,
    part: Option<Part>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Part {
    is_snapshot: bool,
    /// Some of its changes have been given.
    has_begun: bool,
    /// Counts the tables before the commit, and then those after it.
    table: u32,
    stage: Stage,
    /// In the old tree and the new one. Absent at a stage's start.
    paths: Option<[Vec<u32>; 2]>,
}

/// A key can pass from one row to another, so a table's keys are all removed before any is added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Stage {
    #[default]
    Start,
    Removals,
    Rest,
}

impl Place {
    /// The position of the snapshot that a read from this place is in.
    pub fn snapshot(from: Option<&Self>, to: Position) -> Option<Position> {
        from.map_or(Some(to), |place| place.is_in_snapshot().then_some(place.position))
    }

    /// The position that the changes so far lead to. Absent within a transaction.
    pub fn reached(&self) -> Option<Position> {
        self.part.as_ref().is_none_or(|part| !part.has_begun).then(|| self.oldest_needed())
    }

    /// Whether nothing is left to read up to this position.
    pub fn is_at(&self, position: Position) -> bool {
        self.part.is_none() && self.position == position
    }

    /// The commit of which only a part has been read.
    pub fn unfinished_commit(&self) -> Option<Position> {
        self.part.as_ref().is_some_and(|part| !part.is_snapshot).then_some(self.position)
    }

    pub fn is_in_snapshot(&self) -> bool {
        self.part.as_ref().is_some_and(|part| part.is_snapshot)
    }

    /// The position that the history must still hold, to go on from here.
    pub fn oldest_needed(&self) -> Position {
        Position(self.position.0.saturating_sub(u64::from(self.part.is_some() && !self.is_in_snapshot())))
    }
}

/// Reads on from a place, or else from a snapshot, until the sink is full or all is read. It may stop sooner, but not
/// before it has got somewhere. `known` is new, or what a read of this history has left.
pub async fn read<H: History>(
    history: &H,
    definitions: &Definitions,
    wanted: &Wanted<'_>,
    from: Option<Place>,
    known: &mut Known,
    sink: &mut impl Sink,
) -> Result<Place, H::Error> {
    let base = from.as_ref().map_or(wanted.to, Place::oldest_needed);
    if from.as_ref().is_some_and(|it| {
        it.position > wanted.to || it.part.is_some() && it.position.0 == 0 && !it.is_in_snapshot()
    }) {
        return Err(Error::NoSuchPlace.into());
    }
    let mut run_bytes = RUN_BYTES[usize::from(known.covers(base))];
    let place = match from {
        Some(place) if known.covers(base) => place,
        _ => {
            let (page_count, committed_at) = history.describe(base).await?;
            known.start_at(base, page_count);
            let snapshot = Part { is_snapshot: true, ..Part::default() };
            from.unwrap_or(Place { position: base, committed_at, part: Some(snapshot) })
        }
    };
    let mut pages = Pages::new(history, known);
    let mut schema = Arc::new(Schema::at(&mut pages, base, definitions, wanted.tables).await?);
    schema.tables.iter().for_each(|(_, table)| sink.start(table, schema.conventions));
    // What the schema has cost must not keep every call from getting further.
    (pages.fetched_bytes, pages.slices) = (0, 0);
    let mut reader = Reader { pages, sink, place, is_open: false };
    if reader.place.is_in_snapshot() {
        reader.open();
        if !reader.transaction([&Schema::empty(), &schema], &Suspects::ALL).await? {
            return Ok(reader.place);
        }
    }
    let mut position = base;
    while position < wanted.to && !(position > base && reader.should_stop()) {
        let (run, passed) = reader.pages.run_at(position);
        if passed == run.len() {
            reader.pages.go_on(history.commits(position, wanted.to, run_bytes).await?.into());
            run_bytes = RUN_BYTES[1].min(2 * run_bytes);
        }
        let (run, passed) = reader.pages.run_at(position);
        let mut commits = &run[passed..run.len().min(passed + (wanted.to.0 - position.0) as usize)];
        if reader.sink.is_full() {
            break;
        }
        let (mut count, pages) = first_stretch(commits, position, &schema);
        reader.pages.prefetch(pages).await?;
        while let Some(stretch) = commits.split_off(..count).filter(|it| !it.is_empty()) {
            let next_pages;
            (count, next_pages) = first_stretch(commits, Position(position.0 + count as u64), &schema);
            let fetching = reader.pages.lacking_of(next_pages).fetch(history);
            let reading = async {
                for commit in stretch {
                    if reader.sink.is_full() || position > base && reader.should_stop() {
                        return Ok(false);
                    }
                    position = position.next();
                    if !reader.commit(commit, position, &mut schema, (definitions, wanted)).await? {
                        return Ok(false);
                    }
                }
                Ok::<_, H::Error>(true)
            };
            // The next stretch's pages come meanwhile. If they don't, the commit that needs them finds out why.
            let (fetched, goes_on) = tokio::join!(biased; fetching, reading);
            reader.pages.keep(fetched.unwrap_or_default());
            if !goes_on? {
                return Ok(reader.place);
            }
        }
    }
    Ok(reader.place)
}

/// The pages of so many commits are fetched together, unless they come to this many sooner.
const PREFETCHED_MAX: usize = 512;

/// How many of the commits after `after` are fetched for together, and the pages that those have touched in the schema's tables.
fn first_stretch(commits: &[PastCommit], after: Position, schema: &Schema) -> (usize, Vec<(u32, Position)>) {
    let (mut seen, mut pages, mut count) = (FxHashSet::default(), Vec::new(), 0);
    for (before, commit) in (after.0..).map(Position).zip(commits).take(PREFETCHED_MAX) {
        count += 1;
        // A large commit is read in parts, and each fetches for itself.
        let touched = commit.touched.iter().filter(|it| it.0.len() <= PREFETCHED_MAX).flat_map(|it| &it.0);
        let wanted = touched.filter(|(root, page)| schema.by_root.contains_key(root) && seen.insert(*page));
        pages.extend(wanted.map(|&(_, page)| (page, before)));
        if pages.len() >= PREFETCHED_MAX {
            break;
        }
    }
    (count, pages)
}

struct Reader<'a, H, S> {
    pages: Pages<'a, H>,
    sink: &'a mut S,
    place: Place,
    /// The sink has been told of the present transaction.
    is_open: bool,
}

/// What a commit may have done to one table.
#[derive(Clone, Copy)]
enum Work<'a> {
    Drop(&'a Table),
    /// It is new, or reads its records otherwise than before.
    Resend(&'a Table, u32),
    /// With its old root and its new one.
    Compare(&'a Table, [u32; 2]),
}

fn plan<'a>([old, new]: [&'a Schema; 2], suspects: &Suspects) -> Vec<(usize, Work<'a>)> {
    let first_new = old.tables.len();
    if let Some(pages) = suspects.pages.as_ref().filter(|_| std::ptr::eq(old, new)) {
        let mut tables = Vec::from_iter(pages.iter().filter_map(|page| new.by_root.get(page).copied()));
        tables.sort_unstable();
        let compare = |number: usize| Work::Compare(&new.tables[number].1, [new.tables[number].0; 2]);
        return tables.into_iter().map(|number| (first_new + number, compare(number))).collect();
    }
    let [before, after] =
        [old, new].map(|schema| FxHashMap::from_iter(schema.tables.iter().map(|it| (&it.1.name, it))));
    let drops = old.tables.iter().map(|(_, it)| (!after.contains_key(&it.name)).then_some(Work::Drop(it)));
    let others = new.tables.iter().map(|(root, table)| match before.get(&table.name) {
        Some((old_root, was)) if was == table && old.header.encoding == new.header.encoding => {
            (old_root != root || suspects.has(*root)).then_some(Work::Compare(table, [*old_root, *root]))
        }
        _ => Some(Work::Resend(table, *root)),
    });
    drops.chain(others).enumerate().filter_map(|(number, work)| Some((number, work?))).collect()
}

impl<H: History, S: Sink> Reader<'_, H, S> {
    fn should_stop(&self) -> bool {
        self.sink.is_full() || is_tired(&self.pages) || self.pages.slices > SLICES_MAX
    }

    fn part(&mut self) -> &mut Part {
        self.place.part.as_mut().expect("a transaction is being read")
    }

    /// Reads the rest of the commit at `position`, and gives whether it has got to the end.
    async fn commit(
        &mut self,
        commit: &PastCommit,
        position: Position,
        schema: &mut Arc<Schema>,
        (definitions, wanted): (&Definitions, &Wanted<'_>),
    ) -> Result<bool, H::Error> {
        let old = schema.clone();
        if commit.touched.as_ref().is_none_or(|touched| touched.0.iter().any(|it| it.0 == SCHEMA_ROOT)) {
            *schema = Schema::at(&mut self.pages, position, definitions, wanted.tables).await?.into();
        }
        let part = self.place.part.take().or(Some(Part::default()));
        self.place = Place { position, committed_at: commit.timestamp, part };
        let is_complete = self.transaction([&old, schema], &Suspects::of(commit)).await?;
        if is_complete {
            self.pages.pass(commit, position);
        }
        Ok(is_complete)
    }

    fn open(&mut self) {
        if !std::mem::replace(&mut self.is_open, true) {
            self.part().has_begun = true;
            self.sink.begin(self.place.position, self.place.committed_at);
        }
    }

    /// False if the sink has no room for it.
    fn give(&mut self, table: &Table, change: Change<'_>) -> Result<bool, H::Error> {
        if self.sink.is_full() {
            return Ok(false);
        }
        self.open();
        let bytes = table.framing_bytes + change.rows().into_iter().flatten().map(Row::bytes).sum::<usize>();
        if bytes <= USUAL_CHANGE_BYTES_MAX {
            self.sink.change(table, change);
            return Ok(true);
        }
        let Self { pages, sink, .. } = self;
        pages.history.in_one_go(bytes, || {
            let bytes = sink.bytes_for(table, &change);
            pages.make_room_for_change(bytes)?;
            sink.reserve(bytes);
            sink.change(table, change);
            Ok(true)
        })
    }

    /// Reads the rest of the transaction at the place, and gives whether it has got to the end.
    async fn transaction(&mut self, schemas: [&Schema; 2], suspects: &Suspects) -> Result<bool, H::Error> {
        let mut is_complete = true;
        for (number, work) in plan(schemas, suspects) {
            let (part, number) = (self.part(), number as u32);
            if number > part.table {
                (part.table, part.stage, part.paths) = (number, Stage::Start, None);
            }
            if number == part.table && !self.table(work, schemas, suspects).await? {
                is_complete = false;
                break;
            }
        }
        if is_complete && self.part().has_begun {
            self.open();
        }
        if std::mem::take(&mut self.is_open) {
            self.sink.end(is_complete);
        }
        self.place.part.take_if(|_| is_complete);
        Ok(is_complete)
    }

    async fn table(
        &mut self,
        work: Work<'_>,
        [old, new]: [&Schema; 2],
        suspects: &Suspects,
    ) -> Result<bool, H::Error> {
        let (table, old_root, root) = match work {
            Work::Drop(table) => return self.give(table, Change::Drop),
            Work::Resend(table, root) => (table, None, root),
            Work::Compare(table, [old_root, root]) => (table, Some(old_root), root),
        };
        let has_removals = old_root.is_some() && !table.is_keyed_by_rowid();
        if self.part().stage == Stage::Start {
            if old_root.is_none() && !self.give(table, Change::Empty)? {
                return Ok(false);
            }
            self.part().stage = if has_removals { Stage::Removals } else { Stage::Rest };
        }
        let (position, paths) = (self.place.position, self.part().paths.take());
        let mut walks = Comparison {
            old: Walk::empty(self.place.oldest_needed(), old.header),
            new: Walk::empty(position, new.header),
        };
        if let Some(old_root) = old_root {
            walks.old.start(&mut self.pages, old_root, paths.as_ref().map(|it| &it[0][..])).await?;
        }
        walks.new.start(&mut self.pages, root, paths.as_ref().map(|it| &it[1][..])).await?;
        if self.part().stage == Stage::Removals {
            let rest = match self.removals(&mut walks, table, suspects).await? {
                Some(rest) => rest,
                None => return Ok(self.stop_at(&walks)),
            };
            self.part().stage = Stage::Rest;
            if paths.is_some() {
                // An earlier call has passed some of the rest.
                return Box::pin(self.table(work, [old, new], suspects)).await;
            }
            let Some(first) = rest else { return Ok(true) };
            walks = first;
        }
        loop {
            let entries = match walks.seek(&mut self.pages, suspects, table).await? {
                Found::End => return Ok(true),
                Found::Pause => return Ok(self.stop_at(&walks)),
                Found::Pair(entries) => entries,
            };
            let is_done = match &rows(&entries, &walks, table)? {
                [None, Some(row)] if old_root.is_none() => self.give(table, Change::Resend(row))?,
                [Some(before), Some(after)] if table.have_one_key(before, after) => {
                    before.values == after.values || self.give(table, Change::Update { before, after })?
                }
                [_, Some(row)] => self.give(table, Change::Create(row))?,
                [Some(row), None] if !has_removals => self.give(table, Change::Delete(row))?,
                _ => true,
            };
            if !is_done {
                return Ok(self.stop_at(&walks));
            }
            walks.pass(entries.map(|it| it.is_some()));
        }
    }

    /// Gives each key that has left its row. If it gets to the end, it says where the rest begins, if there is any.
    async fn removals(
        &mut self,
        walks: &mut Comparison,
        table: &Table,
        suspects: &Suspects,
    ) -> Result<Option<Option<Comparison>>, H::Error> {
        let mut rest = None;
        while walks.old.front()? != Front::End {
            let entries = match walks.seek(&mut self.pages, suspects, table).await? {
                Found::End => return Ok(Some(rest)),
                Found::Pause => return Ok(None),
                Found::Pair(entries) => entries,
            };
            if let [Some(before), after] = &rows(&entries, walks, table)?
                && after.as_ref().is_none_or(|after| !table.have_one_key(before, after))
                && !self.give(table, Change::Delete(before))?
            {
                return Ok(None);
            }
            if entries[1].is_some() {
                rest.get_or_insert_with(|| walks.clone());
            }
            walks.pass(entries.map(|it| it.is_some()));
        }
        Ok(Some(rest.or_else(|| Some(walks.clone()))))
    }

    fn stop_at(&mut self, walks: &Comparison) -> bool {
        self.part().paths = Some([walks.old.path(), walks.new.path()]);
        false
    }
}

fn rows<'a>(
    entries: &'a [Option<Entry>; 2],
    walks: &Comparison,
    table: &'a Table,
) -> Result<[Option<Row<'a>>; 2], Error> {
    let row = |entry: &'a Option<Entry>, walk: &Walk| {
        entry.as_ref().map(|it| table.row(it.rowid, &it.record, &walk.header)).transpose()
    };
    Ok([row(&entries[0], &walks.old)?, row(&entries[1], &walks.new)?])
}
