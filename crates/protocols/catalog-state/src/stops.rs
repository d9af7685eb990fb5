//! Keeps the [stops](tidewell_wire::stops) of each database that has embedded replicas.
//!
//! They have keys of their own, so that a pull changes no row, and other databases pay nothing for them.

use tidewell_core::{DatabaseId, Format, Position, Timestamp};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::Row;
use tidewell_wire::stops::{FRAMES_A_GENERATION_MAX, ReadStops, Stop, StopChange, StopList, StopsAhead};

use crate::table::{collect, collect_from, decode, load};
use crate::verdict::{Verdict, require};
use crate::{Table, TableMut, keys, records};

/// A replica that is further behind gets every page.
pub const STOPS_MAX: u32 = 16_384;

/// The time of the latest fence, which tells it from all others.
pub fn fence(table: &impl Table) -> Timestamp {
    Timestamp(table.get(keys::FENCE).and_then(|it| it.try_into().ok()).map_or(0, u64::from_be_bytes))
}

pub(crate) fn note_fence(table: &mut impl TableMut, now: Timestamp) {
    table.put(keys::FENCE, &now.0.max(fence(table).0 + 1).to_be_bytes());
}

pub fn ahead(
    table: &impl Table,
    ReadStops { database, generation, frames }: ReadStops,
) -> Option<StopsAhead> {
    let row = records::row(table, database).filter(|row| !row.deleted)?;
    let (all, first) = (keys::generation(database, generation), keys::stop(database, generation, frames));
    let stops = collect_from(table, &all, &first, usize::MAX, |_, stop| decode(stop));
    Some(StopsAhead { fence: fence(table), list: list_of(table, &row), stops, row })
}

fn list_of(table: &impl Table, row: &Row) -> Option<StopList> {
    load(table, &keys::stops(row.id)).filter(|list: &StopList| list.history == row.history())
}

pub(crate) fn erase(table: &mut impl TableMut, database: DatabaseId) {
    for key in collect(table, &keys::stops(database), |key, _| key.to_vec()) {
        table.delete(&key);
    }
}

/// Hands the list on to the history that a rewind has begun, if each of its positions names the same state there.
pub(crate) fn outlast_rewind(table: &mut impl TableMut, before: &Row, after: &Row) {
    if let Some((list, rewind)) = list_of(table, before).zip(after.extras.rewind)
        && list.last.position <= rewind.end
    {
        table.put(&keys::stops(after.id), &StopList { history: after.history(), ..list }.encode());
    }
}

/// Drops the stops that the row's history has passed.
pub(crate) fn expire(table: &mut impl TableMut, row: &Row) {
    match list_of(table, row) {
        Some(list) => Editor { table, database: row.id, list }.finish(row.floor()),
        None => erase(table, row.id),
    }
}

pub(crate) fn change(
    table: &mut impl TableMut,
    now: Timestamp,
    row: &mut Row,
    change: StopChange,
) -> Verdict {
    let (database, fence) = (row.id, fence(table));
    let list = match (change, list_of(table, row)) {
        (StopChange::Adopt, _) => {
            row.extras.stops_since.get_or_insert(now);
            return Ok(());
        }
        (StopChange::Begin(origin), None) if row.extras.stops_since.is_some() => {
            erase(table, database);
            let (history, start) = (row.history(), origin.position);
            StopList { history, origin, last: origin, start, fence, void_through: 0, length: 0 }
        }
        (_, list) => list.ok_or(Refusal::Superseded)?,
    };
    let mut editor = Editor { table, database, list };
    match change {
        StopChange::Adopt | StopChange::Begin(_) => {
            require(list.length == 0)?;
            editor.push(list.origin);
        }
        StopChange::Append { from, to, pages, page_count } => {
            require(list.last.position == from && from < to && pages > 0)?;
            let added = pages.next_multiple_of(2);
            let is_full = list.last.frames > 0 && list.last.frames + added > FRAMES_A_GENERATION_MAX;
            // After a fence, replicas may hold later counts of this generation than the list has.
            if is_full || list.fence != fence {
                editor.end_generation();
            }
            let Stop { generation, frames, .. } = editor.list.last;
            editor.push(Stop {
                generation,
                frames: frames + added,
                position: to,
                page_count,
                is_exported: false,
            });
        }
        StopChange::End { generation } => {
            require(list.last.generation == generation)?;
            editor.end_generation();
        }
        StopChange::Void { before } => {
            let reached = editor.oldest(usize::MAX).into_iter().find(|stop| stop.position >= before);
            editor.list.void_through = list.void_through.max(reached.unwrap_or(list.last).generation);
        }
        StopChange::Export { generation, frames } => {
            let key = keys::stop(database, generation, frames);
            let stop = load(editor.table, &key).ok_or(Refusal::Superseded)?;
            editor.table.put(&key, &Stop { is_exported: true, ..stop }.encode());
        }
    }
    editor.finish(row.floor());
    Ok(())
}

struct Editor<'a, T> {
    table: &'a mut T,
    database: DatabaseId,
    list: StopList,
}

impl<T: TableMut> Editor<'_, T> {
    /// An end sorts after every count.
    fn key(&self, stop: &Stop) -> Vec<u8> {
        keys::stop(self.database, stop.generation, if stop.is_end() { u32::MAX } else { stop.frames })
    }

    fn oldest(&self, limit: usize) -> Vec<Stop> {
        let all = keys::stops(self.database);
        collect_from(self.table, &all, &keys::after(all.clone()), limit, |_, stop| decode(stop))
    }

    fn push(&mut self, stop: Stop) {
        self.table.put(&self.key(&stop), &stop.encode());
        (self.list.last, self.list.length) = (stop, self.list.length + 1);
    }

    fn end_generation(&mut self) {
        let last = Stop { is_exported: false, ..self.list.last };
        self.push(Stop { frames: last.frames + 1, ..last });
        self.push(Stop { generation: last.generation + 1, frames: 0, ..last });
        (self.list.start, self.list.fence) = (last.position, fence(self.table));
    }

    /// A stop is of use for as long as the pages of the next can be read.
    fn finish(mut self, floor: Position) {
        while let [first, second] = self.oldest(2)[..]
            && (second.position < floor || self.list.length > STOPS_MAX)
        {
            self.table.delete(&self.key(&first));
            self.list.length -= 1;
        }
        self.table.put(&keys::stops(self.database), &self.list.encode());
    }
}
