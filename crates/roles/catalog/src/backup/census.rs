//! What the other nodes know that the backup may not: the log nodes' segments and creations, and the page servers' rows.

mod newcomers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tidewell_catalog_state::backup::{Absence, Canvass, Holdings};
use tidewell_catalog_state::{Table, read};
use tidewell_core::{ClusterId, DatabaseId, DiskId, NodeName, Timestamp};
use tidewell_net::CallError;
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::{NodeInfo, NodeState, Progress, ReadProgress, Role};
use tidewell_wire::notes::{Fact, Mark, Note};
use tidewell_wire::rebuild::{EndEra, ListRows, SealAll, Sealed, Uploaded};
use tidewell_wire::roster::{ReadRoster, Roster};
use tidewell_wire::row::Row;
use tidewell_wire::{Call, Ping};
use tokio::time::{Instant, sleep, timeout};

use super::heir;
use crate::member::Member;
use crate::saved::Decisions;

const PING_TIME: Duration = Duration::from_secs(2);
/// A log node reads all its records, so one that takes longer is given twice as long the next time.
const ANSWER_TIME: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(250);
/// Every running node calls within this long, those that the backup lacks too.
const CALLING_TIME: Duration = Duration::from_secs(2);
/// How long the last log node is waited for, when the others are enough.
const GRACE: Duration = Duration::from_secs(10);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Census {
    /// Every node that the backup or a roster lists, or that has called, at its present address.
    pub nodes: BTreeMap<NodeName, NodeInfo>,
    /// [A new fleet](heir::is_new_fleet) has taken the store over, so the old one is given up as a whole.
    pub replaces_fleet: bool,
    /// Those of all the log nodes that answered.
    roster: Roster,
    /// The log nodes whose disks came after the backup, and were retired again.
    pub departed: Vec<NodeInfo>,
    pub holdings: BTreeMap<DatabaseId, Holdings>,
    /// The latest of each database that a log node has a note of trimming for.
    pub uploads: BTreeMap<DatabaseId, Uploaded>,
    /// The latest of each kind that they have noted.
    marks: BTreeMap<Mark, Progress>,
    pub decisions: Decisions,
    /// The audit entries that may be in no backup, each once for each of its notes.
    pub calls: Vec<(Progress, Command)>,
    /// The log nodes that answered.
    pub log_nodes: Vec<NodeInfo>,
    /// Their disks'.
    stamps: BTreeMap<DiskId, Timestamp>,
    /// Those that didn't, and may yet.
    pub silent_log_nodes: Vec<NodeInfo>,
    /// Those that didn't, and that the operator has given up.
    pub given_up: Vec<NodeInfo>,
    /// The page servers'.
    pub rows: Vec<Row>,
    /// Those that the log nodes keep.
    pub creations: Vec<Row>,
    /// The log nodes with bad frames that could be any database's.
    damaged: BTreeSet<NodeName>,
    /// Page servers that may still act on rows that they didn't give.
    pub silent_page_servers: Vec<NodeInfo>,
    /// Too many log disks are unread to be sure that every commit was seen.
    pub is_partial: bool,
    /// The notes that were read include one of every change that was acknowledged.
    pub has_every_note: bool,
    /// That is so even if each log node that has restarted since the backup's end is on an old copy of its disk. The
    /// backup's stamps can't tell, where the store has gone back as far.
    pub has_witnesses: bool,
    /// The machines whose notes are damaged, or were never written.
    unnoted: BTreeSet<String>,
    pub findings: Vec<String>,
}

async fn ask_within<C: Call>(
    member: &Member,
    node: &NodeInfo,
    request: C,
    time: Duration,
) -> Result<C::Reply, CallError> {
    let link = member.node.network.link_to(node);
    timeout(PING_TIME, link.call(&Ping)).await.unwrap_or(Err(CallError::Lost))?;
    timeout(time, link.call(&request)).await.unwrap_or(Err(CallError::Lost))
}

pub async fn ask<C: Call>(member: &Member, node: &NodeInfo, request: C) -> Result<C::Reply, CallError> {
    ask_within(member, node, request, ANSWER_TIME).await
}

