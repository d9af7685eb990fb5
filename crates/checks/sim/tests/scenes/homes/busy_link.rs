//! A warming, while another team keeps the link to the store full.

use futures::future::join_all;
use serde_json::json;
use tidewell_faults::sleep_ms;

use super::{NAME, play};

#[test]
fn a_warming_gets_its_share_beside_cold_reads() {
    play(&["page=--disk-cache-mb=64", "page=--cache-mb=16", "compute=--cache-mb=16"], async |shop| {
        let (lab, api) = (shop.lab, &shop.api);
        lab.role("page").into_iter().skip(1).for_each(|other| lab.kill(other));
        sleep_ms(5000).await;
        api.post("teams", json!({"name": "red"})).await;
        let names: Vec<_> = (0..12).map(|number| format!("copy-{number}")).collect();
        for name in &names {
            api.post(
                "databases",
                json!({"name": name, "team": "red", "from": {"database": NAME, "copy": true}}),
            )
            .await;
        }
        lab.store_faults(json!({"get_bytes_per_s": 2_000_000, "error_rate": 0.0})).await;
        let scan =
            async |name: &String| while api.database(name).script("PRAGMA quick_check").await.is_err() {};
        let warm = async {
            sleep_ms(5000).await;
            while api.call("POST", &format!("databases/{NAME}/warm"), json!({})).await.is_err() {}
        };
        tokio::select! {
            biased;
            () = warm => {}
            _ = join_all(names.iter().map(scan)) => panic!("the warming has waited for twelve times its size"),
        }
        lab.store_faults(json!({"get_bytes_per_s": null})).await;
    });
}
