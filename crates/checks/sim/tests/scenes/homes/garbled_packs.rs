//! What a restore, a copy and the end of history do with a pack that fails its seals.

use object_store::ObjectStoreExt;
use serde_json::json;
use tidewell_faults::{patiently, sleep_ms};

use super::{NAME, PATIENT, play};
use crate::keys;

#[test]
fn a_restore_takes_no_block_of_free_pages_that_is_known_to_be_damaged() {
    restore_a_garbled_table(true);
}

#[test]
#[should_panic(expected = "the restore has taken the damage")]
fn nor_one_whose_damage_nobody_has_found() {
    restore_a_garbled_table(false);
}

fn restore_a_garbled_table(is_known: bool) {
    play(&["page=--warm-mb=0", "page=--disk-cache-mb=0"], async move |shop| {
        let database = shop.api.database(NAME);
        let hex = database.value("SELECT hex(pad) FROM unused WHERE id = 700").await;
        let part: Vec<_> = (50..70)
            .map(|at| u8::from_str_radix(&hex.as_str().unwrap()[2 * at..][..2], 16).unwrap())
            .collect();
        let before = database.run("DROP TABLE unused").await - 1;
        shop.api.evict(NAME).await;
        for (key, mut bytes) in shop.objects().await {
            if let Some(at) = bytes.windows(part.len()).position(|it| it == part) {
                bytes[at] ^= 1;
                shop.lab.bucket().put(&key, bytes.into()).await.unwrap();
            }
        }
        shop.lose_every_cache().await;
        if is_known {
            shop.fail_an_export().await;
        }
        let restore =
            shop.api.call("POST", &format!("databases/{NAME}/restore"), json!({"position": before})).await;
        assert_eq!(restore.expect_err("the restore has taken the damage").code, "DAMAGED");
    });
}

#[test]
fn remnants_leave_the_store_with_their_pack() {
    const HASTY: &[&str] = &[PATIENT[0], PATIENT[1], "page=--grace-ms=1000"];
    play(HASTY, async |shop| {
        let prefix = format!("db/{}", shop.api.show(NAME).await["id"].as_str().unwrap());
        let remnants = async || {
            keys(shop.lab, &prefix).await.iter().filter(|it| it.as_ref().contains(".saved/")).count()
        };
        shop.warm().await;
        shop.read(200).await;
        sleep_ms(7000).await;
        let (pack, sound) = shop.garble_a_pack().await;
        shop.fail_an_export().await;
        patiently(|| async { (remnants().await > 0).then_some(()) }).await.expect("nothing is saved");
        shop.lab.bucket().put(&pack, sound.into()).await.unwrap();
        let database = shop.api.database(NAME);
        patiently(|| async { database.script("DELETE FROM unused; VACUUM").await.ok() }).await.unwrap();
        shop.api.evict(NAME).await;
        shop.api.call("PATCH", &format!("databases/{NAME}"), json!({"history_ms": 1000})).await.unwrap();
        patiently(|| async { shop.lab.bucket().head(&pack).await.err() }).await.expect("the pack stays");
        sleep_ms(20_000).await;
        assert_eq!(remnants().await, 0);
    });
}

#[test]
#[should_panic(expected = "the copy has taken the damage")]
fn no_copy_is_made_of_a_past_position_whose_export_has_found_damage() {
    play(PATIENT, async |shop| {
        let database = shop.api.database(NAME);
        let past = database.run("DELETE FROM unused").await - 1;
        shop.api.evict(NAME).await;
        let (pack, mut bytes) = shop.largest_pack().await;
        database.run("DELETE FROM a; DELETE FROM b; DELETE FROM c; DELETE FROM d; DELETE FROM e; DELETE FROM f; VACUUM").await;
        shop.api.evict(NAME).await;
        bytes.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
        shop.lab.bucket().put(&pack, bytes.into()).await.unwrap();
        let export =
            shop.api.call("GET", &format!("databases/{NAME}/file?position={past}"), json!(null)).await;
        assert_eq!(export.unwrap_err().code, "DAMAGED");
        database.run("SELECT count(*) FROM a").await;
        sleep_ms(3000).await;
        let copy = json!({"name": "copy", "from": {"database": NAME, "position": past, "copy": true}});
        shop.api.call("POST", "databases", copy).await.expect_err("the copy has taken the damage");
    });
}
