//! The awake databases as their computes and page servers know them, and what those do about a lost zone.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::{DatabaseId, NodeName};
use tidewell_net::Router;
use tidewell_wire::balance::WeighApart;
use tidewell_wire::catalog::{LeavePageServer, RowsChanged};
use tidewell_wire::compute::Recover;
use tidewell_wire::page::Flush;
use tidewell_wire::row::Row;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::fleet::{Fleet, Node};

/// How often a read that waits looks whether its page server is dead.
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub struct Awake {
    pub fleet: Arc<Fleet>,
    databases: Mutex<HashMap<DatabaseId, Arc<Database>>>,
    /// How many rows have an owner, a page server, and a member of the open segment, in the zone that is to be lost.
    pub exposed: [AtomicI64; 3],
}

pub struct Database {
    row: watch::Sender<Row>,
    /// Held for a change of segments.
    pub switching: tokio::sync::Mutex<()>,
}

impl Database {
    pub fn row(&self) -> Row {
        self.row.borrow().clone()
    }
}

impl Awake {
    pub fn new(fleet: Arc<Fleet>) -> Arc<Self> {
        Arc::new(Self { fleet, databases: Mutex::default(), exposed: Default::default() })
    }

    pub fn exposure(&self, row: &Row) -> [bool; 3] {
        let is_exposed = |name: &NodeName| self.fleet.node(name).zone == 0;
        [
            row.owner.as_ref().is_some_and(|it| it.taking_over || is_exposed(&it.process.node)),
            row.page_server.as_ref().is_some_and(is_exposed),
            row.open_segment().is_some_and(|open| open.holders().any(is_exposed)),
        ]
    }

    fn count(&self, row: &Row, step: i64) {
        for (count, _) in self.exposed.iter().zip(self.exposure(row)).filter(|(_, is_exposed)| *is_exposed) {
            count.fetch_add(step, Relaxed);
        }
    }

    pub fn learn(&self, row: Row) -> Arc<Database> {
        let new = || {
            let row = Row::new(row.id, String::new());
            Arc::new(Database { row: watch::Sender::new(row), switching: Default::default() })
        };
        let database = self.databases.lock().entry(row.id).or_insert_with(new).clone();
        database.row.send_if_modified(|known| {
            let is_news = row.version > known.version;
            if is_news {
                self.count(known, -1);
                self.count(&row, 1);
                *known = row;
            }
            is_news
        });
        database
    }

    pub fn all(&self) -> Vec<Arc<Database>> {
        self.databases.lock().values().filter(|it| it.row.borrow().owner.is_some()).cloned().collect()
    }

    /// The compute that has it, if that runs.
    pub fn owner(&self, row: &Row) -> Option<&Arc<Node>> {
        let owner = row.owner.as_ref().filter(|it| !it.taking_over)?;
        Some(self.fleet.node(&owner.process.node)).filter(|node| !self.fleet.is_silent(node))
    }

    /// Takes it over unless it has an owner that runs, and then waits until it has a page server that does.
    pub async fn recover(&self, compute: &Node, row: Row) {
        let database = self.learn(row);
        let turn = database.switching.lock().await;
        let row = database.row();
        if row.owner.is_some() && self.owner(&row).is_none() {
            self.learn(self.fleet.take_over(compute, &row).await);
        }
        drop(turn);
        self.read(compute, &database).await;
    }

    pub async fn read(&self, compute: &Node, database: &Database) {
        let (mut rows, mut has_left) = (database.row.subscribe(), false);
        let server = |row: &Row| row.page_server.as_ref().map(|name| self.fleet.node(name));
        let is_served = |row: &Row| server(row).is_none_or(|node| !self.fleet.is_silent(node));
        while timeout(LOOK_EVERY, rows.wait_for(is_served)).await.map(drop).is_err() {
            let row = database.row();
            if server(&row).is_some_and(|node| !node.is_alive()) && !std::mem::replace(&mut has_left, true) {
                let leave = LeavePageServer { database: row.id, generation: row.generation };
                self.learn(compute.insist(&leave).await.expect("the row exists"));
            }
        }
    }

    pub fn routes(self: &Arc<Self>, node: &Arc<Node>) -> Router {
        let (fleet, own) = (&self.fleet, (self.clone(), node.clone()));
        let [told, recovering, flushing] = [own.clone(), own.clone(), own];
        let router = fleet.serve(Router::new(), node, move |RowsChanged(rows)| {
            rows.into_iter().for_each(|row| drop(told.0.learn(row)));
            async {}
        });
        let router = fleet.serve(router, node, |_: WeighApart| async { Some(Default::default()) });
        let router = fleet.serve(router, node, move |Recover(placement)| {
            let (awake, node) = recovering.clone();
            async move {
                awake.recover(&node, placement.row).await;
                Ok(())
            }
        });
        fleet.serve(router, node, move |Flush { database, .. }| {
            let (awake, node) = flushing.clone();
            async move {
                let row = awake.databases.lock()[&database].row();
                Ok(awake.learn(node.upload(&row).await).row())
            }
        })
    }
}
