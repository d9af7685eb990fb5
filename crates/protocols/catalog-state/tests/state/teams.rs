use tidewell_catalog_state::backup::pin_ancestor;
use tidewell_core::Generation;
use tidewell_wire::catalog::List;
use tidewell_wire::row::Pin;
use tidewell_wire::team::{Quota, ReadUsage, Scope, USAGE_DAYS};

use crate::*;

const HOUR_MS: u64 = 3_600_000;

fn with_team(quota: Quota) -> Catalog {
    let mut catalog = Catalog::default();
    catalog.ok(Command::CreateTeam { name: "red".into(), id: 1, quota });
    catalog
}

fn create_in_team(id: u128) -> Command {
    let row = Row {
        team: Some("red".into()),
        head: Some(head(0, 0)),
        ..Row::new(DatabaseId(id), format!("db-{id}"))
    };
    Command::Create { row: Box::new(row), branch_of: None }
}

#[test]
fn quotas_bind_one_team_and_free_up() {
    let mut catalog = with_team(Quota { databases: Some(2), awake: Some(1), stored_bytes: Some(200) });
    let other = Command::CreateTeam { name: "red".into(), id: 2, quota: Quota::default() };
    assert_eq!(catalog.run(other), Err(Refusal::NameTaken));
    catalog.ok(create_in_team(1));
    assert_eq!(read::storage_room(&catalog.table, &catalog.row(DB)), Some(100));
    catalog.ok(create_in_team(2));
    assert_eq!(read::storage_room(&catalog.table, &catalog.row(DB)), Some(0));
    assert!(matches!(catalog.run(create_in_team(3)), Err(Refusal::Quota(_))));
    catalog.ok(create(DatabaseId(4), "no-team"));
    let list = List { group: None, team: Some("red".into()), prefix: String::new(), after: None, limit: 9 };
    assert_eq!(read::list(&catalog.table, &list).len(), 2);

    catalog.ok(catalog.wake(DB));
    assert!(matches!(catalog.run(catalog.wake(DatabaseId(2))), Err(Refusal::Quota(_))));
    catalog.ok(catalog.wake(DatabaseId(4)));
    catalog.ok(catalog.suspend(DB, 0, commits(0)));
    catalog.ok(catalog.wake(DatabaseId(2)));
}

#[test]
fn a_late_reservation_gives_no_room_away() {
    let mut catalog = with_team(Quota { stored_bytes: Some(100 * 4096), ..Quota::default() });
    let reserve = |id, page_count| Command::Reserve { database: DatabaseId(id), term: Term(1), page_count };
    for id in [1, 2] {
        catalog.ok(create_in_team(id));
        catalog.ok(catalog.wake(DatabaseId(id)));
    }
    [10, 90, 10].into_iter().for_each(|page_count| catalog.ok(reserve(1, page_count)));
    assert!(matches!(catalog.run(reserve(2, 50)), Err(Refusal::Quota(_))));
    catalog.ok(catalog.suspend(DB, 0, commits(0)));
    catalog.ok(reserve(2, 50));
}

#[test]
fn usage_counts_once_in_the_hour_of_its_report() {
    let mut catalog = with_team(Quota::default());
    catalog.ok(create_in_team(1));
    catalog.ok(catalog.wake(DB));
    let claim = catalog.row(DB).owner.unwrap().claim;
    let meter = |total| Command::Meter { database: DB, claim, usage: commits(total) };
    [5, 5, 3].into_iter().for_each(|total| catalog.ok(meter(total)));
    catalog.now = Timestamp(2 * HOUR_MS);
    catalog.ok(catalog.suspend(DB, 8, commits(8)));
    catalog.ok(catalog.swap(DB, HeadRef { stored_bytes: 300, ..head(0, 8) }));
    catalog.ok(catalog.wake(DB));
    assert_eq!(catalog.run(meter(8)), Err(Refusal::Superseded));

    assert_eq!(catalog.row(DB).usage, commits(8));
    for scope in [Scope::Database(DB), Scope::Team("red".into()), Scope::All] {
        let request = ReadUsage { scope, from: Timestamp(0), to: Timestamp(u64::MAX) };
        let hours = read::usage(&catalog.table, Timestamp(3 * HOUR_MS), &request).hours;
        let hours: Vec<_> = hours.iter().map(|hour| (hour.usage.commits, hour.stored_bytes)).collect();
        assert_eq!(hours, [(5, 100), (0, 100), (3, 300), (0, 300)]);
    }
}

#[test]
fn usage_is_kept_for_as_long_as_may_be_asked_for() {
    let mut catalog = with_team(Quota::default());
    catalog.ok(create_in_team(1));
    catalog.ok(catalog.wake(DB));
    let claim = catalog.row(DB).owner.unwrap().claim;
    for day in 0..=USAGE_DAYS + 30 {
        catalog.now = Timestamp(day * 24 * HOUR_MS);
        catalog.ok(Command::Meter { database: DB, claim, usage: commits(day + 1) });
    }
    let request = ReadUsage { scope: Scope::Database(DB), from: Timestamp(0), to: catalog.now };
    let hours = read::usage(&catalog.table, catalog.now, &request).hours;
    assert_eq!(hours.iter().map(|hour| hour.usage.commits).sum::<u64>(), 367);
}

