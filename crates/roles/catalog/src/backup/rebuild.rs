//! Rebuilds a lost catalog from its backup, the store and the log nodes, and says what is missing from it.
//!
//! The backup is behind what was lost, by a second or by much more. Before any node can act on its rows, they are
//! compared with what the nodes hold (`census`) and with the store's objects (`salvage`). Nothing is erased here. A row
//! that ends up with less than was seen of it anywhere is reported, and pins all that a later rebuild could use.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use tidewell_catalog_state::backup::{
    Doubt, Holdings, Recovered, adopt, bring_back, doubt, drop_intentions, free_name, ids, is_about_a_team,
    recovered_name, renew_window, replay, revive, revoke_all, unfound,
};
use tidewell_catalog_state::{MemoryTable, Op, apply, read};
use tidewell_core::{DatabaseId, Timestamp};
use tidewell_layer_writer::Packs;
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::{NodeState, Role};
use tidewell_wire::row::{Pin, PinPurpose, Row};
use tokio::time::sleep;

use super::branches::{pin_again, pin_packs};
use super::census::{self, Census};
use super::listing::{Objects, each_key, list_objects};
use super::read::{Restored, place, restore};
use super::salvage::{Salvage, Subject, salvage};
use super::{RETRY_PAUSE, insist, marker, report};
use crate::member::Member;

const DATABASES_IN_FLIGHT: usize = 128;
const LOAD_PAIRS: usize = 2048;
/// The least time in the trash for a database whose deletion may never have succeeded.
const DOUBTFUL_TRASH_MS: u64 = 7 * 24 * 60 * 60 * 1000;

/// Loads what can be recovered, given the backup's `keys`, and gives the era that follows. A new cluster has nothing.
pub async fn from(member: &Member, keys: &[String]) -> anyhow::Result<u64> {
    let mut is_new = keys.is_empty() && !member.options.rebuild;
    each_key(member, usize::from(is_new), |_| is_new = false).await;
    if is_new {
        return Ok(0);
    }
    let era = keys.iter().filter_map(|key| place(key)).max().map_or(0, |place| place.era) + 1;
    let Restored { mut table, changed, has_gap, late, findings, .. } = restore(&member.store, keys).await?;
    crate::identity::claim_store(member, &table).await;
    let now = changed.unwrap_or_else(Timestamp::now);
    drop_intentions(&mut table, now);
    let mut rebuild = Rebuild { member, table, now, era, has_gap, findings };
    rebuild.recover(late).await;
    let Rebuild { mut table, era, findings, .. } = rebuild;
    report::write(member, &table, changed, &findings)?;

    unfound(&mut table);
    let mut pairs = table.into_iter().peekable();
    while pairs.peek().is_some() {
        let op = Op::Load(pairs.by_ref().take(LOAD_PAIRS).collect());
        insist("load the backup", || member.proposer.propose(op.clone())).await;
    }
    Ok(era)
}

struct Rebuild<'a> {
    member: &'a Member,
    table: MemoryTable,
    /// The time of the backup's last change.
    now: Timestamp,
    era: u64,
    has_gap: bool,
    findings: Vec<String>,
}

/// All that was seen outside the backup.
struct Evidence {
    census: Census,
    /// The nodes' rows that were news, and those of the backup that have lost their names.
    rows: BTreeMap<DatabaseId, Row>,
    objects: BTreeMap<DatabaseId, Objects>,
    salvaged: BTreeMap<DatabaseId, Salvage>,
}

