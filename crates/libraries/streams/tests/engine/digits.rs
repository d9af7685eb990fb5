//! A database keeps the text of reals that it came with. The expected values are those of libSQL, on SQLite 3.45.1.

use sha2::{Digest, Sha256};
use tidewell_budget::Config;
use tidewell_core::PageSize;
use tidewell_engine::{MemoryStorage, Spares};
use tidewell_sqlite_file::Digits;

use crate::host::{Client, TestDb};

const TEXTS: &str = "SELECT x || '', CAST(big AS TEXT), concat(x), quote(x), quote(big), quote('a'), json_quote(big),
    json_array(x, 1, 'a', json('[2]'), 9e999), json_object('a', x), json(jsonb_object('a', big)), json(jsonb_array(x)),
    json_set('{}', '$.a', x), json_patch('{}', x), json_group_array(x), json(jsonb_group_object(x, big))
    FROM (SELECT 0.1 + 0.2 AS x, 1799400000123450.0 AS big)";
const FIFTEEN: &str = r#"0.3|1.79940000012345e+15|0.3|3.00000000000000044e-01|1.79940000012345e+15|'a'|1.79940000012345e+15|[0.3,1,"a",[2],9.0e+999]|{"a":0.3}|{"a":1.79940000012345e+15}|[0.3]|{"a":0.3}|0.3|[0.3]|{"0.3":1.79940000012345e+15}"#;

async fn file(digits: Digits) -> MemoryStorage {
    let mut file = TestDb::new("CREATE TABLE t (a TEXT)").await.storage.file().to_vec();
    digits.mark_stored(&mut file);
    let storage = MemoryStorage::new(PageSize::DEFAULT);
    storage.load(&file.into());
    storage
}

#[tokio::test]
async fn every_way_from_a_real_to_text_has_the_databases_digits() {
    let db = TestDb::on(file(Digits::Fifteen).await, |_| {});
    assert_eq!(db.stream().ok(TEXTS).await, FIFTEEN);
    let window = "SELECT json_group_array(column1 / 3.0) OVER (ROWS 1 PRECEDING) FROM (VALUES (1), (2), (3))";
    let thirds = "[0.333333333333333];[0.333333333333333,0.666666666666667];[0.666666666666667,1.0]";
    assert_eq!(db.stream().ok(window).await, thirds);
    db.stream().fails("SELECT json_object(0.5, 1)").await;
    db.stream()
        .script("CREATE INDEX i ON t (json_array(a), quote(a)); INSERT INTO t VALUES (0.1 + 0.2); VACUUM")
        .await;
    let woken = TestDb::on(db.storage.clone(), |_| {});
    assert_eq!(woken.stream().ok("SELECT a FROM t WHERE a = 0.1 + 0.2").await, "0.3");
}

#[tokio::test]
async fn a_real_near_a_tie_has_libsqls_text() {
    for (digits, large) in
        [(Digits::Fifteen, "9.87728844145124e+212"), (Digits::FifteenPortable, "9.87728844145125e+212")]
    {
        let mut stream = TestDb::on(file(digits).await, |_| {}).stream();
        stream.ok(&format!("INSERT INTO t VALUES ('4.27071355398843e-18'), ('{large}')")).await;
        let found = "SELECT count(*) FROM t WHERE a = 4.270713553988435e-18 OR a = 9.8772884414512442e+212";
        assert_eq!(stream.ok(found).await, "2");
        let texts = "SELECT json_quote(x), json_patch('{}', x) FROM (SELECT 9.8772884414512442e+212 AS x)";
        assert_eq!(stream.ok(texts).await, format!("{large}|{large}"));
    }
}

/// An open bug. libSQL's rounding depends on its machine, which a file doesn't name.
#[test]
#[should_panic(expected = "the last digit may differ")]
fn a_file_from_libsql_on_arm_keeps_its_rounding() {
    let header = [&[0; 96][..], &3_045_001_u32.to_be_bytes()].concat();
    assert_eq!(Digits::of_file(&header), Digits::FifteenPortable, "the last digit may differ");
}

/// SQLite 3.46.1 on x86-64 gave these, since it read its own text inexactly.
#[tokio::test]
async fn quote_and_round_give_what_the_source_did() {
    let mut stream = TestDb::on(file(Digits::Fifteen).await, |_| {}).stream();
    let sql = "SELECT quote(63347766.564717904), round(958.4476985039689, 6) = 958.4476990000001,
        round(958.4476985039689, 6) = 958.447699";
    assert_eq!(stream.ok(sql).await, "63347766.5647179|1|1");
}

