//! The management calls, and the stand-in store's controls. Only `calls` measures any of this.

use std::{
    collections::HashSet,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde_json::{Value as Json, json};

use super::http::Pool;

const PATIENCE: Duration = Duration::from_secs(300);

pub fn http_client() -> reqwest::ClientBuilder {
    reqwest::Client::builder().no_proxy().pool_max_idle_per_host(512)
}

pub struct Admin {
    http: reqwest::Client,
    gateways: Arc<Pool>,
}

impl Admin {
    pub fn new(url: &str, token: &str) -> Result<Self> {
        Self::through(Pool::new(&[url.into()], token, 0)?.into())
    }

    /// Its calls leave a gateway that the pool has found to fail.
    pub fn through(gateways: Arc<Pool>) -> Result<Self> {
        Ok(Self { http: http_client().build()?, gateways })
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("http://{}/api/v1/{path}", self.gateways.passing_address());
        self.http.request(method, url).bearer_auth(self.gateways.token())
    }

    /// Makes a call, again and again while the cluster is too busy for it.
    pub async fn call(&self, method: Method, path: &str, body: Option<Json>) -> Result<Json> {
        let start = Instant::now();
        let (mut maybe_done, mut maybe_deleted) = (false, false);
        loop {
            let request = self.request(method.clone(), path);
            let request = body.iter().fold(request, |request, body| request.json(body));
            let response = request.timeout(PATIENCE).send().await?;
            let (status, text) = (response.status(), response.text().await?);
            let was_done = status == StatusCode::CONFLICT && maybe_done
                || status == StatusCode::NOT_FOUND && maybe_deleted;
            if status.is_success() || was_done {
                return Ok(serde_json::from_str(&text).unwrap_or_default());
            }
            let passing = status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS;
            if !passing || status == StatusCode::NOT_IMPLEMENTED || start.elapsed() > PATIENCE {
                return Err(anyhow!(status).context(format!("{method} {path} gave {status}: {text}")));
            }
            maybe_done |= status.is_server_error();
            maybe_deleted |= method == Method::DELETE && text.contains("OUTCOME_UNKNOWN");
            tokio::time::sleep(Duration::from_millis(fastrand::u64(100..400))).await;
        }
    }

    pub async fn get(&self, path: &str) -> Result<Json> {
        self.call(Method::GET, path, None).await
    }

    /// Creates a database. `settings` is an object with the call's other fields.
    pub async fn create(&self, name: &str, mut settings: Json) -> Result<()> {
        settings["name"] = name.into();
        self.call(Method::POST, "databases", Some(settings)).await.map(drop)
    }

    pub async fn copy(&self, name: &str, source: &str) -> Result<()> {
        self.create(name, json!({"from": {"database": source, "copy": true}})).await
    }

    pub async fn delete(&self, name: &str) -> Result<()> {
        self.call(Method::DELETE, &format!("databases/{name}?erase=true"), None).await.map(drop)
    }

    pub async fn suspend(&self, name: &str, evict: bool) -> Result<()> {
        let path = format!("databases/{name}/suspend");
        self.call(Method::POST, &path, Some(json!({"evict": evict}))).await.map(drop)
    }

    /// Leaves it as a long sleep would. A release that doesn't know the word keeps nothing, so that is an eviction there.
    pub async fn age(&self, name: &str) -> Result<()> {
        let path = format!("databases/{name}/suspend");
        match self.call(Method::POST, &path, Some(json!({"evict": "aged"}))).await {
            Err(error) if error.downcast_ref() == Some(&StatusCode::BAD_REQUEST) => {
                self.suspend(name, true).await
            }
            answer => answer.map(drop),
        }
    }

    pub async fn import(&self, name: &str, path: &Path) -> Result<()> {
        let mut file = tokio::fs::File::open(path).await?;
        file.set_max_buf_size(1 << 20);
        let length = file.metadata().await?.len();
        let body = reqwest::Body::wrap_stream(tokio_util::io::ReaderStream::with_capacity(file, 1 << 20));
        self.import_body(name, body, length).await
    }

    pub async fn import_body(&self, name: &str, body: reqwest::Body, length: u64) -> Result<()> {
        let request = self.request(Method::PUT, &format!("databases/{name}/file"));
        let response = request.header("content-length", length).body(body).send().await?;
        let status = response.status();
        ensure!(status.is_success(), "importing {name} gave {status}: {}", response.text().await?);
        Ok(())
    }

    /// One numeric field of what a GET gives.
    pub async fn number(&self, path: &str, field: &str) -> Result<f64> {
        self.get(path).await?[field].as_f64().with_context(|| format!("{path} has no {field}"))
    }

    pub async fn names(&self, prefix: &str) -> Result<HashSet<String>> {
        let (mut names, mut after) = (HashSet::new(), String::new());
        loop {
            let page = self.get(&format!("databases?prefix={prefix}&limit=1000{after}")).await?;
            let databases = page["databases"].as_array().context("the list has no databases")?;
            names.extend(databases.iter().filter_map(|database| database["name"].as_str().map(String::from)));
            match page["next"].as_str() {
                Some(next) => after = format!("&after={next}"),
                None => return Ok(names),
            }
        }
    }
}

#[derive(Deserialize, Default, Clone, Copy)]
pub struct StoreStats {
    pub get: f64,
    pub put: f64,
    copy: f64,
    pub list: f64,
    delete: f64,
    pub bytes_in: f64,
    pub bytes_out: f64,
    #[serde(default)]
    pub objects: f64,
}

impl StoreStats {
    pub fn requests(&self) -> f64 {
        self.get + self.put + self.copy + self.list + self.delete
    }

    fn add(self, other: Self, sign: f64) -> Self {
        Self {
            get: self.get + sign * other.get,
            put: self.put + sign * other.put,
            copy: self.copy + sign * other.copy,
            list: self.list + sign * other.list,
            delete: self.delete + sign * other.delete,
            bytes_in: self.bytes_in + sign * other.bytes_in,
            bytes_out: self.bytes_out + sign * other.bytes_out,
            objects: self.objects + sign * other.objects,
        }
    }

    pub fn since(self, earlier: Self) -> Self {
        self.add(earlier, -1.0)
    }
}

/// All the stand-in store's processes; none if the cluster has a real store.
#[derive(Clone)]
pub struct Store {
    http: reqwest::Client,
    urls: Vec<String>,
}

impl Store {
    pub fn new(urls: &[String], key: Option<&str>) -> Result<Self> {
        let bearer = key.map(|key| format!("Bearer {key}").parse()).transpose()?;
        let headers = bearer.map(|value| (reqwest::header::AUTHORIZATION, value)).into_iter().collect();
        Ok(Self {
            http: http_client().default_headers(headers).build()?,
            urls: urls.iter().map(|url| url.trim_end_matches('/').into()).collect(),
        })
    }

    pub fn is_known(&self) -> bool {
        !self.urls.is_empty()
    }

    pub fn count(&self) -> usize {
        self.urls.len()
    }

    pub async fn stats(&self) -> Result<StoreStats> {
        let mut total = StoreStats::default();
        for url in &self.urls {
            let response = self.http.get(format!("{url}/_stats")).send().await?;
            total = total.add(response.error_for_status()?.json().await?, 1.0);
        }
        Ok(total)
    }

    pub async fn set_faults(&self, faults: &Json) -> Result<()> {
        for url in &self.urls {
            let request = self.http.put(format!("{url}/_faults")).timeout(Duration::from_secs(30));
            request.json(faults).send().await?.error_for_status()?;
        }
        Ok(())
    }

    /// Changes the store's faults until the guard is dropped.
    pub async fn with_faults(&self, faults: Json) -> Result<FaultsGuard> {
        let mut before = Json::Null;
        if let Some(url) = self.urls.first() {
            before = self.http.get(format!("{url}/_faults")).send().await?.error_for_status()?.json().await?;
        }
        let keys = faults.as_object().into_iter().flat_map(|faults| faults.keys());
        // Setting a latency also selects the flat profile.
        let keys = keys.map(String::as_str).chain(before.get("profile").map(|_| "profile"));
        let before = keys.map(|key| (key, before[key].clone())).collect();
        let guard = FaultsGuard(Some((self.clone(), before)));
        self.set_faults(&faults).await?;
        Ok(guard)
    }
}

#[derive(Default)]
pub struct FaultsGuard(Option<(Store, Json)>);

impl Drop for FaultsGuard {
    fn drop(&mut self) {
        let Some((store, faults)) = self.0.take() else { return };
        // Blocking is the only way to finish this when a run is interrupted.
        let runtime = tokio::runtime::Handle::current();
        let restored = tokio::task::block_in_place(|| runtime.block_on(store.set_faults(&faults)));
        // Figures taken on a store that is still fast would be false.
        restored.expect("the store's faults could not be put back");
    }
}
