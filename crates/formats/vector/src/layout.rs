//! The type and the metric of an index's vectors, from its column and libSQL's options.

use crate::text::number;
use crate::{DIMENSIONS_MAX, Error, Kind, Metric, Vector, refuse};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub kind: Kind,
    pub dimensions: usize,
    pub metric: Metric,
}

impl Layout {
    /// For a new index, from its column's declared type and libSQL's options. Those that tune its graph are only checked.
    pub fn new<'a>(declared: &str, options: impl IntoIterator<Item = &'a str>) -> Result<Self, Error> {
        let (kind, dimensions) =
            column_type(declared).or_else(|cause| refuse!("vector index: {cause}: {declared}"))?;
        let mut metric = Metric::Cosine;
        for option in options {
            let chosen = metric_of(&option.to_ascii_lowercase()).or_else(|cause| {
                refuse!("vector index: invalid vector index parameter '{option}': {cause}")
            })?;
            metric = chosen.unwrap_or(metric);
        }
        if (kind, metric) == (Kind::Bit, Metric::L2) {
            refuse!("vector index: l2 distance is not supported for float1bit vectors");
        }
        Ok(Self { kind, dimensions, metric })
    }

    /// `action` is for the message.
    pub(crate) fn check(self, vector: &Vector<'_>, action: &str) -> Result<(), Error> {
        if vector.dimensions != self.dimensions {
            refuse!(
                "vector index({action}): dimensions are different: {} != {}",
                vector.dimensions,
                self.dimensions
            );
        }
        let (given, wanted) = (vector.kind as u8, self.kind as u8);
        if given != wanted {
            refuse!("vector index({action}): vector type differs from column type: {given} != {wanted}");
        }
        Ok(())
    }
}

pub(crate) fn column_type(declared: &str) -> Result<(Kind, usize), &'static str> {
    const UNEXPECTED: &str = "unexpected vector column type";
    let (name, rest) = declared.split_once('(').ok_or(UNEXPECTED)?;
    let is_named = |kind: &Kind| kind.names().iter().any(|known| known.eq_ignore_ascii_case(name.trim()));
    let kind = Kind::ALL.into_iter().find(is_named).ok_or(UNEXPECTED)?;
    let digits = rest.trim_end().strip_suffix(')').ok_or(UNEXPECTED)?.trim();
    match digits.parse() {
        _ if !digits.bytes().all(|byte| byte.is_ascii_digit()) => {
            Err("non digit symbol in vector column parameter")
        }
        Ok(0) => Err("vector column must have non-zero dimension for index"),
        Ok(dimensions @ ..=DIMENSIONS_MAX) => Ok((kind, dimensions)),
        _ => Err("max vector dimension exceeded"),
    }
}

/// libSQL takes any start of a word, so that `cos` is in use.
pub(crate) fn metric_named(start: &str) -> Option<Metric> {
    [Metric::Cosine, Metric::L2].into_iter().find(|metric| metric.name().starts_with(start))
}

/// Checks an option in lower case, and gives the metric if it chooses one.
fn metric_of(option: &str) -> Result<Option<Metric>, &'static str> {
    const INVALID: &str = "invalid parameter";
    let (name, value) = option.split_once('=').ok_or("unexpected parameter format")?;
    let among =
        |words: &[&str]| words.iter().any(|word| word.starts_with(value)).then_some(None).ok_or(INVALID);
    match name {
        "metric" => metric_named(value).map(Some).ok_or(INVALID),
        "type" => among(&["diskann"]),
        "compress_neighbors" => among(&["float1bit", "float8", "float16", "floatb16", "float32"]),
        "alpha" => number(value.trim().as_bytes())
            .map(|_| None)
            .ok_or("invalid representation of floating point vector index parameter"),
        "search_l" | "insert_l" | "max_neighbors" => match value.trim().parse::<i32>() {
            Ok(1..) => Ok(None),
            Ok(..=-1) => Err("integer vector index parameter must be positive"),
            _ => Err("invalid representation of integer vector index parameter"),
        },
        _ => Err(INVALID),
    }
}