#[test]
fn an_older_releases_deletion_is_replayed_with_the_erasure_that_it_caused() {
    let mut catalog = with_team(Quota { stored_bytes: Some(150), ..Quota::default() });
    for id in [1, 2] {
        catalog.ok(create_in_team(id));
        let database = DatabaseId(id);
        catalog.ok(Command::TrashAndEvict { database, version: catalog.row(database).version });
    }
    assert!(read::trashed(&catalog.table, DB).is_none());
    assert!(read::trashed(&catalog.table, DatabaseId(2)).is_some());
}

fn count_sizes(catalog: &mut Catalog) {
    catalog.run(Op::BackedUp(Default::default())).ok();
    catalog.ok(Op::CountSizes);
}

fn room_in_pages(catalog: &Catalog) -> u64 {
    read::storage_room(&catalog.table, &catalog.row(DB)).unwrap() / 4096
}

#[test]
fn databases_from_before_sizes_counted_are_counted_once() {
    let mut catalog = with_team(Quota { stored_bytes: Some(3 * 4096), ..Quota::default() });
    // As the log of an earlier release has them, so each must be accepted again.
    (1..=4).for_each(|id| catalog.ok(create_in_team(id)));
    for _ in 0..2 {
        count_sizes(&mut catalog);
        assert_eq!(read::team(&catalog.table, "red").unwrap().totals.charged_bytes(), 4 * 4096);
    }
    for id in [2, 3] {
        assert!(matches!(catalog.run(create_in_team(10 + id)), Err(Refusal::Quota(_))));
        catalog.ok(Command::Delete { database: DatabaseId(id) });
        catalog.ok(catalog.purge(DatabaseId(id)));
    }
    catalog.ok(create_in_team(5));
    assert_eq!(read::totals(&catalog.table).charged_bytes(), 3 * 4096);
}

#[test]
fn a_database_that_is_in_the_trash_when_sizes_begin_to_count_is_not_charged() {
    let mut catalog = with_team(Quota::default());
    catalog.ok(create_in_team(1));
    catalog.ok(Command::Trash { database: DB, version: catalog.row(DB).version });
    count_sizes(&mut catalog);
    assert_eq!(charged_bytes(&catalog), 0);
}

#[test]
fn only_its_owner_gives_an_awake_databases_room_back() {
    let mut catalog = with_team(Quota { stored_bytes: Some(100 * 4096), ..Quota::default() });
    count_sizes(&mut catalog);
    catalog.ok(create_in_team(1));
    catalog.ok(catalog.wake(DB));
    let reserve = Command::Reserve { database: DB, term: Term(1), page_count: 90 };
    catalog.ok(reserve.clone());
    for (position, page_count) in [(1, 90), (2, 5)] {
        catalog.ok(catalog.swap(DB, HeadRef { page_count, ..head(0, position) }));
        assert_eq!(room_in_pages(&catalog), 10);
    }
    let version = catalog.row(DB).version;
    let give_back = Command::GiveBack { database: DB, term: Term(1), version, page_count: 5 };
    catalog.ok(give_back.clone());
    assert_eq!(room_in_pages(&catalog), 95);
    catalog.ok(reserve);
    assert_eq!(catalog.run(give_back), Err(Refusal::Superseded));
    assert_eq!(room_in_pages(&catalog), 10);
}

/// `DB` stores 100 bytes for its team, and a rebuild has pinned it for a stranger whose ancestors are unknown.
fn pinned_as_a_precaution() -> Catalog {
    let mut catalog = with_team(Quota::default());
    catalog.ok(create_in_team(1));
    catalog.ok(create(DatabaseId(9), "stranger"));
    pin_ancestor(&mut catalog.table, catalog.now, DatabaseId(9), DB, Pin::UNPLACED);
    catalog
}

fn charged_bytes(catalog: &Catalog) -> u64 {
    read::team(&catalog.table, "red").unwrap().totals.charged_bytes()
}

#[test]
fn a_rebuilds_precaution_keeps_an_erased_database_at_no_cost_to_its_team() {
    let (mut erased, mut expired) = (pinned_as_a_precaution(), pinned_as_a_precaution());
    assert_eq!(charged_bytes(&erased), 100);
    erased.ok(Command::Delete { database: DB });
    expired.ok(Command::Trash { database: DB, version: expired.row(DB).version });
    expired.now = read::trashed(&expired.table, DB).unwrap().until;
    expired.ok(Op::ExpirePins { database: DB });
    for mut catalog in [erased, expired] {
        assert_eq!(charged_bytes(&catalog), 0);
        assert_eq!(read::remains(&catalog.table, DB).unwrap().lent, None, "it may lose no object");
        assert_eq!(catalog.run(catalog.purge(DB)), Err(Refusal::Superseded));
    }
}

#[test]
fn beside_a_rebuilds_precaution_a_team_pays_for_what_is_known_to_be_used() {
    let (mut catalog, branch) = (pinned_as_a_precaution(), DatabaseId(2));
    let row = Box::new(Row::new(branch, "branch".into()));
    catalog.ok(Command::Create { row, branch_of: Some((DB, Position(0))) });
    catalog.ok(Command::Delete { database: DB });
    assert_eq!(charged_bytes(&catalog), 100);
    catalog.ok(Command::BorrowOnly { branch, loans: [(DB, [((Generation(1), 7), 30)].into())].into() });
    assert_eq!(charged_bytes(&catalog), 30);
    catalog.ok(Command::BorrowOnly { branch, loans: [].into() });
    assert_eq!(charged_bytes(&catalog), 0);
}
