//! The catalog's leader falls silent, and its successor is slow to dial.

use futures::future::join_all;
use tidewell_faults::{patiently, sleep_ms};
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
