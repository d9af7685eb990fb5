//! One libSQL stream, over the pipeline, the cursor or a WebSocket.

use std::collections::BTreeSet;

use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

use super::{Client, Dialect, TIMEOUT, failure, malformed, parse, position, protobuf, send};
use crate::record::{Failure, Source};
use crate::statement::Statement;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transport {
    Pipeline,
    Cursor,
    Socket,
}

/// The answer to a request of which every statement succeeded.
#[derive(Debug)]
pub struct Answer {
    /// Each statement's first value, as text. Empty if it had none.
    pub values: Vec<String>,
    pub header: Option<u64>,
}

pub struct Stream {
    client: Client,
    path: String,
    pub source: Source,
    transport: Transport,
    baton: Value,
    socket: Option<WebSocketStream<MaybeTlsStream<TcpStream>>>,
}

/// What became of one step. `None` if it was skipped.
type Step = Option<Result<String, Failure>>;

impl Stream {
    pub fn new(client: &Client, name: &str, source: Source, transport: Transport) -> Self {
        let path = format!("/db/{name}/{}", if source == Source::Primary { "" } else { "replica/" });
        Self { client: client.clone(), path, source, transport, baton: Value::Null, socket: None }
    }

    /// Its next requests over HTTP have this token, and the same baton.
    pub fn set_token(&mut self, token: &str) {
        self.client = self.client.with_token(token);
    }

    /// Runs the statements in one request, each only if the one before succeeded. With `last`, the stream is
    /// then closed, which rolls back a transaction that is still open.
    pub async fn run(&mut self, statements: &[Statement], last: bool) -> Result<Answer, Failure> {
        let (steps, header) = self.send(statements, true, last).await?;
        // A doubt about any step is a doubt about the request.
        let failures = steps.iter().flatten().filter_map(|step| step.as_ref().err());
        if let Some(failure) = failures.min_by_key(|failure| !failure.may_have_committed()).cloned() {
            if last && self.transport == Transport::Cursor && statements.len() > 1 {
                self.close().await;
            }
            return Err(failure);
        }
        let values: Vec<String> = steps.into_iter().flatten().flatten().collect();
        match values.len() == statements.len() {
            true => Ok(Answer { values, header }),
            false => {
                Err(malformed(format!("{} of {} steps ran, and none failed", values.len(), statements.len())))
            }
        }
    }

    /// Runs the statements in one request, each whatever became of the one before, and closes the stream.
    pub async fn run_each(mut self, statements: &[Statement]) -> Vec<Result<String, Failure>> {
        let steps = self.send(statements, false, true).await.map(|(steps, _)| steps);
        let outcome = |index: usize| {
            let step = steps.as_ref().map_err(Failure::clone)?.get(index).cloned().flatten();
            step.unwrap_or_else(|| Err(malformed(format!("step {index} has no result"))))
        };
        (0..statements.len()).map(outcome).collect()
    }

    /// Runs a query in a cursor, and reads none of its rows until `stall` is over. Gives the last row's value.
    pub async fn run_slowly(
        &mut self,
        query: &Statement,
        stall: impl Future<Output = ()>,
    ) -> Result<String, Failure> {
        let steps = self.cursor(json!({"steps": [{"stmt": query.json()}]}), 1, stall).await?;
        only(steps)
    }

    /// Deals the statements out to `streams` streams of one socket, and sends all before it reads any answer. Each
    /// one's index and outcome go to `answered` as soon as they are known.
    pub async fn volley(
        mut self,
        statements: &[Statement],
        streams: usize,
        mut answered: impl FnMut(usize, Result<String, Failure>),
    ) {
        let mut waiting: BTreeSet<usize> = (0..statements.len()).collect();
        let exchange = async {
            self.connect(streams).await?;
            for (index, statement) in statements.iter().enumerate() {
                let request =
                    json!({"type": "execute", "stream_id": index % streams, "stmt": statement.json()});
                self.transmit(json!({"type": "request", "request_id": index + 1, "request": request}))
                    .await?;
            }
            while !waiting.is_empty() {
                let message = self.receive().await?;
                match message["request_id"].as_i64().filter(|id| *id > 0).map(|id| id as usize - 1) {
                    Some(index) if waiting.remove(&index) => answered(index, steps(&message).and_then(only)),
                    None if message["error"].is_null() => {}
                    None => return Err(failure(200, &message["error"])),
                    Some(_) => return Err(malformed(format!("nobody waits for {message}"))),
                }
            }
            Ok(())
        };
        let late = |late| Err(Failure::local(Failure::NO_ANSWER, late));
        if let Err(failure) = tokio::time::timeout(TIMEOUT, exchange).await.unwrap_or_else(late) {
            waiting.into_iter().for_each(|index| answered(index, Err(failure.clone())));
        }
    }

