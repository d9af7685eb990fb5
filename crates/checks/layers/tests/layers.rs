//! Holds the imports among each crate's top-level modules to one direction.
//!
//! A crate states its layers in a table in the comment that opens its `lib.rs` or `main.rs`. The table's first column is
//! headed `modules`, and each row names its modules there in backticks. A module may import only from the rows below its own.
//! The crate's root lies above every row, but a name that it only passes on counts as the module's that it came from.
//! Tests and comments may name anything.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use regex::Regex;
use walkdir::WalkDir;

/// A crate with more lines than this may have no circle, whether or not it has a table.
const LARGE_LINES: usize = 3000;

const ROOT: &str = "the crate's root";

struct Crate {
    /// Its folder under `crates/`, such as `roles/page`.
    name: String,
    lines: usize,
    /// Each module's row in the table, counted from the top. It is empty if there is no table.
    rows: BTreeMap<String, usize>,
    /// For each module, the modules that it imports, each with one of the files that do so.
    imports: BTreeMap<String, BTreeMap<String, PathBuf>>,
}

impl Crate {
    fn all() -> Vec<Crate> {
        let crates = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
        let folders = WalkDir::new(crates).min_depth(2).max_depth(2).sort_by_file_name();
        folders.into_iter().filter_map(|it| Crate::read(crates, it.unwrap().path())).collect()
    }

    fn read(crates: &Path, folder: &Path) -> Option<Crate> {
        let src = folder.join("src");
        let root = ["lib.rs", "main.rs"].iter().find_map(|it| fs::read_to_string(src.join(it)).ok())?;
        let name = folder.strip_prefix(crates).unwrap().display().to_string();
        let mut read = Crate { name, lines: 0, rows: rows(&root), imports: BTreeMap::new() };
        let root = code(&root);
        let files = WalkDir::new(&src).into_iter().map(|entry| entry.unwrap().into_path());
        for file in files.filter(|it| it.extension().is_some_and(|it| it == "rs")) {
            let source = fs::read_to_string(&file).unwrap();
            read.lines += source.lines().count();
            let file = file.strip_prefix(&src).unwrap();
            let path = file.with_extension("");
            let path: Vec<_> = path.iter().map(|it| it.to_str().unwrap()).filter(|it| *it != "mod").collect();
            if !is_module(&root, path[0]) || path.contains(&"tests") {
                continue;
            }
            let imports = read.imports.entry(path[0].to_owned()).or_default();
            for name in names(&code(&source), path.len()) {
                // In an inline module, `super` is the file's own module and not the root.
                if root.contains(name) {
                    imports.insert(home(&root, name), file.to_owned());
                }
            }
            imports.remove(path[0]);
        }
        Some(read)
    }

    /// Whether a chain of imports leads from one module to another. The root imports every module.
    fn leads(&self, from: &str, to: &str) -> bool {
        let (mut seen, mut next) = (BTreeSet::new(), vec![from]);
        while let Some(module) = next.pop() {
            if module == to || module == ROOT {
                return true;
            }
            if seen.insert(module) {
                next.extend(
                    self.imports.get(module).into_iter().flat_map(|it| it.keys().map(String::as_str)),
                );
            }
        }
        false
    }

    /// A line for each import of one module by another that `is_wrong` picks.
    fn list(&self, is_wrong: impl Fn(&str, &str) -> bool) -> Vec<String> {
        let all = self.imports.iter().flat_map(|(own, imports)| imports.iter().map(move |it| (own, it)));
        all.filter(|(own, (other, _))| is_wrong(own, other))
            .map(|(_, (other, file))| format!("{}/src/{} imports {other}", self.name, file.display()))
            .collect()
    }
}

