//! Words in double quotes, which SQLite takes for text if they name nothing.
//!
//! A trial refuses such a word, but only where SQLite looks it up: not after `0 AND`, or in an unused `WITH` clause. So a
//! word is stored only if its query needs it.

use std::collections::BTreeSet;

use tidewell_sql_text::tokens;

/// Each costs one compilation.
const DOUBTFUL_MAX: usize = 32;

/// The query, with a blank for each word that may be a value. `names` are known not to be. `None` if there are too many
/// such words, or `compiles` can't tell.
pub fn without_values(
    sql: &str,
    names: &[String],
    mut compiles: impl FnMut(&str) -> Option<bool>,
) -> Option<String> {
    let all: Vec<_> = tokens(sql).collect();
    // No alias, table or part of a qualified name is a value.
    let is_doubtful = |&at: &usize| {
        all[at].text.starts_with('"')
            && !all[at - 1].is_any(&[".", "AS", "JOIN"])
            && !all[at - 1].text.starts_with('"')
            && !all.get(at + 1).is_some_and(|next| next.is("."))
            && !names.contains(&all[at].name().to_ascii_lowercase())
    };
    let doubtful: BTreeSet<_> = (1..all.len()).filter(is_doubtful).map(|at| all[at].text).collect();
    let mut kept = (doubtful.len() <= DOUBTFUL_MAX).then(|| sql.to_owned())?;
    for (number, word) in doubtful.into_iter().enumerate() {
        let (mut blanked, blank, mut copied) = (String::new(), format!("\"#{number}\""), 0);
        for token in tokens(&kept).filter(|token| token.text == word) {
            blanked.extend([&kept[copied..token.start], &blank]);
            copied = token.end();
        }
        blanked += &kept[copied..];
        if compiles(&blanked)? {
            kept = blanked;
        }
    }
    Some(kept)
}
