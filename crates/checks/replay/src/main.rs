//! Replays a database's stored records on its first snapshot, in memory, as one of ten hot writers on a page server.
//! Five minutes of writing take some seconds, and the bytes repeat. See journal/decisions/storage/writing-less.md.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use nix::time::{ClockId, clock_gettime};
use tidewell_allocator::Reusing;
use tidewell_core::{DatabaseId, Format, Generation, HeadRef, Position, Timestamp, TreeShape};
use tidewell_layer_format::{Chunk, ObjectId, Retention, prefix};
use tidewell_layer_reader::{Head, Store, StoreOptions};
use tidewell_layer_writer::{Depth, Timeline, Upload, discover};
use tidewell_store_client::{Bucket, Client, fixed_keys};

#[global_allocator]
static ALLOCATOR: Reusing<mimalloc::MiMalloc> = Reusing(mimalloc::MiMalloc);

const WRITERS: u64 = 10;

#[derive(Parser)]
struct Options {
    #[arg(long)]
    store_url: String,
    #[arg(long)]
    access_key: String,
    #[arg(long)]
    secret_key: String,
    /// The id of the database, which must have its whole history
    #[arg(long)]
    database: DatabaseId,
    /// The id of the import that it is a copy of
    #[arg(long)]
    template: DatabaseId,
    /// Bytes of records for each byte of rows
    #[arg(long, default_value_t = 0.816)]
    record_ratio: f64,
    /// The memory that records take when they get a checkpoint
    #[arg(long, default_value_t = 50)]
    checkpoint_mb: usize,
    #[arg(long, default_value_t = 660.0)]
    rows_mb: f64,
    /// The rows before costs are counted
    #[arg(long, default_value_t = 60.0)]
    warm_up_mb: f64,
    /// Then suspend it, and report that too
    #[arg(long)]
    settle: bool,
}

async fn newest_head(store: &Store, database: DatabaseId) -> Result<Head> {
    let keys = store.list(&prefix(database)).await?;
    let look = async |key: String| discover(store, database, &key, Position(0)).await.ok().flatten();
    let heads: Vec<Option<HeadRef>> = stream::iter(keys).map(look).buffer_unordered(256).collect().await;
    let newest = heads.into_iter().flatten().max_by_key(|head| head.position).context("it has no head")?;
    Ok(Head::open(store, database, &newest).await?)
}

async fn records_of(head: &Head) -> Result<Vec<Bytes>> {
    let mut records = Vec::new();
    while (records.len() as u64) < head.reference.position.0 {
        let epoch = head.epoch_at(Position(records.len() as u64)).await?;
        let before = records.len();
        for chunk in head.shelf.chunks(&epoch).await? {
            let chunk = Chunk::decode(&chunk)?;
            let known = records.len() + 1 - chunk.first.0 as usize;
            records.extend(chunk.records.into_iter().skip(known));
        }
        anyhow::ensure!(records.len() > before, "its history has a gap");
    }
    Ok(records)
}

/// CPU ms, bytes written, bytes read and requests.
fn spent(store: &Store) -> Result<[f64; 4]> {
    let (cpu, counters) = (clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?, store.counters());
    let [written, read, requests] =
        [&counters.bytes_written, &counters.bytes_read, &counters.requests].map(|it| it.load(Relaxed) as f64);
    Ok([std::time::Duration::from(cpu).as_secs_f64() * 1e3, written, read, requests])
}

fn report(label: &str, before: [f64; 4], after: [f64; 4], mb: f64) {
    let [cpu, written, read, requests] = std::array::from_fn(|at| (after[at] - before[at]) / mb);
    let (written, read) = (written / 1e6, read / 1e6);
    println!("{label}: {cpu:.1} ms a MB, uploaded {written:.2}, read {read:.2}, requests a MB {requests:.2}");
}

async fn run(options: Options) -> Result<()> {
    let bucket = Bucket {
        urls: std::slice::from_ref(&options.store_url),
        name: "tidewell",
        region: "us-east-1",
        keys: fixed_keys(&options.access_key, &options.secret_key),
        allows_plain_http: false,
        style: Default::default(),
    };
    let source = Store::new(Client::connect(&bucket)?, StoreOptions::default());
    let Options { database, template, .. } = options;
    let (written, first) = tokio::try_join!(newest_head(&source, database), newest_head(&source, template))?;
    let records = records_of(&written).await?;

    let limits =
        StoreOptions { hedge: false, cache_bytes: 128 << 20, work_bytes: 309 << 20, ..Default::default() };
    let store = Store::new(Client::in_memory(), limits);
    let _others = store.reserve_kept((store.work_bytes() / 2 / WRITERS * (WRITERS - 1)) as usize);
    let objects: BTreeSet<_> = first.pieces().await?.iter().map(|piece| piece.object).collect();
    let copy = async |id: ObjectId| store.put(&id.key(database), source.get(&id.key(template)).await?).await;
    stream::iter(objects).map(copy).buffer_unordered(16).try_collect::<()>().await?;
    let mut head = first.reference.clone();
    head.object.key = first.root.id.key(database);
    let timeline = Timeline::open(&store, database, first.page_size(), Some(&head)).await?;

    let scratch = std::env::temp_dir();
    let retention = &Retention { now: Timestamp(0), history_ms: 0, grace_ms: 0, hold: None, pins: None };
    let plan = |depth| Upload {
        depth,
        log_bytes_max: 128 << 20,
        generation: Generation(1000),
        retention,
        shape: Some(TreeShape::SQLITE),
        lesson: None,
        scratch: &scratch,
        is_past_0_3: true,
        is_past_0_4: true,
    };
    let upload = async |depth| timeline.upload(plan(depth)).await.map(|head| timeline.recorded(head));
    let (mut mb, mut counted_from, mut last) = (0.0, None, (0.0, spent(&store)?));
    println!("replaying");
    for record in records {
        timeline.apply(&record).await?;
        mb += record.len() as f64 / 1e6 / options.record_ratio;
        if timeline.needs_packing() {
            timeline.pack(TreeShape::SQLITE).await?;
        }
        let backlog = timeline.backlog();
        if backlog.memory_bytes >= options.checkpoint_mb << 20 || backlog.checkpoint_waiting.is_some() {
            timeline.close_span();
            timeline.checkpoint(plan(Depth::Checkpoint)).await?;
            upload(Depth::Log).await?;
            let now = (mb, spent(&store)?);
            report(&format!("to {mb:.0} MB"), last.1, now.1, mb - last.0);
            last = now;
            counted_from = counted_from.or((mb >= options.warm_up_mb).then_some(now));
            if mb >= options.rows_mb {
                break;
            }
        } else if backlog.unuploaded_bytes >= 16 << 20 {
            upload(Depth::Log).await?;
        }
    }
    let (from_mb, before) = counted_from.context("it has too few records")?;
    report("in all", before, last.1, last.0 - from_mb);
    if options.settle {
        upload(Depth::Settle).await?;
        report("settling, for all rows", last.1, spent(&store)?, last.0);
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    run(Options::parse()).await
}
