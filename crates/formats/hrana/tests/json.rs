use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tidewell_hrana::*;

fn text<T: serde::Serialize>(value: &T) -> String {
    String::from_utf8(to_json(value)).unwrap()
}

#[test]
fn values_are_read_as_clients_write_them() {
    for (json, value) in [
        (r#"{"type":"null","value":null,"extra":[1]}"#, Value::Null),
        (r#"{"type":"integer","value":"-9223372036854775808"}"#, i64::MIN.into()),
        (r#"{"value":"7","type":"integer"}"#, 7.into()),
        (r#"{"type":"float","value":1}"#, 1.0.into()),
        (r#"{"value":1e21,"type":"float"}"#, 1e21.into()),
        (r#"{"type":"float","value":-1e999}"#, f64::NEG_INFINITY.into()),
        (r#"{"value":"a\u0000b","type":"text"}"#, "a\0b".into()),
        (
            r#"{"type":"text","value":"\ud83d\ude00\\ud83d\ud83d!\ude00"}"#,
            "😀\\ud83d\u{fffd}!\u{fffd}".into(),
        ),
        (r#"{"type":"blob","base64":"yv4="}"#, vec![0xca, 0xfe].into()),
        (r#"{"type":"blob","base64":"yv4"}"#, vec![0xca, 0xfe].into()),
        (r#"{"type":"blob","base64":""}"#, Vec::new().into()),
    ] {
        assert_eq!(from_json::<Value>(json.as_bytes()).unwrap(), value, "{json}");
    }
    for json in
        [r#"{"type":"integer","value":"1.5"}"#, r#"{"type":"float","value":"inf"}"#, r#"{"type":"text"}"#]
    {
        assert!(from_json::<Value>(json.as_bytes()).is_err(), "{json}");
    }
}

#[test]
fn answers_are_written_as_clients_read_them() {
    assert_eq!(text(&Value::Float(f64::INFINITY)), r#"{"type":"float","value":1e999}"#);
    assert_eq!(text(&Value::Blob(vec![0xca, 0xfe])), r#"{"type":"blob","base64":"yv4"}"#);
    assert_eq!(
        text(&CursorEntry::StepEnd { affected_row_count: 1, last_insert_rowid: Some(7) }),
        r#"{"type":"step_end","affected_row_count":1,"last_insert_rowid":"7"}"#
    );
    let results = vec![Ok(StreamResponse::Close).into()];
    assert_eq!(
        text(&PipelineResponse { baton: None, base_url: None, results }),
        r#"{"baton":null,"base_url":null,"results":[{"type":"ok","response":{"type":"close"}}]}"#
    );
}

#[test]
fn null_and_absent_fields_are_alike() {
    let json = br#"{"requests":[{"type":"batch","batch":{"replication_index":null,"steps":[{"condition":null,
        "stmt":{"sql":"SELECT 1","sql_id":null,"args":null,"named_args":null,"want_rows":null}}]}}]}"#;
    let batch = Batch { steps: vec![Step { condition: None, stmt: Stmt::new("SELECT 1") }] };
    assert_eq!(from_json::<PipelineRequest>(json).unwrap().requests, [StreamRequest::Batch { batch }]);
}

#[test]
fn violations_are_found_before_anything_runs() {
    let with =
        |condition| Batch { steps: vec![Step { condition: Some(condition), stmt: Stmt::new("SELECT 1") }] };
    assert!(with(Condition::Ok { step: 0 }).validate().is_err());
    let deep = (0..Condition::DEPTH_MAX)
        .fold(Condition::IsAutocommit, |cond, _| Condition::Not { cond: cond.into() });
    assert!(with(deep).validate().is_err());
    assert!(from_json::<Condition>(r#"{"type":"not","cond":"#.repeat(100_000).as_bytes()).is_err());
    let requests = vec![StreamRequest::Close, StreamRequest::GetAutocommit];
    assert!(PipelineRequest { baton: None, requests }.validate().is_err());
    assert!(Batch::transaction("BEGIN", [Stmt::new("SELECT 1")]).validate().is_ok());
}

fn values() -> impl Strategy<Value = Vec<Value>> {
    use proptest::num::f64::{INFINITE, NEGATIVE, NORMAL, POSITIVE, SUBNORMAL, ZERO};
    let value = prop_oneof![
        Just(Value::Null),
        any::<i64>().prop_map(Value::Integer),
        (POSITIVE | NEGATIVE | NORMAL | SUBNORMAL | ZERO | INFINITE).prop_map(Value::Float),
        any::<String>().prop_map(Value::Text),
        any::<Vec<u8>>().prop_map(Value::Blob),
    ];
    prop::collection::vec(value, 0..8)
}

fn request(args: Vec<Value>) -> PipelineRequest {
    let batch = Batch::transaction("BEGIN", [Stmt::new("SELECT ?").with_args(args)]);
    PipelineRequest {
        baton: Some("b".into()),
        requests: vec![StreamRequest::Batch { batch }, StreamRequest::Close],
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn bodies_survive_a_round_trip(row in values(), rowid: Option<i64>) {
        let request = request(row.clone());
        prop_assert_eq!(from_json::<PipelineRequest>(&to_json(&request)).unwrap(), request);
        let result = StmtResult { rows: vec![row], last_insert_rowid: rowid, ..StmtResult::default() };
        let response = StreamResult::Ok { response: StreamResponse::Execute { result } };
        prop_assert_eq!(from_json::<StreamResult>(&to_json(&response)).unwrap(), response);
    }

    #[test]
    fn a_damaged_body_is_refused_or_reads_as_a_stable_request(args in values(), at: prop::sample::Index, byte: u8) {
        let mut body = to_json(&request(args));
        *at.get_mut(&mut body) = byte;
        if let Ok(read) = from_json::<PipelineRequest>(&body) {
            prop_assert_eq!(from_json::<PipelineRequest>(&to_json(&read)).unwrap(), read);
        }
    }
}

/// Python's serverless driver splits a cursor's answer with `splitlines`.
#[test]
fn a_cursors_line_has_no_break_but_its_last_byte() {
    const BREAKS: [char; 4] = ['\n', '\u{85}', '\u{2028}', '\u{2029}'];
    let text = "a\u{85}\u{2028}\\\u{2029}\n\u{a0}\u{2026}\u{145}";
    for entry in [
        CursorEntry::Row { row: vec![Value::Text(text.into()), Value::Text("\u{2028}".into())] },
        CursorEntry::StepError { step: 0, error: Error::new("CODE", text) },
    ] {
        let mut lines = Vec::new();
        write_entry(&entry, &mut lines);
        write_json_line(&entry, &mut lines);
        let lines = str::from_utf8(&lines).unwrap().split_terminator(BREAKS);
        let read: Vec<CursorEntry> = lines.map(|line| from_json(line.as_bytes()).unwrap()).collect();
        assert_eq!(read, [entry.clone(), entry]);
    }
}
