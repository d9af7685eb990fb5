//! A writer of many randomly indexed rows, whose leaves split in two and whose records are packed, while its nodes die.

use serde_json::json;
use tidewell_faults::patiently;

use crate::{api, play};

const ROWS_A_COMMIT: u64 = 150;
const COMMITS_A_ROUND: u64 = 24;

#[test]
fn a_hot_writers_rows_outlast_its_nodes() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 1));
        let events = api.create("events").await;
        events.run("CREATE TABLE t (id INTEGER PRIMARY KEY, key UNIQUE, body)").await;
        let mut rows = 0;
        for field in ["/page_server", "/compute", "/page_server"] {
            for _ in 0..COMMITS_A_ROUND {
                let write = &format!(
                    "WITH RECURSIVE n (i) AS (SELECT {rows} + 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows} + {ROWS_A_COMMIT})
                     INSERT OR IGNORE INTO t SELECT i, printf('%-80x', i * 2654435761 % 4294967296), printf('%600d', i) FROM n"
                );
                patiently(|| async { events.script(write).await.ok() }).await.expect("it commits");
                rows += ROWS_A_COMMIT;
            }
            let serving = || async { lab.named(api.show("events").await.pointer(field)?.as_str()?) };
            lab.kill(patiently(serving).await.expect(field));
            let check = "SELECT count(*), (SELECT * FROM pragma_integrity_check) FROM t";
            let found = patiently(|| async { events.execute(check, &[]).await.ok() }).await.expect(field);
            assert_eq!(found.rows, json!([[rows, "ok"]]));
            scene.heal().await;
        }
        api.evict("events").await;
        assert_eq!(events.value("PRAGMA integrity_check").await, "ok");
        assert_eq!(events.value("SELECT count(*) FROM t WHERE body + 0 = id").await, rows);
    });
}
