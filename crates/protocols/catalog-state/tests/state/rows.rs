use tidewell_catalog_state::backup::adopt;
use tidewell_wire::catalog::List;

use crate::*;

#[test]
fn an_idle_row_is_small_and_in_no_index_of_nodes() {
    let mut catalog = Catalog::at(0);
    catalog.ok(catalog.wake(DB));
    assert_eq!(read::duty_counts(&catalog.table).len(), 5);
    catalog.ok(catalog.suspend(DB, 7, commits(7)));
    assert!(catalog.row(DB).page_server.is_some(), "it has a segment to upload");
    catalog.ok(catalog.swap(DB, head(0, 7)));

    let row = catalog.row(DB);
    assert_eq!((row.position, row.segments, row.page_server), (Position(7), vec![], None));
    assert!(read::duty_counts(&catalog.table).is_empty());
    assert!(read::due(&catalog.table, Timestamp(u64::MAX - 1), 9).is_empty());
    assert!(catalog.table.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>() < 400);
}

#[test]
fn a_take_over_fences_the_old_writer() {
    let mut catalog = Catalog::at(0);
    let rival_wake = catalog.wake(DB);
    catalog.ok(catalog.wake(DB));
    let zombie = [catalog.roll(DB, 3), catalog.suspend(DB, 3, commits(0)), rival_wake];
    let raise = Command::RaiseTerm { database: DB, term: Term(1), owner: owner(9) };
    catalog.ok(raise.clone());
    assert!(catalog.row(DB).owner.unwrap().taking_over);
    for late in zombie.into_iter().chain([raise]) {
        assert_eq!(catalog.run(late), Err(Refusal::Superseded));
    }
    catalog.ok(catalog.roll(DB, 5));
    let row = catalog.row(DB);
    assert_eq!((row.term, row.position, row.owner), (Term(2), Position(5), Some(owner(9))));
}

#[test]
fn a_roll_over_may_close_below_the_head_but_a_suspend_may_not() {
    let mut catalog = Catalog::at(0);
    catalog.ok(catalog.wake(DB));
    catalog.ok(catalog.swap(DB, head(0, 6)));
    assert_eq!(catalog.run(catalog.suspend(DB, 5, commits(0))), Err(Refusal::Superseded));
    catalog.ok(catalog.roll(DB, 4));
    assert_eq!(
        catalog.row(DB).segments.iter().map(|segment| segment.first).collect::<Vec<_>>(),
        [Position(5)]
    );
}

#[test]
fn a_head_needs_its_generation_and_its_predecessor() {
    let mut catalog = Catalog::at(0);
    catalog.ok(catalog.wake(DB));
    let (zombie, generation) = (catalog.swap(DB, head(0, 2)), catalog.row(DB).generation);
    catalog.ok(Op::Assign { database: DB, generation, page_server: "page-2".into() });
    assert_eq!(catalog.run(zombie), Err(Refusal::Superseded));
    let rival = catalog.swap(DB, head(0, 4));
    catalog.ok(catalog.swap(DB, head(0, 3)));
    assert_eq!(catalog.run(rival), Err(Refusal::Superseded));
    assert_eq!(catalog.run(catalog.swap(DB, head(0, 2))), Err(Refusal::Superseded), "it would go back");
    catalog.ok(catalog.suspend(DB, 4, commits(0)));
    assert_eq!(catalog.run(catalog.swap(DB, head(0, 5))), Err(Refusal::Superseded), "nobody committed 5");
}

#[test]
fn due_work_gets_a_page_server_until_it_is_done() {
    let mut catalog = Catalog::at(3);
    catalog.ok(catalog.swap(DB, HeadRef { due: Some(Timestamp(50)), ..head(0, 3) }));
    assert!(read::due(&catalog.table, Timestamp(49), 9).is_empty());
    assert_eq!(read::due(&catalog.table, Timestamp(50), 9).len(), 1);
    catalog.now = Timestamp(50);
    catalog.ok(Op::Assign {
        database: DB,
        generation: catalog.row(DB).generation,
        page_server: "page-2".into(),
    });
    assert!(catalog.row(DB).page_server.is_some() && read::due(&catalog.table, catalog.now, 9).is_empty());
    catalog.ok(catalog.swap(DB, head(3, 3)));
    assert_eq!(catalog.row(DB).page_server, None);
}

#[test]
fn a_name_is_freed_only_after_the_seal_and_an_id_never() {
    let mut catalog = Catalog::at(0);
    catalog.ok(catalog.wake(DB));
    let sealed = catalog.row(DB).segments[0].id;
    catalog.ok(Command::Delete { database: DB });
    assert_eq!(catalog.row(DB).term, Term(2));
    assert_eq!(catalog.run(catalog.roll(DB, 1)), Err(Refusal::NotFound));
    assert_eq!(catalog.run(create(DatabaseId(2), "db")), Err(Refusal::NameTaken));

    catalog.ok(Op::Bury { database: DB, sealed });
    catalog.ok(catalog.purge(DB));
    assert_eq!(catalog.run(create(DB, "db")), Err(Refusal::Superseded));
    assert_eq!(catalog.run(create(DatabaseId(2), "db")), Err(Refusal::Superseded), "its sender was told no");
    catalog.ok(create(DatabaseId(3), "db"));
    assert_eq!(read::lookup(&catalog.table, "db").unwrap().row.id, DatabaseId(3));
}

