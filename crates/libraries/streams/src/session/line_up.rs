//! Gives each request its place among the database's overlapping transactions, which [`tidewell_claims`] keeps in order.
//!
//! A request waits here before it has a fiber, a seat or the write lock. A database without concurrent transactions never
//! comes here.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use scopeguard::ScopeGuard;
use tidewell_budget::fiber;
use tidewell_claims::{Aim, Step, Ticket};
use tidewell_engine::Footprint;
use tidewell_hrana::{Error, Standing, Stmt};
use tidewell_sql_text::{self as sql, Kind, Work};

use super::Stream;
use crate::transcript::Entry;

/// A request that is past any of these isn't worth reading twice. If it writes, it waits for all that are open, as the lock's
/// holder does.
const STATEMENTS_MAX: usize = 128;
const TEXT_BYTES_MAX: usize = 64 << 10;
const NEW_TEXTS_MAX: usize = 16;

pub(super) struct Place {
    pub ticket: Arc<Ticket>,
    /// It is for all of the running request, and doesn't end with a transaction.
    pub lasts_request: bool,
    /// The running request has yet to ask whether it needs a newer snapshot.
    may_have_news: bool,
}

impl Place {
    fn new(ticket: Ticket, lasts_request: bool) -> Self {
        Self { ticket: ticket.into(), lasts_request, may_have_news: false }
    }
}

type Listed<'a> = (&'a str, Kind, &'a Stmt);

fn has_claims(kind: Kind) -> bool {
    matches!(kind, Kind::Query | Kind::Insert | Kind::UpdateOrDelete)
}

impl Stream {
    /// Waits until the request may run. Gives its place, if it didn't have one.
    pub(super) async fn line_up(&mut self, work: Work<'_>, cpu: &mut Duration) -> Option<Place> {
        if self.holds_write_lock() {
            self.place.iter().for_each(|place| place.ticket.go_on());
            return None;
        }
        if matches!(self.machine.standing, Standing::Aborted | Standing::Forfeited) {
            return None;
        }
        let stored = self.state.stored_sql.clone();
        let all = work.up_to(STATEMENTS_MAX + 1, (0, 0), &stored);
        let is_long =
            all.len() > STATEMENTS_MAX || all.iter().map(|it| it.0.len()).sum::<usize>() > TEXT_BYTES_MAX;
        let listed = all.into_iter().map(|(text, stmt)| {
            let start = &text[..text.floor_char_boundary(TEXT_BYTES_MAX / STATEMENTS_MAX * 8)];
            let sql = if is_long { start } else { sql::statements(text).next().unwrap_or_default() };
            (text, self.kind_in(work, sql), stmt)
        });
        let mut listed: Vec<Listed<'_>> = listed.collect();
        let (is_open, commits) = (self.has_live_transaction(), self.may_commit(work));
        let stays_open = !commits && (is_open || listed.iter().any(|(_, kind, _)| kind.may_begin()));
        // A `CREATE` changes no row. It needs no lock either if its object is temporary, or is there already.
        if !is_open && !stays_open && !is_long {
            listed.retain(|(text, ..)| !sql::tokens(text).accept("CREATE"));
        }
        let has = |is_such: fn(Kind) -> bool| listed.iter().any(|(_, kind, _)| is_such(*kind));

        let is_write = |kind: Kind| kind.may_write() || kind == Kind::BeginWrite;
        let writes = has(is_write) || listed.len() > STATEMENTS_MAX && work.has(&stored, is_write);
        let is_concurrent = self.transcript.as_ref().is_some_and(|it| it.is_concurrent)
            || !is_open && !commits && has(|kind| kind == Kind::BeginConcurrent);
        let new = match is_concurrent {
            _ if self.place.is_some() => None,
            true => Some(Place::new(self.database.claims().begin(), true)),
            false if writes && !self.is_readonly_transaction => {
                Some(Place::new(self.database.claims().join()?, true))
            }
            false => return None,
        };
        let ticket = new.as_ref().or(self.place.as_ref())?.ticket.clone();

        // Like any other, a request that is dropped takes its transaction with it.
        let mut stream = scopeguard::guard(self, |stream| {
            if is_open {
                stream.abort("its request was cancelled");
            }
        });
        let footprints = if is_long { None } else { stream.footprints(&listed, cpu).await };
        let mut step = Step { statements: Vec::new(), aim: Aim::GoOn };
        let mut locks = writes && footprints.is_none() || has(|kind| kind.may_change_schema());
        let stmts = listed.iter().filter(|(_, kind, _)| has_claims(*kind)).map(|(_, _, stmt)| stmt);
        for (footprint, stmt) in footprints.iter().flatten().zip(stmts) {
            locks |= is_concurrent && footprint.needs_lock;
            step.statements.push(footprint.statement(stmt));
        }
        step.aim = match () {
            () if locks || stays_open && writes && !is_concurrent => Aim::Lock,
            () if stays_open => Aim::GoOn,
            () => Aim::Commit,
        };
        let may_have_news = step.aim == Aim::GoOn;
        {
            let budget = stream.database.budget().clone();
            let mut turn = std::pin::pin!(budget.count_cpu(ticket.line_up(step)));
            if futures::poll!(&mut turn).is_pending() {
                let waits_at = listed.iter().find(|(_, kind, _)| !kind.may_begin()).or(listed.first());
                stream.tracker.begin(waits_at.map_or("", |(text, ..)| text), Instant::now());
                // Its statement finds any cancellation.
                let turn = stream.lookout.watch.behind_others(turn);
                // As in the lock's line, a write is dropped if its client hangs up meanwhile.
                _ = if is_open { turn.await } else { tidewell_admission::wait_in_line(turn).await };
            }
        }
        ScopeGuard::into_inner(stream).place.iter_mut().for_each(|place| place.may_have_news = may_have_news);
        new
    }

