//! A compute that is asked for more CPU than it has.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tidewell_testkit::{Database, Failure, eventually};
use tokio::time::sleep;

use crate::abandoned::count;
use crate::start;

const ONE_THREAD: [&str; 4] = ["--computes", "1", "--node-option", "compute=--threads=1"];
/// With statements of about a tenth of a second each, they make a queue of several seconds.
const CLIENTS: usize = 64;
const STEPS: u64 = 500_000;

#[derive(Default)]
struct Crowd {
    answered: Cell<u64>,
    refused: Cell<u64>,
    is_done: Cell<bool>,
}

impl Crowd {
    async fn press(&self, database: &Database, sql: &str, meanwhile: impl Future<Output = ()>) {
        self.repeat(async || database.execute(sql, &[]).await.map(drop), meanwhile).await;
    }

    /// Makes `attempt` again and again. Once some have been refused it runs `meanwhile`, and then it stops.
    async fn repeat(
        &self,
        attempt: impl AsyncFn() -> Result<(), Failure>,
        meanwhile: impl Future<Output = ()>,
    ) {
        let client = async || {
            while !self.is_done.get() {
                let Err(failure) = attempt().await else {
                    self.answered.update(|count| count + 1);
                    continue;
                };
                assert_eq!((failure.status, &*failure.code), (429, "OVERLOADED"), "{}", failure.message);
                self.refused.update(|count| count + 1);
                sleep(Duration::from_millis(100)).await;
            }
        };
        let watch = async {
            eventually("requests are refused", async || self.refused.get() >= 20).await;
            meanwhile.await;
            self.is_done.set(true);
        };
        tokio::join!(join_all((0..CLIENTS).map(|_| client())), watch);
    }
}

#[tokio::test]
async fn a_standing_queue_refuses_newcomers_but_no_transaction_and_no_other_team() {
    let cluster = start(&ONE_THREAD).await;
    let api = cluster.api();
    let (busy, quiet) = (api.create("busy").await, api.create("quiet").await);
    let (sql, mut open) = (count(STEPS), busy.stream());
    open.execute("BEGIN", &[]).await.unwrap();
    let (crowd, is_begun) = (Crowd::default(), Cell::new(true));
    let keep_open = async {
        while is_begun.get() {
            assert_eq!(open.rows(&count(STEPS / 10)).await, json!([[STEPS / 10]]));
        }
        open.execute("COMMIT", &[]).await.unwrap();
    };
    let meanwhile = async {
        assert_eq!(quiet.value(&sql).await, STEPS);
        let demand = async || cluster.metric("compute-1", "tidewell_compute_demand_permille").await.unwrap();
        eventually("the demand exceeds the compute", async || demand().await > 1000.0).await;
        is_begun.set(false);
    };
    tokio::join!(crowd.press(&busy, &sql, meanwhile), keep_open);
    assert_eq!(busy.value(&sql).await, STEPS);
}

#[tokio::test]
async fn writers_that_outrun_the_cpu_are_refused_and_commit_nothing() {
    let cluster = start(&ONE_THREAD).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (a)").await;
    let crowd = Crowd::default();
    crowd.press(&shop, &format!("INSERT INTO t {}", count(STEPS)), async {}).await;
    assert_eq!(shop.value("SELECT count(*) FROM t").await, crowd.answered.get());
    assert!(cluster.metric("compute-1", "tidewell_compute_shed_requests").await.unwrap() > 0.0);
}

#[tokio::test]
async fn transactions_that_outrun_the_cpu_are_refused_at_their_begin() {
    let cluster = start(&ONE_THREAD).await;
    let shop = cluster.api().create("shop").await;
    let transaction = async || {
        let mut stream = shop.stream();
        stream.execute("BEGIN", &[]).await?;
        assert_eq!(stream.rows(&count(STEPS)).await, json!([[STEPS]]));
        stream.execute("COMMIT", &[]).await.unwrap();
        Ok(())
    };
    Crowd::default().repeat(transaction, async {}).await;
}
