//! Every client, against every way in which a `BEGIN`, a statement, a `COMMIT` and a `ROLLBACK` can fail. Each time the
//! money must add up, what was acknowledged must be stored, and the same connection must work again.
//!
//! An application takes orders, a line each, and answers `ok` or its error. `write SQL` commits one statement. `POINT SQL`
//! is a transfer with that statement between its debit and its credit, whose error it ignores. It pauses just before
//! `POINT`, and if that is `rollback` it changes its mind there.

mod defects;
mod django;
mod habits;
mod javascript_driver;
mod network;
mod packages;
mod proxies;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use network::Network;
use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, PATIENCE, eventually};
use tokio::time::{sleep, timeout};

use super::{Application, driver_js, installed};
use crate::{sqlite_file, start};

const POINTS: [&str; 4] = ["begin", "statement", "commit", "rollback"];
const HARMLESS: &str = "UPDATE hits SET n = n";
const HITS: &str = "SELECT count(*) FROM hits";
const TOTAL: &str = "SELECT sum(n) FROM accounts";
const SCHEMA: &str = "
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, n CHECK (n != 1)); INSERT INTO accounts VALUES (1, 0), (2, 0);
    CREATE TABLE cards (account REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE hits (n); CREATE TABLE notes (id INTEGER PRIMARY KEY)";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    /// Another writer changes an answer of a concurrent transaction.
    Conflict,
    Suspend,
    /// The database gets a new id, with the rows that had committed.
    Reset,
    /// The compute is down for longer than the gateway holds a request.
    Outage,
    /// The compute dies with the request in its hands.
    Crash,
    /// The network loses the next request, with its connection.
    LostRequest,
    /// It loses all of them until the transaction has failed.
    LostNetwork,
}

/// Its name, its URL's scheme, its folder and its command.
type Client<'a> = (&'static str, &'a str, &'a Path, &'a str);

async fn clients() -> Vec<Client<'static>> {
    let (node, python, rust) = installed().await;
    let own = driver_js().await;
    vec![
        ("own", "http", own, "node failures.js own"),
        ("own-knex", "http", own, "node failures.js own-knex"),
        ("libsql-http", "http", node, "node failures.js libsql"),
        ("libsql-websocket", "ws", node, "node failures.js libsql"),
        ("serverless", "http", node, "node failures.js serverless"),
        ("serverless-shared", "http", node, "node failures.js serverless-shared"),
        ("tidewell", "http", node, "node failures.js tidewell"),
        ("drizzle", "http", node, "node failures.js drizzle"),
        ("knex-http", "http", node, "node failures.js knex"),
        ("knex-websocket", "ws", node, "node failures.js knex"),
        ("prisma", "http", node, "node failures.js prisma"),
        ("python", "http", python, ".venv/bin/python -u failures.py libsql"),
        ("python-tidewell", "http", python, ".venv/bin/python -u failures.py tidewell"),
        ("python-driver", "http", python, ".venv/bin/python -u failures.py tidewell-connect"),
        ("python-dialect", "http", python, ".venv/bin/python -u failures.py tidewell-sqlalchemy"),
        ("turso-python", "http", python, ".venv/bin/python -u failures.py turso_serverless"),
        ("python-sqlalchemy", "http", python, ".venv/bin/python -u failures.py sqlalchemy"),
        ("python-sqlalchemy-held", "http", python, ".venv/bin/python -u failures.py sqlalchemy-held"),
        ("rust", "http", rust, "debug/failures"),
    ]
}

struct Tenant {
    application: Application,
    network: Arc<Network>,
    admin: Api,
    notes: i64,
}

impl Tenant {
    async fn start(admin: Api, way: (Arc<Network>, Api), client: Client<'_>) -> Self {
        admin.import(client.0, sqlite_file(SCHEMA)).await.unwrap();
        Self::on_existing(admin, way, client).await
    }

    async fn start_on_a_branch(admin: Api, way: (Arc<Network>, Api), client: Client<'_>) -> Self {
        let parent = format!("{}-parent", client.0);
        admin.import(&parent, sqlite_file(SCHEMA)).await.unwrap();
        admin.post("databases", json!({"name": client.0, "from": {"database": parent}})).await;
        Self::on_existing(admin, way, client).await
    }

