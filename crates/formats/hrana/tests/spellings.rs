//! Bodies as clients might spell them, rightly or wrongly. Whatever the compact reader takes, serde must read alike.

use std::cell::Cell;
use std::fmt::Debug;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{RngSeed, TestRunner};
use tidewell_hrana::*;

type Json = BoxedStrategy<String>;

const CASES: u32 = 5000;

fn one_of(words: &'static str) -> Json {
    select(Vec::from_iter(words.split(' '))).prop_map(String::from).boxed()
}

fn quoted(inner: impl Strategy<Value = String> + 'static) -> Json {
    inner.prop_map(|it| format!("\"{it}\"")).boxed()
}

fn number() -> Json {
    let edges = one_of(
        "0 -0 -0.0 00 01 +1 1. .5 1e 1E+2 0e999999999999 2147483647 2147483648 4294967296 9007199254740993 \
         9223372036854775807 9223372036854775808 -9223372036854775808 -9223372036854775809 18446744073709551616 \
         5e-324 2.4703282292062327e-324 2.2250738585072011e-308 1.7976931348623158e308 1.7976931348623159e308 \
         1e999 -1e999 -1e-999 NaN inf",
    );
    // Each is halfway between two doubles, however many zeros it has.
    let halfway = (0..900usize, any::<bool>()).prop_map(|(count, has_point)| match "0".repeat(count) {
        zeros if has_point => format!("9007199254740993.{zeros}"),
        zeros => format!("9007199254740993{zeros}e-{count}"),
    });
    prop_oneof![edges, halfway, "-?[0-9]{1,20}", r"-?[0-9]{1,25}(\.[0-9]{1,25})?([eE][-+]?[0-9]{1,3})?"]
        .boxed()
}

fn count() -> Json {
    prop_oneof![8 => "[0-9]", 1 => number()].boxed()
}

fn text() -> Json {
    let piece = prop_oneof![
        20 => "[a-z ]{0,20}",
        20 => one_of(r#"\" \\ \/ \b \f \n \r \t \u0000 \u0022 \u00E9 \ud83d\ude00 \\ud800 é 😀 } ] ,"#),
        1 => one_of(r#"\ud800 \udc00 \u12 \u+123 \x \é \ ""#),
        1 => "[\0\n\x1f\x7f\u{2028}\u{feff}]",
    ];
    quoted(vec(piece, 0..4).prop_map(|pieces| pieces.concat()))
}

fn array(item: Json) -> Json {
    let end = prop_oneof![40 => Just(""), 1 => Just(","), 1 => Just(" ")];
    (vec(item, 0..3), end).prop_map(|(items, end)| format!("[{}{end}]", items.join(","))).boxed()
}

/// Most are left as they are, since one oddity is enough to leave a whole body to serde.
fn object(fields: Vec<(&'static str, Json)>) -> Json {
    let (names, values): (Vec<_>, Vec<_>) = fields.into_iter().unzip();
    let spell = move |(values, others, at, oddity): (Vec<String>, Vec<String>, Index, u8)| {
        let mut fields =
            Vec::from_iter(names.iter().zip(&values).map(|(name, it)| format!("\"{name}\":{it}")));
        let at = at.index(fields.len());
        let (name, value) = (names[at], &values[at]);
        match oddity {
            0 => fields.push(format!("\"{name}\":{}", others[at])),
            1 => fields.insert(at, format!("\"{name}\":null")),
            2 => fields[at] = format!("\"{name}\":null"),
            3 => _ = fields.remove(at),
            4 => fields.rotate_left(at),
            5 => fields.insert(at + 1, format!("\"unknown\":{value}")),
            6 => fields.insert(at, r#""replication_index":null"#.into()),
            7 => fields[at] = format!("\"{name}\": {value}\n"),
            8 => fields[at] = format!("\"\\u{:04x}{}\":{value}", name.as_bytes()[0], &name[1..]),
            9 => fields.push(String::new()),
            _ => {}
        }
        format!("{{{}}}", fields.join(","))
    };
    (values.clone(), values, any::<Index>(), 0..70u8).prop_map(spell).boxed()
}

fn typed(kind: &'static str, mut fields: Vec<(&'static str, Json)>) -> Json {
    fields.insert(0, ("type", quoted(one_of(kind))));
    object(fields)
}

fn value() -> Json {
    prop_oneof![
        typed("null", vec![]),
        typed("integer", vec![("value", prop_oneof![4 => quoted(number()), 1 => number()].boxed())]),
        typed("float", vec![("value", number())]),
        typed("text", vec![("value", text())]),
        typed("blob", vec![("base64", quoted(r"([AQgw+/]{4}){0,12}([AQ/]{1,3}={0,2}|\\/AAA)?"))]),
    ]
    .boxed()
}

fn stmt() -> Json {
    object(vec![
        ("sql", text()),
        ("sql_id", count()),
        ("args", array(value())),
        ("named_args", array(object(vec![("name", text()), ("value", typed("null", vec![]))]))),
        ("want_rows", one_of("true false")),
    ])
}

fn compare<T: Compact + Debug>(bodies: Json) {
    let config = ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        cases: CASES,
        failure_persistence: None,
        ..Default::default()
    };
    let taken = Cell::new(0);
    let outcome = TestRunner::new(config).run(&bodies, |body| {
        if let read @ Some(_) = T::from_compact(body.as_bytes()) {
            taken.set(taken.get() + 1);
            prop_assert_eq!(format!("{read:?}"), format!("{:?}", from_json::<T>(body.as_bytes()).ok()));
        }
        Ok(())
    });
    outcome.unwrap();
    assert!((CASES / 10..CASES * 9 / 10).contains(&taken.get()), "it took {}", taken.get());
}

#[test]
fn values_are_read_alike() {
    compare::<CursorEntry>(typed("row", vec![("row", array(value()))]));
}

#[test]
fn statements_are_read_alike() {
    let request = typed("execute", vec![("stream_id", count()), ("stmt", stmt())]);
    compare::<ClientMessage>(typed("request", vec![("request_id", count()), ("request", request)]));
}

#[test]
fn pipelines_are_read_alike() {
    let request = prop_oneof![
        typed("execute", vec![("stmt", object(vec![("sql", text())]))]),
        typed("store_sql", vec![("sql_id", count()), ("sql", text())]),
        typed("close get_autocommit close_sql", vec![]),
    ];
    compare::<PipelineRequest>(object(vec![("baton", text()), ("requests", array(request.boxed()))]));
}

#[test]
fn conditions_are_read_alike() {
    let plain =
        prop_oneof![typed("ok ok error", vec![("step", count())]), typed("is_autocommit", vec![])].boxed();
    let condition = prop_oneof![
        typed("not", vec![("cond", plain.clone())]),
        typed("and and or", vec![("conds", array(plain))])
    ];
    let step = object(vec![("condition", condition.boxed()), ("stmt", one_of("{}"))]);
    compare::<CursorRequest>(object(vec![
        ("baton", text()),
        ("batch", object(vec![("steps", array(step))])),
    ]));
}