#[test]
fn a_tombstone_is_visited_once_more_for_late_uploads() {
    let mut catalog = Catalog::at(3);
    catalog.ok(Command::Delete { database: DB });
    for _visit in 0..2 {
        assert_eq!(read::due(&catalog.table, catalog.now, 9).len(), 1);
        catalog.ok(Op::Assign {
            database: DB,
            generation: catalog.row(DB).generation,
            page_server: "page-1".into(),
        });
        let purge = catalog.purge(DB);
        catalog.ok(purge.clone());
        catalog.ok(purge);
        assert!(read::due(&catalog.table, catalog.now, 9).is_empty());
        catalog.now.0 += 1000;
    }
    assert_eq!(read::row(&catalog.table, DB), None);
    assert_eq!(catalog.run(create(DB, "db")), Err(Refusal::Superseded));

    let look_again = |database| Command::Purge { database, generation: Default::default(), again_ms: 0 };
    let unknown = DatabaseId(DB.0 + 77);
    for database in [DB, DB, unknown] {
        catalog.ok(look_again(database));
    }
    assert!(catalog.row(DB).deleted && read::row(&catalog.table, unknown).is_none());
    assert_eq!(catalog.run(create(DB, "db")), Err(Refusal::Superseded));
}

#[test]
fn an_intention_becomes_a_row_or_is_deleted_but_never_both() {
    let intend = Command::Intend { database: DB, lasts_ms: 1000 };
    let assign = Op::Assign { database: DB, generation: Default::default(), page_server: "page-1".into() };
    let mut created = Catalog::default();
    created.ok(intend.clone());
    created.now.0 += 900;
    created.ok(intend.clone());
    created.now.0 += 900;
    created.ok(assign.clone());
    assert_eq!(created.row(DB).page_server, None, "it was renewed");
    assert_eq!(read::totals(&created.table), Default::default());
    created.now.0 += 900;
    let mut lapsed = created.clone();

    created.ok(create(DB, "db"));
    assert_eq!(created.run(intend.clone()), Err(Refusal::Superseded));
    created.ok(assign.clone());
    assert!(!created.row(DB).deleted && created.row(DB).page_server.is_none());
    assert!(read::due(&created.table, Timestamp(1 << 60), 9).is_empty());

    lapsed.ok(assign);
    assert!(lapsed.row(DB).deleted && lapsed.row(DB).page_server.is_some());
    assert_eq!(lapsed.run(intend), Err(Refusal::Superseded));
    assert_eq!(lapsed.run(create(DB, "db")), Err(Refusal::Superseded));
}

#[test]
fn lists_go_by_prefix_and_page() {
    let mut catalog = Catalog::default();
    for (id, name) in (1..).zip(["a", "b", "b-1", "b-2", "c"]) {
        catalog.ok(create(DatabaseId(id), name));
    }
    let list = |prefix: &str, after: Option<&str>, limit| {
        let request =
            List { group: None, team: None, prefix: prefix.into(), after: after.map(Into::into), limit };
        read::list(&catalog.table, &request).into_iter().map(|row| row.name).collect::<Vec<_>>()
    };
    assert_eq!(list("b", Some("a"), 2), ["b", "b-1"]);
    assert_eq!(list("b", Some("b-1"), 9), ["b-2"]);
    assert_eq!(list("", Some("b-2"), 9), ["c"]);
    assert!(list("a", Some("b"), 9).is_empty());
}

#[test]
fn a_late_erasure_spares_a_database_that_has_been_undeleted() {
    let mut catalog = Catalog::at(0);
    let trash = |catalog: &mut Catalog| {
        catalog.ok(Command::Trash { database: DB, version: catalog.row(DB).version });
        read::trashed(&catalog.table, DB).unwrap()
    };
    let first = trash(&mut catalog);
    let late = Command::Erase { database: DB, version: first.row.version };
    catalog.ok(Command::Undelete { database: DB, trashed_at: first.at, name: "db".into() });
    assert_eq!(catalog.run(late.clone()), Err(Refusal::Superseded));
    assert!(read::lookup(&catalog.table, "db").is_some());

    let second = trash(&mut catalog);
    assert_eq!(catalog.run(late), Err(Refusal::Superseded));
    for _ in 0..2 {
        catalog.ok(Command::Erase { database: DB, version: second.row.version });
        assert!(catalog.row(DB).deleted);
    }
}

#[test]
fn a_rebuild_leaves_in_the_trash_what_only_a_node_knows_to_be_erased() {
    let mut backup = Catalog::at(9);
    backup.ok(Command::Trash { database: DB, version: backup.row(DB).version });
    let mut lost = backup.clone();
    lost.ok(Command::Delete { database: DB });

    adopt(&mut backup.table, backup.now, lost.row(DB));
    let trashed_at = read::trashed(&backup.table, DB).unwrap().at;
    backup.ok(Command::Undelete { database: DB, trashed_at, name: "db".into() });
    assert!(!backup.row(DB).deleted);
}
