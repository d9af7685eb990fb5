//! Finds the comments in which sqlite3 reports that a dump is incomplete.

use crate::kind::statements;
use crate::tokens::has_comment;

const ENDING: &str = "-- due to errors";
const REPORTS: [&str; 3] = ["/****** CORRUPTION ERROR *", "/****** ERROR: ", "/**** ERROR: ("];

/// Why a script must not run, if it is a dump in which sqlite3 reports that it couldn't read everything.
/// It reports only between statements. A comment inside one is its author's, which a definition keeps.
pub fn failed_dump_refusal(script: &str) -> Option<&'static str> {
    if !script.contains(ENDING) && !script.contains("/****") {
        return None;
    }
    let start = |statement: &str| statement.as_ptr().addr() - script.as_ptr().addr();
    let mut places = statements(script).map(|it| start(it)..start(it) + it.len()).peekable();
    let is_report = |before: &str, comment: &str| {
        while places.next_if(|place| place.end <= before.len()).is_some() {}
        places.peek().is_none_or(|place| !place.contains(&before.len()))
            && match before.strip_suffix("ROLLBACK; ") {
                Some(_) => comment.trim_ascii_end() == ENDING,
                None => REPORTS.iter().any(|it| comment.starts_with(it)),
            }
    };
    has_comment(script, is_report).then_some(
        "the dump says that sqlite3 couldn't read all of its database, so rows or tables are missing from it. \
         Make it again with `sqlite3 FILE .recover`, which saves what can be read",
    )
}
