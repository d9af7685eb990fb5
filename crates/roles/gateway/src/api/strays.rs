//! Refuses what a call would otherwise ignore: a query parameter that its description lacks, or a body where it takes none.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use super::extract::{json_in, read_body};
use crate::body::Lingering;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

pub struct Calls {
    gateway: Arc<Gateway>,
    inputs: HashMap<(Method, String), Inputs>,
}

struct Inputs {
    parameters: Vec<String>,
    has_body: bool,
}

impl Calls {
    pub fn new(gateway: Arc<Gateway>, description: &OpenApi) -> Arc<Self> {
        let mut inputs = HashMap::new();
        for (url, path) in &description.paths.paths {
            let methods =
                [Method::GET, Method::HEAD, Method::PUT, Method::POST, Method::PATCH, Method::DELETE];
            for (method, call) in methods.into_iter().zip([
                &path.get,
                &path.get,
                &path.put,
                &path.post,
                &path.patch,
                &path.delete,
            ]) {
                let Some(call) = call else { continue };
                let parameters = call
                    .parameters
                    .iter()
                    .flatten()
                    .filter_map(|parameter| match parameter {
                        RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(it.name.clone()),
                        _ => None,
                    })
                    .collect();
                inputs.insert(
                    (method, url.clone()),
                    Inputs { parameters, has_body: call.request_body.is_some() },
                );
            }
        }
        Arc::new(Self { gateway, inputs })
    }
}

impl Inputs {
    fn check_query(&self, request: &Request) -> Result<()> {
        let Query(pairs) =
            Query::<Vec<(String, String)>>::try_from_uri(request.uri()).map_err(Failure::bad_request)?;
        if let Some((unknown, _)) = pairs.iter().find(|(name, _)| !self.parameters.contains(name)) {
            let known =
                if self.parameters.is_empty() { "none".to_owned() } else { self.parameters.join(", ") };
            return Err(Failure::bad_request(format_args!(
                "unknown field `{unknown:.100}` in the query: this call takes {known}"
            )));
        }
        let mut pairs = request.uri().query().unwrap_or_default().split('&');
        match pairs.find(|pair| !pair.is_empty() && !pair.contains('=')) {
            Some(bare) => {
                Err(Failure::bad_request(format_args!("`{bare}` in the query has no `=` and value")))
            }
            None => Ok(()),
        }
    }
}

pub async fn refuse(
    State(calls): State<Arc<Calls>>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    if let Some(inputs) = calls.inputs.get(&(request.method().clone(), path.as_str().to_owned())) {
        if let Err(failure) = inputs.check_query(&request) {
            drop(Lingering::new(request.into_body()));
            return Err(failure);
        }
        if !inputs.has_body {
            let body = read_body(&calls.gateway, std::mem::take(request.body_mut())).await?;
            let fields = serde_json::from_slice::<Option<serde_json::Map<_, _>>>(json_in(&body));
            if !fields.is_ok_and(|fields| fields.unwrap_or_default().is_empty()) {
                return Err(Failure::bad_request("this call takes no body: any settings go in its query"));
            }
        }
    }
    Ok(next.run(request).await)
}
