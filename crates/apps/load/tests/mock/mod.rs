//! The least of the outer interface that the benchmarks need, over plain SQLite files, with ways to misbehave.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use axum::{
    Json, Router,
    body::{Body, Bytes},
    extract::{DefaultBodyLimit, Path, Query, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{get, post, put},
};
use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD as BASE64};
use parking_lot::Mutex;
use rusqlite::{Connection, types::Value as Sqlite};
use serde_json::{Value, json};

#[derive(Clone, Copy, PartialEq)]
pub enum Flaw {
    None,
    /// Refuses some requests, and hides the outcome of others. A right server may do both.
    Flaky,
    WrongText,
    /// Acknowledges some updates without making them.
    LosesUpdates,
}

pub struct Mock {
    pub url: String,
    pub faults: Mutex<Value>,
    pub suspended: Mutex<Vec<String>>,
    flaw: Flaw,
    dir: tempfile::TempDir,
    databases: Mutex<HashMap<String, Connection>>,
    requests: AtomicU64,
}

type Shared = State<Arc<Mock>>;

impl Mock {
    pub async fn start(flaw: Flaw) -> Arc<Self> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mock = Arc::new(Self {
            url: format!("http://{}", listener.local_addr().unwrap()),
            faults: json!({"latency_ms": [50, 300], "error_rate": 0.01}).into(),
            suspended: Mutex::default(),
            flaw,
            dir: tempfile::tempdir().unwrap(),
            databases: Mutex::default(),
            requests: 0.into(),
        });
        let stats =
            json!({"get": 0, "put": 0, "copy": 0, "list": 0, "delete": 0, "bytes_in": 0, "bytes_out": 0});
        let router = Router::new()
            .route("/db/{name}/v2/pipeline", post(pipeline))
            .route("/db/{name}/replica/v2/pipeline", post(pipeline))
            .route("/api/v1/nodes", get(Json(json!({"nodes": []}))))
            .route("/api/v1/databases", post(create).get(list))
            .route("/api/v1/databases/{name}", get(sizes).delete(async || StatusCode::NO_CONTENT))
            .route("/api/v1/databases/{name}/usage", get(sizes))
            .route("/api/v1/databases/{name}/file", put(import))
            .route("/api/v1/databases/{name}/suspend", post(suspend))
            .route("/api/v1/teams", post(async || "{}"))
            .route("/api/v1/teams/{name}/tokens", post(Json(json!({"token": "team"}))))
            .route("/api/v1/databases/{name}/tokens", post(Json(json!({"token": "database"}))))
            .route("/_stats", get(Json(stats)))
            .route("/_faults", get(async |mock: Shared| Json(mock.faults.lock().clone())).put(set_faults))
            .layer(DefaultBodyLimit::disable())
            .with_state(mock.clone());
        tokio::spawn(async { axum::serve(listener, router).await });
        mock
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn open(&self, name: &str) -> StatusCode {
        let connection = Connection::open(self.path(name)).unwrap();
        connection.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY").unwrap();
        match self.databases.lock().insert(name.into(), connection) {
            None => StatusCode::CREATED,
            Some(_) => StatusCode::CONFLICT,
        }
    }

    fn execute(&self, connection: &Connection, statement: &Value, misbehave: bool) -> Value {
        let sql = statement["sql"].as_str().unwrap();
        if misbehave && self.flaw == Flaw::LosesUpdates && sql.starts_with("UPDATE") {
            return json!({"rows": [], "affected_row_count": 1});
        }
        let args = statement["args"].as_array().into_iter().flatten().map(|value| {
            let text = value["value"].as_str().or(value["base64"].as_str()).unwrap();
            match value["type"].as_str().unwrap() {
                "integer" => Sqlite::Integer(text.parse().unwrap()),
                "text" => Sqlite::Text(text.into()),
                _ => Sqlite::Blob(BASE64.decode(text).unwrap()),
            }
        });
        let mut prepared = connection.prepare(sql).unwrap();
        let columns = prepared.column_count();
        let suffix = if misbehave && self.flaw == Flaw::WrongText { "!" } else { "" };
        let cell = |value| match value {
            Sqlite::Integer(number) => json!({"type": "integer", "value": number.to_string()}),
            Sqlite::Text(text) => json!({"type": "text", "value": text + suffix}),
            Sqlite::Blob(bytes) => json!({"type": "blob", "base64": BASE64.encode(bytes)}),
            _ => json!({"type": "null"}),
        };
        let rows = prepared.query_map(rusqlite::params_from_iter(args), |row| {
            (0..columns).map(|column| row.get(column).map(cell)).collect::<Result<Value, _>>()
        });
        let rows: Value = rows.unwrap().map(Result::unwrap).collect();
        json!({"rows": rows, "affected_row_count": connection.changes()})
    }
}

