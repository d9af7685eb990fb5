//! `text REGEXP pattern` and sqlean's functions of patterns, by automata, so that none takes exponential time.

mod classes;
mod cost;
mod dialect;

use std::ffi::{CStr, c_int};
use std::fmt::Display;

use cost::work_of_classes;
use dialect::{Differences, LastLineFeed, two_meanings};
use regex_automata::meta::{Cache, Regex};
use regex_automata::nfa::thompson::WhichCaptures;
use regex_automata::util::captures::{Captures, GroupInfo};
use regex_automata::util::iter::Searcher;
use regex_automata::{Input, Match, PatternID};
use tidewell_budget::{Reservation, fiber};
use tidewell_sqlite::{Answer, Call, Registry, Scalar, SqliteError, create, lossy, refusal, sys};

const PATTERN_BYTES_MAX: usize = 8 << 10;
const PROGRAM_BYTES_MAX: usize = 4 << 20;
const CACHE_BYTES: usize = 256 << 10;
/// A search takes at worst the product of the program's size and the text's, and can't be interrupted.
const WORK_MAX: u64 = 1 << 37;
/// In characters visited, of which a compilation manages this many in a second or two.
const CLASSES_WORK_MAX: u64 = 1 << 28;
const WORK_A_CHARACTER: u64 = 8;

static FUNCTIONS: [(&CStr, c_int, Scalar); 4] = [
    (c"regexp", 2, |call| finds(call, 1, 0)),
    (c"regexp_like", 2, |call| finds(call, 0, 1)),
    (c"regexp_substr", 2, first_match),
    (c"regexp_replace", 3, replace),
];

/// SQLite keeps this beside a constant pattern for as long as the statement runs. So it depends on nothing else, and
/// each program is made at its first use.
struct Matcher {
    pattern: String,
    plain: Option<Program>,
    with_groups: Option<Program>,
    differences: Differences,
    marked: Option<Program>,
}

struct Program {
    regex: Regex,
    cache: Cache,
    /// That of its program, once for each group, since a search may keep every group's place in every state.
    size: usize,
    _memory: Option<Reservation>,
}

fn invalid(cause: impl Display) -> SqliteError {
    refusal(format!("the REGEXP pattern is not valid: {cause}"))
}

impl Program {
    /// The one in `slot`, if it may search `text`.
    fn for_text<'a>(
        call: &Call<'_>,
        slot: &'a mut Option<Self>,
        pattern: &str,
        groups: WhichCaptures,
        text: &[u8],
    ) -> Result<&'a mut Self, SqliteError> {
        let program = match slot {
            Some(program) => program,
            None => slot.insert(Self::new(call, pattern, groups)?),
        };
        if program.size as u64 * text.len() as u64 > WORK_MAX {
            return Err(refusal("the REGEXP pattern is too complex for a text this long"));
        }
        Ok(program)
    }

    fn next_match(&mut self, searcher: &mut Searcher<'_>, groups: &mut Captures) -> Option<Match> {
        searcher.advance(|input| {
            self.regex.search_captures_with(&mut self.cache, input, groups);
            Ok(groups.get_match())
        })
    }

    fn check_same_matches(
        &mut self,
        call: &Call<'_>,
        text: &[u8],
        disguise: &[u8],
    ) -> Result<(), SqliteError> {
        let mut both =
            [text, disguise].map(|it| (Searcher::new(Input::new(it)), self.regex.create_captures()));
        loop {
            call.begin(text.len() as u64 * 1024)?;
            let [ours, sqleans] = both.each_mut().map(|(searcher, groups)| self.next_match(searcher, groups));
            if ours != sqleans || both[0].1.iter().ne(both[1].1.iter()) {
                return Err(classes::dispute());
            } else if ours.is_none() {
                return Ok(());
            }
        }
    }

    fn new(call: &Call<'_>, pattern: &str, groups: WhichCaptures) -> Result<Self, SqliteError> {
        let config =
            Regex::config().nfa_size_limit(Some(PROGRAM_BYTES_MAX)).hybrid_cache_capacity(CACHE_BYTES);
        let config = config.which_captures(groups);
        let (work, too_complex) = (work_of_classes(pattern), || invalid("it is too complex"));
        if work > CLASSES_WORK_MAX {
            return Err(too_complex());
        }
        // Any pattern can compile to the largest program, which takes a while in itself.
        call.begin(PROGRAM_BYTES_MAX as u64 + WORK_A_CHARACTER * work)?;
        let regex = Regex::builder().configure(config).build(pattern);
        let regex = regex.map_err(|error| error.syntax_error().map_or_else(too_complex, invalid))?;
        let (mut memory, size) =
            (fiber::budget().map(Reservation::new), regex.memory_usage() * regex.captures_len());
        if !memory.as_mut().is_none_or(|memory| memory.resize(2 * (size + CACHE_BYTES))) {
            return Err(SqliteError::out_of_memory());
        }
        Ok(Self { cache: regex.create_cache(), regex, size, _memory: memory })
    }
}

