//! Recall and cost of a search with no database around it. The last 200 vectors are the queries.
//!
//! `cargo run --release -p tidewell-vector --example codes FILE DIMENSIONS [cosine|l2]`, for a file of float32s.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tidewell_vector::{Error, Layout, Rows, Sample, Search, Vector};

const QUERIES: usize = 200;
const NEAREST: usize = 10;

struct Known<'a> {
    distances: &'a [f32],
    batches: usize,
    fetched: usize,
    read: usize,
}

impl Rows<usize> for Known<'_> {
    type Error = Infallible;

    fn expect(&mut self, keys: &mut dyn Iterator<Item = &usize>) -> Result<(), Infallible> {
        self.batches += 1;
        self.fetched += keys.count();
        Ok(())
    }

    fn distance(&mut self, key: &usize) -> Result<f32, Infallible> {
        self.read += 1;
        Ok(self.distances[*key])
    }
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let metric = format!("metric={}", arguments.get(2).map_or("cosine", |name| name));
    let layout = Layout::new(&format!("F32_BLOB({})", arguments[1]), [&*metric]).expect("a layout");
    let file = std::fs::read(&arguments[0]).expect("a file");
    let all: Vec<_> =
        file.chunks(4 * layout.dimensions).map(|it| Vector::from_blob(it).expect("a vector")).collect();
    let (rows, queries) = all.split_at(all.len() - QUERIES);

    let started = Instant::now();
    let format = Sample::new(layout).map_or(layout.into(), |mut sample| {
        rows.iter().try_for_each(|row| sample.offer(|| Ok::<_, Error>(row.clone()))).expect("they fit");
        let Ok(format) = sample.choose(|| Ok::<_, Infallible>(()));
        format
    });
    println!("'{:.40}' was chosen in {:.1?}", format.to_option(), started.elapsed());
    let started = Instant::now();
    let mut entries: Vec<_> = rows.iter().map(|row| format.entry(row).expect("it fits")).zip(0..).collect();
    println!("an entry: {} bytes, {:.1?}", entries[0].0.len(), started.elapsed() / rows.len() as u32);
    entries.sort();
    let codes: Vec<u8> = entries.iter().flat_map(|entry| &entry.0).copied().collect();
    let codes: Vec<_> = codes.chunks(entries[0].0.len()).collect();

    let (mut exact_time, mut search_time, mut found) = (Duration::MAX, Duration::MAX, 0);
    let mut counts = [const { Vec::new() }; 4];
    for query in queries {
        let started = Instant::now();
        let mut distances: Vec<_> =
            rows.iter().map(|row| layout.metric.distance(row, query).expect("it fits")).collect();
        exact_time = exact_time.min(started.elapsed());

        let started = Instant::now();
        let mut search = Search::new(&format, query, NEAREST).expect("it fits");
        let mut passes = 0;
        while passes == 0 || search.go_on() {
            passes += 1;
            search.offer(&codes.as_slice(), |at| Some(entries[at].1)).expect("they are entries");
        }
        let mut known = Known { distances: &distances, batches: 0, fetched: 0, read: 0 };
        let Ok(nearest) = search.shortlist().nearest(&mut known);
        search_time = search_time.min(started.elapsed());

        counts
            .iter_mut()
            .zip([known.batches, known.fetched, known.read, passes])
            .for_each(|(all, one)| all.push(one));
        let given: Vec<_> = nearest.iter().map(|key| distances[*key]).collect();
        let bar = *distances.select_nth_unstable_by(NEAREST - 1, f32::total_cmp).1;
        found += given.iter().filter(|distance| **distance <= bar).count();
    }
    println!("recall of {NEAREST} in {} rows: {:.4}", rows.len(), found as f64 / (QUERIES * NEAREST) as f64);
    println!("the quickest exact scan: {exact_time:.1?}; the quickest search: {search_time:.1?}");
    println!("searches of more than one batch: {}", counts[0].iter().filter(|batches| **batches > 1).count());
    for (name, mut all) in ["batches", "rows fetched", "rows read", "passes"].into_iter().zip(counts) {
        all.sort();
        println!(
            "{name}: p50 {}, p90 {}, p99 {}",
            all[QUERIES / 2],
            all[QUERIES * 9 / 10],
            all[QUERIES * 99 / 100]
        );
    }
}
