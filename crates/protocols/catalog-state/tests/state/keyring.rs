//! Teams' groups, named tokens and signing keys.

use tidewell_wire::keyring::{Access, Key, KeyChange, Purpose, Reach, Terms};

use super::*;

fn change(change: KeyChange) -> Command {
    Command::ChangeKeyring { team: "red".into(), change }
}

fn token(reach: Reach, expires: Option<u64>) -> Purpose {
    Purpose::Token(Terms { access: Access::Manage, reach, expires: expires.map(Timestamp) })
}

impl Catalog {
    fn with_red() -> Self {
        let mut catalog = Self::default();
        catalog.ok(Command::CreateTeam { name: "red".into(), id: 7, quota: Default::default() });
        catalog
    }

    fn add_key(&self, id: u64, purpose: Purpose) -> Command {
        let (team, ring) = read::keyring(&self.table, self.now, "red").unwrap();
        let (name, serial, epoch) = (format!("k{id}"), ring.next_serial, team.token_epoch);
        change(KeyChange::Add(Key { id, name, serial, epoch, made: self.now, purpose }.into()))
    }

    fn revoked_serials(&self) -> Vec<u64> {
        read::revocations(&self.table, "red").unwrap().1.serials.into_iter().flatten().collect()
    }
}

#[test]
fn a_late_copy_brings_no_key_back_and_revokes_no_later_one() {
    let mut catalog = Catalog::with_red();
    let [first, second] = [1, 2].map(|id| catalog.add_key(id, token(Reach::All, None)));
    for command in
        [first.clone(), second, change(KeyChange::Remove { id: 1 }), change(KeyChange::Rotate { serial: 0 })]
    {
        catalog.ok(command.clone());
        catalog.ok(command);
    }
    assert_eq!(catalog.run(first), Err(Refusal::Superseded));
    assert_eq!(catalog.revoked_serials(), [0, 1]);
}

#[test]
fn only_keys_that_work_count_against_the_limit() {
    let mut catalog = Catalog::with_red();
    (1..=1000).for_each(|id| catalog.ok(catalog.add_key(id, token(Reach::All, (id == 5).then_some(9)))));
    assert!(matches!(catalog.run(catalog.add_key(1001, token(Reach::All, None))), Err(Refusal::Quota(_))));
    catalog.now = Timestamp(9);
    catalog.ok(catalog.add_key(1001, token(Reach::All, None)));
    catalog.ok(Command::RevokeTeamTokens { name: "red".into(), epoch: 0 });
    assert_eq!(read::keyring(&catalog.table, catalog.now, "red").unwrap().1.keys.len(), 1);
}

#[test]
fn no_database_or_token_outlives_its_group() {
    let mut catalog = Catalog::with_red();
    let create = |id| {
        let mut row = Row { team: Some("red".into()), ..Row::new(id, "db.red".into()) };
        row.extras.group = Some("k1".into());
        Command::Create { row: row.into(), branch_of: None }
    };
    catalog.ok(catalog.add_key(1, Purpose::Group));
    catalog.ok(catalog.add_key(2, token(Reach::Group("k1".into()), None)));
    catalog.ok(create(DB));
    for id in [0, 1] {
        assert!(matches!(catalog.run(change(KeyChange::Remove { id })), Err(Refusal::Conflict(_))));
    }
    catalog.ok(Command::Trash { database: DB, version: 1 });
    catalog.ok(change(KeyChange::Remove { id: 1 }));
    assert_eq!(catalog.revoked_serials(), [1, 2]);
    let undelete = Command::Undelete { database: DB, trashed_at: catalog.now, name: "db.red".into() };
    for command in [create(DatabaseId(2)), undelete] {
        assert!(matches!(catalog.run(command), Err(Refusal::Conflict(_))));
    }
}

#[test]
fn a_token_that_is_made_beside_its_groups_deletion_opens_no_later_group() {
    let mut old = Catalog::with_red();
    old.ok(old.add_key(1, Purpose::Group));
    let late = old.add_key(2, token(Reach::Group("k1".into()), None));
    old.ok(change(KeyChange::Remove { id: 1 }));
    let mut catalog = old.clone().finalized();
    assert_eq!(catalog.run(late.clone()), Err(Refusal::Superseded));
    catalog.ok(catalog.add_key(1, Purpose::Group));
    assert_eq!(catalog.run(late.clone()), Err(Refusal::Superseded));

    old.ok(late);
    let mut upgraded = old.finalized();
    upgraded.ok(upgraded.add_key(1, Purpose::Group));
    assert_eq!(upgraded.revoked_serials(), [1, 2]);
}

