//! Beyond ASCII, `\w`, `\b`, `\s` and scripts have other characters in sqlean.
//!
//! Our automata can't be given its `\b`. So a text is *disguised* instead: each disputed character gives way to one of the
//! same length, which every part of the pattern treats here as sqlean treats the original. The matches in the disguise are
//! then at the places where sqlean finds them in the text.

use std::collections::{BTreeMap, BTreeSet};

use regex_syntax::ast::{AssertionKind, Ast, ClassPerlKind, ClassSet, ClassSetItem, ClassUnicodeKind};
use regex_syntax::hir::{Class, ClassUnicode as Set, ClassUnicodeRange, HirKind};
use tidewell_budget::{Reservation, fiber};
use tidewell_sqlite::{Call, SqliteError};

use super::dialect::two_meanings;

const SQLEANS_WORD: &str = r"\p{L}\p{N}_";
/// The most that it takes to build or combine one class.
const CLASS_WORK: u64 = 1 << 20;

/// The parts of a pattern that tell characters apart. Their sets are built for the first text that isn't ASCII.
#[derive(Default)]
pub struct Classes {
    parts: BTreeSet<Part>,
    has_dispute: bool,
    sets: Option<Sets>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Part {
    items: Vec<Item>,
    is_negated: bool,
    ignores_case: bool,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Range(char, char),
    /// As it is written, and a class with sqlean's meaning if that differs.
    Named(String, Option<String>),
}

struct Sets {
    /// For each part, ours and sqlean's.
    parts: Vec<[Set; 2]>,
    disputed: Set,
    stand_ins: BTreeMap<char, Option<char>>,
    _memory: Option<Reservation>,
}

pub fn dispute() -> SqliteError {
    two_meanings(
        r"\w, \b, \s or a script, on a character of this text,",
        r"the class, such as [\p{L}\p{N}_], [\p{L}\p{M}\p{N}_] or \p{sc=Han}",
    )
}

fn range(first: char, last: char) -> Set {
    Set::new([ClassUnicodeRange::new(first, last)])
}

fn has(set: &Set, wanted: char) -> bool {
    let ranges = set.ranges();
    ranges.get(ranges.partition_point(|it| it.end() < wanted)).is_some_and(|it| it.start() <= wanted)
}

fn parse(class: &str) -> Result<Set, SqliteError> {
    Ok(match regex_syntax::parse(class).map_err(super::invalid)?.into_kind() {
        HirKind::Class(Class::Unicode(set)) => set,
        HirKind::Literal(only) => {
            Set::new(String::from_utf8_lossy(&only.0).chars().map(|it| ClassUnicodeRange::new(it, it)))
        }
        _ => Set::empty(),
    })
}

fn items_of(pattern: &str, item: &ClassSetItem) -> Vec<Item> {
    let class = |is_negated, inside: &str| Some(format!("[{}{inside}]", if is_negated { "^" } else { "" }));
    let sqleans = match item {
        ClassSetItem::Empty(_) => return Vec::new(),
        ClassSetItem::Literal(only) => return vec![Item::Range(only.c, only.c)],
        ClassSetItem::Range(ends) => return vec![Item::Range(ends.start.c, ends.end.c)],
        ClassSetItem::Union(all) => return all.items.iter().flat_map(|it| items_of(pattern, it)).collect(),
        ClassSetItem::Perl(it) if it.kind == ClassPerlKind::Word => class(it.negated, SQLEANS_WORD),
        ClassSetItem::Perl(it) if it.kind == ClassPerlKind::Space => class(it.negated, r"\s\x{180E}"),
        ClassSetItem::Unicode(it)
            if let ClassUnicodeKind::Named(name) = &it.kind
                && parse(&format!(r"\p{{sc={name}}}")).is_ok() =>
        {
            class(it.negated, &format!(r"\p{{sc={name}}}\p{{scx={name}}}"))
        }
        _ => None,
    };
    vec![Item::Named(pattern[item.span().start.offset..item.span().end.offset].into(), sqleans)]
}

impl Part {
    fn sets(&self, call: &Call<'_>) -> Result<[Set; 2], SqliteError> {
        let mut sets = [Set::empty(), Set::empty()];
        for item in &self.items {
            call.begin(CLASS_WORK)?;
            let flags = if self.ignores_case { "(?i)" } else { "" };
            let (ours, sqleans) = match item {
                Item::Range(first, last) => {
                    (format!(r"[\x{{{:x}}}-\x{{{:x}}}]", u32::from(*first), u32::from(*last)), None)
                }
                Item::Named(name, _) if name.starts_with('[') => (format!("[{name}]"), None),
                Item::Named(name, sqleans) => (name.clone(), sqleans.as_deref()),
            };
            let ours = parse(&format!("{flags}{ours}"))?;
            sets[0].union(&ours);
            sets[1].union(&sqleans.map_or(Ok(ours), parse)?);
        }
        sets.iter_mut().filter(|_| self.is_negated).for_each(Set::negate);
        Ok(sets)
    }
}

impl Sets {
    fn of(call: &Call<'_>, all: &BTreeSet<Part>) -> Result<Self, SqliteError> {
        let (mut parts, mut disputed, mut bytes) = (Vec::new(), Set::empty(), 0);
        let mut memory = fiber::budget().map(Reservation::new);
        for part in all {
            let [ours, sqleans] = part.sets(call)?;
            bytes += 2 * (size_of_val(ours.ranges()) + size_of_val(sqleans.ranges()));
            if !memory.as_mut().is_none_or(|memory| memory.resize(bytes)) {
                return Err(SqliteError::out_of_memory());
            }
            let mut difference = ours.clone();
            difference.symmetric_difference(&sqleans);
            disputed.union(&difference);
            parts.push([ours, sqleans]);
        }
        Ok(Self { parts, disputed, stand_ins: BTreeMap::new(), _memory: memory })
    }

