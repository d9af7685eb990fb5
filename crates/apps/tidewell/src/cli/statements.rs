//! Cuts SQL text into statements as it arrives, a line at a time.
//!
//! A semicolon ends a statement unless it is quoted, in a comment, or in a trigger's body, which only
//! `; END ;` closes. Each byte is looked at once, so a statement of any length is cheap.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Read};

use anyhow::{Result, anyhow};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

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
    text: String,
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
    pub fn feed(&mut self, line: &str) {
        self.lines += 1;
        if self.is_between_statements() && line.trim_start().starts_with('.') {
            return self.ready.push_back((self.lines, Piece::Command(line.trim().into())));
        }
        let mut rest = line;
        while !rest.is_empty() {
            let before = self.phase;
            let token;
            (token, rest) = rest.split_at(self.scan(rest));
            if before != Phase::Between || self.phase != Phase::Between {
                self.text.push_str(token);
            }
            if before == Phase::Between {
                self.first_line = self.lines;
            } else if self.phase == Phase::Between {
                self.finish();
            }
        }
    }

    /// Ends the statement under way, as the end of the input does.
    pub fn finish(&mut self) {
        if !self.text.is_empty() {
            self.ready.push_back((self.first_line, Piece::Sql(std::mem::take(&mut self.text))));
        }
        (self.phase, self.closer) = (Phase::Between, None);
    }

    /// Moves past the next token, and gives its length.
    fn scan(&mut self, text: &str) -> usize {
        if let Some(closer) = self.closer {
            let Some(at) = text.find(closer) else { return text.len() };
            self.closer = None;
            return at + closer.len();
        }
        let in_word = |byte: &u8| byte.is_ascii_alphanumeric() || b"_$".contains(byte) || !byte.is_ascii();
        let length = match text.as_bytes() {
            [b'-', b'-', ..] => return text.len(),
            [b'/', b'*', ..] => {
                self.closer = Some("*/");
                return 2;
            }
            [space, ..] if space.is_ascii_whitespace() => return 1,
            bytes => bytes.iter().take_while(|byte| in_word(byte)).count().max(1),
        };
        let token = &text[..length];
        self.closer = [("'", "'"), ("\"", "\""), ("`", "`"), ("[", "]")]
            .iter()
            .find(|pair| pair.0 == token)
            .map(|pair| pair.1);
        let is = |word: &str| token.eq_ignore_ascii_case(word);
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

/// The pieces of a file as editors and shells save it: UTF-8, or anything with a byte-order mark.
pub struct Script<R> {
    text: BufReader<DecodeReaderBytes<R, Vec<u8>>>,
    splitter: Splitter,
}

impl<R: Read> Script<R> {
    pub fn new(bytes: R) -> Self {
        let decoded = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes);
        Self { text: BufReader::with_capacity(1 << 16, decoded), splitter: Splitter::default() }
    }

    pub fn next(&mut self) -> Result<Option<(usize, Piece)>> {
        let mut line = String::new();
        while self.splitter.ready.is_empty() {
            line.clear();
            let number = self.splitter.lines + 1;
            if self.text.read_line(&mut line).map_err(|error| unreadable(number, error))? == 0 {
                self.splitter.finish();
                break;
            }
            self.splitter.feed(&line);
        }
        Ok(self.splitter.ready.pop_front())
    }
}

fn unreadable(line: usize, error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::InvalidData => {
            anyhow!("line {line} is not UTF-8: save the file as UTF-8, or convert it with iconv")
        }
        _ => anyhow!(error).context(format!("line {line}")),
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
            let mut script = Script::new(bytes);
            assert_eq!(std::iter::from_fn(|| script.next().unwrap()).collect::<Vec<_>>(), expected);
        }
    }
}