/// Has each of these processes start again, and waits until none answers. One could go on committing to log nodes that
/// weren't sealed.
pub async fn outlast<'a>(member: &Member, computes: impl Iterator<Item = &'a NodeInfo>) {
    let end = async |compute: &NodeInfo| {
        while ask(member, compute, Ping).await == Ok(compute.incarnation) {
            ask(member, compute, EndEra(compute.incarnation)).await.ok();
            sleep(PAUSE).await;
        }
    };
    join_all(computes.map(end)).await;
}

impl Census {
    /// A commit is on two machines, so this waits until at most one machine's log is unread.
    pub async fn take(member: &Member, table: &impl Table, backed_up: &[NodeState]) -> Self {
        let mut census = Self::default();
        census.nodes.extend(backed_up.iter().map(|node| (node.info.name.clone(), node.info.clone())));
        let logs = || backed_up.iter().filter(|node| node.info.role == Role::Log);
        // Such a disk is read too if it answers. It is retired only under the name that retired it.
        let spares = |info: &NodeInfo, returners: &BTreeSet<NodeName>| {
            logs().filter(|node| node.info.name == info.name).any(|node| {
                let is_unused = || read::entries_on(table, &info.name, None, 1).is_empty();
                node.retired_disks.contains(&info.disk)
                    || node.info == *info
                        && read::has_left(table, node)
                        && is_unused()
                        && !returners.contains(&info.name)
            })
        };
        let (began, mut complained) = (Instant::now(), Instant::now());
        let (silent, lacks_a_disk) = loop {
            let all_have_called = began.elapsed() >= CALLING_TIME;
            let mut callers = member.callers.of(read::cluster(table));
            census.replaces_fleet = member.takes_over_store() && heir::is_new_fleet(backed_up, &callers);
            callers.retain(|caller| !census.is_replaced_elsewhere(table, caller));
            census.nodes.extend(callers.into_iter().map(|node| (node.name.clone(), node)));
            let mut silent = census.seal(member, ANSWER_TIME.max(2 * began.elapsed())).await;
            silent.extend(census.adopt_newcomers(table));
            let returners = census.returners(table);
            let is_spared = |info: &NodeInfo| spares(info, &returners);
            // A disk may have moved to a node of another name.
            let is_unread =
                |info: &NodeInfo| !is_spared(info) && census.log_nodes.iter().all(|it| it.disk != info.disk);
            silent.retain(is_unread);

            let has_gone_back =
                |disk| census.stamps.get(&disk).is_some_and(|it| *it < read::stamp(table, disk));
            let is_replaced = |old: &&NodeInfo| {
                is_unread(old) && census.nodes[&old.name].disk != old.disk
                    || !is_spared(old) && has_gone_back(old.disk)
            };
            let replaced = logs().map(|node| &node.info).filter(is_replaced);
            let gone = census.gone_since(table);
            let machines: BTreeSet<_> =
                replaced.chain(&silent).chain(&gone).map(|node| &node.machine).collect();
            census.is_partial = machines.len() > 1;
            // A note is on two machines, if there are two.
            let are_few = |lacking: &BTreeSet<&String>| {
                lacking.len() <= 1 && census.log_nodes.iter().any(|node| !lacking.contains(&node.machine))
            };
            let mut unnoted: BTreeSet<_> = machines.iter().copied().chain(&census.unnoted).collect();
            census.has_every_note = are_few(&unnoted);
            let has_restarted = |node: &&NodeInfo| {
                !is_spared(node) && logs().all(|old| old.info.incarnation != node.incarnation)
            };
            unnoted.extend(census.log_nodes.iter().filter(has_restarted).map(|node| &node.machine));
            census.has_witnesses = are_few(&unnoted);
            let names = silent.iter().map(|node| &node.name);
            let awaited: Vec<_> = names.filter(|name| !census.is_given_up(member, name)).collect();
            let can_spare_one = || {
                !census.is_partial && began.elapsed() >= GRACE && census.is_settled(member, table, &silent)
            };
            if all_have_called && (awaited.is_empty() || can_spare_one()) {
                break (silent.clone(), !machines.is_empty());
            }
            if complained.elapsed() >= COMPLAIN_EVERY {
                complained = Instant::now();
                let names = member.gate.waivers.words_for(&member.gate.store, &awaited).await;
                let complaint = format!(
                    "the rebuild waits for log nodes. Start them or, if their disks are lost for good, \
                     start every catalog member with --rebuild-without {names}"
                );
                tracing::warn!(?awaited, "{complaint}");
                let shown = census.nodes.values().map(|info| {
                    let retired_disks =
                        read::node(table, &info.name).map(|it| it.state.retired_disks).unwrap_or_default();
                    let state =
                        NodeState { info: info.clone(), alive: false, draining: false, retired_disks };
                    (state, awaited.contains(&&info.name))
                });
                member.gate.roll.note_census(shown.collect());
                member.gate.stall.note_rebuild(complaint);
            }
            sleep(PAUSE).await;
        };
        let is_retired = |name| census.replaces_fleet || census.is_retired_since(name);
        let findings = Vec::from_iter(silent.iter().map(|NodeInfo { name, .. }| match is_retired(name) {
            true => format!("Log node {name} didn't answer, and is retired."),
            false => format!(
                "Log node {name} didn't answer. If its disk is lost for good, run `tidewell nodes retire {name}`."
            ),
        }));
        census.findings.extend(findings);
        // Most power cuts leave such frames, and they can have lost a commit only beside another fault.
        for node in census.damaged.iter().filter(|_| lacks_a_disk || census.damaged.len() >= 2) {
            census.findings.push(format!(
                "Log node {node} has damaged or torn frames that name no database, and another log disk has too, \
                 or is unread or replaced, so commits may be lost unseen."
            ));
        }
        if census.is_partial {
            let finding =
                "The log disks of several machines are unread or replaced, so commits may be lost unseen.";
            census.findings.push(finding.into());
        }
        (census.given_up, census.silent_log_nodes) =
            silent.into_iter().partition(|node| census.is_given_up(member, &node.name));
        // The first of them stand in for a segment's missing members.
        let returners = census.returners(table);
        census.log_nodes.sort_by_key(|info| spares(info, &returners));

        let page_servers: Vec<_> = census.in_role(Role::Page).cloned().collect();
        let answers = join_all(page_servers.iter().map(|node| census.rows_of(member, node))).await;
        for (node, answer) in page_servers.into_iter().zip(answers) {
            match answer {
                Some(rows) => census.rows.extend(rows),
                None if backed_up.iter().any(|known| known.info == node && !known.alive) => {}
                None => census.silent_page_servers.push(node),
            }
        }
        census
    }

