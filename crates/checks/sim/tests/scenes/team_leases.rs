//! A gateway renews all its teams' leases in one call, and must still hear of each revocation.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Api, Database};

use crate::slow_logs::AWAKE;
use crate::{api, play_without_detours};

/// Rounds cover its lease from now on.
async fn team_in_use(api: &Api, name: &str) -> Database {
    let token = api.post("teams", json!({"name": name})).await["token"].clone();
    let database = api.with_token(token.as_str().unwrap()).create(name).await;
    for _ in 0..3 {
        database.value("SELECT 1").await;
        sleep_ms(1000).await;
    }
    database
}

#[test]
fn a_quiet_teams_request_does_not_wait_for_the_catalog() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, red) = (&scene.lab, team_in_use(&api(&scene.lab, 0), "red").await);
        for _ in 0..3 {
            sleep_ms(10_000).await;
            lab.role("catalog").into_iter().for_each(|member| lab.pause(member));
            let began = Instant::now();
            red.value("SELECT 1").await;
            assert!(began.elapsed() < Duration::from_millis(500), "{:?}", began.elapsed());
            lab.role("catalog").into_iter().for_each(|member| lab.resume(member));
            // A new leader has another list, so the team is read once more.
            for _ in 0..5 {
                sleep_ms(1000).await;
                red.value("SELECT 1").await;
            }
        }
    });
}

#[test]
fn no_round_renews_a_lease_past_a_revocation() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        let (busy, members) = (team_in_use(&near, "busy").await, lab.role("catalog"));
        for event in ["nothing", "cut", "new-leader", "restart"] {
            let revoked = team_in_use(&near, event).await;
            if event != "nothing" {
                lab.network.cut(&[scene.near_gateway()], &members);
            }
            let path = format!("teams/{event}/tokens?keep_database_tokens=true");
            patiently(|| async { far.call("DELETE", &path, Value::Null).await.ok() }).await.unwrap();
            match event {
                "new-leader" => lab.restart(lab.leader_among(&members).await.unwrap()).await,
                "restart" => _ = futures::future::join_all(members.iter().map(|it| lab.restart(*it))).await,
                _ => {}
            }
            scene.heal().await;
            // Rounds go on, while nothing reads the revoked team again.
            for _ in 0..6 {
                busy.value("SELECT 1").await;
                sleep_ms(500).await;
            }
            assert_eq!(
                revoked.execute("SELECT 1", &[]).await.err().map(|it| it.status),
                Some(401),
                "{event}"
            );
        }
    });
}
