//! The six types of vector, as blobs. Numbers are little-endian.
//!
//! ```text
//! float32        | floats |                   any blob of even length; a final 01 is read, and never written
//! float64, 16s   | numbers | type |
//! one bit        | bits, lowest first | 00, if their bytes are even | unused bits, counting to here | 03 |
//! float8         | bytes, padded to a multiple of 4 | alpha: f32 | shift: f32 | 00 | padding's length | 04 |
//! ```

use std::borrow::Cow;

use half::f16;

use crate::{Error, refuse};

pub const DIMENSIONS_MAX: usize = 65_536;
/// What x86 makes of infinity less infinity. Other processors give it another sign.
const INVALID: f32 = f32::from_bits(0xffc0_0000);

/// Numbered as in a blob's last byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    F32 = 1,
    F64 = 2,
    Bit = 3,
    F8 = 4,
    F16 = 5,
    B16 = 6,
}

impl Kind {
    pub const ALL: [Self; 6] = [Self::F32, Self::F64, Self::Bit, Self::F8, Self::F16, Self::B16];

    /// The two names of its columns' type.
    pub fn names(self) -> [&'static str; 2] {
        match self {
            Self::F32 => ["F32_BLOB", "FLOAT32"],
            Self::F64 => ["F64_BLOB", "FLOAT64"],
            Self::Bit => ["F1BIT_BLOB", "FLOAT1BIT"],
            Self::F8 => ["F8_BLOB", "FLOAT8"],
            Self::F16 => ["F16_BLOB", "FLOAT16"],
            Self::B16 => ["FB16_BLOB", "FLOATB16"],
        }
    }

    fn data_bytes(self, dimensions: usize) -> usize {
        match self {
            Self::F32 => 4 * dimensions,
            Self::F64 => 8 * dimensions,
            Self::Bit => dimensions.div_ceil(8),
            Self::F8 => dimensions.next_multiple_of(4) + 8,
            Self::F16 | Self::B16 => 2 * dimensions,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Vector<'a> {
    pub(crate) kind: Kind,
    pub(crate) dimensions: usize,
    /// The blob without what follows its numbers.
    pub(crate) data: Cow<'a, [u8]>,
}

impl<'a> Vector<'a> {
    pub fn from_blob(blob: &'a [u8]) -> Result<Self, Error> {
        let (kind, body) = match blob.split_last().filter(|_| blob.len() % 2 == 1) {
            None => (Kind::F32, blob),
            Some((&number, body)) => match Kind::ALL.into_iter().find(|kind| *kind as u8 == number) {
                Some(kind) => (kind, body),
                None => refuse!("vector: unexpected binary type: {number}"),
            },
        };
        let (length, unused) = (body.len() as i64, body.last().map_or(0, |last| i64::from(*last)));
        let unfit = match kind {
            Kind::F32 if length % 4 != 0 && blob.len() > body.len() => "4 (excluding optional 'type'-byte)",
            Kind::F64 if length % 8 != 0 => "8 (excluding 'type'-byte)",
            Kind::Bit if length == 0 => "2 and not be empty (excluding 'type'-byte)",
            Kind::F8 if length == 0 => "2 and has at least 2 bytes (excluding 'type'-byte)",
            _ => "",
        };
        if !unfit.is_empty() {
            let name = kind.names()[1].to_lowercase();
            refuse!("vector: {name} vector blob length must be divisible by {unfit}: length={length}");
        }
        let (dimensions, data_bytes) = match kind {
            Kind::F32 => (length / 4, length),
            Kind::F64 => (length / 8, length),
            Kind::Bit => (length * 8 - unused, (length * 8 - unused + 7) / 8),
            Kind::F8 => (length - 10 - unused, length - 2),
            Kind::F16 | Kind::B16 => (length / 2, length),
        };
        let Ok(dimensions) = usize::try_from(dimensions) else {
            refuse!("vector: the blob is too short for its padding: length={length}");
        };
        if dimensions > DIMENSIONS_MAX {
            refuse!("vector: max size exceeded: {dimensions} > {DIMENSIONS_MAX}");
        }
        let (number, needed) = (kind as u8, kind.data_bytes(dimensions));
        if data_bytes as usize != needed {
            refuse!(
                "vector: unexpected data part size: type={number}, dims={dimensions}, {data_bytes} != {needed}"
            );
        }
        Ok(Self { kind, dimensions, data: body[..needed].into() })
    }

    pub fn dimensions(&self) -> usize {
        self.dimensions
    }

    pub fn into_blob(self) -> Vec<u8> {
        let mut blob = self.data.into_owned();
        match self.kind {
            Kind::F32 => return blob,
            Kind::Bit => {
                blob.resize(blob.len() | 1, 0);
                blob.push((8 * (blob.len() + 1) - self.dimensions) as u8);
            }
            Kind::F8 => blob.extend([0, (self.dimensions.next_multiple_of(4) - self.dimensions) as u8]),
            Kind::F64 | Kind::F16 | Kind::B16 => {}
        }
        blob.push(self.kind as u8);
        blob
    }

    pub fn into_kind(self, kind: Kind) -> Self {
        match kind == self.kind {
            true => self,
            false => Vector::encode(kind, &self.values(), self.kind == Kind::F64),
        }
    }

    /// With `is_wide`, the values are a float64's, which libSQL narrows only after it has scaled them for a float8.
    pub(crate) fn encode(kind: Kind, values: &[f64], is_wide: bool) -> Vector<'static> {
        let narrow = values.iter().map(|value| *value as f32);
        let data: Vec<u8> = match kind {
            Kind::F32 => narrow.flat_map(f32::to_le_bytes).collect(),
            Kind::F64 => values.iter().flat_map(|value| value.to_le_bytes()).collect(),
            Kind::Bit => values.chunks(8).map(|eight| bits(eight.iter().map(|it| *it > 0.0)) as u8).collect(),
            Kind::F8 => to_float8(values, is_wide),
            Kind::F16 => narrow.flat_map(|value| to_half(value).to_le_bytes()).collect(),
            Kind::B16 => narrow.flat_map(|value| ((value.to_bits() >> 16) as u16).to_le_bytes()).collect(),
        };
        Vector { kind, dimensions: values.len(), data: data.into() }
    }

    pub(crate) fn values(&self) -> Vec<f64> {
        let pairs = self.data.as_chunks().0.iter().map(|pair| u16::from_le_bytes(*pair));
        match self.kind {
            Kind::F32 => self.singles().map(f64::from).collect(),
            Kind::F64 => self.data.as_chunks().0.iter().map(|bytes| f64::from_le_bytes(*bytes)).collect(),
            Kind::Bit => (0..self.dimensions)
                .map(|at| f64::from(self.data[at / 8] >> (at % 8) & 1) * 2.0 - 1.0)
                .collect(),
            Kind::F8 => {
                let (bytes, alpha, shift) = self.float8();
                bytes.iter().map(|byte| settled(alpha * f32::from(*byte) + shift).into()).collect()
            }
            Kind::F16 => pairs.map(|pair| f16::from_bits(pair).to_f32_const().into()).collect(),
            Kind::B16 => pairs.map(|pair| f32::from_bits(u32::from(pair) << 16).into()).collect(),
        }
    }

    /// A float32's values.
    pub(crate) fn singles(&self) -> impl Iterator<Item = f32> {
        self.data.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes))
    }

    /// A float8's bytes, its alpha and its shift.
    pub(crate) fn float8(&self) -> (&[u8], f32, f32) {
        let last = |back: usize| f32::from_le_bytes(self.data.as_chunks().0[self.data.len() / 4 - back]);
        (&self.data[..self.dimensions], last(2), last(1))
    }
}