impl Rebuild<'_> {
    async fn recover(&mut self, late: Vec<(Timestamp, Command)>) {
        let nodes: Vec<_> = read::nodes(&self.table).into_iter().map(|record| record.state).collect();
        let backed_up: BTreeSet<_> = ids(&self.table).into_iter().collect();
        let trash = backed_up.iter().filter_map(|id| Some((*id, read::trashed(&self.table, *id)?.row)));
        let mut trash: BTreeMap<_, _> = trash.collect();
        let (of_teams, of_databases): (Vec<_>, _) = late.into_iter().partition(|(_, it)| is_about_a_team(it));
        self.replay(of_teams);

        let mut seen = self.gather(&nodes, &backed_up).await;
        self.findings.extend_from_slice(&seen.census.findings);
        self.record_nodes(&seen.census, &nodes);
        for (id, salvage) in &seen.salvaged {
            self.add_if_unknown(*id, salvage, seen.objects.contains_key(id));
        }
        let deleted_late = self.replay(of_databases);
        trash.retain(|id, _| !deleted_late.contains(id));

        let compute = seen.census.in_role(Role::Compute).next();
        let compute = compute.map_or("compute".into(), |node| node.name.clone());
        for id in ids(&self.table) {
            if trash.get(&id).is_some_and(|trashed| seen.has_woken(trashed)) {
                self.undelete(id);
            }
            self.compare(id, &seen, !backed_up.contains(&id));
            self.keep_if_trashed(id, deleted_late.contains(&id));
            revive(&mut self.table, self.now, self.era, id, seen.take(id), &compute);
        }
        for (ancestor, _) in seen.salvaged.iter().filter(|(_, salvage)| salvage.may_break_pins) {
            pin_again(&self.member.store, &mut self.table, self.now, *ancestor).await;
        }
        for (child, salvage) in seen.salvaged {
            for (ancestor, packs) in &salvage.borrowed {
                self.pin_new_branch(child, *ancestor, packs).await;
            }
        }
        if self.has_gap {
            revoke_all(&mut self.table, self.now, self.era);
        }
        if seen.census.is_partial {
            let computes = nodes.iter().map(|node| &node.info).filter(|node| node.role == Role::Compute);
            census::outlast(self.member, computes).await;
        }
    }

    async fn gather(&mut self, nodes: &[NodeState], backed_up: &BTreeSet<DatabaseId>) -> Evidence {
        let mut rows = BTreeMap::new();
        loop {
            let mut census = Census::take(self.member, &self.table, nodes).await;
            self.pass_the_era_heard(&census).await;
            rows.extend(self.make_way_for_creations(&mut census).into_iter().map(|row| (row.id, row)));
            let news = census.rows.drain(..).filter(|row| adopt(&mut self.table, self.now, row.clone()));
            rows.extend(news.map(|row| (row.id, row)));
            let objects = list_objects(self.member, &self.table).await;
            let salvaged = self.salvage_all(&census, &objects, backed_up).await;
            if census.silent_page_servers.is_empty() || !salvaged.values().any(|it| it.passed_over) {
                return Evidence { census, rows, objects, salvaged };
            }
            // If it knows that head to be recorded, it will delete what the chosen one needs.
            for node in &census.silent_page_servers {
                while census::rows_of(self.member, node).await.is_none() {
                    tracing::warn!(node = %node.name, "the rebuild waits for this page server. If its machine is off, start every catalog member with --rebuild-without and its name");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Sees that a name goes to the last database whose creation under it was acknowledged, though the backup lacks the
    /// deletions before that. Gives the rows that have lost theirs, as they were.
    fn make_way_for_creations(&mut self, census: &mut Census) -> Vec<Row> {
        census.creations.sort_by_key(|row| row.id.time());
        let mut last: BTreeMap<_, _> =
            census.creations.iter().map(|row| (row.name.clone(), row.id)).collect();
        last.retain(|_, id| read::entry(&self.table, *id).is_none() && !read::is_spent(&self.table, *id));
        let free = |(name, id): (&String, &DatabaseId)| free_name(&mut self.table, self.now, name, id.time());
        let renamed = last.iter().filter_map(free).collect();
        let named: BTreeSet<_> = last.into_values().collect();
        census.rows.append(&mut census.creations);
        census.rows.sort_by_key(|row| !named.contains(&row.id));
        renamed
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

    /// Adds the nodes that the backup lacks. Those that are given up have [left](census::has_left), so that nothing waits for them again.
    fn record_nodes(&mut self, census: &Census, backed_up: &[NodeState]) {
        let is_new = |name| backed_up.iter().all(|node| node.info.name != name);
        for info in census.nodes.values().filter(|info| is_new(info.name.clone())) {
            apply(&mut self.table, self.now, Op::Node { info: info.clone(), alive: true });
        }
        for info in &census.given_up {
            let drain = Command::Drain { node: info.name.clone(), seen: u64::MAX, draining: true };
            apply(&mut self.table, self.now, Op::Node { info: info.clone(), alive: false });
            apply(&mut self.table, self.now, drain.into());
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
        objects: &BTreeMap<DatabaseId, Objects>,
        backed_up: &BTreeSet<DatabaseId>,
    ) -> BTreeMap<DatabaseId, Salvage> {
        let (table, nothing, no_uploads) = (&self.table, &Holdings::default(), &BTreeSet::new());
        let all: BTreeSet<_> =
            ids(table).iter().chain(objects.keys()).chain(census.holdings.keys()).copied().collect();
        let look = |id: DatabaseId| async move {
            let holdings = census.holdings.get(&id).unwrap_or(nothing);
            let row = match read::entry(table, id) {
                Some(entry) if entry.row.deleted || entry.deleting => return None,
                Some(entry) => entry.row,
                None if read::is_spent(table, id) => return None,
                None => Row::new(id, recovered_name(id)),
            };
            let is_new = !backed_up.contains(&id);
            let as_recorded = objects.get(&id).map_or(row.head.is_none(), |objects| {
                objects.has_head && objects.generation <= row.generation && row.page_server.is_none()
            });
            let is_settled = as_recorded && row.segments.is_empty() && !holdings.has_records();
            if is_settled && !is_new && doubt(table, id, Pin::ALL_HISTORY).is_none() {
                return None;
            }
            // No deleted branch's pin matters, and any may have been given up in a gap.
            let is_there =
                |id| objects.contains_key(&id) && read::row(table, id).is_some_and(|row| !row.deleted);
            let branches = read::pins(table, id).into_iter().filter_map(|pin| match pin.purpose {
                PinPurpose::Branch { position, child } if is_there(child) && !self.has_gap => Some(position),
                _ => None,
            });
            let subject = Subject {
                row: &row,
                holdings,
                branches: &branches.filter(|position| *position != Pin::UNPLACED).collect::<Vec<_>>(),
                is_new,
                is_unknown: read::entry(table, id).is_none(),
                uploads: objects.get(&id).map_or(no_uploads, |objects| &objects.manifests),
                doubt: doubt(table, id, Pin::STRAYS),
                shuns_history: self.has_gap && !read::borrowed(table, id).is_empty(),
            };
            let read = || salvage(self.member, census, &subject);
            Some((id, insist(&format!("read the heads of database {}", row.name), read).await))
        };
        let looks = stream::iter(all).map(look).buffer_unordered(DATABASES_IN_FLIGHT);
        looks.filter_map(std::future::ready).collect().await
    }

    fn add_if_unknown(&mut self, id: DatabaseId, salvage: &Salvage, has_objects: bool) {
        if read::row(&self.table, id).is_some() {
            return;
        }
        if salvage.head.is_none() && salvage.chain.as_ref().is_none_or(|chain| chain.segments.is_empty()) {
            return self.findings.extend(report::remnant(id, salvage, has_objects));
        }
        let mut row = Row { version: 1, ..Row::new(id, recovered_name(id)) };
        row.page_size = salvage.head.as_ref().map_or(row.page_size, |(_, size)| *size);
        adopt(&mut self.table, self.now, row);
    }

    fn name_of(&self, id: DatabaseId) -> String {
        read::row(&self.table, id).expect("the row was listed").name
    }

    fn undelete(&mut self, id: DatabaseId) {
        if read::trashed(&self.table, id).is_some() {
            let old = self.name_of(id);
            bring_back(&mut self.table, self.now, id);
            self.findings.push(format!(
                "The deleted database {old} has taken commits since, so it was undeleted. It is back as {}.",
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
        self.findings.extend(seen.salvaged.get(&id).into_iter().flat_map(|it| report::losses(&row.name, it)));
    }

    async fn pin_new_branch(&mut self, child: DatabaseId, ancestor: DatabaseId, packs: &Packs) {
        if !pin_packs(&self.member.store, &mut self.table, self.now, [child, ancestor], packs).await {
            self.findings.push(format!(
                "Database {} may lack pages: it is a branch, and its ancestor has given them up.",
                self.name_of(child)
            ));
        }
    }
}

impl Evidence {
    /// Whether a database has committed in a later wake than this row knows of.
    fn has_woken(&self, row: &Row) -> bool {
        let id = row.id;
        let end = self.salvaged.get(&id).and_then(|it| Some(it.chain.as_ref()?.end.max(it.furthest)));
        let has_later_record = self.census.holdings.get(&id).is_some_and(|it| it.last_written() > row.term);
        let has_later_upload = self.objects.get(&id).is_some_and(|it| it.generation > row.generation);
        // One that is deleted while awake may still be taken over, and commit until its compute has stopped.
        row.owner.is_none()
            && end > Some(row.position)
            && (has_later_record || has_later_upload || self.rows.contains_key(&id))
    }

    fn take(&mut self, id: DatabaseId) -> Recovered {
        let Objects { generation, uploads, .. } = self.objects.remove(&id).unwrap_or_default();
        let salvage = self.salvaged.get_mut(&id);
        let doubt = match salvage.as_deref().is_some_and(Salvage::falls_short) {
            true => Doubt::Shortfall,
            false if self.census.is_partial => Doubt::Unseen,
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
