//! Which of the log nodes' records show that a restarted catalog has forgotten a change.

use tidewell_catalog_state::backup::Holdings;
use tidewell_catalog_state::{MemoryTable, apply, read};
use tidewell_core::{Position, SegmentId, Term, Timestamp};
use tidewell_wire::catalog::Command;
use tidewell_wire::rebuild::HeldSegment;
use tidewell_wire::row::{Owner, Row};

use crate::chain::node;
use crate::{DB, owner, segment};

const LISTED: u128 = 1;

/// Each copy is a segment's id, its term and its last record. No node has heard of a commit.
fn outrun(row: &Row, copies: &[(u128, u64, u64)]) -> bool {
    let mut holdings = Holdings::default();
    for (number, &(id, term, last)) in copies.iter().enumerate() {
        let copy = HeldSegment {
            database: DB,
            id: SegmentId(id),
            term: Term(term),
            handle: None,
            commit: Position(0),
            held: vec![Position(1)..=Position(last)],
            unreadable: Vec::new(),
            stamps: Vec::new(),
        };
        holdings.add(&node(number), copy);
    }
    holdings.outrun(row)
}

fn awake() -> Row {
    let segments = vec![segment(LISTED, Term(1), Position(1))];
    Row { term: Term(1), owner: Some(owner(1)), segments, ..Row::new(DB, "shop".into()) }
}

#[test]
fn a_record_of_an_unlisted_segment_counts_unless_two_nodes_have_it_in_the_open_one() {
    assert!(!outrun(&awake(), &[(LISTED, 1, 6), (LISTED, 1, 5), (2, 1, 5)]));
    assert!(outrun(&awake(), &[(LISTED, 1, 6), (LISTED, 1, 5), (2, 1, 6)]));
}

#[test]
fn any_record_of_a_take_overs_segment_counts() {
    let row = Row { term: Term(2), owner: Some(Owner { taking_over: true, ..owner(2) }), ..awake() };
    assert!(!outrun(&row, &[(LISTED, 1, 6), (LISTED, 1, 6)]));
    assert!(outrun(&row, &[(LISTED, 1, 6), (LISTED, 1, 6), (2, 2, 3)]));
}

#[test]
fn a_database_that_was_only_announced_accounts_for_nothing() {
    let mut table = MemoryTable::default();
    let intend = Command::Intend { database: DB, lasts_ms: 1000 };
    apply(&mut table, Timestamp(1), intend.into()).applied.verdict.unwrap();
    assert!(read::row(&table, DB).is_some_and(|row| row.deleted));
    assert_eq!(read::row_unless_intended(&table, DB), None);
}
