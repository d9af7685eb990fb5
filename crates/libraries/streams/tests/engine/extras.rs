//! The functions that Turso's users expect.

use std::time::Duration;

use tidewell_hrana::{Stmt, code};

use crate::host::{Client, TestDb};

#[tokio::test]
async fn scalars_give_known_answers() {
    let mut stream = TestDb::new("SELECT 1").await.stream();
    for (call, expected) in [
        ("encode(md5('abc'), 'hex')", "900150983cd24fb0d6963f7d28e17f72"),
        ("hex(sha1(x''))", "DA39A3EE5E6B4B0D3255BFEF95601890AFD80709"),
        ("hex(substr(sha256('abc'), 1, 8)), sha256(12) = sha256('12')", "BA7816BF8F01CFEA|1"),
        ("hex(substr(sha384('abc'), 1, 4)), hex(substr(sha512('abc'), 1, 4))", "CB00753F|DDAF35A1"),
        ("encode('hello', 'base64'), encode('hello', 'base32'), encode('a é/~', 'url')", "aGVsbG8=|NBSWY3DP|a%20%C3%A9%2F~"),
        ("concat(decode('aGk=', 'base64'), decode('4a4B', 'hex'), decode('%C3%A9', 'url'))", "hiJKé"),
        ("quote(encode('', 'hex')), quote(decode('', 'hex')), quote(md5(NULL))", "''|X''|NULL"),
        ("levenshtein('kitten', 'sitting'), levenshtein('é', 'e'), levenshtein('', 'ab')", "3|1|2"),
        ("text_split('a, b, c', ', ', 2), split_part('a,b,c', ',', -1), text_split('a', ',', 2)", "b|c|"),
        ("text_split('ab', '', 1), text_split('a', ',', -9223372036854775808)", "ab|"),
        ("uuid_str(uuid_blob('{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}'))", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
        ("quote(uuid_str('sixteen letters!')), substr(uuid7(), 15, 1), uuid7() = uuid7()", "NULL|7|0"),
        ("replace(substr(uuid7(), 1, 13), '-', '') BETWEEN printf('%012x', unixepoch('now', '-1 hour') * 1000)
            AND printf('%012x', unixepoch('now', '+1 hour') * 1000)", "1"),
        (r"regexp_replace('in 2021 and 2022', '\d\d(\d\d)', '''$1'), regexp_replace('éa', '', '-')", "in '21 and '22|-é-a-"),
        ("regexp_replace('fooBar', '([a-z])([A-Z])', '$1_$2'), regexp_replace('12', '(.)(.)', '$1x$2')", "foo_Bar|1x2"),
        ("regexp_replace('ab', '(?<n>a)(x)?', '$n ${n}s ${1}0 $$1 [$2] $0')", "a as a0 $1 [] ab"),
        ("concat(decode('+a+b%2B', 'url'))", " a b+"),
        ("variance(column1) > 0 FROM (VALUES (1e308), (-1e308))", "1"),
        (r"regexp_substr('a12b3', '\d+'), quote(regexp_substr('a', 'b')), regexp_like('abc', '^a')", "12|NULL|1"),
    ] {
        assert_eq!(stream.ok(&format!("SELECT {call}")).await, expected, "{call}");
    }
    for (call, cause) in [
        ("encode('a', 'rot13')", "unknown encoding 'rot13'"),
        ("decode('a!', 'hex')", "not hex"),
        ("text_split('a', ',', 0)", "counted from 1"),
        ("levenshtein(x'ff', 'a')", "UTF-8"),
        ("levenshtein(hex(zeroblob(1e5)), hex(zeroblob(1e5)))", "too long"),
        ("regexp_replace('a', '(', '')", "not valid"),
        ("regexp_replace('a', '(a)', '$2')", "'$2' names no group"),
        ("regexp_replace('a', 'a', '$USD')", "'$USD' names no group"),
        ("regexp_replace('a', '(a)', '${1')", "'$' names no group"),
        ("percentile(1, 101)", "not between"),
        ("* FROM generate_series", "first argument"),
    ] {
        let message = stream.run(Stmt::new(format!("SELECT {call}"))).await.expect_err(call).message;
        assert!(message.contains(cause), "{call}: {message}");
    }
}

#[tokio::test]
async fn series_and_their_statistics() {
    let mut stream = TestDb::new("SELECT 1").await.stream();
    for (from, expected) in [
        ("(1, 3)", "1;2;3"),
        ("(10, 1, -4)", "10;6;2"),
        ("(1, 10, -1)", ""),
        ("(3, 1)", ""),
        ("(1, NULL)", ""),
        ("(1.0, '2', 0)", "1;2"),
        ("(5) LIMIT 2", "5;6"),
        ("(1, 9, 4) ORDER BY value DESC", "9;5;1"),
        ("(-7) WHERE step = 3 AND value > -4.5 AND value < 5", "-4;-1;2"),
        ("(9, -9e18, -3) WHERE value BETWEEN -1 AND 7", "6;3;0"),
        ("(0, 9e18, 2) WHERE value IN (7, 8000000000000)", "8000000000000"),
        ("(9223372036854775806, 9223372036854775807)", "9223372036854775806;9223372036854775807"),
        ("(9223372036854775807, -9223372036854775808, -9223372036854775808)", "9223372036854775807;-1"),
        ("(1, a.value) AS b, generate_series(1, 2) AS a", "1|1;1|2;2|2"),
    ] {
        assert_eq!(stream.ok(&format!("SELECT * FROM generate_series{from}")).await, expected, "{from}");
    }
    let all = "SELECT median(v), percentile(v, 25), percentile_cont(v, 0.75), percentile_disc(v, 0.5) = 2,
            var_pop(v + 1e9), round(variance(v), 3), round(stddev(v), 3), round(stddev_pop(v), 3)
        FROM (SELECT nullif(value, 5) AS v FROM generate_series(5, 1, -1))";
    assert_eq!(
        stream.ok(all).await,
        "Float(2.5)|Float(1.75)|Float(3.25)|1|Float(1.25)|Float(1.667)|Float(1.291)|Float(1.118)"
    );
    assert_eq!(stream.ok("SELECT coalesce(stddev(1), var_pop(NULL), median(NULL), 'none')").await, "none");
    let moving = "SELECT median(-value) OVER (ROWS 1 PRECEDING) + 0.25 FROM generate_series(1, 3)";
    assert_eq!(stream.ok(moving).await, "Float(-0.75);Float(-1.25);Float(-2.25)");
}

#[tokio::test]
async fn a_series_keeps_its_rows_when_its_arguments_are_compared_again() {
    let mut stream =
        TestDb::new("CREATE TABLE t (days, two INTEGER); INSERT INTO t VALUES (3.83, 2)").await.stream();
    for arguments in ["0, abs(days)", "0, 3, abs(two - 2)"] {
        let sql = format!("SELECT value FROM t, generate_series({arguments}) WHERE value = 0 OR value = two");
        assert_eq!(stream.ok(&sql).await, "0;2", "{arguments}");
    }
}

#[tokio::test]
async fn each_rows_replacement_has_the_patterns_groups() {
    let sql = r"SELECT regexp_replace(column1, '(\d)', column2) FROM (VALUES ('a1', 'x'), ('b2', '<$1>'))";
    assert_eq!(TestDb::new("").await.stream().ok(sql).await, "ax;b<2>");
}

#[tokio::test]
async fn a_pattern_gives_sqleans_result_or_an_error() {
    let mut stream = TestDb::new("").await.stream();
    for (text, pattern, replacement, expected) in [
        ("a, b", ", ", r"\n", None),
        ("a/b", "/", r"$\", Some(r"a\b")),
        ("<b>x", r"\<[^>]*\>", "", None),
        ("aa", "^a++a", "", None),
        ("José!", "[^[:alpha:]]", "", None),
        ("Jose!", "[^[:alpha:]]", "", Some("Jose")),
        ("José!", "[^[:ascii:]]", "", Some("Jos!")),
        ("José!", r"\P{L}", "", Some("José")),
        ("A", "(?i)[[:lower:]]", "", None),
        ("A", r"(?i)\p{Ll}", "", None),
        ("Aa", r"(?i:x)|\p{Ll}", "", Some("A")),
        (" ", "(?x)[a b]", "", None),
        ("a", r"\b{start}a", "", None),
        ("&", "[a&&b]", "", None),
        ("[", "[a[b]]", "", None),
        ("\n", r"\v", "", None),
        ("x;\n", ";$", "", None),
        ("x;\n", r"(;$)\s", "", None),
        ("x \n", r"\s+?$", "", None),
        ("x;\n", "(?m:y)|;$", "", None),
        ("a\n", "(?m)^", "> ", None),
        ("a\nb", "(?m)^", "> ", Some("> a\n> b")),
        ("x;", ";$", "", Some("x")),
        ("x;\n", "(?m);$", "", Some("x\n")),
        ("x;\n", r";\z", "", Some("x;\n")),
        ("a\n\nb \n", r"^\s+|\s+$", "", Some("a\n\nb")),
    ] {
        let call = Stmt::new("SELECT regexp_replace(?, ?, ?)")
            .with_args([text, pattern, replacement].map(Into::into));
        let rows = stream.run(call).await.map(|result| result.rows);
        assert_eq!(rows.as_ref().ok().and_then(|rows| rows[0][0].as_text()), expected, "{pattern}: {rows:?}");
    }
    stream.fails("SELECT 'x\n' REGEXP 'x$'").await;
    stream.fails("SELECT regexp_substr('x\n', 'x$')").await;
    assert_eq!(stream.ok("SELECT 'y\n' REGEXP 'x$'").await, "0");
}

#[tokio::test]
async fn a_stored_call_keeps_the_meaning_of_its_pattern() {
    let db = TestDb::new(
        r"CREATE TABLE t (a CHECK (a REGEXP '\<x'), b AS (regexp_replace(a, 'x\>', '\n')));
        CREATE INDEX i ON t (regexp_substr(a, 'x$')) WHERE a NOT REGEXP 'x$'; INSERT INTO t VALUES ('x' || char(10))",
    )
    .await;
    assert_eq!(db.stream().ok("SELECT b, integrity_check FROM t, pragma_integrity_check").await, "\\n\n|ok");
    db.stream().script("VACUUM; REINDEX; DELETE FROM t WHERE rowid = 1").await;
}

#[tokio::test]
async fn a_table_whose_module_is_missing_can_be_dropped() {
    for module in ["vec0(e float[4])", "fts4(tokenize=icu)"] {
        let db = TestDb::new("CREATE TABLE near_rowids (x)").await;
        let (plain, file) = db.plain();
        let row = format!("'table', 'near', 'near', 0, 'CREATE VIRTUAL TABLE near USING {module}'");
        plain
            .execute_batch(&format!("PRAGMA writable_schema = ON; INSERT INTO sqlite_schema VALUES ({row})"))
            .unwrap();
        db.storage.load(&std::fs::read(&file).unwrap().into());
        let mut stream = TestDb::on(db.storage.clone(), |_| {}).stream();
        stream.script("BEGIN; DROP TABLE near; ROLLBACK; BEGIN READONLY").await;
        assert_eq!(stream.fails("DROP TABLE near").await, code::SQLITE_READONLY);
        stream.script("ROLLBACK; DROP TABLE IF EXISTS main.NEAR; CREATE TABLE near (e)").await;
        assert_eq!(stream.ok("SELECT name FROM sqlite_schema").await, "near_rowids;near");
    }
}

#[tokio::test]
async fn a_schema_may_have_their_names_and_use_them() {
    let db = TestDb::new(
        "CREATE VIEW three AS SELECT value FROM generate_series(1, 3);
         CREATE TABLE median (md5, sha256 AS (sha256(md5)), uuid7 DEFAULT (uuid7()));
         CREATE INDEX encode ON median (md5(md5)); INSERT INTO median (md5) SELECT * FROM three; DROP VIEW three;
         CREATE TABLE generate_series (stddev); INSERT INTO generate_series VALUES ('mine')",
    )
    .await;
    let sql =
        "SELECT stddev, median(md5) = 2, count(DISTINCT uuid7), count(sha256) FROM generate_series, median";
    assert_eq!(db.stream().ok(sql).await, "mine|1|3|3");
    assert_eq!(db.stream().ok("PRAGMA integrity_check").await, "ok");
}

/// An order in which SQLite's quicksort always takes the second lowest value for its pivot.
fn worst_order(count: usize) -> Vec<usize> {
    let (mut places, mut values): (Vec<_>, _) = ((0..count).collect(), vec![0; count]);
    (0..count).step_by(2).for_each(|start| places.swap(start + 1, start.midpoint(count)));
    places.into_iter().enumerate().for_each(|(value, place)| values[place] = value);
    values
}

/// Each would take a hundred times as long at least.
#[tokio::test]
async fn they_end_at_the_time_limit() {
    let db = TestDb::with("SELECT 1", |config| config.statement_time_max = Duration::from_millis(500)).await;
    for sql in [
        "SELECT count(*) FROM generate_series(1, 9e18)",
        "SELECT regexp_replace(printf('%.*c', 2000000, 'A'), '.*[^A-Z]|[A-Z]', '')",
        &format!("SELECT percentile(value, 100) FROM json_each('{:?}')", worst_order(800_000)),
    ] {
        assert_eq!(db.stream().fails(sql).await, code::SQLITE_INTERRUPT, "{sql:.80}");
    }
}

#[tokio::test]
async fn their_memory_is_charged() {
    let db = TestDb::with("SELECT 1", |config| config.database_memory_bytes_max = 8 << 20).await;
    for sql in [
        "SELECT median(value) FROM generate_series(1, 9e18)",
        "SELECT regexp_replace(hex(zeroblob(1e6)), '', hex(zeroblob(4000)))",
        "SELECT regexp_replace(hex(zeroblob(1e6)), '.+', replace(hex(zeroblob(2000)), '0', '$0'))",
        "SELECT regexp_replace('a', replace(hex(zeroblob(1000)), '0', '(a?)'), '$1')",
    ] {
        assert_eq!(db.stream().fails(sql).await, code::SQLITE_NOMEM, "{sql}");
        assert!(db.database.memory_bytes() < 1 << 20);
    }
}

/// Each expected text is sqlean's. Where there is none, Rust's reading gives another.
#[tokio::test]
async fn a_word_class_gives_sqleans_result_or_an_error() {
    let mut stream = TestDb::new("").await.stream();
    for (text, pattern, expected) in [
        ("50 m² ½ cup", r"\W+", None),
        ("50 m² ½ cup", r"[^\p{L}\p{N}_]+", Some("50-m²-½-cup")),
        ("50 m² ½ cup", r"\bcup\b", Some("50 m² ½ -")),
        ("50 m² ½ cup", r"\bm\b", None),
        ("m²", r"m\B", None),
        ("Crème brûlée, 北京", r"\W+", Some("Crème-brûlée-北京")),
        ("I ❤\u{fe0f} Tea", r"(?i)\bt\w+", Some("I ❤\u{fe0f} -")),
        ("हिन्दी a@b", r"[\w.]+@\w+", Some("हिन्दी -")),
        ("हिन्दी", r"[^\w]", None),
        ("हिन्दी", r"[\w\p{M}]+", Some("-")),
        ("हिन्दी ok", r"हिन्दी\s", Some("-ok")),
        ("हिन्दी ok", r"\bहिन्दी\b", None),
        ("a\u{180e}b", r"\s", None),
        ("北京。", r"\p{Han}+", None),
        ("北京。", r"[^\p{Han}]", None),
        ("北京。", r"\p{sc=Han}+", Some("-。")),
        ("北京。", r"\p{scx=Han}+", Some("-")),
        ("北京 ok", r"\P{Han}+", Some("北京-")),
        ("5\u{b5}m", r"(?i)\p{Greek}", None),
        ("aa", "a{1, 2}", None),
    ] {
        let call = Stmt::new("SELECT regexp_replace(?, ?, '-')").with_args([text, pattern].map(Into::into));
        match stream.run(call).await {
            Ok(result) => assert_eq!(result.rows[0][0].as_text(), expected, "{pattern}"),
            Err(error) => {
                assert!(expected.is_none() && error.message.contains("sqlean"), "{pattern}: {error}")
            }
        }
    }
    // Only what a call answers is compared.
    assert_eq!(stream.ok(r"SELECT 'm²' REGEXP '\w+', regexp_substr('a m²', '\w+')").await, "1|a");
    for call in [r"'²' REGEXP '\w'", r"regexp_substr('m²', '\w+')", r"regexp_replace('m²', '(\w*).*', '$1')"]
    {
        stream.fails(&format!("SELECT {call}")).await;
    }
}
