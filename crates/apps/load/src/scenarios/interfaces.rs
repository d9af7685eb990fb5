//! The same statements over each of the protocol's interfaces, so that one which costs more than the rest shows.

use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use serde_json::json;
use tokio::task::JoinSet;

use super::{Bench, fresh_name, positive, seconds};
use crate::{
    client::{
        Answer, Statement, Value,
        interface::{Channel, Client, Door, Encoding},
    },
    cluster::{
        Node,
        tls::TlsGateway,
        usage::{self, ByRole},
    },
    report::Waits,
};

const ROWS: u64 = 10_000;
const LARGE_ROWS: u64 = 1000;
const NOTE: &str = "A note of about the length that people write in the last field of a form, number ";

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Work::value_variants().to_vec())]
    works: Vec<Work>,
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Channel::value_variants().to_vec())]
    channels: Vec<Channel>,
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Encoding::value_variants().to_vec())]
    encodings: Vec<Encoding>,
    /// Leave out the cases with TLS, which need a cluster on this machine
    #[arg(long)]
    no_tls: bool,
    /// Each sends as soon as it has its answer
    #[arg(long, default_value_t = 4, value_parser = positive())]
    clients: u64,
    /// Seconds for each case
    #[arg(long, default_value = "2", value_parser = seconds)]
    seconds: Duration,
}

/// A small one has one row of about 100 bytes, and a large one a thousand.
#[derive(Clone, Copy, ValueEnum)]
enum Work {
    SmallRead,
    LargeRead,
    SmallWrite,
    LargeWrite,
}

impl Work {
    /// Runs it once, checks the answer, and gives how many rows it wrote.
    async fn run(self, client: &mut Client) -> Result<u64> {
        let count = if matches!(self, Self::SmallRead | Self::SmallWrite) { 1 } else { LARGE_ROWS };
        let first = fastrand::u64(1..=ROWS - count + 1);
        let rows = (first..first + count)
            .map(|id| vec![id.into(), (id * 1000).into(), Value::Text(format!("{NOTE}{id}"))]);
        let mut answer = async |statement| {
            anyhow::Ok(Answer { outcomes: vec![client.run(&statement).await?], ..Answer::default() })
        };
        if matches!(self, Self::SmallRead | Self::LargeRead) {
            let sql = "SELECT id, amount, note FROM notes WHERE id >= ?1 LIMIT ?2";
            let answer = answer(Statement::new(sql, [first.into(), count.into()])).await?;
            return answer.expect_rows(0, &Vec::from_iter(rows)).map(|()| 0);
        }
        let sql = format!(
            "INSERT INTO notes VALUES {} ON CONFLICT DO UPDATE SET writes = writes + 1 \
             WHERE (amount, note) = (excluded.amount, excluded.note)",
            vec!["(?, ?, ?, 0)"; count as usize].join(", ")
        );
        answer(Statement::new(sql, Vec::from_iter(rows.flatten())))
            .await?
            .expect_changed(0, count)
            .map(|()| count)
    }
}

fn name(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().into()
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (cluster, database) = (&bench.cluster, bench.cluster.database(&fresh_name("notes")));
    cluster.admin.create(&database.name, json!({})).await?;
    let fill = format!(
        "INSERT OR IGNORE INTO notes WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROWS}) \
         SELECT i, i * 1000, '{NOTE}' || i, 0 FROM n"
    );
    let table = "CREATE TABLE IF NOT EXISTS notes (id INTEGER PRIMARY KEY, amount INTEGER, note TEXT, writes INTEGER)";
    database.transact(&[Statement::new(table, []), Statement::new(fill, [])]).await?;

    let plain =
        Door { address: cluster.pool.first_address().into(), tls: None, token: cluster.pool.token().into() };
    let tls = if options.no_tls { None } else { Some(TlsGateway::start(cluster).await?) };
    let doors = Vec::from_iter([("", &plain)].into_iter().chain(tls.iter().map(|it| (" tls", &it.door))));
    let nodes = Vec::from_iter(cluster.nodes()?.into_iter().chain(tls.iter().map(|it| it.node.clone())));
    let interfaces =
        options.channels.iter().flat_map(|channel| options.encodings.iter().map(move |it| (channel, it)));
    let mut written = 0;
    for work in &options.works {
        bench.say(format_args!("measuring {}", name(work)));
        for ((channel, encoding), (secured, door)) in
            interfaces.clone().flat_map(|it| doors.iter().map(move |door| (it, door)))
        {
            let connect = |_| Client::connect(door, &database.name, *channel, *encoding);
            let mut clients = futures::future::try_join_all((0..options.clients).map(connect)).await?;
            written += drive(&mut clients, *work, options.seconds / 5, &Waits::default()).await?;
            let line = format!("{} {} {}{secured}", name(work), name(channel), name(encoding));
            let measured = async |waits: &Waits| drive(&mut clients, *work, options.seconds, waits).await;
            written += measure(bench, &nodes, &line, measured).await?;
        }
    }
    let audit = database.execute(Statement::new("SELECT count(*), sum(writes) FROM notes", [])).await?;
    audit.expect_rows(0, &[vec![ROWS.into(), written.into()]])?;
    cluster.admin.delete(&database.name).await
}

async fn measure(
    bench: &Bench,
    nodes: &[Node],
    line: &str,
    work: impl AsyncFnOnce(&Waits) -> Result<u64>,
) -> Result<u64> {
    let cpu_s = || ByRole::measure(nodes, |node| usage::cpu_s(node.pid));
    let (waits, before, start) = (Waits::default(), cpu_s(), Instant::now());
    let written = work(&waits).await?;
    let cpu_us = cpu_s().since(&before).scaled(1e6 / waits.count() as f64);
    bench.report.figure(line, "per s", waits.count() as f64 / start.elapsed().as_secs_f64());
    bench.report.figure(line, "p50", waits.quantile_ms(0.5));
    bench.report.figure(line, "p99", waits.quantile_ms(0.99));
    for (role, us) in cpu_us.0.iter().filter(|(role, _)| ["compute", "gateway"].contains(&role.as_str())) {
        bench.report.figure(line, &format!("{role} us"), *us);
    }
    Ok(written)
}

/// Gives how many rows were written.
async fn drive(clients: &mut Vec<Client>, work: Work, length: Duration, waits: &Waits) -> Result<u64> {
    let start = Instant::now();
    let keep_busy = |mut client| {
        let (waits, mut written) = (waits.clone(), 0);
        async move {
            loop {
                let sent = Instant::now();
                written += work.run(&mut client).await?;
                waits.record(sent.elapsed());
                if start.elapsed() >= length {
                    return anyhow::Ok((client, written));
                }
            }
        }
    };
    let mut all_written = 0;
    for ended in clients.drain(..).map(keep_busy).collect::<JoinSet<_>>().join_all().await {
        let (client, written) = ended?;
        clients.push(client);
        all_written += written;
    }
    Ok(all_written)
}
