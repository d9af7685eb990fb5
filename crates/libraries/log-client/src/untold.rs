//! Moves to the catalog the ends of blind take-overs that releases up to 0.2.0 kept on the disk of the compute that took
//! over. Another compute may still hold a [receipt](crate::receipts) past one of them.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, SegmentId};
use tidewell_node::{Node, read_label};
use tidewell_wire::log::{BlindEnd, RecordEnds};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::reserved::Reserved;

const FILES: [&str; 3] = ["untold", "untold.0", "untold.1"];
const ENDS_A_CALL_MAX: usize = 256;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Oldest first.
type Ends = Vec<(DatabaseId, SegmentId, BlindEnd)>;

#[derive(Serialize, Deserialize)]
struct Untold {
    serial: u64,
    ends: Ends,
}

impl Format for Untold {
    const NAME: &'static str = "list of untold ends";
    const MAGIC: [u8; 4] = *b"TWut";
    const VERSION: u16 = 2;
}

impl Reserved for Untold {
    const STEM: &'static str = "untold";

    fn serial(&self) -> u64 {
        self.serial
    }
}

/// Version 1 had one file, which counts unless version 2 has been saved.
#[derive(Serialize, Deserialize)]
struct UntoldV1(Ends);

impl Format for UntoldV1 {
    const NAME: &'static str = Untold::NAME;
    const MAGIC: [u8; 4] = Untold::MAGIC;
    const VERSION: u16 = 1;
}

/// A take-over that began again has left several ends for its segment, and only the last can have closed it.
fn read(folder: &Path) -> Ends {
    let first_version = || read_label(&folder.join(Untold::STEM)).ok().flatten().map(|UntoldV1(ends)| ends);
    let mut ends = Untold::load(folder).map(|untold| untold.ends).or_else(first_version).unwrap_or_default();
    let mut seen = BTreeSet::new();
    ends.reverse();
    ends.retain(|(_, segment, _)| seen.insert(*segment));
    ends.reverse();
    ends
}

/// The files go only once the catalog has every end. A repeat after a crash changes nothing.
pub async fn migrate(node: Arc<Node>) {
    let folder = node.args.data_dir.clone();
    let Ok(ends) = spawn_blocking(move || read(&folder)).await else { return };
    for chunk in ends.chunks(ENDS_A_CALL_MAX) {
        while node.catalog.call(&RecordEnds(chunk.to_vec())).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }
    spawn_blocking(move || {
        for name in FILES {
            if let Err(error) = fs::remove_file(node.args.data_dir.join(name))
                && error.kind() != ErrorKind::NotFound
            {
                tracing::warn!(%error, name, "can't remove a file that is no longer needed");
            }
        }
    });
}

#[test]
fn each_version_is_read_and_the_later_one_counts() {
    use tidewell_core::NodeName;
    let folder = tempfile::tempdir().unwrap();
    let read_with = |name, bytes: &[u8]| {
        fs::write(folder.path().join(name), bytes).unwrap();
        let ends = read(folder.path()).into_iter();
        Vec::from_iter(ends.map(|(database, segment, it)| (database.0, segment.0, it.end.0, it.nodes)))
    };
    let first = b"TWut\x01\0\x28\0\0\0\x01\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0\0\0\0\
        \0\0\0\0\xac\x02\x01\x03log\xbd\x95\xd3\xbf";
    assert_eq!(read_with("untold", first), [(1, 2, 300, vec![NodeName::from("log")])]);
    let second = b"TWut\x02\0\x29\0\0\0\x03\x01\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0\0\0\0\
        \0\0\0\0\xad\x02\x01\x03log\x20\xf9\xd7\xf8";
    assert_eq!(read_with("untold.1", second), [(1, 2, 301, vec![NodeName::from("log")])]);
}
