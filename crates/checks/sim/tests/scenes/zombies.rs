//! A node that is paused or cut off with requests in its hands, is replaced, and comes back.
//!
//! One gateway is left with the zombie and hears nothing of its replacement, so it keeps sending it requests. An
//! acknowledgement from the zombie would put two states at one position, and a read from it would be stale.

use std::sync::Arc;

use tidewell_faults::client::Transport::{Cursor, Pipeline};
use tidewell_faults::lab::{NodeId, UPLOAD_AGE_MS};
use tidewell_faults::model::{Change, KEYS};
use tidewell_faults::record::Source;
use tidewell_faults::workload::{Database, Session, Style};
use tidewell_faults::{patiently, sleep_ms};
use tokio::task::JoinSet;

use crate::{Scene, commit, play};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Zombie {
    Compute,
    PageServer,
    CatalogLeader,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Paused,
    CutOff,
}

/// What has happened by the time that the zombie is back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Meanwhile {
    TakeOver,
    FullSuspend,
    LogNodesRestarted,
    DeleteAndCreate,
    EraseAndCreate,
}

async fn haunt(mut scene: Scene, zombie: Zombie, way: Way) {
    use Meanwhile::*;
    for (round, meanwhile) in
        [TakeOver, FullSuspend, LogNodesRestarted, DeleteAndCreate, EraseAndCreate].into_iter().enumerate()
    {
        scene.far.record.note(format!("{zombie:?} {way:?} across {meanwhile:?}"));
        let database = scene.create(&format!("db-{round}")).await;
        haunt_once(&mut scene, database, zombie, way, meanwhile).await;
    }
    scene.conclude().await;
}

async fn haunt_once(
    scene: &mut Scene,
    database: Arc<Database>,
    zombie: Zombie,
    way: Way,
    meanwhile: Meanwhile,
) {
    let lab = scene.lab.clone();
    let (logs, catalog) = (lab.role("log"), lab.role("catalog"));
    commit(&scene.near, &database, 1).await;
    let compute = scene.serving(&database, "compute").await[0];
    let victim = match zombie {
        Zombie::Compute => compute,
        Zombie::PageServer => scene.serving(&database, "page_server").await[0],
        Zombie::CatalogLeader => patiently(|| lab.leader_among(&catalog)).await.expect("a member leads"),
    };
    // The compute stays with each zombie, since it is the one that would believe it.
    let side = [victim, compute, scene.near_gateway()];
    let mut requests = JoinSet::new();
    let slow = Style::Interactive { begin: "BEGIN", think_ms: 2000, end: "COMMIT" };
    if zombie == Zombie::PageServer {
        // Give it an upload to be in the middle of: it has commits to upload, and the store hears it late.
        lab.network.cut_one_way(&[victim], &lab.role("store"));
        commit(&scene.near, &database, 3).await;
        sleep_ms(UPLOAD_AGE_MS * 3 / 2).await;
    }

    lab.network.cut(&side, &lab.except(&side));
    ask(&mut requests, &scene.near, &database, Style::Batch);
    if zombie == Zombie::CatalogLeader {
        let (near, database) = (scene.near.clone(), database.clone());
        requests.spawn(async move { _ = near.suspend(&database, true).await });
    }
    sleep_ms(100).await;
    ask(&mut requests, &scene.near, &database, slow);
    if way == Way::Paused {
        lab.pause(victim);
    }

    commit(&scene.far, &database, 3).await;
    assert_replaced(scene, &database, zombie, victim).await;
    let mut current = database.clone();
    match meanwhile {
        Meanwhile::TakeOver => {}
        Meanwhile::FullSuspend | Meanwhile::LogNodesRestarted => {
            let suspend = || async { scene.far.suspend(&database, false).await.then_some(()) };
            patiently(suspend).await.expect("the database is suspended");
            patiently(|| forgotten(scene)).await.expect("the log nodes forget it");
            if meanwhile == Meanwhile::LogNodesRestarted {
                for log in &logs {
                    lab.restart(*log).await;
                }
            }
        }
        Meanwhile::DeleteAndCreate | Meanwhile::EraseAndCreate => {
            scene.delete(&database, meanwhile == Meanwhile::EraseAndCreate).await;
            current = scene.create(&database.name).await;
        }
    }

    // It reaches the log nodes and the store before the catalog can tell it anything.
    ask(&mut requests, &scene.near, &current, Style::Batch);
    lab.resume(victim);
    lab.network.join(&side, &[logs, lab.role("store")].concat());
    sleep_ms(700).await;
    ask(&mut requests, &scene.near, &current, Style::Single);
    sleep_ms(300).await;
    scene.heal().await;
    requests.join_all().await;
    commit(&scene.near, &current, 1).await;
    assert!(scene.far.evict_all(&[current]).await);
}

/// Starts a write, and reads from the primary and from a replica.
fn ask(requests: &mut JoinSet<()>, session: &Session, database: &Arc<Database>, style: Style) {
    let (session, database) = (session.clone(), database.clone());
    requests.spawn(async move {
        let replica = Source::Replica { min_position: Some(database.newest()) };
        let _ = tokio::join!(
            session.read(&database, Source::Primary, 0..KEYS, Pipeline),
            session.read(&database, Source::Primary, 0..KEYS, Cursor),
            session.read(&database, replica, 0..KEYS, Pipeline),
            session.write(&database, vec![Change { keys: 0..4, bytes: 3000 }], style, Pipeline),
        );
    });
}

async fn assert_replaced(scene: &Scene, database: &Database, zombie: Zombie, victim: NodeId) {
    let others: Vec<_> = scene.lab.role("catalog").into_iter().filter(|member| *member != victim).collect();
    let replaced = || async {
        match zombie {
            Zombie::Compute => scene.serving(database, "compute").await != [victim],
            Zombie::PageServer => scene.serving(database, "page_server").await != [victim],
            Zombie::CatalogLeader => scene.lab.leader_among(&others).await.is_some(),
        }
        .then_some(())
    };
    patiently(replaced).await.expect("the zombie is replaced");
}

async fn forgotten(scene: &Scene) -> Option<()> {
    for log in scene.lab.role("log") {
        (scene.lab.metric(log, "tidewell_log_segments").await? == 0.0).then_some(())?;
    }
    Some(())
}

#[test]
fn a_paused_compute_acknowledges_nothing_and_reads_nothing_stale() {
    play(|scene| haunt(scene, Zombie::Compute, Way::Paused));
}

#[test]
fn a_cut_off_compute_acknowledges_nothing_and_reads_nothing_stale() {
    play(|scene| haunt(scene, Zombie::Compute, Way::CutOff));
}

#[test]
fn a_paused_page_server_serves_and_publishes_nothing_old() {
    play(|scene| haunt(scene, Zombie::PageServer, Way::Paused));
}

#[test]
fn a_cut_off_page_server_serves_and_publishes_nothing_old() {
    play(|scene| haunt(scene, Zombie::PageServer, Way::CutOff));
}

#[test]
fn a_paused_catalog_leader_decides_nothing() {
    play(|scene| haunt(scene, Zombie::CatalogLeader, Way::Paused));
}

#[test]
fn a_cut_off_catalog_leader_decides_nothing() {
    play(|scene| haunt(scene, Zombie::CatalogLeader, Way::CutOff));
}
