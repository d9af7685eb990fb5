//! The latest change to each database, in order, so that a follower pays for changes and not for databases. No I/O.
//!
//! Rows tell of most changes. An awake database's commits are in no row, so its compute [is asked](super::followers).
//! The bulletin remembers how far it has told of each, and so says nothing when the row catches up.

mod waiters;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use tidewell_catalog_state::{Entry, RowChange};
use tidewell_core::{DatabaseId, NodeName, Position};
use tidewell_wire::changes::{Changed, Followed, Mark};
use tidewell_wire::row::Row;
use tokio::sync::{Mutex, Notify};
use tokio::time::Instant;

use self::waiters::{Stirred, Waiters};

/// About 60 MB. A follower whose notices have gone reads its team's rows instead.
const NOTICES_MAX: usize = 200_000;

/// A team's name, or nothing for the whole cluster.
pub type Scope = Option<String>;

pub struct Bulletin {
    id: u64,
    next_notice: u64,
    /// The highest number of any row's change that it has heard of.
    last_change: u64,
    notices: BTreeMap<u64, (Scope, Changed)>,
    /// Each database's place among those.
    latest: HashMap<DatabaseId, u64>,
    awake: HashMap<DatabaseId, Awake>,
    /// A database is on its team's board, and on the cluster's.
    boards: HashMap<Scope, Board>,
}

struct Awake {
    team: Scope,
    /// With the last position that was told.
    told: Changed,
    compute: NodeName,
    /// It has been listed because its compute missed the latest survey.
    is_doubted: bool,
}

#[derive(Default)]
struct Board {
    notices: BTreeSet<u64>,
    /// Some earlier notices have been dropped for room.
    whole_from: u64,
    awake: BTreeSet<DatabaseId>,
    /// Those of them whose next commit nobody has asked their computes for.
    unwatched: BTreeSet<DatabaseId>,
    /// Has one follower ask for those.
    needs_watch: Arc<Notify>,
    waiters: Waiters,
    /// When the last survey of its computes began. Locked during one.
    surveyed: Arc<Mutex<Option<Instant>>>,
}

/// What to ask each compute about.
pub type Questions = BTreeMap<NodeName, Vec<(DatabaseId, Position)>>;

impl Bulletin {
    pub fn new(last_change: u64, awake: impl Iterator<Item = Entry>) -> Self {
        let (notices, latest, boards) = Default::default();
        // No mark has the id 0 but that of a follower who has none.
        let id = rand::random_range(1..=u64::MAX);
        let mut bulletin =
            Self { id, next_notice: 0, last_change, notices, latest, awake: HashMap::new(), boards };
        for entry in awake.filter(Entry::is_in_use) {
            bulletin.note_awake(&entry, entry.row.position);
        }
        bulletin
    }

    fn on_boards(&mut self, team: &Scope, mut change: impl FnMut(&mut Board)) {
        for scope in [&None].into_iter().chain(team.is_some().then_some(team)) {
            match self.boards.get_mut(scope) {
                Some(board) => change(board),
                None => change(self.boards.entry(scope.clone()).or_default()),
            }
        }
    }

    pub fn row_changed(&mut self, RowChange { before, after }: &RowChange) {
        let Some(after @ Entry { row, .. }) = after else { return };
        self.last_change = self.last_change.max(row.extras.change);
        let before = before.as_ref().filter(|it| it.is_in_use()).map(|it| &it.row);
        let told = self.awake.get(&row.id).map(|awake| awake.told.position);
        // For those who follow only its old name, it has been deleted.
        if let Some(before) = before.filter(|it| !after.is_in_use() || it.name != row.name) {
            let (gone, next) = (Changed::of(before, before.position), self.next_notice);
            self.on_boards(&before.team, |board| board.waiters.stir(&gone, next));
        }
        if !after.is_in_use() {
            if before.is_some() {
                self.note_asleep(row.id);
                self.withdraw(row.id);
            }
            return;
        }
        // A rewind may take positions back.
        let is_same_history = before.is_some_and(|it| it.history() == row.history());
        let told = told.or(before.map(|it| it.position)).filter(|_| is_same_history);
        let position = row.position.max(told.unwrap_or_default());
        let is_other = |it: &Row| (&it.name, it.settings.feed) != (&row.name, row.settings.feed);
        // Until a take-over ends, neither the row nor the new compute knows of the old one's last commits.
        let is_taken_over = |it: &Row| it.owner.as_ref().is_some_and(|owner| owner.taking_over);
        let is_in_doubt = is_taken_over(row) && !before.is_some_and(is_taken_over);
        if told != Some(position) || before.is_some_and(is_other) || is_in_doubt {
            self.post(row.team.clone(), Changed::of(row, position));
        }
        self.note_awake(after, position);
    }

    fn note_awake(&mut self, Entry { row, .. }: &Entry, position: Position) {
        let Some(compute) = row.owner.as_ref().map(|owner| owner.process.node.clone()) else {
            return self.note_asleep(row.id);
        };
        let awake = Awake {
            team: row.team.clone(),
            told: Changed::of(row, position),
            compute: compute.clone(),
            is_doubted: false,
        };
        if self.awake.insert(row.id, awake).is_none_or(|earlier| earlier.compute != compute) {
            self.on_boards(&row.team, |board| {
                board.awake.insert(row.id);
                board.unwatched.insert(row.id);
                board.needs_watch.notify_one();
            });
        }
    }

