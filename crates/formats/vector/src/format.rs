//! What an index's entries depend on, and the option that records it in the index's definition.
//!
//! SQLite computes an entry again in order to delete it, and hands the function nothing but its arguments. So the
//! definition must have it all, and an index keeps its format for good:
//!
//! ```text
//! 'tidewell=1 F32_BLOB(384) cosine'             | code |
//! 'tidewell=2 F32_BLOB(384) cosine CLUSTERS'    | cluster: u16, big-endian | code |
//! ```

use crate::clusters::Clusters;
use crate::layout::{column_type, metric_named};
use crate::{Error, Layout, Vector};

const OPTION_START: &str = "tidewell=";

pub struct Format {
    pub layout: Layout,
    pub(crate) clusters: Option<Clusters>,
}

impl From<Layout> for Format {
    fn from(layout: Layout) -> Self {
        Self { layout, clusters: None }
    }
}

impl Format {
    pub fn is_option(option: &str) -> bool {
        option.starts_with(OPTION_START)
    }

    pub fn to_option(&self) -> String {
        let Layout { kind, dimensions, metric } = self.layout;
        let layout = format!("{}({dimensions}) {}", kind.names()[0], metric.name());
        match &self.clusters {
            None => format!("{OPTION_START}1 {layout}"),
            Some(clusters) => format!("{OPTION_START}2 {layout} {}", clusters.to_text()),
        }
    }

    pub fn from_option(option: &str) -> Result<Self, Error> {
        let read = || {
            let mut words = option.strip_prefix(OPTION_START)?.splitn(4, ' ');
            let (number, (kind, dimensions)) = (words.next()?, column_type(words.next()?).ok()?);
            let layout = Layout { kind, dimensions, metric: metric_named(words.next()?)? };
            match (number, words.next()) {
                ("1", None) => Some(layout.into()),
                ("2", Some(text)) => {
                    Some(Self { layout, clusters: Some(Clusters::from_text(layout, text)?) })
                }
                _ => None,
            }
        };
        read().ok_or_else(|| {
            Error(format!("vector index: this release doesn't know the format '{option:.100}'"))
        })
    }

    pub fn entry(&self, vector: &Vector<'_>) -> Result<Vec<u8>, Error> {
        let code = self.layout.code(vector)?;
        let Some(clusters) = &self.clusters else { return Ok(code) };
        let cluster = clusters.of(self.layout.read(&code).expect("it was just made"));
        Ok([&cluster.to_be_bytes(), &code[..]].concat())
    }
}
