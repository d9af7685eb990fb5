//! A page server's cache disk stops answering.

use nix::sys::stat::Mode;
use tidewell_testkit::eventually;

use super::random_file;
use crate::start;

#[tokio::test]
async fn reads_go_to_the_store_while_the_cache_disk_hangs() {
    let small = ["page=--cache-mb=16", "page=--ingest-mb=64", "page=--warm-mb=0", "compute=--cache-mb=2"];
    let flags = small.map(|option| ["--node-option", option]).concat();
    let cluster = start(&[&flags[..], &["--page-servers", "1"]].concat()).await;
    let shop = cluster.api().import("shop", random_file(30_000)).await.unwrap();
    let scan = async || assert_eq!(shop.value("SELECT count(hex(x)) FROM t").await, 30_000);
    let folder = cluster.node(&cluster.names("page")[0]).data_dir.join("cache");
    let files = || Vec::from_iter(std::fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path()));
    eventually("blocks are cached on disk", async || {
        scan().await;
        files().len() >= 10
    })
    .await;
    // Opening a pipe waits for a writer.
    for file in files().into_iter().filter(|file| std::fs::remove_file(file).is_ok()) {
        nix::unistd::mkfifo(&file, Mode::S_IRWXU).unwrap();
    }
    scan().await;
}
