//! The operator's word, by `--rebuild-without`, to go on without what a silent node holds.
//!
//! An option that is left in would give the node up again, after it has taken new commits. So each word serves one
//! recovery, and the members' folders can't record that, since the next recovery may begin with their loss:
//!
//! ```text
//! catalog/waived/WORD    nothing: the catalog has served under that word
//! ```
//!
//! A word is a node's name. To give that node up once more, it is the name, `@` and any number.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use tidewell_core::NodeName;
use tidewell_node::Node;
use tidewell_store_client::Client;
use tidewell_wire::fleet::FleetVersion;

use crate::retry::insist;

const FOLDER: &str = "catalog/waived/";

pub struct Waivers {
    words: Vec<String>,
    /// The words of earlier recoveries. Absent until the store has listed them.
    spent: OnceLock<BTreeSet<String>>,
}

fn node_of(word: &str) -> &str {
    word.rsplit_once('@').filter(|(_, number)| number.parse::<u32>().is_ok()).map_or(word, |(name, _)| name)
}

impl Waivers {
    pub fn new(words: Vec<String>) -> Self {
        Self { words, spent: OnceLock::new() }
    }

    /// Whether this process was started with a new word for that node.
    pub fn cover(&self, node: &NodeName) -> bool {
        let is_new = |word: &String| self.spent.get().is_some_and(|spent| !spent.contains(word));
        self.words.iter().any(|word| node_of(word) == node.as_str() && is_new(word))
    }

    /// The value of `--rebuild-without` that would give these nodes up.
    pub async fn words_for(&self, store: &Client, nodes: &[&NodeName]) -> String {
        let spent = self.spent(store).await;
        let word = |node: &&NodeName| {
            let mut words = std::iter::once(node.to_string()).chain((2..).map(|it| format!("{node}@{it}")));
            words.find(|word| !spent.contains(word)).expect("the numbers never run out")
        };
        Vec::from_iter(nodes.iter().map(word)).join(",")
    }

    async fn spent(&self, store: &Client) -> &BTreeSet<String> {
        if let Some(spent) = self.spent.get() {
            return spent;
        }
        let keys = insist("list the nodes that were given up", || store.list(FOLDER)).await;
        self.spent.get_or_init(|| keys.iter().map(|key| key[FOLDER.len()..].to_owned()).collect())
    }

    /// Learns which of this process's words are new, and spends them once the catalog serves.
    pub async fn spend(&self, node: &Node, store: &Client) {
        if self.words.is_empty() {
            return;
        }
        let spent = self.spent(store).await;
        let (old, new): (Vec<_>, Vec<_>) = self.words.iter().partition(|word| spent.contains(*word));
        if !old.is_empty() {
            tracing::warn!(
                ?old,
                "--rebuild-without is left from an earlier recovery, and gives up none of these"
            );
        }
        drop(node.watch_fleet().wait_for(|fleet| fleet.version != FleetVersion::default()).await);
        node.store_guard().until_lifted().await;
        for key in new.iter().map(|word| format!("{FOLDER}{word}")) {
            insist("record that a node was given up", || store.put(&key, Vec::new())).await;
        }
    }
}