fn rows(root: &str) -> BTreeMap<String, usize> {
    let table = root.lines().skip_while(|line| !line.starts_with("//! | modules |"));
    let mut rows = BTreeMap::new();
    for (row, line) in table.take_while(|line| line.starts_with("//! |")).enumerate() {
        let modules = line.split('|').nth(1).unwrap().split('`').skip(1).step_by(2);
        rows.extend(modules.map(|module| (module.to_owned(), row)));
    }
    rows
}

/// A file without its comments, its tests and its mentions of modules that only tests have.
fn code(source: &str) -> String {
    let source = source.split("\nmod tests {").next().unwrap();
    let unread = Regex::new(r"(?m)^\s*//.*$|#\[cfg\(test\)\]\s*(pub\S* )?(mod|use) [^;]*;").unwrap();
    unread.replace_all(source, "").into_owned()
}

fn is_module(root: &str, name: &str) -> bool {
    root.contains(&format!("mod {name};"))
}

/// The module that a name of the crate's root comes from.
fn home(root: &str, name: &str) -> String {
    if is_module(root, name) {
        return name.to_owned();
    }
    let passes_on = |statement: &&str| {
        statement.split(|it: char| !it.is_alphanumeric() && it != '_').any(|it| it == name)
    };
    let statements = root.split("use ").skip(1).filter_map(|it| it.split(';').next()).filter(passes_on);
    let mut sources = statements.filter_map(|it| it.split("::").find(|it| !["crate", "self"].contains(it)));
    sources.next().unwrap_or(ROOT).to_owned()
}

/// The names that a module takes from the crate's root, which is `depth` levels above it.
fn names(source: &str, depth: usize) -> Vec<&str> {
    let path = Regex::new(&format!(r"\b(?:crate::|(?:super::){{{depth}}})(\w+|\{{[^;]*)")).unwrap();
    let mut names = Vec::new();
    for found in path.captures_iter(source) {
        let mut nesting = 0;
        let items = found.get(1).unwrap().as_str().split(|letter| {
            nesting += i32::from(letter == '{') - i32::from(letter == '}');
            letter == ',' && nesting == 1
        });
        names.extend(
            items.filter_map(|item| item.split(['{', '}', ':', ' ', '\n']).find(|it| !it.is_empty())),
        );
    }
    names
}

#[test]
fn every_form_of_import_is_seen() {
    let source = "use crate::{a, b::{C, D}, e}; use super::super::f; use super::own; crate::g::run();";
    assert_eq!(names(source, 2), ["a", "b", "e", "f", "g"]);
}

#[test]
fn a_name_that_the_root_passes_on_is_traced_to_its_module() {
    let root = "mod a; mod b; pub use a::{One, Two}; use crate::b::Three; pub struct Four;";
    assert_eq!(["b", "Two", "Three", "Four"].map(|name| home(root, name)), ["b", "a", "b", ROOT]);
}

#[test]
fn no_import_points_up_in_a_crates_table() {
    let layered: Vec<_> = Crate::all().into_iter().filter(|it| !it.rows.is_empty()).collect();
    assert!(layered.iter().any(|it| it.name == "roles/compute"), "the compute's table wasn't found");
    let mut faults = Vec::new();
    for it in layered {
        let unlisted = it.imports.keys().filter(|module| !it.rows.contains_key(*module));
        faults.extend(unlisted.map(|module| format!("the table of {} lacks `{module}`", it.name)));
        let is_own = |module: &str| module == ROOT || it.imports.contains_key(module);
        faults.extend(it.list(|own, other| is_own(other) && it.rows.get(other) <= it.rows.get(own)));
    }
    assert!(faults.is_empty(), "a module may import only from the rows below it:\n{}", faults.join("\n"));
}

#[test]
fn no_large_crate_has_a_circle() {
    let large = Crate::all().into_iter().filter(|it| it.lines > LARGE_LINES);
    let faults: Vec<_> = large.flat_map(|it| it.list(|own, other| it.leads(other, own))).collect();
    assert!(faults.is_empty(), "these imports lie on a circle:\n{}", faults.join("\n"));
}
