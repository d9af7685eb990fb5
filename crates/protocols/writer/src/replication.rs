//! Keeps one segment's three members supplied with records, commit points and confirmations, and counts their
//! answers. What two of them have synced or confirmed, the segment has, if its [anchor](crate::zones) has too.

use std::cmp::Reverse;
use std::time::Duration;

use tidewell_core::{NodeName, Position};
use tidewell_wire::log::{HURRY_LASTS, Reply, Request};
use tidewell_wire::row::{Member, Segment};

use crate::machine::{Context, Parties, backoff, earliest};
use crate::patience::{Patience, SILENT_AFTER};
use crate::tail::Tail;
use crate::witnessing::Witnessing;
use crate::zones::Binding;

/// A commit point that no append has carried is sent alone after this long, if a reader waits for it.
const ANNOUNCE_AFTER: Duration = Duration::from_millis(4);
/// And otherwise after this long, by when the next append has often spared three messages.
const ANNOUNCE_UNAWAITED_AFTER: Duration = Duration::from_millis(200);
/// Once a member has lacked a commit for this long, a witness may be quicker.
const WITNESS_AFTER: Duration = Duration::from_millis(4);
const RESEND_AFTER: Duration = Duration::from_millis(150);
const RESEND_AFTER_MAX: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(20);
/// A member that owes an answer and says nothing for this long no longer limits the allowance.
const QUIET_AFTER: Duration = Duration::from_millis(40);
/// A member that the segment can do without is replaced once it has lagged this much beyond its time.
const SLOW_BY: Duration = Duration::from_secs(2);
/// Committed records aren't kept for a slow member beyond this.
const LAG_BYTES_MAX: u64 = 32 << 20;
/// Records that are due together share a message up to this size.
const APPEND_BYTES_MAX: u64 = 64 << 10;

/// What the writer wants its members to have.
pub struct Goal<'a> {
    pub tail: &'a Tail,
    pub commit: Position,
    /// Readers are told of no later commit.
    pub witnessed: Position,
    /// What needs a witness, if a member misses it.
    pub may_be_acknowledged: Position,
    /// The latest round of confirmation.
    pub nonce: u64,
    pub patience: Patience,
    pub page_server: Option<&'a NodeName>,
}

/// Why a segment should be replaced, least pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// Two members share a zone, and needn't: a spare stood in when it opened, or a zone was down.
    Crowded,
    /// It still commits, but a member lags.
    Slow,
    /// It still commits, but a member is dead, restarted or draining.
    Weak,
    /// It can't commit.
    Stuck,
}

pub struct Replication {
    pub segment: Segment,
    pub record_bytes_max: u64,
    members: [Progress; 3],
    anchors: [bool; 3],
    binding: Binding,
    /// Zones have kept a quorum's records from being committed.
    has_held_back: bool,
    unannounced_since: Option<Duration>,
    pub witnessing: Witnessing,
    /// The last commit point that a member was found to miss.
    missed: Position,
    next_hurry: Duration,
}

#[derive(Default)]
struct Progress {
    sent: Position,
    synced: Position,
    announced: Position,
    /// A reader waits there for the commit point to reach this.
    awaited: Position,
    nonce_sent: u64,
    nonce_sent_at: Duration,
    nonce_confirmed: u64,
    allowance_bytes: u64,
    /// It rejected the handle, or fell too far behind. It gets nothing more, and its past answers still count.
    lost: bool,
    /// Its link has broken, and it has synced nothing since.
    cut_off: bool,
    /// Records wait until then, after it refused one or its link broke.
    paused_until: Option<Duration>,
    /// Set while it owes an answer.
    resend_at: Option<Duration>,
    resends: u32,
    silent_since: Option<Duration>,
    /// Since when it has owed a sync, and has neither finished one nor refused a record.
    syncing_since: Option<Duration>,
    /// How long its last sync took to be answered, with the time for which it refused those records.
    sync_time: Duration,
    /// How long it may take over what it owes.
    time_max: Duration,
    /// Since when it has had no room, with nothing synced meanwhile.
    refusing_since: Option<Duration>,
    quiet: bool,
    owes_allowance: bool,
    /// Something else has taken its disk, or the disk has stalled.
    cramped: bool,
    /// A commit point that it had not reached, and when.
    behind: Option<(Position, Duration)>,
}

