//! Finds a cluster, and makes calls to it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use reqwest::header::HeaderMap;
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde_json::Value;
use tidewell_hrana::code;

use crate::manifest::{DEFAULT_DIR, Manifest};

const TOKEN_VARIABLE: &str = "TIDEWELL_TOKEN";
const CONNECT_TIME: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Target {
    /// A local cluster's folder [default: TIDEWELL_DIR, or tidewell-data here or in a folder above]
    #[arg(long, global = true, conflicts_with = "url")]
    dir: Option<PathBuf>,
    /// Any cluster's gateway, with a token in TIDEWELL_TOKEN [default: TIDEWELL_URL]
    #[arg(long, global = true)]
    url: Option<String>,
    /// For the admin: only this team's databases. Each name then means NAME.TEAM
    #[arg(long, global = true, value_name = "NAME")]
    team: Option<String>,
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

impl Target {
    /// An option outranks either variable, so that `--dir` never reaches the cluster of an exported URL.
    fn url(&self) -> Option<String> {
        self.url.clone().or_else(|| variable("TIDEWELL_URL").filter(|_| self.dir.is_none()))
    }

    /// The local cluster's folder, unless another cluster is meant.
    pub fn local_dir(&self) -> Result<Option<PathBuf>> {
        if self.url().is_some() {
            return Ok(None);
        }
        if let Some(dir) = self.dir.clone().or_else(|| variable("TIDEWELL_DIR").map(PathBuf::from)) {
            return Ok(Some(dir));
        }
        let here = std::env::current_dir()?;
        let mut candidates = here.ancestors().flat_map(|folder| [folder.join(DEFAULT_DIR), folder.into()]);
        let found = candidates.find(|dir| is_own(&Manifest::path(dir)));
        found
            .map(Some)
            .context("no cluster is running here: start one with `tidewell up`, or give --dir or --url")
    }

    pub fn connect(&self) -> Result<Client> {
        let token = variable(TOKEN_VARIABLE);
        // A gateway gives HTTP/2 a small window, which would slow an import from far away.
        let mut http = reqwest::Client::builder().http1_only().connect_timeout(CONNECT_TIME);
        let (url, token) = match self.local_dir()? {
            Some(dir) => {
                let Manifest { url, admin_token, .. } = Manifest::load(&dir)?;
                http = http.no_proxy();
                (url, token.unwrap_or(admin_token))
            }
            None => {
                let url = self.url().unwrap_or_default().trim().replacen("libsql://", "https://", 1);
                (url, token.with_context(|| format!("--url needs a token in {TOKEN_VARIABLE}"))?)
            }
        };
        let parsed = Url::parse(&url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let base = parsed.with_context(|| format!("{url} is not an http:// or https:// URL"))?;
        if let Some((gateway, _)) = base.as_str().split_once("/db/").filter(|_| base.path().contains("/db/"))
        {
            bail!("{url} is one database's URL: give the cluster's, which is {gateway}");
        }
        if base.scheme() == "http" {
            // The system's certificates are slow to load, and a bare container has none.
            http = http.tls_certs_only([]);
        }
        Ok(Client {
            base,
            token: token.trim().into(),
            http: http.build()?,
            headers: HeaderMap::new(),
            team: self.team.clone(),
        })
    }
}

/// Someone else's file in a shared folder above this one mustn't decide where our data goes.
fn is_own(path: &Path) -> bool {
    use std::os::unix::fs::MetadataExt;
    path.metadata().is_ok_and(|file| file.uid() == nix::unistd::geteuid().as_raw())
}

/// The failure of a request that never left, or that the cluster itself turned down.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(String, Option<StatusCode>);

impl Refused {
    pub fn is_not_found(error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref(), Some(Self(_, Some(StatusCode::NOT_FOUND))))
    }
}

#[derive(Clone)]
pub struct Client {
    base: Url,
    token: String,
    http: reqwest::Client,
    /// Sent with every request.
    headers: HeaderMap,
    pub team: Option<String>,
}

impl Client {
    /// A database's name, with that of `--team` unless it has a team's already.
    pub fn full_name(&self, name: &str) -> String {
        tidewell_wire::names::join(name, self.team.as_deref().filter(|_| !name.contains('.')))
    }

    /// Each segment is escaped, so a name can't reach another path.
    pub fn url(&self, segments: &[&str]) -> Result<Url> {
        if let Some(dots) = segments.iter().find(|segment| matches!(**segment, "." | "..")) {
            bail!("{dots} is not a valid name");
        }
        let name_at = match segments {
            ["db", ..] => Some(1),
            ["api", "v1", "databases", ..] => Some(3),
            _ => None,
        };
        let segments = segments
            .iter()
            .enumerate()
            .map(|(at, &it)| if Some(at) == name_at { self.full_name(it) } else { it.into() });
        let mut url = self.base.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(segments);
        Ok(url)
    }

    pub fn request(&self, method: Method, segments: &[&str]) -> Result<RequestBuilder> {
        Ok(self
            .http
            .request(method, self.url(segments)?)
            .headers(self.headers.clone())
            .bearer_auth(&self.token))
    }

    /// A client whose calls reach the database that has this name now, and no later one, however long they are held up.
    pub async fn bound_to(&self, name: &str) -> Result<Self> {
        let (shown, mut bound) = (self.get(&["databases", name]).await?, self.clone());
        bound
            .headers
            .insert("tidewell-database-id", shown["id"].as_str().context("the answer has no id")?.parse()?);
        Ok(bound)
    }

    /// A management call, by its path below `/api/v1/`.
    pub fn api(&self, method: Method, path: &[&str]) -> Result<RequestBuilder> {
        anyhow::ensure!(!path.contains(&""), "a name can't be empty");
        self.request(method, &[&["api", "v1"], path].concat())
    }

    /// Sends a request, and turns a refusal into an error with the server's own words.
    pub async fn send(&self, request: RequestBuilder) -> Result<Response> {
        let response = request.send().await.map_err(|error| {
            let is_unsent = error.is_connect();
            let failure = format!("{}: {}", self.base, anyhow!(error).root_cause());
            match is_unsent {
                true => Refused(format!("can't reach {failure}"), None).into(),
                false => anyhow!("got no answer from {failure}"),
            }
        })?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body: Value = response.json().await.unwrap_or_default();
        match body["message"].as_str() {
            Some(message) if body["code"].as_str().is_some_and(|code| code != code::OUTCOME_UNKNOWN) => {
                bail!(Refused(message.into(), Some(status)))
            }
            Some(message) => bail!("{message}"),
            None => bail!("{} answered {status}", self.base),
        }
    }

    pub async fn json(&self, request: RequestBuilder) -> Result<Value> {
        let body = self.send(request).await?.bytes().await?;
        Ok(if body.is_empty() { Value::Object(Default::default()) } else { serde_json::from_slice(&body)? })
    }

    pub async fn get(&self, path: &[&str]) -> Result<Value> {
        self.json(self.api(Method::GET, path)?).await
    }

    pub async fn post(&self, path: &[&str], body: Value) -> Result<Value> {
        self.call(Method::POST, path, body).await
    }

    /// Leaves out the fields of `body` that are null.
    pub async fn call(&self, method: Method, path: &[&str], body: Value) -> Result<Value> {
        self.json(self.api(method, path)?.json(&without_nulls(body))).await
    }

    /// Follows a list's pages, up to `limit` entries. It takes the call's path, and the list's name in the answer.
    pub async fn list(
        &self,
        [path, name]: [&str; 2],
        filter: &[(&str, Option<&str>)],
        after: Option<String>,
        limit: usize,
    ) -> Result<Value> {
        let (mut entries, mut next) = (Vec::new(), after);
        loop {
            let wanted = (limit - entries.len()).min(1000).to_string();
            let query = [("after", next.as_deref()), ("limit", Some(&wanted))];
            let mut page = self.json(self.api(Method::GET, &[path])?.query(filter).query(&query)).await?;
            entries.append(page[name].as_array_mut().context("the answer is not a list")?);
            next = page["next"].as_str().map(String::from);
            if next.is_none() || entries.len() >= limit {
                return Ok(serde_json::json!({name: entries, "next": next}));
            }
        }
    }
}

fn without_nulls(value: Value) -> Value {
    let Value::Object(fields) = value else { return value };
    fields
        .into_iter()
        .filter(|(_, value)| !value.is_null())
        .map(|(name, value)| (name, without_nulls(value)))
        .collect()
}
