//! Finds out whether any log node still has a position of a closed segment.
//!
//! A read that gives nothing proves nothing, but a seal's answer lists all that its node holds. Once every holder has
//! answered without the position, or is gone for good, the catalog is told. It believes that only if the row hasn't changed
//! since before they were asked, so neither an upload nor a new copy can explain their answers.

use tidewell_core::{NodeName, Position};
use tidewell_wire::catalog::Command;
use tidewell_wire::log::{Request, SealAnswer};
use tidewell_wire::row::{Row, Segment};

use crate::machine::{Context, Output};

/// It lasts for one version of the row, and one round of questions.
pub struct Search {
    nonce: u64,
    position: Position,
    awaited: Vec<NodeName>,
}

impl Search {
    pub fn start(segment: &Segment, position: Position, nonce: u64, cx: &mut Context<'_>) -> Self {
        // Only a node's present disk counts, since a copy may have been made on it after its old one was retired.
        let is_gone = |name: &&NodeName| cx.fleet.nodes.get(*name).is_some_and(|node| node.is_removed());
        let mut awaited: Vec<_> = segment.holders().filter(|name| !is_gone(name)).cloned().collect();
        awaited.sort();
        awaited.dedup();
        for node in &awaited {
            // The handle only decides whether an answer is trusted.
            cx.send(node, segment.id, Request::Seal { handle: segment.members[0].handle, nonce });
        }
        Self { nonce, position, awaited }
    }

    pub fn hear(&mut self, from: &NodeName, nonce: u64, answer: &SealAnswer) {
        if nonce == self.nonce && !answer.held.iter().any(|range| range.contains(&self.position)) {
            self.awaited.retain(|node| node != from);
        }
    }

    /// Gives whether it is over. If its command is lost, the next search sends another.
    pub fn conclude(&self, row: &Row, cx: &mut Context<'_>) -> bool {
        if self.awaited.is_empty() && row.extras.lost != Some(self.position) {
            let command = Command::Lose { database: row.id, version: row.version, position: self.position };
            cx.out.push(Output::Propose { ticket: self.nonce, command });
        }
        self.awaited.is_empty()
    }
}
