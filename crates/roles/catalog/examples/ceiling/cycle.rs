//! The pretended nodes, and what one database's wake, suspend and upload ask of the catalog.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use tidewell_core::{
    DatabaseId, DiskId, Handle, HeadRef, Incarnation, NodeName, ObjectRef, Position, SegmentId,
};
use tidewell_net::{Identity, Network, Router};
use tidewell_node::Catalog;
use tidewell_wire::Ping;
use tidewell_wire::catalog::{Change, Command, Premises, Route, RowsChanged, Switch};
use tidewell_wire::fleet::{FleetVersion, HEARTBEAT_INTERVAL, Heartbeat, ListNodes, NodeInfo, Role, Vitals};
use tidewell_wire::row::{Member, Owner, Process, Row, Segment, Usage};

use crate::members::Members;

const ROLES: [Role; 3] = [Role::Compute, Role::Page, Role::Log];
const INCARNATION: Incarnation = Incarnation(1);
/// A prime, so that stepping by it visits every row before any comes again.
const STRIDE: u64 = 1_000_003;

pub struct Fleet {
    /// One client for each pretended node.
    clients: Vec<Catalog>,
    rows: u64,
    turns: AtomicU64,
}

fn node_name(role: Role, number: usize) -> NodeName {
    format!("{}-{number}", role.as_str()).as_str().into()
}

fn row_name(row: u64) -> String {
    format!("customer-database-{row}")
}

fn head(database: DatabaseId, position: Position) -> HeadRef {
    let key = format!("db/{database}/1-{:016x}", rand::random::<u64>());
    let object = ObjectRef { key, length: 1 << 20, checksum: rand::random() };
    HeadRef {
        object,
        position,
        floor: Position(0),
        page_count: 1 << 20,
        stored_bytes: 3 << 30,
        due: None,
        signposts: None,
        hot_set: None,
    }
}

async fn beat(catalog: Catalog, info: NodeInfo, mut interval: Duration) {
    let mut known = FleetVersion::default();
    tokio::time::sleep(interval.mul_f64(rand::random())).await;
    loop {
        // It claims to hold everything, or the leader would ask it to recover databases.
        let vitals = Vitals { ready: true, databases: u64::MAX, ..Vitals::default() };
        let heartbeat =
            Heartbeat { info: info.clone(), vitals, links: Default::default(), stall: Duration::ZERO, known };
        if let Ok(reply) = catalog.call(&heartbeat).await {
            (known, interval) = (reply.update.version, reply.interval);
        }
        tokio::time::sleep(interval).await;
    }
}

impl Fleet {
    pub async fn start(members: &Members, nodes: usize, rows: u64) -> anyhow::Result<Self> {
        let mut clients = Vec::new();
        for number in 0..nodes {
            let role = ROLES[number % ROLES.len()];
            let name = node_name(role, number / ROLES.len());
            let process = Process { node: name.clone(), incarnation: INCARNATION };
            let network = Network::new(Identity {
                versions: Default::default(),
                process,
                keys: tidewell_net::Keys::of_secrets(&[&members.credentials.secret], None),
                plaintext: true,
            });
            network.route(Router::new().call(|Ping| async { INCARNATION }).call(|_: RowsChanged| async {}));
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
            let (address, machine) = (listener.local_addr()?.to_string(), name.to_string());
            network.listen(listener);
            let catalog = Catalog::new(network, &members.addresses);
            let info = NodeInfo {
                name,
                role,
                address,
                machine,
                zone: None,
                incarnation: INCARNATION,
                disk: DiskId(1),
            };
            tokio::spawn(beat(catalog.clone(), info, HEARTBEAT_INTERVAL));
            clients.push(catalog);
        }
        Ok(Self { clients, rows, turns: AtomicU64::new(0) })
    }

    fn client(&self) -> &Catalog {
        &self.clients[rand::random_range(0..self.clients.len())]
    }

    /// A refusal is expected only of a command that a lost leader made the client send twice.
    async fn command(&self, command: Command) -> Row {
        self.client().call(&command).await.expect("the catalog answers").row.expect("the row exists")
    }

    pub async fn create(&self, row: u64) {
        let id = DatabaseId::random();
        let row = Row { head: Some(head(id, Position(0))), ..Row::new(id, row_name(row)) };
        self.command(Command::Create { row: Box::new(row), branch_of: None }).await;
    }

    pub async fn wait_until_healthy(&self, name: &str) {
        let healthy = async || self.client().call(&ListNodes).await.unwrap_or_default();
        while !healthy().await.iter().any(|node| node.healthy && node.state.info.name.as_str() == name) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// Gives the time that the route and the wake took.
    async fn cycle(&self) -> Duration {
        let name = row_name(self.turns.fetch_add(1, Ordering::Relaxed) * STRIDE % self.rows);
        let started = Instant::now();
        let routed =
            self.client().call(&Route { name, replica: false, gateway: Some("gateway-1".into()) }).await;
        let placement = routed.expect("the catalog answers").expect("the row exists");
        let (Row { id: database, term, position, .. }, id) = (placement.row, SegmentId::random());
        let switch = |term, change| Command::Switch(Box::new(Switch { database, term, change }));

        let (log_nodes, first) = (self.clients.len() / ROLES.len(), rand::random::<u16>() as usize);
        let members = [0, 1, 2].map(|step| Member {
            node: node_name(Role::Log, (first + step) % log_nodes),
            handle: Handle::random(),
            disk: DiskId(1),
            incarnation: INCARNATION,
        });
        let segment =
            Segment { id, term: term.next(), first: position.next(), end: None, members, copies: Vec::new() };
        let process = Process { node: placement.compute, incarnation: INCARNATION };
        let owner = Owner { process, claim: rand::random(), taking_over: false };
        let row = self
            .command(switch(term, Change::Wake { owner, segment, page_server: placement.page_server }))
            .await;
        assert_eq!(row.open_segment().map(|open| open.id), Some(id));
        let took = started.elapsed();

        let usage = Usage {
            awake_ms: 30_000,
            bytes_sent: 2000,
            active_us: 5000,
            cpu_us: 900,
            wakes: 1,
            commits: 1,
            bytes_written: 200,
            rows_read: 10,
            rows_written: 1,
            requests: 2,
            errors: 0,
        };
        let end = position.next();
        let row = self
            .command(switch(row.term, Change::Suspend { replaces: id, end, page_count: 1 << 20, usage }))
            .await;
        let (generation, replaces) = (row.generation, row.head.map(|head| head.object));
        let row = self
            .command(Command::SwapHead {
                database,
                generation,
                replaces,
                head: head(database, end),
                premises: Premises::new(&row.settings, &[]),
            })
            .await;
        assert_eq!((row.uploaded(), row.page_server), (end, None));
        took
    }

    /// Gives the wakes' times in microseconds, and how many cycles ended.
    pub async fn run(self: &Arc<Self>, clients: usize, time: Duration) -> (Histogram<u64>, u64) {
        let end = Instant::now() + time;
        let client = |fleet: Arc<Self>| async move {
            let mut times = Vec::new();
            while Instant::now() < end {
                times.push(fleet.cycle().await);
            }
            times
        };
        let mut wakes = Histogram::new(3).expect("three digits are allowed");
        for times in futures::future::join_all((0..clients).map(|_| tokio::spawn(client(self.clone())))).await
        {
            times.expect("every answer was right").iter().for_each(|time| wakes += time.as_micros() as u64);
        }
        let cycles = wakes.len();
        (wakes, cycles)
    }
}
