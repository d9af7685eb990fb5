//! Each command that a call sends for a name, after each that can move the name.

use tidewell_core::PinId;
use tidewell_wire::guard::{Guard, TeamToken};
use tidewell_wire::keyring::KeyChange;
use tidewell_wire::row::{Pin, PinPurpose, Settings};
use tidewell_wire::version::{ClusterVersion, Version};

use super::*;

const MOVES: [&str; 3] = ["rename", "reset", "upload"];

impl Catalog {
    /// Founded, with its upgrade to release 0.3.0 final.
    pub fn finalized(mut self) -> Self {
        self.ok(Op::BackedUp(Default::default()));
        self.ok(Op::RaiseVersion(ClusterVersion::at(Version::RELEASE_0_3)));
        self
    }
}

/// Holds a row that both an upload and a reset can replace.
fn catalog() -> Catalog {
    let (mut catalog, mut row) = (Catalog::default().finalized(), Row::new(DB, "db".into()));
    (row.extras.awaits_upload, row.extras.expires_at) = (true, Some(Timestamp(99)));
    catalog.ok(Command::Create { row: row.into(), branch_of: None });
    catalog
}

/// What a gateway would send that has just read `row`. `draw` stands for whatever it would make up.
fn calls(guard: Guard, row: &Row, draw: u128) -> [(&'static str, Command); 11] {
    let (database, version, new, position) = (row.id, row.version, DatabaseId(draw), row.position);
    let successor = |resets| {
        let mut new = Row::new(new, row.name.clone());
        (new.extras.replaces, new.extras.resets) = (Some(database), resets);
        Command::Create { row: new.into(), branch_of: None }
    };
    let settings = Settings { history_ms: draw as u64, ..Settings::default() };
    let (guard, purpose) = (guard.on(row), PinPurpose::Read { position, expires: Timestamp(99) });
    [
        ("rename", Command::Rename { database, version, name: format!("db-{draw}") }),
        ("reset", successor(Some(database))),
        ("upload", successor(None)),
        ("delete", Command::Delete { database }),
        ("erase", Command::Erase { database, version }),
        ("trash", Command::Trash { database, version }),
        ("revoke", Command::RevokeTokens { database, epoch: row.token_epoch }),
        ("configure", Command::Configure { database, version, settings }),
        ("expire", Command::SetExpiry { database, version, at: None }),
        ("pin", Command::Pin(Pin { id: PinId(draw), database, purpose })),
        (
            "branch",
            Command::BeginBranch {
                database: new,
                lasts_ms: 9,
                parent: database,
                position,
                page_server: None,
            },
        ),
    ]
    .map(|(name, command)| (name, guard.over(command)))
}

#[test]
fn a_call_does_nothing_once_its_name_has_moved_and_is_otherwise_as_without_a_guard() {
    let row = catalog().row(DB);
    for (first, earlier) in calls(Guard::default(), &row, 2) {
        for is_undeleted in [false, true] {
            let mut before = catalog();
            before.ok(earlier.clone());
            assert_eq!(before.run(earlier.clone()), Ok(()), "a copy of {first}");
            if is_undeleted {
                before
                    .run(Command::Undelete { database: DB, trashed_at: before.now, name: "back".into() })
                    .ok();
            }
            for (second, later) in calls(Guard::default(), &row, 3) {
                let (mut guarded, mut expected) = (before.clone(), before.clone());
                let verdict = match MOVES.contains(&first) || first == "trash" && is_undeleted {
                    true => Err(Refusal::Moved),
                    false => expected.run(later.bare().clone()),
                };
                assert_eq!(guarded.run(later), verdict, "{second} after {first}");
                assert!(guarded.table == expected.table, "{second} after {first}");
            }
        }
    }
}

#[test]
fn a_rename_that_ends_after_the_look_up_moves_the_name_too() {
    let mut catalog = Catalog::at(3).finalized();
    catalog.ok(catalog.wake(DB));
    catalog.ok(Command::Rename { database: DB, version: catalog.row(DB).version, name: "keep".into() });
    let late = calls(Guard::default(), &catalog.row(DB), 2);
    catalog.ok(catalog.suspend(DB, 3, Usage::default()));
    late.into_iter().for_each(|(name, call)| assert_eq!(catalog.run(call), Err(Refusal::Moved), "{name}"));
}

#[test]
fn no_call_applies_after_its_token_has_ended() {
    let mut before = catalog();
    before.ok(Command::CreateTeam { name: "red".into(), id: 7, quota: Default::default() });
    let token = TeamToken { team: "red".into(), team_id: 7, epoch: 0, serial: Some(0) };
    let guard = Guard { tokens: vec![token], expires: Some(Timestamp(5)), named: None };
    let mut ended = [before.clone(), before.clone(), Catalog { now: Timestamp(5), ..before.clone() }];
    ended[0].ok(Command::RevokeTeamTokens { name: "red".into(), epoch: 0 });
    ended[1].ok(Command::ChangeKeyring { team: "red".into(), change: KeyChange::Rotate { serial: 0 } });
    for (name, call) in calls(guard, &before.row(DB), 2) {
        before.clone().ok(call.clone());
        ended.iter_mut().for_each(|it| assert_eq!(it.run(call.clone()), Err(Refusal::TokenEnded), "{name}"));
    }
}

#[test]
fn a_late_copy_of_a_refused_call_is_refused_too() {
    let mut catalog = catalog();
    catalog.ok(create(DatabaseId(2), "taken"));
    let rename = Command::Rename { database: DB, version: catalog.row(DB).version, name: "taken".into() };
    assert_eq!(catalog.run(rename.clone()), Err(Refusal::NameTaken));
    catalog.ok(Command::Delete { database: DatabaseId(2) });
    assert_eq!(catalog.run(rename), Err(Refusal::Superseded));

    let protect = |catalog: &mut Catalog, delete_protection| {
        let settings = Settings { delete_protection, ..Settings::default() };
        catalog.ok(Command::Configure { database: DB, version: catalog.row(DB).version, settings });
    };
    protect(&mut catalog, true);
    let erase = Command::Erase { database: DB, version: catalog.row(DB).version };
    assert_eq!(catalog.run(erase.clone()), Err(Refusal::Protected));
    protect(&mut catalog, false);
    assert_eq!(catalog.run(erase), Err(Refusal::Superseded));
}
