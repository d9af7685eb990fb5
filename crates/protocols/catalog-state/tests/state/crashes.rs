use crate::*;

const HOUR_MS: u64 = 3_600_000;

fn crashed(crash: u64) -> Command {
    Command::Crashed { database: DB, crash }
}

fn set_aside(catalog: &Catalog) -> Option<Timestamp> {
    read::crashes(&catalog.table, DB).set_aside
}

#[test]
fn two_crashes_within_an_hour_set_a_database_aside_for_good() {
    let mut catalog = Catalog::at(1);
    [1, 1].into_iter().for_each(|crash| catalog.ok(crashed(crash)));
    catalog.now = Timestamp(HOUR_MS);
    catalog.ok(crashed(2));
    assert_eq!(set_aside(&catalog), None);
    catalog.ok(crashed(3));
    catalog.now = Timestamp(9 * HOUR_MS);
    for crash in 4..=6 {
        assert!(read::may_take_over(&catalog.table, DB));
        catalog.ok(crashed(crash));
    }
    assert_eq!(set_aside(&catalog), Some(Timestamp(HOUR_MS)));
    assert!(!read::may_take_over(&catalog.table, DB));
}

#[test]
fn late_copies_undo_neither_a_reinstatement_nor_a_later_setting_aside() {
    let mut catalog = Catalog::at(1);
    let reinstate = Command::Reinstate { database: DB, since: catalog.now };
    for command in [crashed(1), crashed(2), reinstate.clone(), crashed(1), crashed(2)] {
        catalog.ok(command);
    }
    assert_eq!(set_aside(&catalog), None);
    catalog.now = Timestamp(1000);
    [crashed(3), reinstate.clone(), crashed(4)].into_iter().for_each(|command| catalog.ok(command));
    assert_eq!(catalog.run(reinstate), Err(Refusal::Superseded));
    assert_eq!(set_aside(&catalog), Some(Timestamp(1000)));
}

/// An open bug: crashes count against a database, and a team can make more of those.
#[test]
#[should_panic(expected = "the team can go on crashing computes")]
fn a_team_that_crashes_computes_with_one_database_after_another_is_stopped() {
    let mut catalog = Catalog::default();
    catalog.ok(Command::CreateTeam { name: "red".into(), id: 1, quota: Default::default() });
    let mut crashes_two = |number: u64| {
        let database = DatabaseId(number.into());
        let row = Row { team: Some("red".into()), ..Row::new(database, format!("db-{number}")) };
        let runs = catalog.run(Command::Create { row: Box::new(row), branch_of: None }).is_ok()
            && catalog.run(catalog.wake(database)).is_ok()
            && read::crashes(&catalog.table, database).set_aside.is_none();
        runs && [0, 1]
            .iter()
            .all(|nth| catalog.run(Command::Crashed { database, crash: 2 * number + nth }).is_ok())
    };
    assert!(crashes_two(1));
    assert!(!(2..50).all(crashes_two), "the team can go on crashing computes");
}
