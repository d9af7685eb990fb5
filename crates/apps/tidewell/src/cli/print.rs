//! Shows answers to people, or to programs as JSON.

use std::io::Write;

use anyhow::Result;
use indicatif::HumanBytes;
use serde_json::Value;
use unicode_width::UnicodeWidthStr;

/// The fields that are shown first. The others follow by name.
const LEADING: [&str; 6] = ["name", "state", "size", "position", "uploaded position", "oldest position"];

/// A command's answer, and the same for a person to read.
pub struct Report {
    json: Value,
    text: String,
}

impl Report {
    pub fn new(json: Value, text: impl Into<String>) -> Self {
        Self { json, text: text.into() }
    }

    /// An object, one field to a line.
    pub fn fields(json: Value) -> Self {
        let mut rows = Vec::new();
        flatten("", &json, &mut rows);
        // A head is a reference for programs.
        rows.retain(|row| !row[0].starts_with("head "));
        rows.sort_by_key(|row| LEADING.iter().position(|label| *label == row[0]).unwrap_or(LEADING.len()));
        Self { text: align(&rows, " ", |_| false).join("\n"), json }
    }

    /// The list called `name`, one entry to a line. A column may be a path, such as `quota/awake`.
    pub fn list(json: Value, name: &str, columns: &[&str]) -> Self {
        let cell = |entry: &Value, column: &str| {
            readable(column, entry.pointer(&format!("/{column}")).unwrap_or_default())
        };
        let mut rows = vec![columns.iter().map(|column| label(column).to_uppercase()).collect()];
        let entries = json[name].as_array().into_iter().flatten();
        rows.extend(
            entries.map(|entry| columns.iter().map(|column| cell(entry, column)).collect::<Vec<_>>()),
        );
        Self { text: align(&rows, " ", |_| false).join("\n"), json }
    }

    /// Adds lines for a person, after a blank one.
    pub fn with_notes(mut self, notes: &[String]) -> Self {
        if !notes.is_empty() {
            self.text.push('\n');
        }
        self.text.extend(notes.iter().map(|note| format!("\n{}", printable(note))));
        self
    }

    pub fn print(self, as_json: bool) -> Result<()> {
        match as_json {
            _ if self.json.is_null() => Ok(()),
            true => line(&serde_json::to_string_pretty(&self.json)?),
            false => line(&self.text),
        }
    }
}

/// Unlike `println!`, returns an error once nobody reads.
pub fn line(text: &str) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

fn flatten(path: &str, value: &Value, rows: &mut Vec<Vec<String>>) {
    match value.as_object() {
        Some(fields) => {
            fields.iter().for_each(|(name, value)| flatten(&format!("{path}/{name}"), value, rows))
        }
        None => rows.push(vec![label(path), readable(path, value)]),
    }
}

fn label(name: &str) -> String {
    name.trim_start_matches('/').trim_end_matches("_bytes").replace(['_', '/'], " ")
}

fn readable(name: &str, value: &Value) -> String {
    match (value, value.as_u64()) {
        (_, Some(bytes)) if name.contains("bytes") => HumanBytes(bytes).to_string(),
        (Value::String(text), _) => printable(text),
        (Value::Bool(yes), _) => if *yes { "yes" } else { "no" }.into(),
        (Value::Array(items), _) if !items.is_empty() => {
            items.iter().map(|item| readable(name, item)).collect::<Vec<_>>().join(", ")
        }
        (Value::Null | Value::Array(_), _) => "-".into(),
        _ => value.to_string(),
    }
}

/// Escapes control characters, so that stored text can't drive the terminal or break a table.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() { shown.extend(character.escape_default()) } else { shown.push(character) }
    }
    shown
}

/// Pads cells to their column's width, and puts `divider` and a space between them.
pub fn align(rows: &[Vec<String>], divider: &str, to_right: impl Fn(usize) -> bool) -> Vec<String> {
    let columns = rows.first().map_or(0, Vec::len);
    let widths: Vec<_> =
        (0..columns).map(|at| rows.iter().map(|row| row[at].width()).max().unwrap_or(0)).collect();
    let pad = |(at, cell): (usize, &String)| {
        let space = " ".repeat(widths[at] - cell.width());
        if to_right(at) { space + cell } else { format!("{cell}{space}") }
    };
    let join =
        |row: &Vec<String>| row.iter().enumerate().map(pad).collect::<Vec<_>>().join(&format!("{divider} "));
    rows.iter().map(|row| join(row).trim_end().to_owned()).collect()
}
