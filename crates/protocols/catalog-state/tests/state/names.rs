//! Names within teams, renaming, and deleting a team.

use tidewell_catalog_state::backup::{adopt, free_name, replay};

use super::*;

const BLUES: DatabaseId = DatabaseId(2);

fn in_team(id: DatabaseId, name: &str, team: &str) -> Row {
    Row { team: Some(team.into()), ..Row::new(id, name.into()) }
}

fn create_in(id: DatabaseId, name: &str, team: &str) -> Command {
    Command::Create { row: in_team(id, name, team).into(), branch_of: None }
}

impl Catalog {
    /// Red's `main` is `DB`, and is the older.
    fn with_two_mains() -> Self {
        let mut catalog = Self::default();
        for (id, team) in [(DB, "red"), (BLUES, "blue")] {
            catalog.ok(Command::CreateTeam { name: team.into(), id: 7, quota: Default::default() });
            catalog.ok(create_in(id, &format!("main.{team}"), team));
        }
        catalog
    }

    /// 0 stands for none.
    fn holders<const N: usize>(&self, names: [&str; N]) -> [u128; N] {
        names.map(|name| read::lookup(&self.table, name).map_or(0, |entry| entry.row.id.0))
    }

    fn rename(&self, database: DatabaseId, name: &str) -> Command {
        Command::Rename { database, version: self.row(database).version, name: name.into() }
    }
}

#[test]
fn a_plain_name_never_passes_to_a_database_that_exists_already() {
    let mut catalog = Catalog::with_two_mains();
    let names = ["main", "main.red", "main.blue", "main-blue@blue", "main-red@blue"];
    assert_eq!(catalog.holders(names), [1, 1, 2, 2, 0]);
    assert_eq!(catalog.run(create_in(DatabaseId(3), "main.blue", "blue")), Err(Refusal::NameTaken));
    assert_eq!(catalog.run(create(DatabaseId(4), "main")), Err(Refusal::NameTaken));
    catalog.ok(Command::Trash { database: DB, version: 1 });
    assert_eq!(catalog.holders(names), [0, 0, 2, 2, 0]);
    catalog.ok(create(DatabaseId(5), "main"));
    catalog.ok(Command::Undelete { database: DB, trashed_at: catalog.now, name: "main.red".into() });
    assert_eq!(catalog.holders(names), [5, 1, 2, 2, 0]);
}

#[test]
fn a_stored_command_still_needs_its_name_to_be_free_in_the_cluster() {
    let mut catalog = Catalog::with_two_mains();
    catalog.ok(create_in(DatabaseId(3), "main-red", "red"));
    assert_eq!(catalog.run(create_in(DatabaseId(4), "main-red", "blue")), Err(Refusal::NameTaken));
    assert_eq!(catalog.holders(["main-red@red"]), [3]);
}

#[test]
fn a_host_that_could_mean_two_databases_is_refused_whatever_other_teams_create() {
    let mut catalog = Catalog::with_two_mains();
    for (id, name, team) in [(3, "shop-red.blue", "blue"), (4, "main-red", "red"), (5, "bank-red.red", "red")]
    {
        catalog.ok(create_in(DatabaseId(id), name, team));
    }
    let asked = [
        "shop-red@",
        "main-red@",
        "main.red@",
        "bank-red@",
        "my-shop@",
        "shop.red@",
        "main.blue@",
        "a-@",
        "main-red",
    ];
    let refused = |catalog: &Catalog| {
        Vec::from_iter(asked.into_iter().filter(|it| read::ambiguity(&catalog.table, it).is_some()))
    };
    assert_eq!(refused(&catalog), asked[..3]);
    for (id, name, team) in [(6, "shop.red", "red"), (7, "bank.blue", "blue"), (8, "main-blue.red", "red")] {
        catalog.ok(create_in(DatabaseId(id), name, team));
    }
    assert_eq!(refused(&catalog), asked[..3]);
    assert!(read::ambiguity(&catalog.table, asked[0]).unwrap().ends_with("/db/shop.red/ or /db/shop-red/"));
}

#[test]
fn two_of_a_teams_databases_get_no_host_in_common() {
    let mut catalog = Catalog::with_two_mains();
    catalog.ok(create_in(DatabaseId(3), "shop-red.red", "red"));
    for (id, name) in [(4, "main-red.red"), (5, "shop.red")] {
        assert!(matches!(catalog.run(create_in(DatabaseId(id), name, "red")), Err(Refusal::Conflict(_))));
    }
    catalog.ok(create_in(DatabaseId(6), "main-red.blue", "blue"));
}