#[test]
fn a_key_ends_with_its_secret_and_an_older_one_with_the_last_that_may_be_its_own() {
    use tidewell_wire::keyring::ReadKeyringUnder;
    use tidewell_wire::signed::Fingerprint;

    let [old, present, new] = ["old", "present", "new"].map(Fingerprint::of);
    let mut catalog = Catalog::with_red();
    catalog.ok(catalog.add_key(1, token(Reach::All, None)));
    let mut catalog = catalog.finalized();
    catalog.ok(Op::FirstSecrets(vec![present, old]));
    assert_eq!(catalog.run(Op::FirstSecrets(vec![new])), Err(Refusal::Superseded));
    let key = Key {
        id: 2,
        name: "k2".into(),
        serial: 2,
        epoch: 0,
        made: catalog.now,
        purpose: token(Reach::All, None),
    };
    catalog.ok(change(KeyChange::AddUnder { key: key.into(), secret: new, accepted: vec![new] }));
    let ids = |accepted| {
        let read = ReadKeyringUnder { team: "red".into(), accepted };
        let (_, ring) = read::keyring_under(&catalog.table, catalog.now, &read).unwrap();
        Vec::from_iter(ring.keys.iter().map(|key| key.id))
    };
    assert_eq!([vec![new, old], vec![new], vec![present]].map(ids), [&[0, 1, 2][..], &[0, 2], &[0, 1]]);
}

#[test]
fn an_older_signing_key_ends_with_any_secret_that_may_be_its_own() {
    use tidewell_wire::keyring::{PublicKeys, ReadKeyringUnder, Signer};
    use tidewell_wire::signed::Fingerprint;

    let [old, new, next] = ["old", "new", "next"].map(Fingerprint::of);
    let mut catalog = Catalog::with_red();
    let signer = Signer { keys: PublicKeys::JwksUrl("u".into()), issuer: None, audience: None };
    catalog.ok(catalog.add_key(1, Purpose::Signer(signer)));
    let mut catalog = catalog.finalized();
    catalog.ok(Op::FirstSecrets(vec![new, old]));
    let works = |accepted| {
        let read = ReadKeyringUnder { team: "red".into(), accepted };
        read::keyring_under(&catalog.table, catalog.now, &read).unwrap().1.keys.iter().any(|key| key.id == 1)
    };
    assert_eq!([vec![new, old], vec![next, new, old], vec![new]].map(works), [true, true, false]);
}

#[test]
fn an_upload_replaces_only_a_database_that_still_awaits_it() {
    let mut catalog = Catalog::default();
    let create = |id, token_epoch| {
        let mut row = Row { token_epoch, ..Row::new(DatabaseId(id), "db".into()) };
        (row.extras.awaits_upload, row.extras.replaces) = (id == 1, Some(DB).filter(|_| id != 1));
        Command::Create { row: row.into(), branch_of: None }
    };
    catalog.ok(create(1, 0));
    catalog.ok(Command::RevokeTokens { database: DB, epoch: 0 });
    assert_eq!(
        [(2, 0), (3, 1), (3, 1), (4, 1)].map(|(id, epoch)| catalog.run(create(id, epoch)).is_ok()),
        [false, true, true, false]
    );
    let row = read::lookup(&catalog.table, "db").unwrap().row;
    assert_eq!((row.id.0, row.token_epoch, read::totals(&catalog.table).databases), (3, 1, 1));
}

#[test]
fn a_keyring_and_its_commands_keep_their_bytes() {
    use tidewell_core::format::append_postcard;
    use tidewell_wire::keyring::{PublicKeys, Signer};

    let mut catalog = Catalog::with_red();
    let signer = Signer { keys: PublicKeys::JwksUrl("u".into()), issuer: Some("i".into()), audience: None };
    let add_signer = catalog.add_key(2, Purpose::Signer(signer));
    let commands: [(Command, u8, &[u8]); 6] = [
        (
            catalog.add_key(1, token(Reach::Prefix("p".into()), Some(9))),
            48,
            b"\x03red\0\x01\x02k1\x01\0\0\x01\x02\x02\x01p\x01\x09",
        ),
        (add_signer, 48, b"\x03red\0\x02\x02k2\x01\0\0\x02\x01\x01u\x01\x01i\0"),
        (change(KeyChange::Remove { id: 2 }), 48, b"\x03red\x01\x02"),
        (change(KeyChange::Rotate { serial: 8 }), 48, b"\x03red\x02\x08"),
        (
            Command::Rename { database: DB, version: 7, name: "n".into() },
            45,
            b"\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x07\x01n",
        ),
        (Command::DeleteTeam { name: "n".into() }, 46, b"\x01n"),
    ];
    for (command, number, fields) in commands {
        assert_eq!(append_postcard(&command, Vec::new()), [&[number], fields].concat());
        catalog.run(command).ok();
    }
    let unsealed = |key: &[u8]| catalog.table[key].split_last_chunk::<4>().unwrap().0;
    assert_eq!(unsealed(b"Kred\0"), b"TWks\x01\0\x03\0\0\0\x01\x02\x03");
    let ring =
        b"TWkr\x01\0\x1d\0\0\0\x03\x02\0\x07default\0\0\0\0\x01\x02k1\x01\0\0\x01\x02\x02\x01p\x01\x09";
    assert_eq!(unsealed(b"Jred\0"), ring);
}