impl Replication {
    /// `anchors` is absent unless zones bind.
    pub fn new(
        segment: Segment,
        anchors: Option<[bool; 3]>,
        allowances: [u64; 3],
        record_bytes_max: u64,
    ) -> Self {
        let start = segment.first.previous();
        let members = allowances.map(|allowance_bytes| Progress {
            sent: start,
            synced: start,
            announced: start,
            allowance_bytes,
            time_max: SILENT_AFTER,
            ..Progress::default()
        });
        Self {
            witnessing: Witnessing::new(segment.id),
            segment,
            record_bytes_max,
            members,
            anchors: anchors.unwrap_or_default(),
            binding: if anchors.is_some() { Binding::FromTheStart } else { Binding::Free(None) },
            has_held_back: false,
            unannounced_since: None,
            missed: start,
            next_hurry: Duration::ZERO,
        }
    }

    fn anchors(&self) -> impl Iterator<Item = usize> {
        (0..3).filter(|index| self.anchors[*index])
    }

    pub fn is_anchored(&self) -> bool {
        self.anchors.contains(&true)
    }

    pub fn anchor_names(&self) -> Vec<NodeName> {
        self.anchors().map(|index| self.segment.members[index].node.clone()).collect()
    }

    pub fn heed_zones(&mut self, cx: &Context<'_>) {
        self.binding.update(cx.fleet, &self.segment.members);
    }

    pub fn is_bound_late(&self) -> bool {
        matches!(self.binding, Binding::Late(..))
    }

    /// How much of what a quorum has `synced` the zones allow to be committed.
    #[inline]
    pub fn in_enough_zones(&mut self, synced: Position) -> Position {
        let Some(quorums) = self.binding.quorums() else { return synced };
        let on_both = |[one, other]: [usize; 2]| self.members[one].synced.min(self.members[other].synced);
        let allowed = quorums.map(on_both).max().unwrap_or_default();
        self.has_held_back |= allowed < synced;
        allowed.min(synced)
    }

    pub fn synced(&self) -> Position {
        self.of_quorum(|member| member.synced)
    }

    /// How far three disks know the segment to reach.
    pub fn witnessed(&self) -> Position {
        self.on_all().max(self.witnessing.kept())
    }

    fn on_all(&self) -> Position {
        let [a, b, c] = &self.members;
        a.synced.min(b.synced).min(c.synced)
    }

    pub fn confirmed(&self) -> u64 {
        self.of_quorum(|member| member.nonce_confirmed)
    }

    pub fn sync_time(&self) -> Duration {
        self.of_quorum(|member| Reverse(member.sync_time)).0
    }

    /// The least that an answering member allows. One that is paused or cramped must not hold up the other two.
    pub fn allowance_bytes(&self) -> u64 {
        let answering = self.members.iter().filter(|member| !member.lost && !member.quiet && !member.cramped);
        let of_quorum = self.of_quorum(|member| if member.lost { 0 } else { member.allowance_bytes });
        answering.map(|member| member.allowance_bytes).fold(of_quorum, u64::min)
    }

    /// The highest value that a quorum reaches.
    #[inline]
    fn of_quorum<T: Ord + Copy>(&self, value: impl Fn(&Progress) -> T) -> T {
        let [a, b, c] = &self.members;
        let (a, b, c) = (value(a), value(b), value(c));
        let on_two = a.min(b).max(a.max(b).min(c));
        self.anchors().map(|anchor| [a, b, c][anchor]).fold(on_two, Ord::min)
    }

    /// Records up to here need never be sent again.
    pub fn delivered(&self) -> Option<Position> {
        self.members.iter().filter(|member| !member.lost).map(|member| member.synced).min()
    }

