//! `text REGEXP pattern` and sqlean's functions of patterns, by automata, so that none takes exponential time.

use std::ffi::{CStr, c_int};
use std::fmt::Display;

use regex_automata::meta::{Cache, Regex};
use regex_automata::nfa::thompson::WhichCaptures;
use regex_automata::util::captures::GroupInfo;
use regex_automata::util::iter::Searcher;
use regex_automata::{Input, PatternID};

use super::call::{Answer, Call, Scalar, create};
use super::functions::Registry;
use super::regexp_cost::work_of_classes;
use super::{SqliteError, fiber, lossy, sys};
use crate::budget::Reservation;
use crate::vector::refusal;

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

/// SQLite keeps this beside a constant pattern for as long as the statement runs.
struct Matcher {
    regex: Regex,
    cache: Cache,
    /// That of its program, once for each group, since a search may keep every group's place in every state.
    size: usize,
    _memory: Option<Reservation>,
}

impl Matcher {
    fn new(call: &Call<'_>, pattern: &[u8], groups: WhichCaptures) -> Result<Self, SqliteError> {
        if pattern.len() > PATTERN_BYTES_MAX {
            return Err(refusal(format!("a REGEXP pattern may have {PATTERN_BYTES_MAX} bytes")));
        }
        let config =
            Regex::config().nfa_size_limit(Some(PROGRAM_BYTES_MAX)).hybrid_cache_capacity(CACHE_BYTES);
        let config = config.which_captures(groups);
        let invalid = |cause: &dyn Display| refusal(format!("the REGEXP pattern is not valid: {cause}"));
        let (pattern, too_complex) = (lossy(pattern), || invalid(&"it is too complex"));
        let work = work_of_classes(&pattern);
        if work > CLASSES_WORK_MAX {
            return Err(too_complex());
        }
        // Any pattern can compile to the largest program, which takes a while in itself.
        call.begin(PROGRAM_BYTES_MAX as u64 + WORK_A_CHARACTER * work)?;
        let regex = Regex::builder().configure(config).build(&pattern);
        let regex = regex.map_err(|error| error.syntax_error().map_or_else(too_complex, |it| invalid(it)))?;
        let (mut memory, size) =
            (fiber::budget().map(Reservation::new), regex.memory_usage() * regex.captures_len());
        if !memory.as_mut().is_none_or(|memory| memory.resize(2 * (size + CACHE_BYTES))) {
            return Err(SqliteError::out_of_memory());
        }
        Ok(Self { cache: regex.create_cache(), regex, size, _memory: memory })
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
    groups: WhichCaptures,
    work: impl FnOnce(&mut Call<'a>, &mut Matcher) -> Result<Answer<'a>, SqliteError>,
) -> Result<Answer<'a>, SqliteError> {
    let pattern = call.bytes(at)?;
    // A short pattern can have the largest program.
    call.begin(PROGRAM_BYTES_MAX as u64 + text.len() as u64 * pattern.len() as u64)?;
    let bounded = |call: &mut Call<'a>, matcher: &mut Matcher| {
        if matcher.size as u64 * text.len() as u64 > WORK_MAX {
            return Err(refusal("the REGEXP pattern is too complex for a text this long"));
        }
        work(call, matcher)
    };
    call.with_kept(at, |call| Matcher::new(call, pattern, groups), bounded)
}

fn finds<'a>(call: &mut Call<'a>, text: usize, pattern: usize) -> Result<Answer<'a>, SqliteError> {
    let text = call.bytes(text)?;
    search(call, (text, pattern), WhichCaptures::Implicit, |_, Matcher { regex, cache, .. }| {
        Ok(Answer::Integer(regex.search_half_with(cache, &Input::new(text).earliest(true)).is_some().into()))
    })
}

fn first_match<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    let text = call.bytes(0)?;
    search(call, (text, 1), WhichCaptures::Implicit, |_, Matcher { regex, cache, .. }| {
        let found = regex.search_with(cache, &Input::new(text));
        Ok(found.map_or(Answer::Null, |found| Answer::Text(text[found.range()].into())))
    })
}

/// A part of a replacement.
enum Part<'a> {
    Text(&'a [u8]),
    Group(usize),
}

/// As in sqlean, a group's number ends with its digits. The library's own rule takes `$1_` for a name, and gives nothing for it.
fn parts<'a>(mut rest: &'a [u8], groups: &GroupInfo) -> Result<Vec<Part<'a>>, SqliteError> {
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
            [b'$', b'$', after @ ..] => (Part::Text(b"$"), after),
            [b'$', b'{', inside @ ..] if inside.contains(&b'}') => {
                let (name, after) = run(inside, |byte| *byte != b'}');
                group((name, &after[1..]))?
            }
            [b'$', b'0'..=b'9', ..] => group(run(&rest[1..], u8::is_ascii_digit))?,
            [b'$', name @ ..] => group(run(name, |byte| byte.is_ascii_alphanumeric() || *byte == b'_'))?,
            _ => text(run(rest, |byte| *byte != b'$')),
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
    search(call, (text, 1), groups, |call, Matcher { regex, cache, .. }| {
        let (mut searcher, mut groups) = (Searcher::new(Input::new(text)), regex.create_captures());
        let (parts, mut replaced, mut end) = (parts(replacement, regex.group_info())?, Vec::new(), 0);
        while let Some(found) = searcher.advance(|input| {
            regex.search_captures_with(cache, input, &mut groups);
            Ok(groups.get_match())
        }) {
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
