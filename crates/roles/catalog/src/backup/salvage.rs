//! Chooses one database's head among those in the store, and the segments that follow it.
//!
//! Any whole head holds only commits, but the lost catalog may have refused it, for giving up history that a restore, a
//! branch or a longer window had come to need. Nothing was trimmed for such a head, so the log still leads past it from
//! the one before. Of the heads from which no commit is lost, the one that keeps the most is therefore right either way.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewell_catalog_state::backup::{Chain, Holdings, Tip};
use tidewell_core::{
    DatabaseId, Generation, HeadRef, NodeName, ObjectRef, PageSize, Position, Term, Timestamp,
};
use tidewell_layer_format::{ObjectId, Point, Result, written_by};
use tidewell_layer_reader::Store;
use tidewell_layer_writer::{Candidate, Packs, borrowed_by, is_undercut, makes_every_page};
use tidewell_wire::rebuild::{Need, lineage};
use tidewell_wire::row::{self, Rewind, Row};

use super::census::Census;
use super::listing::Objects;
use super::read::Trace;
use crate::member::Member;

#[derive(Default)]
pub struct Salvage {
    /// Absent if the store has no whole head.
    pub head: Option<(HeadRef, PageSize)>,
    /// The row's head is gone, and none replaces it.
    pub lacks_head: bool,
    /// Replaces a page server's row, whose head is gone. All else here is of this one.
    pub older_row: Option<Row>,
    /// The store lacks some that the chosen head lists.
    pub lacks_objects: bool,
    /// Absent if no rebuild has found where its log begins.
    pub chain: Option<Chain>,
    /// The ancestors' packs that it uses. Only looked for if the backup may lack its pins.
    pub borrowed: BTreeMap<DatabaseId, Packs>,
    /// It may be a branch whose pins the backup lacks, and no head says of what.
    pub may_borrow_from_any: bool,
    /// Nothing shows that the chosen head keeps what the pins on the row's head held.
    pub may_break_pins: bool,
    /// Another head may have been recorded after this one.
    pub passed_over: bool,
    /// The row's segments were left to lost disks, so it ends with what the others have.
    pub is_cut_short: bool,
    /// The row's segments need these log nodes' disks, which weren't read.
    pub awaits: BTreeSet<NodeName>,
    pub damage: Vec<String>,
    /// The highest position of any head, chosen or not.
    pub furthest: Position,
    /// The latest of its own that wrote a head.
    pub generation: Generation,
    /// When its last commit was made.
    pub written: Timestamp,
}

/// Stands in the row of a database whose head no rebuild has found. It names no object, so the database gives `DAMAGED`.
pub fn unknown_head(database: DatabaseId) -> HeadRef {
    let key = ObjectId { generation: Generation(0), nonce: 0 }.key(database);
    HeadRef {
        object: ObjectRef { key, length: 1, checksum: 0 },
        position: Position(0),
        floor: Position(0),
        // A compute reads nothing of a database with no pages, and would serve it as empty.
        page_count: 1,
        stored_bytes: 0,
        due: None,
        signposts: None,
        hot_set: None,
    }
}

pub fn has_unknown_head(row: &Row) -> bool {
    row.head.as_ref().is_some_and(|head| head.object == unknown_head(row.id).object)
}

impl Salvage {
    /// The last position that anything shows it to have had, if the chain ends before that.
    pub fn lost_through(&self) -> Option<Position> {
        let chain = self.chain.as_ref()?;
        chain.lost_through.max(Some(self.furthest).filter(|furthest| *furthest > chain.end))
    }

    pub fn falls_short(&self) -> bool {
        self.lacks_head || self.is_cut_short || !self.damage.is_empty() || self.lost_through().is_some()
    }
}

#[derive(Clone, Copy)]
pub struct Subject<'a> {
    pub row: &'a Row,
    /// The backup's row, if a page server's has replaced it.
    pub replaced: Option<&'a Row>,
    pub holdings: &'a Holdings,
    /// The positions of its branches.
    pub branches: &'a [Position],
    /// The backup lacks it.
    pub is_new: bool,
    /// No node has its row either, so nothing says that it began empty.
    pub is_unknown: bool,
    /// An earlier rebuild couldn't tell whether it is a branch.
    pub is_orphan: bool,
    pub objects: &'a Objects,
    pub trace: Trace,
    /// The latest under which log nodes may have dropped a record of it.
    pub trimmed_lineage: u64,
    /// Where and in which term an earlier rebuild ended it, if that couldn't vouch for it.
    pub doubt: Option<(Position, Term)>,
    /// Beside that doubt: past this position, nothing has committed before this term.
    pub settled: Option<(Position, Term)>,
    /// The backup has it as a branch.
    pub is_branch: bool,
    /// It is a branch whose ancestors may have given up what its older history uses, in a gap of the backup.
    pub shuns_history: bool,
}

