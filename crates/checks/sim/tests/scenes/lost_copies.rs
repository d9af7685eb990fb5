//! A log node that lacks what it is counted for: the list of nodes shows it, and a take-over looks for it elsewhere.

use serde_json::json;
use tidewell_faults::sleep_ms;
use tidewell_testkit::eventually;

use crate::slow_logs::{AWAKE, SMALL, create, members, stop_uploads};
use crate::{api, play_with, play_without_detours};

#[test]
fn a_member_that_misses_a_commit_and_the_close_of_its_segment_is_not_healthy_without_them() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        stop_uploads(lab).await;
        let shop = create(lab, "shop").await;
        // By now its members seldom ask the catalog about it.
        sleep_ms(50_000).await;
        let (api, member) = (api(lab, 0), members(lab, "shop").await[0]);
        lab.network.cut(&[lab.named(&api.compute_of("shop").await).unwrap()], &[member]);
        shop.run("INSERT INTO t VALUES (randomblob(100000))").await;
        eventually("the writer has left it", async || !members(lab, "shop").await.contains(&member)).await;
        sleep_ms(4000).await;
        let is_healthy = api.healthy(Some(&lab.nodes[member].name)).await;
        sleep_ms(300).await;
        assert!(!is_healthy || lab.metric(member, "tidewell_log_live_bytes").await > Some(100_000.0));
    });
}

#[test]
fn commits_that_two_old_disks_have_lost_are_reported_and_saved_by_their_page_server() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let (computes, members) = (lab.role("compute"), members(lab, "shop").await);
        stop_uploads(lab).await;
        for node in &members[..2] {
            lab.save_disk(*node).await;
        }
        // With no spare, the writer keeps its segment.
        lab.role("log")
            .into_iter()
            .filter(|node| !members[..2].contains(node))
            .for_each(|node| lab.kill(node));
        for _ in 0..10 {
            shop.run(SMALL).await;
        }
        sleep_ms(5000).await;
        [&computes, &members[..2]].concat().into_iter().for_each(|node| lab.kill(node));
        members[..2].iter().for_each(|node| lab.put_back_disk(*node));
        for node in [lab.role("log"), computes.clone()].concat() {
            lab.start_node(node).await;
        }

        sleep_ms(1000).await;
        let refusal = shop.execute("SELECT count(*) FROM t", &[]).await.expect_err("it served an old state");
        assert!(refusal.message.contains("lost commits"), "{refusal:?}");
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        eventually("it serves", async || shop.execute("SELECT 1", &[]).await.is_ok()).await;
        shop.run(SMALL).await;
        api(lab, 0).evict("shop").await;
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 11);
        let mut reports = 0.0;
        for compute in computes {
            reports += lab.metric(compute, "tidewell_compute_doubtful_take_overs_total").await.unwrap();
        }
        assert!(reports > 0.0);
    });
}
