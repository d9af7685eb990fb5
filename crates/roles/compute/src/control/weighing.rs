//! Measures the load that each awake database puts on this compute, its page server and its log nodes.
//!
//! Requests pay nothing for it. When the catalog's leader asks, this reads the counts that each database keeps anyway.
//! A load is in small requests a second: on each role, a commit of one row counts as about one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_core::NodeName;
use tidewell_wire::balance::{Candidate, HEAVY_LOAD, SMALL_DATABASE_BYTES, Total, Weigh, Weighing, work_of};
use tidewell_wire::fleet::Role;
use tidewell_wire::row::Usage;
use tokio::time::Instant;

use crate::database::{Counts, Database};
use crate::host::Host;
use crate::pages::Pages;

/// So many pages that memory lacked count as one request.
const MISSED_PAGES: f64 = 8.0;
/// For one node, in one answer.
const LIGHT_CANDIDATES_MAX: usize = 512;
/// In pages a second.
const STEADY_MISSING: f64 = 1.0;
/// In bytes a second. The end of a fill trickles on for long.
const FILLING: f64 = 1e6;
/// Pages that would be fetched again in this time anyway are no loss.
const TURNOVER_S: f64 = 60.0;

/// A fill is no load, since it ends. It would make a writer that has just moved seem twenty times as heavy.
fn counts(database: &Database) -> Counts {
    let Pages { fetched, filled, recalled, .. } = &*database.pages;
    let [filled, fetched, recalled] = [filled, fetched, recalled].map(|count| count.load(Relaxed) as f64);
    let (fetched, requests) = (fetched - filled, database.activity.lock().admitted());
    let [on_compute, on_pages, on_log] = work_of(&Usage { requests, ..database.usage() });
    [
        on_compute + (fetched + recalled) / MISSED_PAGES,
        on_pages + fetched / MISSED_PAGES,
        on_log,
        fetched,
        filled,
        recalled,
    ]
}

pub async fn weigh(host: Arc<Host>, question: Weigh) -> Option<Weighing> {
    tokio::spawn(weigh_all(host, question)).await.ok()
}

async fn weigh_all(host: Arc<Host>, Weigh { round, strained }: Weigh) -> Weighing {
    let (Weighing { mut burdens, mut heavy }, me) = (Weighing::default(), &host.context.node);
    let is_half_busy = host.is_half_busy();
    for database in host.all_awake() {
        tokio::task::coop::consume_budget().await;
        let (row, counts) = (database.claim().row(), counts(&database));
        let ([on_compute, on_pages, on_log, fetched, filled, recalled], is_steady) =
            database.scales.lock().read(Instant::now(), counts, round);
        let page_bytes = row.page_size.bytes() as f64;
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
            let is_filling = filled * page_bytes > FILLING;
            let is_reading = is_filling || role == Role::Page && fetched > STEADY_MISSING;
            let reads_from_disk = bytes > SMALL_DATABASE_BYTES && is_reading;
            Candidate { database: row.id, load, bytes, beside, home, reads_from_disk }
        };
        let cached = database.pages.versions().cached_bytes() as f64;
        let is_warm = cached - TURNOVER_S * fetched * page_bytes > SMALL_DATABASE_BYTES as f64;
        let waits_for_disk = recalled > STEADY_MISSING && database.activity.lock().has_backlog();
        // It would lose more with its cache than a move could give it.
        let keeps_compute = is_warm && !is_half_busy && !waits_for_disk;
        let duties = [(Role::Compute, &me.info.name, on_compute)]
            .into_iter()
            .chain(row.page_server.iter().map(|server| (Role::Page, server, on_pages)))
            .chain(members().map(|member| (Role::Log, member, on_log)));
        for (role, node, load) in duties {
            let burden = burdens.entry(node.clone()).or_default();
            burden.total += Total::of_one(load);
            if load >= HEAVY_LOAD {
                *heavy.entry(node.clone()).or_default() += Total::of_one(load);
            }
            if is_primary && is_steady && strained.contains(node) && !(role == Role::Compute && keeps_compute)
            {
                burden.candidates.push(candidate(role, node, load));
            }
        }
    }
    for (node, burden) in &mut burdens {
        burden.candidates.sort_by(|a, b| a.cmp_for_leaving(b, node));
        // Light ones that may have to stay mustn't crowd the heavy ones out.
        let mut light = 0..;
        burden.candidates.retain(|it| it.load >= HEAVY_LOAD || light.next() < Some(LIGHT_CANDIDATES_MAX));
    }
    Weighing { burdens, heavy }
}