    /// `near` is the gateway as the application reaches it.
    async fn on_existing(
        admin: Api,
        (network, near): (Arc<Network>, Api),
        (name, scheme, dir, line): Client<'_>,
    ) -> Self {
        let application = Application::on_existing(&near, name, scheme, dir, line).await;
        let mut tenant = Self { application, network, admin, notes: 0 };
        tenant.goes_on("its start", false).await;
        tenant
    }

    async fn reset(&self) {
        let (name, moved) = (self.application.name, 10 * self.transfers("its last row").await);
        let parent = self.admin.database(&format!("{name}-parent"));
        let notes: Vec<_> = (1..=self.notes).map(|id| format!("({id})")).collect();
        let catch_up = format!(
            "UPDATE accounts SET n = iif(id = 1, -{moved}, {moved}); INSERT OR IGNORE INTO notes VALUES {}",
            notes.join(", ")
        );
        // This gateway holds a call for only a second, which a wake or an upload can outlast.
        eventually("the parent catches up", async || parent.script(&catch_up).await.is_ok()).await;
        let path = format!("databases/{name}/reset");
        eventually("it is reset", async || match self.admin.call("POST", &path, Value::Null).await {
            Err(failure) if failure.status == 503 || failure.code == "OUTCOME_UNKNOWN" => false,
            outcome => outcome.map(|_| true).unwrap(),
        })
        .await;
    }

    /// Waits, for a while, until it has no transaction open.
    async fn settles(&self, seconds: u64) {
        let running = format!("databases/{}/running", self.application.name);
        let has_ended = async || self.admin.get(&running).await["running"] == json!([]);
        timeout(Duration::from_secs(seconds), eventually("it ends", has_ended)).await.ok();
    }

    async fn order(&mut self, line: &str) -> String {
        self.application.say(line).await;
        self.application
            .hear()
            .await
            .unwrap_or_else(|| panic!("{} never answered {line}", self.application.name))
    }

    /// The test's own statement, which waits out a fault's end.
    async fn own(&self, sql: &str) -> Value {
        let (database, mut rows) = (self.admin.database(self.application.name), None);
        eventually(sql, async || {
            rows = database.execute(sql, &[]).await.ok();
            rows.is_some()
        })
        .await;
        rows.unwrap().rows
    }

    /// How many have committed. The money must add up.
    async fn transfers(&self, cell: &str) -> i64 {
        let rows = self.own("SELECT sum(n), max(n) / 10 FROM accounts").await;
        assert_eq!(rows[0][0], 0, "{}: half a transfer has committed after {cell}", self.application.name);
        rows[0][1].as_i64().unwrap()
    }

    /// Starts a transfer, and gives its outcome if it has failed before its pause.
    async fn reach(&mut self, point: &str, sql: &str) -> Option<String> {
        Some(self.order(&format!("{point} {sql}")).await).filter(|answer| answer != "pause")
    }

    /// A failure may cost the connection further tries, since some clients learn of it only then.
    async fn goes_on(&mut self, cell: &str, began_with_rollback: bool) {
        let name = self.application.name;
        self.notes += 1;
        for order in
            [format!("write INSERT OR IGNORE INTO notes VALUES ({})", self.notes), format!("none {HARMLESS}")]
        {
            let started = Instant::now();
            while let failure = self.order(&order).await
                && failure != "ok"
            {
                assert!(started.elapsed() < PATIENCE, "{name} doesn't work after {cell}: {failure}");
                // The server can't know that this program has left its failed transaction, until it begins another.
                let awaits_begin = failure.contains("lost its stream in a transaction")
                    || began_with_rollback && failure.contains("that this stream began with");
                if name == "serverless-shared" && awaits_begin {
                    self.changes_its_mind(cell).await;
                }
                sleep(Duration::from_millis(250)).await;
            }
            assert_eq!(
                self.own("SELECT count(*) FROM notes").await[0][0],
                self.notes,
                "{name} lost a write after {cell}"
            );
            self.transfers(cell).await;
        }
    }

    /// A connection that wrongly believes itself in a transaction would commit this debit alone.
    async fn changes_its_mind(&mut self, cell: &str) {
        if self.reach("rollback", HARMLESS).await.is_none() {
            self.order("").await;
        }
        self.transfers(cell).await;
    }
}

