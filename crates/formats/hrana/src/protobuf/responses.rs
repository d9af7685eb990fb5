//! What the server sends. A field without a tag takes the number after the one before it, starting from 1.

use std::fmt::Debug;

use prost::{Message, Oneof};

use super::{Value, ValueKind};
use crate::{PipelineResponse, SocketResponse, StreamResponse as Response};

fn each<T, M: From<T>>(items: Vec<T>) -> Vec<M> {
    items.into_iter().map(M::from).collect()
}

impl From<crate::Value> for Value {
    fn from(value: crate::Value) -> Self {
        let kind = match value {
            crate::Value::Null => ValueKind::Null(()),
            crate::Value::Integer(integer) => ValueKind::Integer(integer),
            crate::Value::Float(float) => ValueKind::Float(float),
            crate::Value::Text(text) => ValueKind::Text(text),
            crate::Value::Blob(blob) => ValueKind::Blob(blob),
        };
        Self { kind: Some(kind) }
    }
}

#[derive(Message)]
struct Error {
    #[prost(string)]
    message: String,
    #[prost(string, optional)]
    code: Option<String>,
    /// Not in the protocol, whose decoders skip it.
    #[prost(string, optional)]
    extended_code: Option<String>,
}

impl From<crate::Error> for Error {
    fn from(error: crate::Error) -> Self {
        let mut message = error.text().into_owned();
        // A client must tell a conflict from a wait for the lock, whatever its decoder keeps.
        if let Some(conflict @ "SQLITE_BUSY_SNAPSHOT") = error.extended_code.as_deref() {
            message = format!("{message} ({conflict})");
        }
        Self { message, code: Some(error.code), extended_code: error.extended_code }
    }
}

/// Also stands for a described column, and a described parameter, which has no type.
#[derive(Message)]
struct Col {
    #[prost(string, optional)]
    name: Option<String>,
    #[prost(string, optional)]
    decltype: Option<String>,
}

impl From<crate::Col> for Col {
    fn from(crate::Col { name, decltype }: crate::Col) -> Self {
        Self { name, decltype }
    }
}

#[derive(Message)]
struct Row {
    #[prost(message, repeated)]
    values: Vec<Value>,
}

impl From<Vec<crate::Value>> for Row {
    fn from(values: Vec<crate::Value>) -> Self {
        Self { values: each(values) }
    }
}

#[derive(Message)]
struct StmtResult {
    #[prost(message, repeated)]
    cols: Vec<Col>,
    #[prost(message, repeated)]
    rows: Vec<Row>,
    #[prost(uint64)]
    affected_row_count: u64,
    #[prost(sint64, optional)]
    last_insert_rowid: Option<i64>,
}

impl From<crate::StmtResult> for StmtResult {
    fn from(
        crate::StmtResult { cols, rows, affected_row_count, last_insert_rowid, .. }: crate::StmtResult,
    ) -> Self {
        Self { cols: each(cols), rows: each(rows), affected_row_count, last_insert_rowid }
    }
}

#[derive(Message)]
struct BatchResult {
    #[prost(message, repeated)]
    step_results: Vec<OfStep<StmtResult>>,
    #[prost(message, repeated)]
    step_errors: Vec<OfStep<Error>>,
}

/// A map's entry. A real map would leave out a value that is empty, and clients take that for a skipped step.
#[derive(Message)]
struct OfStep<M: Message + Default + Debug> {
    #[prost(uint32, required)]
    step: u32,
    #[prost(message, required)]
    value: M,
}

fn by_step<T, M: Message + Default + Debug + From<T>>(steps: Vec<Option<T>>) -> Vec<OfStep<M>> {
    (0..).zip(steps).filter_map(|(step, value)| Some(OfStep { step, value: value?.into() })).collect()
}

#[derive(Message)]
struct DescribeResult {
    #[prost(message, repeated)]
    params: Vec<Col>,
    #[prost(message, repeated)]
    cols: Vec<Col>,
    #[prost(bool)]
    is_explain: bool,
    #[prost(bool)]
    is_readonly: bool,
}

/// Stands for every message whose only field is a `result`.
#[derive(Message)]
struct Holds<M: Message + Default + Debug> {
    #[prost(message, required)]
    result: M,
}

