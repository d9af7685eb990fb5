//! What has been learned of an application: which query follows from which key. No I/O.
//!
//! Its stored form outlives the rows that taught it, and goes with branches and copies. So that holds no user's value:
//! only shapes, and whole numbers up to [`PLAIN_NUMBER_MAX`]. Any other constant is stored as a blank of its type, which
//! as a rule leads to the same part of an index.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewell_budget::Reach;
use tidewell_core::{Format, PLAYBOOK_BYTES_MAX};
use tidewell_hrana::Value;

use super::shape::{PLAIN_NUMBER_MAX, ShapeId, whole_number};

const RULES_MAX: usize = 192;
const MET_MAX: usize = 256;
/// The rest is enough for the rules, if each has every slot.
const TEXT_BYTES_MAX: usize = PLAYBOOK_BYTES_MAX / 2;
/// Both counts are halved here, so that a rule follows a changed application within some tens of runs.
const CHANCES_MAX: u8 = 32;

/// A place where a shape's runs show a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Port {
    pub shape: ShapeId,
    pub side: Side,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Side {
    Slot(u8),
    Column(u8),
}

/// Where one of a query's values comes from.
#[derive(Clone, Serialize, Deserialize)]
pub enum Source {
    /// The key that its rule follows.
    Key,
    /// The value that was last shown there.
    Latest(Port),
    /// The value that it had last time.
    Constant(Constant),
    /// The key that its rule follows, which an earlier page showed.
    EarlierKey,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Blank", into = "Blank")]
pub struct Constant(pub Value);

impl Constant {
    /// What an insert is taken to give in its place. That is most often a new key or the time, which sort last.
    pub fn inserted(&self) -> Value {
        match &self.0 {
            Value::Null | Value::Integer(..PLAIN_NUMBER_MAX) => self.0.clone(),
            Value::Float(number) if *number < PLAIN_NUMBER_MAX as f64 => self.0.clone(),
            Value::Integer(_) | Value::Float(_) => Value::Integer(i64::MAX),
            Value::Text(_) => Value::Text(char::MAX.into()),
            Value::Blob(_) => Value::Blob(vec![u8::MAX; 2]),
        }
    }
}

/// All that is stored of a constant.
#[derive(Serialize, Deserialize)]
enum Blank {
    Null,
    Number(i8),
    Text,
    Blob,
}

impl From<Constant> for Blank {
    fn from(Constant(value): Constant) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Text(_) => Self::Text,
            Value::Blob(_) => Self::Blob,
            // A limit of -1 is none.
            number => Self::Number(whole_number(&number).unwrap_or(0).clamp(-1, PLAIN_NUMBER_MAX) as i8),
        }
    }
}

impl From<Blank> for Constant {
    fn from(blank: Blank) -> Self {
        Self(match blank {
            Blank::Null => Value::Null,
            Blank::Number(number) => Value::Integer(number.into()),
            Blank::Text => Value::Text(String::new()),
            Blank::Blob => Value::Blob(Vec::new()),
        })
    }
}

/// A new key at `from` is soon sought by a query of the shape `to`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rule {
    pub from: Port,
    pub to: ShapeId,
    /// One for each slot.
    pub sources: Vec<Source>,
    /// Every row's key is sought, and not just one row's.
    pub takes_all: bool,
    /// How many of `from`'s runs it came true for, and out of how many.
    pub hits: u8,
    pub chances: u8,
}

impl Rule {
    /// One that follows an answer must come true one time in three, and one that follows an argument two: a query such as
    /// a user's look-up is part of many pages. One for a next page delays nobody, so one time in nine is enough.
    pub fn pays(&self) -> bool {
        let ninths = match (self.reach(), self.from.side) {
            (Reach::NextPage, _) => 1,
            (_, Side::Column(_)) => 3,
            (_, Side::Slot(_)) => 6,
        };
        9 * u32::from(self.hits) >= ninths * u32::from(self.chances)
    }

    fn reach(&self) -> Reach {
        let is_earlier = self.sources.iter().any(|source| matches!(source, Source::EarlierKey));
        if is_earlier { Reach::NextPage } else { Reach::ThisPage }
    }