#[test]
fn a_database_keeps_its_name_until_its_compute_has_stopped() {
    let mut catalog = Catalog::with_two_mains();
    catalog.ok(catalog.wake(DB));
    let first = catalog.rename(DB, "shop.red");
    catalog.ok(first.clone());
    let mut overtaken = catalog.clone();
    assert_eq!(catalog.holders(["main.red", "shop.red"]), [1, 0]);
    catalog.ok(catalog.suspend(DB, 0, Usage::default()));
    assert_eq!(catalog.holders(["main", "main.red", "shop", "shop.red"]), [0, 0, 1, 1]);
    catalog.ok(first.clone());
    catalog.ok(catalog.rename(DB, "main.red"));
    assert_eq!(catalog.run(first), Err(Refusal::Superseded));

    overtaken.ok(create_in(DatabaseId(3), "shop.red", "red"));
    overtaken.ok(overtaken.suspend(DB, 0, Usage::default()));
    assert_eq!(
        (overtaken.holders(["main.red", "shop.red"]), overtaken.row(DB).extras.next_name),
        ([1, 3], None)
    );
}

#[test]
fn a_rebuild_takes_no_name_from_another_team() {
    let mut catalog = Catalog::with_two_mains();
    catalog.ok(Command::CreateTeam { name: "green".into(), id: 7, quota: Default::default() });
    let (new, now) = (in_team(DatabaseId::drawn_at(Timestamp(50)), "main", "green"), Timestamp(9));
    let mut unacknowledged = catalog.clone();
    adopt(&mut unacknowledged.table, now, new.clone());
    assert_eq!(unacknowledged.holders(["main", "main.red", "main.green"]), [1, 1, new.id.0]);

    free_name(&mut catalog.table, now, "main", &new);
    adopt(&mut catalog.table, now, new.clone());
    replay(
        &mut catalog.table,
        now,
        Command::Rename { database: BLUES, version: 80, name: "late.blue".into() },
    )
    .unwrap();
    assert_eq!(catalog.holders(["main", "main.red", "main.green", "late.blue"]), [new.id.0, 1, new.id.0, 2]);
}

#[test]
fn only_an_empty_team_is_deleted_and_its_name_is_spent() {
    let mut catalog = Catalog::with_two_mains();
    let delete = || Command::DeleteTeam { name: "blue".into() };
    for step in [Command::Trash { database: BLUES, version: 1 }, Command::Delete { database: BLUES }] {
        assert!(matches!(catalog.run(delete()), Err(Refusal::Conflict(_))));
        catalog.ok(step);
    }
    catalog.ok(delete());
    catalog.ok(delete());
    let listed = read::teams(&catalog.table, &tidewell_wire::team::ListTeams { after: None, limit: 1 });
    assert_eq!(listed[0].name, "red");
    assert_eq!(catalog.run(create_in(DatabaseId(3), "shop.blue", "blue")), Err(Refusal::NotFound));
    assert!(
        catalog.run(Command::CreateTeam { name: "blue".into(), id: 7, quota: Default::default() }).is_err()
    );
}

#[test]
fn a_database_that_came_second_to_a_long_name_takes_under_a_kilobyte() {
    use tidewell_wire::keyring::{Key, KeyChange, Purpose};

    let (mut catalog, [team, group]) = (Catalog::default(), ["t", "g"].map(|letter| letter.repeat(63)));
    let name = "n".repeat(63);
    catalog.ok(Command::CreateTeam { name: team.clone(), id: 7, quota: Default::default() });
    let key =
        Key { id: 1, name: group.clone(), serial: 1, epoch: 0, made: catalog.now, purpose: Purpose::Group };
    catalog.ok(Command::ChangeKeyring { team: team.clone(), change: KeyChange::Add(key.into()) });
    catalog.ok(create(BLUES, &name));
    let bytes = |catalog: &Catalog| {
        let own = catalog.table.iter().filter(|(key, _)| !key.starts_with(b"u"));
        own.map(|(key, value)| key.len() + value.len()).sum::<usize>()
    };
    let (before, mut row) = (bytes(&catalog), in_team(DB, &format!("{name}.{team}"), &team));
    row.extras.group = Some(group);
    catalog.ok(Command::Create { row: row.into(), branch_of: None });
    catalog.write(DB, 5);
    let added = bytes(&catalog) - before;
    assert!(added < 1000, "{added} bytes");
}
