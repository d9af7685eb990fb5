//! Bad bytes, bad answers and slowness from scratch disks and the store.

mod commit_order;
mod scratch;

/// Inserts so many rows of this value into `t`.
fn fill(rows: u64, value: &str) -> String {
    format!(
        "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {rows})
         INSERT INTO t SELECT {value} FROM n"
    )
}
