//! Has a compute make a database's signposts. It can take minutes, so it goes on beside the keeper's other chores.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use rand::seq::IteratorRandom;
use tidewell_core::Signposts;
use tidewell_layer_reader::Head;
use tidewell_wire::compute::Survey;
use tidewell_wire::fleet::Role;
use tidewell_wire::row::Row;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::server::Server;

const RECHECK: Duration = Duration::from_millis(500);

/// The signposts, and the surveyed head's [`Head::images_written`].
pub type Surveying = AbortOnDropHandle<anyhow::Result<(Option<Signposts>, u64)>>;

pub fn begin(server: &Arc<Server>, row: &Row, head: &Head) -> Surveying {
    let (node, images_written) = (server.node.clone(), head.images_written());
    let request = Survey { database: row.id, generation: row.generation, head: head.reference().clone() };
    AbortOnDropHandle::new(tokio::spawn(async move {
        let fleet = node.fleet();
        let computes = fleet.nodes.values().filter(|it| it.info.role == Role::Compute && it.takes_work());
        let compute = &computes.choose(&mut rand::rng()).context("no compute is up")?.info.name;
        let lost = async {
            while node.fleet().nodes.get(compute).is_some_and(|it| it.takes_work()) {
                sleep(RECHECK).await;
            }
        };
        tokio::select! {
            reply = node.link(compute).call(&request) => Ok((reply??, images_written)),
            () = lost => bail!("{compute} is down"),
        }
    }))
}
