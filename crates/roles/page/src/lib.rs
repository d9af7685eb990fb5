//! The page role: follows the log, serves a page at a position, and turns records into layers in the store.
//!
//! It keeps nothing that the store and the log lack. While the catalog assigns it a database, it has a [`database::Database`] with two
//! tasks: one ingests records, and a keeper uploads, compacts and deletes as [`schedule`] says. Once the catalog
//! releases the database, only cache entries remain.
//!
//! The modules form layers. Each imports only from the rows below its own, and `checks/layers` checks that by this table.
//!
//! | modules | job | shared by all databases |
//! | --- | --- | --- |
//! | `routes`, `assignment` | hands each call to the part that answers it; runs each attached database's task | |
//! | `pages`, `changes`, `history`, `playbooks`, `wakes` | answer other nodes' calls | |
//! | `keeper`, `remains`, `ingest`, `onward`, `fills` | a database's uploads, deletions and records; the pages that follow a read, and those of a fill | |
//! | `station`, `reads`, `reports`, `reclaim`, `purges` | what a keeper or a read needs of the server; work on all databases | |
//! | `vouching`, `lessons`, `loans`, `survey`, `awake` | keep a database's objects confirmed, and its hot set, loans, signposts and share of the tier current | |
//! | `damage` | tells damage from a read that came too late | |
//! | `server` | lists the attached databases, and follows their rows | `Server` |
//! | `guests` | the databases that it only reads, while the catalog is silent | `Guests` |
//! | `database` | one attached database: what its tasks and its readers share | |
//! | `residency` | chooses and copies what the disk keeps of databases, attached or not | `Residents` |
//! | `context`, `verdict`, `pupil`, `absentees`, `templates` | the node, the store and the disk; what each feature remembers | `Context`, `Vouching`, `Lessons` |
//! | `metrics` | the server's metrics | |
//! | `failure`, `footprint`, `memory`, `open_groups`, `options`, `schedule`, `turns` | budgets and rules that need nothing else here | |
//!
//! A row that attaches a database has to start its task. `server` does so through a function that [`run`] gives it.

mod absentees;
mod assignment;
mod awake;
mod changes;
mod context;
mod damage;
mod database;
mod failure;
mod fills;
mod footprint;
mod guests;
mod history;
mod ingest;
mod keeper;
mod lessons;
mod loans;
mod memory;
mod metrics;
mod onward;
mod open_groups;
mod options;
mod pages;
mod playbooks;
mod pupil;
mod purges;
mod reads;
mod reclaim;
mod remains;
mod reports;
mod residency;
mod routes;
mod schedule;
mod server;
mod station;
mod survey;
mod templates;
mod turns;
mod verdict;
mod vouching;
mod wakes;

use tidewell_core::{Guide, TreeShape};
use tidewell_node::{Node, NodeArgs};
use tidewell_wire::fleet::Role;

use crate::context::Context;
pub use crate::options::Options;
use crate::server::Server;

/// `shape` describes the pages of databases that start empty. A stored database carries its own.
pub async fn run(args: NodeArgs, options: Options, shape: TreeShape, guide: Guide) -> anyhow::Result<()> {
    let node = Node::start(args, Role::Page).await?;
    let server = Server::new(Context::new(node.clone(), options, shape, guide)?, assignment::start);
    footprint::watch(server.store.share(), server.options.budget_bytes())?;
    server.tier.withhold();
    // The first wakes would otherwise find the tier empty.
    server.tier.scrub().await;
    node.serve(routes::router(&server))?;
    let reporter = server.clone();
    node.report(move || reports::vitals(&reporter));
    tokio::select! {
        () = node.until_its_era_ends() => match tidewell_node::start_again()? {},
        never = server.absentees.watch(&node, server.options.last_look_ms()) => never,
        never = residency::run(&server.residents) => never,
        never = reports::count_failing(&server) => never,
        never = purges::patrol(&server) => never,
        never = reclaim::run(&server) => never,
        never = server.turns.watch(&server.store, &node.info.name, &server.metrics.upload_failures) => never,
    }
}
