//! Proves at each start that a node's store is the cluster's.
//!
//! The node writes a *probe*, an empty object under a random key, and the catalog must find it in its own store. No
//! other store passes, not even a whole copy. Until then the node's clients are under a [`Guard`], so it can safely
//! take work while the store is down.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidewell_store_client::{Client, Error, Guard};
use tidewell_wire::fleet::{FindProbe, Role};
use tokio::time::sleep;

use crate::{Node, refuse};

/// A node takes no work while it is being checked, unless the store is this slow, or fails.
const PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(50);

pub fn probe_key(probe: u128) -> String {
    format!("catalog/probe/{probe:032x}")
}

pub(crate) struct StoreCheck {
    pub guard: Guard,
    lets_work: AtomicBool,
}

impl StoreCheck {
    pub fn new(role: Role) -> Self {
        let is_exempt = matches!(role, Role::Log | Role::Store);
        Self {
            guard: if is_exempt { Guard::lifted() } else { Guard::default() },
            lets_work: is_exempt.into(),
        }
    }

    pub fn lets_work(&self) -> bool {
        self.lets_work.load(Relaxed)
    }
}

impl Node {
    pub(crate) fn check_store_with_leader(self: &Arc<Self>) -> anyhow::Result<()> {
        let (node, store) = (self.clone(), self.args.store.connect(&self.credentials)?);
        tokio::spawn(async move {
            node.witness.until_heard().await;
            let catalog = &node.catalog;
            node.check_store(&store, |probe| async move { catalog.call(&FindProbe(probe)).await.ok() }).await;
        });
        Ok(())
    }

    /// Returns once the store has passed, and ends the process if it is another. `store` must have no guard, and
    /// `is_found` says whether the cluster's store holds a probe, if it can tell.
    pub async fn check_store<F: Future<Output = Option<bool>>>(
        &self,
        store: &Client,
        is_found: impl Fn(u128) -> F,
    ) {
        let check = async {
            let (probe, args) = (rand::random(), &self.args.store);
            let key = probe_key(probe);
            while let Err(error) = store.put(&key, Vec::new()).await {
                if error == Error::Missing {
                    refuse(format_args!("there is no such bucket as {args} names"));
                }
                self.let_work();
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
                self.store_check.guard.lift();
            }
            store.delete(&[key]).await.ok();
            if !is_found {
                refuse(format_args!(
                    "{args} is not the cluster's store, though it may be a copy: the catalog doesn't find what this \
                     node writes there. Give it the same store as the catalog's members"
                ));
            }
        };
        let impatience = async {
            sleep(PATIENCE).await;
            self.let_work();
            std::future::pending().await
        };
        tokio::select! {
            () = check => self.let_work(),
            () = impatience => {}
        }
    }

    /// Lifted once the store is known to be the cluster's.
    pub fn store_guard(&self) -> &Guard {
        &self.store_check.guard
    }

    fn let_work(&self) {
        if !self.store_check.lets_work.swap(true, Relaxed) {
            self.refresh_fleet();
        }
    }
}
