//! An index's entry for one vector: the signs of its rotated coordinates. This is a stored format.
//!
//! ```text
//! | format: u8 = 1 | a bit for each coordinate, in words of 64 | stretch: u16 | length: f32, only for L2 |
//! ```
//!
//! Numbers are little-endian. The signs point along a corner of a cube, and the *stretch* is one over the cosine between
//! that corner and the vector, in 4,096ths. It is 0 for a vector that has no direction. The method is RaBitQ's (Gao and
//! Long, 2024), without its centres, since a code may depend on nothing but its own row.

use crate::encoding::bits;
use crate::layout::FORMAT;
use crate::rotation::{Rotated, WORD_BITS, rotate};
use crate::{Error, Layout, Metric, Vector};

const STRETCH_UNIT: f32 = 4096.0;

pub(crate) struct Code<'a> {
    pub words: &'a [[u8; 8]],
    pub stretch: f32,
    /// Zero unless the metric is L2.
    pub length: f32,
}

impl Layout {
    pub fn code(self, vector: &Vector<'_>) -> Result<Vec<u8>, Error> {
        self.check(vector, "insert")?;
        let Rotated { direction, length } = rotate(vector);
        let mut code = vec![FORMAT];
        if let Some(direction) = direction {
            let word = |values: &[f32]| bits(values.iter().map(|value| *value > 0.0)).to_le_bytes();
            code.extend(direction.chunks(WORD_BITS).flat_map(word));
            let along = direction.iter().fold(0.0, |sum, value| sum + value.abs());
            let stretch = (direction.len() as f32).sqrt() / along;
            code.extend(((stretch * STRETCH_UNIT + 0.5) as u16).to_le_bytes());
        }
        code.resize(1 + 8 * self.words() + 2, 0);
        if self.metric == Metric::L2 {
            code.extend(length.to_le_bytes());
        }
        Ok(code)
    }

    #[inline]
    pub(crate) fn words(self) -> usize {
        self.dimensions.div_ceil(WORD_BITS)
    }

    /// `None` if it isn't one of this layout's.
    #[inline]
    pub(crate) fn read(self, code: &[u8]) -> Option<Code<'_>> {
        let (signs, rest) = code.strip_prefix(&[FORMAT])?.split_at_checked(8 * self.words())?;
        let (stretch, rest) = rest.split_first_chunk()?;
        let length = match self.metric {
            Metric::Cosine => rest.is_empty().then_some(0.0)?,
            Metric::L2 => f32::from_le_bytes(rest.try_into().ok()?),
        };
        let stretch = f32::from(u16::from_le_bytes(*stretch)) / STRETCH_UNIT;
        Some(Code { words: signs.as_chunks().0, stretch, length })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind;

    fn hex(option: &str, values: &[f64]) -> String {
        let layout = Layout::from_option(option).unwrap();
        assert_eq!(layout.to_option(), option);
        let code = layout.code(&Vector::encode(layout.kind, values, false)).unwrap();
        code.iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// Stored indexes hold these. They never change.
    #[test]
    fn format_1_has_fixed_bytes() {
        let long: Vec<_> = (0..384).map(|at| f64::from(at * 7919 % 201 - 100) / 7.0).collect();
        let found = [
            hex("tidewell=1 F32_BLOB(3) cosine", &[1.0, -2.0, 3.0]),
            hex("tidewell=1 F32_BLOB(384) cosine", &long),
            hex("tidewell=1 F64_BLOB(130) l2", &long[..130]),
            hex("tidewell=1 F1BIT_BLOB(9) cosine", &long[..9]),
            hex("tidewell=1 F8_BLOB(9) l2", &long[..9]),
            hex("tidewell=1 F16_BLOB(9) l2", &long[..9]),
            hex("tidewell=1 FB16_BLOB(9) l2", &long[..9]),
            hex("tidewell=1 F32_BLOB(2) l2", &[0.0, -0.0]),
            hex("tidewell=1 F32_BLOB(2) l2", &[1.0, f64::NAN]),
        ];
        let stored = [
            "017d2114636c7df0fa7414",
            "019c4f1ff06f3e8cab1e7e1fd8d6def74f6d961a57aad3d28def29c903e37223457a9a756c71d0dd13ccf38950b246fb05d813",
            "01aada9f8377e16efca36be362e8a6bc29a575791e03534b4623148e50be42",
            "01356d0d06a9b02d4b6b15",
            "01346d8d16a96a3d5bf21321d3d741",
            "01346d8d16a96a3d5bf21341f0d741",
            "01346d8d16a96a3d5bf2133582d741",
            "010000000000000000000000000000",
            "01000000000000000000000000807f",
        ];
        assert_eq!(found[..], stored[..]);
    }

    #[test]
    fn a_later_format_is_refused_by_name() {
        let Error(message) = Layout::from_option("tidewell=2 F32_BLOB(3) cosine").unwrap_err();
        assert!(message.contains("doesn't know the format 'tidewell=2"), "{message}");
        let layout = Layout { kind: Kind::F32, dimensions: 3, metric: Metric::Cosine };
        assert!(layout.read(&[1; 11]).is_some() && layout.read(&[2; 11]).is_none());
    }
}
