//! When a database that has a foothold is warmed up too.

use serde_json::json;
use tidewell_faults::sleep_ms;
use tokio::time::Instant;

use super::{NAME, Shop, USED, play};

const OPTIONS: &[&str] = &["page=--cache-mb=256", "page=--disk-cache-mb=64", "page=--rehome-after-ms=600000"];
const TRIP_MS: u64 = 1000;

impl Shop<'_> {
    /// Reads a row of each of these tables, by keys that no guess can foresee. Gives its trips and its warm-up's bytes.
    async fn idle_session(&self, name: &str, tables: [&str; 6], first_id: u64) -> (u64, u64) {
        self.api.age(name).await;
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
        self.api.database(name).rows("PRAGMA foreign_keys").await;
        for (table, id) in tables.into_iter().zip((first_id..).step_by(37)) {
            let sql = format!("SELECT twice FROM {table} WHERE id = {id}");
            assert_eq!(self.api.database(name).value(&sql).await, 2 * id);
        }
        let trips = began.elapsed().as_millis() as u64 / TRIP_MS;
        self.lab.store_faults(json!({"latency_ms": [1, 1]})).await;
        sleep_ms(10_000).await;
        (trips, warmed().await - before)
    }

    /// Makes a copy, which has had no wake.
    async fn new_copy(&self) -> &'static str {
        self.api.post("databases", json!({"name": "copy", "from": {"database": NAME, "copy": true}})).await;
        "copy"
    }
}

#[test]
fn an_idle_database_whose_sessions_take_many_rounds_is_warmed_up_until_the_link_is_seen_to_be_narrow() {
    play(OPTIONS, async |shop| {
        let name = shop.new_copy().await;
        for first_id in [100, 400, 700] {
            let (trips, bytes) = shop.idle_session(name, USED, first_id).await;
            assert!(trips <= 2 && bytes > 4_000_000, "{trips} trips and {bytes} bytes from {first_id}");
        }
        shop.lab.store_faults(json!({"get_bytes_per_s": 4_000_000})).await;
        assert!(shop.idle_session(name, USED, 150).await.1 > 0);
        assert_eq!(shop.idle_session(name, USED, 450).await.1, 0);
    });
}

#[test]
fn one_whose_sessions_take_few_is_warmed_up_only_before_the_first() {
    play(OPTIONS, async |shop| {
        let (name, tables) = (shop.new_copy().await, ["c"; 6]);
        assert!(shop.idle_session(name, tables, 100).await.1 > 4_000_000);
        assert_eq!(shop.idle_session(name, tables, 400).await.1, 0);
    });
}
