//! Many branches of one template: what they cost, and what they keep when their siblings, their template or the catalog go.

use std::ops::Range;

use futures::future::join_all;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Api, eventually};

use crate::rebuilds::rebuild_from;
use crate::{api, keys, play_with, play_without_detours};

const SHORT_GRACE: &[&str] = &["page=--grace-ms=100"];
const OVERWRITE: &str = "UPDATE t SET n = n + 1, pad = randomblob(3000)";
/// For history to expire, and garbage and erased databases to go.
const SETTLE_MS: u64 = 20_000;

/// It keeps no history, so only pins hold its earlier packs. Gives its id.
async fn template(api: &Api) -> String {
    let made = api.post("databases", json!({"name": "template", "history_ms": 0})).await;
    let fill = "CREATE TABLE t AS WITH RECURSIVE r(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM r WHERE i < 400) \
        SELECT 1 AS n, randomblob(3000) AS pad FROM r";
    api.database("template").run(fill).await;
    api.evict("template").await;
    made["id"].as_str().unwrap().to_owned()
}

async fn branch(api: &Api, numbers: Range<u32>) {
    let body = |number| json!({"name": format!("branch-{number}"), "from": {"database": "template"}});
    join_all(numbers.map(|number| api.post("databases", body(number)))).await;
}

/// Makes the packs that its branches use garbage, but for their pins.
async fn overwrite_template(api: &Api) {
    for _ in 0..3 {
        api.database("template").run(OVERWRITE).await;
        api.suspend("template").await;
    }
    sleep_ms(SETTLE_MS).await;
}

async fn is_whole_from_cold(api: &Api, name: &str) {
    api.evict(name).await;
    assert_eq!(api.database(name).value("SELECT sum(n * length(hex(pad))) FROM t").await, 400 * 6000);
}

#[test]
fn branches_share_one_read_of_their_template_until_it_is_evicted() {
    play_without_detours(&["page=--no-hedge"], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        lab.store_faults(json!({"error_rate": 0.0})).await;
        template(&api).await;
        let reads = async || lab.store_total("get").await.unwrap();
        let before = reads().await;
        let sent = async || lab.store_total("bytes_out").await.unwrap();
        let (sent_before, head) =
            (sent().await, api.show("template").await["head"]["object"]["length"].as_u64().unwrap());
        branch(&api, 0..40).await;
        assert!((1..=lab.role("page").len() as u64).contains(&((sent().await - sent_before) / head)));
        // One request reads the head, and two see that the store still has it and its pack.
        assert!((3..=3 * lab.role("page").len() as u64).contains(&(reads().await - before)));

        sleep_ms(1000).await;
        api.evict("template").await;
        let before = reads().await;
        branch(&api, 40..41).await;
        assert_eq!(api.database("branch-40").value("SELECT count(*) FROM sqlite_schema").await, 1);
        assert_eq!(reads().await - before, 3, "the template's head is read again, and the branch's isn't");

        api.evict("branch-0").await;
        let before = reads().await;
        api.database("branch-0").value("SELECT count(*) FROM sqlite_schema").await;
        assert!(reads().await > before, "its head has outlasted its eviction");
    });
}

#[test]
fn no_branch_is_made_of_a_template_that_only_caches_have() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        lab.store_faults(json!({"error_rate": 0.0})).await;
        let id = template(&api).await;
        branch(&api, 0..20).await;
        for key in keys(lab, &format!("db/{id}")).await {
            lab.bucket().delete(&key).await.unwrap();
        }
        sleep_ms(1000).await;
        let body = json!({"name": "late", "from": {"database": "template"}});
        assert_eq!(api.call("POST", "databases", body).await.expect_err("it is made").code, "DAMAGED");
    });
}