/// The first is the lowest.
pub(crate) fn bits(flags: impl Iterator<Item = bool>) -> u64 {
    flags.enumerate().fold(0, |word, (at, flag)| word | u64::from(flag) << at)
}

fn settled(value: f32) -> f32 {
    if value.is_nan() { INVALID } else { value }
}

fn to_float8(values: &[f64], is_wide: bool) -> Vec<u8> {
    let extreme = |stays: fn(&f64, &f64) -> bool| {
        values
            .iter()
            .copied()
            .reduce(|kept, next| if stays(&kept, &next) { kept } else { next })
            .unwrap_or(0.0) as f32
    };
    let shift = extreme(f64::lt);
    let alpha = settled((extreme(f64::gt) - shift) / 255.0);
    let byte = |&value: &f64| {
        let steps = match is_wide {
            true => ((value - f64::from(shift)) / f64::from(alpha)) as f32,
            false => (value as f32 - shift) / alpha,
        };
        (f64::from(steps) + 0.5) as u8
    };
    let mut data: Vec<u8> = values.iter().map(byte).collect();
    data.resize(values.len().next_multiple_of(4), 0);
    data.extend([alpha, shift].into_iter().flat_map(f32::to_le_bytes));
    data
}

/// libSQL cuts a number that is too small for a normal half down to 23 bits before it rounds it.
fn to_half(value: f32) -> f16 {
    let exponent = (value.to_bits() >> 23 & 0xff) as i32 - 127;
    let cut = (-14 - exponent).clamp(0, 23);
    f16::from_f32_const(f32::from_bits(value.to_bits() >> cut << cut))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{Layout, Metric};

    #[test]
    fn each_type_has_libsqls_bytes() {
        let blobs = [
            "0000803F000000C000004040",
            "000000000000F03F00000000000000C0000000000000084002",
            "050D03",
            "9900FF00A1A0A03C000000C0000104",
            "003C00C0004205",
            "803F00C0404006",
        ];
        for (kind, expected) in Kind::ALL.into_iter().zip(blobs) {
            let vector = Vector::from_text(b"[1,-2,3]", kind).unwrap();
            let blob = vector.clone().into_blob();
            assert_eq!(blob.iter().map(|byte| format!("{byte:02X}")).collect::<String>(), expected);
            assert_eq!(Vector::from_blob(&blob), Ok(vector));
        }
    }

    /// A panic would end every database on the compute.
    #[test]
    fn no_blob_causes_a_panic() {
        let (mut random, mut accepted) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..20_000 {
            let length = random.random_range(0..24);
            let mut byte =
                || [random.random_range(0..8), 0x7f, 0xff, random.random()][random.random_range(0..4)];
            let blob: Vec<u8> = (0..length).map(|_| byte()).collect();
            let Ok(vector) = Vector::from_blob(&blob) else { continue };
            accepted += 1;
            vector.to_text();
            for kind in Kind::ALL {
                let other = vector.clone().into_kind(kind).into_blob();
                let other = Vector::from_blob(&other).unwrap();
                assert_eq!(other.dimensions, vector.dimensions);
                for metric in [Metric::Cosine, Metric::L2] {
                    _ = metric.distance(&other, &other);
                    Layout { kind, dimensions: other.dimensions, metric }.code(&other).unwrap();
                }
            }
        }
        assert!(accepted > 5000, "{accepted}");
    }
}
