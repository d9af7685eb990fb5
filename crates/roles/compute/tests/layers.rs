//! Holds the crate's imports to the table of layers in its `lib.rs`.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use regex::Regex;
use walkdir::WalkDir;

/// Each module's row, counted from the top.
fn rows() -> HashMap<&'static str, usize> {
    let table = include_str!("../src/lib.rs").lines().filter(|line| line.starts_with("//! | `"));
    let modules = |line: &'static str| line.split('|').nth(1).unwrap().split('`').skip(1).step_by(2);
    table.enumerate().flat_map(|(row, line)| modules(line).map(move |module| (module, row))).collect()
}

/// The names that a module takes from the crate's root, which is `depth` levels above it.
fn imports(source: &str, depth: usize) -> Vec<&str> {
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
    assert_eq!(imports(source, 2), ["a", "b", "e", "f", "g"]);
}

#[test]
fn no_import_points_up() {
    let (root, rows) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), rows());
    let files = WalkDir::new(&root).into_iter().map(|entry| entry.unwrap().into_path());
    for file in files.filter(|it| it.extension().is_some_and(|it| it == "rs") && !it.ends_with("lib.rs")) {
        let path = file.strip_prefix(&root).unwrap().with_extension("");
        let path: Vec<_> = path.iter().map(|it| it.to_str().unwrap()).filter(|it| *it != "mod").collect();
        let (own, source) = (path[0], fs::read_to_string(&file).unwrap());
        assert!(rows.contains_key(own), "the table in lib.rs lacks `{own}`");
        for name in imports(source.split("\nmod tests {").next().unwrap(), path.len()) {
            let is_below = rows.get(name) > rows.get(own);
            assert!(name == own || is_below, "{} imports `{name}`, which isn't below it", file.display());
        }
    }
}