    fn note_asleep(&mut self, id: DatabaseId) {
        if let Some(Awake { team, .. }) = self.awake.remove(&id) {
            self.on_boards(&team, |board| _ = (board.awake.remove(&id), board.unwatched.remove(&id)));
        }
    }

    fn post(&mut self, team: Scope, database: Changed) {
        self.withdraw(database.id);
        let number = self.next_notice;
        self.next_notice += 1;
        self.on_boards(&team, |board| {
            board.notices.insert(number);
            board.waiters.stir(&database, number);
        });
        self.latest.insert(database.id, number);
        self.notices.insert(number, (team, database));
        if let Some((&oldest, (team, database))) =
            self.notices.first_key_value().filter(|_| self.notices.len() > NOTICES_MAX)
        {
            let (team, id) = (team.clone(), database.id);
            self.withdraw(id);
            self.on_boards(&team, |board| board.whole_from = oldest + 1);
        }
    }

    fn withdraw(&mut self, id: DatabaseId) {
        if let Some((number, (team, _))) =
            self.latest.remove(&id).and_then(|it| self.notices.remove_entry(&it))
        {
            self.on_boards(&team, |board| _ = board.notices.remove(&number));
        }
    }

    /// Takes a compute's answer to some [`Questions`].
    pub fn committed(&mut self, compute: &NodeName, commits: Vec<(DatabaseId, Position)>) {
        for (id, position) in commits {
            let Some(awake) = self.awake.get_mut(&id) else { continue };
            if awake.compute == *compute && position > awake.told.position {
                awake.told.position = position;
                let (team, told) = (awake.team.clone(), awake.told.clone());
                self.post(team, told);
            }
        }
    }

    /// A silent compute may have acknowledged commits, so its databases are listed, once for as long as it stays silent.
    pub fn surveyed(&mut self, ids: impl Iterator<Item = DatabaseId>, has_answered: bool) {
        for id in ids {
            let Some(awake) = self.awake.get_mut(&id) else { continue };
            let was_doubted = std::mem::replace(&mut awake.is_doubted, !has_answered);
            if awake.is_doubted && !was_doubted {
                let (team, told) = (awake.team.clone(), awake.told.clone());
                self.post(team, told);
            }
        }
    }

    fn board(&mut self, scope: &Scope) -> &mut Board {
        self.boards.entry(scope.clone()).or_default()
    }

    fn questions(&self, ids: impl IntoIterator<Item = DatabaseId>) -> Questions {
        let mut questions = Questions::new();
        for Awake { told, compute, .. } in ids.into_iter().map(|id| &self.awake[&id]) {
            questions.entry(compute.clone()).or_default().push((told.id, told.position));
        }
        questions
    }

    pub fn survey_turn(&mut self, scope: &Scope) -> Arc<Mutex<Option<Instant>>> {
        self.board(scope).surveyed.clone()
    }

    pub fn all_awake(&self, scope: &Scope) -> Questions {
        self.questions(self.boards.get(scope).into_iter().flat_map(|board| board.awake.iter().copied()))
    }

    /// They count as watched until that [ends](Self::end_watch).
    pub fn begin_watch(&mut self, scope: &Scope) -> Questions {
        let unwatched = std::mem::take(&mut self.board(scope).unwatched);
        self.questions(unwatched)
    }

    pub fn end_watch(&mut self, scope: &Scope, compute: &NodeName, ids: impl Iterator<Item = DatabaseId>) {
        let still_there =
            Vec::from_iter(ids.filter(|id| self.awake.get(id).is_some_and(|it| it.compute == *compute)));
        let board = self.board(scope);
        board.unwatched.extend(still_there);
        board.needs_watch.notify_one();
    }

    /// The first changes when there is something to read, and the second wakes one follower when there is something to watch.
    pub fn subscribe(&mut self, followed: &Followed) -> (Stirred, Arc<Notify>) {
        let board = self.board(&followed.team);
        (board.waiters.subscribe(followed), board.needs_watch.clone())
    }

    /// For a follower that had read every notice as it subscribed: the first that it still needs to read.
    pub fn first_wanted(&self, stirred: &Stirred) -> u64 {
        stirred.borrow().unwrap_or(self.next_notice)
    }

    /// Looks at up to `limit` notices from a mark on. Gives the parts of [`News`](tidewell_wire::changes::News).
    pub fn read(
        &mut self,
        followed: &Followed,
        mark: Mark,
        limit: usize,
    ) -> (Option<Vec<Changed>>, Mark, Option<u64>) {
        let (id, end, changes_from) = (self.id, self.next_notice, Some(self.last_change + 1));
        let board = self.board(&followed.team);
        if mark.bulletin != id || !(board.whole_from..=end).contains(&mark.notice) {
            return (None, Mark { bulletin: id, notice: end }, changes_from);
        }
        let mut numbers = Vec::from_iter(board.notices.range(mark.notice..).take(limit + 1).copied());
        let left = numbers.split_off(limit.min(numbers.len())).pop();
        let changed = numbers.iter().map(|number| &self.notices[number].1).filter(|it| followed.covers(it));
        let mark = Mark { bulletin: id, notice: left.unwrap_or(end) };
        (Some(changed.cloned().collect()), mark, changes_from.filter(|_| left.is_none()))
    }
}