#[derive(Message)]
struct Autocommit {
    #[prost(bool)]
    is_autocommit: bool,
}

#[derive(Message)]
pub struct Pipeline {
    #[prost(string, optional)]
    pub baton: Option<String>,
    #[prost(string, optional)]
    pub base_url: Option<String>,
    #[prost(message, repeated)]
    pub results: Vec<StreamResult>,
}

#[derive(Message)]
pub struct StreamResult {
    #[prost(message, optional)]
    ok: Option<StreamResponse>,
    #[prost(message, optional)]
    error: Option<Error>,
}

#[derive(Message)]
struct StreamResponse {
    #[prost(oneof = "StreamKind", tags = "1, 2, 3, 4, 5, 6, 7, 8")]
    kind: Option<StreamKind>,
}

#[derive(Oneof)]
enum StreamKind {
    #[prost(message, tag = 1)]
    Close(()),
    #[prost(message, tag = 2)]
    Execute(Holds<StmtResult>),
    #[prost(message, tag = 3)]
    Batch(Holds<BatchResult>),
    #[prost(message, tag = 4)]
    Sequence(()),
    #[prost(message, tag = 5)]
    Describe(Holds<DescribeResult>),
    #[prost(message, tag = 6)]
    StoreSql(()),
    #[prost(message, tag = 7)]
    CloseSql(()),
    #[prost(message, tag = 8)]
    GetAutocommit(Autocommit),
}

impl From<Response> for StreamKind {
    fn from(response: Response) -> Self {
        match response {
            Response::Close => Self::Close(()),
            Response::Execute { result } => Self::Execute(Holds { result: result.into() }),
            Response::Batch { result } => {
                let (step_results, step_errors) = (by_step(result.step_results), by_step(result.step_errors));
                Self::Batch(Holds { result: BatchResult { step_results, step_errors } })
            }
            Response::Sequence => Self::Sequence(()),
            Response::Describe {
                result: crate::DescribeResult { params, cols, is_explain, is_readonly },
            } => {
                let params =
                    params.into_iter().map(|param| Col { name: param.name, decltype: None }).collect();
                Self::Describe(Holds {
                    result: DescribeResult { params, cols: each(cols), is_explain, is_readonly },
                })
            }
            Response::StoreSql => Self::StoreSql(()),
            Response::CloseSql => Self::CloseSql(()),
            Response::GetAutocommit { is_autocommit } => Self::GetAutocommit(Autocommit { is_autocommit }),
        }
    }
}

impl From<PipelineResponse> for Pipeline {
    fn from(PipelineResponse { baton, base_url, results }: PipelineResponse) -> Self {
        let result = |result: crate::StreamResult| match result.into_result() {
            Ok(response) => {
                StreamResult { ok: Some(StreamResponse { kind: Some(response.into()) }), error: None }
            }
            Err(error) => StreamResult { ok: None, error: Some(error.into()) },
        };
        Self { baton, base_url, results: results.into_iter().map(result).collect() }
    }
}

#[derive(Message)]
pub struct CursorEntry {
    #[prost(oneof = "EntryKind", tags = "1, 2, 3, 4, 5")]
    kind: Option<EntryKind>,
}

#[derive(Oneof)]
enum EntryKind {
    #[prost(message, tag = 1)]
    StepBegin(StepBegin),
    #[prost(message, tag = 2)]
    StepEnd(StepEnd),
    #[prost(message, tag = 3)]
    StepError(OfStep<Error>),
    #[prost(message, tag = 4)]
    Row(Row),
    #[prost(message, tag = 5)]
    Error(Error),
}

#[derive(Message)]
struct StepBegin {
    #[prost(uint32, required)]
    step: u32,
    #[prost(message, repeated)]
    cols: Vec<Col>,
}

#[derive(Message)]
struct StepEnd {
    #[prost(uint64)]
    affected_row_count: u64,
    #[prost(sint64, optional)]
    last_insert_rowid: Option<i64>,
}

