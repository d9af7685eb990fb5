//! What the check of seals costs, and what it gives way to.

use serde_json::json;
use tidewell_faults::sleep_ms;

use super::{NAME, Shop, play};

/// What a commit adds so that its suspend makes no checkpoint, and so that it does.
const MORE: [(&str, &str); 2] = [("a", "SELECT 1"), ("b", "CREATE TABLE other AS SELECT randomblob(300000)")];

impl Shop<'_> {
    async fn checked_bytes(&self) -> u64 {
        let mut bytes = 0.0;
        for server in self.lab.role("page") {
            bytes += self.lab.metric(server, "tidewell_page_checked_bytes_total").await.unwrap();
        }
        bytes as u64
    }

    async fn update_and(&self, (table, more): (&str, &str)) {
        let update = format!("BEGIN; UPDATE {table} SET twice = twice + 1 WHERE id = 700; {more}; COMMIT");
        self.api.database(NAME).run(&update).await;
    }

    async fn until_a_check_begins(&self, before: u64) {
        for _ in 0..3000 {
            if self.checked_bytes().await > before {
                return;
            }
            sleep_ms(10).await;
        }
        panic!("nothing is checked");
    }
}

#[test]
fn a_suspend_waits_for_a_check_that_outlasts_the_hold_time() {
    play(&["gateway=--hold-ms=4000"], async |shop| {
        shop.lab.store_faults(json!({"latency_ms": [200, 200], "error_rate": 0.0})).await;
        for more in MORE {
            shop.update_and(more).await;
            let (before, path) = (shop.checked_bytes().await, format!("databases/{NAME}/suspend"));
            let hold_up_the_check = async {
                shop.until_a_check_begins(before).await;
                shop.lab.store_faults(json!({"get_bytes_per_s": 0})).await;
                sleep_ms(20_000).await;
                assert!(shop.api.show(NAME).await["page_server"].is_string(), "it has slept unchecked");
                shop.lab.store_faults(json!({"get_bytes_per_s": null})).await;
            };
            tokio::join!(shop.api.post(&path, json!({})), hold_up_the_check);
        }
    });
}
