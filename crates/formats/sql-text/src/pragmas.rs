//! What each PRAGMA may do. One that isn't listed can be read, and setting it does nothing: that covers all that
//! tune storage, such as `journal_mode`, `locking_mode`, `page_size`, `synchronous` and `writable_schema`. But a
//! request for protection that can't be given is [refused](refusal).

use super::tokens;
use crate::ddl::TableName;

/// The settings that belong to a stream, with their defaults.
const SETTINGS: &[(&str, i64)] = &[
    ("analysis_limit", 0),
    ("automatic_index", 1),
    ("case_sensitive_like", 0),
    ("cell_size_check", 0),
    ("count_changes", 0),
    ("defer_foreign_keys", 0),
    ("foreign_keys", 1),
    ("full_column_names", 0),
    ("ignore_check_constraints", 0),
    ("legacy_alter_table", 0),
    ("query_only", 0),
    ("read_uncommitted", 0),
    ("recursive_triggers", 0),
    ("reverse_unordered_selects", 0),
    ("secure_delete", 0),
    ("short_column_names", 1),
    ("trusted_schema", 1),
];

/// Those whose argument says what to look at.
const INSPECTIONS: &[&str] = &[
    "foreign_key_check",
    "foreign_key_list",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
    "wal_checkpoint",
];

/// Those that change the database when given a value, and those that do so even without.
const STORED_VALUES: &[&str] = &["application_id", "user_version"];
const MAINTENANCE: &[&str] = &["incremental_vacuum", "optimize"];

/// Those that are ignored, but answer with their value when set.
const ECHOING: &[&str] = &[
    "busy_timeout",
    "hard_heap_limit",
    "journal_mode",
    "journal_size_limit",
    "locking_mode",
    "max_page_count",
    "mmap_size",
    "soft_heap_limit",
    "threads",
    "wal_autocheckpoint",
];

/// What a PRAGMA does when it is given an argument.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// It changes this setting of the stream.
    Setting(&'static str),
    Allowed,
    /// It is answered like this PRAGMA without an argument.
    Echoed(&'static str),
    Ignored,
}

fn find(names: &[&'static str], name: &str) -> Option<&'static str> {
    names.iter().copied().find(|known| known.eq_ignore_ascii_case(name))
}

pub fn effect(name: &str) -> Effect {
    if let Some((setting, _)) = SETTINGS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)) {
        Effect::Setting(setting)
    } else if find(INSPECTIONS, name).is_some() || may_write(name, true) {
        Effect::Allowed
    } else {
        find(ECHOING, name).map_or(Effect::Ignored, Effect::Echoed)
    }
}

/// A `PRAGMA name = value` or `PRAGMA name(value)`, in lower case.
pub struct Assignment {
    pub name: String,
    value: String,
}

impl Assignment {
    pub fn parse(statement: &str) -> Option<Self> {
        let mut rest = tokens(statement);
        rest.find(|token| !token.is(";")).filter(|verb| verb.is("PRAGMA"))?;
        let name = TableName::parse(&mut rest)?.name.to_ascii_lowercase();
        rest.next().filter(|token| token.is_any(&["=", "==", "("]))?;
        rest.accept("+");
        Some(Self { name, value: rest.next()?.name().to_ascii_lowercase() })
    }

    pub fn is_on(&self) -> bool {
        is_on(&self.value)
    }
}

/// As SQLite reads a boolean.
fn is_on(value: &str) -> bool {
    number(value) != 0 || find(&["on", "yes", "true"], value).is_some()
}

/// The one that `value` starts with, or zero.
fn number(value: &str) -> u64 {
    let hexadecimal = value.strip_prefix("0x").or(value.strip_prefix("0X"));
    let (digits, radix) = hexadecimal.map_or((value, 10), |digits| (digits, 16));
    let digits = digits.chars().map_while(|digit| digit.to_digit(radix));
    digits.fold(0, |number: u64, digit| number.saturating_mul(radix.into()).saturating_add(digit.into()))
}

/// The [`refusal`] of a statement, for SQL that runs outside the engine.
pub fn pragma_refusal(statement: &str) -> Option<&'static str> {
    Assignment::parse(statement).and_then(|it| refusal(&it.name, &it.value))
}

/// Why a PRAGMA can't be given this value, if it asks for a protection that its sender wouldn't get.
pub fn refusal(name: &str, value: &str) -> Option<&'static str> {
    /// The most that a database can have, at the smallest size.
    const PAGES_MAX: u64 = 1 << 29;
    Some(match &*name.to_ascii_lowercase() {
        "key" | "rekey" | "hexkey" | "hexrekey" | "textkey" | "textrekey" if value.is_empty() => return None,
        name if matches!(name, "key" | "rekey" | "hexkey" | "hexrekey" | "textkey" | "textrekey")
            || name.starts_with("cipher")
            || name.starts_with("kdf_") =>
        {
            "not authorized: a database can't be encrypted with a key of its own. Remove this PRAGMA, and encrypt \
             values before you store them"
        }
        "max_page_count" if (1..PAGES_MAX).contains(&number(value)) => {
            "not authorized: max_page_count can't limit a database here. Give its team a quota of bytes instead"
        }
        "secure_delete" if is_on(value) || value.eq_ignore_ascii_case("fast") => {
            "not authorized: secure_delete can't erase rows here, since the database's history and branches keep \
             them. To erase them, run VACUUM and let the history expire. An export never holds them"
        }
        _ => return None,
    })
}

pub fn may_write(name: &str, has_argument: bool) -> bool {
    find(MAINTENANCE, name).is_some() || has_argument && find(STORED_VALUES, name).is_some()
}

/// Goes by the text, since the authorizer also sees FTS5's own `PRAGMA data_version`, which must stay SQLite's.
pub fn is_data_version(pragma: &str) -> bool {
    let words: Vec<_> =
        tokens(pragma).skip(1).take(3).map(|token| token.name().to_ascii_lowercase()).collect();
    match &words.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        [schema, ".", name] => (*schema, *name) == ("main", "data_version"),
        words => words.first() == Some(&"data_version"),
    }
}

/// `None` for a name that is no setting.
pub fn default(setting: &str) -> Option<i64> {
    SETTINGS.iter().find(|(known, _)| *known == setting).map(|(_, default)| *default)
}

/// The statement that gives a setting's value.
pub fn query(setting: &str) -> String {
    match setting {
        "case_sensitive_like" => "SELECT 'a' NOT LIKE 'A'".to_owned(),
        "data_version" => "SELECT data_version FROM sqlite_data_version".to_owned(),
        _ => format!("PRAGMA {setting}"),
    }
}

pub fn assignment(setting: &str, value: i64) -> String {
    match (setting, value) {
        ("secure_delete", 2) => "PRAGMA secure_delete = FAST".to_owned(),
        _ => format!("PRAGMA {setting} = {value}"),
    }
}