/// Runs an application to its end. Gives the first line that it printed, and then the answer to `query`.
async fn run(dir: &Path, line: &str, query: &str) -> (String, Value) {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.import("shop", sqlite_file(SCHEMA)).await.unwrap();
    let mut application = Application::on_existing(&api, "shop", "http", dir, line).await;
    let said = application.hear().await.unwrap_or_default();
    assert!(timeout(PATIENCE, application.child.wait()).await.unwrap().unwrap().success());
    (said, api.database("shop").value(query).await)
}

async fn in_python(program: &str, query: &str) -> (String, Value) {
    run(&installed().await.1, &format!(".venv/bin/python defects.py {program}"), query).await
}

async fn in_node(program: &str, query: &str) -> (String, Value) {
    run(&installed().await.0, &format!("node defects.js {program}"), query).await
}

struct Matrix {
    cluster: Cluster,
    tenants: Vec<Tenant>,
}

impl Matrix {
    async fn start(has_client: impl Fn(&str) -> bool) -> Self {
        Self::start_for(Fault::None, has_client).await
    }

    async fn start_for(fault: Fault, has_client: impl Fn(&str) -> bool) -> Self {
        let clients = clients().await;
        let flags =
            ["--computes", "1", "--idle-timeout-ms", "600000", "--node-option", "gateway=--hold-ms=1000"];
        let cluster = start(&flags).await;
        let tenants = clients.into_iter().filter(|(name, ..)| has_client(name)).zip(2..).map(
            async |(client, number)| {
                let way = Network::before(&cluster.api(), number).await;
                match fault {
                    Fault::Reset => Tenant::start_on_a_branch(cluster.api(), way, client).await,
                    _ => Tenant::start(cluster.api(), way, client).await,
                }
            },
        );
        Self { tenants: join_all(tenants).await, cluster }
    }

    /// One row of the matrix. It is run twice, since what a connection does next decides what can go wrong.
    async fn check(&mut self, point: &str, fault: Fault, sql: &str) {
        let cell = &format!("{fault:?} at its {point}, with {sql}");
        for changes_its_mind in [false, true] {
            let before = join_all(self.tenants.iter().map(|tenant| tenant.transfers(cell))).await;
            let outcomes = self.transfer(point, fault, sql).await;
            let checks =
                self.tenants.iter_mut().zip(before).zip(outcomes).map(async |((tenant, before), outcome)| {
                    let (name, made) = (tenant.application.name, tenant.transfers(cell).await - before);
                    let is_in_doubt = point == "commit" && fault == Fault::Crash;
                    assert!(
                        made == i64::from(outcome == "ok") || is_in_doubt && made == 1,
                        "{name}, {cell}: {outcome}"
                    );
                    if changes_its_mind {
                        tenant.changes_its_mind(cell).await;
                    }
                    // An open bug refuses lone writes after a stream's first transaction is rolled back.
                    let has_new_stream =
                        point == "begin" && matches!(fault, Fault::LostRequest | Fault::LostNetwork);
                    tenant.goes_on(cell, has_new_stream && changes_its_mind).await;
                });
            join_all(checks).await;
        }
    }

    /// Gives what each application was told.
    async fn transfer(&mut self, point: &str, fault: Fault, sql: &str) -> Vec<String> {
        let Self { cluster, tenants } = self;
        let early = join_all(tenants.iter_mut().map(|tenant| tenant.reach(point, sql))).await;
        join_all(tenants.iter().map(async |tenant| match fault {
            Fault::Conflict => _ = tenant.own("INSERT INTO hits VALUES (1)").await,
            Fault::Suspend => tenant.admin.suspend(tenant.application.name).await,
            Fault::Reset => tenant.reset().await,
            Fault::LostRequest => tenant.network.loses_one.store(true, Relaxed),
            Fault::LostNetwork => tenant.network.loses_all.store(true, Relaxed),
            _ => {}
        }))
        .await;
        match fault {
            Fault::Outage => cluster.kill("compute-1").await,
            Fault::Crash => cluster.pause("compute-1"),
            _ => {}
        }
        let finish = join_all(tenants.iter_mut().zip(early).map(async |(tenant, early)| match early {
            Some(failure) => failure,
            None => tenant.order("").await,
        }));
        let (outcomes, ()) = tokio::join!(finish, async {
            if fault == Fault::Crash {
                sleep(Duration::from_millis(300)).await;
                cluster.restart("compute-1").await;
            }
        });
        if fault == Fault::Outage {
            cluster.restart("compute-1").await;
        }
        join_all(tenants.iter().map(async |tenant| {
            tenant.network.loses_one.store(false, Relaxed);
            tenant.network.loses_all.store(false, Relaxed);
            // The pause before a next try, in which the gateway sees that the client's connection has gone.
            if tenant.application.name.starts_with("python") && fault == Fault::LostNetwork {
                tenant.settles(30).await;
            }
        }))
        .await;
        outcomes
    }
}

