//! The HTTP pipeline: requests that run in order on one stream, with one result for each.

use serde::{Deserialize, Serialize};

use crate::json::required;
use crate::{
    Batch, BatchResult, Col, Condition, DescribeParam, DescribeResult, Error, Stmt, StmtResult, Value, code,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PipelineRequest {
    pub baton: Option<String>,
    pub requests: Vec<StreamRequest>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PipelineResponse {
    pub baton: Option<String>,
    pub base_url: Option<String>,
    pub results: Vec<StreamResult>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", try_from = "FlatRequest")]
pub enum StreamRequest {
    Execute { stmt: Stmt },
    Batch { batch: Batch },
    Sequence { sql: Option<String>, sql_id: Option<i32> },
    Describe { sql: Option<String>, sql_id: Option<i32> },
    StoreSql { sql_id: i32, sql: String },
    CloseSql { sql_id: i32 },
    GetAutocommit,
    Close,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", try_from = "FlatResponse")]
pub enum StreamResponse {
    Execute { result: StmtResult },
    Batch { result: BatchResult },
    Sequence,
    Describe { result: DescribeResult },
    StoreSql,
    CloseSql,
    GetAutocommit { is_autocommit: bool },
    Close,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", try_from = "FlatResult")]
pub enum StreamResult {
    Ok { response: StreamResponse },
    Error { error: Error },
}

impl PipelineRequest {
    /// Finds the protocol violations that must refuse the whole body before any of it runs.
    pub fn validate(&self) -> Result<(), Error> {
        self.requests.iter().enumerate().try_for_each(|(index, request)| match request {
            StreamRequest::Batch { batch } => batch.validate(),
            StreamRequest::Close if index + 1 < self.requests.len() => {
                Err(Error::new(code::PROTOCOL_ERROR, "a request follows `close`"))
            }
            _ => Ok(()),
        })
    }
}

/// Whether this is how the Rust and Python clients send a script. They show only its first error, and not whose it is.
pub fn is_script_in_a_batch(requests: &[StreamRequest]) -> bool {
    let [StreamRequest::Batch { batch }, StreamRequest::GetAutocommit, ..] = requests else { return false };
    (0..).zip(batch.steps.iter().skip(1)).all(|(step, next)| next.condition == Some(Condition::Ok { step }))
}

impl StreamResult {
    pub fn into_result(self) -> Result<StreamResponse, Error> {
        match self {
            Self::Ok { response } => Ok(response),
            Self::Error { error } => Err(error),
        }
    }
}

impl From<Result<StreamResponse, Error>> for StreamResult {
    fn from(result: Result<StreamResponse, Error>) -> Self {
        result.map_or_else(|error| Self::Error { error }, |response| Self::Ok { response })
    }
}

/// The `type` of a request, and of its response.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    Execute,
    Batch,
    Sequence,
    Describe,
    StoreSql,
    CloseSql,
    GetAutocommit,
    Close,
}

#[derive(Deserialize)]
struct FlatRequest {
    r#type: RequestKind,
    stmt: Option<Stmt>,
    batch: Option<Batch>,
    sql: Option<String>,
    sql_id: Option<i32>,
}

impl TryFrom<FlatRequest> for StreamRequest {
    type Error = String;

    fn try_from(FlatRequest { r#type, stmt, batch, sql, sql_id }: FlatRequest) -> Result<Self, String> {
        Ok(match r#type {
            RequestKind::Execute => Self::Execute { stmt: required(stmt, "stmt")? },
            RequestKind::Batch => Self::Batch { batch: required(batch, "batch")? },
            RequestKind::Sequence => Self::Sequence { sql, sql_id },
            RequestKind::Describe => Self::Describe { sql, sql_id },
            RequestKind::StoreSql => {
                Self::StoreSql { sql_id: required(sql_id, "sql_id")?, sql: required(sql, "sql")? }
            }
            RequestKind::CloseSql => Self::CloseSql { sql_id: required(sql_id, "sql_id")? },
            RequestKind::GetAutocommit => Self::GetAutocommit,
            RequestKind::Close => Self::Close,
        })
    }
}

#[derive(Deserialize)]
struct FlatResponse {
    r#type: RequestKind,
    result: Option<AnyResult>,
    is_autocommit: Option<bool>,
}

/// The fields of all three kinds of `result`, since the type that tells them apart may come later.
#[derive(Default, Deserialize)]
#[serde(default)]
struct AnyResult {
    cols: Vec<Col>,
    rows: Vec<Vec<Value>>,
    affected_row_count: u64,
    #[serde(with = "crate::json::rowid")]
    last_insert_rowid: Option<i64>,
    rows_read: u64,
    rows_written: u64,
    query_duration_ms: f64,
    step_results: Vec<Option<StmtResult>>,
    step_errors: Vec<Option<Error>>,
    params: Vec<DescribeParam>,
    is_explain: bool,
    is_readonly: bool,
}

impl TryFrom<FlatResponse> for StreamResponse {
    type Error = String;

    fn try_from(flat: FlatResponse) -> Result<Self, String> {
        let any = || required(flat.result, "result");
        Ok(match flat.r#type {
            RequestKind::Execute => {
                let any = any()?;
                let result = StmtResult {
                    cols: any.cols,
                    rows: any.rows,
                    affected_row_count: any.affected_row_count,
                    last_insert_rowid: any.last_insert_rowid,
                    rows_read: any.rows_read,
                    rows_written: any.rows_written,
                    query_duration_ms: any.query_duration_ms,
                };
                Self::Execute { result }
            }
            RequestKind::Batch => {
                let AnyResult { step_results, step_errors, .. } = any()?;
                Self::Batch { result: BatchResult { step_results, step_errors } }
            }
            RequestKind::Describe => {
                let AnyResult { params, cols, is_explain, is_readonly, .. } = any()?;
                Self::Describe { result: DescribeResult { params, cols, is_explain, is_readonly } }
            }
            RequestKind::Sequence => Self::Sequence,
            RequestKind::StoreSql => Self::StoreSql,
            RequestKind::CloseSql => Self::CloseSql,
            RequestKind::GetAutocommit => {
                Self::GetAutocommit { is_autocommit: required(flat.is_autocommit, "is_autocommit")? }
            }
            RequestKind::Close => Self::Close,
        })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ResultKind {
    Ok,
    Error,
}

#[derive(Deserialize)]
struct FlatResult {
    r#type: ResultKind,
    response: Option<StreamResponse>,
    error: Option<Error>,
}

impl TryFrom<FlatResult> for StreamResult {
    type Error = String;

    fn try_from(flat: FlatResult) -> Result<Self, String> {
        Ok(match flat.r#type {
            ResultKind::Ok => Self::Ok { response: required(flat.response, "response")? },
            ResultKind::Error => Self::Error { error: required(flat.error, "error")? },
        })
    }
}
