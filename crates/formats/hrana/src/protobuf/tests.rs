//! Messages are built here from the protocol's field numbers, without the declarations that they check.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::{
    Batch, BatchResult, Condition, SocketRequest, Step, Stmt, StmtResult, StreamRequest, StreamResponse,
};

/// A length-delimited field.
fn field(number: u8, parts: &[&[u8]]) -> Vec<u8> {
    let (content, mut bytes) = (parts.concat(), vec![number << 3 | 2]);
    prost::encoding::encode_varint(content.len() as u64, &mut bytes);
    [bytes, content].concat()
}

fn small_number(number: u8, value: u8) -> Vec<u8> {
    vec![number << 3, value]
}

fn batch_request() -> Vec<u8> {
    let args = [field(3, &[&small_number(2, 3)]), field(3, &[&field(5, &[])])].concat();
    let stmt = field(2, &[&small_number(2, 0), &args]);
    let not_ok = field(1, &[&field(3, &[&small_number(1, 0)])]);
    let batch = field(2, &[&field(1, &[&not_ok, &stmt])]);
    field(2, &[&small_number(1, 9), &field(5, &[&small_number(1, 4), &batch])])
}

#[test]
fn zeros_and_empty_values_in_a_request_are_present() {
    let stmt = Stmt { sql_id: Some(0), args: vec![(-2).into(), Vec::new().into()], ..Stmt::default() };
    let condition = Some(Condition::Not { cond: Condition::Ok { step: 0 }.into() });
    let request = StreamRequest::Batch { batch: Batch { steps: vec![Step { condition, stmt }] } };
    let request = SocketRequest::OnStream { stream_id: 4, request };
    assert_eq!(
        decode_client_message(&batch_request()),
        Ok(ClientMessage::Request { request_id: 9, request })
    );
}

#[test]
fn a_step_with_an_empty_result_differs_from_a_skipped_one() {
    let result =
        BatchResult { step_results: vec![Some(StmtResult::default()), None], step_errors: vec![None, None] };
    let results = vec![Ok(StreamResponse::Batch { result }).into()];
    let entry = field(1, &[&small_number(1, 0), &field(2, &[])]);
    assert_eq!(
        encode_pipeline(PipelineResponse { baton: Some("b".into()), base_url: None, results }),
        [field(1, &[b"b"]), field(3, &[&field(1, &[&field(3, &[&field(1, &[&entry])])])])].concat()
    );
}

#[test]
fn endless_nesting_is_refused() {
    let condition = (0..5000).fold(small_number(1, 0), |inner, _| field(3, &[&inner]));
    let cursor = field(2, &[&field(1, &[&field(1, &[&condition])])]);
    assert!(decode_cursor(&cursor).unwrap_err().contains("recursion limit"));
}

#[test]
fn a_flood_of_empty_parts_is_refused_but_a_large_text_is_not() {
    let flood = field(2, &[&field(1, &[]).repeat(PARTS_MAX + 1)]);
    assert!(decode_cursor(&flood).unwrap_err().contains("more than"));
    let text = field(2, &[&field(1, &[&field(2, &[&field(1, &[&b"jx".repeat(8 << 20)])])])]);
    assert_eq!(decode_cursor(&text).unwrap().batch.steps.len(), 1);
}

#[test]
fn a_blob_is_one_part_whatever_it_reads_as_and_a_flood_counts_wherever_it_is() {
    let flood = |number| field(number, &[]).repeat(PARTS_MAX + 1);
    let refusals = |stmt: &[u8], condition: &[u8]| {
        let batch = field(1, &[condition, &field(2, &[stmt])]);
        let on_socket =
            |kind, number| decode_client_message(&field(2, &[&field(kind, &[&field(number, &[&batch])])]));
        let pipeline = decode_pipeline(&field(2, &[&field(3, &[&field(1, &[&batch])])]));
        [
            pipeline.err(),
            decode_cursor(&field(2, &[&batch])).err(),
            on_socket(5, 2).err(),
            on_socket(6, 3).err(),
        ]
        .map(|why| why.is_some_and(|why| why.contains("more than")))
    };
    assert_eq!(refusals(&field(3, &[&field(5, &[&flood(1)])]), &[]), [false; 4]);
    assert_eq!(refusals(&flood(3), &[]), [true; 4]);
    assert_eq!(refusals(&[], &field(1, &[&field(3, &[&field(4, &[&flood(1)])])])), [true; 4]);
    let execute = decode_pipeline(&field(2, &[&field(2, &[&field(1, &[&flood(4)])])]));
    let on_socket = decode_client_message(&field(2, &[&field(4, &[&field(2, &[&flood(4)])])]));
    assert!(execute.unwrap_err().contains("more than") && on_socket.unwrap_err().contains("more than"));
}

#[test]
fn a_conflict_keeps_its_extended_code() {
    let extended_code = Some("SQLITE_BUSY_SNAPSHOT".to_owned());
    let error = crate::Error { extended_code, ..crate::Error::new("SQLITE_BUSY", "locked") };
    let encoded =
        encode_pipeline(PipelineResponse { results: vec![Err(error).into()], ..Default::default() });
    let texts = [(1, "locked (SQLITE_BUSY_SNAPSHOT)"), (2, "SQLITE_BUSY"), (3, "SQLITE_BUSY_SNAPSHOT")];
    assert!(encoded.ends_with(&texts.map(|(number, text)| field(number, &[text.as_bytes()])).concat()));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..ProptestConfig::default() })]

    #[test]
    fn damage_never_panics_and_a_cut_is_refused(at: prop::sample::Index, by: u8) {
        let mut bytes = batch_request();
        prop_assert!(decode_client_message(&bytes[..at.index(bytes.len())]).is_err());
        *at.get_mut(&mut bytes) ^= by;
        _ = (decode_client_message(&bytes), decode_pipeline(&bytes), decode_cursor(&bytes));
    }
}
