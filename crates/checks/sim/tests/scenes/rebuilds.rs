//! What a rebuilt catalog makes of records that never committed.

use serde_json::{Value, json};
use tidewell_faults::sleep_ms;
use tidewell_testkit::eventually;

use crate::{api, play_without_detours};

#[test]
fn a_record_that_a_take_over_left_out_stays_out_however_often_the_catalog_is_rebuilt() {
    play_without_detours(&["compute=--idle-timeout-ms=600000"], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
        let shown = api.show("shop").await;
        let [compute, holder] = [&shown["compute"], &shown["log_nodes"][0]]
            .map(|name| lab.named(name.as_str().unwrap()).unwrap());
        let others: Vec<_> = lab.role("log").into_iter().filter(|node| *node != holder).collect();
        lab.network.cut(&[compute], &others);
        let die = async {
            sleep_ms(150).await;
            for node in [compute, holder] {
                lab.kill(node);
                lab.network.reset(node);
            }
        };
        tokio::join!(shop.script("DELETE FROM t"), die).0.unwrap_err();
        assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]), "the take-over leaves it out");
        api.evict("shop").await;
        scene.heal().await;

        for _ in 0..3 {
            // A deletion waits for the backup, even one of nothing.
            api.call("DELETE", "databases/nothing", Value::Null).await.unwrap_err();
            lab.role("catalog").into_iter().for_each(|member| lab.wipe(member));
            lab.set_rebuilding(true);
            for member in lab.role("catalog") {
                lab.restart(member).await;
            }
            lab.set_rebuilding(false);
            eventually("it serves", async || api.call("GET", "databases", Value::Null).await.is_ok()).await;
            assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]), "the deletion is back");
            api.evict("shop").await;
        }
    });
}
