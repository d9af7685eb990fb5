//! Monthly budgets: every awake row's allowance follows the table, and all the shares fit in what is left.

use proptest::prelude::*;
use tidewell_catalog_state::budgets;
use tidewell_wire::budget::{Budget, Halt, Month, Sent, Terms};
use tidewell_wire::version::{ClusterVersion, Version};

use crate::terms::at_version;
use crate::*;

const IDS: [DatabaseId; 4] = [DatabaseId(2), DatabaseId(3), DatabaseId(4), DatabaseId(5)];

fn with_budget(bytes_sent: u64) -> Catalog {
    let mut catalog = at_version(Version::RELEASE_0_4);
    catalog.ok(Command::CreateTeam { name: "red".into(), id: 1, quota: Default::default() });
    for id in IDS {
        let row = Row { team: Some("red".into()), ..Row::new(id, format!("db-{}", id.0)) };
        catalog.ok(Command::Create { row: row.into(), branch_of: None });
    }
    catalog.ok(limit(0, bytes_sent));
    catalog
}

fn limit(version: u32, bytes_sent: u64) -> Command {
    let terms = Terms { monthly: Budget([None, None, None, None, Some(bytes_sent)]), ..Terms::default() };
    Command::SetTerms { team: "red".into(), version, terms: terms.into() }
}

fn sent(number: u64, database: DatabaseId, bytes: u64) -> Command {
    Command::CountSent { run: 7, number, sent: vec![Sent { database, team: Some("red".into()), bytes }] }
}

fn halt(catalog: &Catalog, id: DatabaseId) -> Option<Halt> {
    budgets::allowance(&catalog.table, catalog.now, &catalog.row(id)).unwrap().halt
}

#[test]
fn a_report_counts_once_even_for_a_database_that_is_gone() {
    let mut catalog = with_budget(100);
    for report in
        [sent(1, IDS[0], 30), sent(2, DatabaseId(99), 30), sent(1, IDS[0], 30), sent(2, DatabaseId(99), 30)]
    {
        catalog.run(report).ok();
    }
    assert_eq!(budgets::tab(&catalog.table, catalog.now, "red").spent.0[4], 60);
    assert_eq!(catalog.row(IDS[0]).usage.bytes_sent, 30);
}

#[test]
fn a_new_month_needs_no_op_and_a_clock_that_goes_back_gives_nothing() {
    let mut catalog = with_budget(100);
    catalog.ok(sent(1, IDS[0], 100));
    let (before, end) = (catalog.now, Month::of(catalog.now).end());
    assert_eq!(halt(&catalog, IDS[1]), Some(Halt::TeamSpent((4, 100))));
    catalog.now = end;
    assert_eq!(halt(&catalog, IDS[1]), None);
    assert_eq!(catalog.row(IDS[0]).spent_in(Month::of(end)).0[4], 0);
    catalog.ok(sent(2, IDS[0], 101));
    catalog.now = before;
    assert!(halt(&catalog, IDS[1]).is_some());
    assert_eq!(catalog.row(IDS[0]).spent_in(Month::of(before)).0[4], 101);
}

/// Has so many awake databases.
fn large_team(version: Version, count: u128) -> (Catalog, Vec<DatabaseId>) {
    let mut catalog = with_budget(1 << 40);
    catalog.ok(Op::RaiseVersion(ClusterVersion::at(version)));
    let ids = Vec::from_iter((100..100 + count).map(DatabaseId));
    for &id in &ids {
        let row = Row { team: Some("red".into()), ..Row::new(id, format!("db-{}", id.0)) };
        catalog.ok(Command::Create { row: row.into(), branch_of: None });
        catalog.ok(catalog.wake(id));
    }
    while renew(&mut catalog) {}
    (catalog, ids)
}

fn rows_edited(catalog: &mut Catalog, op: impl Into<Op>) -> usize {
    apply(&mut catalog.table, catalog.now, op.into()).rows.len()
}

