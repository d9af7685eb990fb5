//! Two catalog disks are lost a moment after a wake that the third member missed, and that no witness has heard of yet.

use tidewell_faults::sleep_ms;

use crate::{Scene, commit, play};

async fn lose_two_disks(mut scene: Scene, empty_one: bool) {
    let (lab, database) = (scene.lab.clone(), scene.create("db").await);
    let members = lab.role("catalog");
    // A heartbeat may tell a log node of the wake in time, so one try would often prove nothing.
    for _ in 0..4 {
        let leader = tidewell_faults::patiently(|| lab.leader_among(&members)).await.unwrap();
        let followers: Vec<_> = members.iter().copied().filter(|member| *member != leader).collect();
        let [other, survivor] = followers[..] else { unreachable!("the catalog has three members") };
        lab.save_disk(leader).await;
        lab.save_disk(other).await;
        commit(&scene.far, &database, 1).await;
        assert!(scene.far.evict_all(&scene.databases).await);
        sleep_ms(3000).await;

        lab.network.cut(&[survivor], &[leader, other]);
        commit(&scene.far, &database, 1).await;
        lab.kill(leader);
        lab.kill(other);
        // Or else the cut would deliver the wake when it heals.
        lab.network.reset(survivor);
        lab.put_back_disk(other);
        if empty_one {
            lab.wipe(leader)
        } else {
            lab.put_back_disk(leader)
        }
        lab.role("compute").into_iter().for_each(|node| lab.kill(node));
        scene.heal().await;
        commit(&scene.far, &database, 1).await;
    }
    scene.conclude().await;
}

#[test]
fn an_empty_disk_and_an_old_one_cost_no_commit() {
    play(|scene| lose_two_disks(scene, true));
}

#[test]
fn two_old_disks_cost_no_commit() {
    play(|scene| lose_two_disks(scene, false));
}
