//! How many rounds of the store a cold application waits for. The store is so slow that nothing else counts.

use std::cell::Cell;
use std::ops::Range;
use std::time::Instant;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Api, Database};

use crate::{api, keys, play_without_detours};

const ROUND_MS: u64 = 400;
const TABLES: u64 = 7;
/// About four groups.
const ROWS: u64 = 1500;
/// Small as the database is, no warm-up fetches it.
const OPTIONS: &[&str] = &["page=--warm-mb=0"];

async fn slow_store(lab: &Lab, ms: u64) {
    assert!(lab.store_faults(json!({"latency_ms": [ms, ms], "error_rate": 0.0})).await);
}

async fn rounds(work: impl Future) -> u64 {
    let began = Instant::now();
    work.await;
    began.elapsed().as_millis() as u64 / ROUND_MS
}

/// Each row fills a page.
fn table(name: &str, rows: u64) -> String {
    format!(
        "CREATE TABLE {name} (id INTEGER PRIMARY KEY, user, pad);
         WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {rows})
         INSERT INTO {name} SELECT i, {rows} - i, zeroblob(3000) FROM n;"
    )
}

async fn import(api: &Api, script: &str) -> Database {
    let file = tidewell_faults::model::file_of(4096, false, script).unwrap();
    api.import("app", file).await.unwrap()
}

async fn application(lab: &Lab, api: &Api) -> Database {
    slow_store(lab, 20).await;
    import(api, &(0..TABLES).map(|number| table(&format!("t{number}"), ROWS)).collect::<String>()).await
}

async fn first_page(database: &Database, session: u64) -> Option<()> {
    page(database, session, 1..TABLES).await
}

/// Finds a session's user, and then that user's row in each of these tables. Only a fault may make it fail.
async fn page(database: &Database, session: u64, tables: Range<u64>) -> Option<()> {
    for (number, id) in [(0, session)].into_iter().chain(tables.map(|number| (number, ROWS - session))) {
        match database.execute(&format!("SELECT user FROM t{number} WHERE id = {id}"), &[]).await {
            Ok(answer) => assert_eq!(answer.rows, json!([[ROWS - id]])),
            Err(failure) => {
                assert!(!failure.code.starts_with("SQLITE"), "{failure:?}");
                return None;
            }
        }
    }
    Some(())
}

async fn guessed_bytes_used(lab: &Lab) -> f64 {
    let series = r#"tidewell_compute_prefetch_used_bytes_total{predictor="keys"}"#;
    join_all(lab.role("compute").into_iter().map(|id| lab.metric(id, series)))
        .await
        .into_iter()
        .flatten()
        .sum()
}

#[test]
fn a_new_user_waits_for_one_chain_after_an_eviction_and_in_a_branch_or_a_copy() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 1));
        application(lab, &api).await;
        let cold_page = async |name: &str, session| {
            api.evict(name).await;
            slow_store(lab, ROUND_MS).await;
            let database = api.database(name);
            database.run("SELECT 1").await;
            let rounds = rounds(async { first_page(&database, session).await.unwrap() }).await;
            slow_store(lab, 20).await;
            api.evict(name).await;
            rounds
        };
        assert_eq!(cold_page("app", 200).await, TABLES);
        assert_eq!(guessed_bytes_used(lab).await, 0.0);
        assert_eq!(cold_page("app", 700).await, 2);
        assert!(guessed_bytes_used(lab).await >= 6.0 * 4096.0);
        for (name, copy) in [("branch", false), ("copy", true)] {
            api.post("databases", json!({"name": name, "from": {"database": "app", "copy": copy}})).await;
            assert_eq!(cold_page(name, 1200).await, 2, "{name}");
        }
        for name in ["branch", "copy", "app"] {
            api.call("DELETE", &format!("databases/{name}?erase=true"), Value::Null).await.unwrap();
        }
        patiently(|| async { keys(lab, "db").await.is_empty().then_some(()) })
            .await
            .expect("nothing is left");
    });
}

#[test]
fn a_next_page_is_fetched_while_its_user_looks_at_the_first() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 1));
        let app = application(lab, &api).await;
        for (session, expected) in [(200, 2), (700, 0)] {
            api.evict("app").await;
            slow_store(lab, ROUND_MS).await;
            page(&app, session, 1..TABLES - 2).await.unwrap();
            sleep_ms(3 * ROUND_MS).await;
            let next = async { page(&app, session, TABLES - 2..TABLES).await.unwrap() };
            assert_eq!(rounds(next).await, expected);
            slow_store(lab, 20).await;
        }
    });
}

#[test]
fn a_statement_overtakes_a_warm_up_that_has_stalled() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 1));
        let app = application(lab, &api).await;
        api.evict("app").await;
        app.rows("SELECT user FROM t0 WHERE id = 700").await;
        // A second miss begins the warm-up.
        slow_store(lab, 20 * ROUND_MS).await;
        let later = async {
            sleep_ms(100).await;
            slow_store(lab, 20).await;
            let read =
                async { assert_eq!(app.value("SELECT user FROM t4 WHERE id = 700").await, ROWS - 700) };
            assert!(rounds(read).await <= 1);
        };
        tokio::join!(app.rows("SELECT user FROM t2 WHERE id = 700"), later);
    });
}

#[test]
fn pages_whose_keys_are_followed_stay_right_through_faults() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 1));
        let app = application(lab, &api).await;
        let (has_ended, pages) = (Cell::new(false), Cell::new(0));
        let visit = async |source: Database, mut session: u64| {
            while !has_ended.get() {
                session = 2 + (session + 389) % (ROWS - 4);
                let is_shown = first_page(&source, session).await.is_some();
                pages.set(pages.get() + u64::from(is_shown));
                _ = app
                    .script(&format!("UPDATE t3 SET pad = zeroblob({session}) WHERE user = {session}"))
                    .await;
                sleep_ms(100).await;
            }
        };
        let strike = async {
            for field in ["/compute", "/page_server"] {
                for harm in [Lab::kill as fn(&Lab, NodeId), Lab::pause] {
                    let serving = || async { lab.named(api.show("app").await.pointer(field)?.as_str()?) };
                    slow_store(lab, 50).await;
                    harm(lab, patiently(serving).await.expect(field));
                    let goal = pages.get() + 6;
                    patiently(|| async { (pages.get() >= goal).then_some(()) }).await.expect(field);
                    scene.heal().await;
                }
            }
            has_ended.set(true);
        };
        tokio::join!(visit(app.clone(), 0), visit(app.replica(None), 100), strike);
        assert!(guessed_bytes_used(lab).await > 0.0);
    });
}

#[test]
fn a_scan_is_no_slower_for_the_interior_pages_that_a_hot_set_has() {
    play_without_detours(OPTIONS, async |scene| {
        const GROUPS: u64 = 20;
        let (lab, api) = (&scene.lab, api(&scene.lab, 1));
        slow_store(lab, 20).await;
        let app = import(&api, &table("t", GROUPS * 450)).await;
        for id in (0..GROUPS * 450).step_by(200) {
            app.rows(&format!("SELECT user FROM t WHERE id = {id}")).await;
        }
        api.evict("app").await;
        slow_store(lab, ROUND_MS).await;
        app.run("SELECT 1").await;
        let scan = async { assert_eq!(app.value("SELECT count(user) FROM t").await, GROUPS * 450) };
        let rounds = rounds(scan).await;
        assert!(rounds <= 5, "{rounds}");
    });
}
