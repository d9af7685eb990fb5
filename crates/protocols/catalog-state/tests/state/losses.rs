use std::time::Duration;

use tidewell_wire::catalog::LostStream;

use crate::*;

fn loss(stream: Option<u64>, age_s: u64) -> LostStream {
    LostStream { stream, age: Duration::from_secs(age_s) }
}

/// Wakes the database and has it leave with `losses`. Gives the command that told of them.
fn leave_with(catalog: &mut Catalog, losses: &[LostStream]) -> Command {
    catalog.ok(catalog.wake(DB));
    let command = Command::HandOnLosses { database: DB, term: catalog.row(DB).term, losses: losses.into() };
    catalog.ok(command.clone());
    catalog.ok(catalog.suspend(DB, 1, Usage::default()));
    command
}

#[test]
fn losses_are_given_out_until_they_are_a_minute_old_and_a_copy_makes_them_no_younger() {
    let mut catalog = Catalog::at(1);
    let copy = leave_with(&mut catalog, &[loss(None, 1), loss(Some(7), 30)]);
    catalog.now = Timestamp(20_000);
    catalog.ok(copy);
    assert_eq!(
        [0, 30_000, 59_000].map(|now| read::losses(&catalog.table, DB, Timestamp(now))),
        [vec![loss(None, 1), loss(Some(7), 30)], vec![loss(None, 31)], vec![]]
    );
}

#[test]
fn a_later_terms_list_replaces_an_earlier_one_for_good() {
    for later in [&[][..], &[loss(Some(7), 2)]] {
        let mut catalog = Catalog::at(1);
        let copy = leave_with(&mut catalog, &[loss(None, 1)]);
        leave_with(&mut catalog, later);
        assert_eq!(catalog.run(copy), Err(Refusal::Superseded));
        assert_eq!(read::losses(&catalog.table, DB, catalog.now), later);
    }
}
