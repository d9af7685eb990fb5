//! Chooses one database's head among those in the store, and the segments that follow it.
//!
//! Any whole head holds only commits, but the lost catalog may have refused it, for giving up history that a restore, a
//! branch or a longer window had come to need. Nothing was trimmed for such a head, so the log still leads past it from
//! the one before. Of the heads from which no commit is lost, the one that keeps the most is therefore right either way.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewell_catalog_state::backup::{Chain, Holdings, Tip};
use tidewell_core::{DatabaseId, HeadRef, NodeName, PageSize, Position, Term};
use tidewell_layer_format::{Result, written_by};
use tidewell_layer_reader::Store;
use tidewell_layer_writer::{Candidate, Packs, is_undercut};
use tidewell_wire::row::{self, Row};

use super::census::{Census, is_given_up};
use crate::member::Member;

#[derive(Default)]
pub struct Salvage {
    /// Absent if the store has no whole head.
    pub head: Option<(HeadRef, PageSize)>,
    /// Absent if the row's head is gone, and none replaces it.
    pub chain: Option<Chain>,
    /// The ancestors' packs that it uses. Only looked for if the backup lacks the database.
    pub borrowed: BTreeMap<DatabaseId, Packs>,
    /// Another head may have been recorded after this one.
    pub passed_over: bool,
    /// The row's segments were left to lost disks, so it ends with what the others have.
    pub is_cut_short: bool,
    /// The row's segments need these log nodes' disks, which weren't read.
    pub awaits: BTreeSet<NodeName>,
    pub damage: Vec<String>,
}

pub struct Subject<'a> {
    pub row: &'a Row,
    pub holdings: &'a Holdings,
    /// The positions of its branches.
    pub branches: &'a [Position],
    /// The backup lacks it.
    pub is_new: bool,
}

pub async fn salvage(member: &Member, census: &Census, subject: &Subject<'_>) -> Result<Salvage> {
    let (store, row) = (&member.store.with_own_cache(), subject.row);
    let (found, damage) = Candidate::find(store, row.id, row.head.as_ref()).await?;
    let mut salvage =
        Salvage { damage: damage.iter().map(ToString::to_string).collect(), ..Salvage::default() };
    let mut heads = Vec::new();
    for candidate in found {
        if !undercuts_a_branch(store, subject, &candidate).await? {
            heads.push(candidate);
        }
    }
    let mut tip = match heads.iter().max_by_key(|head| (head.end().position, head.is_intact)) {
        Some(last) => {
            let needs_term = subject.holdings.has_records() || row.open_segment().is_some();
            let term = if needs_term { last.last_term().await? } else { None };
            Tip { position: last.end().position, timestamp: last.end().timestamp, term }
        }
        None if row.head.is_some() => return Ok(salvage),
        None => Tip { term: Some(Term(0)), ..Tip::default() },
    };
    let mut holdings = subject.holdings.clone();
    holdings.learn(row, &mut tip);
    let is_read = |held: &row::Member| census.log_nodes.iter().any(|node| node.disk == held.disk);
    if holdings.is_stranded(row, tip, is_read) {
        let unread = row.segments.iter().flat_map(|segment| &segment.members).filter(|held| !is_read(held));
        salvage.awaits =
            unread.map(|held| held.node.clone()).filter(|node| !is_given_up(member, node)).collect();
        salvage.is_cut_short = salvage.awaits.is_empty();
    }
    let row = &if salvage.is_cut_short { before_its_segments(row) } else { row.clone() };

    // A page server that knows of a head as recorded deletes what that gives up, so only its successors are safe.
    let recorded_is_there = heads.iter().any(|head| Some(head.head.reference()) == row.head.as_ref());
    let age = |head: &Candidate| (head.end().position, written_by(&head.head.reference().object.key));
    let rank = |head: &&Candidate| {
        (head.is_intact, head.descends && recorded_is_there, Reverse(head.expired.clone()), age(head))
    };
    let chosen = heads.iter().filter(|head| holdings.bridges(row, head.end().position, tip)).max_by_key(rank);
    // A first head may have been refused too, and then the log has everything.
    let from_nothing = row.head.is_none()
        && chosen.is_some_and(|head| !head.is_intact || head.expired != [0])
        && !subject.is_new
        && holdings.bridges(row, Position(0), tip);
    let chosen = chosen.filter(|_| !from_nothing);

    let uploaded = chosen.map_or(Position(0), |head| head.end().position);
    salvage.chain =
        Some(holdings.chain(row, uploaded, tip, &[&census.log_nodes[..], &census.silent_log_nodes].concat()));
    salvage.passed_over =
        heads.iter().any(|other| other.is_intact && chosen.is_none_or(|head| !head.follows(other)));
    if let Some(chosen) = chosen {
        salvage.head = Some((chosen.head.reference().clone(), chosen.head.page_size()));
        if subject.is_new {
            salvage.borrowed = chosen.borrowed().await?;
        }
    }
    Ok(salvage)
}

/// The row as if it had never listed its segments, which are then followed as far as their records go.
fn before_its_segments(row: &Row) -> Row {
    let term = row.segments[0].term.previous();
    Row { term, position: row.uploaded(), segments: Vec::new(), ..row.clone() }
}

/// A branch's pin outlasts its objects, so the catalog can't have recorded such a head, whatever the log has.
async fn undercuts_a_branch(store: &Store, subject: &Subject<'_>, candidate: &Candidate) -> Result<bool> {
    let later = candidate.head.reference();
    match subject.row.head.as_ref().filter(|earlier| *earlier != later && !subject.branches.is_empty()) {
        Some(earlier) => is_undercut(store, subject.row.id, [earlier, later], subject.branches).await,
        None => Ok(false),
    }
}
