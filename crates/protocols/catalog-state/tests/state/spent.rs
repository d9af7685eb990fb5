//! Spent ids stay spent, and take no more room as they pile up.

use tidewell_catalog_state::Backup;
use tidewell_catalog_state::backup::{adopt, unfound, unspend_the_present};
use tidewell_wire::version::{ClusterVersion, Version};

use crate::*;

const HOUR_MS: u64 = 3_600_000;

fn founded() -> Catalog {
    let mut catalog = Catalog { now: Timestamp(1000 * HOUR_MS), ..Catalog::default() };
    catalog.ok(Op::BackedUp(Backup::default()));
    catalog.ok(Op::RaiseVersion(ClusterVersion::at(Version(6))));
    catalog
}

/// An id of this moment, whose first bits are scattered.
fn draw(catalog: &mut Catalog) -> DatabaseId {
    catalog.now = catalog.now.next();
    let first = catalog.now.0.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_pow(3) >> 44;
    DatabaseId(u128::from(first << 44 | catalog.now.0) << 64)
}

/// Makes and erases twenty databases in each hour.
fn churn(catalog: &mut Catalog, hours: u64) -> Vec<DatabaseId> {
    let one = |_| {
        catalog.now.0 += HOUR_MS / 20;
        let database = draw(catalog);
        catalog.ok(create(database, "db"));
        catalog.ok(Command::Delete { database });
        catalog.ok(catalog.purge(database));
        catalog.now.0 += 1000;
        let generation = catalog.row(database).generation;
        catalog.ok(Op::Assign { database, generation, page_server: "page-1".into() });
        catalog.ok(catalog.purge(database));
        database
    };
    (0..20 * hours).map(one).collect()
}

#[test]
fn the_table_levels_off_and_no_id_comes_back() {
    let mut catalog = founded();
    let mut erased = churn(&mut catalog, 1);
    let [kept, slow] = [(); 2].map(|()| draw(&mut catalog));
    catalog.ok(create(kept, "kept"));
    catalog.ok(Command::Intend { database: slow, lasts_ms: u64::MAX });
    erased.extend(churn(&mut catalog, 240));
    assert!(catalog.table.len() < 2 * 24 * 20, "{} keys", catalog.table.len());
    for id in erased {
        assert!(read::is_spent(&catalog.table, id));
        assert_eq!(catalog.run(create(id, "db")), Err(Refusal::Superseded));
    }
    assert!(!read::is_spent(&catalog.table, kept));
    catalog.ok(create(slow, "slow"));
}

#[test]
fn a_database_that_a_rebuild_has_lost_never_counts_as_erased() {
    let mut catalog = founded();
    let erased = churn(&mut catalog, 72);
    let lost = draw(&mut catalog);
    unfound(&mut catalog.table);
    catalog.ok(Op::BackedUp(Backup { era: 1, ..Backup::default() }));
    churn(&mut catalog, 72);
    assert!(!read::is_spent(&catalog.table, lost));
    assert!(erased.iter().all(|id| read::is_spent(&catalog.table, *id)));
}

#[test]
fn databases_can_be_created_after_the_clock_has_been_put_back() {
    let mut catalog = founded();
    churn(&mut catalog, 120);
    catalog.now.0 -= 72 * HOUR_MS + 7;
    churn(&mut catalog, 1);
}

#[test]
fn a_backup_from_before_the_clock_was_put_back_takes_in_a_later_database() {
    let mut catalog = founded();
    churn(&mut catalog, 120);
    let backed_up = catalog.now;
    catalog.now.0 -= 72 * HOUR_MS + 7;
    let row = Row::new(draw(&mut catalog), "later".into());
    unspend_the_present(&mut catalog.table, catalog.now);
    assert!(adopt(&mut catalog.table, backed_up, row));
}
