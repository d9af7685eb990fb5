//! Branches that share pins hold exactly what they would with pins of their own.

use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tidewell_catalog_state::backup::{drop_intentions, pin_ancestor};
use tidewell_core::{Generation, Loans};
use tidewell_wire::row::Pin;

use crate::*;

fn begin(database: DatabaseId, parent: DatabaseId, position: u64) -> Command {
    let (position, page_server) = (Position(position), Some("page-2".into()));
    Command::BeginBranch { database, lasts_ms: 0, parent, position, page_server }
}

fn finish(id: DatabaseId, parent: DatabaseId, position: u64, loans: Loans) -> Command {
    let row = Row { head: Some(head(position, position)), ..Row::new(id, format!("branch-{id}")) };
    Command::CreateBranch { row: row.into(), parent, position: Position(position), loans }
}

/// Each of the first four databases lends up to two objects, by two of the bits.
fn loans(bits: u8) -> Loans {
    let lent = |owner: u64| (0..2).filter(move |nonce| bits >> (2 * owner + nonce) & 1 == 1);
    (0..4)
        .map(|it| {
            (DatabaseId(u128::from(it) + 1), lent(it).map(|nonce| ((Generation(1), nonce), 10)).collect())
        })
        .collect()
}

#[test]
fn a_template_has_one_pin_and_no_visit_until_its_last_branch_goes() {
    let (mut catalog, branches) = (Catalog::at(9), || (2..200).map(DatabaseId));
    for branch in branches() {
        catalog.ok(begin(branch, DB, 4));
        catalog.ok(finish(branch, DB, 4, loans(3)));
        if branch.0 == 2 {
            catalog.write(DB, 10);
        }
    }
    for database in branches() {
        assert_eq!((read::pins(&catalog.table, DB).len(), catalog.row(DB).head.unwrap().due), (1, None));
        assert_eq!(
            catalog.run(catalog.swap(DB, head(5, 10))),
            Err(Refusal::Pinned { position: Position(4) })
        );
        catalog.ok(Command::Delete { database });
        catalog.ok(catalog.purge(database));
    }
    assert!(read::pins(&catalog.table, DB).is_empty() && catalog.row(DB).head.unwrap().due.is_some());
    assert!(catalog.table.keys().all(|key| !b"ablp".contains(&key[0])));
}

#[test]
fn an_eviction_finds_the_server_that_made_a_branch() {
    let (mut catalog, database) = (Catalog::at(9), DatabaseId(2));
    catalog.ok(begin(database, DB, 9));
    catalog.ok(Command::Intend { database, lasts_ms: 50 });
    catalog.ok(finish(database, DB, 9, loans(1)));
    for id in [DB, database] {
        assert_eq!(read::entry(&catalog.table, id).unwrap().cached_on(), Some([&"page-2".into()].into()));
    }
}

fn holdings(catalog: &Catalog, id: DatabaseId) -> impl PartialEq + std::fmt::Debug + use<> {
    let table = &catalog.table;
    let positions: BTreeSet<_> = read::pins(table, id).iter().filter_map(Pin::held).collect();
    let (branches, lent) =
        (BTreeSet::from_iter(read::branches(table, id)), read::remains(table, id).map(|it| it.lent));
    (positions, branches, lent, read::borrowed(table, id), read::totals(table))
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn shared_pins_hold_what_separate_ones_do(steps in prop::collection::vec((1..9u128, 0..16u8, any::<u8>()), 70)) {
        let (mut shared, mut separate) = (Catalog::at(9), Catalog::at(9));
        for (id, kind, bits) in steps {
            let database = DatabaseId(id);
            // Databases 2 to 5 are branches of the first, and the rest are branches of the second.
            let (parent, position) = (DatabaseId(if id < 6 { 1 } else { 2 }), if id == 5 { 8 } else { 9 });
            let row = read::row(&shared.table, database);
            let command = match kind {
                0..4 if database != DB => begin(database, parent, position),
                4..9 if database != DB && row.is_some() => finish(database, parent, position, loans(bits | 5)),
                9 | 10 if row.as_ref().is_some_and(|row| !row.deleted) => {
                    Command::BorrowOnly { branch: database, loans: loans(bits) }
                }
                11 => Command::Delete { database },
                12 => Command::Discount { database },
                13 if row.is_some() => shared.purge(database),
                14 if bits < 64 && read::borrowed(&shared.table, database).contains_key(&parent) => {
                    for Catalog { table, now } in [&mut shared, &mut separate] {
                        pin_ancestor(table, *now, database, parent, Pin::UNPLACED);
                        drop_intentions(table, *now);
                    }
                    continue;
                }
                _ => continue,
            };
            let old = match command {
                Command::BeginBranch { database, lasts_ms, parent, position, .. } => {
                    Command::IntendBranch { database, lasts_ms, parent, position }
                }
                ref other => other.clone(),
            };
            let verdict = shared.run(command);
            // A refused `IntendBranch` leaves its tombstone.
            let mut next = separate.clone();
            prop_assert_eq!(verdict.is_ok(), next.run(old).is_ok());
            separate = if verdict.is_ok() { next } else { separate };
            for id in (1..9).map(DatabaseId) {
                prop_assert_eq!(holdings(&shared, id), holdings(&separate, id));
            }
        }
    }
}