impl Matcher {
    /// A stored call keeps Rust's meaning, which its rows and entries already have.
    fn new(pattern: &[u8], is_stored: bool) -> Result<Self, SqliteError> {
        if pattern.len() > PATTERN_BYTES_MAX {
            return Err(refusal(format!("a REGEXP pattern may have {PATTERN_BYTES_MAX} bytes")));
        }
        let pattern = lossy(pattern);
        let differences = if is_stored { Differences::default() } else { dialect::compare(&pattern)? };
        Ok(Self { pattern, plain: None, with_groups: None, differences, marked: None })
    }

    fn program(
        &mut self,
        call: &Call<'_>,
        groups: WhichCaptures,
        text: &[u8],
    ) -> Result<&mut Program, SqliteError> {
        let slot = if matches!(groups, WhichCaptures::All) { &mut self.with_groups } else { &mut self.plain };
        Program::for_text(call, slot, &self.pattern, groups, text)
    }

    /// What `look` says of the first match, if sqlean would say the same.
    fn first<T: PartialEq>(
        &mut self,
        call: &mut Call<'_>,
        text: &[u8],
        look: fn(&mut Program, &[u8]) -> T,
    ) -> Result<T, SqliteError> {
        let found = look(self.program(call, WhichCaptures::Implicit, text)?, text);
        self.check_dialect(call, text, 1)?;
        if let Some(disguise) = self.differences.classes.disguise(call, text)? {
            self.check_dialect(call, &disguise, 1)?;
            if look(self.program(call, WhichCaptures::Implicit, text)?, &disguise) != found {
                return Err(classes::dispute());
            }
        }
        Ok(found)
    }

    /// Fails unless the first `count` matches are those that sqlean finds, [classes] aside.
    fn check_dialect(&mut self, call: &Call<'_>, text: &[u8], count: usize) -> Result<(), SqliteError> {
        if self.differences.beyond_ascii && !text.is_ascii() {
            return Err(two_meanings(
                "a class such as [:alpha:], on a text that isn't ASCII,",
                r"\p{L}, or a-zA-Z",
            ));
        }
        let differs = || {
            two_meanings(
                "$ or ^ beside a text's last line feed",
                r"\z or \n?\z for $, or trim the text first",
            )
        };
        let program = match &self.differences.last_line_feed {
            _ if !text.ends_with(b"\n") => return Ok(()),
            LastLineFeed::Harmless => return Ok(()),
            LastLineFeed::MayMatter => return Err(differs()),
            LastLineFeed::Matters(marked) => {
                Program::for_text(call, &mut self.marked, marked, WhichCaptures::All, text)?
            }
        };
        let (mut searcher, mut groups) = (Searcher::new(Input::new(text)), program.regex.create_captures());
        for _ in 0..count {
            call.begin(text.len() as u64 * 1024)?;
            if program.next_match(&mut searcher, &mut groups).is_none() {
                break;
            }
            let mut found = groups.group_info().pattern_names(PatternID::ZERO).zip(groups.iter());
            if found.any(|(name, span)| span.and(name).is_some_and(|name| name.starts_with(dialect::MARK))) {
                return Err(differs());
            }
        }
        Ok(())
    }
}

pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    FUNCTIONS
        .iter()
        .try_for_each(|(name, arity, function)| create(to, name, *arity, sys::SQLITE_DETERMINISTIC, function))
}

/// Lets `work` search `text` for the pattern that is the argument `at`.
fn search<'a>(
    call: &mut Call<'a>,
    (text, at): (&[u8], usize),
    work: impl FnOnce(&mut Call<'a>, &mut Matcher) -> Result<Answer<'a>, SqliteError>,
) -> Result<Answer<'a>, SqliteError> {
    let pattern = call.bytes(at)?;
    // A short pattern can have the largest program.
    call.begin(PROGRAM_BYTES_MAX as u64 + text.len() as u64 * pattern.len() as u64)?;
    call.with_kept(at, |call| Matcher::new(pattern, call.is_stored()), work)
}

