//! FTS5's `snippet`, with SQLite's results in linear time.
//!
//! SQLite's scores each hit by looking at all the others, in a loop that nothing can interrupt: hours, for a text of
//! megabytes. Hits are sorted, so this one looks only at those within a snippet's length.

use std::ffi::{c_char, c_int, c_void};
use std::ops::Range;
use std::ptr;

use super::Arguments;
use crate::connection::{Context, may_work};
use crate::raw::{bytes_of, slice_of, sys};

const TOKENS_MAX: i64 = 64;

type Outcome<T> = Result<T, c_int>;

fn check(code: c_int) -> Outcome<()> {
    if code == sys::SQLITE_OK { Ok(()) } else { Err(code) }
}

/// # Safety
/// `db` is open, and has no FTS5 table open.
pub(super) unsafe fn install(db: *mut sys::sqlite3) -> Outcome<()> {
    let (mut statement, mut api) = (ptr::null_mut(), ptr::null_mut::<sys::fts5_api>());
    // SAFETY: the caller's promise. This is SQLite's documented way to its `fts5_api`, which lasts as long as `db`.
    unsafe {
        check(sys::sqlite3_prepare_v2(db, c"SELECT fts5(?)".as_ptr(), -1, &mut statement, ptr::null_mut()))?;
        sys::sqlite3_bind_pointer(statement, 1, (&raw mut api).cast(), c"fts5_api_ptr".as_ptr(), None);
        sys::sqlite3_step(statement);
        check(sys::sqlite3_finalize(statement))?;
        let create = api.as_ref().and_then(|api| api.xCreateFunction).ok_or(sys::SQLITE_ERROR)?;
        check(create(api, c"snippet".as_ptr(), ptr::null_mut(), Some(call), None))
    }
}

/// The row that a query has matched. It is made only for the length of [`call`].
struct Row<'a> {
    api: &'a sys::Fts5ExtensionApi,
    context: *mut sys::Fts5Context,
}

/// One occurrence of one of the query's phrases. Its place is in tokens.
struct Hit {
    phrase: usize,
    column: c_int,
    start: i64,
    end: i64,
}

macro_rules! ask {
    ($row:ident.$method:ident($($argument:expr),*)) => {
        // SAFETY: the row's context is live, FTS5 checks every index, and each output is a local of the right type.
        unsafe { $row.api.$method.expect("FTS5 has this method")($row.context $(, $argument)*) }
    };
}

