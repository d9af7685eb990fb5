//! What an awake database keeps on its page server's disk, whatever its neighbours do.

use serde_json::json;
use tidewell_faults::sleep_ms;

use crate::{api, stage};

const SMALL_CACHES: &[&str] = &["compute=--cache-mb=4", "page=--cache-mb=16", "page=--disk-cache-mb=16"];

#[test]
fn a_small_writer_needs_no_store_after_a_neighbour_has_read_through_every_cache() {
    stage(
        0..2,
        |_| false,
        SMALL_CACHES,
        async |scene| {
            let (lab, api) = (&scene.lab, api(&scene.lab, 0));
            for role in ["compute", "page"] {
                lab.role(role).into_iter().skip(1).for_each(|other| lab.kill(other));
            }
            sleep_ms(5000).await;
            let small = api.create("small").await;
            small.run("CREATE TABLE t (id INTEGER PRIMARY KEY, n, pad)").await;
            small.run("INSERT INTO t SELECT value, 0, randomblob(980) FROM generate_series(1, 1500)").await;
            let large = api.create("large").await;
            large.run("CREATE TABLE t (pad)").await;
            for _ in 0..16 {
                large.run("INSERT INTO t SELECT randomblob(980) FROM generate_series(1, 2000)").await;
            }
            api.evict("large").await;
            api.evict("small").await;
            for n in 1..=2 {
                assert_eq!(small.value("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n").await, n);
            }
            sleep_ms(6000).await;
            for _ in 0..3 {
                assert_eq!(large.value("SELECT count(hex(pad)) FROM t").await, 32_000);
            }
            lab.store_faults(json!({"error_rate": 1.0})).await;
            assert_eq!(small.value("SELECT count(hex(pad)) + sum(n) FROM t").await, 1502);
        },
    );
}
