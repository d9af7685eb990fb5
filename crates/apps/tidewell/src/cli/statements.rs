//! Cuts SQL text into statements as it arrives, a line at a time.
//!
//! A semicolon ends a statement unless it is quoted, in a comment, or in a trigger's body, which only
//! `; END ;` closes. Each byte is looked at once, so a statement of any length is cheap.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Chain, Cursor, Read};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
use tidewell_sql_text::{comment_refusal, failed_dump_refusal};
use tidewell_sqlite_file::Digits;

use super::encoding::{StoredBytes, is_marked_utf16};
use super::literal;

#[derive(Debug, PartialEq)]
pub enum Piece {
    Sql(String),
    /// A line that starts with a dot, outside any statement.
    Command(String),
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Between,
    Explain,
    Create,
    Plain,
    Trigger,
    TriggerSemicolon,
    TriggerEnd,
}

#[derive(Default)]
pub struct Splitter {
    phase: Phase,
    /// What ends the quote or comment that an earlier line left open.
    closer: Option<&'static str>,
    text: Vec<u8>,
    /// Where `text` has strings, with their quotes.
    strings: Vec<Range<usize>>,
    stored_bytes: StoredBytes,
    was_utf16: bool,
    stated_digits: Option<Digits>,
    /// Where the last `/*` is.
    comment_line: usize,
    lines: usize,
    first_line: usize,
    /// Finished pieces, each with the number of the line that it starts on.
    pub ready: VecDeque<(usize, Piece)>,
}

impl Splitter {
    pub fn is_between_statements(&self) -> bool {
        self.phase == Phase::Between && self.closer.is_none()
    }

    /// Takes one line, with its line ending.
    pub fn feed(&mut self, line: &[u8]) -> Result<()> {
        self.lines += 1;
        if self.lines == 1 {
            self.stored_bytes.note_first_line(line);
        }
        let is_plain = literal::is_plain(line);
        if self.is_between_statements() && line.trim_ascii_start().starts_with(b".") {
            self.check(line, false)?;
            self.ready.push_back((self.lines, Piece::Command(str::from_utf8(line)?.trim().into())));
            return Ok(());
        }
        if self.is_between_statements()
            && let Some(why) = failed_dump_refusal(&String::from_utf8_lossy(line))
        {
            bail!("line {}: {why}", self.lines);
        }
        let mut rest = line;
        while !rest.is_empty() {
            let (before, in_string) = (self.phase, self.closer == Some("'"));
            if self.closer.is_none() && rest.starts_with(b"--") {
                self.note_comment(&String::from_utf8_lossy(rest))?;
            }
            let token;
            (token, rest) = rest.split_at(self.scan(rest));
            if !is_plain {
                self.check(token, in_string)?;
            }
            if before != Phase::Between || self.phase != Phase::Between {
                let place = self.text.len()..self.text.len() + token.len();
                self.text.extend_from_slice(token);
                match self.strings.last_mut() {
                    _ if !in_string && self.closer != Some("'") => {}
                    Some(string) if string.end == place.start => string.end = place.end,
                    _ => self.strings.push(place),
                }
            }
            if before == Phase::Between {
                self.first_line = self.lines;
            } else if self.phase == Phase::Between {
                self.finish()?;
            }
        }
        Ok(())
    }

    fn note_comment(&mut self, comment: &str) -> Result<()> {
        // A dump has its definitions as they were stored.
        if let Some(why) = comment_refusal(comment).filter(|_| !self.stored_bytes.is_in_dumps_transaction) {
            bail!("line {}: {why}", self.lines);
        }
        let name = comment.strip_prefix(Digits::DUMP_COMMENT).filter(|_| self.phase == Phase::Between);
        self.stated_digits = self.stated_digits.or(name.and_then(|name| Digits::named(name.trim_end())));
        Ok(())
    }

    /// SQLite takes a NUL for the end of its text, and would drop whatever follows.
    fn check(&mut self, token: &[u8], in_string: bool) -> Result<()> {
        let line = self.lines;
        ensure!(
            in_string || !token.contains(&0),
            "line {line} has a NUL byte outside a string: the file is damaged, or is UTF-16 with no byte-order mark"
        );
        ensure!(
            !literal::has_hole(token, self.was_utf16),
            "line {line} has a block of zero bytes: the file is damaged"
        );
        if str::from_utf8(token).is_err() {
            self.stored_bytes.admit(line, in_string)?;
        }
        Ok(())
    }

    /// Ends the statement under way, as the end of the input does.
    fn finish(&mut self) -> Result<()> {
        let (text, strings) = (std::mem::take(&mut self.text), std::mem::take(&mut self.strings));
        ensure!(self.closer != Some("'"), "line {}: the text ends inside a string", self.first_line);
        ensure!(self.closer != Some("*/"), "line {}: this comment is never closed", self.comment_line);
        if !text.is_empty() {
            strings.iter().for_each(|place| self.stored_bytes.count(&text[place.clone()]));
            let sql = literal::spell_out(text, &strings)?;
            self.stored_bytes.note_statement(&sql)?;
            self.ready.push_back((self.first_line, Piece::Sql(sql)));
        }
        (self.phase, self.closer) = (Phase::Between, None);
        Ok(())
    }

