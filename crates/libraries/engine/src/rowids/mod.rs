//! Rowids for transactions that overlap.
//!
//! Under the write lock SQLite chooses every rowid, in a replay too, so they are those of a serial run. A transaction
//! that inserts without the lock is told a forecast, and conflicts if that proves wrong.
//!
//! To keep forecasts right, such transactions form a convoy, in the order of their first inserts. None makes more inserts
//! than the one ahead has made, and none takes the lock before those ahead have ended.

mod plan;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_hrana::Error;
use tokio::sync::Notify;

pub(crate) use self::plan::{Numbering, Plan, Plans};
use crate::connection::Connection;
use crate::ffi::fiber;

/// After this a transaction passes those ahead, and some of them or it will conflict.
const PATIENCE: Duration = Duration::from_millis(250);

type Highest = BTreeMap<Arc<str>, i64>;

/// One database's.
#[derive(Default)]
pub(crate) struct Rowids {
    is_used: AtomicBool,
    road: Mutex<Weak<Road>>,
}

#[derive(Default)]
struct Road {
    state: Mutex<State>,
    moved: Notify,
}

#[derive(Default)]
struct State {
    leases: u64,
    committed: Highest,
    /// By lease. One that isn't in the convoy has the lock, or a forecast that is known to be wrong.
    inserts: BTreeMap<u64, Inserts>,
    convoy: Vec<u64>,
}

#[derive(Default)]
struct Inserts {
    statements: u32,
    highest: Highest,
}

impl State {
    fn place_of(&self, lease: u64) -> Option<usize> {
        self.convoy.iter().position(|it| *it == lease)
    }

    fn ahead_of(&self, lease: u64) -> Option<&Inserts> {
        Some(&self.inserts[&self.convoy[self.place_of(lease)?.checked_sub(1)?]])
    }
}

/// One transaction's part. It must begin before the transaction's snapshot, to learn of every row that the snapshot lacks.
#[derive(Clone)]
pub(crate) struct Lease(Arc<Member>);

struct Member {
    road: Arc<Road>,
    number: u64,
    has_committed: AtomicBool,
}

impl Drop for Member {
    fn drop(&mut self) {
        let mut state = self.road.state.lock();
        let Some(Inserts { highest, .. }) = state.inserts.remove(&self.number) else { return };
        let has_committed = *self.has_committed.get_mut();
        let shares_a_table = |it: &u64| state.inserts[it].highest.keys().any(|it| highest.contains_key(it));
        match state.place_of(self.number) {
            Some(0) if has_committed => _ = state.convoy.remove(0),
            _ if has_committed => {
                let passed = state.convoy.iter().position(|it| *it == self.number || shares_a_table(it));
                state.convoy.truncate(passed.unwrap_or(usize::MAX));
            }
            place => state.convoy.truncate(place.unwrap_or(usize::MAX)),
        }
        if has_committed {
            state.committed.extend(highest);
        }
        self.road.moved.notify_waiters();
    }
}

impl Rowids {
    pub fn is_used(&self) -> bool {
        self.is_used.load(Relaxed)
    }

    pub fn lease(&self) -> Lease {
        self.is_used.store(true, Relaxed);
        let mut current = self.road.lock();
        let road = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&road);
        let number = {
            let mut state = road.state.lock();
            state.leases += 1;
            state.leases
        };
        Lease(Arc::new(Member { road, number, has_committed: false.into() }))
    }
}

impl Lease {
    fn wait_until(&self, is_clear: impl Fn(&State) -> bool + Sync) -> Result<(), Error> {
        let road = &self.0.road;
        let clear = async {
            loop {
                let moved = road.moved.notified();
                if is_clear(&road.state.lock()) {
                    return;
                }
                moved.await;
            }
        };
        Ok(fiber::block_on(tokio::time::timeout(PATIENCE, clear)).map(drop)?)
    }

    pub fn wait_for_those_ahead(&self) -> Result<(), Error> {
        self.wait_until(|state| state.ahead_of(self.0.number).is_none())
    }

    fn wait_to_insert(&self) -> Result<(), Error> {
        let (number, mut state) = (self.0.number, self.0.road.state.lock());
        if !state.inserts.contains_key(&number) {
            state.convoy.push(number);
        }
        let made = state.inserts.entry(number).or_default().statements;
        drop(state);
        self.wait_until(|state| state.ahead_of(number).is_none_or(|ahead| ahead.statements > made))
    }

    fn forecast(&self, table: &Arc<str>, floor: Option<i64>) -> Option<i64> {
        let mut state = self.0.road.state.lock();
        let all = state.convoy.iter().map(|it| &state.inserts[it].highest).chain([&state.committed]);
        let rowid =
            all.filter_map(|it| it.get(table).copied()).max().max(floor).unwrap_or(0).checked_add(1)?;
        state.inserts.entry(self.0.number).or_default().highest.insert(table.clone(), rowid);
        Some(rowid)
    }

    /// SQLite has chosen a rowid under the lock.
    pub fn note(&self, plan: &Plan, rowid: i64) {
        if let Numbering::Reserved { table, .. } = &plan.numbering {
            let mut state = self.0.road.state.lock();
            state.inserts.entry(self.0.number).or_default().highest.insert(table.name.clone(), rowid);
        }
    }

    pub fn note_commit(&self) {
        self.0.has_committed.store(true, Relaxed);
    }
}

/// The state behind the SQL function, while one `INSERT` runs without the lock.
pub(crate) struct Draw {
    lease: Lease,
    table: Arc<str>,
    /// As its [`Plan`] says.
    pub has_journal: bool,
    /// The next rowid must be above this.
    floor: Option<i64>,
    /// The last row that took one. SQLite asks a second time for a `BEFORE` trigger.
    last: Option<(i64, i64)>,
}

impl Draw {
    /// Due before the statement in `text` runs. Gives the SQL to run.
    pub fn begin<'a>(
        connection: &mut Connection,
        lease: &Lease,
        (text, plan): (&'a str, &'a Plan),
    ) -> Result<&'a str, Error> {
        let Numbering::Reserved { table, rewritten } = &plan.numbering else { return Ok(text) };
        let floor = table.highest(connection)?;
        lease.wait_to_insert()?;
        let (lease, table, has_journal) = (lease.clone(), table.name.clone(), plan.has_journal);
        connection.hooks().draw.replace(Some(Self { lease, table, has_journal, floor, last: None }));
        Ok(rewritten)
    }

    /// Due after it.
    pub fn end(connection: &Connection) {
        if let Some(Self { lease: Lease(member), .. }) = connection.hooks().draw.take() {
            member.road.state.lock().inserts.entry(member.number).or_default().statements += 1;
            member.road.moved.notify_waiters();
        }
    }

    /// A row has a rowid of the user's choosing.
    pub fn note_given(&mut self, rowid: i64) {
        self.floor = self.floor.max(Some(rowid));
    }

    /// `None` leaves the choice to SQLite.
    pub fn rowid_for(&mut self, row: i64) -> Option<i64> {
        if let Some((_, rowid)) = self.last.filter(|(last, _)| *last == row) {
            return Some(rowid);
        }
        let rowid = self.lease.forecast(&self.table, self.floor);
        self.floor = self.floor.max(rowid);
        self.last = rowid.map(|rowid| (row, rowid));
        rowid
    }
}
