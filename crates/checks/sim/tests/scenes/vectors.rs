//! A vector index that is written and searched while each kind of node is killed or paused.

use std::cell::Cell;

use fastrand::Rng;
use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::Database;

use crate::{api, play};

const DIMENSIONS: usize = 16;
/// An index of no more is exact.
const ROWS: usize = 256;
const TABLE: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, pad DEFAULT (zeroblob(2000)), v F32_BLOB(16))";

fn draw(random: &mut Rng) -> String {
    format!("vector('{:.3?}')", [(); DIMENSIONS].map(|()| random.f32() - 0.5))
}

/// The ten nearest by the index, and by a scan of the same snapshot.
fn both(query: &str) -> String {
    format!(
        "SELECT (SELECT group_concat(id) FROM vector_top_k('near', {query}, 10)),
            (SELECT group_concat(id) FROM (SELECT id FROM t ORDER BY vector_distance_cos(v, {query}) LIMIT 10))"
    )
}

/// Only a fault may make a search fail, and never with an error of SQLite's.
async fn search(database: &Database, query: &str) -> Option<Value> {
    match database.execute(&both(query), &[]).await {
        Ok(answer) => {
            assert_eq!(answer.rows[0][0], answer.rows[0][1]);
            Some(answer.rows)
        }
        Err(failure) => {
            assert!(!failure.code.starts_with("SQLITE"), "{failure:?}");
            None
        }
    }
}

#[test]
fn a_search_agrees_with_a_scan_through_faults() {
    search_through_faults(|| "v".into());
}

/// So few rows get clusters only from a statement that has its own.
#[test]
fn so_does_a_search_of_clusters() {
    search_through_faults(|| {
        let mut random = Rng::with_seed(2);
        let centres: String = (0..5466).map(|_| random.alphanumeric()).collect();
        format!("v, 'tidewell=2 F32_BLOB(16) cosine {centres}A'")
    });
}

fn search_through_faults(arguments: fn() -> String) {
    play(async move |scene| {
        let index = format!("CREATE INDEX near ON t (libsql_vector_idx({}))", arguments());
        let random = &mut Rng::with_seed(1);
        let api = api(&scene.lab, 1);
        let (lab, notes, query) = (&scene.lab, api.create("notes").await, draw(random));
        let rows: Vec<_> = (0..ROWS).map(|id| format!("({id}, {})", draw(random))).collect();
        notes.run(&format!("{TABLE}; {index}; INSERT INTO t (id, v) VALUES {}", rows.join(", "))).await;
        let stored = notes.value("SELECT sql FROM sqlite_schema WHERE name = 'near'").await;
        assert!(stored.as_str().unwrap().contains(&arguments()));
        let at_first = search(&notes, &query).await.unwrap();
        api.post("databases", json!({"name": "then", "from": {"database": "notes"}, "history_ms": 3600000}))
            .await;

        let (has_ended, rounds) = (Cell::new(false), Cell::new(0));
        let work = async {
            while !has_ended.get() {
                let (id, vector) = (random.usize(..ROWS), draw(random));
                let write = format!("UPDATE t SET v = {vector} WHERE id = {id}");
                if let Ok(written) = notes.script(&write).await {
                    for source in [notes.clone(), notes.replica(Some(written.position))] {
                        let Some(found) = search(&source, &vector).await else { continue };
                        assert!(found[0][0].as_str().unwrap().starts_with(&format!("{id},")), "{found}");
                        rounds.set(rounds.get() + 1);
                    }
                }
                sleep_ms(100).await;
            }
        };
        let strike = async {
            for field in ["/compute", "/page_server", "/log_nodes/0"] {
                for harm in [Lab::kill as fn(&Lab, NodeId), Lab::pause] {
                    let serving = || async { lab.named(api.show("notes").await.pointer(field)?.as_str()?) };
                    harm(lab, patiently(serving).await.expect(field));
                    let goal = rounds.get() + 10;
                    patiently(|| async { (rounds.get() >= goal).then_some(()) }).await.expect(field);
                    scene.heal().await;
                }
            }
            has_ended.set(true);
        };
        tokio::join!(work, strike);

        api.evict("notes").await;
        assert_ne!(search(&notes, &query).await.unwrap(), at_first);
        assert_eq!(notes.value("PRAGMA integrity_check").await, "ok");
        let then = api.database("then");
        assert_eq!(search(&then, &query).await.unwrap(), at_first);
        let first = then.run("SELECT 1").await;
        then.run("DELETE FROM t").await;
        api.post("databases/then/restore", json!({"position": first})).await;
        assert_eq!(search(&then, &query).await.unwrap(), at_first);
    });
}
