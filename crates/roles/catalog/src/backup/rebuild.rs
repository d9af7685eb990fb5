//! Rebuilds a lost catalog from its backup, the store and the log nodes, and says what is missing from it.
//!
//! The backup is behind what was lost, by a second or by much more. Before any node can act on its rows, they are
//! compared with what the nodes hold (`census`) and with the store's objects (`salvage`). Nothing is erased here. A row
//! that ends up with less than was seen of it anywhere is reported, and pins all that a later rebuild could use.
//!
//! The log nodes' notes show how far the backup once reached. Unless they prove it whole, the rebuild leaves a [`hold`].

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::{self, FuturesUnordered};
use tidewell_catalog_state::backup::{
    Doubt, Holdings, Occasion, Recovered, adopt, bring_back, doubt, drop_intentions, hold, ids,
    is_about_a_team, pin_settled, recovered_name, renew_window, replay, revive, revoke_all, stop_migrations,
    unfound, unspend_the_present,
};
use tidewell_catalog_state::{Op, apply, read, terms};
use tidewell_core::{DatabaseId, Generation, Position, Term, Timestamp};
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::{NodeInfo, NodeState, Progress, Role};
use tidewell_wire::names::READ_LEASE;
use tidewell_wire::notes::Mark;
use tidewell_wire::rebuild::{OldTokens, RebuildReport, SALT_MAX, next_rebuild_number};
use tidewell_wire::row::{Pin, Row};
use tidewell_wire::trash::Trashed;
use tokio::time::{Instant, sleep, sleep_until};

use super::branches::{pin_again, pin_packs};
use super::census::{self, Census};
use super::listing::{Listing, Objects, first_keys};
use super::names::{give_back_names, make_way_for_creations};
use super::read::{Restored, Trace, restore};
use super::salvage::{Salvage, Subject, has_unknown_head, salvage, unknown_head};
use super::{report, undone};
use crate::backup_keys::place;
use crate::disk::Scratch;
use crate::marker;
use crate::member::Member;
use crate::retry::{RETRY_PAUSE, insist};

const DATABASES_IN_FLIGHT: usize = 128;
const LOAD_PAIRS: usize = 2048;
const LOADS_IN_FLIGHT: usize = 3;
/// The least time in the trash for a database whose deletion may never have succeeded.
const DOUBTFUL_TRASH_MS: u64 = 7 * 24 * 60 * 60 * 1000;

/// Loads what can be recovered, given the backup's `keys`, and gives the era that follows. A new cluster has nothing.
pub async fn from(member: &Member, keys: &[String]) -> anyhow::Result<u64> {
    if keys.is_empty() && !member.options.rebuild && first_keys(member.store.client(), 1).await.is_empty() {
        return Ok(0);
    }
    let era = keys.iter().filter_map(|key| place(key)).max().map_or(0, |place| place.era) + 1;
    let mut table = Scratch::new(&member.node.args.data_dir)?;
    tracing::info!("the rebuild reads the backup");
    let Restored { changed, reached, has_gap, late, traces, findings } =
        restore(&member.store, keys, &mut table, member.node.versions().newest).await?;
    super::heir::claim_store(member, &table).await;
    let now = changed.unwrap_or_else(Timestamp::now);
    drop_intentions(&mut table, now);
    unspend_the_present(&mut table, Timestamp::now());
    let earlier_end =
        hold::report(&table).filter(|_| hold::is_in_force(&table)).and_then(|it| it.doubted_end);
    let mut rebuild =
        Rebuild { member, table, now, reached: reached.unwrap_or_default(), era, has_gap, traces, findings };
    let Ending { doubts, fenced_at } = rebuild.recover(late).await;
    let Rebuild { mut table, era, has_gap, findings, .. } = rebuild;
    let doubted_end = earlier_end.into_iter().chain(changed.filter(|_| !doubts.is_empty())).min();
    let lines = report::write(member, &table, [changed, doubted_end], &doubts, &findings)?;
    let tokens = match has_gap {
        true => Some(OldTokens::Revoke),
        false => (doubts.is_empty() && !hold::hold(&table).suspends_tokens).then_some(OldTokens::Keep),
    };
    let at = Timestamp::now();
    let number = next_rebuild_number(hold::rebuild_number(&table).max(era), at, rand::random());
    hold::record_report(&mut table, RebuildReport { number, at, tokens, doubted_end, lines });
    if !doubts.is_empty() || !findings.is_empty() {
        // A replica that is cut off may show what is lost, or take a token that is suspended. The margin is for its clock.
        sleep_until(fenced_at + READ_LEASE.mul_f32(1.02)).await;
    }

    unfound(&mut table);
    tracing::info!("the rebuild loads its table into the members");
    let mut loads = FuturesUnordered::new();
    for pairs in table.chunks(LOAD_PAIRS) {
        loads.push(insist("load the backup", move || member.proposer.propose(Op::Load(pairs.clone()))));
        if loads.len() == LOADS_IN_FLIGHT {
            loads.next().await;
        }
    }
    loads.count().await;
    tracing::info!("the rebuild has loaded its table");
    Ok(era)
}

