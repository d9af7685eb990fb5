//! JSON's own forms, and values. Each method gives `None` for anything unusual, and the reader is then of no more use.

use base64::Engine;

use crate::Value;
use crate::json::needs_escapes;
use crate::value::BASE64;

/// More than any double needs. serde_json can round one of hundreds of digits wrongly.
const FLOAT_BYTES_MAX: usize = 64;

/// What is left to read.
pub struct Reader<'a>(&'a str);

/// Sets a field, unless it has come before.
pub fn once<T>(field: &mut Option<T>, value: T) -> Option<()> {
    field.replace(value).is_none().then_some(())
}

impl<'a> Reader<'a> {
    pub fn whole<T>(body: &'a [u8], read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut reader = Self(str::from_utf8(body).ok()?);
        read(&mut reader).filter(|_| matches!(reader.0, "" | "\n"))
    }

    /// Takes all that is left, if it ends with `phrase`, and gives it without that.
    pub fn until_last(&mut self, phrase: &'static str) -> Option<&'a str> {
        std::mem::take(&mut self.0).strip_suffix(phrase)
    }

    /// Takes `phrase` if it comes next.
    #[inline(always)]
    pub fn accept(&mut self, phrase: &'static str) -> bool {
        match self.0.split_at_checked(phrase.len()) {
            Some((start, rest)) if start.as_bytes() == phrase.as_bytes() => {
                self.0 = rest;
                true
            }
            _ => false,
        }
    }

    #[inline(always)]
    pub fn expect(&mut self, phrase: &'static str) -> Option<&mut Self> {
        self.accept(phrase).then_some(self)
    }

    /// Ends an object.
    #[inline]
    pub fn close<T>(&mut self, value: T) -> Option<T> {
        self.accept("}").then_some(value)
    }

    /// Calls `read` at the name of each field.
    pub fn object(&mut self, mut read: impl FnMut(&mut Self) -> Option<()>) -> Option<()> {
        if self.expect("{")?.accept("}") {
            return Some(());
        }
        read(self)?;
        while self.accept(",") {
            read(self)?;
        }
        self.close(())
    }

    pub fn array<T>(&mut self, read: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut items = Vec::new();
        self.expect("[")?;
        while !self.accept("]") {
            if !items.is_empty() {
                self.expect(",")?;
            }
            items.push(read(self)?);
        }
        Some(items)
    }

    #[inline]
    pub fn nullable<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        if self.accept("null") { Some(None) } else { read(self).map(Some) }
    }

    pub fn boolean(&mut self) -> Option<bool> {
        if self.accept("true") { Some(true) } else { self.accept("false").then_some(false) }
    }

    /// One that isn't negative.
    pub fn count<T: std::str::FromStr>(&mut self) -> Option<T> {
        let digits = self.take(self.0.bytes().position(|byte| !byte.is_ascii_digit())?);
        digits.parse().ok().filter(|_| digits.len() == 1 || !digits.starts_with('0'))
    }

    pub fn float(&mut self) -> Option<f64> {
        let bytes = self.0.bytes().take(FLOAT_BYTES_MAX).position(|byte| byte == b'}')?;
        serde_json::from_str(self.take(bytes)).ok()
    }

    pub fn decimal(&mut self) -> Option<i64> {
        self.expect("\"")?.unescaped()?.parse().ok().filter(|_| self.accept("\""))
    }

    #[inline]
    fn take(&mut self, bytes: usize) -> &'a str {
        let (taken, rest) = self.0.split_at(bytes);
        self.0 = rest;
        taken
    }

    /// Up to the next quote or escape.
    #[inline]
    fn unescaped(&mut self) -> Option<&'a str> {
        memchr::memchr2(b'"', b'\\', self.0.as_bytes()).map(|bytes| self.take(bytes))
    }

    pub fn text(&mut self) -> Option<String> {
        let quoted = self.0;
        let start = self.expect("\"")?.unescaped()?;
        if self.accept("\"") {
            return (!needs_escapes(start.as_bytes())).then(|| start.to_owned());
        }
        while self.accept("\\") {
            self.0 = self.0.get(1..)?;
            self.unescaped()?;
        }
        self.expect("\"")?;
        serde_json::from_str(&quoted[..quoted.len() - self.0.len()]).ok()
    }

    pub fn value(&mut self) -> Option<Value> {
        let value = if self.accept(r#"{"type":"integer","value":"#) {
            Value::Integer(self.decimal()?)
        } else if self.accept(r#"{"type":"text","value":"#) {
            Value::Text(self.text()?)
        } else if self.accept(r#"{"type":"float","value":"#) {
            Value::Float(self.float()?)
        } else if self.accept(r#"{"type":"blob","base64":""#) {
            Value::Blob(BASE64.decode(self.unescaped()?).ok().filter(|_| self.accept("\""))?)
        } else {
            self.accept(r#"{"type":"null""#).then_some(Value::Null)?
        };
        self.close(value)
    }
}
