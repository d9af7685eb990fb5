//! Hourly usage that moves to the store, compared with a table that keeps it all.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewell_catalog_state::hours::{self, Move};
use tidewell_wire::hours::{Piece, cover, database_of, folder, hours_in, report};
use tidewell_wire::team::{HourlyUsage, Quota, ReadUsage, Scope};

use super::*;

const HOUR_MS: u64 = 3_600_000;

fn scopes() -> [Scope; 3] {
    [Scope::Database(DB), Scope::Team("red".into()), Scope::All]
}

fn awake() -> Catalog {
    let mut catalog = Catalog { now: Timestamp(100 * HOUR_MS), ..Catalog::default() };
    catalog.ok(Command::CreateTeam { name: "red".into(), id: 1, quota: Quota::default() });
    let row = Row { team: Some("red".into()), head: Some(head(0, 0)), ..Row::new(DB, "db".into()) };
    catalog.ok(Command::Create { row: row.into(), branch_of: None });
    catalog.ok(catalog.wake(DB));
    catalog
}

fn work(catalog: &mut Catalog, hour: u64, step: u64) {
    catalog.now = Timestamp(hour * HOUR_MS);
    catalog.ok(catalog.suspend(DB, step, commits(step)));
    catalog.ok(catalog.swap(DB, HeadRef { stored_bytes: step, ..head(0, step) }));
    catalog.ok(catalog.wake(DB));
}

#[derive(Default)]
struct Store(BTreeMap<String, Piece>);

impl Store {
    /// Does what the leader would, and gives the ops that it would then propose.
    fn serve(&mut self, catalog: &Catalog) -> Vec<Op> {
        let serve = |scope| {
            let Move { piece, moved } = hours::plan(&catalog.table, catalog.now, scope);
            self.0.extend(piece.map(|piece| (piece.key.clone(), piece)));
            let folder = folder(&moved.scope);
            self.0.retain(|key, _| {
                !key.starts_with(&folder) || Some(hours_in(key).unwrap().end) > moved.expired
            });
            Op::UsageMoved(moved)
        };
        hours::queued(&catalog.table, None, 10).into_iter().map(serve).collect()
    }

    /// As the leader does every few hours.
    fn sweep(&mut self, catalog: &Catalog) {
        self.0.retain(|key, _| !database_of(key).is_some_and(|id| hours::is_erased(&catalog.table, id)));
    }

    fn has_pieces(&self, scope: &Scope) -> bool {
        self.0.keys().any(|key| key.starts_with(&folder(scope)))
    }

    fn usage(&self, catalog: &Catalog, request: &ReadUsage) -> Result<Vec<HourlyUsage>, Timestamp> {
        let (recent, folder) = (read::usage(&catalog.table, catalog.now, request), folder(&request.scope));
        let keys = Vec::from_iter(self.0.keys().filter(|key| key.starts_with(&folder)).cloned());
        let pieces = cover(&keys, recent.stored)?.into_iter();
        Ok(pieces.flat_map(|(key, hours)| report(&self.0[&key].records, hours)).chain(recent.hours).collect())
    }
}

fn span(scope: &Scope, from: u64, to: u64) -> ReadUsage {
    ReadUsage { scope: scope.clone(), from: Timestamp(from * HOUR_MS), to: Timestamp(to * HOUR_MS) }
}

/// Works in every hour from 101 to `last`.
fn busy_until(last: u64) -> (Catalog, Store) {
    let (mut catalog, mut store) = (awake(), Store::default());
    for hour in 101..=last {
        work(&mut catalog, hour, hour);
        store.serve(&catalog).into_iter().for_each(|op| catalog.ok(op));
    }
    (catalog, store)
}

#[test]
fn answers_stay_the_same_through_lost_and_late_moves_and_old_backups() {
    for seed in 0..4 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut moving, mut keeping, mut store) = (awake(), awake(), Store::default());
        let (mut hour, mut sent, mut backup) = (100, Vec::new(), (awake(), awake()));
        for step in 1..1500 {
            hour +=
                if rng.random_bool(0.002) { rng.random_range(0..10_000) } else { rng.random_range(0..25) };
            work(&mut moving, hour, step);
            work(&mut keeping, hour, step);
            for op in store.serve(&moving) {
                if rng.random_bool(0.7) {
                    moving.ok(op.clone());
                }
                sent.push(op);
            }
            match rng.random_range(0..100) {
                0..2 => backup = (moving.clone(), keeping.clone()),
                2 => (moving.table, keeping.table) = (backup.0.table.clone(), backup.1.table.clone()),
                3..20 if !sent.is_empty() => drop(moving.run(sent[rng.random_range(0..sent.len())].clone())),
                _ => continue,
            }
            // No op outlives its catalog.
            if moving.table == backup.0.table {
                sent.clear();
            }
            for scope in scopes() {
                let from = hour.saturating_sub(rng.random_range(0..12_000));
                let request = span(&scope, from, from + rng.random_range(0..12_000));
                assert!(
                    store.usage(&moving, &request) == store.usage(&keeping, &request),
                    "{seed} {step} {request:?}"
                );
            }
        }
        assert!(!store.0.is_empty());
    }
}