    /// The members that have synced all that `next` leaves to this segment, and whether each has left it since.
    pub fn holders_for(&self, next: &Self) -> impl Iterator<Item = (&Member, bool)> {
        let members = self.members.iter().zip(&self.segment.members);
        members.filter(|(member, _)| member.synced.next() >= next.segment.first).map(|(member, address)| {
            let is_successor = |it: &Member| it.node == address.node && it.incarnation != address.incarnation;
            (address, member.lost || next.segment.members.iter().any(is_successor))
        })
    }

    pub fn hear(
        &mut self,
        from: &NodeName,
        reply: &Reply,
        end: Position,
        now: Duration,
        patience: &mut Patience,
    ) {
        let Some(member) = self.member(from) else { return };
        match *reply {
            Reply::Synced { synced, allowance_bytes } if (member.synced..=end).contains(&synced) => {
                if synced > member.synced {
                    member.answered();
                    let since = earliest([member.syncing_since.take(), member.refusing_since.take()]);
                    let sync_time = now - since.unwrap_or(now);
                    let before = std::mem::replace(&mut member.sync_time, sync_time);
                    // On a slow link a small record is quick too, and the next may be large.
                    if synced == end && Patience::is_recovery(before, sync_time) {
                        *patience = Patience::default();
                    }
                    member.cut_off = false;
                }
                if allowance_bytes > member.allowance_bytes {
                    member.paused_until = None;
                }
                member.synced = synced;
                member.sent = member.sent.max(synced);
                member.allowance_bytes = allowance_bytes;
                member.owes_allowance = false;
            }
            Reply::Confirmed { nonce } if nonce > member.nonce_confirmed => {
                member.nonce_confirmed = nonce;
                if member.synced == member.sent {
                    member.answered();
                }
            }
            Reply::Behind { next } | Reply::Busy { next } => {
                member.sent = next.previous().clamp(member.synced, member.sent);
                // Every append behind the dropped one is refused too, and one resend serves them all.
                member.paused_until.get_or_insert(now + backoff(PAUSE, member.resends, RESEND_AFTER));
                if matches!(reply, Reply::Busy { .. }) {
                    member.syncing_since = None;
                    member.refusing_since.get_or_insert(now);
                }
            }
            Reply::Cramped => {
                member.cramped = true;
                member.refusing_since.get_or_insert(now);
            }
            Reply::Rejected => member.lost = true,
            // It says nothing of the node's disk, so it doesn't end a silence.
            Reply::Awaited { position } => return member.awaited = member.awaited.max(position),
            _ => return,
        }
        member.silent_since = None;
    }

    pub fn link_down(&mut self, node: &NodeName, now: Duration) {
        let Some(member) = self.member(node) else { return };
        member.sent = member.synced;
        member.nonce_sent = member.nonce_confirmed;
        member.announced = Position(0);
        member.cut_off = true;
        member.paused_until.get_or_insert(now + backoff(PAUSE, member.resends, RESEND_AFTER));
    }

    fn member(&mut self, node: &NodeName) -> Option<&mut Progress> {
        let index = self.segment.members.iter().position(|member| member.node == *node)?;
        Some(&mut self.members[index])
    }