    /// One for each statement that has claims.
    async fn footprints(&mut self, listed: &[Listed<'_>], cpu: &mut Duration) -> Option<Vec<Arc<Footprint>>> {
        let (database, lookout) = (&self.database, &self.lookout);
        let listed = || listed.iter().filter(|(_, kind, _)| has_claims(*kind));
        if let Some(known) = listed().map(|(text, ..)| database.footprints().get(text)).collect() {
            return Some(known);
        }
        // The stream's own connection would be bound to the schema that it saw.
        let learn = || {
            let mut connection = database.pool().take(false)?;
            connection.file().lookout = Some(lookout.clone());
            let (mut footprints, mut new) = (Vec::new(), 0..NEW_TEXTS_MAX);
            connection.begin_statement()?;
            connection.expect(Kind::Query);
            for &(text, kind, _) in listed() {
                fiber::share_thread()?;
                footprints.push(match database.footprints().get(text) {
                    None if new.next().is_some() => {
                        Some(database.footprints().learn(&mut connection, text, kind)?)
                    }
                    known => known,
                });
            }
            connection.end_statement();
            database.pool().give_back(connection);
            Ok::<_, Error>(footprints.into_iter().collect())
        };
        // The request itself will meet whatever has failed here.
        fiber::run(database.budget(), cpu, learn).await.ok()?.ok()?
    }

    /// Due as a concurrent transaction begins.
    pub(super) fn take_place(&mut self, work: Work<'_>) {
        let may_commit = self.may_commit(work);
        let place = self.place.get_or_insert_with(|| Place::new(self.database.claims().begin(), false));
        place.lasts_request &= may_commit;
    }

    /// Due after each request of a stream that has a place.
    pub(super) fn keep_place(&mut self) {
        let (holds_lock, is_open) = (self.holds_write_lock(), self.has_live_transaction());
        let is_concurrent = self.transcript.as_ref().is_some_and(|it| it.is_concurrent);
        if let Some((place, connection)) = self.place.as_mut().zip(self.connection.as_ref())
            && is_open
            && (holds_lock || is_concurrent)
        {
            (place.lasts_request, place.may_have_news) = (false, false);
            place.ticket.pause(holds_lock);
            self.lookout.watch.has_claims.store(true, Relaxed);
            return self.database.footprints().follow_schema(connection);
        }
        self.give_up_place();
    }

    pub(super) fn give_up_place(&mut self) {
        let report = self.report();
        self.lookout.watch.has_claims.store(false, Relaxed);
        if let Some(place) = self.place.take().filter(|_| report.commits > 0) {
            place.ticket.note_commit(report.seen);
        }
    }

    /// Whether the request's claims say that it needs a newer snapshot. It says so once.
    pub(super) fn has_news(&mut self) -> bool {
        let Some((place, connection)) = self.place.as_mut().zip(self.connection.as_ref()) else {
            return false;
        };
        let file = connection.file();
        std::mem::take(&mut place.may_have_news)
            && file.is_bound()
            && !file.holds_write_lock()
            && place.ticket.has_news(file.snapshot().position())
            && file.is_stale().unwrap_or(false)
    }

    /// Its answer has changed.
    pub(super) fn note_conflict(&self, Entry { text, kind, .. }: &Entry) {
        // An insert has named its keys, and wider claims would meet every other insert.
        let footprint = self.database.footprints().get(text).filter(|_| *kind != Kind::Insert);
        if let Some((place, footprint)) = self.place.as_ref().zip(footprint) {
            place.ticket.note_conflict(footprint.shape);
        }
    }
}
