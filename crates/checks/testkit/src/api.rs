//! The management calls.

use reqwest::{Method, RequestBuilder, Response};
use serde_json::{Value, json};

use crate::{Database, PATIENCE, eventually};

/// An error answer, of the whole request or of one statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// 200 for a statement's error, and 0 if no answer came.
    pub status: u16,
    pub code: String,
    pub message: String,
}

impl Failure {
    pub(crate) fn new(status: u16, error: &Value) -> Self {
        let field =
            |name| error[name].as_str().unwrap_or_else(|| panic!("{status}: no {name} in {error}")).into();
        Self { status, code: field("code"), message: field("message") }
    }

    /// Whether the request may have committed.
    pub fn outcome_unknown(&self) -> bool {
        self.status == 0 || self.code == "OUTCOME_UNKNOWN"
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        Self { status: 0, code: "NO_ANSWER".into(), message: format!("{error:?}") }
    }
}

pub(crate) fn http() -> reqwest::Client {
    // Loading the system's certificates is slow, and test clusters speak plain HTTP.
    reqwest::Client::builder().no_proxy().tls_certs_only([]).read_timeout(PATIENCE * 3).build().unwrap()
}

/// One gateway, and the token to show it.
#[derive(Clone, Debug)]
pub struct Api {
    pub url: String,
    pub token: String,
    http: reqwest::Client,
}

impl Api {
    pub fn new(url: &str, token: &str) -> Self {
        Self { url: url.into(), token: token.into(), http: http() }
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    /// Any request. `path` starts with a slash.
    pub fn request(&self, method: &str, path: &str) -> RequestBuilder {
        let method = Method::from_bytes(method.as_bytes()).unwrap();
        self.http.request(method, format!("{}{path}", self.url)).bearer_auth(&self.token)
    }

    /// Sends a request, and turns a status outside 2xx into its failure.
    pub async fn send(request: RequestBuilder) -> Result<Response, Failure> {
        let response = request.send().await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = response.text().await?;
        Err(Failure::new(status.as_u16(), &serde_json::from_str(&body).unwrap_or(body.into())))
    }

    /// A management call, such as `call("POST", "databases/shop/suspend", json!({}))`. Null stands for no body.
    pub async fn call(&self, method: &str, path: &str, body: Value) -> Result<Value, Failure> {
        let request = self.request(method, &format!("/api/v1/{path}"));
        let request = if body.is_null() { request } else { request.json(&body) };
        let answer = Self::send(request).await?.bytes().await?;
        Ok(if answer.is_empty() { Value::Null } else { serde_json::from_slice(&answer).unwrap() })
    }

    pub async fn get(&self, path: &str) -> Value {
        self.call("GET", path, Value::Null).await.unwrap()
    }

    pub async fn post(&self, path: &str, body: Value) -> Value {
        self.call("POST", path, body).await.unwrap()
    }

    pub fn database(&self, name: &str) -> Database {
        Database::new(self.clone(), format!("/db/{name}/"))
    }

    pub async fn create(&self, name: &str) -> Database {
        self.post("databases", json!({"name": name})).await;
        self.database(name)
    }

    pub async fn show(&self, name: &str) -> Value {
        self.get(&format!("databases/{name}")).await
    }

    /// The compute that holds its primary.
    pub async fn compute_of(&self, name: &str) -> String {
        self.show(name).await["compute"].as_str().expect("it is awake").into()
    }

    /// Waits until this many of its statements are in a state, such as `running` or `lock`.
    pub async fn until_statements(&self, name: &str, state: &str, count: usize) {
        eventually(&format!("{count} of {name}'s statements are in the state {state}"), async || {
            let list = self.get(&format!("databases/{name}/running")).await;
            list["running"].as_array().unwrap().iter().filter(|it| it["state"] == state).count() >= count
        })
        .await;
    }

    pub async fn delete(&self, name: &str) {
        self.call("DELETE", &format!("databases/{name}"), Value::Null).await.unwrap();
    }

    pub async fn erase(&self, name: &str) {
        self.call("DELETE", &format!("databases/{name}?erase=true"), Value::Null).await.unwrap();
    }

    /// Suspends the database, asking again while the answer is 503.
    pub async fn suspend(&self, name: &str) {
        self.make_idle(name, json!(false)).await;
    }

    /// The same, and makes the next wake fully cold.
    pub async fn evict(&self, name: &str) {
        self.make_idle(name, json!(true)).await;
    }

    /// The same, but leaves its foothold, up to date.
    pub async fn age(&self, name: &str) {
        self.make_idle(name, json!("aged")).await;
    }

    async fn make_idle(&self, name: &str, evict: Value) {
        let path = format!("databases/{name}/suspend");
        eventually("the database is suspended", async || {
            let answer = self.call("POST", &path, json!({"evict": evict})).await;
            answer.map_err(|failure| assert_eq!(failure.status, 503, "{failure:?}")).is_ok()
        })
        .await;
    }

    pub async fn import(&self, name: &str, file: impl Into<reqwest::Body>) -> Result<Database, Failure> {
        Self::send(self.request("PUT", &format!("/api/v1/databases/{name}/file")).body(file)).await?;
        Ok(self.database(name))
    }

    pub async fn export(&self, name: &str) -> Result<Vec<u8>, Failure> {
        let response = Self::send(self.request("GET", &format!("/api/v1/databases/{name}/file"))).await?;
        Ok(response.bytes().await?.into())
    }

    /// Whether the gateway answers, and lists the node as healthy. `None` asks about every node.
    pub async fn healthy(&self, name: Option<&str>) -> bool {
        let Ok(list) = self.call("GET", "nodes", Value::Null).await else { return false };
        let nodes = list["nodes"].as_array().unwrap().iter();
        let mut nodes = nodes.filter(|node| name.is_none_or(|name| node["name"] == name)).peekable();
        nodes.peek().is_some() && nodes.all(|node| node["healthy"] == true)
    }

    pub async fn wait_until_healthy(&self) {
        eventually("every node is healthy", async || self.healthy(None).await).await;
    }
}
