//! Nodes that start on a disk with no room.

use tidewell_faults::sleep_ms;

use crate::play;

#[test]
fn a_node_whose_new_folder_is_on_a_full_disk_waits_for_room() {
    play(async |mut scene| {
        scene.create("db").await;
        let lab = scene.lab.clone();
        for role in ["gateway", "compute", "page"] {
            let node = lab.role(role)[0];
            lab.wipe(node);
            lab.fill_disk(node);
            lab.start_node(node).await;
        }
        sleep_ms(5000).await;
        scene.heal().await;
        scene.conclude().await;
    });
}
