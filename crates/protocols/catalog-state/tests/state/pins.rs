use tidewell_core::{Generation, PinId};
use tidewell_wire::row::{Pin, PinPurpose};

use crate::*;

pub fn pin(id: u128, purpose: PinPurpose) -> Command {
    Command::Pin(Pin { id: PinId(id), database: DB, purpose })
}

pub fn read_at(position: u64, expires: u64) -> PinPurpose {
    PinPurpose::Read { position: Position(position), expires: Timestamp(expires) }
}

fn branch(id: DatabaseId, parent: DatabaseId, position: u64) -> Command {
    let row = Row { head: Some(head(position, position)), ..Row::new(id, format!("branch-{id}")) };
    Command::Create { row: Box::new(row), branch_of: Some((parent, Position(position))) }
}

#[test]
fn a_pin_holds_the_floor_until_it_lapses() {
    let mut catalog = Catalog::at(9);
    assert!(matches!(catalog.run(pin(1, read_at(10, 50))), Err(Refusal::OutsideHistory { .. })));
    catalog.ok(pin(1, read_at(4, 50)));
    catalog.ok(pin(1, read_at(4, 90)));
    catalog.ok(pin(1, read_at(4, 50)));
    for (now, verdict) in [(89, Err(Refusal::Pinned { position: Position(4) })), (90, Ok(()))] {
        catalog.now = Timestamp(now);
        assert_eq!(read::due(&catalog.table, catalog.now, 9).len(), 1);
        catalog.ok(Op::ExpirePins { database: DB });
        assert_eq!(catalog.run(catalog.swap(DB, head(5, 9))), verdict);
    }
    assert!(matches!(catalog.run(pin(1, read_at(4, 200))), Err(Refusal::OutsideHistory { .. })));
}

#[test]
fn a_kept_position_may_stay_below_the_floor() {
    let mut catalog = Catalog::at(9);
    catalog.ok(branch(DatabaseId(2), DB, 4));
    let mut swap = catalog.swap(DB, head(8, 9));
    if let Command::SwapHead { premises, .. } = &mut swap {
        premises.positions.push(Position(4));
    }
    catalog.ok(swap);
    catalog.ok(branch(DatabaseId(3), DB, 4));
    assert!(catalog.run(branch(DatabaseId(4), DB, 5)).is_err());

    catalog.ok(Command::Delete { database: DatabaseId(2) });
    catalog.ok(catalog.purge(DatabaseId(2)));
    assert!(catalog.row(DB).head.unwrap().due.is_some(), "the pin may have kept garbage");
}

#[test]
fn tombstones_go_from_the_end_of_a_chain_of_branches() {
    let mut catalog = Catalog::at(9);
    let (child, grandchild) = (DatabaseId(2), DatabaseId(3));
    catalog.ok(branch(child, DB, 4));
    catalog.write(child, 6);
    catalog.ok(branch(grandchild, child, 6));
    assert_eq!(read::pins(&catalog.table, DB).len(), 2);
    for database in [DB, child, grandchild] {
        catalog.ok(Command::Delete { database });
    }
    for next in [grandchild, child, DB] {
        let due: Vec<_> =
            read::due(&catalog.table, catalog.now, 9).iter().map(|entry| entry.row.id).collect();
        assert_eq!(due, [next]);
        assert_eq!(catalog.run(catalog.purge(DB)).is_ok(), next == DB);
        catalog.ok(Command::Purge {
            again_ms: 1000,
            database: next,
            generation: read::row(&catalog.table, next).map(|row| row.generation).unwrap_or_default(),
        });
    }
    assert_eq!(read::totals(&catalog.table), Default::default());
}

#[test]
fn an_upload_stays_pinned_while_a_take_over_could_commit_it() {
    let upload = pin(1, PinPurpose::Upload { position: Position(3), term: Term(1) });
    for (end, committed) in [(2, false), (3, true)] {
        let mut catalog = Catalog::at(0);
        catalog.ok(catalog.wake(DB));
        catalog.ok(upload.clone());
        catalog.ok(Command::RaiseTerm { database: DB, term: Term(1), owner: owner(9) });
        catalog.ok(catalog.roll(DB, 2));
        catalog.ok(catalog.swap(DB, head(0, 2)));
        assert_eq!(read::pins(&catalog.table, DB).len(), 1);
        catalog.ok(catalog.suspend(DB, end, commits(0)));
        assert_eq!(read::pins(&catalog.table, DB).len(), usize::from(committed));
        catalog.ok(catalog.swap(DB, head(1, end)));
        assert_eq!(catalog.run(upload.clone()), Err(Refusal::Superseded));
        assert!(read::pins(&catalog.table, DB).is_empty());
    }
}

