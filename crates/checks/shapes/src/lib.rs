//! Fails if a message, a catalog command or a stored type changes without a new version.
//!
//! A *shape* is a line of text for one thing that decides bytes: a type that serde or prost encodes, one case of such an
//! enum, a method, an envelope, a row's tag or a hand-written encoder. Shapes are read from the source, so a new or
//! private type can't be forgotten. `versions/N.txt` lists the shapes that version N added (`+`) and removed (`-`).

mod items;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use tidewell_wire::version::Version;
use walkdir::WalkDir;

const CRATES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// Their types are the JSON and XML of clients and of the store, which no other node reads.
const OUTWARD: [&str; 6] = [
    "libraries/store-client/",
    "roles/gateway/src/api/",
    "roles/gateway/src/auth/own_signed.rs",
    "roles/gateway/src/failure.rs",
    "roles/gateway/src/sql/",
    "roles/store/",
];

#[derive(Clone)]
pub struct Tree {
    /// The product's source, by its path under `crates/`.
    sources: BTreeMap<String, String>,
    /// `Cargo.lock`.
    lock: String,
    records: BTreeMap<Version, String>,
    newest: Version,
}

impl Tree {
    pub fn read() -> Self {
        let product = ["formats", "protocols", "libraries", "roles"].into_iter().flat_map(files);
        let sources = product.filter(|path| path.contains("/src/") && path.ends_with(".rs"));
        let record = |path: String| {
            let number = Path::new(&path).file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            (Version(number.expect("a record is named for its version")), text(&path))
        };
        Self {
            sources: sources.map(|path| (path.clone(), text(&path))).collect(),
            lock: text("../Cargo.lock"),
            records: files("checks/shapes/versions").map(record).collect(),
            newest: Version::NEWEST,
        }
    }

    /// Compares the source with the records, and says what to do if they differ.
    pub fn check(&self) -> Result<(), String> {
        let (present, recorded, newest) = (self.shapes(), self.recorded()?, self.newest);
        let removed = recorded.difference(&present).map(|shape| format!("- {shape}\n"));
        let added = present.difference(&recorded).map(|shape| format!("+ {shape}\n"));
        let changes: String = removed.chain(added).collect();
        if self.records.keys().last() != Some(&newest) {
            Err(format!(
                "The last record must be crates/checks/shapes/versions/{newest}.txt, with these lines:\n{changes}"
            ))
        } else if changes.is_empty() {
            Ok(())
        } else {
            Err(format!(
                "These have changed since version {newest}. Raise `Version::NEWEST`, and follow docs/formats.md:\n{changes}"
            ))
        }
    }

    /// Each begins with its crate, so a type may move between that crate's files.
    fn shapes(&self) -> BTreeSet<String> {
        let mut shapes = items::Shapes::default();
        for (path, source) in self.sources.iter().filter(|(path, _)| !path.ends_with("/tests.rs")) {
            let file = syn::parse_file(source).unwrap_or_else(|error| panic!("{path}: {error}"));
            let name = path.split('/').nth(1).expect("it is in a crate");
            shapes.add(name, &file, OUTWARD.iter().any(|outward| path.starts_with(outward)));
        }
        // Raft's own messages and entries are that library's types.
        let mut lines = self.lock.lines().skip_while(|line| *line != r#"name = "openraft""#);
        let raft = format!("openraft: {}", lines.nth(1).expect("the catalog uses openraft"));
        shapes.finish().chain([raft]).collect()
    }

    fn recorded(&self) -> Result<BTreeSet<String>, String> {
        let mut shapes = BTreeSet::new();
        for (version, record) in &self.records {
            for paragraph in record.split("\n\n") {
                for line in paragraph.lines().filter(|line| !line.starts_with('#')) {
                    let fits = match line.split_once(' ') {
                        Some(("+", shape)) => shapes.insert(shape.to_owned()),
                        Some(("-", shape)) if paragraph.starts_with('#') => shapes.remove(shape),
                        Some(("-", _)) => {
                            return Err(format!(
                                "{version}.txt needs a `#` line that says how the older bytes are still read and written, above:\n{line}"
                            ));
                        }
                        _ => false,
                    };
                    if !fits {
                        return Err(format!("This line of {version}.txt changes nothing:\n{line}"));
                    }
                }
            }
        }
        Ok(shapes)
    }
}

fn files(folder: &str) -> impl Iterator<Item = String> {
    let entries = WalkDir::new(Path::new(CRATES).join(folder)).into_iter();
    let paths = entries.map(|entry| entry.expect("the folder can be listed").into_path());
    paths.filter(|path| path.is_file()).map(|path| path.to_string_lossy()[CRATES.len() + 1..].to_owned())
}

fn text(path: &str) -> String {
    fs::read_to_string(Path::new(CRATES).join(path)).unwrap_or_else(|error| panic!("{path}: {error}"))
}