#[tokio::test]
async fn every_client_survives_statements_and_commits_that_sql_refuses() {
    let mut matrix = Matrix::start(|_| true).await;
    for sql in [
        "UPDATE accounts SET n = 1",
        "UPDATE OR ROLLBACK accounts SET n = 1",
        "UPDATE OR ROLLBACK accounts SET n = 1 RETURNING n",
        "INSERT INTO cards VALUES (404)",
    ] {
        matrix.check("commit", Fault::None, sql).await;
    }
    for Tenant { admin, application, .. } in &matrix.tenants {
        let path = format!("databases/{}", application.name);
        admin.call("PATCH", &path, json!({"concurrent_transactions": true})).await.unwrap();
    }
    matrix.check("commit", Fault::Conflict, HARMLESS).await;
}

async fn at_every_point(fault: Fault, has_client: impl Fn(&str) -> bool) {
    let mut matrix = Matrix::start_for(fault, has_client).await;
    for point in POINTS {
        matrix.check(point, fault, HARMLESS).await;
    }
}

#[tokio::test]
async fn every_client_survives_a_suspend_at_every_point() {
    at_every_point(Fault::Suspend, |_| true).await;
}

#[tokio::test]
async fn every_client_survives_an_outage_at_every_point() {
    at_every_point(Fault::Outage, |_| true).await;
}

#[tokio::test]
async fn every_client_survives_a_crash_at_every_point() {
    at_every_point(Fault::Crash, |_| true).await;
}

#[tokio::test]
async fn every_client_survives_a_new_id_of_its_database_at_every_point() {
    at_every_point(Fault::Reset, |_| true).await;
}

/// Many clients close their stream behind each statement. Python's applications commit each one themselves.
#[tokio::test]
async fn every_client_keeps_a_transaction_of_lone_statements_whole_or_is_told_of_its_close() {
    let mut matrix = Matrix::start(|name| !name.contains("python")).await;
    let rows = matrix.tenants.iter_mut().map(async |tenant| {
        for (begin, end, commits) in [
            ("BEGIN", "ROLLBACK", false),
            ("/* now */ begin immediate", "END", true),
            ("SAVEPOINT s", "ROLLBACK", false),
            ("SAVEPOINT s", "RELEASE s", true),
        ] {
            let (name, cell) = (tenant.application.name, &format!("{begin} and {end}"));
            let before = tenant.transfers(cell).await;
            let said = tenant.order(&format!("write {begin}")).await;
            if said == "ok" {
                for (change, id) in [(-10, 1), (10, 2)] {
                    let order = format!("write UPDATE accounts SET n = n + {change} WHERE id = {id}");
                    assert_eq!(tenant.order(&order).await, "ok", "{name}, {cell}");
                    assert_eq!(tenant.transfers(cell).await, before, "{name}, {cell}");
                }
                assert_eq!(tenant.order(&format!("write {end}")).await, "ok", "{name}, {cell}");
            } else {
                assert!(said.contains("closes the stream"), "{name}, {cell}: {said}");
            }
            let made = tenant.transfers(cell).await - before;
            assert_eq!(made, i64::from(commits && said == "ok"), "{name}, {cell}");
            tenant.goes_on(cell, false).await;
        }
    });
    join_all(rows).await;
}

/// Knex's driver never reconnects.
fn reconnects(name: &str) -> bool {
    !name.starts_with("knex")
}

#[tokio::test]
async fn every_client_that_reconnects_survives_a_lost_request_at_every_point() {
    at_every_point(Fault::LostRequest, reconnects).await;
}

#[tokio::test]
async fn every_client_that_reconnects_survives_a_lost_network_at_every_point() {
    at_every_point(Fault::LostNetwork, reconnects).await;
}