/// Takes the leader's next step, if there is one.
fn renew(catalog: &mut Catalog) -> bool {
    let team = budgets::renewing_after(&catalog.table, "");
    team.map(|team| assert!(rows_edited(catalog, Op::RenewAllowances(team)) <= 128)).is_some()
}

fn is_current(catalog: &Catalog, id: DatabaseId) -> bool {
    let row = catalog.row(id);
    budgets::allowance(&catalog.table, catalog.now, &row) == row.extras.allowance.map(|it| *it)
}

#[test]
fn no_op_edits_all_of_a_large_team_and_every_row_hears_of_its_last_change() {
    for steps_between in 0..6 {
        let (mut catalog, ids) = large_team(Version::RELEASE_0_5, 500);
        assert!(rows_edited(&mut catalog, sent(1, ids[0], (1 << 40) - (1 << 20))) <= 129);
        (0..steps_between).for_each(|_| _ = renew(&mut catalog));
        assert!(rows_edited(&mut catalog, sent(2, ids[0], 1 << 20)) <= 129);
        assert!((0..10).any(|_| !renew(&mut catalog)));
        assert!(ids.iter().all(|id| is_current(&catalog, *id) && halt(&catalog, *id).is_some()));
    }
}

#[test]
fn a_share_that_keeps_changing_still_reaches_the_last_row() {
    let (mut catalog, ids) = large_team(Version::RELEASE_0_5, 500);
    let share = |catalog: &Catalog| catalog.row(ids[499]).extras.allowance.unwrap().share;
    let before = share(&catalog);
    for step in 1..5 {
        catalog.ok(limit(step, 1 << (40 - 4 * step)));
        renew(&mut catalog);
    }
    assert_ne!(share(&catalog), before);
}

#[test]
fn until_the_upgrade_is_final_one_op_renews_every_row_as_an_older_member_does() {
    let (mut catalog, ids) = large_team(Version::RELEASE_0_4, 200);
    catalog.ok(sent(1, ids[0], 1 << 40));
    assert!(!renew(&mut catalog) && ids.iter().all(|id| is_current(&catalog, *id)));
}

#[test]
fn a_gateways_run_is_forgotten_a_month_after_its_last_report() {
    let report = |run, number| Command::CountSent { run, number, sent: Vec::new() };
    let mut catalog = with_budget(100);
    catalog.ok(report(500, 1));
    catalog.ok(Op::RaiseVersion(ClusterVersion::at(Version::RELEASE_0_5)));
    for day in 1..100 {
        catalog.now.0 += 24 * 60 * 60 * 1000;
        [report(day, 1), report(0, day)].into_iter().for_each(|it| catalog.ok(it));
        assert!(catalog.run(report(0, day)).is_err());
        assert!(catalog.run(report(day.saturating_sub(29), 1)).is_err());
    }
    assert_eq!(catalog.table.keys().filter(|key| key.starts_with(b"yg")).count(), 32);
}

proptest! {
    #[test]
    fn shares_fit_in_what_is_left(steps in prop::collection::vec((0..5, 0..IDS.len(), 0..40_000_u64), 1..60)) {
        let (mut catalog, mut most, mut spent) = (with_budget(100_000), 100_000, 0);
        for (number, (kind, at, amount)) in (1..).zip(steps) {
            let id = IDS[at];
            match kind {
                0 | 1 if catalog.row(id).owner.is_none() => catalog.ok(catalog.wake(id)),
                0 => catalog.ok(catalog.suspend(id, 0, Usage::default())),
                2 => {
                    most = amount * 10;
                    catalog.ok(limit(budgets::tab(&catalog.table, catalog.now, "red").version, most));
                }
                _ => {
                    spent += amount;
                    catalog.ok(sent(number, id, amount));
                }
            }
            let mut shares = 0;
            for row in IDS.map(|id| catalog.row(id)) {
                prop_assert_eq!(row.extras.allowance.is_some(), row.owner.is_some());
                if let Some(allowance) = row.extras.allowance {
                    prop_assert_eq!(allowance.halt.is_some(), spent >= most);
                    shares += allowance.share.0[4];
                }
            }
            prop_assert!(shares <= most.saturating_sub(spent));
        }
    }
}
