//! The compact reader and writer must never differ from serde.

use std::fmt::Debug;

use proptest::collection::vec;
use proptest::option::of;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;
use tidewell_hrana::*;

fn text() -> impl Strategy<Value = String> {
    prop_oneof!["[a-z ]{0,40}", "a{0,40}[\"\\\\\t]a{0,40}", "[a\"\\\\\n\0é😀/}]{0,8}"]
}

fn value() -> impl Strategy<Value = Value> {
    prop_oneof![
        Just(Value::Null),
        any::<i64>().prop_map(Value::Integer),
        any::<f64>().prop_map(Value::Float),
        text().prop_map(Value::Text),
        vec(any::<u8>(), 0..9).prop_map(Value::Blob),
    ]
}

prop_compose! {
    fn stmt()(
        sql in of(text()), sql_id in of(0..99), args in vec(value(), 0..3), named in vec((text(), value()), 0..2), want_rows in any::<Option<bool>>(),
    ) -> Stmt {
        let named_args = named.into_iter().map(|(name, value)| NamedArg { name, value }).collect();
        Stmt { sql, sql_id, args, named_args, want_rows }
    }
}

prop_compose! {
    fn result()(
        cols in vec((of(text()), of(text())), 0..3), rows in vec(vec(value(), 0..3), 0..3),
        counts in any::<[u64; 3]>(), last_insert_rowid in any::<Option<i64>>(), query_duration_ms in any::<f64>(),
    ) -> StmtResult {
        let cols = cols.into_iter().map(|(name, decltype)| Col { name, decltype }).collect();
        let [affected_row_count, rows_read, rows_written] = counts;
        StmtResult { cols, rows, affected_row_count, last_insert_rowid, rows_read, rows_written, query_duration_ms }
    }
}

/// Where to replace how many bytes with what.
fn edits() -> impl Strategy<Value = Vec<(Index, usize, &'static [u8])>> {
    const PIECES: [&[u8]; 20] = [
        b"",
        b" ",
        b"\n",
        b"\"",
        b"\\",
        b",",
        b"]",
        b"}",
        b"0",
        b"-",
        b"+",
        b".5",
        b"e999",
        b"99999999999",
        b"null",
        b"\xff",
        br"\ud800",
        br#""args":[],"#,
        br#""baton":null,"#,
        br#","type":"null""#,
    ];
    vec((any::<Index>(), 0..3usize, select(&PIECES[..])), 100)
}

/// The reader must take the body, and agree with serde on each edited one that it takes.
fn check<T: Compact + Debug>(sent: &T, body: &[u8], edits: &[(Index, usize, &[u8])]) {
    assert_eq!(format!("{:?}", T::from_compact(body)), format!("{:?}", Some(sent)));
    for (at, length, piece) in edits {
        let at = at.index(body.len() + 1);
        let edited = [&body[..at], piece, &body[body.len().min(at + length)..]].concat();
        if let read @ Some(_) = T::from_compact(&edited) {
            assert_eq!(
                format!("{read:?}"),
                format!("{:?}", from_json::<T>(&edited).ok()),
                "{}",
                edited.escape_ascii()
            );
        }
    }
}

