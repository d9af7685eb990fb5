use crate::*;

const HOUR_MS: u64 = 3_600_000;

fn crashed(crash: u64) -> Command {
    Command::Crashed { database: DB, crash }
}

fn set_aside(catalog: &Catalog) -> Option<Timestamp> {
    set_aside_since(catalog, DB)
}

fn set_aside_since(catalog: &Catalog, database: DatabaseId) -> Option<Timestamp> {
    read::crashes(&catalog.table, catalog.now, &read::row(&catalog.table, database).unwrap()).set_aside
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

const SOUND: DatabaseId = DatabaseId(99);
const OTHER_TEAMS: DatabaseId = DatabaseId(100);

fn two_teams() -> Catalog {
    let mut catalog = Catalog::default();
    for (id, team, numbers) in [(1, "red", 1..100), (2, "blue", 100..101)] {
        catalog.ok(Command::CreateTeam { name: team.into(), id, quota: Default::default() });
        for number in numbers {
            let row = Row { team: Some(team.into()), ..Row::new(DatabaseId(number), format!("db-{number}")) };
            catalog.ok(Command::Create { row: Box::new(row), branch_of: None });
        }
    }
    catalog
}

/// Has each of these that gets a route crash a compute, and counts them.
fn crash_with(catalog: &mut Catalog, numbers: impl IntoIterator<Item = u128>) -> usize {
    let crashes = |database: &DatabaseId| {
        let command = Command::Crashed { database: *database, crash: catalog.now.0 };
        set_aside_since(catalog, *database).is_none() && catalog.run(command).is_ok()
    };
    numbers.into_iter().map(DatabaseId).filter(crashes).count()
}

#[test]
fn a_team_that_crashes_computes_with_one_database_after_another_is_stopped() {
    // Members of the last release know of no pause.
    for (mut catalog, expected) in [(two_teams().finalized(), 11), (two_teams(), 198)] {
        let mut crashes = 0;
        for minute in 0..24 * 60 {
            catalog.now = Timestamp(minute * 60_000);
            crashes += crash_with(&mut catalog, 1..100);
            assert_eq!(set_aside_since(&catalog, OTHER_TEAMS), None);
        }
        assert_eq!(crashes, expected);
    }
}

#[test]
fn a_teams_sound_databases_lose_a_minute_once_five_others_have_crashed_computes_in_a_day() {
    let mut catalog = two_teams().finalized();
    for _ in 0..2 {
        catalog.now.0 += 25 * HOUR_MS;
        assert_eq!(crash_with(&mut catalog, 11..15), 4);
        catalog.now.0 += 25 * HOUR_MS;
        assert_eq!(crash_with(&mut catalog, [1, 1, 2, 3, 4]), 5);
        assert_eq!(set_aside_since(&catalog, SOUND), None);
        assert_eq!(crash_with(&mut catalog, 5..10), 1);
        assert_eq!(set_aside_since(&catalog, SOUND), Some(catalog.now));
        assert!(read::may_take_over(&catalog.table, SOUND));
        catalog.now.0 += 60_000;
        assert_eq!(set_aside_since(&catalog, SOUND), None);
    }
}

#[test]
fn reinstating_any_database_ends_its_teams_pause_and_no_later_one() {
    let mut catalog = two_teams().finalized();
    assert_eq!(crash_with(&mut catalog, 1..10), 5);
    let reinstate = Command::Reinstate { database: SOUND, since: catalog.now };
    catalog.ok(reinstate.clone());
    catalog.now.0 += 1;
    assert_eq!(crash_with(&mut catalog, 11..20), 5);
    assert_eq!(catalog.run(reinstate), Err(Refusal::Superseded));
    assert_eq!(set_aside_since(&catalog, SOUND), Some(catalog.now));
}