    /// Whether the operator has said to go on without what this node had, if it doesn't answer with it. That word is spent once
    /// this process has seen the catalog serve, since a node of that name may have taken commits afterwards.
    pub fn is_given_up(&self, member: &Member, node: &NodeName) -> bool {
        self.replaces_fleet
            || self.is_retired_since(node)
            || !member.gate.has_served() && member.gate.waivers.cover(node)
    }

    /// Gives `None` if it may be running, and doesn't answer.
    pub async fn rows_of(&self, member: &Member, page_server: &NodeInfo) -> Option<Vec<Row>> {
        match ask(member, page_server, ListRows).await {
            Ok(rows) => Some(rows),
            Err(CallError::Refused) => Some(Vec::new()),
            Err(_) => self.is_given_up(member, &page_server.name).then(Vec::new),
        }
    }

    /// Whether every segment that the rebuild may end or list can do without the silent nodes.
    fn is_settled(&self, member: &Member, table: &impl Table, silent: &[NodeInfo]) -> bool {
        let absence = |name: &NodeName| match member.gate.roll.is_given_up(name.as_str()) {
            _ if self.is_given_up(member, name) => Absence::Lost,
            true => Absence::GivenUp,
            false => Absence::Unexplained,
        };
        let unread: Vec<_> = silent.iter().map(|node| (node.clone(), absence(&node.name))).collect();
        let canvass =
            Canvass::new(table, self.log_nodes.clone(), |disk| self.stamps.get(&disk).copied(), &unread)
                .explain_drained(|node| absence(&node.name));
        self.holdings
            .iter()
            .filter(|(id, _)| !read::is_spent(table, **id) || read::row(table, **id).is_some())
            .all(|(id, held)| {
                let row =
                    read::row_unless_intended(table, *id).unwrap_or_else(|| Row::new(*id, String::new()));
                row.deleted || held.awaited_by_rebuild(&row, &canvass).is_none()
            })
    }