fn written<T: WriteCompact + serde::Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let expected = to_json(&value);
    assert_eq!((&value.to_compact(0), value.json_bytes()), (&expected, expected.len()));
    expected
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 1000, ..ProptestConfig::default() })]

    #[test]
    fn requests_are_read_alike(baton in of(text()), stmt in stmt(), edits in edits()) {
        let mut batch = Batch::transaction("BEGIN", [stmt.clone()]);
        batch.steps[0].condition = Some(Condition::And { conds: vec![Condition::IsAutocommit] });
        let cursor = CursorRequest { baton: baton.clone(), batch: batch.clone() };
        check(&cursor, &written(&cursor), &edits);
        let json = |bytes| String::from_utf8(bytes).unwrap();
        for request in [
            format!(r#""execute","stream_id":1,"stmt":{}"#, json(to_json(&stmt))),
            format!(r#""batch","stream_id":1,"batch":{}"#, json(to_json(&batch))),
            r#""open_stream","stream_id":1"#.into(),
            r#""close_stream","stream_id":1"#.into(),
        ] {
            let message = format!(r#"{{"type":"request","request_id":20,"request":{{"type":{request}}}}}"#).into_bytes();
            check(&from_json::<ClientMessage>(&message).unwrap(), &message, &edits);
        }
        let store = StreamRequest::StoreSql { sql_id: 7, sql: "SELECT 1".into() };
        let (execute, batch) = (StreamRequest::Execute { stmt }, StreamRequest::Batch { batch });
        let requests = vec![store, execute, batch, StreamRequest::GetAutocommit, StreamRequest::Close];
        let pipeline = PipelineRequest { baton, requests };
        check(&pipeline, &written(&pipeline), &edits);
    }

    #[test]
    fn answers_are_written_and_read_alike(baton in of(text()), result in result(), edits in edits()) {
        let row = CursorEntry::Row { row: result.rows.concat() };
        check(&row, &written(&row), &edits);
        let start = CursorResponse { baton: baton.clone(), base_url: None };
        check(&start, &to_json(&start), &edits);
        let batch = BatchResult { step_results: vec![Some(result.clone()), None], step_errors: vec![None, None] };
        let responses = [StreamResponse::Execute { result }, StreamResponse::Batch { result: batch }, StreamResponse::Close];
        for response in responses.clone().map(SocketResponse::Shared).into_iter().chain([
            SocketResponse::FetchCursor { entries: vec![row], done: baton.is_some() },
            SocketResponse::OpenCursor,
        ]) {
            written(&ServerMessage::ResponseOk { request_id: -3, response });
        }
        for (first, is_closed) in responses[..2].iter().flat_map(|it| [(it, false), (it, true)]) {
            let relayed = |first: Result<_, Error>, close: Result<_, Error>| {
                let results = [first].into_iter().chain(is_closed.then_some(close)).map(StreamResult::from).collect();
                let answer = to_json(&PipelineResponse { baton: baton.clone(), base_url: None, results });
                as_socket_message(&answer, is_closed, -3).map(|(baton, text)| (baton, text.into_bytes()))
            };
            let message = to_json(&ServerMessage::response(-3, Ok(SocketResponse::Shared(first.clone()))));
            assert_eq!(relayed(Ok(first.clone()), Ok(StreamResponse::Close)), Some((baton.clone(), message)));
            let error = Error::new("X", r#"},{"type":"ok","response":{"type":"close"}}]}"#);
            assert_eq!(relayed(Err(error.clone()), Ok(StreamResponse::Close)), None);
            assert_eq!(relayed(Ok(first.clone()), Err(error)).is_none(), is_closed);
        }
        let results = Vec::from(responses.map(|it| StreamResult::from(Ok(it))));
        written(&results[..]);
        let response = PipelineResponse { baton, base_url: None, results };
        check(&response, &to_json(&response), &edits);
    }
}

#[test]
fn what_is_unusual_is_left_to_serde() {
    let row = CursorEntry::Row { row: vec![f64::NEG_INFINITY.into()] };
    assert_eq!(CursorEntry::parse(&written(&row)).unwrap(), row);
    let spaced = br#"{"requests": [{"stmt": {"sql": "SELECT '\ud800'"}, "type": "execute"}]}"#;
    let expected = StreamRequest::Execute { stmt: Stmt::new("SELECT '\u{fffd}'") };
    assert_eq!(PipelineRequest::parse(spaced).unwrap().requests, [expected]);
    let deep =
        format!(r#"{{"batch":{{"steps":[{{"condition":{}"#, r#"{"type":"not","cond":"#.repeat(100_000));
    assert!(CursorRequest::parse(deep.as_bytes()).is_err());
}
