//! FTS4's `optimize()` and the table `pragma_optimize` write from within a query, so its program shows no write.
//!
//! Nothing else that `tidewell_sqlite` allows does. The authorizer sees them through views and triggers.

use super::tokens;

pub const FUNCTION: &str = "optimize";
pub const TABLE: &str = "pragma_optimize";

/// Whether the text itself may use one. Only SQLite can say that it does.
pub fn are_named_in(sql: &str) -> bool {
    let mut words = tokens(sql);
    while let Some(word) = words.next() {
        let name = word.text.trim_matches(['"', '\'', '`', '[', ']']);
        if name.eq_ignore_ascii_case(TABLE) || name.eq_ignore_ascii_case(FUNCTION) && words.accept("(") {
            return true;
        }
    }
    false
}

/// How a schema may lead to one.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    None,
    /// By a view or a trigger.
    Shown,
    /// Or by a full-text index whose content is a view, which it prepares only as it runs.
    Hidden,
}

/// The values of a virtual table's options, in lower case. One may name its content.
pub fn options(definition: &str) -> impl Iterator<Item = String> {
    let mut words = tokens(definition);
    std::iter::from_fn(move || words.find(|word| word.is("=")).and(words.next()))
        .map(|it| it.name().to_ascii_lowercase())
}