    /// Sends each member whatever it is due.
    pub fn pump(&mut self, goal: &Goal<'_>, cx: &mut Context<'_>) {
        let Goal { tail, nonce, .. } = *goal;
        // A segment that is still catching up vouches only for what it holds itself.
        let commit = goal.commit.min(self.synced());
        let shown = commit.min(goal.witnessed);
        let announce = cx.is_due(self.announce_at());
        self.unannounced_since.take_if(|_| announce);
        for (member, address) in self.members.iter_mut().zip(&self.segment.members) {
            member.lost |= member.behind.is_some_and(|(_, since)| since + RESEND_AFTER <= cx.now)
                && tail.bytes_above(member.synced.min(commit)) - tail.bytes_above(commit) > LAG_BYTES_MAX;
            if member.lost {
                continue;
            }
            let (handle, now) = (address.handle, cx.now);
            let mut send = |request| cx.send(&address.node, self.segment.id, request);
            if member.resend_at.take_if(|at| *at <= now).is_some() {
                // The records may still be on their way. A node that has missed one answers `Behind`.
                if member.sent > member.synced {
                    send(Request::Probe { handle, position: member.sent });
                }
                member.nonce_sent = member.nonce_confirmed;
                member.resends += 1;
            }
            member.paused_until.take_if(|until| *until <= now);
            while member.paused_until.is_none() && member.sent < tail.end() {
                let position = member.sent.next();
                let records = tail.run_from(position, APPEND_BYTES_MAX);
                (member.sent, member.announced) = (Position(member.sent.0 + records.len() as u64), shown);
                send(Request::Append { handle, position, commit: shown, records });
            }
            // Acknowledgements keep putting `resend_at` off, so a lost confirmation has a time of its own.
            let overdue = member.nonce_confirmed < nonce && member.nonce_sent_at + RESEND_AFTER_MAX <= now;
            if member.nonce_sent < nonce || overdue {
                (member.nonce_sent, member.nonce_sent_at) = (nonce, now);
                send(Request::Confirm { handle, nonce });
            }
            if member.announced < shown && announce {
                member.announced = shown;
                send(Request::Commit { handle, commit: shown });
            } else if member.announced < shown {
                self.unannounced_since.get_or_insert(now);
            }
            member.note_debts(goal, now);
        }
        let vouched = goal.may_be_acknowledged.min(self.synced());
        let late_at = |grace| earliest(self.members.iter().map(|member| member.late_at(vouched, grace)));
        let parties = || Parties::of(&self.segment, goal.page_server);
        self.witnessing.advance(vouched, self.on_all(), late_at(WITNESS_AFTER), parties, cx);
        if commit > self.missed && cx.is_due(late_at(QUIET_AFTER)) {
            self.missed = commit;
            if self.next_hurry <= cx.now {
                self.next_hurry = cx.now + HURRY_LASTS / 2;
                for (member, address) in self.members.iter().zip(&self.segment.members) {
                    if member.synced >= commit {
                        cx.send(&address.node, self.segment.id, Request::Hurry);
                    }
                }
            }
        }
    }

    fn announce_at(&self) -> Option<Duration> {
        let is_awaited = self.members.iter().any(|member| !member.lost && member.announced < member.awaited);
        Some(self.unannounced_since? + if is_awaited { ANNOUNCE_AFTER } else { ANNOUNCE_UNAWAITED_AFTER })
    }

    /// Has the commit point announced again, in case the last announcement was lost.
    pub fn announce_again(&mut self) {
        self.members.iter_mut().for_each(|member| member.announced = Position(0));
    }

    pub fn want(&mut self, bytes: u64, cx: &mut Context<'_>) {
        for (member, address) in self.members.iter_mut().zip(&self.segment.members) {
            if !member.lost && member.allowance_bytes < bytes {
                member.owes_allowance = true;
                cx.send(&address.node, self.segment.id, Request::Want { handle: address.handle, bytes });
            }
        }
    }

    /// Tells the members that the row shows the segment closed at `end`, or will never list it.
    pub fn close(&self, end: Option<Position>, cx: &mut Context<'_>) {
        for member in &self.segment.members {
            cx.send(&member.node, self.segment.id, Request::Closed { end });
        }
    }

    /// Whether a member has long had no room for a reason of its own. Where uploads lag, all nodes are alike.
    fn refuses(&self, member: &Progress, cx: &Context<'_>) -> bool {
        cx.is_due(member.refusing_since.map(|since| since + member.time_max))
            && (member.cramped || self.members.iter().any(|peer| peer.synced > member.synced))
    }