#[test]
fn a_branch_in_the_making_is_pinned_for_as_long_as_it_can_be_created() {
    let (mut catalog, child) = (Catalog::at(9), DatabaseId(2));
    catalog.ok(pin(1, read_at(4, 50)));
    let intend = Command::IntendBranch { database: child, lasts_ms: 50, parent: DB, position: Position(4) };
    let answer = apply(&mut catalog.table, catalog.now, intend.clone().into()).applied;
    assert_eq!((answer.verdict, answer.row), (Ok(()), Some(catalog.row(DB))));

    catalog.now = Timestamp(1000);
    catalog.ok(Op::ExpirePins { database: DB });
    assert_eq!(catalog.run(catalog.swap(DB, head(5, 9))), Err(Refusal::Pinned { position: Position(4) }));
    catalog.clone().ok(branch(child, DB, 4));

    let mut rebuilt = catalog.table.clone();
    tidewell_catalog_state::backup::drop_intentions(&mut rebuilt, catalog.now);
    assert_eq!(read::pins(&rebuilt, DB), []);

    let generation = catalog.row(child).generation;
    catalog.ok(Op::Assign { database: child, generation, page_server: "page-1".into() });
    catalog.ok(catalog.purge(child));
    for late in [intend, branch(child, DB, 4)] {
        assert_eq!(catalog.run(late), Err(Refusal::Superseded));
    }
    assert_eq!(read::pins(&catalog.table, DB), []);
}

fn borrow_only(branch: u128, loans: &[(u128, &[u64])]) -> Command {
    let lent = |nonces: &[u64]| nonces.iter().map(|&nonce| ((Generation(1), nonce), 10)).collect();
    let loans = loans.iter().map(|&(owner, nonces)| (DatabaseId(owner), lent(nonces))).collect();
    Command::BorrowOnly { branch: DatabaseId(branch), loans }
}

#[test]
fn a_branch_pins_only_its_lenders_however_deep_it_is() {
    let mut catalog = Catalog::at(9);
    for child in 2..50 {
        catalog.ok(branch(DatabaseId(child), DatabaseId(child - 1), 9));
        catalog.ok(borrow_only(child, &[(1, &[7])]));
        assert_eq!(Vec::from_iter(read::borrowed(&catalog.table, DatabaseId(child)).into_keys()), [DB]);
    }
}

#[test]
fn a_deleted_ancestor_is_trimmed_to_what_its_branches_list() {
    let mut catalog = Catalog::at(9);
    let remains = |catalog: &Catalog| read::remains(&catalog.table, DB).unwrap();
    let kept = |catalog: &Catalog| Some(Vec::from_iter(remains(catalog).lent?.keys().map(|it| it.1)));
    let is_due = |catalog: &Catalog| read::entry(&catalog.table, DB).unwrap().needs_page_server(catalog.now);
    let trimmed = |catalog: &Catalog| Command::Trimmed {
        database: DB,
        generation: catalog.row(DB).generation,
        changes: remains(catalog).changes,
        stored_bytes: Some(20),
    };
    catalog.ok(branch(DatabaseId(2), DB, 9));
    catalog.ok(branch(DatabaseId(3), DB, 9));
    catalog.ok(borrow_only(2, &[(1, &[5, 6])]));
    catalog.ok(Command::Delete { database: DB });
    assert_eq!(kept(&catalog), None, "one branch hasn't said what it uses");

    catalog.ok(borrow_only(3, &[(1, &[6, 7])]));
    let overtaken = trimmed(&catalog);
    catalog.ok(borrow_only(3, &[(1, &[6])]));
    catalog.ok(borrow_only(3, &[(1, &[6, 7])]));
    assert_eq!(kept(&catalog).unwrap(), [5, 6]);
    catalog.ok(overtaken);
    assert!(is_due(&catalog));
    catalog.ok(trimmed(&catalog));
    assert!(!is_due(&catalog) && read::totals(&catalog.table).stored_bytes == 220);

    catalog.ok(borrow_only(2, &[]));
    catalog.ok(borrow_only(3, &[]));
    assert!(is_due(&catalog) && read::remains(&catalog.table, DB).is_none());
    catalog.ok(catalog.purge(DB));
}