#[test]
fn the_table_and_the_store_level_off_and_the_last_day_needs_no_store() {
    let last = 500 * 24;
    let (mut catalog, mut store) = busy_until(last);
    assert!(catalog.table.len() < 3 * 42 + 20, "{} keys", catalog.table.len());
    assert!(store.0.keys().all(|key| u64::from(hours_in(key).unwrap().end) > last - 397 * 24));
    for scope in scopes() {
        assert!(read::usage(&catalog.table, catalog.now, &span(&scope, last - 24, last)).stored.is_empty());
        let year = store.usage(&catalog, &span(&scope, 0, last)).unwrap();
        assert!(year.iter().map(|hour| hour.usage.commits).eq(last - 366 * 24..=last));
    }
    catalog.now.0 *= 2;
    assert_eq!(store.serve(&catalog), [], "an idle database costs no request");
}

fn erase(catalog: &mut Catalog, store: &mut Store) {
    catalog.ok(catalog.suspend(DB, 200, Usage::default()));
    catalog.ok(Command::Delete { database: DB });
    for _ in 0..2 {
        catalog.now.0 += 1000;
        catalog.ok(Op::Assign {
            database: DB,
            generation: catalog.row(DB).generation,
            page_server: "page-1".into(),
        });
        catalog.ok(catalog.purge(DB));
    }
    store.serve(catalog).into_iter().for_each(|op| catalog.ok(op));
}

#[test]
fn a_deposed_leaders_late_upload_leaves_no_piece_of_an_erased_database() {
    let (mut catalog, mut store) = busy_until(200);
    let late = hours::plan(&catalog.table, catalog.now, Scope::Database(DB)).piece.unwrap();
    erase(&mut catalog, &mut store);
    store.0.insert(late.key.clone(), late);
    catalog.now.0 += 24 * HOUR_MS;
    store.serve(&catalog);
    store.sweep(&catalog);
    assert!(!store.has_pieces(&Scope::Database(DB)), "a piece is left");
}

#[test]
fn an_erased_database_leaves_no_piece_though_a_rebuild_forgot_its_first_move() {
    let ((mut rebuilt, _), (_, mut store)) = (busy_until(135), busy_until(145));
    store.sweep(&rebuilt);
    assert!(store.has_pieces(&Scope::Database(DB)));
    erase(&mut rebuilt, &mut store);
    store.sweep(&rebuilt);
    assert!(!store.has_pieces(&Scope::Database(DB)), "a piece is left");
}

#[test]
fn an_erased_database_leaves_no_piece_and_its_team_keeps_its_own() {
    let (mut catalog, mut store) = busy_until(200);
    erase(&mut catalog, &mut store);
    assert_eq!(scopes().map(|scope| store.has_pieces(&scope)), [false, true, true]);
    assert!(
        !catalog
            .table
            .keys()
            .any(|key| key.starts_with(b"r") || key.starts_with(b"Wr") || key.starts_with(b"U"))
    );
}

#[test]
fn the_hours_that_an_earlier_release_left_of_an_erased_database_are_found_and_dropped() {
    let (mut catalog, mut store) = busy_until(110);
    assert_eq!(catalog.run(Op::ForgetUsage(DB)), Err(Refusal::Superseded));
    let mut left = catalog.table.clone();
    left.retain(|key, _| key.starts_with(b"r") && key.get(17) == Some(&b'u'));
    erase(&mut catalog, &mut store);
    catalog.table.extend(left);
    assert_eq!(hours::database_after(&catalog.table, DatabaseId(0)), Some(DB));
    catalog.ok(Op::ForgetUsage(DB));
    assert_eq!(hours::database_after(&catalog.table, DatabaseId(0)), None);
}

#[test]
fn a_lost_piece_is_no_silent_zero_and_a_clock_that_goes_back_hides_nothing() {
    let (mut catalog, mut store) = busy_until(200);
    work(&mut catalog, 110, 201);
    let request = span(&Scope::All, 0, 200);
    let hours = store.usage(&catalog, &request).unwrap();
    assert_eq!(hours.iter().map(|hour| hour.usage.commits).sum::<u64>(), (101..=201).sum::<u64>());
    store.0.remove("catalog/usage/all/116-132").unwrap();
    assert_eq!(store.usage(&catalog, &request), Err(Timestamp(116 * HOUR_MS)));
    assert!(store.usage(&catalog, &span(&Scope::All, 132, 200)).is_ok());
}
