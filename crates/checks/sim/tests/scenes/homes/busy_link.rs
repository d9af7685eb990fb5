//! A warming, while another team keeps the link to the store full.

use futures::future::join_all;
use serde_json::json;
use tidewell_faults::sleep_ms;

use super::{NAME, ROWS, Shop, USED, play};

const OPTIONS: &[&str] = &["page=--disk-cache-mb=64", "page=--cache-mb=16", "compute=--cache-mb=16"];

impl Shop<'_> {
    /// Leaves one page server, and gives the copies' names.
    async fn copy_for_another_team(&self, count: u32) -> Vec<String> {
        self.lab.role("page").into_iter().skip(1).for_each(|other| self.lab.kill(other));
        sleep_ms(5000).await;
        self.api.post("teams", json!({"name": "red"})).await;
        let names: Vec<_> = (0..count).map(|number| format!("copy-{number}")).collect();
        for name in &names {
            let copy = json!({"name": name, "team": "red", "from": {"database": NAME, "copy": true}});
            self.api.post("databases", copy).await;
        }
        names
    }

    async fn warm_once_the_link_is_full(&self) {
        sleep_ms(5000).await;
        while self.api.call("POST", &format!("databases/{NAME}/warm"), json!({})).await.is_err() {}
    }
}

#[test]
fn a_warming_ends_before_scans_of_twelve_times_its_size() {
    play(OPTIONS, async |shop| {
        let (lab, api, names) = (shop.lab, &shop.api, shop.copy_for_another_team(12).await);
        lab.store_faults(json!({"get_bytes_per_s": 2_000_000, "error_rate": 0.0})).await;
        let scan =
            async |name: &String| while api.database(name).script("PRAGMA quick_check").await.is_err() {};
        tokio::select! {
            biased;
            () = shop.warm_once_the_link_is_full() => {}
            _ = join_all(names.iter().map(scan)) => panic!("the warming has waited for twelve times its size"),
        }
        lab.store_faults(json!({"get_bytes_per_s": null})).await;
    });
}

#[test]
fn a_warming_gets_its_share_beside_cold_reads() {
    play(OPTIONS, async |shop| {
        let (lab, api, names) = (shop.lab, &shop.api, shop.copy_for_another_team(30).await);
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
        tokio::select! {
            biased;
            () = shop.warm_once_the_link_is_full() => {}
            _ = readers => unreachable!(),
            () = sleep_ms(90_000) => panic!("the warming has waited for over thirty times its size"),
        }
        lab.store_faults(json!({"get_bytes_per_s": null})).await;
    });
}
