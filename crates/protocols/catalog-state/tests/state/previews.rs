//! Expiry and resets.

use super::*;

fn reset(old: u128, new: u128) -> Command {
    let mut row = Row::new(DatabaseId(new), "db".into());
    row.extras.resets = Some(DatabaseId(old));
    Command::Create { row: row.into(), branch_of: None }
}

#[test]
fn a_reset_waits_for_the_compute_and_keeps_revocations() {
    let mut catalog = Catalog::at(3);
    catalog.ok(catalog.wake(DB));
    assert_eq!(catalog.run(reset(1, 2)), Err(Refusal::StillAwake));
    let is_stopped = |catalog: &Catalog| read::entry(&catalog.table, DB).unwrap().is_stopped();
    let mut abandoned = Catalog { now: Timestamp(5000), ..catalog.clone() };
    assert_eq!(read::due(&abandoned.table, abandoned.now, 9).len(), 1);
    abandoned.ok(Op::ExpirePins { database: DB });
    assert!(is_stopped(&catalog) && !is_stopped(&abandoned));

    catalog.ok(Command::RevokeTokens { database: DB, epoch: 6 });
    catalog.ok(catalog.suspend(DB, 3, Usage::default()));
    for command in [reset(1, 2), reset(1, 2), reset(2, 3)] {
        catalog.ok(command);
    }
    assert!(catalog.run(reset(1, 2)).is_err() && catalog.run(reset(1, 4)).is_err());
    let row = read::lookup(&catalog.table, "db").unwrap().row;
    assert_eq!((row.id.0, row.extras.replaces, row.token_epoch), (3, Some(DB), 7));
    assert!(read::trashed(&catalog.table, DB).is_some());
}

#[test]
fn a_database_expires_once_and_not_by_a_late_command() {
    let mut catalog = Catalog::at(3);
    let expiry = |version, at| Command::SetExpiry { database: DB, version, at: Some(Timestamp(at)) };
    catalog.ok(expiry(1, 10));
    catalog.ok(expiry(catalog.row(DB).version, 20));
    assert_eq!(catalog.run(expiry(1, 10)), Err(Refusal::Superseded));
    let is_trashed_at = |catalog: &mut Catalog, now| {
        catalog.now = Timestamp(now);
        catalog.ok(Op::ExpirePins { database: DB });
        read::trashed(&catalog.table, DB).is_some()
    };
    assert!(!is_trashed_at(&mut catalog, 19) && is_trashed_at(&mut catalog, 20));
    catalog.ok(Command::Undelete { database: DB, trashed_at: catalog.now, name: "db".into() });
    assert!(!is_trashed_at(&mut catalog, 21));
}
