//! A warming, while another team keeps the link to the store full.

use futures::future::join_all;
use serde_json::json;
use tidewell_faults::sleep_ms;

use super::{NAME, ROWS, USED, play};

#[test]
fn a_warming_gets_its_share_beside_cold_reads() {
    play(&["page=--disk-cache-mb=64", "page=--cache-mb=16", "compute=--cache-mb=16"], async |shop| {
        let (lab, api) = (shop.lab, &shop.api);
        lab.role("page").into_iter().skip(1).for_each(|other| lab.kill(other));
        sleep_ms(5000).await;
        api.post("teams", json!({"name": "red"})).await;
        let names: Vec<_> = (0..30).map(|number| format!("copy-{number}")).collect();
        for name in &names {
            api.post(
                "databases",
                json!({"name": name, "team": "red", "from": {"database": NAME, "copy": true}}),
            )
            .await;
        }
        lab.store_faults(json!({"get_bytes_per_s": 4_000_000, "error_rate": 0.0})).await;
        // Scans leave spare bytes, and so do fewer copies once they are cached.
        let read = async |name: &String, table: &str| {
            let ids = format!("SELECT abs(random()) % {ROWS} FROM generate_series(1, 20)");
            let sql = format!("SELECT sum(twice) FROM {table} WHERE id IN ({ids})");
            loop {
                api.database(name).script(&sql).await.ok();
                sleep_ms(200).await;
            }
        };
        let readers = join_all(names.iter().flat_map(|name| USED.map(|table| read(name, table))));
        let warm = async {
            sleep_ms(5000).await;
            while api.call("POST", &format!("databases/{NAME}/warm"), json!({})).await.is_err() {}
        };
        tokio::select! {
            biased;
            () = warm => {}
            _ = readers => unreachable!(),
            () = sleep_ms(90_000) => panic!("the warming has waited for over thirty times its size"),
        }
        lab.store_faults(json!({"get_bytes_per_s": null})).await;
    });
}
