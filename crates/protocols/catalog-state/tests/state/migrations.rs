//! Migrations' records, and the databases that come while one runs.

use tidewell_wire::migrations::*;

use super::*;

fn start(round: u64, name: &str, mark: u64) -> Command {
    let selection = Selection { prefix: "t-".into(), ..Selection::default() };
    let migration = Migration { name: name.into(), selection, mark, ..Migration::default() }.into();
    Command::ChangeMigration { team: None, change: MigrationChange::Start { round, migration }.into() }
}

fn advance(seen: u64, mark: u64, state: State) -> Command {
    let change =
        MigrationChange::Advance { seen, mark, state, progress: Progress::default(), ends_round: true };
    Command::ChangeMigration { team: None, change: change.into() }
}

#[test]
fn a_replaced_gateway_and_a_late_start_change_nothing() {
    let mut catalog = Catalog::default();
    for command in [start(0, "one", 1), advance(1, 2, State::Running)] {
        catalog.ok(command.clone());
        catalog.ok(command);
    }
    assert_eq!(read::running_migrations(&catalog.table), [(None, "one".into(), 2)]);
    assert!(matches!(catalog.run(start(2, "two", 9)), Err(Refusal::Conflict(_))));
    assert_eq!(catalog.run(advance(1, 3, State::Done)), Err(Refusal::Superseded));
    catalog.ok(advance(2, 4, State::Stopped("asked".into())));
    for late in [start(0, "one", 1), advance(4, 5, State::Running)] {
        assert_eq!(catalog.run(late), Err(Refusal::Superseded));
    }
    assert_eq!(read::running_migrations(&catalog.table), []);
}

#[test]
fn a_database_that_gets_a_selected_name_is_noted_and_a_branch_of_an_earlier_round_is_refused() {
    let mut catalog = Catalog::at(3);
    let noted = |catalog: &Catalog| {
        let page = read::newcomers(&catalog.table, &ReadNewcomers { team: None, from: 0 }).page;
        Vec::from_iter(page.into_iter().map(|(_, row)| row.map_or(0, |row| row.id.0)))
    };
    catalog.ok(start(0, "one", 1));
    catalog.ok(create(DatabaseId(2), "t-a"));
    catalog.ok(create(DatabaseId(3), "other"));
    catalog.ok(Command::Rename { database: DB, version: 1, name: "t-b".into() });
    catalog.ok(Command::Trash { database: DatabaseId(2), version: 1 });
    assert_eq!(noted(&catalog), [0, 1]);
    catalog.ok(Command::Undelete { database: DatabaseId(2), trashed_at: catalog.now, name: "t-a".into() });
    assert_eq!(noted(&catalog), [2, 1, 2]);

    let mut row = Row::new(DatabaseId(4), "t-c".into());
    row.extras.round = Some(read::round(&catalog.table, &None));
    let branch = Command::Create { row: row.into(), branch_of: None };
    catalog.clone().ok(branch.clone());
    catalog.ok(advance(1, 2, State::Done));
    assert_eq!(catalog.run(branch), Err(Refusal::SourceMigrated));
    assert_eq!(catalog.table.keys().filter(|key| key.starts_with(b"j")).count(), 2);
}

#[test]
fn a_migration_is_not_done_in_a_round_in_which_a_database_came_that_may_lack_it() {
    use tidewell_wire::row::{Pin, PinPurpose};

    let mut before = Catalog::default().finalized();
    before.ok(create(DB, "t-template"));
    before.ok(create(DatabaseId(2), "other"));
    before.ok(before.wake(DB));
    before.ok(start(0, "one", 1));
    let branch = |parent, round| {
        let mut row = Row::new(DatabaseId(3), "t-new".into());
        (row.extras.parent, row.extras.round) = (Some((DatabaseId(parent), Position(0))), round);
        Command::Create { row: row.into(), branch_of: None }
    };
    let purpose = PinPurpose::Restore { position: Position(0), term: before.row(DB).term };
    let restore = Command::Pin(Pin { id: tidewell_core::PinId(5), database: DB, purpose });
    for arrival in [create(DatabaseId(3), "t-new"), branch(2, Some(1)), branch(1, None), restore] {
        let mut catalog = before.clone();
        catalog.ok(arrival.clone());
        assert_eq!(catalog.run(advance(1, 2, State::Done)), Err(Refusal::Superseded), "{arrival:?}");
        catalog.ok(advance(1, 3, State::Running));
        assert_eq!(read::newcomers(&catalog.table, &ReadNewcomers { team: None, from: 0 }).page.len(), 1);
        catalog.ok(advance(3, 4, State::Done));
    }
    before.ok(branch(1, Some(1)));
    before.ok(advance(1, 2, State::Done));
}

#[test]
fn each_reach_keeps_its_own_latest_and_the_fullest_gives_way() {
    let mut catalog = Catalog::default();
    catalog.ok(start(0, "old", 1));
    catalog.ok(advance(1, 2, State::Done));
    let run = |catalog: &mut Catalog, name: &str, prefix: String, reach: &str| {
        let round = read::round(&catalog.table, &None);
        let (selection, mark) = (Selection { prefix, ..Selection::default() }, 10 * round);
        let migration = Migration { name: name.into(), selection, mark, ..Migration::default() }.into();
        let change = MigrationChange::StartWithin { round, migration, reach: reach.into() }.into();
        let command = Command::ChangeMigration { team: None, change };
        catalog.ok(command.clone());
        catalog.ok(command.clone());
        catalog.ok(advance(mark, mark + 1, State::Done));
        assert_eq!(catalog.run(command), Err(Refusal::Superseded));
    };
    let kept = |catalog: &Catalog, name: Option<&str>| {
        read::migrations(&catalog.table, &ReadMigrations { team: None, name: name.map(Into::into) }).1.len()
    };
    run(&mut catalog, "old", "t-".into(), "");
    (0..30).for_each(|number| run(&mut catalog, "old", format!("pr-{number}"), "prefix pr-"));
    assert_eq!(kept(&catalog, Some("old")), 21);
    (0..100)
        .for_each(|number| run(&mut catalog, "new", format!("x-{number}"), &format!("group {}", number % 4)));
    let (_, all) = read::migrations(&catalog.table, &ReadMigrations { team: None, name: None });
    assert_eq!((all.len(), &*all[0].selection.prefix), (60, "t-"));
    assert_eq!(catalog.table.keys().filter(|key| key.starts_with(b"j")).count(), 61);
}
