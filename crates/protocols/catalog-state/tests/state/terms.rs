//! No term is given out twice, whatever the table has forgotten before a fence.

use tidewell_catalog_state::{Backup, Op, read, terms};
use tidewell_core::{DatabaseId, Term};
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::rebuild::{LEAP, SALT_MAX, lineage};
use tidewell_wire::row::{Row, Usage};
use tidewell_wire::version::{ClusterVersion, Version};

use crate::{Catalog, DB, create, owner};

pub fn at_version(version: Version) -> Catalog {
    let mut catalog = Catalog::at(0);
    catalog.ok(Op::BackedUp(Backup::default()));
    catalog.ok(Op::RaiseVersion(ClusterVersion::at(version)));
    catalog
}

fn fence(catalog: &mut Catalog) {
    catalog.ok(Op::Fenced(Vec::new()));
}

/// Gives the last term that a copy of the table gives out, in so many wakes.
fn forgotten(catalog: &Catalog, id: DatabaseId, wakes: usize) -> Term {
    let mut lost = catalog.clone();
    for _ in 0..wakes {
        if lost.row(id).owner.is_some() {
            lost.ok(lost.suspend(id, 0, Usage::default()));
        }
        lost.ok(lost.wake(id));
    }
    lost.row(id).term
}

#[test]
fn each_fence_passes_a_whole_run_of_forgotten_wakes() {
    let (mut catalog, mut highest) = (at_version(Version::RELEASE_0_4), Term(0));
    for wakes in [1, 1024, 3] {
        assert!(forgotten(&catalog, DB, 1) > highest);
        highest = forgotten(&catalog, DB, wakes);
        fence(&mut catalog);
    }
    catalog.ok(catalog.wake(DB));
    let woken = catalog.row(DB).term;
    assert!(woken > highest);
    assert_eq!(forgotten(&catalog, DB, 1), woken.next(), "a row skips only once for a fence");
}

#[test]
fn a_late_copy_of_a_forgotten_wake_is_refused() {
    let mut catalog = at_version(Version::RELEASE_0_4);
    let wake = catalog.wake(DB);
    fence(&mut catalog);
    assert_eq!(catalog.run(wake), Err(Refusal::Superseded));
}

#[test]
fn an_awake_row_keeps_its_writer_and_its_take_over_passes_a_forgotten_successor() {
    let mut catalog = at_version(Version::RELEASE_0_4);
    catalog.ok(catalog.wake(DB));
    let (roll, term, successor) = (catalog.roll(DB, 0), catalog.row(DB).term, forgotten(&catalog, DB, 1));
    fence(&mut catalog);
    catalog.ok(roll);
    catalog.ok(Command::RaiseTerm { database: DB, term, owner: owner(7) });
    assert!(catalog.row(DB).term > successor);
}

#[test]
fn a_creation_that_is_forgotten_and_repeated_passes_its_first_terms() {
    let (mut catalog, id) = (at_version(Version::RELEASE_0_4), DatabaseId(2));
    let mut lost = catalog.clone();
    lost.ok(create(id, "new"));
    fence(&mut catalog);
    catalog.ok(create(id, "new"));
    assert!(forgotten(&catalog, id, 1) > forgotten(&lost, id, 5));
}

#[test]
fn a_rebuilt_table_takes_no_creation_that_the_lost_one_may_have_applied() {
    let mut catalog = at_version(Version::RELEASE_0_4);
    terms::count_afresh(&mut catalog.table);
    let mut new = Row::new(DatabaseId(2), "new".into());
    assert!(read::is_lost_creation(&catalog.table, 1, &new));
    assert!(!read::is_lost_creation(&catalog.table, 1, &catalog.row(DB)), "the rebuild has found that one");
    new.extras.sent_in_era = Some(1);
    assert!(!read::is_lost_creation(&catalog.table, 1, &new));
}

/// Such a table gets its version only after the rebuild, which therefore counts as no fence.
#[test]
fn nor_does_one_that_was_rebuilt_with_no_backup() {
    let mut catalog = Catalog::at(0);
    terms::count_afresh(&mut catalog.table);
    catalog.ok(Op::BackedUp(Backup::default()));
    catalog.ok(Op::RaiseVersion(ClusterVersion::at(Version::RELEASE_0_4)));
    let mut new = Row::new(DatabaseId(2), "new".into());
    assert!(!read::is_lost_creation(&catalog.table, 1, &new), "its sender has yet to hear of the version");
    new.extras.sent_in_era = Some(0);
    assert!(read::is_lost_creation(&catalog.table, 1, &new));
}

#[test]
fn a_term_stays_in_its_lineage_after_many_fences() {
    let mut catalog = at_version(Version::RELEASE_0_4);
    (0..terms::FENCES_MAX).for_each(|_| fence(&mut catalog));
    assert!(forgotten(&catalog, DB, 1).0 + u64::from(SALT_MAX) <= LEAP / 2 + 1, "wakes have under half");
    (terms::FENCES_MAX..1 << 14).for_each(|_| fence(&mut catalog));
    assert!(matches!(catalog.run(catalog.wake(DB)), Err(Refusal::Conflict(_))));
    let row = catalog.row(DB);
    assert_eq!(lineage(row.term.0), lineage(row.generation.0), "the term has left its lineage");
}

#[test]
fn no_term_is_skipped_while_the_release_before_may_run() {
    let mut catalog = at_version(Version::RELEASE_0_3);
    let before = catalog.row(DB);
    fence(&mut catalog);
    assert_eq!(catalog.row(DB), before);
}