    pub fn trouble(&self, cx: &Context<'_>) -> Option<Trouble> {
        // If none of the three has room, others are unlikely to, and there is no hurry to try them.
        let has_room = self.members.iter().any(|member| member.refusing_since.is_none());
        let useless = |(member, address): &(&Progress, &Member)| {
            let dead = || cx.fleet.nodes.get(&address.node).is_some_and(|node| !node.alive);
            member.lost
                || member.is_silent(cx)
                || member.quiet && dead()
                || has_room && self.refuses(member, cx)
        };
        let is_useless = |at: usize| useless(&(&self.members[at], &self.segment.members[at]));
        // Idle segments in a single zone may be many, so they roll over at leisure.
        let lacks_zone = self.has_held_back
            && self
                .binding
                .quorums()
                .is_some_and(|mut quorums| quorums.all(|pair| pair.into_iter().any(is_useless)));
        if self.anchors().any(is_useless)
            || lacks_zone
            || self.members.iter().zip(&self.segment.members).filter(useless).count() >= 2
        {
            Some(Trouble::Stuck)
        } else if !self.is_fit(cx) {
            Some(Trouble::Weak)
        } else {
            self.members
                .iter()
                .any(|member| member.is_slow(cx) || self.refuses(member, cx))
                .then_some(Trouble::Slow)
        }
    }

    pub fn is_overdue(&self, cx: &Context<'_>) -> bool {
        matches!(self.trouble(cx), Some(Trouble::Stuck | Trouble::Slow))
    }

    /// The members that the next segment should do without, if it can.
    pub fn laggards(&self, cx: &Context<'_>) -> Vec<NodeName> {
        let members = self.members.iter().zip(&self.segment.members);
        let lagging = members.filter(|(member, _)| {
            member.behind.is_some() || member.is_silent(cx) || self.refuses(member, cx)
        });
        lagging.map(|(_, member)| member.node.clone()).collect()
    }

    /// Whether no member is dead, restarted or draining.
    pub fn is_fit(&self, cx: &Context<'_>) -> bool {
        self.members.iter().zip(&self.segment.members).all(|(member, address)| {
            !member.lost && cx.fleet.nodes.get(&address.node).is_none_or(|node| node.takes_work())
        })
    }

    pub fn deadline(&self) -> Option<Duration> {
        let members = self.members.iter().filter(|member| !member.lost);
        let of_members = earliest(members.map(|member| earliest([member.resend_at, member.paused_until])));
        earliest([of_members, self.announce_at(), self.witnessing.deadline()])
    }
}

impl Progress {
    fn answered(&mut self) {
        self.resend_at = None;
        self.resends = 0;
    }

    fn note_debts(&mut self, goal: &Goal<'_>, now: Duration) {
        if self.synced < goal.tail.end() || self.nonce_confirmed < goal.nonce {
            self.resend_at.get_or_insert_with(|| now + backoff(RESEND_AFTER, self.resends, RESEND_AFTER_MAX));
            self.silent_since.get_or_insert(now);
        } else {
            self.answered();
            self.silent_since = self.owes_allowance.then(|| self.silent_since.unwrap_or(now));
        }
        if self.synced < goal.tail.end() {
            self.syncing_since.get_or_insert(now);
            self.time_max = goal.patience.for_record(goal.tail.get(self.synced.next()).len() as u64);
        } else if self.refusing_since.is_some() {
            self.time_max = goal.patience.for_record(0);
        } else {
            self.time_max = SILENT_AFTER;
        }
        self.quiet = self.silent_since.is_some_and(|since| since + QUIET_AFTER <= now);
        self.behind.take_if(|(position, _)| *position <= self.synced);
        if self.synced < goal.commit {
            self.behind.get_or_insert((goal.commit, now));
        }
    }

    /// If it lacks a commit: when it will have been behind for longer than `grace`.
    fn late_at(&self, commit: Position, grace: Duration) -> Option<Duration> {
        let behind = self.behind.filter(|_| !self.lost && !self.cut_off);
        (self.synced < commit).then(|| behind.map_or(Duration::ZERO, |(_, since)| since + grace))
    }

    fn is_silent(&self, cx: &Context<'_>) -> bool {
        cx.is_due(earliest([self.silent_since, self.syncing_since]).map(|since| since + self.time_max))
    }

    fn is_slow(&self, cx: &Context<'_>) -> bool {
        cx.is_due(
            earliest([self.behind.map(|(_, since)| since), self.silent_since])
                .map(|since| since + self.time_max + SLOW_BY),
        )
    }
}