    fn stand_in(&mut self, call: &Call<'_>, original: char) -> Result<char, SqliteError> {
        if !self.stand_ins.contains_key(&original) {
            let mut candidates = match original.len_utf8() {
                1 => Set::empty(),
                2 => range('\u{80}', '\u{7ff}'),
                3 => range('\u{800}', '\u{ffff}'),
                _ => range('\u{10000}', char::MAX),
            };
            call.begin(CLASS_WORK * self.parts.len() as u64)?;
            for [ours, sqleans] in &self.parts {
                if has(sqleans, original) { candidates.intersect(ours) } else { candidates.difference(ours) }
            }
            self.stand_ins.insert(original, candidates.iter().next().map(ClassUnicodeRange::start));
        }
        self.stand_ins[&original].ok_or_else(dispute)
    }
}

impl Classes {
    pub fn note(&mut self, pattern: &str, part: &Ast, ignores_case: bool) {
        let (items, is_negated) = match part {
            Ast::Literal(only) if only.c.is_ascii() && !ignores_case => return,
            Ast::Literal(only) => (vec![Item::Range(only.c, only.c)], false),
            Ast::ClassPerl(class) => (items_of(pattern, &ClassSetItem::Perl(*class.clone())), false),
            Ast::ClassUnicode(class) => (items_of(pattern, &ClassSetItem::Unicode(*class.clone())), false),
            Ast::ClassBracketed(class) if let ClassSet::Item(item) = &class.kind => {
                (items_of(pattern, item), class.negated)
            }
            Ast::Assertion(edge)
                if matches!(edge.kind, AssertionKind::WordBoundary | AssertionKind::NotWordBoundary) =>
            {
                (vec![Item::Named(r"\w".into(), Some(format!("[{SQLEANS_WORD}]")))], false)
            }
            _ => return,
        };
        self.has_dispute |= items.iter().any(|item| matches!(item, Item::Named(_, Some(_))));
        self.parts.insert(Part { items, is_negated, ignores_case });
    }

    /// `None` if the text has no disputed character.
    pub fn disguise(&mut self, call: &mut Call<'_>, text: &[u8]) -> Result<Option<Vec<u8>>, SqliteError> {
        if !self.has_dispute || text.is_ascii() {
            return Ok(None);
        }
        let sets = match &mut self.sets {
            Some(sets) => sets,
            None => self.sets.insert(Sets::of(call, &self.parts)?),
        };
        let (mut disguise, mut start) = (None, 0);
        for chunk in text.utf8_chunks() {
            for (at, original) in chunk.valid().char_indices() {
                if !original.is_ascii() && has(&sets.disputed, original) {
                    call.make_room(text.len())?;
                    let disguise = disguise.get_or_insert_with(|| text.to_vec());
                    sets.stand_in(call, original)?.encode_utf8(&mut disguise[start + at..]);
                }
            }
            start += chunk.valid().len() + chunk.invalid().len();
        }
        Ok(disguise)
    }
}
