//! Holds a commit, and a hot writer's megabyte, to a budget of instructions.
//!
//! Valgrind counts a whole simulated cluster, with its clients and its kernel. Time is simulated too, so batches and timers
//! are the same however slowly it runs, and Valgrind shows every program the same processor. A work's cost is the count of a
//! run that has it, less that of a run that only sets up. Each ends by uploading everything.

use std::env;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::future::join_all;
use tidewell_faults::lab;
use tidewell_kernel::Config;
use tidewell_testkit::Api;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Run, defaults, simulate_on, start_lab};

/// For the build that `cargo test` makes, on x86-64. Each is a few percent above its count.
const COMMIT_INSTRUCTIONS_MAX: u64 = 197_000;
const MEGABYTE_INSTRUCTIONS_MAX: u64 = 520_000_000;

const LINKS_OPEN_WITHIN: Duration = Duration::from_secs(15);
/// Every run lasts this long after that, so that what nodes do by their timers cancels out.
const WORK_TIME: Duration = Duration::from_secs(1);
const CLIENTS: u64 = 50;
const COMMITS_EACH: u64 = 100;
const MEGABYTES: u64 = 4;
const ROW_BYTES: u64 = 400;
const ROWS_A_COMMIT: u64 = 125;

/// The lab's own are for reaching rare paths. These leave the work nothing to wait for, or to do twice.
const NODE_OPTIONS: [&str; 5] = [
    "store=--store-latency-ms=0..0",
    "store=--store-error-rate=0",
    "page=--upload-age-ms=600000",
    "page=--cache-mb=256",
    "compute=--cache-mb=256",
];
const ACCOUNTS: &str = "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, name TEXT);
    INSERT INTO accounts WITH n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT 1000) SELECT i, 1000, hex(randomblob(40)) FROM n";
const EVENTS: &str = "CREATE TABLE events (id INTEGER PRIMARY KEY, uuid TEXT UNIQUE, created INTEGER, body TEXT);
    CREATE INDEX events_by_created ON events (created);
    INSERT INTO events WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30000) SELECT i, lower(hex(randomblob(16))), i, '' FROM n";

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Work {
    Nothing,
    Commits,
    Megabytes,
}

/// Prints the counts, and gives whether they are within their budgets.
pub fn check() -> Result<bool> {
    let [nothing, commits, megabytes] = std::thread::scope(|scope| {
        let runs =
            [Work::Nothing, Work::Commits, Work::Megabytes].map(|work| scope.spawn(move || count(work)));
        runs.map(|run| run.join().expect("counting doesn't panic"))
    });
    let nothing = nothing?;
    let costs = [
        ("a commit", (commits? - nothing) / (CLIENTS * COMMITS_EACH), COMMIT_INSTRUCTIONS_MAX),
        ("a hot writer's MB", (megabytes? - nothing) / MEGABYTES, MEGABYTE_INSTRUCTIONS_MAX),
    ];
    println!("setting up takes {nothing} instructions");
    for (what, count, budget) in costs {
        println!(
            "{what} takes {count} instructions, {} its budget of {budget}",
            if count > budget { "OVER" } else { "within" }
        );
    }
    Ok(costs.iter().all(|(_, count, budget)| count <= budget))
}

fn count(work: Work) -> Result<u64> {
    let mut valgrind = Command::new("valgrind");
    valgrind.args([
        "--tool=cachegrind",
        "--cache-sim=no",
        "--cachegrind-out-file=/dev/null",
        "--max-threads=2000",
    ]);
    valgrind.arg(env::current_exe()?);
    let name = work.to_possible_value().expect("no work is hidden");
    let run = Run::make_by(valgrind, 0, ["--counted", name.get_name()]).context("can't run valgrind")?;
    ensure!(run.passed, "a counted run failed:\n{}", run.output);
    let (_, rest) = run.output.rsplit_once("refs:").context("valgrind gave no count")?;
    Ok(rest.split_whitespace().next().unwrap_or_default().replace(',', "").parse()?)
}