impl From<crate::CursorEntry> for CursorEntry {
    fn from(entry: crate::CursorEntry) -> Self {
        use crate::CursorEntry as Entry;
        let kind = match entry {
            Entry::StepBegin { step, cols } => EntryKind::StepBegin(StepBegin { step, cols: each(cols) }),
            Entry::Row { row } => EntryKind::Row(row.into()),
            Entry::StepEnd { affected_row_count, last_insert_rowid } => {
                EntryKind::StepEnd(StepEnd { affected_row_count, last_insert_rowid })
            }
            Entry::StepError { step, error } => EntryKind::StepError(OfStep { step, value: error.into() }),
            Entry::Error { error } => EntryKind::Error(error.into()),
        };
        Self { kind: Some(kind) }
    }
}

#[derive(Message)]
pub struct ServerMessage {
    #[prost(oneof = "ServerKind", tags = "1, 2, 3, 4")]
    kind: Option<ServerKind>,
}

#[derive(Oneof)]
enum ServerKind {
    #[prost(message, tag = 1)]
    HelloOk(()),
    #[prost(message, tag = 2)]
    HelloError(Holds<Error>),
    #[prost(message, tag = 3)]
    ResponseOk(ResponseOk),
    #[prost(message, tag = 4)]
    ResponseError(ResponseError),
}

#[derive(Message)]
struct ResponseOk {
    #[prost(int32)]
    request_id: i32,
    #[prost(oneof = "SocketKind", tags = "2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13")]
    kind: Option<SocketKind>,
}

#[derive(Message)]
struct ResponseError {
    #[prost(int32)]
    request_id: i32,
    #[prost(message, required)]
    error: Error,
}

#[derive(Oneof)]
enum SocketKind {
    #[prost(message, tag = 2)]
    OpenStream(()),
    #[prost(message, tag = 3)]
    CloseStream(()),
    #[prost(message, tag = 4)]
    Execute(Holds<StmtResult>),
    #[prost(message, tag = 5)]
    Batch(Holds<BatchResult>),
    #[prost(message, tag = 6)]
    OpenCursor(()),
    #[prost(message, tag = 7)]
    CloseCursor(()),
    #[prost(message, tag = 8)]
    FetchCursor(Fetched),
    #[prost(message, tag = 9)]
    Sequence(()),
    #[prost(message, tag = 10)]
    Describe(Holds<DescribeResult>),
    #[prost(message, tag = 11)]
    StoreSql(()),
    #[prost(message, tag = 12)]
    CloseSql(()),
    #[prost(message, tag = 13)]
    GetAutocommit(Autocommit),
}

#[derive(Message)]
struct Fetched {
    #[prost(message, repeated)]
    entries: Vec<CursorEntry>,
    #[prost(bool)]
    done: bool,
}

impl From<SocketResponse> for SocketKind {
    fn from(response: SocketResponse) -> Self {
        match response {
            SocketResponse::OpenStream => Self::OpenStream(()),
            SocketResponse::CloseStream => Self::CloseStream(()),
            SocketResponse::OpenCursor => Self::OpenCursor(()),
            SocketResponse::FetchCursor { entries, done } => {
                Self::FetchCursor(Fetched { entries: each(entries), done })
            }
            SocketResponse::CloseCursor => Self::CloseCursor(()),
            SocketResponse::Shared(response) => match response.into() {
                StreamKind::Close(()) => Self::CloseStream(()),
                StreamKind::Execute(result) => Self::Execute(result),
                StreamKind::Batch(result) => Self::Batch(result),
                StreamKind::Sequence(()) => Self::Sequence(()),
                StreamKind::Describe(result) => Self::Describe(result),
                StreamKind::StoreSql(()) => Self::StoreSql(()),
                StreamKind::CloseSql(()) => Self::CloseSql(()),
                StreamKind::GetAutocommit(result) => Self::GetAutocommit(result),
            },
        }
    }
}

impl From<crate::ServerMessage> for ServerMessage {
    fn from(message: crate::ServerMessage) -> Self {
        use crate::ServerMessage as Sent;
        let kind = match message {
            Sent::HelloOk => ServerKind::HelloOk(()),
            Sent::HelloError { error } => ServerKind::HelloError(Holds { result: error.into() }),
            Sent::ResponseOk { request_id, response } => {
                ServerKind::ResponseOk(ResponseOk { request_id, kind: Some(response.into()) })
            }
            Sent::ResponseError { request_id, error } => {
                ServerKind::ResponseError(ResponseError { request_id, error: error.into() })
            }
        };
        Self { kind: Some(kind) }
    }
}
