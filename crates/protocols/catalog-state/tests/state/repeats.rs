//! Random histories in which any command may arrive again, at any later time.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tidewell_catalog_state::{Entry, NodeRecord, backup, duties};
use tidewell_core::Format;
use tidewell_wire::row::{Replica, Settings};
use tidewell_wire::team::Quota;

use crate::*;

/// The command that a node which has just read the row might send.
fn command(catalog: &Catalog, id: DatabaseId, kind: u8, step: u64) -> Op {
    let Some(row) = read::row(&catalog.table, id) else {
        return create(id, &format!("db-{}", id.0 % 2)).into();
    };
    let (database, end) = (id, row.position.max(row.uploaded()).0 + step % 3);
    let claim = row.replicas.first().map_or(0, |replica| replica.claim);
    match kind {
        0..=3 => catalog.wake(id),
        4..=5 => catalog.roll(id, end),
        6..=8 => catalog.suspend(id, end, commits(step)),
        9..=11 => catalog.swap(
            id,
            HeadRef {
                stored_bytes: step,
                object: ObjectRef { length: step, ..head(0, end).object },
                ..head(0, end)
            },
        ),
        12 => Command::RaiseTerm { database, term: row.term, owner: owner(1000 + step) },
        13 => Command::Meter {
            database,
            claim: row.owner.map_or(claim, |owner| owner.claim),
            usage: commits(step),
        },
        14..=15 => {
            let replica = Replica { process: process(&format!("compute-{}", step % 2)), claim: 2000 + step };
            Command::AddReplica { database, version: row.version, replica, page_server: "page-2".into() }
        }
        16 => Command::RemoveReplica { database, claim, usage: commits(step) },
        17 => Command::RevokeTokens { database, epoch: row.token_epoch },
        18 if step.is_multiple_of(3) => Command::Delete { database },
        18 => catalog.purge(id),
        19 => return Op::Bury { database, sealed: row.open_segment().map_or(SegmentId(0), |open| open.id) },
        20..=21 => {
            let settings = Settings { idle_timeout_ms: Some(step % 2), ..row.settings };
            Command::Configure { database, version: row.version, settings }
        }
        22..=23 => {
            let seen = read::node(&catalog.table, &"log-1".into()).unwrap().changed;
            Command::Drain { node: "log-1".into(), seen, draining: step.is_multiple_of(2) }
        }
        24..=25 => {
            let quota_version = read::team(&catalog.table, "red").unwrap().quota_version;
            let quota = Quota { awake: Some(step % 2), ..Quota::default() };
            Command::ConfigureTeam { name: "red".into(), quota_version, quota }
        }
        _ => return Op::Assign { database, generation: row.generation, page_server: "page-3".into() },
    }
    .into()
}

fn check_indexes(catalog: &Catalog) {
    let entries: Vec<Entry> =
        backup::ids(&catalog.table).iter().filter_map(|id| read::entry(&catalog.table, *id)).collect();
    let mut counts = std::collections::BTreeMap::new();
    for entry in &entries {
        let row = &entry.row;
        duties(row).into_iter().for_each(|(node, _)| *counts.entry(node.clone()).or_default() += 1);
        assert_eq!(row.owner.is_some(), row.open_segment().is_some());
        assert!(row.page_server.is_some() || (row.segments.is_empty() && row.replicas.is_empty()));
        assert_eq!(
            read::lookup(&catalog.table, &row.name).is_some_and(|named| named == *entry),
            !row.deleted
        );
        // The closed segments hold every position that isn't uploaded.
        let held = |position| {
            row.segments
                .iter()
                .any(|segment| segment.first.0 <= position && Some(Position(position)) <= segment.end)
        };
        assert!(row.deleted || (row.uploaded().0 + 1..=row.position.0).all(held));
    }
    assert_eq!(read::duty_counts(&catalog.table), counts);
    let totals = read::totals(&catalog.table);
    assert_eq!(totals.awake, entries.iter().filter(|entry| entry.is_awake()).count() as u64);
    assert_eq!(totals.databases, entries.iter().filter(|entry| !entry.row.deleted).count() as u64);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_command_that_took_effect_never_does_again(steps in prop::collection::vec((0..4u128, 0..27u8), 80)) {
        let (mut catalog, mut done) = (Catalog::default(), Vec::<Op>::new());
        catalog.ok(Command::CreateTeam { name: "red".into(), id: 1, quota: Quota::default() });
        catalog.run(Op::Node { info: leader::info("log-1", 1), alive: true }).unwrap();
        for (step, (id, kind)) in (1..).zip(steps) {
            let (op, before) = (command(&catalog, DatabaseId(id), kind, step), catalog.table.clone());
            catalog.run(op.clone()).ok();
            if catalog.table != before {
                done.push(op);
            }
            check_indexes(&catalog);
            let before = catalog.table.clone();
            for late in &done {
                catalog.run(late.clone()).ok();
                prop_assert!(catalog.table == before, "{late:?} took effect twice");
            }
        }
    }

    #[test]
    fn a_damaged_row_is_refused(at: prop::sample::Index, flip in 1..=255u8, noise: Vec<u8>) {
        let mut catalog = Catalog::at(3);
        catalog.ok(catalog.wake(DB));
        let entry = read::entry(&catalog.table, DB).unwrap();
        let mut bytes = entry.encode();
        prop_assert_eq!(Entry::decode(&bytes), Ok(entry));
        prop_assert!(Entry::decode(&bytes[..at.index(bytes.len())]).is_err());
        *at.get_mut(&mut bytes) ^= flip;
        prop_assert!(Entry::decode(&bytes).is_err() && Entry::decode(&noise).is_err() && NodeRecord::decode(&noise).is_err());
    }
}