#[test]
fn no_branch_is_made_of_a_template_that_has_only_its_head_left() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        lab.store_faults(json!({"error_rate": 0.0})).await;
        let keys = keys(lab, &format!("db/{}", template(&api).await)).await;
        branch(&api, 0..4).await;
        let head = api.show("template").await["head"]["object"]["key"].clone();
        let mut lost = Vec::new();
        for key in keys.into_iter().filter(|key| head != key.as_ref()) {
            lost.push((lab.bucket().get(&key).await.unwrap().bytes().await.unwrap(), key.clone()));
            lab.bucket().delete(&key).await.unwrap();
        }
        sleep_ms(1000).await;
        let body = json!({"name": "late", "from": {"database": "template"}});
        assert_eq!(
            api.call("POST", "databases", body.clone()).await.expect_err("it is made").code,
            "DAMAGED"
        );
        for (bytes, key) in lost {
            lab.bucket().put(&key, bytes.into()).await.unwrap();
        }
        api.post("databases", body).await;
        is_whole_from_cold(&api, "late").await;
    });
}

#[test]
fn the_last_sibling_keeps_the_packs_and_takes_them_with_it() {
    play_with(SHORT_GRACE, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        template(&api).await;
        branch(&api, 0..6).await;
        join_all((1..6).map(async |number| api.erase(&format!("branch-{number}")).await)).await;
        overwrite_template(&api).await;
        is_whole_from_cold(&api, "branch-0").await;
        api.erase("template").await;
        sleep_ms(SETTLE_MS).await;
        is_whole_from_cold(&api, "branch-0").await;
        api.erase("branch-0").await;
        eventually("the bucket is empty", async || keys(lab, "db").await.is_empty()).await;
    });
}

#[test]
fn unwritten_siblings_outlive_a_rebuild_with_no_backup() {
    play_without_detours(SHORT_GRACE, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let template = format!("recovered-{}", template(&api).await);
        branch(&api, 0..4).await;
        rebuild_from(lab, &[]).await;
        scene.heal().await;
        api.post("rebuild/accept", json!({"allow_deletion": true})).await;
        let name = |it: &Value| it["name"].as_str().unwrap().to_owned();
        let mut names: Vec<_> =
            api.get("databases").await["databases"].as_array().unwrap().iter().map(name).collect();
        // The template keeps its name if a page server is visiting it.
        let is_template = |name: &String| *name == template || name == "template";
        names.sort_by_key(|name| !is_template(name));
        assert!(names.len() == 5 && is_template(&names[0]), "{names:?}");
        for pair in names.windows(2) {
            api.erase(&pair[0]).await;
            sleep_ms(SETTLE_MS).await;
            is_whole_from_cold(&api, &pair[1]).await;
        }
    });
}

#[test]
fn a_rebuild_looks_at_a_template_once_for_all_its_branches() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        lab.store_faults(json!({"latency_ms": [1, 1], "error_rate": 0.0})).await;
        template(&api).await;
        branch(&api, 0..60).await;
        // Or their visits after the rebuild would count too.
        lab.network.cut(&lab.role("page"), &lab.role("store"));
        let before = lab.store_total("list").await.unwrap();
        rebuild_from(lab, &[]).await;
        let listings = lab.store_total("list").await.unwrap() - before;
        assert!((60..90).contains(&listings), "{listings} listings");
    });
}

#[test]
fn branches_are_made_though_their_page_servers_die_meanwhile() {
    play_with(SHORT_GRACE, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        template(&api).await;
        lab.store_faults(json!({"latency_ms": [500, 500], "error_rate": 0.0})).await;
        let die = async {
            // They have read the template's head, and are writing the branches'.
            sleep_ms(850).await;
            lab.role("page").into_iter().for_each(|server| lab.kill(server));
        };
        tokio::join!(branch(&api, 0..4), die);
        scene.heal().await;
        overwrite_template(&api).await;
        api.erase("template").await;
        for name in (0..4).map(|number| format!("branch-{number}")) {
            is_whole_from_cold(&api, &name).await;
            api.erase(&name).await;
        }
        eventually("the bucket is empty", async || keys(lab, "db").await.is_empty()).await;
    });
}