struct Rebuild<'a> {
    member: &'a Member,
    table: Scratch,
    /// The time of the backup's last change.
    now: Timestamp,
    /// How far the backup reaches without a gap.
    reached: Progress,
    era: u64,
    has_gap: bool,
    traces: BTreeMap<DatabaseId, Trace>,
    findings: Vec<String>,
}

struct Ending {
    /// Why the backup isn't proven whole.
    doubts: Vec<&'static str>,
    /// Since then no primary of the lost catalog's has renewed a replica's lease.
    fenced_at: Instant,
}

/// A database as the backup has it in the trash, which may hold millions.
struct Deletion {
    at: Timestamp,
    position: Position,
    term: Term,
    generation: Generation,
    is_awake: bool,
}

impl From<Trashed> for Deletion {
    fn from(Trashed { row, at, .. }: Trashed) -> Self {
        let Row { position, term, generation, owner, .. } = row;
        Self { at, position, term, generation, is_awake: owner.is_some() }
    }
}

/// All that was seen outside the backup.
struct Evidence {
    census: Census,
    /// The log nodes have left uploads to a part of the backup that is lost.
    may_lack_uploads: bool,
    /// The nodes' rows that were news, and those of the backup that have lost their names.
    rows: BTreeMap<DatabaseId, Row>,
    /// The newest that the page servers have.
    served: BTreeMap<DatabaseId, Row>,
    objects: Listing,
    salvaged: BTreeMap<DatabaseId, Salvage>,
}

