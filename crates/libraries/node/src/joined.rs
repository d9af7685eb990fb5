//! The catalog's members that aren't on a node's command line. It remembers them, so that it finds the catalog after a
//! restart even if no listed member is up.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_wire::fleet::{NodeState, Role};

use crate::{Node, read_label, write_atomically};

const FILE: &str = "members";

#[derive(Default, Serialize, Deserialize)]
struct Joined(Vec<String>);

impl Format for Joined {
    const NAME: &'static str = "list of members";
    const MAGIC: [u8; 4] = *b"TWme";
    const VERSION: u16 = 1;
}

pub fn remembered(folder: &Path) -> io::Result<Vec<String>> {
    Ok(read_label::<Joined>(&folder.join(FILE))?.unwrap_or_default().0)
}

/// Their addresses, as the fleet has them now.
pub fn now(node: &Node) -> Vec<String> {
    let is_joined = |it: &&NodeState| {
        it.info.role == Role::Catalog && it.alive && !node.args.catalog.contains(&it.info.address)
    };
    node.fleet().nodes.values().filter(is_joined).map(|it| it.info.address.clone()).collect()
}

/// Records each change, for ever.
pub async fn remember(node: &Node) {
    let (mut fleet, mut recorded) = (node.watch_fleet(), Vec::new());
    while fleet.changed().await.is_ok() {
        let joined = now(node);
        let has_news = joined.iter().any(|member| !recorded.contains(member));
        if has_news {
            node.catalog.set_joined(&joined);
            if node.record(FILE, &Joined(joined.clone())).await {
                recorded = joined;
            }
        }
    }
}

impl Node {
    /// Replaces a file in the node's folder. It can do without one, so a failure is only logged.
    pub async fn record<T: Format>(&self, file: &str, value: &T) -> bool {
        let (path, bytes) = (self.args.data_dir.join(file), value.encode());
        let written = tokio::task::spawn_blocking(move || write_atomically(&path, &bytes)).await;
        let written = written.unwrap_or_else(|error| Err(error.into()));
        written.inspect_err(|error| tracing::warn!(%error, "can't record the {}", T::NAME)).is_ok()
    }
}

#[test]
fn the_first_version_is_read() {
    let bytes = b"TWme\x01\0\x0b\0\0\0\x01\x09catalog:\x37\x54\x65\x1f\x39";
    assert_eq!(Joined::decode(bytes).unwrap().0, ["catalog:7"]);
}
