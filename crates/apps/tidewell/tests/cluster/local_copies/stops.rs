//! A frame, once sent, never changes, and a generation ends only when it must.

use super::*;

const FRAME_BYTES: usize = 24 + PAGE_BYTES;

async fn frames_from(client: &Client, generation: u64, first: usize) -> Vec<[u8; FRAME_BYTES]> {
    let request = client.request("GET", &format!("/db/shop/sync/{generation}/{first}/{}", first + 128));
    Api::send(request).await.unwrap().bytes().await.unwrap().as_chunks().0.into()
}

#[tokio::test]
async fn a_frame_keeps_its_bytes_through_commits_new_replicas_and_sleep() {
    let shop = Shop::open().await;
    let [mut copy, _] = shop.copies().await;
    let (generation, mut sent) = (copy.generation, Vec::new());
    for commits in [1, 3, 130, 1] {
        shop.commit(commits).await;
        sent.extend(frames_from(&shop.client, generation, sent.len() + 1).await);
        assert_eq!(shop.copies().await[0].generation, generation, "the generation has ended");
    }
    shop.commit(1).await;
    shop.api.evict("shop").await;
    copy.pull(&shop.client, "shop").await.unwrap();
    let again = frames_from(&shop.client, generation, 1).await;
    assert!(again.len() > sent.len());
    assert!(sent.iter().zip(again).all(|(old, new)| old[24..] == new[24..]), "a frame has changed");
}

#[tokio::test]
async fn a_new_token_joins_a_generation_without_its_deleted_rows() {
    let shop = Shop::open().await;
    let mut copies = shop.copies().await;
    for ending in ["", "; VACUUM"] {
        shop.add(1, "'secret'").await;
        shop.add(3, &repeated("secret", 4000)).await;
        shop.catch_up(&mut copies).await;
        shop.database.run(&format!("DELETE FROM notes{ending}")).await;
        let (reader, [mut new, _]) = (shop.reader().await, LocalCopy::both());
        new.pull(&reader, "shop").await.unwrap();
        assert_eq!(new.generation, copies[0].generation);
        let file = frames_from(&reader, new.generation, 1).await.concat();
        assert!(!holds(&LocalCopy { file, ..new.clone() }, "secret"));
        shop.catch_up(&mut [new]).await;
    }
}

#[tokio::test]
async fn a_first_pull_commits_nothing_older_than_the_first_file() {
    let shop = Shop::open().await;
    let [mut copy, _] = shop.copies().await;
    for _ in 0..5 {
        shop.commit(1).await;
        copy.pull(&shop.client, "shop").await.unwrap();
    }
    shop.copies().await;
    let frames = frames_from(&shop.client, copy.generation, 1).await;
    assert_eq!(frames.iter().position(|frame| frame[4..8] != [0; 4]), Some(copy.frames - 1));
}