impl Rebuild<'_> {
    async fn recover(&mut self, late: Vec<(Timestamp, Command)>) -> Ending {
        let nodes: Vec<_> = read::nodes(&self.table).into_iter().map(|record| record.state).collect();
        let backed_up: BTreeSet<_> = ids(&self.table).into_iter().collect();
        let trash = backed_up.iter().filter_map(|id| Some((*id, read::trashed(&self.table, *id)?.into())));
        let mut trash: BTreeMap<_, Deletion> = trash.collect();
        let (of_teams, of_databases): (Vec<_>, _) = late.into_iter().partition(|(_, it)| is_about_a_team(it));
        self.replay(of_teams);

        let era_after_backup = self.era;
        let mut seen = self.gather(&nodes, &backed_up).await;
        let lacks_a_rebuild = self.era > era_after_backup;
        let mut fenced_at = Instant::now();
        tracing::info!("the rebuild brings the rows up to date");
        self.findings.extend_from_slice(&seen.census.findings);
        self.findings.extend(seen.may_lack_uploads.then(|| report::LOST_PIECES.into()));
        self.record_nodes(&seen.census, &nodes);
        let lenders: BTreeSet<_> =
            seen.salvaged.values().flat_map(|it| it.borrowed.keys()).copied().collect();
        for (id, salvage) in &mut seen.salvaged {
            if let Some(row) = salvage.older_row.take() {
                adopt(&mut self.table, self.now, Row { version: row.version + 1, ..row });
            }
            self.add_if_unknown(*id, salvage, seen.objects.of(*id).is_some(), lenders.contains(id));
        }
        let deleted_late = self.replay(of_databases);
        for (_, record) in seen.census.calls.drain(..).filter(|(at, _)| *at > self.reached) {
            apply(&mut self.table, self.now, record.into());
        }
        self.report_vanished(&seen);
        trash.retain(|id, trashed| !deleted_late.contains(id) && seen.has_committed_since(*id, trashed));
        // A deletion is acknowledged only once the backup has its database asleep. But a gap may have held that.
        let doubtful = trash.extract_if(.., |_, trashed| self.has_gap && trashed.is_awake);
        let doubtful: BTreeSet<_> = doubtful.map(|(id, _)| id).chain(deleted_late).collect();

        let is_live = |id| read::trashed(&self.table, id).is_none() || trash.contains_key(&id);
        let woken: Vec<_> =
            seen.served.values().filter(|row| seen.is_of_last_commit(row) && is_live(row.id)).collect();
        let written = |id| seen.salvaged.get(&id).map(|it| it.written).unwrap_or_default();
        give_back_names(&mut self.table, self.now, woken.into_iter(), &backed_up, written);

        let compute = seen.census.in_role(Role::Compute).next();
        let compute = compute.map_or("compute".into(), |node| node.name.clone());
        self.member.node.until_clock_is_set().await;
        let salt = rand::random_range(1..=SALT_MAX);
        let occasion = Occasion { era: self.era, at: Timestamp::now(), drawn: rand::random(), salt };
        hold::time_first_epoch(&mut self.table, occasion.at, rand::random());
        terms::count_afresh(&mut self.table);
        for id in ids(&self.table) {
            if trash.contains_key(&id) {
                self.undelete(id);
            }
            self.compare(id, &seen, !backed_up.contains(&id));
            self.keep_if_trashed(id, doubtful.contains(&id));
            let found = seen.take(id);
            // The row may then be a page server's, from after a rebuild whose own doubts are lost.
            if found.doubt != Doubt::None && !lacks_a_rebuild {
                pin_settled(&mut self.table, self.now, id);
            }
            revive(&mut self.table, self.now, occasion, id, found, &compute);
        }
        self.pin_branches(&seen.salvaged).await;
        let doubts = self.hold_unless_proven(&seen);
        let undone =
            undone::account_for(&mut self.table, self.now, self.era, &seen.census.decisions, self.reached);
        self.findings.extend(undone);
        if seen.census.is_partial {
            census::outlast(self.member, seen.census.in_role(Role::Compute)).await;
            fenced_at = Instant::now();
        }
        Ending { doubts, fenced_at }
    }

    /// Gives the reasons to doubt that the backup has every acknowledged change. An earlier rebuild's hold stays in any case.
    fn hold_unless_proven(&mut self, seen: &Evidence) -> Vec<&'static str> {
        let doubts = [
            self.has_gap.then_some(report::GAP),
            (seen.census.mark(Mark::Changed) > self.reached && !self.has_gap).then_some(report::LOST_END),
            (!seen.census.has_every_note).then_some(report::UNREAD_NOTES),
            // A catalog that rebuilds itself has a member's disk, which has vouched for the store.
            (seen.census.has_every_note && !seen.census.has_witnesses && self.member.behind.era().is_none())
                .then_some(report::RESTARTED_LOGS),
        ];
        let doubts = Vec::from_iter(doubts.into_iter().flatten());
        if self.has_gap {
            revoke_all(&mut self.table, self.now, self.era);
        } else if !doubts.is_empty() {
            hold::suspend_tokens(&mut self.table, self.now, self.era);
        }
        if !doubts.is_empty() {
            self.findings.extend(stop_migrations(&mut self.table).into_iter().map(report::stopped_migration));
            ids(&self.table).into_iter().for_each(|id| self.doubt_expiry(id, seen));
        }
        // An earlier hold must take in the databases that have been put back since.
        let held = hold::hold(&self.table);
        if !doubts.is_empty() || seen.may_lack_uploads || held.keeps_objects || !held.orphans.is_empty() {
            hold::keep_objects(&mut self.table, self.now);
        }
        doubts
    }

    /// The backup may lack a change to an expiry, and one that is due takes effect before an operator can repeat that.
    fn doubt_expiry(&mut self, database: DatabaseId, seen: &Evidence) {
        let row = read::row(&self.table, database).expect("the row was listed");
        let Some(due) = row.extras.expires_at.filter(|at| *at <= Timestamp::now()) else { return };
        if row.deleted || read::trashed(&self.table, database).is_some() {
            return;
        }
        let was_lifted = seen.salvaged.get(&database).is_some_and(|it| it.written > due);
        if was_lifted {
            apply(
                &mut self.table,
                self.now,
                Command::SetExpiry { database, version: u64::MAX, at: None }.into(),
            );
        }
        self.findings.push(report::expiry(&row.name, was_lifted));
    }

    async fn gather(&mut self, nodes: &[NodeState], backed_up: &BTreeSet<DatabaseId>) -> Evidence {
        let (mut rows, mut served, mut replaced) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        loop {
            let mut census = Census::take(self.member, &self.table, nodes).await;
            self.pass_the_era_heard(&census).await;
            if census.mark(Mark::Revoked) > self.reached && !self.has_gap {
                self.has_gap = true;
                self.findings.push(report::LOST_REVOCATION.into());
            }
            census.rows.sort_by_key(|row| row.version);
            served.extend(census.rows.iter().map(|row| (row.id, row.clone())));
            let renamed = make_way_for_creations(&mut self.table, self.now, &mut census);
            rows.extend(renamed.into_iter().map(|row| (row.id, row)));
            for row in census.rows.iter().filter(|row| backed_up.contains(&row.id)) {
                replaced
                    .entry(row.id)
                    .or_insert_with(|| read::row(&self.table, row.id).expect("it is backed up"));
            }
            let news = census.rows.drain(..).filter(|row| adopt(&mut self.table, self.now, row.clone()));
            rows.extend(news.map(|row| (row.id, row)));
            tracing::info!("the rebuild lists the store");
            let objects = Listing::take(self.member.store.client(), &self.table).await;
            tracing::info!("the rebuild looks into the databases that may have changed");
            let salvaged = self.salvage_all(&census, &objects, backed_up, &replaced).await;
            if census.silent_page_servers.is_empty() || !salvaged.values().any(|it| it.passed_over) {
                let may_lack_uploads = census.mark(Mark::Overwritten) > self.reached;
                return Evidence { census, may_lack_uploads, rows, served, objects, salvaged };
            }
            // If it knows that head to be recorded, it will delete what the chosen one needs.
            for node in &census.silent_page_servers {
                while census.rows_of(self.member, node).await.is_none() {
                    let gate = &self.member.gate;
                    let word = gate.waivers.words_for(&gate.store, &[&node.name]).await;
                    tracing::warn!(node = %node.name, "the rebuild waits for this page server. If its machine is off, start every catalog member with --rebuild-without {word}");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// The store may be an old copy, or have lost the last catalog's backup. That catalog's terms and tokens must not be given out again.
    async fn pass_the_era_heard(&mut self, census: &Census) {
        let cluster = match read::cluster(&self.table) {
            Some(cluster) => cluster,
            None => marker::ensure(self.member.store.client()).await,
        };
        let heard = census.latest_era(self.member, cluster).await;
        if heard >= self.era {
            (self.era, self.has_gap) = (heard + 1, true);
            self.findings.push(
                "The backup is older than the last rebuild, and lacks every revocation, deletion, team and setting \
                 since. Every team's and database's token is therefore revoked: make new ones."
                    .into(),
            );
        }
    }

    /// Adds the nodes that the backup lacks. Those that are given up have [left](read::has_left), so that nothing waits for them again.
    /// No compute or page server is alive until it has started again. A fleet that is replaced is retired, or its zones would bind.
    fn record_nodes(&mut self, census: &Census, backed_up: &[NodeState]) {
        let is_new = |name| backed_up.iter().all(|node| node.info.name != name);
        for info in &census.departed {
            apply(&mut self.table, self.now, Op::Node { info: info.clone(), alive: false });
            apply(
                &mut self.table,
                self.now,
                Command::Retire { node: info.name.clone(), disk: info.disk }.into(),
            );
        }
        for info in census.nodes.values().filter(|info| is_new(info.name.clone())) {
            apply(&mut self.table, self.now, Op::Node { info: info.clone(), alive: true });
        }
        for info in census.in_role(Role::Compute).chain(census.in_role(Role::Page)) {
            apply(&mut self.table, self.now, Op::Node { info: info.clone(), alive: false });
        }
        for info in &census.given_up {
            let drain = Command::Drain { node: info.name.clone(), seen: u64::MAX, draining: true };
            apply(&mut self.table, self.now, Op::Left(info.clone()));
            apply(&mut self.table, self.now, drain.into());
        }
        let callers = self.member.callers.of(read::cluster(&self.table));
        let is_gone = |old: &&NodeInfo| {
            (census.replaces_fleet || census.is_retired_since(&old.name))
                && callers.iter().all(|it| it.name != old.name)
        };
        for info in backed_up.iter().map(|node| &node.info).filter(is_gone) {
            let retire = Command::Retire { node: info.name.clone(), disk: info.disk };
            apply(&mut self.table, self.now, Op::Node { info: info.clone(), alive: false });
            apply(&mut self.table, self.now, retire.into());
        }
    }

    /// Gives the databases that the commands try to delete.
    fn replay(&mut self, late: Vec<(Timestamp, Command)>) -> BTreeSet<DatabaseId> {
        let mut deleted = BTreeSet::new();
        for (at, command) in late {
            if let Command::Trash { database, .. }
            | Command::TrashAndEvict { database, .. }
            | Command::Erase { database, .. }
            | Command::Delete { database } = command
            {
                deleted.insert(database);
            }
            if let Err(refusal) = replay(&mut self.table, at, command.clone()) {
                self.findings.extend(report::refusal(&self.table, &command, &refusal));
            }
        }
        deleted
    }

    /// Looks into each database of which the store or the log may have more, or less, than its row says.
    async fn salvage_all(
        &self,
        census: &Census,
        objects: &Listing,
        backed_up: &BTreeSet<DatabaseId>,
        replaced: &BTreeMap<DatabaseId, Row>,
    ) -> BTreeMap<DatabaseId, Salvage> {
        let (table, nothing) = (&self.table, &Holdings::default());
        let mut all = BTreeSet::from_iter(ids(table));
        all.extend(objects.ids());
        all.extend(census.holdings.keys());
        all.extend(self.traces.iter().filter(|(_, trace)| !trace.is_erased).map(|(id, _)| id));
        let lacks_notes = !census.has_every_note || census.mark(Mark::Overwritten) > self.reached;
        let unnoted = if lacks_notes { u64::MAX } else { 0 };
        let look = |id: DatabaseId| {
            let holdings = census.holdings.get(&id).unwrap_or(nothing);
            let (entry, listed) = (read::entry(table, id), objects.of(id));
            let is_unknown = entry.is_none();
            let row = match entry {
                Some(entry) if entry.row.deleted || entry.deleting => return None,
                Some(entry) => entry.row,
                None if read::is_spent(table, id) => return None,
                None => Row::new(id, recovered_name(id)),
            };
            let is_new = !backed_up.contains(&id);
            let as_recorded = listed.as_ref().map_or(row.head.is_none(), |objects| {
                objects.has_head && objects.generation <= row.generation && row.page_server.is_none()
            });
            let mut trace = self.traces.get(&id).copied().unwrap_or_default();
            trace.trimmed = census.uploads.get(&id).map(|heard| heard.covers(row.term)).unwrap_or_default();
            // An id with no row may have been erased since, unless the pieces that have its creation say otherwise.
            if !is_unknown || trace.is_created {
                trace.uploaded = trace.uploaded.max(trace.trimmed);
            }
            let is_settled = as_recorded
                && row.segments.is_empty()
                && !holdings.has_records()
                && trace.uploaded <= row.uploaded();
            // A store that is taken over is often a copy, which may have been cut short.
            let is_orphan = hold::is_orphan(table, id);
            let is_trusted = !is_new && !is_orphan && !self.member.takes_over_store();
            if is_settled && is_trusted && doubt(table, id, Pin::ALL_HISTORY).is_none() {
                return None;
            }
            Some(async move {
                // No deleted branch's pin matters, and any may have been given up in a gap.
                let is_there =
                    |id| objects.of(id).is_some() && read::row(table, id).is_some_and(|row| !row.deleted);
                let branches = read::branches(table, id).into_iter();
                let branches =
                    branches.filter(|(child, _)| is_there(*child) && !self.has_gap).map(|(_, at)| at);
                let is_branch = !read::borrowed(table, id).is_empty();
                let subject = Subject {
                    row: &row,
                    replaced: replaced.get(&id),
                    holdings,
                    branches: &branches.filter(|position| *position != Pin::UNPLACED).collect::<Vec<_>>(),
                    is_new,
                    is_unknown,
                    is_orphan,
                    objects: &listed.unwrap_or_default(),
                    doubt: doubt(table, id, Pin::STRAYS),
                    settled: doubt(table, id, Pin::SETTLED),
                    trace,
                    trimmed_lineage: census.uploads.get(&id).map_or(0, |it| it.lineage).max(unnoted),
                    is_branch,
                    shuns_history: self.has_gap && is_branch,
                };
                let read = || salvage(self.member, census, &subject);
                (id, insist(&format!("read the heads of database {}", row.name), read).await)
            })
        };
        stream::iter(all.into_iter().filter_map(look)).buffer_unordered(DATABASES_IN_FLIGHT).collect().await
    }

    /// One that can't be read gets a row too if it lends packs or may borrow them, since a pin needs a row at each end.
    fn add_if_unknown(&mut self, id: DatabaseId, salvage: &mut Salvage, has_objects: bool, lends: bool) {
        let known = read::row(&self.table, id);
        let is_readable =
            salvage.head.is_some() || salvage.chain.as_ref().is_some_and(|chain| !chain.segments.is_empty());
        let mut row = match known {
            Some(row) if has_unknown_head(&row) => row,
            Some(_) => return,
            None if is_readable => Row::new(id, recovered_name(id)),
            None if salvage.may_borrow_from_any || lends && has_objects => {
                self.findings.extend(report::remnant(id, salvage, false));
                (salvage.lacks_head, salvage.chain) = (true, None);
                let head = unknown_head(id);
                Row { page_count: head.page_count, head: Some(head), ..Row::new(id, recovered_name(id)) }
            }
            None => return self.findings.extend(report::remnant(id, salvage, has_objects)),
        };
        row.version += 1;
        row.page_size = salvage.head.as_ref().map_or(row.page_size, |(_, size)| *size);
        adopt(&mut self.table, self.now, row);
    }

    /// Names the databases of which only the log nodes' notes are left. They get no row, since a lost piece may have erased them.
    fn report_vanished(&mut self, seen: &Evidence) {
        for (&id, uploaded) in &seen.census.uploads {
            let is_known = read::entry(&self.table, id).is_some()
                || read::is_spent(&self.table, id)
                || self.traces.get(&id).is_some_and(|trace| trace.is_erased);
            let is_reported = seen.salvaged.get(&id).is_some_and(|it| it.lost_through().is_some());
            if !is_known && !is_reported {
                self.findings.push(report::headless(id, uploaded.position) + " It may have been erased.");
            }
        }
    }

    fn name_of(&self, id: DatabaseId) -> String {
        read::row(&self.table, id).expect("the row was listed").name
    }

    fn undelete(&mut self, id: DatabaseId) {
        if read::trashed(&self.table, id).is_some() {
            let old = self.name_of(id);
            bring_back(&mut self.table, self.now, id);
            self.findings.push(format!(
                "The deleted database {old} has taken commits since, so it may have been undeleted. It is back as {}.",
                self.name_of(id)
            ));
        }
    }

    fn keep_if_trashed(&mut self, id: DatabaseId, is_doubtful: bool) {
        if read::trashed(&self.table, id).is_none() {
            return;
        }
        // The gap may have held its undeletion, or what refused its deletion.
        let least_ms = if self.has_gap { DOUBTFUL_TRASH_MS } else { 0 };
        renew_window(&mut self.table, Timestamp::now(), id, least_ms);
        if is_doubtful {
            self.findings.push(format!(
                "Database {} is deleted, though that may once have been refused. Its id is {id}: undelete or erase it.",
                self.name_of(id)
            ));
        }
    }

    /// Reports all that a row lacks of what was seen.
    fn compare(&mut self, id: DatabaseId, seen: &Evidence, is_new: bool) {
        let row = read::row(&self.table, id).expect("the row was listed");
        self.findings.extend(report::renaming(&row, seen.rows.get(&id), is_new));
        let salvage = seen.salvaged.get(&id);
        self.findings.extend(salvage.into_iter().flat_map(|it| report::losses(&row, it)));
        // Even a database that has a note may have had a later one on other log nodes.
        if seen.may_lack_uploads && !row.deleted && !salvage.is_some_and(Salvage::falls_short) {
            self.findings.push(report::unnoted(&row, salvage));
        }
    }

    async fn pin_branches(&mut self, salvaged: &BTreeMap<DatabaseId, Salvage>) {
        let store = &self.member.store;
        for (ancestor, _) in salvaged.iter().filter(|(_, salvage)| salvage.may_break_pins) {
            pin_again(store, &mut self.table, self.now, *ancestor).await;
        }
        let used = Vec::from_iter(salvaged.iter().flat_map(|(child, salvage)| {
            salvage.borrowed.iter().map(|(ancestor, packs)| ([*child, *ancestor], packs))
        }));
        for child in pin_packs(store, &mut self.table, self.now, &used).await {
            self.findings.push(format!(
                "Database {} may lack pages: it is a branch, and its ancestor has given them up.",
                self.name_of(child)
            ));
        }
        for (&child, salvage) in salvaged {
            let is_orphan = (salvage.may_borrow_from_any
                || salvage.lacks_head && hold::is_orphan(&self.table, child))
                && read::row(&self.table, child).is_some_and(|row| !row.deleted);
            hold::set_orphan(&mut self.table, child, is_orphan);
            self.findings.extend(is_orphan.then(|| report::orphan(&self.name_of(child))));
        }
    }
}

impl Evidence {
    /// Whether the row is no older than the wake of its database's last commit. A name stays the same through a wake.
    fn is_of_last_commit(&self, row: &Row) -> bool {
        self.census.holdings.get(&row.id).is_none_or(|held| held.last_written() <= row.term)
            && self.salvaged.get(&row.id).is_none_or(|salvage| salvage.generation <= row.generation)
    }

    /// Whether a database has committed since this deletion of it.
    fn has_committed_since(&self, id: DatabaseId, deletion: &Deletion) -> bool {
        let end = self.salvaged.get(&id).and_then(|it| Some(it.chain.as_ref()?.end.max(it.furthest)));
        let has_later_record =
            self.census.holdings.get(&id).is_some_and(|it| it.last_written() > deletion.term);
        let has_later_upload = self.objects.of(id).is_some_and(|it| it.generation > deletion.generation);
        let is_later = match deletion.is_awake {
            true => self.salvaged.get(&id).is_some_and(|it| it.written > deletion.at),
            false => has_later_record || has_later_upload || self.rows.contains_key(&id),
        };
        end > Some(deletion.position) && is_later
    }

    fn take(&mut self, id: DatabaseId) -> Recovered {
        let Objects { generation, uploads, .. } = self.objects.of(id).unwrap_or_default();
        let salvage = self.salvaged.get_mut(&id);
        let doubt = match salvage.as_deref().is_some_and(Salvage::falls_short) {
            true => Doubt::Shortfall,
            false if self.census.is_partial || self.may_lack_uploads => Doubt::Unseen,
            false => Doubt::None,
        };
        let (head, chain) = salvage.map(|it| (it.head.take(), it.chain.take())).unwrap_or_default();
        Recovered {
            head: head.map(|(head, _)| head),
            chain,
            term: self.census.holdings.get(&id).map(Holdings::highest_term).unwrap_or_default(),
            generation,
            uploads: uploads.into_iter().collect(),
            may_go_on: !self.census.findings.is_empty(),
            doubt,
        }
    }
}