    /// Moves past the next token, and gives its length.
    fn scan(&mut self, text: &[u8]) -> usize {
        if let Some(closer) = self.closer {
            let Some(at) = memchr::memmem::find(text, closer.as_bytes()) else { return text.len() };
            self.closer = None;
            return at + closer.len();
        }
        let in_word = |byte: &u8| byte.is_ascii_alphanumeric() || b"_$".contains(byte) || !byte.is_ascii();
        let length = match text {
            [b'-', b'-', ..] => return text.len(),
            [b'/', b'*', ..] => {
                (self.closer, self.comment_line) = (Some("*/"), self.lines);
                return 2;
            }
            [space, ..] if space.is_ascii_whitespace() => return 1,
            bytes => bytes.iter().take_while(|byte| in_word(byte)).count().max(1),
        };
        let token = &text[..length];
        self.closer = [("'", "'"), ("\"", "\""), ("`", "`"), ("[", "]")]
            .iter()
            .find(|pair| pair.0.as_bytes() == token)
            .map(|pair| pair.1);
        let is = |word: &str| token.eq_ignore_ascii_case(word.as_bytes());
        self.phase = match self.phase {
            Phase::Trigger | Phase::TriggerSemicolon if is(";") => Phase::TriggerSemicolon,
            _ if is(";") => Phase::Between,
            Phase::Plain => Phase::Plain,
            Phase::Between | Phase::Explain if is("create") => Phase::Create,
            Phase::Between | Phase::Explain if is("explain") || is("query") || is("plan") => Phase::Explain,
            Phase::Create if is("temp") || is("temporary") => Phase::Create,
            Phase::Create if is("trigger") => Phase::Trigger,
            Phase::Between | Phase::Explain | Phase::Create => Phase::Plain,
            Phase::TriggerSemicolon if is("end") => Phase::TriggerEnd,
            Phase::Trigger | Phase::TriggerSemicolon | Phase::TriggerEnd => Phase::Trigger,
        };
        length
    }
}

/// A reader, behind the bytes that have been taken from it.
type Peeked<R> = Chain<Cursor<Vec<u8>>, R>;

/// The pieces of a file as editors and shells save it: UTF-8, or anything with a byte-order mark.
pub struct Script<R> {
    text: BufReader<DecodeReaderBytes<Peeked<R>, Vec<u8>>>,
    splitter: Splitter,
}

impl<R: Read> Script<R> {
    pub fn new(mut bytes: R) -> Result<Self> {
        let mut start = Vec::new();
        bytes.by_ref().take(2).read_to_end(&mut start)?;
        let splitter = Splitter { was_utf16: is_marked_utf16(&start), ..Splitter::default() };
        let bytes = Cursor::new(start).chain(bytes);
        let decoded = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes);
        Ok(Self { text: BufReader::with_capacity(1 << 16, decoded), splitter })
    }

    /// Those that the text so far has named, as Tidewell's own dumps do before their first table.
    pub fn stated_digits(&self) -> Option<Digits> {
        self.splitter.stated_digits
    }

    pub fn next(&mut self) -> Result<Option<(usize, Piece)>> {
        let mut line = Vec::new();
        while self.splitter.ready.is_empty() {
            line.clear();
            let number = self.splitter.lines + 1;
            if self.text.read_until(b'\n', &mut line).with_context(|| format!("line {number}"))? == 0 {
                self.splitter.finish()?;
                break;
            }
            self.splitter.feed(&line)?;
        }
        Ok(self.splitter.ready.pop_front())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_semicolon_that_ends_a_statement_splits() {
        let trigger = "create TEMP trigger t after insert on a begin\n select case when 1 then 2 end;\n select ';'; END;";
        let statements = [
            (2, "SELECT 'a;''b', \"c;\", [d;], `e;` -- f;\n/* g;\n; */ FROM é;"),
            (4, "BEGIN;"),
            (4, "END;"),
            (5, trigger),
            (9, "SELECT '\n.quit\n'"),
        ];
        let [a, b, c, d, e] = statements.map(|(_, sql)| sql);
        let text = format!("\u{feff}/* ; */ ;; -- it's\r\n{a} {b}{c}\n{d}\n  .tables a%\r\n{e}");
        let mut expected: Vec<_> = statements.map(|(line, sql)| (line, Piece::Sql(sql.into()))).into();
        expected.insert(4, (8, Piece::Command(".tables a%".into())));

        let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in [text.as_bytes(), &utf16] {
            let mut script = Script::new(bytes).unwrap();
            assert_eq!(std::iter::from_fn(|| script.next().unwrap()).collect::<Vec<_>>(), expected);
        }
    }
}
