//! Proves at each start that a node's store is the cluster's.
//!
//! The node writes a *probe*, an empty object under a random key, and the catalog must find it in its own store. No
//! other store passes, not even a whole copy. Until then the node's clients are under a [`Guard`], so it can safely
//! take work while the store is down.
//!
//! The catalog may be moved to another store while a node is paused or out of reach. So a node uses no member that names
//! a store which is new to it, until that member has found a new probe.

use std::collections::HashSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::Incarnation;
use tidewell_net::Link;
use tidewell_store_client::{Client, Error, Guard};
use tidewell_wire::fleet::Role;
use tidewell_wire::rebuild::{CheckProbe, NameStore};
use tokio::time::sleep;

use crate::refuse;

const PAUSE: Duration = Duration::from_millis(50);

/// Where a new cluster tries the store's calls.
pub const CHECK_FOLDER: &str = "catalog/check/";

pub fn probe_key(probe: u128) -> String {
    format!("catalog/probe/{probe:032x}")
}

pub(crate) struct StoreCheck {
    pub guard: Guard,
    pub(crate) lets_work: AtomicBool,
    pub(crate) is_exempt: bool,
    /// The options that name this node's store.
    pub(crate) name: String,
    /// Has no guard. Absent until the first check begins.
    pub(crate) client: OnceLock<Client>,
    /// The other names that members have for it.
    pub(crate) other_names: Mutex<HashSet<String>>,
    /// The members that are being asked for a probe. Each is, since only the one that leads can say no.
    pub(crate) asked: Mutex<HashSet<Incarnation>>,
}

impl StoreCheck {
    pub fn new(role: Role, name: String) -> Self {
        let is_exempt = matches!(role, Role::Log | Role::Store);
        Self {
            guard: if is_exempt { Guard::lifted() } else { Guard::default() },
            lets_work: is_exempt.into(),
            is_exempt,
            name,
            client: OnceLock::new(),
            other_names: Mutex::default(),
            asked: Mutex::default(),
        }
    }

    pub fn lets_work(&self) -> bool {
        self.lets_work.load(Relaxed)
    }

    /// Whether the catalog member at the other end can be told of what this node has written.
    pub async fn admits(self: &Arc<Self>, link: &Link) -> bool {
        if self.is_exempt {
            return true;
        }
        let (Ok(theirs), Some(peer)) = (link.call(&NameStore).await, link.peer()) else { return false };
        if theirs == self.name || self.other_names.lock().contains(&theirs) {
            return true;
        }
        match self.client.get() {
            // The first check, which is still to begin, covers it.
            None => self.other_names.lock().extend([theirs]),
            Some(client) if self.asked.lock().insert(peer.incarnation) => {
                tokio::spawn(self.clone().check_again(
                    client.clone(),
                    link.clone(),
                    peer.incarnation,
                    theirs,
                ));
            }
            Some(_) => {}
        }
        !self.guard.is_lifted()
    }

    async fn check_again(self: Arc<Self>, client: Client, link: Link, member: Incarnation, theirs: String) {
        // The first check may yet end the process, and would leave this one's probe behind.
        self.guard.until_lifted().await;
        let link = &link;
        let is_found = |probe| async move { link.call(&CheckProbe(probe)).await.ok().flatten() };
        tokio::select! {
            () = self.probe(&client, is_found, || (), || ()) => self.other_names.lock().extend([theirs]),
            () = link.closed() => {}
        }
        self.asked.lock().remove(&member);
    }

    /// Returns once a new probe is found, and ends the process if it isn't.
    pub(crate) async fn probe<F: Future<Output = Option<bool>>>(
        &self,
        store: &Client,
        is_found: impl Fn(u128) -> F,
        on_failure: impl Fn(),
        on_success: impl Fn(),
    ) {
        let (probe, name) = (rand::random(), &self.name);
        let key = probe_key(probe);
        while let Err(error) = store.put(&key, Vec::new()).await {
            if error == Error::Missing {
                refuse(format_args!("there is no such bucket as {name} names"));
            }
            on_failure();
            sleep(PAUSE).await;
        }
        let mut pause = PAUSE / 4;
        let is_found = loop {
            match is_found(probe).await {
                Some(is_found) => break is_found,
                None => sleep(pause).await,
            }
            pause = (2 * pause).min(10 * PAUSE);
        };
        if is_found {
            on_success();
        }
        store.delete(&[key]).await.ok();
        if !is_found {
            refuse(format_args!(
                "{name} is not the cluster's store, though it may be a copy: the catalog doesn't find what this \
                 node writes there. Give it the same store as the catalog's members"
            ));
        }
    }
}