    /// The latest that any node has heard of. Log nodes remember it through a restart.
    pub async fn latest_era(&self, member: &Member, cluster: ClusterId) -> u64 {
        let nodes = self.log_nodes.iter().chain(self.in_role(Role::Page)).chain(self.in_role(Role::Compute));
        let answers = join_all(nodes.map(|node| ask(member, node, ReadProgress(cluster)))).await;
        answers.into_iter().filter_map(|answer| Some(answer.ok()??.era)).max().unwrap_or(0)
    }

    pub fn mark(&self, mark: Mark) -> Progress {
        self.marks.get(&mark).copied().unwrap_or_default()
    }

    fn take_note(&mut self, Note { progress, fact }: Note) {
        match fact {
            Fact::Mark(mark) => _ = self.marks.insert(mark, progress.max(self.mark(mark))),
            Fact::Uploaded(database, uploaded) => {
                let latest = self.uploads.entry(database).or_default();
                *latest = uploaded.max(*latest);
            }
            Fact::Called(entry, kind) => self.calls.push((progress, Command::RecordCall { entry, kind })),
            Fact::Created(row) => self.creations.push(*row),
            Fact::CreatedBy(row, entries, kind) => {
                self.creations.push(*row);
                let record = |entry| (progress, Command::RecordCall { entry: Box::new(entry), kind });
                self.calls.extend(entries.into_iter().map(record));
            }
            Fact::Changed(database, decision) => {
                let latest = self.decisions.entry((database, decision)).or_default();
                *latest = progress.max(*latest);
            }
        }
    }

    pub fn in_role(&self, role: Role) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.values().filter(move |node| node.role == role)
    }

    /// Asks those of the log nodes that haven't answered yet, and gives those that still don't.
    async fn seal(&mut self, member: &Member, time: Duration) -> Vec<NodeInfo> {
        let mut nodes: Vec<_> = self.in_role(Role::Log).cloned().collect();
        nodes.retain(|node| {
            self.log_nodes.iter().all(|read| (&read.name, read.disk) != (&node.name, node.disk))
        });
        let read = async |node: &NodeInfo| {
            let sealed = ask_within(member, node, SealAll, time).await?;
            match ask(member, node, ReadRoster).await {
                Err(CallError::Unsupported) => Ok((sealed, Roster::default())),
                roster => roster.map(|roster| (sealed, roster)),
            }
        };
        let answers = join_all(nodes.iter().map(read)).await;
        let mut silent = Vec::new();
        for (node, answer) in nodes.into_iter().zip(answers) {
            let answer = answer.map(|(sealed, Roster(listed))| {
                listed.into_values().for_each(|enrolment| self.roster.add(enrolment));
                sealed
            });
            match answer {
                Ok(Ok(Sealed { node: info, stamp, segments, has_nameless_damage, notes }))
                    if info.name == node.name =>
                {
                    let has = |mark| notes.iter().any(|note| note.fact == Fact::Mark(mark));
                    self.unnoted
                        .extend((!has(Mark::Changed) || !has(Mark::Revoked)).then(|| info.machine.clone()));
                    notes.into_iter().for_each(|note| self.take_note(note));
                    self.damaged.extend(has_nameless_damage.then(|| info.name.clone()));
                    for segment in segments {
                        self.holdings.entry(segment.database).or_default().add(&info, segment);
                    }
                    self.nodes.insert(info.name.clone(), info.clone());
                    self.stamps.insert(info.disk, stamp);
                    self.log_nodes.retain(|read| read.name != info.name);
                    self.log_nodes.push(info);
                }
                Ok(Err(error)) => {
                    tracing::warn!(node = %node.name, error, "a log node can't list its segments");
                    silent.push(node);
                }
                _ => silent.push(node),
            }
        }
        silent
    }
}
