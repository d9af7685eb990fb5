//! What a database's transactions have gone on to do, from each point that they have reached.
//!
//! A program sends the same few transactions again and again. So the statements that one has sent so far say which tables
//! it will add to, and which columns it will write. They often name the row too: its key is one of their arguments.

use rustc_hash::FxHashMap;

use crate::claim::{Claim, Columns, Shape, Table, digest};

const HABITS_MAX: usize = 512;
const DEEDS_MAX: usize = 16;
/// A deed is forgotten after so many transactions without it.
const REMEMBERED_FOR: u32 = 1024;
/// A share is taken over about so many transactions.
const SHARE_OVER: u32 = 32;
const SETTLED_FROM: u32 = 8;
const LIKELY_SHARE: f32 = 0.25;

/// What one transaction's course keeps.
const POINTS_MAX: usize = 32;
const VALUES_MAX: usize = 256;
const DONE_MAX: usize = 256;

#[derive(Clone, Copy, PartialEq)]
pub enum Deed {
    /// The row is `is_familiar` if its key was among the transaction's values already.
    Write {
        table: Table,
        root: u32,
        columns: Columns,
        is_familiar: bool,
    },
    Append(Table),
}

pub struct Expected {
    pub deed: Deed,
    /// The most rows that an append has had, in this period and in the last.
    rows: [u32; 2],
    share: f32,
    last_visit: u32,
}

impl Expected {
    pub fn rows(&self) -> u32 {
        self.rows[0].max(self.rows[1])
    }

    pub fn is_likely(&self) -> bool {
        self.share >= LIKELY_SHARE
    }
}

#[derive(Default)]
pub struct Habit {
    visits: u32,
    writing_share: f32,
    pub expected: Vec<Expected>,
}

impl Habit {
    pub fn is_likely_to_write(&self) -> bool {
        self.writing_share >= LIKELY_SHARE
    }

    /// Whether it has seen enough transactions to tell how many rows the next will add.
    pub fn is_settled(&self) -> bool {
        self.visits >= SETTLED_FROM
    }

    pub fn may_append(&self) -> bool {
        self.expected.iter().any(|it| matches!(it.deed, Deed::Append(_)))
    }

    pub fn append_to(&self, table: Table) -> Option<&Expected> {
        self.expected.iter().find(|it| it.deed == Deed::Append(table))
    }

    fn learn(&mut self, deeds: &[(Deed, u32)]) {
        self.visits = self.visits.saturating_add(1);
        let (visits, weight) = (self.visits, 1.0 / self.visits.min(SHARE_OVER) as f32);
        self.writing_share += (f32::from(!deeds.is_empty()) - self.writing_share) * weight;
        for &(deed, rows) in deeds {
            let has_room = self.expected.len() < DEEDS_MAX;
            match self.expected.iter_mut().find(|it| it.deed == deed) {
                Some(known) => (known.rows[0], known.last_visit) = (known.rows[0].max(rows), visits),
                None if has_room => {
                    self.expected.push(Expected { deed, rows: [rows, 0], share: 0.0, last_visit: visits })
                }
                None => {}
            }
        }
        self.expected.retain_mut(|it| {
            it.share += (f32::from(it.last_visit == visits) - it.share) * weight;
            if visits.is_multiple_of(REMEMBERED_FOR / 2) && it.rows[0] > 0 {
                it.rows = [0, it.rows[0]];
            }
            visits - it.last_visit < REMEMBERED_FOR
        });
    }
}

/// The shapes that a transaction has sent, in order. A loop stays at one point, since only a new shape leads on.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Point(u64);

#[derive(Default)]
pub struct Habits(FxHashMap<Point, Habit>);

impl Habits {
    pub fn at(&self, point: Point) -> Option<&Habit> {
        self.0.get(&point)
    }

    pub fn learn(&mut self, course: &Course) {
        if self.0.len() + course.marks.len() > HABITS_MAX {
            self.0.retain(|_, habit| habit.visits > 1);
            if self.0.len() > HABITS_MAX / 2 {
                self.0.clear();
            }
        }
        let mut deeds: Vec<(Deed, u32)> = Vec::new();
        for mark in &course.marks {
            deeds.clear();
            for (deed, rows) in course.done[mark.done..].iter().map(|it| it.seen_from(mark, course)) {
                match deeds.iter_mut().find(|(known, _)| *known == deed) {
                    Some((_, total)) => *total = total.saturating_add(rows),
                    None => deeds.push((deed, rows)),
                }
            }
            self.0.entry(mark.point).or_default().learn(&deeds);
        }
    }
}

enum Done {
    Write(Claim),
    Append(Table, u32),
}

impl Done {
    fn seen_from(&self, mark: &Mark, course: &Course) -> (Deed, u32) {
        match *self {
            Self::Write(Claim { table, key, written: columns, .. }) => {
                let is_familiar = key
                    .parts()
                    .iter()
                    .all(|part| course.values.get(part).is_some_and(|at| *at < mark.values));
                (Deed::Write { table, root: key.root, columns, is_familiar }, 0)
            }
            Self::Append(table, rows) => (Deed::Append(table), rows),
        }
    }
}

/// How far a course had got when it first reached a point.
struct Mark {
    point: Point,
    values: usize,
    done: usize,
}

/// What one transaction has sent.
#[derive(Default)]
pub struct Course {
    pub point: Point,
    shapes: Vec<Shape>,
    marks: Vec<Mark>,
    /// Each with how many had come before it.
    values: FxHashMap<u64, usize>,
    done: Vec<Done>,
}

impl Course {
    pub fn follow(&mut self, shape: Shape, claims: &[Claim], appends: Option<(Table, u32)>, values: &[u64]) {
        for &value in claims.iter().flat_map(|claim| claim.key.parts()).chain(values) {
            if let known @ ..VALUES_MAX = self.values.len() {
                self.values.entry(value).or_insert(known);
            }
        }
        let writes = claims.iter().filter(|claim| !claim.written.is_empty()).map(|claim| Done::Write(*claim));
        let done = writes.chain(appends.map(|(table, rows)| Done::Append(table, rows)));
        self.done.extend(done.take(DONE_MAX - self.done.len()));
        if !self.shapes.contains(&shape) {
            self.point = Point(digest((self.point, shape)));
            if self.marks.len() < POINTS_MAX {
                self.shapes.push(shape);
                self.marks.push(Mark { point: self.point, values: self.values.len(), done: self.done.len() });
            }
        }
    }

    pub fn has_named(&self, claim: &Claim) -> bool {
        claim.key.parts().iter().all(|part| self.values.contains_key(part))
    }

    pub fn has_passed(&self, point: Point) -> bool {
        point != self.point && self.marks.iter().any(|mark| mark.point == point)
    }

    /// How many rows it has asked for in a table since it reached its point.
    pub fn rows_since_point(&self, table: Table) -> u32 {
        let since = self.marks.last().map_or(0, |mark| mark.done);
        let rows = |done: &Done| match *done {
            Done::Append(to, rows) if to == table => rows,
            _ => 0,
        };
        self.done[since..].iter().map(rows).fold(0, u32::saturating_add)
    }
}
