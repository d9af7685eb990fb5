//! The code of one vector: its rotated coordinates, in a bit or two each. This is a stored format.
//!
//! ```text
//! | format: u8 = 1 | signs | refinements, up to 1,024 dimensions | stretch: u16 | length: f32, only for L2 |
//! ```
//!
//! Numbers are little-endian. Signs and refinements have a bit for each coordinate, in words of 64, that stands for 1 or
//! -1. A coordinate is taken as twice its sign plus its refinement. The *stretch* is one over the cosine between that and
//! the true vector, in 4,096ths, or 0 for a vector that has no direction. The method is RaBitQ's (Gao and Long, 2024),
//! without its centres, since a code may depend on nothing but its own row.

use crate::encoding::bits;
use crate::rotation::{Rotated, WORD_BITS, rotate};
use crate::{Error, Layout, Metric, Vector};

const FORMAT: u8 = 1;
const STRETCH_UNIT: f32 = 4096.0;
/// With more, the signs alone estimate about as well as both bits do at 384.
const REFINED_DIMENSIONS_MAX: usize = 1024;

#[derive(Clone, Copy)]
pub(crate) struct Code<'a> {
    pub signs: &'a [[u8; 8]],
    pub refinements: &'a [[u8; 8]],
    pub stretch: f32,
    /// Zero unless the metric is L2.
    pub length: f32,
}

impl Layout {
    pub(crate) fn code(self, vector: &Vector<'_>) -> Result<Vec<u8>, Error> {
        self.check(vector, "insert")?;
        let Rotated { direction, length } = rotate(vector);
        let mut code = vec![FORMAT];
        if let Some(direction) = direction {
            // Values beyond one deviation count as 3 or -3.
            let edge = if self.planes() == 2 { 1.0 / (direction.len() as f32).sqrt() } else { f32::INFINITY };
            for plane in 0..self.planes() {
                let bit = |value: &f32| (*value > 0.0) == (plane == 0 || value.abs() > edge);
                code.extend(
                    direction.chunks(WORD_BITS).flat_map(|word| bits(word.iter().map(bit)).to_le_bytes()),
                );
            }
            let (along, square) = direction.iter().fold((0.0, 0.0), |(along, square), value| {
                let level: f32 = if value.abs() > edge { 3.0 } else { 1.0 };
                (along + level * value.abs(), square + level * level)
            });
            code.extend(((f32::sqrt(square) / along * STRETCH_UNIT + 0.5) as u16).to_le_bytes());
        }
        code.resize(1 + 8 * self.planes() * self.words() + 2, 0);
        if self.metric == Metric::L2 {
            code.extend(length.to_le_bytes());
        }
        Ok(code)
    }

    #[inline]
    pub(crate) fn words(self) -> usize {
        self.dimensions.div_ceil(WORD_BITS)
    }

    #[inline]
    fn planes(self) -> usize {
        1 + usize::from(self.dimensions <= REFINED_DIMENSIONS_MAX)
    }

    /// A code's signs, and what follows them. `None` if it isn't one of this layout's.
    #[inline(always)]
    pub(crate) fn split_signs(self, code: &[u8]) -> Option<(&[[u8; 8]], &[u8])> {
        let bytes = 8 * self.planes() * self.words() + if self.metric == Metric::L2 { 6 } else { 2 };
        let [FORMAT, rest @ ..] = code else { return None };
        if rest.len() != bytes {
            return None;
        }
        let (signs, rest) = rest.split_at(8 * self.words());
        Some((signs.as_chunks().0, rest))
    }

    #[inline(always)]
    pub(crate) fn read(self, code: &[u8]) -> Option<Code<'_>> {
        let (signs, rest) = self.split_signs(code)?;
        let (refinements, rest) = rest.as_chunks();
        let (stretch, rest) = rest.split_first_chunk()?;
        let length = match self.metric {
            Metric::Cosine => 0.0,
            Metric::L2 => f32::from_le_bytes(rest.try_into().ok()?),
        };
        let stretch = f32::from(u16::from_le_bytes(*stretch)) / STRETCH_UNIT;
        Some(Code { signs, refinements, stretch, length })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Format, Kind};

    fn hex(option: &str, values: &[f64]) -> String {
        let format = Format::from_option(option).unwrap();
        assert_eq!(format.to_option(), option);
        let code = format.entry(&Vector::encode(format.layout.kind, values, false)).unwrap();
        code.iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// Stored indexes hold these. They never change.
    #[test]
    fn format_1_has_fixed_bytes() {
        let long: Vec<_> = (0..1025).map(|at| f64::from(at * 7919 % 201 - 100) / 7.0).collect();
        let found = [
            hex("tidewell=1 F32_BLOB(3) cosine", &[1.0, -2.0, 3.0]),
            hex("tidewell=1 F32_BLOB(384) cosine", &long[..384]),
            hex("tidewell=1 F32_BLOB(1025) cosine", &long),
            hex("tidewell=1 F64_BLOB(130) l2", &long[..130]),
            hex("tidewell=1 F1BIT_BLOB(9) cosine", &long[..9]),
            hex("tidewell=1 F8_BLOB(9) l2", &long[..9]),
            hex("tidewell=1 F16_BLOB(9) l2", &long[..9]),
            hex("tidewell=1 FB16_BLOB(9) l2", &long[..9]),
            hex("tidewell=1 F32_BLOB(2) l2", &[0.0, -0.0]),
            hex("tidewell=1 F32_BLOB(2) l2", &[1.0, f64::NAN]),
        ];
        let stored = [
            "017d2114636c7df0faa6d6ed86dee60fcdfd10",
            "019c4f1ff06f3e8cab1e7e1fd8d6def74f6d961a57aad3d28def29c903e37223457a9a756c71d0dd13ccf38950b246fb055aa1675f80297f316d10f02a11a3ad20307bc68d3c47a2ff105a1c3edacd5c9b9cd3af51cae7204569c47cfe7de0053ff310",
            "01cb99a45217d41df277bfbfe8a6ab1a70e212499c9b4cf88af96b86bcbf96da94a2a7f998c62ea365e4ade530776780657f25aff7031a173be98c05b18e1d3cf46886ea307461701f4813f4bab55e51b1d04b5e677a7464a5698e3f540f6aba70ab26b48492a28ed9555f208feac6a4640aa4e43f1cc88f32dc31e8f313b6c2e1cc90823675213cc31a14",
            "01aada9f8377e16efca36be362e8a6bc29a575791e03534b465524b2fc0c9ff1c15d755df9966b5b8dbe9e87c3afbc0c7b11118e50be42",
            "01356d0d06a9b02d4b5e80f9764f6ff29c7211",
            "01346d8d16a96a3d5b1f9559e75395218c0b1121d3d741",
            "01346d8d16a96a3d5b1f9559e75395218c0b1141f0d741",
            "01346d8d16a96a3d5b1f9559e75395218c0c113582d741",
            "0100000000000000000000000000000000000000000000",
            "010000000000000000000000000000000000000000807f",
        ];
        assert_eq!(found[..], stored[..]);
    }

    #[test]
    fn a_later_format_is_refused_by_name() {
        let Error(message) = Format::from_option("tidewell=3 F32_BLOB(3) cosine").err().unwrap();
        assert!(message.contains("doesn't know the format 'tidewell=3"), "{message}");
        let layout = Layout { kind: Kind::F32, dimensions: 3, metric: Metric::Cosine };
        assert!(layout.read(&[1; 19]).is_some() && layout.read(&[2; 19]).is_none());
    }
}
