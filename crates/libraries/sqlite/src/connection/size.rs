//! What a piece of an answer takes, as it is built and once it is written as JSON.

#[derive(Clone, Copy, Default)]
pub struct Size {
    pub bytes: usize,
    /// How much longer its texts will be as JSON.
    pub escape_bytes: usize,
}

impl Size {
    /// What JSON adds to a control character.
    pub const ESCAPE_BYTES_MAX: usize = 5;

    #[must_use]
    pub fn and_text(self, text: &[u8]) -> Self {
        let added = |byte: &u8| match byte {
            b'"' | b'\\' | b'\n' | b'\r' | b'\t' => 1,
            ..b' ' => Self::ESCAPE_BYTES_MAX,
            _ => 0,
        };
        let escape_bytes = self.escape_bytes
            + tidewell_hrana::unicode_line_breaks(text)
                .map(|(_, it)| r"\u2028".len() - it.len_utf8())
                .sum::<usize>()
            + if tidewell_hrana::needs_escapes(text) { text.iter().map(added).sum() } else { 0 };
        Self { bytes: self.bytes + text.len(), escape_bytes }
    }
}

impl From<usize> for Size {
    fn from(bytes: usize) -> Self {
        Self { bytes, escape_bytes: 0 }
    }
}
