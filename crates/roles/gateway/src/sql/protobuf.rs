//! The protobuf endpoints, as JSON pipelines and cursors.

use std::sync::Arc;

use axum::response::Response;
use serde_json::json;
use tidewell_hrana::{Manner, protobuf, to_json};
use tidewell_wire::compute::Endpoint;

use super::http::{respond, streamed};
use super::stranded;
use super::translate::{Translator, parse_answer};
use crate::body::{Charge, SMALL_BYTES};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Destination;

const PROTOBUF: &str = "application/x-protobuf";

pub async fn pipeline(translator: Translator<'_>, body: &[u8]) -> Result<Response> {
    let (request, mut charge) =
        translator.parse(body, protobuf::pipeline_parts, protobuf::decode_pipeline)?;
    let (position, response) = translator.pipeline(request, &mut charge).await?;
    Ok(respond(position, PROTOBUF, charge.attach(protobuf::encode_pipeline(response)).into()))
}

pub async fn cursor(translator: Translator<'_>, body: &[u8]) -> Result<Response> {
    let (request, mut parsed) = translator.parse(body, protobuf::cursor_parts, protobuf::decode_cursor)?;
    let (start, cursor) = translator.cursor(request, &mut parsed).await?;
    let position = cursor.position();
    let start = Some(protobuf::encode_cursor_start(start));
    let parts = futures::stream::try_unfold((start, cursor), async |(start, mut cursor)| {
        let (mut part, mut charge) = (start.unwrap_or_default(), Charge::default());
        if part.is_empty() {
            for entry in cursor.fetch(usize::MAX, &mut charge).await? {
                protobuf::append_cursor_entry(entry, &mut part);
            }
        }
        Ok((!part.is_empty()).then(|| (charge.attach(part), (None, cursor))))
    });
    Ok(respond(position, PROTOBUF, streamed(parts)))
}

/// As [`stranded::answer`], for a failure in the translation itself or before it.
pub fn stranded(
    gateway: &Arc<Gateway>,
    to: Option<Destination>,
    endpoint: Endpoint,
    body: &[u8],
    failure: Failure,
) -> Result<Response> {
    let whole = (body.len() <= SMALL_BYTES).then(|| match endpoint {
        Endpoint::Pipeline => protobuf::decode_pipeline(body).ok().map(|request| to_json(&request)),
        Endpoint::Cursor => protobuf::decode_cursor(body).ok().map(|request| to_json(&request)),
    });
    let json = whole.flatten().unwrap_or_else(|| to_json(&json!({"baton": protobuf::leading_baton(body)})));
    let mut answer = stranded::answer(gateway, to, (endpoint, Manner::default()), &json, failure)?;
    let json = answer.take_whole().expect("the gateway's own answers are whole");
    let encoded = match endpoint {
        Endpoint::Pipeline => protobuf::encode_pipeline(parse_answer(&json)?),
        Endpoint::Cursor => {
            let mut lines = json.split_inclusive(|byte| *byte == b'\n');
            let mut encoded = protobuf::encode_cursor_start(parse_answer(lines.next().unwrap_or_default())?);
            for line in lines {
                protobuf::append_cursor_entry(parse_answer(line)?, &mut encoded);
            }
            encoded
        }
    };
    Ok(respond(answer.position, PROTOBUF, encoded.into()))
}
