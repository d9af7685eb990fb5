//! Damaged pages under fixed statements: the parsers of the scout and read-ahead.
//!
//! The input picks two statements, and then overwrites bytes. Prefetching may not crash, nor ask for a page that
//! doesn't exist (the host checks), nor change an answer.

use arbitrary::Unstructured;
use bytes::Bytes;
use tidewell_engine::Access;
use tidewell_hrana::{StreamResponse, code};

use crate::host::execute;
use crate::sample::{PAGE_BYTES, SHOP};
use crate::{block_on, cool, open};

const STATEMENTS: [&str; 16] = [
    "SELECT length(deep.note) FROM orders CROSS JOIN deep ON deep.id = length(orders.note) WHERE user IN (12, 13)",
    "SELECT sum(length(note || '')) FROM orders",
    "SELECT id FROM orders ORDER BY id DESC",
    "SELECT count(*) FROM orders WHERE user > 5",
    "SELECT length(note) FROM orders WHERE user = 12",
    "SELECT email, note FROM orders JOIN users ON users.id = user WHERE user > 30 ORDER BY user LIMIT 20",
    "SELECT length(note) FROM users JOIN orders ON orders.id = users.id * 99000 JOIN files ON files.rowid = user",
    "SELECT sum(length(hex(content))) FROM files",
    "SELECT length(hex(note)) FROM deep ORDER BY id DESC",
    "SELECT snippet(words, 0, '[', ']', '', 3) FROM words ('tide') LIMIT 9",
    "SELECT id FROM boxes WHERE low > 20",
    "INSERT INTO orders (user, note) VALUES (3, zeroblob(900)), (50, '')",
    "UPDATE orders SET user = 1 WHERE user IN (7, 40)",
    "UPDATE deep SET note = zeroblob(200) WHERE id < 300",
    "DELETE FROM users WHERE id = 33",
    "DELETE FROM files WHERE rowid % 2",
];

pub fn check(input: &[u8]) {
    let mut input = Unstructured::new(input);
    let requests = [(); 2].map(|()| execute(input.choose(&STATEMENTS).expect("there are choices")));
    let mut file = SHOP.to_vec();
    let pages = file.len() / PAGE_BYTES;
    let branches: Vec<_> = (0..pages).filter(|page| matches!(file[page * PAGE_BYTES], 2 | 5)).collect();
    while !input.is_empty() {
        let (page, at, shape): (u16, u16, u8) = input.arbitrary().expect("numbers never fail");
        let page = usize::from(page);
        // Few pages are branches, and few bytes are headers, but those are what is parsed.
        let page = if shape & 0x80 == 0 { page % pages } else { branches[page % branches.len()] };
        let at = usize::from(at) % if shape & 0x40 == 0 { PAGE_BYTES } else { 24 };
        let bytes = input.bytes(input.len().min(usize::from(shape & 15) + 1)).expect("there are that many");
        file[page * PAGE_BYTES + at..].iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
    }
    let file = Bytes::from(file);

    let [warm, cold] = [false, true].map(|is_cold| {
        let db = open(&file);
        if is_cold {
            cool(&db);
        }
        let results = block_on(db.stream().pipeline(&requests, Access::ReadWrite)).expect("the host is well");
        let answers = results.into_iter().map(|result| match result.into_result() {
            Ok(StreamResponse::Execute { result }) => Ok(result.rows),
            Ok(other) => panic!("an execute was answered with {other:?}"),
            Err(error) => Err(error.code),
        });
        answers.collect::<Vec<_>>()
    });
    if !warm.iter().chain(&cold).any(|answer| answer.as_ref().is_err_and(|it| it == code::SQLITE_INTERRUPT)) {
        assert_eq!(warm, cold);
    }
}
