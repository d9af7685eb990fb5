//! Database files for the targets to start from.

use std::sync::LazyLock;

use bytes::Bytes;
use rusqlite::Connection;
use tidewell_core::PageSize;

use crate::host::numbers;

/// The smallest, so that a small file has deep trees.
pub const PAGE_BYTES: usize = 512;

/// Tables and indexes three levels deep, overflow chains in and out of order, free pages and virtual tables.
pub static SHOP: LazyLock<Bytes> = LazyLock::new(|| {
    let (few, many) = (numbers(60), numbers(700));
    file_of(&mut plain(&format!(
        "CREATE TABLE users (id INTEGER PRIMARY KEY, email TEXT UNIQUE, balance INTEGER NOT NULL DEFAULT 0, bio);
        CREATE TABLE orders (id INTEGER PRIMARY KEY, user REFERENCES users ON DELETE CASCADE, note);
        CREATE INDEX orders_user ON orders (user);
        CREATE TABLE deep (id PRIMARY KEY, note) WITHOUT ROWID;
        CREATE TABLE files (content);
        CREATE VIRTUAL TABLE words USING fts5 (body);
        CREATE VIRTUAL TABLE boxes USING rtree (id, low, high);
        {few} INSERT INTO users SELECT i, i * 7919 % 1009 || '@example.com', 100, zeroblob(100) FROM n;
        {many} INSERT INTO orders SELECT i * 9000, i * 31 % 60 + 1, zeroblob(50) FROM n;
        {few} INSERT INTO deep SELECT i * 7919 % 1009, zeroblob(i * 3) FROM n;
        {few} INSERT INTO files (rowid, content) SELECT i * 37 % 61, zeroblob(1100) FROM n;
        INSERT INTO files VALUES (zeroblob(12000));
        {few} INSERT INTO words SELECT 'high tide. low tide at ' || i FROM n;
        {few} INSERT INTO boxes SELECT i, i, i + 5 FROM n;
        DELETE FROM files WHERE rowid % 20 = 0"
    )))
});

pub fn page_size() -> PageSize {
    PageSize::try_from(PAGE_BYTES as u32).expect("SQLite has this size")
}

/// Plain SQLite, after `script`.
pub fn plain(script: &str) -> Connection {
    let plain = Connection::open_in_memory().unwrap();
    plain.execute_batch(&format!("PRAGMA page_size = {PAGE_BYTES}; {script}")).unwrap();
    plain
}

pub fn file_of(plain: &mut Connection) -> Bytes {
    Bytes::copy_from_slice(&plain.serialize("main").unwrap())
}
