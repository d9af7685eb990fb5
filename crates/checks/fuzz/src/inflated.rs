//! Inputs for the `sql` target that are far larger than libFuzzer's, since only those can show what outgrows a limit.

use std::panic::catch_unwind;
use std::path::Path;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// A value of 1 MiB takes a seat by its size alone, so most can go wrong just below that.
const BYTES: usize = 900_000;

/// `TIDEWELL_SEEDS` sets how many inputs are made of each source.
fn check_all<T>(
    sources: &[(String, T)],
    usual_count: u64,
    make: impl Fn(&T, &mut StdRng) -> (String, String),
) {
    let count = std::env::var("TIDEWELL_SEEDS").map_or(usual_count, |count| count.parse().unwrap());
    let mut failures = Vec::new();
    for ((name, source), seed) in sources.iter().flat_map(|source| (0..count).map(move |seed| (source, seed)))
    {
        let (how, input) = make(source, &mut StdRng::seed_from_u64(seed));
        if let Err(panic) = catch_unwind(|| crate::sql::check(input.as_bytes())) {
            failures.push(format!("{name}, seed {seed}, {how:.300}: {:?}", panic.downcast_ref::<String>()));
        }
    }
    assert!(!sources.is_empty() && failures.is_empty(), "{failures:#?}");
}

/// Makes one name long, repeats one stretch, or both. The copies of that stretch may each have a name of their own.
fn inflate(text: &str, rng: &mut StdRng) -> (String, String) {
    let (flags, text) = text.split_at(1);
    let is_name = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
    let text = format!("{text}\n");
    let words = text.as_bytes().chunk_by(|one, next| is_name(one) && is_name(next));
    let words = Vec::from_iter(words.map(|word| str::from_utf8(word).unwrap()));
    let name_in = |words: &[&str], rng: &mut StdRng| {
        let names = Vec::from_iter(words.iter().filter(|word| word.starts_with(char::is_lowercase)));
        names.choose(rng).map(ToString::to_string).unwrap_or_default()
    };
    // A stretch between two equal words is the likeliest to stay valid.
    let start = rng.random_range(0..words.len());
    let ends = Vec::from_iter((start + 1..words.len()).filter(|end| words[*end] == words[start]).take(3));
    let end = ends.choose(rng).copied().unwrap_or(words.len().min(start + rng.random_range(1..8)));
    let length = *[0, 0, 1000, 100_000].choose(rng).unwrap();
    let (long, numbered) =
        (name_in(&words, rng), rng.random_bool(0.5).then(|| name_in(&words[start..end], rng)));
    let write = |words: &[&str], copy: usize| -> String {
        let spell = |word: &&str| match *word {
            word if copy > 0 && Some(word) == numbered.as_deref() => format!("{word}{copy}"),
            word if word == long => format!("{word}{}", "x".repeat(length)),
            word => word.to_owned(),
        };
        words.iter().map(spell).collect()
    };
    let copies = (BYTES / write(&words[start..end], 1).len()).min(*[400, 1900, 30_000].choose(rng).unwrap());
    let copies = if words[start..end].iter().any(|word| ["\n", ";"].contains(word)) {
        copies.min(100)
    } else {
        copies
    };
    let middle = String::from_iter((0..copies).map(|copy| write(&words[start..end], copy)));
    let how = format!(
        "`{long}` longer by {length}, {numbered:?} numbered, {copies} of `{}`",
        words[start..end].concat()
    );
    (how, [flags, &write(&words[..start], 0), &middle, &write(&words[end..], 0)].concat())
}

#[test]
fn long_names_and_many_repeats_keep_to_the_limits() {
    let paths =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("seeds/sql").read_dir().unwrap().map(Result::unwrap);
    let seeds =
        paths.map(|it| (it.file_name().into_string().unwrap(), std::fs::read_to_string(it.path()).unwrap()));
    check_all(&Vec::from_iter(seeds), 10, |seed, rng| inflate(seed, rng));
}

fn large_value(rng: &mut StdRng) -> String {
    let shapes = [
        ("", "a", ""),
        ("", "a", "b"),
        ("", "1", ""),
        ("", "é ", ""),
        ("", "%a", "b"),
        ("", "(a|b)*", ""),
        ("[", "1,", "1]"),
        ("{", "\"a\":{},", "\"b\":1}"),
        ("$", ".a", ""),
    ];
    let (start, middle, end) = shapes.choose(rng).unwrap();
    let copies = [1000, 8000, 19_000, 100_000, BYTES, BYTES].choose(rng).unwrap() / middle.len();
    let text = format!("'{start}' || replace(printf('%.*c', {copies}, '-'), '-', '{middle}') || '{end}'");
    match rng.random_range(0..10) {
        0..6 => text,
        6 => format!("CAST({text} AS BLOB)"),
        _ => ["1", "900000", "2000000000", "-9223372036854775808", "'hex'", "'base64'", "'url'"]
            .choose(rng)
            .unwrap()
            .to_string(),
    }
}

#[test]
fn every_function_keeps_to_the_limits_on_large_values() {
    let plain = rusqlite::Connection::open_in_memory().unwrap();
    tidewell_sql_functions::add_functions(&plain).unwrap();
    let mut list =
        plain.prepare("SELECT DISTINCT name, narg FROM pragma_function_list WHERE narg != 0").unwrap();
    let functions = list.query_map([], |row| Ok((row.get(0)?, <(String, i64)>::try_from(row)?))).unwrap();
    check_all(&Vec::from_iter(functions.map(Result::unwrap)), 4, |(name, arity), rng| {
        let arity = if *arity < 0 { rng.random_range(1..4) } else { *arity };
        let arguments = Vec::from_iter((0..arity).map(|_| large_value(rng))).join(", ");
        (arguments.clone(), format!("@SELECT typeof(\"{name}\"({arguments}))"))
    });
}