fn finds<'a>(call: &mut Call<'a>, text: usize, pattern: usize) -> Result<Answer<'a>, SqliteError> {
    let text = call.bytes(text)?;
    search(call, (text, pattern), |call, matcher| {
        let is_found = matcher.first(call, text, |Program { regex, cache, .. }, text| {
            regex.search_half_with(cache, &Input::new(text).earliest(true)).is_some()
        })?;
        Ok(Answer::Integer(is_found.into()))
    })
}

fn first_match<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    let text = call.bytes(0)?;
    search(call, (text, 1), |call, matcher| {
        let found = matcher.first(call, text, |Program { regex, cache, .. }, text| {
            regex.search_with(cache, &Input::new(text))
        })?;
        Ok(found.map_or(Answer::Null, |found| Answer::Text(text[found.range()].into())))
    })
}

/// A part of a replacement.
enum Part<'a> {
    Text(&'a [u8]),
    Group(usize),
}

/// As in sqlean, a group's number ends with its digits. The library's own rule takes `$1_` for a name, and gives nothing for it.
fn parts<'a>(mut rest: &'a [u8], groups: &GroupInfo, is_stored: bool) -> Result<Vec<Part<'a>>, SqliteError> {
    let run = |bytes: &'a [u8], belongs: fn(&u8) -> bool| {
        bytes.split_at(bytes.iter().take_while(|byte| belongs(byte)).count())
    };
    let group = |(name, after): (&[u8], &'a [u8])| {
        let name = lossy(name);
        match name.parse().ok().or_else(|| groups.to_index(PatternID::ZERO, &name)) {
            Some(number) if number < groups.all_group_len() => Ok((Part::Group(number), after)),
            _ => Err(refusal(format!("the replacement's '${name:.40}' names no group: write $$ for a $"))),
        }
    };
    let text = |(text, after)| (Part::Text(text), after);
    let mut parts = Vec::new();
    while !rest.is_empty() {
        let (part, after) = match rest {
            [b'$', b'$' | b'\\', after @ ..] => (Part::Text(&rest[1..2]), after),
            [b'$', b'{', inside @ ..] if inside.contains(&b'}') => {
                let (name, after) = run(inside, |byte| *byte != b'}');
                group((name, &after[1..]))?
            }
            [b'$', b'0'..=b'9', ..] => group(run(&rest[1..], u8::is_ascii_digit))?,
            [b'$', name @ ..] => group(run(name, |byte| byte.is_ascii_alphanumeric() || *byte == b'_'))?,
            [b'\\', after @ ..] if is_stored => (Part::Text(b"\\"), after),
            [b'\\', ..] => {
                return Err(two_meanings(
                    "a backslash in a replacement",
                    r"$\ for one, $1 for a group, or the character itself",
                ));
            }
            _ => text(run(rest, |byte| !b"$\\".contains(byte))),
        };
        parts.push(part);
        rest = after;
    }
    Ok(parts)
}

fn replace<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    let (text, replacement) = (call.bytes(0)?, call.bytes(2)?);
    if replacement.len() > PATTERN_BYTES_MAX {
        return Err(refusal(format!("a replacement may have {PATTERN_BYTES_MAX} bytes")));
    }
    let groups = if replacement.contains(&b'$') { WhichCaptures::All } else { WhichCaptures::Implicit };
    search(call, (text, 1), |call, matcher| {
        // This refuses a pattern that is too complex, before its classes are built.
        matcher.program(call, groups, text)?;
        let disguise = matcher.differences.classes.disguise(call, text)?;
        for text in [text].into_iter().chain(disguise.as_deref()) {
            matcher.check_dialect(call, text, usize::MAX)?;
        }
        let program = matcher.program(call, groups, text)?;
        let (mut searcher, mut groups) = (Searcher::new(Input::new(text)), program.regex.create_captures());
        let parts = parts(replacement, program.regex.group_info(), call.is_stored())?;
        if let Some(disguise) = disguise {
            program.check_same_matches(call, text, &disguise)?;
        }
        let (mut replaced, mut end) = (Vec::new(), 0);
        while let Some(found) = program.next_match(&mut searcher, &mut groups) {
            // Each search may go through all that is left.
            call.begin((text.len() + replacement.len()) as u64 * 1024)?;
            replaced.extend(&text[end..found.start()]);
            for part in &parts {
                let part = match *part {
                    Part::Text(text) => text,
                    Part::Group(group) => groups.get_group(group).map_or(&[][..], |span| &text[span.range()]),
                };
                call.make_room(replaced.len() + part.len())?;
                replaced.extend(part);
            }
            call.make_room(replaced.len())?;
            end = found.end();
        }
        call.make_room(replaced.len() + text.len() - end)?;
        replaced.extend(&text[end..]);
        Ok(Answer::Text(replaced.into()))
    })
}
