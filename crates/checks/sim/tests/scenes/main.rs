//! Faults that are lined up by hand, on simulated machines. So waiting is cheap, and a failure repeats.

mod arrivals;
mod balance;
mod beginnings;
mod budgets;
mod busy_database;
mod busy_pulls;
mod catalog_outages;
mod clock_jumps;
mod cold_pages;
mod cold_writers;
mod copied_disks;
mod cut_off;
mod damaged_records;
mod deletions;
mod departed_clients;
mod detours;
mod disk_caches;
mod doubtful_wakes;
mod expired_rewinds;
mod five_members;
mod forgetful_catalog;
mod forgotten_rewinds;
mod forgotten_terms;
mod full_databases;
mod full_disks;
mod half_roll_overs;
mod hand_overs;
mod heads;
mod held_up_calls;
mod holds;
mod holes;
mod homes;
mod hot_writers;
mod lagging_survivor;
mod large_catalogs;
mod left_options;
mod links;
mod local_copies;
mod lone_commits;
mod long_waits;
mod lost_copies;
mod lost_decisions;
mod lost_leaders;
mod lost_uploads;
mod lost_zones;
mod migrations;
mod misled_rebuilds;
mod needed_waits;
mod node_names;
mod old_buckets;
mod old_clusters;
mod old_disks;
mod old_disks_under_a_writer;
mod old_replicas;
mod old_usage;
mod orderly_stops;
mod passing_names;
mod power_cuts;
mod previews;
mod rebuilds;
mod repeated_writes;
mod signing_keys;
mod size_limits;
mod slow_logs;
mod snapshots;
mod sound_restarts;
mod space;
mod stalled_storage;
mod stops;
mod storms;
mod strangers;
mod team_leases;
mod templates;
mod troubled_stores;
mod two_histories;
mod unfinished_uploads;
mod upgrades;
mod vectors;
mod witnesses;
mod zombies;
mod zones;

use std::ops::Range;

use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::path::Path as Key;
use tidewell_faults::client::Transport::Pipeline;
use tidewell_faults::lab::{self, Lab};
use tidewell_faults::model::{Change, KEYS, PAD_BYTES_MAX};
use tidewell_faults::patiently;
use tidewell_faults::scene::{Scene, commit};
use tidewell_faults::workload::{Database, Session, Style};
use tidewell_sim::{Run, defaults, start_lab};
use tidewell_testkit::Api;

fn play(script: impl AsyncFnOnce(Scene) + Send + 'static) {
    play_with(&[], script)
}

/// Each option is as in `page=--grace-ms=100`. Half of the seeds run with detours on, as nodes do by default.
fn play_with(node_options: &'static [&str], script: impl AsyncFnOnce(Scene) + Send + 'static) {
    stage(0..4, |seed| seed % 4 >= 2, node_options, script)
}

/// For a scene that needs each of its cuts to hold, which one that leaves a way round would not.
fn play_without_detours(node_options: &'static [&str], script: impl AsyncFnOnce(Scene) + Send + 'static) {
    stage(0..2, |_| false, node_options, script)
}

fn stage(
    seeds: Range<u64>,
    has_detours: fn(u64) -> bool,
    node_options: &'static [&str],
    script: impl AsyncFnOnce(Scene) + Send + 'static,
) {
    let detours_everywhere = Run::assigned().is_some_and(|(seed, _)| has_detours(seed));
    tidewell_sim::scene(seeds, async move |dir| {
        let roles =
            ["gateway", "compute", "log", "page", "catalog"].into_iter().filter(|_| !detours_everywhere);
        let direct = roles.map(|role| format!("{role}=--no-detours"));
        let node_option = node_options.iter().map(|option| option.to_string()).chain(direct).collect();
        let options = lab::Options { power_loss: true, detours_everywhere, node_option, ..defaults() };
        let lab = start_lab(dir, &options, false).await.unwrap();
        // The catalog lists a node as healthy a moment before the others hear of it, and many scenes need them all in use.
        tidewell_faults::sleep_ms(250).await;
        script(Scene::new(lab)).await
    })
}

/// For SQL of a test's own, which is left out of the record.
fn api(lab: &Lab, gateway: usize) -> Api {
    let client = lab.session.client.through(gateway);
    Api::new(&client.gateways()[0], client.token())
}

async fn keys(lab: &Lab, folder: &str) -> Vec<Key> {
    lab.bucket().list(Some(&folder.into())).map_ok(|object| object.location).try_collect().await.unwrap()
}

/// Gives the database a few megabytes, so that reading it takes many pages.
async fn fill(session: &Session, database: &Database) {
    fill_with(session, database, PAD_BYTES_MAX / 4).await
}

async fn fill_with(session: &Session, database: &Database, bytes: u64) {
    for first in (0..KEYS).step_by(128) {
        let changes = vec![Change { keys: first..first + 128, bytes }];
        let write = || async { session.write(database, changes.clone(), Style::Batch, Pipeline).await.ok() };
        patiently(write).await.expect("the database commits");
    }
}
