//! What a storm of wakes puts off, and what it doesn't.

use serde_json::json;
use tidewell_faults::{patiently, sleep_ms};

use super::{NAME, PATIENT, Shop, play};

impl Shop<'_> {
    /// Runs `script` from ten seconds into a steady stream of wakes, which reaches every page server.
    async fn in_a_stream_of_wakes(&self, script: impl Future<Output = ()>) {
        let keep_waking = async |number| {
            let name = format!("light-{number}");
            let database = self.api.create(&name).await;
            loop {
                database.run("SELECT 1").await;
                self.api.suspend(&name).await;
                sleep_ms(2000).await;
            }
        };
        tokio::select! {
            _ = futures::future::join_all((0..24).map(keep_waking)) => {}
            () = async { sleep_ms(10_000).await; script.await } => {}
        }
    }

    async fn copy(&self, name: &str) {
        self.api.post("databases", json!({"name": name, "from": {"database": NAME, "copy": true}})).await;
    }
}

#[test]
fn looks_at_footholds_wait_for_a_storm_but_not_for_ever() {
    play(PATIENT, async |shop| {
        shop.settle().await;
        shop.in_a_stream_of_wakes(async {
            let looks = shop.each_server("looks_total").await;
            for number in 0..3 {
                shop.copy(&format!("copy-{number}")).await;
            }
            sleep_ms(20_000).await;
            assert_eq!(shop.each_server("looks_total").await, looks);
            assert_eq!(shop.each_server("looks_waiting").await, [3; 2]);
            sleep_ms(90_000).await;
            shop.until_kept(4).await;
        })
        .await;
    });
}

#[test]
fn a_storm_puts_off_no_caller_and_no_erasure() {
    play(PATIENT, async |shop| {
        shop.settle().await;
        shop.in_a_stream_of_wakes(async {
            let began = tokio::time::Instant::now();
            shop.copy("aged").await;
            shop.api.age("aged").await;
            shop.until_kept(2).await;
            shop.warm().await;
            shop.api.erase("aged").await;
            shop.api.erase(NAME).await;
            let is_wiped = async || shop.each_server("disk_cache_bytes").await.iter().all(|it| *it < 1 << 20);
            patiently(|| async { is_wiped().await.then_some(()) }).await.expect("the disks are wiped");
            assert!(began.elapsed().as_secs() < 60, "it took {:?}", began.elapsed());
        })
        .await;
    });
}