/// The hashes are of what SQLite 3.46.1 and 3.51.2 gave on x86-64.
#[test]
fn numbers_in_sql_text_and_json_are_read_as_by_the_source() {
    for (digits, expected) in
        [(Digits::Fifteen, 0x66f807118c279439), (Digits::FifteenPortable, 0x4ed4fafd49d9148a)]
    {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        tidewell_sqlite::use_digits(&connection, digits);
        let mut hash = Sha256::new();
        for count in 1..=20_000u64 {
            let (bits, power) = (count.wrapping_mul(0x9e37_79b9_7f4a_7c15), count as i64 % 700 - 370);
            for text in [format!("{}e-6", bits >> 34), format!("{}.{count}e{power}", bits >> 8)] {
                let sql = format!("SELECT {text}, CAST(?1 AS REAL), ?1 + 0.0, json_extract(?1, '$')");
                let reals: (f64, f64, f64, f64) =
                    connection.query_row(&sql, [text], |row| row.try_into()).unwrap();
                hash.update(<[f64; 4]>::from(reals).map(f64::to_be_bytes).as_flattened());
            }
        }
        assert_eq!(hash.finalize()[..8], u64::to_be_bytes(expected), "{digits:?}");
    }
}

/// The hashes are of what SQLite 3.46.1 and 3.51.2 gave on x86-64.
#[test]
fn reals_of_every_size_are_quoted_and_rounded_as_by_the_source() {
    let edges = [
        0.0,
        5e-324,
        f64::MIN_POSITIVE,
        0.5f64.next_down(),
        2.5,
        4503599627370495.5,
        f64::MAX,
        f64::INFINITY,
    ];
    for (digits, expected) in
        [(Digits::Fifteen, 0x524a8eaef9bf6396), (Digits::FifteenPortable, 0x7e61ba7c5e2f7c8f)]
    {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        tidewell_sqlite::use_digits(&connection, digits);
        let mut query =
            connection.prepare("SELECT quote(?1), round(?1), round(?1, 6), round(?1, ?2)").unwrap();
        let spread =
            (1..=20_000u64).map(|count| count.wrapping_mul(0x9e37_79b9_7f4a_7c15)).flat_map(|bits| {
                let any = f64::from_bits(bits);
                let short = format!("{any:.14e}").parse().unwrap();
                [
                    any,
                    short,
                    f64::from_bits(bits >> 14),
                    (bits >> 11) as f64 / 1e12,
                    (bits >> 40) as f64 / -1e3,
                ]
            });
        let reals = edges.into_iter().flat_map(|it| [it, -it]).chain(spread).filter(|it| !it.is_nan());
        let mut hash = Sha256::new();
        for (real, places) in reals.zip((0..=30).cycle()) {
            let (text, whole, six, other): (String, f64, f64, f64) =
                query.query_row((real, places), |row| row.try_into()).unwrap();
            hash.update(text);
            hash.update([whole, six, other].map(f64::to_be_bytes).as_flattened());
        }
        assert_eq!(hash.finalize()[..8], u64::to_be_bytes(expected), "{digits:?}");
    }
}

/// The hashes are of what libsql-ffi 0.9.30 gave on x86-64, with `SQLITE_TESTCTRL_USELONGDOUBLE` on and off.
#[test]
fn reals_of_every_size_have_libsqls_text() {
    for (digits, expected) in
        [(Digits::Fifteen, 0x10a697f0e42f1b03), (Digits::FifteenPortable, 0xc35edf37ad6de036)]
    {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        tidewell_sqlite::use_digits(&connection, digits);
        let mut query =
            connection.prepare("SELECT (?1 || '') || json_array(?1) || printf('%!.20e', ?1)").unwrap();
        let mut hash = Sha256::new();
        for bits in (1..=50_000u64).map(|count| count.wrapping_mul(0x9e37_79b9_7f4a_7c15)) {
            for real in
                [f64::from_bits(bits), (bits >> 11) as f64 / 1e6].into_iter().filter(|it| it.is_finite())
            {
                hash.update(query.query_row([real], |row| row.get::<_, String>(0)).unwrap());
            }
        }
        assert_eq!(hash.finalize()[..8], u64::to_be_bytes(expected), "{digits:?}");
    }
}

#[tokio::test]
async fn a_connection_takes_no_digits_to_another_database() {
    let spares = Spares::new(Config::new(std::env::temp_dir()).into());
    for (digits, text) in [(Digits::Fifteen, "0.3"), (Digits::Seventeen, "0.30000000000000004")].repeat(2) {
        let db = TestDb::sharing(&spares, Some("team"), file(digits).await);
        assert_eq!(db.stream().ok("SELECT (0.1 + 0.2) || ''").await, text);
    }
    assert_eq!(spares.opened(), 2);
}

#[tokio::test]
async fn a_database_can_be_asked_for_its_digits() {
    for digits in [Digits::Fifteen, Digits::FifteenPortable, Digits::Seventeen] {
        let mut stream = TestDb::on(file(digits).await, |_| {}).stream();
        assert_eq!(stream.ok(&format!("SELECT {}", Digits::QUESTION)).await, digits.name());
    }
}