impl Row<'_> {
    fn hit_count(&self) -> Outcome<c_int> {
        let mut count = 0;
        check(ask!(self.xInstCount(&mut count))).map(|()| count)
    }

    /// Hits are in order of column, and then of place.
    fn hit(&self, index: c_int) -> Outcome<Hit> {
        let (mut phrase, mut column, mut start) = (0, 0, 0);
        check(ask!(self.xInst(index, &mut phrase, &mut column, &mut start)))?;
        let end = i64::from(start) + i64::from(ask!(self.xPhraseSize(phrase)));
        Ok(Hit { phrase: phrase as usize, column, start: start.into(), end })
    }

    /// A column's hits that start at `place` or later.
    fn hits_from(&self, column: c_int, place: i64) -> Outcome<impl Iterator<Item = Hit>> {
        let count = self.hit_count()?;
        let (mut low, mut high) = (0, count);
        while low < high {
            let middle = low.midpoint(high);
            let hit = self.hit(middle)?;
            (low, high) =
                if (hit.column, hit.start) < (column, place) { (middle + 1, high) } else { (low, middle) };
        }
        // Counting has loaded them all, so none can fail.
        Ok((low..count).map_while(move |index| self.hit(index).ok().filter(|hit| hit.column == column)))
    }

    fn token_count(&self, column: c_int) -> Outcome<i64> {
        let mut count = 0;
        check(ask!(self.xColumnSize(column, &mut count))).map(|()| count.into())
    }

    fn text(&self, column: c_int) -> Outcome<Option<&[u8]>> {
        let (mut start, mut length) = (ptr::null(), 0);
        check(ask!(self.xColumnText(column, &mut start, &mut length)))?;
        // SAFETY: FTS5 keeps the text until the cursor moves.
        Ok((!start.is_null()).then(|| unsafe { slice_of(start.cast(), length) }))
    }

    /// Calls `visit` with the place and the bytes of each token.
    fn tokenize(
        &self,
        column: c_int,
        text: &[u8],
        mut visit: impl FnMut(i64, Range<usize>) -> Outcome<()>,
    ) -> Outcome<()> {
        type Visit<'a> = &'a mut dyn FnMut(Range<usize>) -> Outcome<()>;
        unsafe extern "C" fn token(
            visit: *mut c_void,
            flags: c_int,
            _: *const c_char,
            _: c_int,
            start: c_int,
            end: c_int,
        ) -> c_int {
            // SAFETY: this is the pointer given below, which outlives the tokenizing.
            let visit = unsafe { &mut *visit.cast::<Visit<'_>>() };
            let is_synonym = flags & sys::FTS5_TOKEN_COLOCATED != 0;
            if is_synonym { None } else { visit(start as usize..end as usize).err() }
                .unwrap_or(sys::SQLITE_OK)
        }
        let (mut locale, mut locale_bytes, mut place) = (ptr::null(), 0, -1);
        check(ask!(self.xColumnLocale(column, &mut locale, &mut locale_bytes)))?;
        let mut visit: Visit<'_> = &mut |bytes| {
            place += 1;
            visit(place, bytes)
        };
        let (start, length, visit) = (text.as_ptr().cast(), text.len() as c_int, (&raw mut visit).cast());
        check(ask!(self.xTokenize_v2(start, length, locale, locale_bytes, visit, Some(token))))
    }

    /// The column and the first token of the best snippet. `wanted` is a column, or negative for any.
    fn choose(&self, wanted: c_int, length: i64) -> Outcome<(c_int, i64)> {
        let (mut best, mut best_score) = ((wanted.max(0), 0), 0);
        let (mut seen_in, mut round) = (vec![0_u64; ask!(self.xPhraseCount()) as usize], 0);
        for column in (0..ask!(self.xColumnCount())).filter(|&column| wanted < 0 || column == wanted) {
            let (text, tokens) = (self.text(column)?.unwrap_or_default(), self.token_count(column)?);
            // A phrase's first hit counts for 1,000, and the rest for 1. Also gives where the last hit ends.
            let mut score = |start: i64| {
                round += 1;
                let hits = self.hits_from(column, start)?.take_while(|hit| hit.start < start + length);
                Ok::<_, c_int>(hits.fold((0, 0), |(score, _), hit| {
                    let is_repeat = std::mem::replace(&mut seen_in[hit.phrase], round) == round;
                    (score + if is_repeat { 1 } else { 1000 }, hit.end)
                }))
            };
            let mut hits = self.hits_from(column, 0)?.peekable();
            // Tries each hit before `end` in the middle of a snippet, and after the start of its sentence.
            let mut try_hits = |mut sentence: Option<i64>, end: i64| {
                let mut tried = None;
                while let Some(Hit { start, .. }) = hits.next_if(|hit| hit.start < end) {
                    if start > tokens {
                        return Err(sys::SQLITE_CORRUPT_VTAB);
                    }
                    if tried.replace(start) == Some(start) {
                        continue;
                    }
                    let (points, last_end) = score(start)?;
                    let centred = (start - (length - (last_end - start)) / 2).min(tokens - length).max(0);
                    let mut offer = |points: i64, start| {
                        if points > best_score {
                            (best, best_score) = ((column, start), points);
                        }
                    };
                    offer(points, centred);
                    if let Some(first) = sentence.take_if(|first| tokens > length && *first < start) {
                        offer(score(first)?.0 + if first == 0 { 120 } else { 100 }, first);
                    }
                }
                Ok(())
            };
            let mut sentence = None;
            self.tokenize(column, text, |place, bytes| {
                let before = &text[..bytes.start.min(text.len())];
                let mark = before.iter().rposition(|byte| !b" \t\n\r".contains(byte));
                if place == 0 || mark.is_some_and(|at| at + 1 < before.len() && b".:".contains(&before[at])) {
                    try_hits(sentence.replace(place), place)?;
                }
                Ok(())
            })?;
            try_hits(sentence, i64::MAX)?;
        }
        Ok(best)
    }

    fn snippet(
        &self,
        wanted: c_int,
        [open, close, ellipsis]: [&[u8]; 3],
        length: i64,
        bytes_max: usize,
    ) -> Outcome<Option<Vec<u8>>> {
        let (column, first) = self.choose(wanted, length)?;
        let Some(text) = self.text(column)? else { return Ok(None) };
        let last = first + length - 1;
        let mut hits = self.hits_from(column, 0)?.peekable();
        // Hits that overlap are marked as one run of tokens.
        let runs = std::iter::from_fn(|| {
            let Hit { start, mut end, .. } = hits.next()?;
            while let Some(hit) = hits.next_if(|hit| hit.start < end) {
                end = end.max(hit.end);
            }
            Some(start..end)
        });
        let mut runs = runs.skip_while(|run| run.start < first).peekable();
        let mut out = Marked { text, copied: 0, is_open: false, bytes: Vec::new() };
        out.bytes.extend_from_slice(if first > 0 { ellipsis } else { b"" });
        self.tokenize(column, text, |place, token| {
            if last >= 0 && !(first..=last).contains(&place) {
                return Ok(());
            }
            if first > 0 && place == first {
                out.copied = token.start;
            }
            let run = runs.peek().cloned().unwrap_or(i64::MAX..i64::MAX);
            if place <= run.start && token.start > out.copied {
                out.mark(false, close);
            }
            if place == run.start && !out.is_open {
                out.copy_to(token.start);
                out.mark(true, open);
            }
            if place + 1 == run.end {
                out.mark(true, open);
                out.copy_to(token.end);
                runs.next();
            }
            if place == last {
                if out.is_open && runs.peek().is_some_and(|run| place >= run.start) {
                    out.copy_to(token.end);
                }
                out.mark(false, close);
                out.copy_to(token.end);
            }
            if out.bytes.len() > bytes_max { Err(sys::SQLITE_TOOBIG) } else { Ok(()) }
        })?;
        out.mark(false, close);
        if last >= self.token_count(column)? - 1 {
            out.copy_to(text.len());
        } else {
            out.bytes.extend_from_slice(ellipsis);
        }
        Ok(Some(out.bytes))
    }
}

