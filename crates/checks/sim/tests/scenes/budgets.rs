//! Clients loop on a team's databases while a node fails. They must be stopped within the stated overshoot, and the meter must
//! agree with their own count.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::lab::Lab;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Api, Failure};
use tokio::time::Instant;

use crate::slow_logs::AWAKE;
use crate::{api, play, play_without_detours};

const NAMES: [&str; 3] = ["a", "b", "c"];
const BUDGET_BYTES: u64 = 2_000_000;
const OVERSHOOT: Duration = Duration::from_secs(5);

/// The first database is read in the protocol's first version, whose answers the gateway counts.
async fn read(team: &Api, name: &str) -> Result<u64, Failure> {
    let stmt = json!({"sql": "SELECT zeroblob(3000)"});
    let (path, body) = match name {
        "a" => ("v1/execute", json!({"stmt": stmt})),
        _ => ("v3/pipeline", json!({"requests": [{"type": "execute", "stmt": stmt}, {"type": "close"}]})),
    };
    let answer = Api::send(team.request("POST", &format!("/db/{name}/{path}")).json(&body)).await?;
    Ok(answer.bytes().await?.len() as u64)
}

/// `crashes` is how many computes the fault ends.
fn spend_through(crashes: u32, fault: impl AsyncFnOnce(&Lab, &Api) + Send + 'static) {
    play(async move |scene| {
        let (lab, admin) = (&scene.lab, api(&scene.lab, 0));
        let made = admin
            .post("teams", json!({"name": "red", "quota": {"monthly": {"bytes_sent": BUDGET_BYTES}}}))
            .await;
        let team = admin.with_token(made["token"].as_str().unwrap());
        join_all(NAMES.map(|name| team.create(name))).await;
        let (received, spent_at, last_at) = (Cell::new(0), Cell::new(None), Cell::new(Instant::now()));
        let client = async |name| {
            loop {
                match read(&team, name).await {
                    Ok(bytes) => {
                        received.set(received.get() + bytes);
                        last_at.set(Instant::now());
                        spent_at.set(spent_at.get().or((received.get() >= BUDGET_BYTES).then(Instant::now)));
                    }
                    Err(failure) if failure.code == "BLOCKED" => break,
                    Err(_) => {}
                }
                assert!(received.get() < 3 * BUDGET_BYTES, "nothing stops it");
                sleep_ms(100).await;
            }
        };
        let harm = async {
            while received.get() < BUDGET_BYTES * 3 / 4 {
                sleep_ms(100).await;
            }
            fault(lab, &team).await;
        };
        tokio::join!(join_all(NAMES.map(client)), harm);
        let overshoot = last_at.get() - spent_at.get().expect("it was stopped too soon");
        assert!(overshoot <= OVERSHOOT * (1 + crashes), "{overshoot:?}");

        scene.heal().await;
        sleep_ms(90_000).await;
        let totals: Value = admin.get("usage?by=team").await;
        let metered = totals["totals"][0]["bytes_sent"].as_u64().unwrap();
        // Each client reads about 4,200 bytes in 100 ms.
        let lost_max = u64::from(crashes) * OVERSHOOT.as_secs() * 42_000 * NAMES.len() as u64;
        assert!((received.get() - lost_max..=received.get()).contains(&metered), "{metered} of {received:?}");
        eprintln!("overshoot {overshoot:?}, {metered} bytes metered of {}", received.get());
    });
}

#[test]
fn a_budget_stops_looping_clients() {
    spend_through(0, async |_, _| {});
}

#[test]
fn a_budget_stops_them_across_a_computes_crash() {
    spend_through(1, async |lab, team| lab.kill(lab.named(&team.compute_of("b").await).unwrap()));
}

#[test]
fn a_budget_stops_them_while_the_catalog_is_down() {
    spend_through(0, async |lab, _| {
        lab.role("catalog").into_iter().for_each(|member| lab.pause(member));
        sleep_ms(30_000).await;
        lab.role("catalog").into_iter().for_each(|member| lab.resume(member));
    });
}

/// The databases that don't work send no report, so only the pass over the team's rows can tell them.
#[test]
fn a_new_leader_tells_the_rest_of_a_large_team_that_its_budget_is_spent() {
    // Four ops renew so many rows, and the leader ends just after the first.
    const DATABASES: usize = 400;
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, admin, members) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("catalog"));
        let quota = json!({"monthly": {"bytes_sent": BUDGET_BYTES}});
        let made = admin.post("teams", json!({"name": "red", "quota": quota})).await;
        let team = admin.with_token(made["token"].as_str().unwrap());
        let mut rows = Vec::new();
        for first in (0..DATABASES).step_by(20) {
            let wake = async |number| {
                let name = format!("shop-{number}");
                let row = team.post("databases", json!({"name": name})).await;
                team.database(&name).run("SELECT 1").await;
                (row["id"].as_str().unwrap().to_owned(), name)
            };
            rows.extend(join_all((first..first + 20).map(wake)).await);
        }
        // A pass goes by id.
        rows.sort();
        let shops = Vec::from_iter(rows.iter().map(|(_, name)| admin.database(name)));
        let is_halted = async |at: usize| match shops[at].execute("SELECT 1", &[]).await {
            Ok(_) => false,
            Err(failure) if failure.code == "BLOCKED" => true,
            Err(failure) => panic!("{failure:?}"),
        };
        sleep_ms(10_000).await;
        let leader = patiently(|| lab.leader_among(&members)).await.unwrap();
        let followers = Vec::from_iter(members.iter().copied().filter(|member| *member != leader));
        members.iter().for_each(|member| lab.slow_disk(*member, Duration::from_millis(100)));

        shops[0].rows(&format!("SELECT zeroblob({BUDGET_BYTES})")).await;
        while !is_halted(0).await {
            sleep_ms(10).await;
        }
        assert_eq!(lab.leader_among(&[leader]).await, Some(leader));
        lab.kill(leader);
        patiently(|| lab.leader_among(&followers)).await.unwrap();
        sleep_ms(5000).await;
        for at in 0..DATABASES {
            assert!(is_halted(at).await, "row {at} was passed over");
        }
        scene.heal().await;
    });
}
