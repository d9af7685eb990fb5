//! What a rebuild holds, and how an operator's acceptance frees it.

use tidewell_catalog_state::backup::{Musts, hold, revoke_all};
use tidewell_core::Format;
use tidewell_wire::fleet::Progress;
use tidewell_wire::rebuild::{Acceptance, Hold, OldTokens, RebuildReport, first_token_epoch};

use super::*;

const OTHER: DatabaseId = DatabaseId(2);

impl Catalog {
    /// As a rebuild does that can't prove its backup whole.
    fn hold(&mut self, era: u64) {
        hold::suspend_tokens(&mut self.table, self.now, era);
        hold::keep_objects(&mut self.table, self.now);
        hold::record_report(
            &mut self.table,
            RebuildReport { number: era, at: self.now, tokens: None, doubted_end: None, lines: vec![] },
        );
    }

    fn epochs(&self) -> [u32; 3] {
        [
            self.row(DB).token_epoch,
            self.row(OTHER).token_epoch,
            read::team(&self.table, "acme").unwrap().token_epoch,
        ]
    }
}

fn accept(era: u64, tokens: Option<OldTokens>, allows_deletion: bool) -> Command {
    Command::AcceptRebuild(Acceptance { number: era, tokens, allows_deletion })
}

/// The epochs are 4, 0 and 2.
fn with_tokens() -> Catalog {
    let mut catalog = Catalog::at(5);
    catalog.ok(create(OTHER, "other"));
    catalog.ok(Command::CreateTeam { name: "acme".into(), id: 1, quota: Default::default() });
    catalog.ok(Command::RevokeTokens { database: DB, epoch: 3 });
    catalog.ok(Command::RevokeTeamTokens { name: "acme".into(), epoch: 1 });
    catalog
}

#[test]
fn tokens_that_are_kept_after_two_rebuilds_are_those_that_were_never_revoked() {
    let mut catalog = with_tokens();
    catalog.hold(1);
    assert_eq!(catalog.epochs(), [first_token_epoch(1); 3]);
    catalog.ok(Command::RevokeTokens { database: OTHER, epoch: first_token_epoch(1) });
    catalog.hold(2);
    assert_eq!(catalog.epochs(), [first_token_epoch(2); 3]);
    catalog.ok(Command::RevokeTeamTokens { name: "acme".into(), epoch: first_token_epoch(2) });

    assert_eq!(catalog.run(accept(1, Some(OldTokens::Keep), false)), Err(Refusal::Superseded));
    catalog.ok(accept(2, Some(OldTokens::Keep), false));
    assert_eq!(catalog.epochs(), [4, first_token_epoch(1) + 1, first_token_epoch(2) + 1]);
    assert_eq!(hold::hold(&catalog.table), Hold { keeps_objects: true, ..Hold::default() });
}

#[test]
fn tokens_that_an_operator_or_a_gap_has_revoked_cannot_be_kept() {
    for has_gap in [false, true] {
        let mut catalog = with_tokens();
        catalog.hold(1);
        match has_gap {
            true => revoke_all(&mut catalog.table, catalog.now, 1),
            false => catalog.ok(accept(1, Some(OldTokens::Revoke), false)),
        }
        assert!(!hold::hold(&catalog.table).suspends_tokens);
        assert_eq!(catalog.run(accept(1, Some(OldTokens::Keep), false)).is_ok(), has_gap);
        assert!(catalog.epochs().iter().all(|epoch| *epoch >= first_token_epoch(1)));
    }
}

#[test]
fn a_large_hold_is_freed_a_part_at_a_time() {
    let mut catalog = Catalog::default();
    (1..=1500).for_each(|id| catalog.ok(create(DatabaseId(id), &format!("db-{id}"))));
    catalog.hold(1);
    catalog.ok(accept(1, Some(OldTokens::Keep), true));
    assert_eq!(
        hold::hold(&catalog.table),
        Hold { suspends_tokens: true, keeps_objects: true, orphans: vec![] }
    );
    catalog.ok(accept(1, Some(OldTokens::Keep), true));
    assert_eq!(hold::hold(&catalog.table), Hold::default());
    assert_eq!(catalog.row(DatabaseId(1500)).token_epoch, 0);
}

#[test]
fn an_erased_database_waits_for_the_hold_and_the_hold_for_each_orphan() {
    let mut catalog = with_tokens();
    hold::set_orphan(&mut catalog.table, OTHER, true);
    catalog.hold(1);
    catalog.ok(Command::Delete { database: DB });
    let is_due = |catalog: &Catalog| read::entry(&catalog.table, DB).unwrap().needs_page_server(catalog.now);
    assert_eq!(catalog.run(accept(1, None, true)), Err(Refusal::Superseded));
    assert!(!is_due(&catalog) && hold::hold(&catalog.table).orphans == ["other"]);
    catalog.ok(Command::Delete { database: OTHER });
    catalog.ok(accept(1, None, true));
    assert!(is_due(&catalog));
}

