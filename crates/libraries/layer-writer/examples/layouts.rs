//! Compares layouts by what a cold read costs: `cargo run --release -p tidewell-layer-writer --example layouts [ROWS] [PART OF A NAME]`.

#[path = "../tests/shop/mod.rs"]
mod shop;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use shop::{SHAPE, Shop};
use tidewell_layer_writer::Depth;

const SAMPLES: u64 = 300;
const CHECKPOINTS: usize = 40;

async fn report(shop: &mut Shop, label: &str) {
    for (read, roots) in [("by key", &[2][..]), ("by index", &[3, 2])] {
        let (began, mut costs) = (Instant::now(), Vec::new());
        for _ in 0..SAMPLES {
            costs.push(shop.cold_read(roots).await);
        }
        let mean = |of: fn(&shop::Cost) -> u64| costs.iter().map(of).sum::<u64>() as f64 / SAMPLES as f64;
        println!(
            "| {label} | {read} | {:.2} | {} | {:.1} | {:.0} | {} |",
            mean(|cost| cost.rounds),
            costs.iter().map(|cost| cost.rounds).max().unwrap_or(0),
            mean(|cost| cost.requests),
            mean(|cost| cost.bytes) / 1024.0,
            began.elapsed().as_micros() as u64 / SAMPLES,
        );
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let rows = std::env::args().nth(1).map_or(4_000_000, |rows| rows.parse().expect("a number of rows"));
    println!(
        "| layout | read | rounds | worst | requests | KiB | µs |\n| --- | --- | --- | --- | --- | --- | --- |"
    );
    let wanted = std::env::args().nth(2).unwrap_or_default();
    let layouts = [
        ("page order", 4096, None, true),
        ("tree order, 4 KiB", 4096, Some(SHAPE), true),
        ("tree order, 4 KiB, no rowids", 4096, Some(SHAPE), false),
        ("tree order, 16 KiB", 16_384, Some(SHAPE), true),
    ];
    for (name, page_bytes, shape, rowids) in layouts.into_iter().filter(|layout| layout.0.contains(&wanted)) {
        let mut shop = Shop::new(page_bytes, shape, rowids);
        shop.write(rows, 0);
        shop.import().await;
        report(&mut shop, &format!("{name}, imported")).await;
        let written = |shop: &Shop| shop.store.counters().bytes_written.load(Relaxed) >> 20;
        let imported = written(&shop);
        for round in 1..=CHECKPOINTS {
            shop.write(rows / 1000, rows / 1000);
            shop.commit(if round == CHECKPOINTS { Depth::Settle } else { Depth::Checkpoint }).await;
        }
        report(&mut shop, &format!("{name}, written to")).await;
        let (file, stored) =
            (shop.file_bytes() >> 20, shop.head.as_ref().map_or(0, |head| head.stored_bytes >> 20));
        let since = written(&shop) - imported;
        eprintln!(
            "{name}: a file of {file} MiB, {imported} imported, {since} written since, {stored} stored"
        );
    }
}
