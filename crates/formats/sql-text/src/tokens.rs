//! SQL's tokens, as far as needed to skip strings, numbers, quoted names and comments.

#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    pub text: &'a str,
    pub start: usize,
}

impl Token<'_> {
    #[inline]
    pub fn is(&self, word: &str) -> bool {
        self.text.eq_ignore_ascii_case(word)
    }

    #[inline]
    pub fn is_any(&self, words: &[&str]) -> bool {
        words.iter().any(|word| self.is(word))
    }

    /// What it adds to the depth of parentheses.
    pub fn nesting(&self) -> i32 {
        i32::from(self.is("(")) - i32::from(self.is(")"))
    }

    pub fn end(&self) -> usize {
        self.start + self.text.len()
    }

    /// The name that it stands for, without quotes.
    pub fn name(&self) -> String {
        let inner = || self.text.get(1..self.text.len() - 1).unwrap_or_default();
        match self.text.as_bytes()[0] {
            b'[' => inner().to_owned(),
            b'"' | b'\'' | b'`' => inner().replace(&self.text[..1].repeat(2), &self.text[..1]),
            _ => self.text.to_owned(),
        }
    }
}

#[derive(Clone)]
pub struct Tokens<'a> {
    sql: &'a str,
    at: usize,
}

pub fn tokens(sql: &str) -> Tokens<'_> {
    Tokens { sql, at: 0 }
}

impl Tokens<'_> {
    /// Takes the next token if it is `word`.
    pub fn accept(&mut self, word: &str) -> bool {
        let mut ahead = self.clone();
        let found = ahead.next().is_some_and(|token| token.is(word));
        if found {
            *self = ahead;
        }
        found
    }
}

impl<'a> Iterator for Tokens<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        loop {
            let (start, rest) = (self.at, &self.sql.as_bytes()[self.at..]);
            // Whatever is left open runs to the end of the text.
            let through = |from: usize, byte: u8| {
                memchr::memchr(byte, &rest[from..]).map_or(rest.len(), |at| from + at + 1)
            };
            let (length, is_token) = match rest {
                [] => return None,
                [b' ' | b'\t'..=b'\r', ..] => (1, false),
                // A byte order mark.
                [0xef, 0xbb, 0xbf, ..] => (3, false),
                [b'-', b'-', ..] => (through(2, b'\n'), false),
                [b'/', b'*', body @ ..] => {
                    (memchr::memmem::find(body, b"*/").map_or(rest.len(), |at| at + 4), false)
                }
                [b'[', ..] => (through(1, b']'), true),
                [quote @ (b'\'' | b'"' | b'`'), ..] => {
                    let mut length = through(1, *quote);
                    while rest.get(length) == Some(quote) {
                        length = through(length + 1, *quote);
                    }
                    (length, true)
                }
                [b'$' | b':' | b'@' | b'#', ..] if let Some(length) = tcl_parameter_bytes(rest) => {
                    (length, true)
                }
                [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => (number_bytes(rest), true),
                _ => (word_bytes(rest).max(1), true),
            };
            self.at += length;
            if is_token {
                return Some(Token { text: &self.sql[start..self.at], start });
            }
        }
    }
}

/// Why a script must not run, if a comment in it seems to end at a carriage return. SQLite reads on to a line feed.
pub fn comment_refusal(script: &str) -> Option<&'static str> {
    let has_return = |comment: &str| comment.starts_with('-') && comment.trim_ascii_end().contains('\r');
    has_comment(script, |_, comment| has_return(comment)).then_some(
        "a carriage return alone doesn't end a -- comment, so what follows it wouldn't run: save the script with LF or CRLF line ends",
    )
}

/// The test gets the text before each comment, and the comment without what closes it.
pub(crate) fn has_comment(script: &str, mut test: impl FnMut(&str, &str) -> bool) -> bool {
    let (mut all, mut start) = (tokens(script), 0);
    loop {
        let token = all.next();
        let end = token.map_or(script.len(), |token| token.start);
        while let Some(at) = script[start..end].find(['-', '/']).map(|at| start + at) {
            let closer = if script[at..].starts_with('-') { "\n" } else { "*/" };
            let closed = script[at + 2..end].find(closer).map(|length| at + 2 + length);
            if test(&script[..at], &script[at..closed.unwrap_or(end)]) {
                return true;
            }
            start = closed.map_or(end, |closed| closed + closer.len());
        }
        let Some(token) = token else { return false };
        start = token.end();
    }
}

fn word_bytes(text: &[u8]) -> usize {
    static IS_IN_WORDS: [bool; 256] = {
        let (mut table, mut byte) = ([true; 256], 0u8);
        while byte.is_ascii() {
            table[byte as usize] = byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$');
            byte += 1;
        }
        table
    };
    text.iter().position(|&byte| !IS_IN_WORDS[byte as usize]).unwrap_or(text.len())
}

/// A dot or an exponent's sign is part of a number. So are the letters that follow it, which SQLite refuses.
fn number_bytes(text: &[u8]) -> usize {
    let digits =
        |from: usize| from + text[from..].iter().take_while(|it| matches!(it, b'0'..=b'9' | b'_')).count();
    let mut length = digits(0);
    if text.get(length) == Some(&b'.') {
        length = digits(length + 1);
    }
    if let [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] = text[length..] {
        length += 2;
    }
    length + word_bytes(&text[length..])
}

/// SQLite takes `$a::b(c)` for one parameter, where `c` is anything but a space: a quote, say, or a semicolon.
fn tcl_parameter_bytes(text: &[u8]) -> Option<usize> {
    let plain = 1 + word_bytes(&text[1..]);
    let mut length = plain;
    while let [b':', b':', name @ ..] = &text[length..] {
        length += 2 + word_bytes(name);
    }
    if let [b'(', index @ ..] = &text[length..] {
        let inside = index.iter().take_while(|byte| !matches!(byte, b')' | b' ' | b'\t'..=b'\r')).count();
        length += 1 + inside + usize::from(index.get(inside) == Some(&b')'));
    }
    (length > plain).then_some(length)
}
