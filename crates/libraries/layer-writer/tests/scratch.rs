//! A spool's disk gives back other bytes than it took.

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use tidewell_core::{DatabaseId, PageNo, PageSize};
use tidewell_layer_format::Error;
use tidewell_layer_reader::Store;
use tidewell_layer_writer::{Import, Spool};

#[tokio::test]
async fn a_page_that_is_damaged_in_its_spool_is_not_stored() {
    let folder = tempfile::tempdir().unwrap();
    let spool = Spool::new(folder.path(), PageSize::DEFAULT, None);
    let pages: Vec<u8> = (0..1000 * PageSize::DEFAULT.bytes()).map(|_| rand::random()).collect();
    spool.write(PageNo(1), &pages).unwrap();

    let mut links = std::fs::read_dir("/proc/self/fd").unwrap().map(|it| it.unwrap().path());
    let folder = folder.path().canonicalize().unwrap();
    let link = links.find(|link| link.read_link().is_ok_and(|target| target.starts_with(&folder))).unwrap();
    let (file, mut byte) = (std::fs::File::options().read(true).write(true).open(link).unwrap(), [0]);
    file.read_exact_at(&mut byte, 3_000_000).unwrap();
    file.write_all_at(&[byte[0] ^ 1], 3_000_000).unwrap();

    let import = Import::begin(&Store::in_memory(), DatabaseId(1), Arc::new(spool), Vec::new()).await;
    assert!(matches!(import, Err(Error::Scratch(_))));
}
