//! What the check of seals adds to a suspend.

use serde_json::json;
use tidewell_faults::sleep_ms;

use super::{NAME, play};

#[test]
fn a_suspend_waits_for_a_check_that_outlasts_the_hold_time() {
    play(&["gateway=--hold-ms=4000"], async |shop| {
        shop.lab.store_faults(json!({"error_rate": 0.0})).await;
        // With a checkpoint, and without.
        for (table, more) in [("a", "CREATE TABLE other AS SELECT randomblob(300000)"), ("b", "SELECT 1")] {
            let update = format!("BEGIN; UPDATE {table} SET twice = 0 WHERE id = 700; {more}; COMMIT");
            shop.api.database(NAME).run(&update).await;
            shop.lab.store_faults(json!({"get_bytes_per_s": 0})).await;
            let recover = async {
                sleep_ms(20_000).await;
                assert!(shop.api.show(NAME).await["page_server"].is_string(), "it has slept unchecked");
                shop.lab.store_faults(json!({"get_bytes_per_s": null})).await;
            };
            let path = format!("databases/{NAME}/suspend");
            tokio::join!(shop.api.post(&path, json!({})), recover);
        }
    });
}