    fn is_same(&self, other: &Self) -> bool {
        (self.from, self.to) == (other.from, other.to) && self.reach() == other.reach()
    }

    /// One that has come true once counts for less than one that mostly does.
    fn worth(&self) -> u32 {
        1000 * u32::from(self.hits) / (u32::from(self.chances) + 2)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Text {
    sql: Arc<str>,
    /// SQLite has found a name for each of its words. Otherwise one in double quotes may be a user's value.
    is_vetted: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Playbook {
    rules: Vec<Rule>,
    /// Of the shapes that rules lead to.
    texts: BTreeMap<ShapeId, Text>,
    /// The shapes for which the schema has been asked, the latest last.
    met: Vec<ShapeId>,
}

impl Format for Playbook {
    const NAME: &'static str = "playbook";
    const MAGIC: [u8; 4] = *b"TWpb";
    const VERSION: u16 = 1;
}

impl Playbook {
    /// The rules that are worth following from a shape, each with the text that it leads to.
    pub fn after(&self, shape: ShapeId, reach: Reach) -> impl Iterator<Item = (&Rule, &Arc<str>)> {
        let paying = self
            .rules
            .iter()
            .filter(move |rule| rule.from.shape == shape && rule.reach() == reach && rule.pays());
        paying.filter_map(|rule| Some((rule, &self.texts.get(&rule.to)?.sql)))
    }

    pub fn is_empty(&self) -> bool {
        self.rules.is_empty()
    }

    /// The ports whose latest values some rule needs.
    pub fn watched(&self) -> impl Iterator<Item = Port> {
        let port = |source: &Source| if let Source::Latest(port) = source { Some(*port) } else { None };
        self.rules.iter().flat_map(|rule| &rule.sources).filter_map(port)
    }

    /// A shape has shown new keys at those of its sides that `has_shown`.
    pub fn count_chance(&mut self, shape: ShapeId, has_shown: impl Fn(Side) -> bool) {
        for rule in self.rules.iter_mut().filter(|rule| rule.from.shape == shape && has_shown(rule.from.side))
        {
            if rule.chances >= CHANCES_MAX {
                (rule.hits, rule.chances) = (rule.hits / 2, rule.chances / 2);
            }
            rule.chances += 1;
        }
    }

    /// Takes in a rule that has just come true. Its `hits` are zero if that run of `from` has been counted already.
    pub fn confirm(&mut self, seen: Rule, sql: &Arc<str>) {
        match self.rules.iter_mut().find(|rule| rule.is_same(&seen)) {
            Some(rule) => {
                rule.hits = rule.hits.saturating_add(seen.hits).min(rule.chances);
                rule.takes_all |= seen.takes_all;
                rule.sources = seen.sources;
            }
            None => {
                self.texts.entry(seen.to).or_insert_with(|| Text { sql: sql.clone(), is_vetted: false });
                self.rules.push(seen);
                self.trim();
            }
        }
    }

    /// Drops the least useful rules until the rest fit. Of equals the newest goes, since a first page comes first.
    fn trim(&mut self) {
        loop {
            self.texts.retain(|shape, _| self.rules.iter().any(|rule| rule.to == *shape));
            let text_bytes: usize = self.texts.values().map(|text| text.sql.len()).sum();
            let worst = (0..self.rules.len()).rev().min_by_key(|&at| self.rules[at].worth());
            match worst.filter(|_| self.rules.len() > RULES_MAX || text_bytes > TEXT_BYTES_MAX) {
                Some(worst) => self.rules.remove(worst),
                None => return,
            };
        }
    }

    pub fn has_met(&self, shape: ShapeId) -> bool {
        self.met.contains(&shape) || self.rules.iter().any(|rule| rule.from.shape == shape)
    }

    /// Takes in the rules that the schema suggests for a new shape.
    pub fn meet(&mut self, shape: ShapeId, assumed: Vec<(Rule, String)>) {
        self.met.push(shape);
        self.met.drain(..self.met.len().saturating_sub(MET_MAX));
        assumed.into_iter().for_each(|(rule, sql)| self.confirm(rule, &sql.into()));
    }

    pub fn needs_vetting(&self, shape: ShapeId) -> bool {
        self.texts.get(&shape).is_some_and(|text| !text.is_vetted)
    }

    /// Takes the text that may be stored. A shape without one is forgotten, as when SQLite refuses it after a migration.
    pub fn vet(&mut self, shape: ShapeId, vetted: Option<Arc<str>>) {
        if let Some(sql) = vetted {
            self.texts.entry(shape).and_modify(|text| *text = Text { sql, is_vetted: true });
        } else {
            self.texts.remove(&shape);
            self.rules.retain(|rule| rule.to != shape);
        }
    }

    /// Adds what earlier wakes learned to what this one has so far.
    pub fn add_earlier(&mut self, earlier: Self) {
        let Self { rules, texts, .. } = std::mem::replace(self, earlier);
        for (shape, text) in texts {
            self.texts.entry(shape).or_insert(text);
        }
        for rule in rules {
            if !self.rules.iter().any(|known| known.is_same(&rule)) {
                self.rules.push(rule);
            }
        }
        self.trim();
    }

    pub fn stored(&self) -> Vec<u8> {
        let mut stored = self.clone();
        stored.rules.retain(|rule| rule.hits > 0 && !self.needs_vetting(rule.to));
        stored.trim();
        stored.encode()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rule(number: usize, sources: Vec<Source>, sql: &str) -> (Rule, Arc<str>) {
        let from = Port { shape: ShapeId::of(&number.to_string()), side: Side::Column(200) };
        (Rule { from, to: ShapeId::of(sql), sources, takes_all: true, hits: 1, chances: 1 }, sql.into())
    }

    fn of(rules: impl IntoIterator<Item = (Rule, Arc<str>)>) -> Playbook {
        let mut playbook = Playbook::default();
        for (rule, sql) in rules {
            playbook.confirm(rule, &sql);
            playbook.vet(ShapeId::of(&sql), Some(sql));
        }
        playbook
    }

    #[test]
    fn its_stored_bytes_never_change() {
        const STORED: &str = "5457706201003300000001e0b5f8940601c8b79eebe20b070200020114020164020202030001000001\
            01010101b79eebe20b0853454c454354203f0100d0f1997b";
        let values = [Value::Null, 20.into(), 4321.into(), "open".into(), Value::Blob(vec![7])];
        let latest = Source::Latest(Port { shape: ShapeId::of(""), side: Side::Slot(1) });
        let sources = values.map(|value| Source::Constant(Constant(value))).into_iter();
        let stored = of([rule(0, sources.chain([Source::Key, latest]).collect(), "SELECT ?")]).stored();
        assert_eq!(data_encoding::HEXLOWER.encode(&stored), STORED);
        assert_eq!(Playbook::decode(&stored).unwrap().stored(), stored);
    }

    #[test]
    fn nor_do_those_of_a_rule_for_the_next_page() {
        const STORED: &str = "5457706201002300000001e0b5f8940601c8b79eebe20b010301010101b79eebe20b0853454c454354203f01000a545ea9";
        let stored = of([rule(0, vec![Source::EarlierKey], "SELECT ?")]).stored();
        assert_eq!(data_encoding::HEXLOWER.encode(&stored), STORED);
        assert!(Playbook::decode(&stored).unwrap().rules[0].reach() == Reach::NextPage);
    }

    #[test]
    fn the_largest_fits_in_a_hot_set() {
        let sources = vec![Source::Latest(rule(1, Vec::new(), "").0.from); 32];
        for width in [TEXT_BYTES_MAX / RULES_MAX, 16 << 10] {
            let stored =
                of((0..400).map(|number| rule(number, sources.clone(), &format!("{number:width$}"))))
                    .stored();
            assert!((TEXT_BYTES_MAX / 2..=PLAYBOOK_BYTES_MAX).contains(&stored.len()), "{}", stored.len());
        }
    }
}
