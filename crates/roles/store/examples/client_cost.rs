//! The CPU that the store client spends on a wake's reads: two rounds of two, of 1.1 MB in all, 200 times a second.
//!
//! Usage: `client_cost DIR`, where `tidewell up --dir DIR` is running.

use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use serde_json::Value;
use tidewell_store_client::{Bucket, Client, Urgency, fixed_keys};

const WAKES: u32 = 2000;
const EVERY: Duration = Duration::from_millis(5);
const ROUNDS: [[u64; 2]; 2] = [[500_000, 4000], [400_000, 200_000]];

fn cpu() -> Duration {
    clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).expect("the clock exists").into()
}

async fn wake(client: Client, n: u32) {
    let start = u64::from(n);
    for lengths in ROUNDS {
        let reads = lengths.map(|length| client.get_range("cost", start..start + length, Urgency::Awaited));
        futures::future::try_join_all(reads).await.expect("the store answers");
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let dir = std::env::args().nth(1).unwrap_or("tidewell-data".into());
    let read = |name| anyhow::Ok(serde_json::from_slice::<Value>(&std::fs::read(format!("{dir}/{name}"))?)?);
    let (cluster, keys) = (read("cluster.json")?, read("credentials.json")?);
    let [url, access_key, secret_key] =
        [&cluster["store_url"], &keys["store_access_key"], &keys["store_secret_key"]]
            .map(|field| field.as_str().unwrap_or_default());
    let bucket = Bucket {
        allows_plain_http: false,
        style: Default::default(),
        urls: &[url.into()],
        name: "bench",
        region: "us-east-1",
        keys: fixed_keys(access_key, secret_key),
    };
    let client = Client::connect(&bucket)?;
    client.put("cost", vec![vec![7; 1 << 20].into()]).await?;

    let (before, mut ticks, mut wakes) = (cpu(), tokio::time::interval(EVERY), tokio::task::JoinSet::new());
    for n in 0..WAKES {
        ticks.tick().await;
        wakes.spawn(wake(client.clone(), n));
    }
    wakes.join_all().await;
    let requests = client.counters().requests.load(std::sync::atomic::Ordering::Relaxed) as f64;
    println!(
        "{:.2?} and {:.1} requests for each wake",
        (cpu() - before) / WAKES,
        requests / f64::from(WAKES)
    );
    Ok(())
}
