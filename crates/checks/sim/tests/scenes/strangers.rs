//! Clients that have no token.

use futures::future::join_all;

use crate::{api, play_without_detours};

#[test]
fn a_flood_from_one_address_is_told_to_slow_down() {
    play_without_detours(&[], async |scene| {
        let api = api(&scene.lab, 0);
        let shop = api.create("shop").await;
        let (stranger, mut statuses) = (api.with_token("guess").database("shop"), Vec::new());
        for _ in 0..100 {
            let answers = join_all((0..50).map(|_| stranger.script("SELECT 1"))).await;
            statuses.extend(answers.into_iter().map(|answer| answer.unwrap_err().status));
            shop.script("SELECT 1").await.expect("a valid token from the same address passes");
        }
        assert!(statuses.iter().all(|status| [401, 429].contains(status)));
        assert!(statuses.contains(&429), "nothing limits the address");
    });
}
