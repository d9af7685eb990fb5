//! When a database that has a foothold is warmed up too.

use serde_json::json;
use tidewell_faults::sleep_ms;
use tokio::time::Instant;

use super::{NAME, Shop, USED, play};

const OPTIONS: &[&str] = &["page=--cache-mb=256", "page=--disk-cache-mb=64", "page=--rehome-after-ms=600000"];
const TRIP_MS: u64 = 1000;

impl Shop<'_> {
    /// Reads a row of each of these tables, by keys that no guess can foresee. Gives its trips and its warm-up's bytes.
    async fn idle_session(&self, tables: [&str; 6], first_id: u64) -> (u64, u64) {
        self.api.age(NAME).await;
        sleep_ms(3000).await;
        let warmed = async || {
            let mut bytes = 0.0;
            for server in self.lab.role("page") {
                let series = r#"tidewell_page_prefetch_asked_bytes_total{predictor="hot_groups"}"#;
                bytes += self.lab.metric(server, series).await.unwrap_or_default();
            }
            bytes as u64
        };
        self.lab.store_faults(json!({"latency_ms": [TRIP_MS, TRIP_MS], "error_rate": 0.0})).await;
        let (before, began) = (warmed().await, Instant::now());
        self.api.database(NAME).rows("PRAGMA foreign_keys").await;
        for (table, id) in tables.into_iter().zip((first_id..).step_by(37)) {
            let sql = format!("SELECT twice FROM {table} WHERE id = {id}");
            assert_eq!(self.api.database(NAME).value(&sql).await, 2 * id);
        }
        let trips = began.elapsed().as_millis() as u64 / TRIP_MS;
        self.lab.store_faults(json!({"latency_ms": [1, 1]})).await;
        sleep_ms(10_000).await;
        (trips, warmed().await - before)
    }
}

#[test]
fn an_idle_database_is_warmed_up_if_its_sessions_take_many_rounds_and_until_the_link_is_seen_to_be_narrow() {
    play(OPTIONS, async |shop| {
        for first_id in [10, 300, 600] {
            let (trips, bytes) = shop.idle_session(USED, first_id).await;
            assert!(trips <= 2 && bytes > 4_000_000, "{trips} trips and {bytes} bytes");
        }
        shop.lab.store_faults(json!({"get_bytes_per_s": 4_000_000})).await;
        assert!(shop.idle_session(USED, 150).await.1 > 0);
        assert_eq!(shop.idle_session(USED, 450).await.1, 0);
    });
}

#[test]
fn it_is_not_once_its_sessions_have_shown_that_they_take_few() {
    play(OPTIONS, async |shop| {
        assert!(shop.idle_session(["a"; 6], 10).await.1 > 4_000_000);
        assert_eq!(shop.idle_session(["a"; 6], 12).await.1, 0);
    });
}