    async fn send(
        &mut self,
        statements: &[Statement],
        chained: bool,
        last: bool,
    ) -> Result<(Vec<Step>, Option<u64>), Failure> {
        let step = |(index, statement): (usize, &Statement)| {
            let before = index.checked_sub(1).filter(|_| chained);
            json!({"condition": before.map(|step| json!({"type": "ok", "step": step})), "stmt": statement.json()})
        };
        let batch = json!({"steps": statements.iter().enumerate().map(step).collect::<Value>()});
        let execute = |statement: &Statement| json!({"type": "execute", "stmt": statement.json()});
        let request = match statements {
            [only] => execute(only),
            _ => json!({"type": "batch", "batch": batch}),
        };
        let whole = chained && last && self.baton.is_null();
        match self.transport {
            Transport::Pipeline if whole && self.client.dialect == Dialect::Version1 => {
                self.version_1(request).await
            }
            Transport::Pipeline if chained => self.pipeline(vec![request], last).await,
            Transport::Pipeline => self.pipeline(statements.iter().map(execute).collect(), last).await,
            Transport::Cursor => Ok((self.cursor(batch, statements.len(), async {}).await?, None)),
            Transport::Socket => {
                let answer = tokio::time::timeout(TIMEOUT, self.exchange(request)).await;
                Ok((answer.map_err(|late| Failure::local(Failure::NO_ANSWER, late))??, None))
            }
        }
    }

    /// Asks once for the stream to be closed.
    pub async fn close(&mut self) {
        self.socket = None;
        if !self.baton.is_null() {
            let _ =
                self.post("pipeline", json!({"baton": self.baton, "requests": [{"type": "close"}]})).await;
        }
    }

    async fn post(&self, endpoint: &str, body: Value) -> Result<reqwest::Response, Failure> {
        match self.is_protobuf() {
            true => self.post_bytes(&format!("v3-protobuf/{endpoint}"), protobuf::request(&body)).await,
            false => self.post_bytes(&format!("v3/{endpoint}"), body.to_string().into()).await,
        }
    }

    fn is_protobuf(&self) -> bool {
        self.client.dialect == Dialect::Protobuf
    }

    async fn post_bytes(&self, endpoint: &str, body: Vec<u8>) -> Result<reqwest::Response, Failure> {
        let mut request = self.client.request("POST", &format!("{}{endpoint}", self.path)).body(body);
        if let Source::Replica { min_position: Some(position) } = self.source {
            request = request.header("Tidewell-Min-Position", position);
        }
        send(request).await
    }

    async fn version_1(&self, request: Value) -> Result<(Vec<Step>, Option<u64>), Failure> {
        let endpoint = if request["type"] == "batch" { "v1/batch" } else { "v1/execute" };
        let response = self.post_bytes(endpoint, request.to_string().into()).await.map_err(|failure| {
            // What a pipeline gives as a statement's error has status 400 here.
            let of_statement = failure.code.starts_with("SQL") || failure.code == "TRANSACTION_ABORTED";
            Failure {
                status: if of_statement && failure.status == 400 { 200 } else { failure.status },
                ..failure
            }
        })?;
        let header = position(&response)?;
        Ok((steps(&json!({"response": parse(&response.bytes().await?)?}))?, Some(header)))
    }

    async fn pipeline(
        &mut self,
        mut requests: Vec<Value>,
        last: bool,
    ) -> Result<(Vec<Step>, Option<u64>), Failure> {
        let count = requests.len();
        requests.extend(last.then(|| json!({"type": "close"})));
        let response = self.post("pipeline", json!({"baton": self.baton, "requests": requests})).await?;
        let header = position(&response)?;
        let body = response.bytes().await?;
        let mut body = if self.is_protobuf() { protobuf::pipeline_answer(&body) } else { parse(&body) }?;
        self.baton = body["baton"].take();
        let results: Result<Vec<_>, _> = (0..count).map(|index| steps(&body["results"][index])).collect();
        Ok((results?.concat(), Some(header)))
    }

