//! A short run of each kind of episode that a run has only if it asks. The first episode of a kind is its hardest.

use tidewell_faults::check::Report;
use tidewell_faults::nemesis::Episode;
use tidewell_faults::{lab, workload};

use crate::install::install;
use crate::{lab_options, short_load, short_run};

async fn run_of(episode: Episode, load: workload::Options) -> Report {
    short_run(
        lab::Options { episodes: vec![episode], ..lab_options() },
        workload::Options { seconds: 20, ..load },
    )
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn real_clients_commit_whole_transactions_while_their_gateways_are_killed() {
    let (node, ..) = tokio::join!(install("node"), install("python"), install("sync"));
    let load = workload::Options { clients: node.parent().map(Into::into), ..short_load(1) };
    let report = run_of(Episode::LostGateways, load).await;
    let published = ["Python libsql", "@libsql/client", "@libsql/client on a WebSocket"];
    for client in published.into_iter().chain(["Python tidewell", "@tidewell/client"]) {
        for outcome in ["ok", "NO_ANSWER"] {
            assert!(report.counts.contains_key(&format!("write through {client}: {outcome}")), "{report}");
        }
    }
    for client in ["@libsql/client", "Python libsql", "@tursodatabase/sync", "pyturso"] {
        assert!(report.counts.contains_key(&format!("pull through {client}: ok")), "{report}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_lost_catalog_disks_cost_no_commit() {
    let report = run_of(Episode::LostCatalogDisks, short_load(2)).await;
    assert!(report.counts.contains_key("losses of the catalog"), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_is_refused_for_overload_never_commits_while_computes_are_killed() {
    let report = run_of(Episode::Overloads, workload::Options { rate: 50.0, ..short_load(7) }).await;
    assert!(report.counts.contains_key("write: OVERLOADED"), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hot_writer_builds_on_no_wrong_page_from_its_disk_cache() {
    let report = run_of(Episode::BadDiskCaches, workload::Options { rate: 50.0, ..short_load(8) }).await;
    for mishap in ["Damage", "Restore", "TakeOver"] {
        assert!(report.counts.contains_key(&format!("disk caches in use at: {mishap}")), "{report}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_awake_database_outlasts_the_catalog_and_its_page_server() {
    run_of(Episode::CatalogOutages, short_load(9)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_awake_database_outlasts_restarts_of_its_page_servers_without_the_catalog() {
    run_of(Episode::RestartsInOutages, short_load(10)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_forgotten_wake_costs_no_commit() {
    let report = run_of(Episode::ForgetfulCatalog, short_load(4)).await;
    assert!(report.counts.contains_key("losses of the catalog"), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_errors_during_a_rebuild_cost_no_commit_and_no_revocation() {
    let report = run_of(Episode::TroubledRebuild, short_load(3)).await;
    assert!(report.counts.contains_key("losses of the catalog"), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn going_on_after_a_power_cut_costs_no_commit() {
    run_of(Episode::PowerCuts, short_load(5)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rebuild_from_an_old_bucket_fails_closed() {
    let report = run_of(Episode::OldBucket, short_load(3)).await;
    assert!(report.counts.contains_key("losses of the catalog"), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upgrade_among_faults_costs_no_commit_and_ends() {
    run_of(Episode::Upgrades, short_load(6)).await;
}