pub fn play(work: Work, dir: PathBuf) -> ! {
    let machines = Config {
        step: Duration::from_nanos(300),
        preemption_rate: 0.0,
        latency_max: Duration::from_micros(50),
        window_bytes: 4 << 20,
        sync_time_max: Duration::from_micros(200),
        ..Config::new(0)
    };
    simulate_on(machines, async move || {
        let node_option = NODE_OPTIONS.map(String::from).into();
        let options = lab::Options { node_option, log_disk_limit_mb: 256, ..defaults() };
        let lab = start_lab(&dir.join("lab"), &options, false).await.expect("the cluster starts");
        // Nodes open some links only in their first seconds. A longer run would count those handshakes as its work.
        sleep(LINKS_OPEN_WITHIN).await;
        let end = Instant::now() + WORK_TIME;
        let api = Api::new(&lab.session.client.gateways()[0], lab.session.client.token());
        let (accounts, events) = (api.create("accounts").await, api.create("events").await);
        accounts.run(ACCOUNTS).await;
        events.run(EVENTS).await;
        // Every run does a little of each, so that what is done only once cancels out.
        let commits_each = 2 + if work == Work::Commits { COMMITS_EACH } else { 0 };
        join_all((0..CLIENTS).map(|_| update(&api, commits_each))).await;
        let rows =
            2 * ROWS_A_COMMIT + if work == Work::Megabytes { MEGABYTES * 1_000_000 / ROW_BYTES } else { 0 };
        insert(&api, rows).await;
        assert_eq!(accounts.value("SELECT sum(balance - 1000) FROM accounts").await, CLIENTS * commits_each);
        assert_eq!(events.value("SELECT max(id) - 30000 FROM events").await, rows);
        for name in ["accounts", "events"] {
            api.evict(name).await;
        }
        assert!(Instant::now() < end, "the work has outlasted its time");
        sleep_until(end).await;
        true
    })
}

async fn update(api: &Api, commits: u64) {
    let statement = |_| {
        let (sql, id) = ("UPDATE accounts SET balance = balance + 1 WHERE id = ?", fastrand::u32(..1000));
        format!(r#"{{"sql":"{sql}","args":[{{"type":"integer","value":"{id}"}}]}}"#)
    };
    send_each(api, "accounts", (0..commits).map(statement)).await;
}

async fn insert(api: &Api, rows: u64) {
    // Other rows would cost a few percent more or less.
    fastrand::seed(0);
    let word = |_| String::from_iter((0..fastrand::usize(2..9)).map(|_| fastrand::lowercase())) + " ";
    let words = Vec::from_iter((0..500).map(word));
    let prose = String::from_iter((0..50_000).map(|_| &*words[fastrand::usize(..words.len())]));
    let row = |number: u64| {
        let (uuid, created) = (fastrand::u128(..), 1_000_000 + number);
        let body = &prose[fastrand::usize(..prose.len() - ROW_BYTES as usize)..][..ROW_BYTES as usize - 40];
        format!(
            r#"{{"type":"text","value":"{uuid:032x}"}},{{"type":"integer","value":"{created}"}},{{"type":"text","value":"{body}"}}"#
        )
    };
    let sql = format!("INSERT INTO events VALUES {}", ["(NULL, ?, ?, ?)"; ROWS_A_COMMIT as usize].join(", "));
    let statement = |first| {
        format!(
            r#"{{"sql":"{sql}","args":[{}]}}"#,
            Vec::from_iter((first..first + ROWS_A_COMMIT).map(row)).join(",")
        )
    };
    send_each(api, "events", (0..rows).step_by(ROWS_A_COMMIT as usize).map(statement)).await;
}

/// On a bare socket, since the client's instructions count too.
async fn send_each(api: &Api, database: &str, statements: impl Iterator<Item = String>) {
    let host = api.url.trim_start_matches("http://");
    let mut socket = TcpStream::connect(host).await.expect("the gateway listens");
    let head = format!(
        "POST /db/{database}/v3/pipeline HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {}",
        api.token
    );
    for statement in statements {
        let body = format!(
            r#"{{"baton":null,"requests":[{{"type":"execute","stmt":{statement}}},{{"type":"close"}}]}}"#
        );
        let request = format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        socket.write_all(request.as_bytes()).await.expect("the gateway reads");
        let mut answer = Vec::with_capacity(1024);
        while !answer.ends_with(b"}]}") {
            let is_open = socket.read_buf(&mut answer).await.is_ok_and(|bytes| bytes > 0);
            assert!(
                is_open && answer.iter().zip(b"HTTP/1.1 200").all(|(a, b)| a == b),
                "{}",
                answer.escape_ascii()
            );
        }
    }
}
