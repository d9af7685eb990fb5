//! For tests that line faults up by hand. The verdict comes from [`Scene::conclude`], which reads everything from cold
//! and holds the whole record against the promises.

use std::sync::Arc;

use serde_json::Value;

use crate::lab::{Lab, NodeId};
pub use crate::workload::commit;
use crate::workload::{Database, Operator, Origin, Session};
use crate::{patiently, run};

pub struct Scene {
    pub lab: Arc<Lab>,
    /// Through the first gateway, which is left with the victim.
    pub near: Session,
    /// Through the second, which stays with the rest.
    pub far: Session,
    pub operator: Operator,
    /// To be read from cold at the end.
    pub databases: Vec<Arc<Database>>,
}

impl Scene {
    pub fn new(lab: Arc<Lab>) -> Self {
        let (near, far) = (lab.session.through(0), lab.session.through(1));
        Self { operator: Operator::new(far.clone(), 600_000, 1000), lab, near, far, databases: Vec::new() }
    }

    pub fn near_gateway(&self) -> NodeId {
        self.lab.role("gateway")[0]
    }

    /// An awake database with a few commits, which both gateways have routed to.
    pub async fn create(&mut self, name: &str) -> Arc<Database> {
        let database = self.operator.create(name, Origin::Empty).await.expect("the database is created");
        self.databases.push(database.clone());
        commit(&self.far, &database, 3).await;
        database
    }

    pub async fn delete(&mut self, database: &Database, erase: bool) {
        self.operator.delete_or_erase(database, erase).await;
        self.databases.retain(|other| other.life != database.life);
    }

    /// The nodes that a field of the awake database names, such as `compute`.
    pub async fn serving(&self, database: &Database, field: &str) -> Vec<NodeId> {
        let path = format!("databases/{}", database.name);
        let show = || async {
            self.far.touch(database).await.ok()?;
            let shown = self.far.client.call("GET", &path, Value::Null).await.ok()?;
            let names = shown[field].as_array().cloned().unwrap_or_else(|| vec![shown[field].clone()]);
            let nodes: Option<Vec<_>> = names.iter().map(|name| self.lab.named(name.as_str()?)).collect();
            nodes.filter(|_| shown["state"] == "active")
        };
        patiently(show).await.expect("the database is active")
    }

    pub async fn heal(&self) {
        self.lab.heal().await;
        assert!(self.lab.require_health().await);
    }

    /// A failure leaves the lab's folder behind.
    pub async fn conclude(&self) {
        let report = run::conclude(&self.lab, &self.databases).await.unwrap();
        assert!(report.passed(), "{report}");
        std::fs::remove_dir_all(&self.lab.dir).unwrap();
    }
}
