//! Measures the load that each awake database puts on this compute, its page server and its log nodes.
//!
//! Requests pay nothing for it. When the catalog's leader asks, this reads the counts that each database keeps anyway.
//! A load is in small requests a second: on each role, a commit of one row counts as about one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_core::NodeName;
use tidewell_wire::balance::{Burdens, Candidate, SMALL_DATABASE_BYTES, Total, Weigh};
use tidewell_wire::fleet::Role;
use tokio::time::Instant;

use crate::database::{Counts, Database};
use crate::host::Host;

/// Each of these counts as one request.
const SQL_US: f64 = 200.0;
const WRITTEN_BYTES: f64 = 16_384.0;
const FETCHED_PAGES: f64 = 8.0;
/// For a log node, which confirms reads.
const CONFIRMATIONS: f64 = 4.0;
/// For one node, in one answer.
const CANDIDATES_MAX: usize = 512;
/// In pages a second.
const STEADY_FETCHING: f64 = 1.0;
/// About half of what a core can do. Below it, a primary would lose more with its cache than a move could give it.
const BUSY_CORE_LOAD: f64 = 0.5e6 / SQL_US;
/// Pages that would be fetched again in this time anyway are no loss.
const TURNOVER_S: f64 = 60.0;

fn counts(database: &Database) -> Counts {
    let (usage, requests) = (database.usage(), database.activity.lock().admitted() as f64);
    let fetched = database.pages.fetched.load(Relaxed) as f64;
    let (commits, writing) = (usage.commits as f64, usage.bytes_written as f64 / WRITTEN_BYTES);
    let fetching = fetched / FETCHED_PAGES;
    [
        (requests + commits) / 2.0 + usage.cpu_us as f64 / SQL_US + writing + fetching,
        commits + writing + fetching,
        commits + writing + (requests - commits).max(0.0) / CONFIRMATIONS,
        fetched,
    ]
}

pub async fn weigh(host: Arc<Host>, Weigh { round, strained }: Weigh) -> Burdens {
    let (mut burdens, mut warm, me) = (Burdens::new(), Vec::new(), &host.context.node);
    for database in host.all_awake() {
        tokio::task::coop::consume_budget().await;
        let (row, counts) = (database.claim().row(), counts(&database));
        let ([on_compute, on_pages, on_log, fetched], is_steady) =
            database.scales.lock().read(Instant::now(), counts, round);
        let is_primary = database.primary().is_some();
        let segment = row.open_segment().filter(|_| is_primary);
        let members = || segment.into_iter().flat_map(|open| &open.members).map(|member| &member.node);
        let candidate = |role, node: &NodeName, load| {
            let pages = database.pages.versions().tip().page_count;
            let bytes = if role == Role::Log { 0 } else { u64::from(pages) * row.page_size.bytes() as u64 };
            let mut beside = match role {
                Role::Compute => row.replicas.iter().map(|replica| replica.process.node.clone()).collect(),
                Role::Log => members().filter(|member| *member != node).cloned().collect(),
                _ => Vec::new(),
            };
            if bytes > SMALL_DATABASE_BYTES {
                beside.extend(if role == Role::Page {
                    Some(me.info.name.clone())
                } else {
                    row.page_server.clone()
                });
            }
            let home = row.extras.home.clone().filter(|_| role == Role::Page);
            let reads_from_disk = bytes > SMALL_DATABASE_BYTES && fetched > STEADY_FETCHING;
            Candidate { database: row.id, load, bytes, beside, home, reads_from_disk }
        };
        let cached = database.pages.versions().cached_bytes() as f64;
        let is_warm =
            cached - TURNOVER_S * fetched * row.page_size.bytes() as f64 > SMALL_DATABASE_BYTES as f64;
        let duties = [(Role::Compute, &me.info.name, on_compute)]
            .into_iter()
            .chain(row.page_server.iter().map(|server| (Role::Page, server, on_pages)))
            .chain(members().map(|member| (Role::Log, member, on_log)));
        for (role, node, load) in duties {
            let burden = burdens.entry(node.clone()).or_default();
            burden.total += Total::of_one(load);
            if is_primary && is_steady && strained.contains(node) {
                let list = if role == Role::Compute && is_warm { &mut warm } else { &mut burden.candidates };
                list.push(candidate(role, node, load));
            }
        }
    }
    let cores = me.args.thread_count().map_or(1, usize::from) as f64;
    if let Some(own) = burdens.get_mut(&me.info.name).filter(|own| own.total.load > BUSY_CORE_LOAD * cores) {
        own.candidates.append(&mut warm);
    }
    for (node, burden) in &mut burdens {
        burden.candidates.sort_by(|a, b| a.cmp_for_leaving(b, node));
        burden.candidates.truncate(CANDIDATES_MAX);
    }
    burdens
}
