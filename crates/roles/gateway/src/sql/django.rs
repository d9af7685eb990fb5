//! What django-libsql-backend needs of version 1. It sets no conditions, reads no step's error, and has its own name for
//! a blob's contents.

use memchr::{memchr, memmem};
use tidewell_hrana::{Batch, Error, code};

/// It commits an `atomic` block's writes so far whenever the block reads, and each part looks like a whole block.
pub fn refuse_block(batch: &Batch) -> Result<(), Error> {
    let message = "django-libsql-backend can't roll back an atomic() block over HTTP, and loses some of its writes. Use \
        Tidewell's backend: install the package `tidewell`, and set ENGINE to \"tidewell.django\" and PASSWORD to the token";
    if is_block(batch) { Err(Error::new(code::SQL_INPUT_ERROR, message)) } else { Ok(()) }
}

fn is_block(batch: &Batch) -> bool {
    let [begin, keys, .., commit] = &batch.steps[..] else { return false };
    [begin, keys, commit].map(|step| step.stmt.sql.as_deref())
        == ["BEGIN", "PRAGMA foreign_keys = ON", "COMMIT"].map(Some)
        && batch.steps.iter().all(|step| step.condition.is_none())
}

/// Whether this is how it sends `executemany`, which must stop at a row that fails.
pub fn is_many(batch: &Batch, user_agent: &[u8]) -> bool {
    user_agent.starts_with(b"Python-urllib")
        && batch.steps.iter().all(|step| step.condition.is_none() && step.stmt.sql == batch.steps[0].stmt.sql)
}

/// The base64 of each blob in an answer, and where its text ends. A string can't hold these quotes unescaped.
fn blobs(json: &[u8]) -> impl Iterator<Item = (&[u8], usize)> {
    const START: &[u8] = br#"{"type":"blob","base64":""#;
    memmem::find_iter(json, START).filter_map(|at| {
        let start = at + START.len();
        let end = start + memchr(b'"', &json[start..])?;
        Some((&json[start..end], end))
    })
}

pub fn blob_bytes(json: &[u8]) -> usize {
    blobs(json).map(|(base64, _)| base64.len()).sum()
}

/// Repeats each blob under `value`, with padding. The backend would read NULL otherwise, and save that over the blob.
pub fn with_blob_values(json: Vec<u8>) -> Vec<u8> {
    let (mut parts, mut taken) = (Vec::new(), 0);
    for (base64, end) in blobs(&json) {
        let padding = &b"==="[..base64.len().next_multiple_of(4) - base64.len()];
        parts.extend([&json[taken..end], &br#"","value":""#[..], base64, padding]);
        taken = end;
    }
    parts.push(&json[taken..]);
    if taken == 0 { json } else { parts.concat() }
}