#[test]
fn only_what_was_in_the_trash_at_the_rebuild_outstays_its_window() {
    let mut catalog = with_tokens();
    catalog.ok(Command::Trash { database: DB, version: u64::MAX });
    catalog.hold(1);
    catalog.now.0 += 1;
    catalog.ok(Command::Trash { database: OTHER, version: u64::MAX });
    let expire = |catalog: &mut Catalog| {
        catalog.now.0 += 1 << 40;
        [DB, OTHER].map(|database| {
            catalog.ok(Op::ExpirePins { database });
            catalog.row(database).deleted
        })
    };
    assert_eq!(expire(&mut catalog), [false, true]);
    catalog.ok(accept(1, None, true));
    assert_eq!(expire(&mut catalog), [true, true]);
}

#[test]
fn an_expiry_that_the_lost_catalog_may_have_lifted_erases_nothing_during_a_hold() {
    let mut catalog = with_tokens();
    catalog.ok(Command::SetExpiry { database: OTHER, version: u64::MAX, at: Some(Timestamp(1 << 30)) });
    catalog.hold(1);
    for _ in 0..2 {
        catalog.now.0 += 1 << 40;
        catalog.ok(Op::ExpirePins { database: OTHER });
    }
    assert!(read::trashed(&catalog.table, OTHER).is_some_and(|it| !it.row.deleted));
}

#[test]
fn the_backup_must_hold_what_only_it_could_tell_a_rebuild() {
    let (catalog, at) = (Catalog::at(5), |index| Progress { era: 1, index });
    let mut musts = Musts::default();
    let ops = [
        Command::RevokeTokens { database: DB, epoch: 0 },
        Command::Delete { database: DB },
        catalog.wake(DB),
    ];
    (1..).zip(ops).for_each(|(index, op)| musts.see(at(index), &op.into()));
    assert_eq!(musts, Musts { changed: at(2), revoked: at(1) });
    assert_eq!(
        Musts::decode(b"TWmu\x01\x00\x04\x00\x00\x00\x01\x02\x01\x01\xb7\xa7\x71\x40").unwrap(),
        musts
    );
}

#[test]
fn the_first_version_of_a_hold_is_read() {
    let mut catalog = Catalog::at(5);
    let values: [(&[u8], &[u8]); 2] = [
        (
            b"R",
            b"TWrr\x01\x00\x0c\x00\x00\x00\x01\x07\x00\x01\x05\x01\x05\x4c\x6f\x73\x74\x2e\xb7\x8f\xd9\x73",
        ),
        (
            b"Hd\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01",
            b"TWsu\x01\x00\x05\x00\x00\x00\x00\x04\x80\x80\x04\x2a\xb6\x93\x1f",
        ),
    ];
    catalog.table.extend(values.map(|(key, value)| (key.to_vec(), value.to_vec())));
    let report = RebuildReport {
        number: 1,
        at: Timestamp(7),
        tokens: None,
        doubted_end: Some(Timestamp(5)),
        lines: vec!["Lost.".into()],
    };
    assert_eq!(hold::report(&catalog.table), Some(report));
    catalog.ok(Command::RevokeTokens { database: DB, epoch: first_token_epoch(1) - 1 });
    catalog.ok(accept(1, Some(OldTokens::Keep), false));
    assert_eq!(catalog.row(DB).token_epoch, 4);
}

#[test]
fn tokens_that_are_kept_open_a_database_that_got_its_file_during_the_hold() {
    let epochs = [Catalog::default(), Catalog::default().finalized()].map(|mut catalog| {
        let mut waiting = Row::new(DB, "db".into());
        waiting.extras.awaits_upload = true;
        catalog.ok(Command::Create { row: waiting.into(), branch_of: None });
        catalog.hold(1);
        let mut filled = Row { token_epoch: first_token_epoch(1), ..Row::new(OTHER, "db".into()) };
        filled.extras.replaces = Some(DB);
        catalog.ok(Command::Create { row: filled.into(), branch_of: None });
        catalog.ok(accept(1, Some(OldTokens::Keep), false));
        catalog.row(OTHER).token_epoch
    });
    assert_eq!(epochs, [first_token_epoch(1), 0], "an older cluster's log must apply as it did");
}
