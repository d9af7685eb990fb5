//! The protobuf form of the messages that a [`Stream`](super::Stream) uses, to and from their JSON form.
//!
//! Each message has only the fields that the load needs. A `oneof` is written as optional fields, which is the same on
//! the wire.

use std::collections::BTreeMap;

use prost::Message;
use serde_json::{Value as Json, json};

use super::malformed;
use crate::record::Failure;

macro_rules! messages {
    ($($name:ident { $([$($how:tt)*] $field:ident: $type:ty),* $(,)? })*) => {$(
        #[derive(Clone, PartialEq, Message)]
        struct $name { $(#[prost($($how)*)] $field: $type),* }
    )*};
}

messages! {
    Empty {}
    Value { [sint64, optional, tag = 2] integer: Option<i64>, [string, optional, tag = 4] text: Option<String> }
    Error { [string, tag = 1] message: String, [string, optional, tag = 2] code: Option<String> }
    Stmt { [string, optional, tag = 1] sql: Option<String>, [message, repeated, tag = 3] args: Vec<Value> }
    Row { [message, repeated, tag = 1] values: Vec<Value> }
    StmtResult { [message, repeated, tag = 2] rows: Vec<Row> }
    Condition { [uint32, optional, tag = 1] step_ok: Option<u32> }
    Step {
        [message, optional, tag = 1] condition: Option<Condition>,
        [message, optional, tag = 2] stmt: Option<Stmt>,
    }
    Batch { [message, repeated, tag = 1] steps: Vec<Step> }
    BatchResult {
        [btree_map = "uint32, message", tag = 1] step_results: BTreeMap<u32, StmtResult>,
        [btree_map = "uint32, message", tag = 2] step_errors: BTreeMap<u32, Error>,
    }
    Executed { [message, optional, tag = 1] result: Option<StmtResult> }
    Batched { [message, optional, tag = 1] result: Option<BatchResult> }

    Execute { [message, optional, tag = 1] stmt: Option<Stmt> }
    RunBatch { [message, optional, tag = 1] batch: Option<Batch> }
    Request {
        [message, optional, tag = 1] close: Option<Empty>,
        [message, optional, tag = 2] execute: Option<Execute>,
        [message, optional, tag = 3] batch: Option<RunBatch>,
    }
    Response {
        [message, optional, tag = 2] execute: Option<Executed>,
        [message, optional, tag = 3] batch: Option<Batched>,
    }
    Outcome { [message, optional, tag = 1] ok: Option<Response>, [message, optional, tag = 2] error: Option<Error> }
    Pipeline { [string, optional, tag = 1] baton: Option<String>, [message, repeated, tag = 2] requests: Vec<Request> }
    Piped { [string, optional, tag = 1] baton: Option<String>, [message, repeated, tag = 3] results: Vec<Outcome> }

    Cursor { [string, optional, tag = 1] baton: Option<String>, [message, optional, tag = 2] batch: Option<Batch> }
    StepBegin { [uint32, tag = 1] step: u32 }
    StepError { [uint32, tag = 1] step: u32, [message, optional, tag = 2] error: Option<Error> }
    Entry {
        [message, optional, tag = 1] step_begin: Option<StepBegin>,
        [message, optional, tag = 2] step_end: Option<Empty>,
        [message, optional, tag = 3] step_error: Option<StepError>,
        [message, optional, tag = 4] row: Option<Row>,
        [message, optional, tag = 5] error: Option<Error>,
    }

    Hello { [string, optional, tag = 1] jwt: Option<String> }
    OpenStream { [int32, tag = 1] stream_id: i32 }
    StreamExecute { [int32, tag = 1] stream_id: i32, [message, optional, tag = 2] stmt: Option<Stmt> }
    StreamBatch { [int32, tag = 1] stream_id: i32, [message, optional, tag = 2] batch: Option<Batch> }
    SocketRequest {
        [int32, tag = 1] request_id: i32,
        [message, optional, tag = 2] open_stream: Option<OpenStream>,
        [message, optional, tag = 4] execute: Option<StreamExecute>,
        [message, optional, tag = 5] batch: Option<StreamBatch>,
    }
    FromClient {
        [message, optional, tag = 1] hello: Option<Hello>,
        [message, optional, tag = 2] request: Option<SocketRequest>,
    }
    HelloError { [message, optional, tag = 1] error: Option<Error> }
    SocketResponse {
        [int32, tag = 1] request_id: i32,
        [message, optional, tag = 4] execute: Option<Executed>,
        [message, optional, tag = 5] batch: Option<Batched>,
    }
    SocketError { [int32, tag = 1] request_id: i32, [message, optional, tag = 2] error: Option<Error> }
    FromServer {
        [message, optional, tag = 2] hello_error: Option<HelloError>,
        [message, optional, tag = 3] ok: Option<SocketResponse>,
        [message, optional, tag = 4] error: Option<SocketError>,
    }
}

fn string(json: &Json) -> Option<String> {
    json.as_str().map(String::from)
}

fn each<T>(json: &Json, convert: impl Fn(&Json) -> T) -> Vec<T> {
    json.as_array().into_iter().flatten().map(convert).collect()
}

fn stmt(json: &Json) -> Option<Stmt> {
    let integer = |json: &Json| Value {
        integer: json["value"].as_str().and_then(|text| text.parse().ok()),
        text: None,
    };
    json.is_object().then(|| Stmt { sql: string(&json["sql"]), args: each(&json["args"], integer) })
}

fn batch(json: &Json) -> Option<Batch> {
    let step = |json: &Json| Step {
        condition: json["condition"]["step"].as_u64().map(|step| Condition { step_ok: Some(step as u32) }),
        stmt: stmt(&json["stmt"]),
    };
    json.is_object().then(|| Batch { steps: each(&json["steps"], step) })
}

/// The body of a request for a pipeline or a cursor.
pub fn request(json: &Json) -> Vec<u8> {
    let request = |json: &Json| Request {
        close: (json["type"] == "close").then_some(Empty {}),
        execute: stmt(&json["stmt"]).map(|stmt| Execute { stmt: Some(stmt) }),
        batch: batch(&json["batch"]).map(|batch| RunBatch { batch: Some(batch) }),
    };
    let baton = string(&json["baton"]);
    match batch(&json["batch"]) {
        None => Pipeline { baton, requests: each(&json["requests"], request) }.encode_to_vec(),
        batch => Cursor { baton, batch }.encode_to_vec(),
    }
}

pub fn client_message(json: &Json) -> Vec<u8> {
    let request = &json["request"];
    let stream_id = request["stream_id"].as_i64().unwrap_or(0) as i32;
    let request = json["request_id"].as_i64().map(|id| SocketRequest {
        request_id: id as i32,
        open_stream: (request["type"] == "open_stream").then_some(OpenStream { stream_id }),
        execute: stmt(&request["stmt"]).map(|stmt| StreamExecute { stream_id, stmt: Some(stmt) }),
        batch: batch(&request["batch"]).map(|batch| StreamBatch { stream_id, batch: Some(batch) }),
    });
    FromClient { hello: request.is_none().then(|| Hello { jwt: string(&json["jwt"]) }), request }
        .encode_to_vec()
}

fn error(error: Option<&Error>) -> Json {
    error.map_or(Json::Null, |error| json!({"code": error.code, "message": error.message}))
}

fn row(row: &Row) -> Json {
    let value = |value: &Value| json!({"value": value.integer.map(|n| n.to_string()).or(value.text.clone())});
    row.values.iter().map(value).collect()
}

fn rows(result: Option<&StmtResult>) -> Json {
    result.map_or(Json::Null, |result| json!({"rows": result.rows.iter().map(row).collect::<Json>()}))
}

fn response(executed: Option<Executed>, batched: Option<Batched>) -> Json {
    let Some(BatchResult { step_results, step_errors }) = batched.and_then(|batched| batched.result) else {
        return json!({"result": rows(executed.and_then(|executed| executed.result).as_ref())});
    };
    let steps = 0..step_results.keys().chain(step_errors.keys()).max().map_or(0, |last| last + 1);
    json!({"result": {
        "step_results": steps.clone().map(|step| rows(step_results.get(&step))).collect::<Json>(),
        "step_errors": steps.map(|step| error(step_errors.get(&step))).collect::<Json>(),
    }})
}

pub fn pipeline_answer(bytes: &[u8]) -> Result<Json, Failure> {
    let Piped { baton, results } = Piped::decode(bytes).map_err(malformed)?;
    let result = |outcome: Outcome| {
        let response = outcome.ok.map(|ok| response(ok.execute, ok.batch));
        json!({"response": response, "error": error(outcome.error.as_ref())})
    };
    Ok(json!({"baton": baton, "results": results.into_iter().map(result).collect::<Json>()}))
}

/// The lines that a JSON cursor would have.
pub fn cursor_answer(mut bytes: &[u8]) -> Result<Vec<Json>, Failure> {
    let start = Piped::decode_length_delimited(&mut bytes).map_err(malformed)?;
    let mut lines = vec![json!({"baton": start.baton})];
    while !bytes.is_empty() {
        lines.push(match Entry::decode_length_delimited(&mut bytes).map_err(malformed)? {
            Entry { step_begin: Some(begin), .. } => json!({"type": "step_begin", "step": begin.step}),
            Entry { step_end: Some(_), .. } => json!({"type": "step_end"}),
            Entry { step_error: Some(failed), .. } => {
                json!({"type": "step_error", "step": failed.step, "error": error(failed.error.as_ref())})
            }
            Entry { row: Some(values), .. } => json!({"type": "row", "row": row(&values)}),
            Entry { error: why, .. } => json!({"type": "error", "error": error(why.as_ref())}),
        });
    }
    Ok(lines)
}

pub fn server_message(bytes: &[u8]) -> Result<Json, Failure> {
    Ok(match FromServer::decode(bytes).map_err(malformed)? {
        FromServer { ok: Some(ok), .. } => {
            json!({"request_id": ok.request_id, "response": response(ok.execute, ok.batch)})
        }
        FromServer { error: Some(failed), .. } => {
            json!({"request_id": failed.request_id, "error": error(failed.error.as_ref())})
        }
        FromServer { hello_error, .. } => {
            json!({"error": error(hello_error.and_then(|refused| refused.error).as_ref())})
        }
    })
}
