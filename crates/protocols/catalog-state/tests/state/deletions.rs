//! The deletions that are kept for a team's followers.

use tidewell_catalog_state::changes::{deletions, last_change};
use tidewell_wire::changes::Followed;
use tidewell_wire::version::Version;

use super::*;
use crate::terms::at_version;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

impl Catalog {
    fn add_team(&mut self, id: u64) {
        self.ok(Command::CreateTeam { name: "acme".into(), id, quota: Default::default() });
    }

    fn create_in_team(&mut self, name: &str) -> DatabaseId {
        let row = Row { team: Some("acme".into()), ..Row::new(DatabaseId::drawn_at(self.now), name.into()) };
        self.ok(Command::Create { row: row.clone().into(), branch_of: None });
        row.id
    }

    fn create_and_erase(&mut self, name: &str) {
        let database = self.create_in_team(name);
        self.ok(Command::Delete { database });
    }

    fn deleted(&self, team: Option<&str>, from: u64) -> Option<Vec<String>> {
        let followed = Followed { team: team.map(Into::into), ..Followed::default() };
        Some(deletions(&self.table, &followed, from, 9)?.deleted.into_iter().map(|it| it.name).collect())
    }
}

fn with_a_team(version: Version) -> Catalog {
    let mut catalog = Catalog { now: Timestamp(1_800_000_000_000), ..at_version(version) };
    catalog.add_team(1);
    catalog
}

#[test]
fn none_is_written_while_a_member_may_be_of_the_last_release() {
    let mut catalog = with_a_team(Version::RELEASE_0_3);
    catalog.create_and_erase("a");
    assert_eq!(catalog.deleted(None, 0).unwrap(), [""; 0]);
}

#[test]
fn one_that_is_undone_or_not_the_teams_is_left_out() {
    let mut catalog = with_a_team(Version::RELEASE_0_4);
    let database = catalog.create_in_team("a");
    catalog.ok(Command::Trash { database, version: catalog.row(database).version });
    assert_eq!(catalog.deleted(Some("acme"), 0).unwrap(), ["a"]);
    catalog.ok(Command::Undelete { database, trashed_at: catalog.now, name: "a".into() });
    assert_eq!(catalog.deleted(Some("acme"), 0).unwrap(), [""; 0]);
    catalog.ok(Command::Delete { database: DB });
    assert!(
        catalog.deleted(Some("acme"), 0).unwrap().is_empty() && catalog.deleted(None, 0).unwrap() == ["db"]
    );
}

#[test]
fn a_cursor_from_before_a_forgotten_one_is_refused() {
    let mut catalog = with_a_team(Version::RELEASE_0_4);
    catalog.create_and_erase("a");
    let after_the_first = last_change(&catalog.table) + 1;
    catalog.now.0 += 29 * DAY_MS;
    catalog.create_and_erase("b");
    assert_eq!(catalog.deleted(Some("acme"), 0).unwrap(), ["a", "b"]);
    let first = deletions(&catalog.table, &Followed::default(), 0, 1).unwrap();
    assert!(first.has_more && catalog.deleted(None, first.next).unwrap() == ["b"]);
    catalog.now.0 += 2 * DAY_MS;
    catalog.create_and_erase("c");
    assert_eq!(catalog.deleted(Some("acme"), 0), None);
    assert_eq!(catalog.deleted(Some("acme"), after_the_first).unwrap(), ["b", "c"]);
}