    async fn cursor(
        &mut self,
        batch: Value,
        count: usize,
        stall: impl Future<Output = ()>,
    ) -> Result<Vec<Step>, Failure> {
        let response = self.post("cursor", json!({"baton": self.baton, "batch": batch})).await?;
        stall.await;
        let lines = match self.is_protobuf() {
            true => protobuf::cursor_answer(&response.bytes().await?),
            false => response.text().await?.lines().map(|line| parse(line.as_bytes())).collect(),
        };
        let mut lines = lines?.into_iter();
        self.baton = lines.next().ok_or_else(|| malformed("an empty cursor"))?["baton"].take();
        let mut steps = vec![None; count];
        let (mut open, mut value) = (None, String::new());
        for entry in lines {
            let index = entry["step"].as_u64().map(|step| step as usize).filter(|step| *step < count);
            match (entry["type"].as_str().unwrap_or_default(), open, index) {
                ("step_begin", None, Some(_)) => (open, value) = (index, String::new()),
                ("row", Some(_), _) => value = text(&entry["row"][0]),
                ("step_end", Some(step), _) => (steps[step], open) = (Some(Ok(value.clone())), None),
                ("step_error", _, Some(step)) => {
                    (steps[step], open) = (Some(Err(failure(200, &entry["error"]))), None);
                }
                ("error", ..) => {
                    let rest = || Some(Err(failure(200, &entry["error"])));
                    return Ok(steps.into_iter().map(|step| step.or_else(rest)).collect());
                }
                _ => return Err(malformed(entry)),
            }
        }
        // Some clients take a body that ends inside a step for a success.
        open.map_or(Ok(steps), |_| Err(malformed("a cursor ended cleanly in the middle of a step")))
    }

    async fn exchange(&mut self, mut request: Value) -> Result<Vec<Step>, Failure> {
        if self.socket.is_none() {
            self.connect(1).await?;
        }
        request["stream_id"] = 0.into();
        self.transmit(json!({"type": "request", "request_id": 1, "request": request})).await?;
        loop {
            let message = self.receive().await?;
            if !message["error"].is_null() {
                return Err(failure(200, &message["error"]));
            } else if message["request_id"] == 1 {
                return steps(&message);
            }
        }
    }

    /// Opens a socket, with streams numbered from 0. The requests for those have ids of 0 and below.
    async fn connect(&mut self, streams: usize) -> Result<(), Failure> {
        let mut upgrade =
            self.client.url(&self.path).replacen("http", "ws", 1).into_client_request().unwrap();
        let protocol = if self.is_protobuf() { "hrana3-protobuf" } else { "hrana3" };
        upgrade.headers_mut().insert("Sec-WebSocket-Protocol", protocol.parse().unwrap());
        let connected = tokio_tungstenite::connect_async_with_config(upgrade, None, true).await;
        self.socket = Some(connected.map_err(|error| Failure::local(Failure::NOT_SENT, error))?.0);
        self.transmit(json!({"type": "hello", "jwt": self.client.token})).await?;
        for stream in 0..streams as i64 {
            let open = json!({"type": "open_stream", "stream_id": stream});
            self.transmit(json!({"type": "request", "request_id": -stream, "request": open})).await?;
        }
        Ok(())
    }

    async fn transmit(&mut self, message: Value) -> Result<(), Failure> {
        let message = match self.is_protobuf() {
            true => Message::binary(protobuf::client_message(&message)),
            false => Message::text(message.to_string()),
        };
        let sent = self.socket.as_mut().unwrap().send(message).await;
        sent.map_err(|error| Failure::local(Failure::NO_ANSWER, error))
    }

    async fn receive(&mut self) -> Result<Value, Failure> {
        while let Some(message) = self.socket.as_mut().unwrap().next().await {
            match message.map_err(|error| Failure::local(Failure::NO_ANSWER, error))? {
                Message::Text(text) => return parse(text.as_bytes()),
                Message::Binary(bytes) => return protobuf::server_message(&bytes),
                _ => {}
            }
        }
        Err(Failure::local(Failure::NO_ANSWER, "the socket closed"))
    }
}

fn only(steps: Vec<Step>) -> Result<String, Failure> {
    steps.into_iter().flatten().next().unwrap_or_else(|| Err(malformed("a statement has no result")))
}

/// Reads the result of an `execute` or a `batch`.
fn steps(answer: &Value) -> Result<Vec<Step>, Failure> {
    let step = |(result, error): (&Value, &Value)| match (result, error) {
        (Value::Null, Value::Null) => None,
        (_, Value::Null) => Some(Ok(text(&result["rows"][0][0]))),
        _ => Some(Err(failure(200, error))),
    };
    let result = &answer["response"]["result"];
    match (result["step_results"].as_array(), result["step_errors"].as_array()) {
        (Some(results), Some(errors)) => Ok(results.iter().zip(errors).map(step).collect()),
        _ => step((result, &answer["error"])).map(|step| vec![Some(step)]).ok_or_else(|| malformed(answer)),
    }
}

fn text(value: &Value) -> String {
    value["value"].as_str().unwrap_or_default().into()
}