/// A snippet as it is written.
struct Marked<'a> {
    text: &'a [u8],
    copied: usize,
    is_open: bool,
    bytes: Vec<u8>,
}

impl Marked<'_> {
    /// Like SQLite, it leaves out what follows a NUL.
    fn copy_to(&mut self, end: usize) {
        let piece = self.text.get(self.copied..end).unwrap_or_default();
        self.bytes.extend(piece.iter().take_while(|&&byte| byte != 0));
        self.copied = end;
    }

    fn mark(&mut self, is_open: bool, mark: &[u8]) {
        if std::mem::replace(&mut self.is_open, is_open) != is_open {
            self.bytes.extend_from_slice(mark);
        }
    }
}

unsafe extern "C" fn call(
    api: *const sys::Fts5ExtensionApi,
    row: *mut sys::Fts5Context,
    context: Context,
    count: c_int,
    arguments: Arguments,
) {
    // SAFETY: FTS5 passes its live interface and contexts, and `count` arguments, each converted once. SQLite copies
    // results and messages.
    unsafe {
        if count != 5 {
            return sys::sqlite3_result_error(
                context,
                c"wrong number of arguments to function snippet()".as_ptr(),
                -1,
            );
        }
        let row = Row { api: &*api, context: row };
        let [column, length] = [0, 4].map(|at| sys::sqlite3_value_int64(*arguments.add(at)));
        let marks = [1, 2, 3]
            .map(|at| bytes_of(sys::sqlite3_value_text(*arguments.add(at)).cast()).unwrap_or_default());
        let bytes_max =
            sys::sqlite3_limit(sys::sqlite3_context_db_handle(context), sys::SQLITE_LIMIT_LENGTH, -1);
        // One expression can hold hundreds of calls, so each looks at the clock.
        if !may_work(context, u64::MAX, u64::MAX, c"") {
            return;
        }
        let column = column.clamp(-1, c_int::MAX.into()) as c_int;
        match row.snippet(column, marks, length.clamp(0, TOKENS_MAX), bytes_max as usize) {
            Ok(Some(text)) => sys::sqlite3_result_text(
                context,
                text.as_ptr().cast(),
                text.len() as c_int,
                sys::SQLITE_TRANSIENT(),
            ),
            Ok(None) => {}
            Err(code) => sys::sqlite3_result_error_code(context, code),
        }
    }
}