impl Subject<'_> {
    /// Only the row's own generation, or a later one, can have recorded a head since. But older ones may hold commits
    /// that the log has lost, and one that an earlier rebuild gave up may be of any.
    fn first_generation(&self) -> Generation {
        let recorded = self.row.head.as_ref().and_then(|head| written_by(&head.object.key));
        let recorded = recorded.filter(|_| self.doubt.is_none());
        recorded.map_or(Generation(0), |(_, generation)| generation.min(self.row.generation))
    }

    /// Whether the backup may lack its pins on its ancestors.
    fn may_lack_pins(&self) -> bool {
        self.is_new || self.is_orphan || self.shuns_history || has_unknown_head(self.row)
    }

    /// The latest lineage that the head's last commit can be of.
    fn lineage_of(&self, head: &Candidate) -> u64 {
        let unwritten = self.doubt.filter(|(position, _)| head.end().position <= *position);
        lineage(head.generation().0).min(unwritten.map_or(u64::MAX, |(_, term)| lineage(term.0)))
    }

    /// Whether the database has been written since a rebuild that went on without this head, or a rewind has.
    fn has_forsaken(&self, head: &Candidate, among: &[Candidate]) -> bool {
        let own = lineage(head.generation().0);
        let is_fenced = |rewind: Rewind| {
            head.generation() < rewind.generation && head.end().position > rewind.end.min(self.row.uploaded())
        };
        Some(head.head.reference()) != self.row.head.as_ref()
            && (self.row.extras.rewind.is_some_and(is_fenced)
                || self.holdings.fork_from(own).is_some_and(|fork| fork <= head.end().position)
                || among.iter().any(|other| self.lineage_of(other) > own))
    }

    /// Says that of each head, and counts the rewinds that the row is too old to show. None goes back past its own head,
    /// but that head may be all that still shows one, if an earlier rebuild has chosen it.
    async fn find_forsaken(&self, heads: &[Candidate]) -> Result<Vec<bool>> {
        let mut ends = Vec::new();
        for head in heads {
            let is_past_the_rows = head.end().position > self.row.uploaded();
            let has_rivals = heads.len() > 1 || is_past_the_rows && self.holdings.has_records();
            let term = if has_rivals { head.last_term().await? } else { None };
            ends.push((term, head.end().position));
        }
        let is_forsaken = |(head, &(term, end)): (&Candidate, &(Option<Term>, _))| {
            let term = term.filter(|_| Some(head.head.reference()) != self.row.head.as_ref());
            let fork = term.and_then(|term| self.holdings.rewritten_from(term, ends.iter().copied()));
            fork.is_some_and(|fork| fork <= end) || self.has_forsaken(head, heads)
        };
        Ok(heads.iter().zip(&ends).map(is_forsaken).collect())
    }

    /// Up to here, a rewind may have left no sign: the tip's term is news to the row, and its first commits may be trimmed.
    /// Lost commits could then lead up to later ones that a node still has.
    fn last_hidden_fork(&self, tip: Tip) -> Position {
        let known = self.row.segments.last().map_or(self.row.term, |segment| segment.term);
        match tip.term {
            Some(term) if term <= known => Position(0),
            _ => self.trace.trimmed.min(tip.position),
        }
    }

    /// Leaves out the records that can't be replayed. A restarted log node offers even those that it had trimmed.
    async fn strike_unmet(
        &self,
        store: &Store,
        holdings: &mut Holdings,
        heads: &[Candidate],
        tip: Tip,
    ) -> Result<()> {
        let is_baseless = self.is_unknown && heads.is_empty();
        'needs: for (position, need, page_count) in holdings.needs() {
            match need {
                Need::FirstHead if !is_baseless => continue,
                Need::FirstHead => {}
                Need::Upload(pin) if !self.objects.manifests.contains(&pin) => {}
                // A large transaction's record doesn't say which pages it makes.
                Need::Upload(pin) if is_baseless && position == Position(1) => {
                    let began_with_a_head = self.objects.has_first_generation || self.trace.is_branch;
                    if !began_with_a_head && makes_every_page(store, self.row.id, pin, page_count).await? {
                        continue;
                    }
                }
                Need::Upload(_) => continue,
                Need::History(target) if position <= tip.position || target >= tip.position => continue,
                Need::History(target) => {
                    for head in heads {
                        if head.has_history_at(target).await? {
                            continue 'needs;
                        }
                    }
                }
            }
            holdings.strike(position, need);
        }
        Ok(())
    }
}

