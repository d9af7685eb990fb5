//! The catalog's leader is lost, and its successor is slow to dial or knows little of the nodes.

use futures::future::join_all;
use tidewell_faults::lab::NodeId;
use tidewell_faults::scene::Scene;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::Database;
use tokio::time::{Duration, timeout};

use crate::slow_logs::{AWAKE, SMALL, create};
use crate::{api, play_without_detours};

#[test]
fn a_wake_does_not_go_back_to_the_lost_leader() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, mut catalog) = (&scene.lab, scene.lab.role("catalog"));
        let shops = join_all((0..24).map(async |number| {
            let name = format!("shop-{number}");
            let shop = create(lab, &name).await;
            api(lab, 0).suspend(&name).await;
            shop
        }));
        let shops = shops.await;
        let leader = patiently(|| lab.leader_among(&catalog)).await.unwrap();
        catalog.retain(|member| *member != leader);
        lab.network.slow_links(&lab.role("compute"), &catalog, 150, None);
        catalog.iter().for_each(|member| lab.network.reset(*member));
        lab.pause(leader);
        sleep_ms(8000).await;
        let wakes = join_all(shops.iter().map(|shop| shop.run(SMALL)));
        timeout(Duration::from_secs(4), wakes).await.expect("a wake waits for the lost leader");
        scene.heal().await;
    });
}

/// Keeps a database busy on a compute that runs for only 50 ms between these stalls.
async fn starve(scene: &Scene, shop: &Database, compute: NodeId, stalls_ms: impl Iterator<Item = u64>) {
    let stalls = async {
        for stall_ms in stalls_ms {
            scene.lab.pause(compute);
            sleep_ms(stall_ms).await;
            scene.lab.resume(compute);
            sleep_ms(50).await;
        }
    };
    let writes = async {
        loop {
            shop.run(SMALL).await;
        }
    };
    tokio::select! {
        () = stalls => {}
        () = writes => {}
    }
}

#[test]
fn a_new_leader_bears_with_a_compute_that_stalls_as_the_last_did() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, mut catalog) = (&scene.lab, scene.lab.role("catalog"));
        let shop = create(lab, "shop").await;
        shop.run(SMALL).await;
        let compute = lab.named(&api(lab, 0).compute_of("shop").await).unwrap();
        let leader = patiently(|| lab.leader_among(&catalog)).await.unwrap();
        catalog.retain(|member| *member != leader);
        starve(&scene, &shop, compute, (1..=9).map(|step| 100 * step)).await;
        tokio::join!(starve(&scene, &shop, compute, [900; 5].into_iter()), async {
            sleep_ms(50).await;
            lab.kill(leader);
        });
        let heir = patiently(|| lab.leader_among(&catalog)).await.unwrap();
        assert_eq!(
            lab.metric(heir, "tidewell_catalog_deaths_total").await,
            Some(1.0),
            "only the leader has died"
        );
        assert_eq!(lab.named(&api(lab, 0).compute_of("shop").await), Some(compute));
        scene.heal().await;
    });
}