async fn suspend(mock: Shared, Path(name): Path<String>) -> &'static str {
    mock.suspended.lock().push(name);
    "{}"
}

async fn pipeline(mock: Shared, Path(name): Path<String>, body: Bytes) -> Response {
    let turn = mock.requests.fetch_add(1, Relaxed) % 7;
    let failure =
        |status, code| (status, Json(json!({"code": code, "message": "retry after 1 ms"}))).into_response();
    if mock.flaw == Flaw::Flaky && turn == 1 {
        return failure(StatusCode::TOO_MANY_REQUESTS, "OVERLOADED");
    }
    let (databases, body) = (mock.databases.lock(), serde_json::from_slice::<Value>(&body).unwrap());
    let execute = |holder: &Value| mock.execute(&databases[&name], &holder["stmt"], turn == 3);
    let answer = |request: &Value| {
        let result = match request["batch"]["steps"].as_array() {
            // No step fails here, so all run but the final ROLLBACK.
            Some(steps) => json!({
                "step_results": steps[..steps.len() - 1].iter().map(execute).chain([Value::Null]).collect::<Value>(),
                "step_errors": vec![Value::Null; steps.len()],
            }),
            None if request["type"] == "close" => Value::Null,
            None => execute(request),
        };
        json!({"type": "ok", "response": {"type": request["type"], "result": result}})
    };
    let results: Value = body["requests"].as_array().unwrap().iter().map(answer).collect();
    if mock.flaw == Flaw::Flaky && turn == 3 {
        return failure(StatusCode::INTERNAL_SERVER_ERROR, "OUTCOME_UNKNOWN");
    }
    // Every other answer is chunked.
    let text = json!({"baton": null, "results": results}).to_string();
    let body = match turn % 2 {
        0 => Body::from(text),
        _ => Body::from_stream(futures::stream::iter([std::io::Result::Ok(text)])),
    };
    // Right as long as each commit changes one row, as in the only run that looks at positions.
    ([("Tidewell-Position", databases[&name].total_changes())], body).into_response()
}

async fn create(mock: Shared, Json(body): Json<Value>) -> StatusCode {
    let name = body["name"].as_str().unwrap();
    if let Some(source) = body["from"]["database"].as_str() {
        std::fs::copy(mock.path(source), mock.path(name)).unwrap();
    }
    mock.open(name)
}

async fn import(mock: Shared, Path(name): Path<String>, body: Bytes) -> StatusCode {
    std::fs::write(mock.path(&name), body).unwrap();
    mock.open(&name)
}

async fn list(mock: Shared, query: Query<HashMap<String, String>>) -> Json<Value> {
    let databases = mock.databases.lock();
    let names = databases.keys().filter(|name| name.starts_with(&query["prefix"]));
    Json(json!({"databases": names.map(|name| json!({"name": name})).collect::<Value>(), "next": null}))
}

async fn sizes(mock: Shared, Path(name): Path<String>) -> Json<Value> {
    let bytes = mock.path(&name).metadata().unwrap().len();
    Json(
        json!({"size_bytes": bytes, "stored_bytes": bytes, "bytes_written": bytes, "term": 1, "uploaded_position": 0}),
    )
}

async fn set_faults(mock: Shared, Json(changes): Json<HashMap<String, Value>>) {
    changes.into_iter().for_each(|(key, value)| mock.faults.lock()[key] = value);
}