/// If the store has lost the head in a page server's row, this goes on from the backup's, as if that server had restarted.
pub async fn salvage(member: &Member, census: &Census, subject: &Subject<'_>) -> Result<Salvage> {
    let (newer, found) = (subject.row, follow(member, census, subject).await?);
    let is_gone = found.lacks_head && !subject.objects.has_head;
    let Some(older) = subject.replaced.filter(|older| is_gone && older.head != newer.head) else {
        return Ok(found);
    };
    let Row { term, owner, position, page_count, segments, head, .. } = older.clone();
    let row = Row { term, owner, position, page_count, segments, head, ..newer.clone() };
    let uploaded = subject.trace.uploaded.max(newer.uploaded()).max(newer.position);
    let trace = Trace { uploaded, ..subject.trace };
    let mut salvage = follow(member, census, &Subject { row: &row, trace, ..*subject }).await?;
    if salvage.head.is_none() {
        return Ok(found);
    }
    // Positions can't be compared across a rebuild.
    if lineage(term.0) < lineage(newer.term.0) && salvage.lost_through().is_none() {
        salvage.damage.push("the store lacks its latest head".into());
    }
    Ok(Salvage { older_row: Some(row), ..salvage })
}

async fn follow(member: &Member, census: &Census, subject: &Subject<'_>) -> Result<Salvage> {
    let (store, row) = (&member.store.with_own_cache(), subject.row);
    let found = Candidate::find(store, row.id, row.head.as_ref(), subject.first_generation()).await?;
    let damage = found.damage.iter().filter(|(object, _)| {
        let is_recorded = row.head.as_ref().is_some_and(|head| head.object.key == object.key(row.id));
        is_recorded || object.generation >= row.generation || subject.doubt.is_some()
    });
    let damage = damage.map(|(_, error)| error.to_string()).collect();
    let furthest = found.furthest.max(subject.trace.uploaded);
    let generation = found.heads.iter().map(Candidate::generation).max().unwrap_or_default();
    let mut salvage = Salvage { damage, generation, furthest, ..Salvage::default() };
    let forsaken = subject.find_forsaken(&found.heads).await?;
    let mut heads = Vec::new();
    for (candidate, is_forsaken) in found.heads.into_iter().zip(forsaken) {
        if !is_forsaken && !undercuts_a_branch(store, subject, &candidate).await? {
            heads.push(candidate);
        }
    }
    let is_doubted = subject.doubt.is_some();
    let mut tip = match heads.iter().max_by_key(|head| (head.end().position, head.is_intact)) {
        Some(last) => {
            let needs_term = subject.holdings.has_records() || !row.segments.is_empty();
            let term = if needs_term { last.last_term().await? } else { None };
            let Point { position, timestamp, .. } = last.end();
            Tip { position, timestamp, term, lineage: subject.lineage_of(last), is_doubted }
        }
        None if row.head.is_some() => Tip { position: row.uploaded(), is_doubted, ..Tip::default() },
        None => Tip { term: Some(Term(0)), is_doubted, ..Tip::default() },
    };
    salvage.written = tip.timestamp.max(subject.holdings.last_time());
    salvage.may_borrow_from_any =
        heads.is_empty() && !salvage.damage.is_empty() && (subject.is_unknown || has_unknown_head(row));
    let mut holdings = subject.holdings.clone();
    subject.settled.inspect(|(position, term)| holdings.drop_tails(*position, *term));
    holdings.learn(row, &mut tip);
    let row = &if holdings.has_rewound(row, tip) { before_its_segments(row) } else { row.clone() };
    let writers = heads.iter().filter(|head| head.end().position == tip.position).map(Candidate::generation);
    if holdings.shun_strangers(row, tip, writers.max().unwrap_or_default(), subject.trimmed_lineage) {
        salvage
            .damage
            .push("it was written after another rebuild, on a state that this store may lack".into());
    }
    subject.strike_unmet(store, &mut holdings, &heads, tip).await?;
    let is_read = |held: &row::Member| census.log_nodes.iter().any(|node| node.disk == held.disk);
    if holdings.is_stranded(row, tip, is_read) {
        let unread = row.segments.iter().flat_map(|segment| &segment.members).filter(|held| !is_read(held));
        salvage.awaits =
            unread.map(|held| held.node.clone()).filter(|node| !census.is_given_up(member, node)).collect();
        // Only an operator gives up the commits that a stopped database waits for.
        salvage.is_cut_short = salvage.awaits.is_empty() && row.extras.lost.is_none();
    }
    if let Some(head) = row.head.as_ref().filter(|_| heads.is_empty()) {
        salvage.lacks_head = true;
        if subject.may_lack_pins() {
            let borrowed = borrowed_by(store, row.id, head).await?;
            salvage.may_borrow_from_any |= borrowed.is_none() && subject.is_new;
            salvage.borrowed = borrowed.unwrap_or_default();
        }
        // Its head may be put back, so its log is followed from there. But it mustn't wait for disks that are given up.
        salvage.is_cut_short &= !row.segments.iter().flat_map(|segment| &segment.members).all(is_read);
        if has_unknown_head(row) {
            return Ok(salvage);
        }
    }
    let row = &if salvage.is_cut_short { before_its_segments(row) } else { row.clone() };

    // A page server that knows of a head as recorded deletes what that gives up, so only its successors are safe.
    let recorded_is_there = heads.iter().any(|head| Some(head.head.reference()) == row.head.as_ref());
    let age = |head: &Candidate| (head.end().position, head.generation(), head.head.root.id);
    let rank = |head: &&Candidate| {
        let shunned = subject.shuns_history.then(|| head.expired.clone());
        (
            head.is_intact,
            head.descends && recorded_is_there,
            shunned,
            Reverse(head.expired.clone()),
            age(head),
        )
    };
    let is_before_the_tip = |head: &Candidate| {
        Some(head.head.reference()) == row.head.as_ref()
            || heads.iter().any(|last| last.end().position == tip.position && last.follows(head))
    };
    let bridges = |head: Option<&Candidate>| {
        let from = head.map_or(Position(0), |head| head.end().position);
        let is_one_history = from >= subject.last_hidden_fork(tip)
            || head.is_none_or(is_before_the_tip) && !holdings.has_earlier_writer(from, tip);
        is_one_history && holdings.bridges(row, from, tip)
    };
    let chosen = heads.iter().filter(|head| bridges(Some(head))).max_by_key(rank);
    // A first head may have been refused too, or have outlived its failed upload, and then the log has everything.
    let from_nothing = row.head.is_none()
        && chosen.is_some_and(|head| !head.is_intact || head.expired != [0])
        && !subject.is_unknown
        && bridges(None);
    let chosen = chosen.filter(|_| !from_nothing);

    let uploaded = chosen.map_or(row.uploaded(), |head| head.end().position);
    let chain =
        holdings.chain(row, uploaded, tip, &[&census.silent_log_nodes[..], &census.log_nodes].concat());
    if chain.ends_at_damage {
        let position = chain.end.next();
        salvage.damage.push(format!(
            "the log's record at position {position} is damaged or torn, and has no other copy"
        ));
    }
    // Unlike an unfinished import, it was created, and has had a head.
    let had_a_head =
        chain.lost_through.is_some() || subject.trace.is_branch || subject.trace.uploaded > Position(0);
    salvage.may_borrow_from_any |=
        subject.is_unknown && heads.is_empty() && chain.segments.is_empty() && had_a_head;
    salvage.chain = Some(chain);
    salvage.passed_over =
        heads.iter().any(|other| other.is_intact && chosen.is_none_or(|head| !head.follows(other)));
    if let Some(chosen) = chosen {
        salvage.head = Some((chosen.head.reference().clone(), chosen.head.page_size()));
        salvage.lacks_objects = !chosen.is_intact;
        salvage.may_break_pins = !(chosen.descends && recorded_is_there);
        if subject.may_lack_pins() {
            salvage.borrowed = chosen.borrowed().await?;
        } else if subject.is_branch && member.takes_over_store() {
            for (ancestor, packs) in chosen.borrowed().await? {
                salvage.lacks_objects |= !packs.are_in(store, ancestor).await?;
            }
        }
    }
    Ok(salvage)
}

/// The row as if it had never listed its segments, which are then followed as far as their records go.
fn before_its_segments(row: &Row) -> Row {
    let term = row.segments[0].term.previous();
    Row { term, position: row.uploaded(), segments: Vec::new(), ..row.clone() }
}

/// A branch gives up a pin only once the backup has a head of it that needs none, so the catalog can't have recorded such a head, whatever the log has.
async fn undercuts_a_branch(store: &Store, subject: &Subject<'_>, candidate: &Candidate) -> Result<bool> {
    let later = candidate.head.reference();
    match subject.row.head.as_ref().filter(|earlier| *earlier != later && !subject.branches.is_empty()) {
        Some(earlier) => is_undercut(store, subject.row.id, [earlier, later], subject.branches).await,
        None => Ok(false),
    }
}
