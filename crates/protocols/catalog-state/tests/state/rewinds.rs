//! Take-overs that may have lost commits, and commits that are known to be lost.

use tidewell_wire::catalog::Loss;
use tidewell_wire::row::Replica;

use super::*;

impl Catalog {
    /// `DB` is uploaded to 5, and is being taken over.
    fn taking_over() -> Self {
        let mut catalog = Self::at(5);
        catalog.ok(catalog.wake(DB));
        catalog.ok(Command::RaiseTerm { database: DB, term: catalog.row(DB).term, owner: owner(9) });
        catalog
    }

    /// `DB` is uploaded to 5, has been suspended at 9, and has lost `position`.
    fn without(position: u64) -> Self {
        let mut catalog = Self::at(5);
        catalog.ok(catalog.wake(DB));
        catalog.ok(catalog.suspend(DB, 9, Usage::default()));
        catalog.ok(catalog.lose(position));
        catalog
    }

    pub fn rewind(&self, committed: u64, end: u64) -> Command {
        self.switch(DB, |row, replaces| Change::Rewind {
            replaces,
            segment: segment(row.version.into(), row.term, Position(committed + 1)),
            end: Position(end),
        })
    }

    fn add_replica(&self) -> Command {
        let (replica, page_server) = (Replica { process: process("compute-2"), claim: 77 }, "page-1".into());
        Command::AddReplica { database: DB, version: self.row(DB).version, replica, page_server }
    }

    fn lose(&self, position: u64) -> Command {
        Command::Lose { database: DB, version: self.row(DB).version, position: Position(position) }
    }

    fn accept(&self, position: u64) -> Command {
        let loss = Loss::Commit { term: self.row(DB).term, position: Position(position) };
        Command::AcceptLoss { database: DB, loss }
    }
}

#[test]
fn a_rewind_and_a_head_past_its_end_never_both_apply() {
    let before = Catalog::taking_over();
    let (rewind, swap) = (before.rewind(6, 7), before.swap(DB, head(0, 8)));
    for [first, second] in [[&rewind, &swap], [&swap, &rewind]] {
        let mut catalog = before.clone();
        catalog.ok(first.clone());
        assert_eq!(catalog.run(second.clone()), Err(Refusal::Superseded));
    }
    let mut catalog = before.clone();
    catalog.ok(catalog.swap(DB, head(0, 7)));
    catalog.ok(rewind);
}

#[test]
fn a_rewind_begins_one_history_and_ends_the_replicas() {
    let mut catalog = Catalog::taking_over();
    let add_replica = catalog.add_replica();
    catalog.ok(add_replica.clone());
    let (before, rewind) = (catalog.row(DB), catalog.rewind(7, 7));
    catalog.ok(rewind.clone());
    let after = catalog.row(DB);
    assert!(after.history() > before.history() && after.replicas.is_empty());
    [rewind, add_replica]
        .into_iter()
        .for_each(|late| assert_eq!(catalog.run(late), Err(Refusal::Superseded)));
    catalog.ok(catalog.roll(DB, 8));
    catalog.ok(catalog.suspend(DB, 9, Usage::default()));
    catalog.write(DB, 10);
    assert_eq!(catalog.row(DB).history(), after.history());
}

#[test]
fn a_loss_is_believed_only_of_the_row_that_was_searched() {
    let mut before = Catalog::at(5);
    before.ok(before.wake(DB));
    before.ok(before.suspend(DB, 9, Usage::default()));
    let copied =
        Op::Copied { database: DB, segment: before.row(DB).segments[0].id, holder: process("log-4") };
    for explanation in [copied, before.swap(DB, head(0, 7)).into()] {
        let mut catalog = before.clone();
        catalog.ok(explanation);
        assert_eq!(catalog.run(before.lose(7)), Err(Refusal::Superseded));
    }
}

#[test]
fn a_lost_commit_stops_the_database_until_everything_is_uploaded() {
    let mut catalog = Catalog::without(7);
    let history = catalog.row(DB).history();
    catalog.ok(catalog.swap(DB, head(0, 8)));
    for start in [catalog.wake(DB), catalog.add_replica()] {
        assert!(matches!(catalog.run(start), Err(Refusal::Damaged(_))));
    }
    assert_eq!(catalog.run(catalog.accept(7)), Err(Refusal::Superseded));
    catalog.ok(catalog.swap(DB, head(0, 9)));
    catalog.ok(catalog.wake(DB));
    assert_eq!((catalog.row(DB).position, catalog.row(DB).history()), (Position(9), history));
}

#[test]
fn an_accepted_loss_keeps_all_that_came_before_it() {
    let mut catalog = Catalog::without(8);
    let (before, accept) = (catalog.row(DB), catalog.accept(8));
    assert_eq!(catalog.run(accept.clone()), Err(Refusal::Superseded));
    catalog.ok(catalog.swap(DB, HeadRef { page_count: 33, ..head(0, 7) }));
    let late_swap = catalog.swap(DB, head(0, 9));
    catalog.ok(accept.clone());
    let after = catalog.row(DB);
    assert_eq!((after.position, after.page_count, after.damage()), (Position(7), 33, None));
    assert!(after.history() > before.history());

    // The same position is lost again, in the new history.
    catalog.ok(catalog.wake(DB));
    catalog.ok(catalog.suspend(DB, 9, Usage::default()));
    catalog.ok(catalog.lose(8));
    [accept, late_swap].into_iter().for_each(|late| assert_eq!(catalog.run(late), Err(Refusal::Superseded)));
}

#[test]
fn a_loss_is_not_accepted_while_a_writer_may_still_commit() {
    let mut catalog = Catalog::at(5);
    catalog.ok(catalog.wake(DB));
    catalog.ok(catalog.roll(DB, 9));
    catalog.ok(catalog.lose(6));
    assert_eq!(catalog.run(catalog.accept(6)), Err(Refusal::Superseded));
    catalog.ok(catalog.suspend(DB, 12, Usage::default()));
    catalog.ok(catalog.accept(6));
}

#[test]
fn disks_are_forsaken_for_one_segment_only() {
    let mut catalog = Catalog::taking_over();
    let open = catalog.row(DB).open_segment().unwrap().id;
    let accept = Command::AcceptLoss { database: DB, loss: Loss::Disks(open) };
    catalog.ok(accept.clone());
    assert_eq!(catalog.row(DB).extras.forsaken, Some(open));
    catalog.ok(catalog.rewind(7, 7));
    assert_eq!((catalog.run(accept), catalog.row(DB).extras.forsaken), (Err(Refusal::Superseded), None));
}
