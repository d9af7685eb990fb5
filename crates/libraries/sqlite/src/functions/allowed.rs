//! The functions and virtual-table modules of SQLite's that users' SQL and schemas may reach.
//!
//! List one only if it takes and gives no pointer, reaches nothing outside its own database, and is meant for
//! applications. That leaves out `fts3_tokenizer` and `fts5` (pointers), `load_extension` and `sqlite_log` (the
//! process), and `rtreenode` and `rtreedepth` (debugging).

use std::ffi::CStr;

const FUNCTIONS: [&str; 6] = [
    // Scalars.
    "abs changes char coalesce concat concat_ws format glob hex if ifnull iif instr last_insert_rowid length like
     likelihood likely lower ltrim max min nullif octet_length printf quote random randomblob replace round rtrim sign
     soundex sqlite_compileoption_get sqlite_compileoption_used sqlite_source_id sqlite_version substr substring subtype
     total_changes trim typeof unhex unicode unistr unistr_quote unlikely upper zeroblob",
    // Aggregates and windows.
    "avg count cume_dist dense_rank first_value group_concat lag last_value lead median nth_value ntile percent_rank
     percentile percentile_cont percentile_disc rank row_number string_agg sum total",
    // Dates.
    "current_date current_time current_timestamp date datetime julianday strftime time timediff unixepoch",
    // JSON.
    "-> ->> json json_array json_array_insert json_array_length json_error_position json_extract json_group_array
     json_group_object json_insert json_object json_patch json_pretty json_quote json_remove json_replace json_set
     json_type json_valid jsonb jsonb_array jsonb_array_insert jsonb_extract jsonb_group_array jsonb_group_object
     jsonb_insert jsonb_object jsonb_patch jsonb_remove jsonb_replace jsonb_set",
    // Full-text search.
    "bm25 fts5_get_locale fts5_insttoken fts5_locale fts5_source_id highlight match matchinfo offsets optimize snippet",
    // R-Tree.
    "rtreecheck",
];

/// Some builds of SQLite have these, and the engine has its own.
const MATH: &str =
    "acos acosh asin asinh atan atan2 atanh ceil ceiling cos cosh degrees exp floor ln log log10 log2 mod
    pi pow power radians sin sinh sqrt tan tanh trunc";

/// SQLite adds `json_each`, `json_tree`, their `jsonb` forms and the `pragma_` tables by itself, at their first use.
pub const MODULES: [&CStr; 9] =
    [c"dbstat", c"fts3", c"fts3tokenize", c"fts4", c"fts4aux", c"fts5", c"fts5vocab", c"rtree", c"rtree_i32"];

pub fn has_module(name: &str) -> bool {
    MODULES.iter().any(|module| module.to_bytes().eq_ignore_ascii_case(name.as_bytes()))
}

pub fn is_function(name: &str) -> bool {
    FUNCTIONS.into_iter().chain([MATH]).flat_map(str::split_whitespace).any(|allowed| allowed == name)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn names(sql: &str) -> BTreeSet<String> {
        let plain = rusqlite::Connection::open_in_memory().unwrap();
        let mut statement = plain.prepare(sql).unwrap();
        statement.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    }

    #[test]
    fn every_function_of_sqlites_has_been_judged() {
        let withheld = "fts3_tokenizer fts5 load_extension rtreedepth rtreenode sqlite_log";
        let judged = FUNCTIONS.into_iter().chain([withheld]).flat_map(str::split_whitespace);
        let mut found = names("PRAGMA function_list");
        found.retain(|name| !MATH.split_whitespace().any(|math| math == name));
        assert_eq!(found, judged.map(String::from).collect());
    }

    #[test]
    fn every_module_of_sqlites_has_been_judged() {
        assert_eq!(names("PRAGMA module_list"), MODULES.map(|name| name.to_str().unwrap().to_owned()).into());
    }

    /// No list shows a module that SQLite adds at its first use, and it can't be dropped beforehand.
    #[test]
    fn the_modules_that_sqlite_adds_by_itself_have_been_judged() {
        let advice = "read which modules `sqlite3LocateTable` registers, and then update this test";
        assert_eq!(rusqlite::version(), "3.55.0", "{advice}");
        assert!(!names("PRAGMA compile_options").contains("ENABLE_CARRAY"), "{advice}");
    }
}
