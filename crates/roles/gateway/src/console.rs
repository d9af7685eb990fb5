//! Serves the web console: the files in `console/`, compiled in. It is an ordinary client of the outer interface.

use axum::Router;
use axum::http::header;
use axum::response::Redirect;
use axum::routing::get;

/// The page loads nothing from elsewhere, runs no inline script, and can't turn a string into markup.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'";

macro_rules! files {
    ($($kind:literal: $($name:literal)*;)*) => {
        &[$($(($name, $kind, include_str!(concat!("../console/", $name))),)*)*]
    };
}

const FILES: &[(&str, &str, &str)] = files! {
    "text/html": "index.html";
    "text/css": "console.css";
    "image/svg+xml": "icon.svg";
    "text/javascript": "main.js" "api.js" "dom.js" "format.js" "databases.js" "database.js" "editor.js"
        "usage.js" "teams.js" "record.js" "activity.js" "fleet.js" "listing.js" "results.js" "sql.js"
        "tables.js" "values.js" "examples.js" "point.js" "script.js" "table.js";
};

pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let entrance = get(Redirect::temporary("/console/"));
    let router = Router::new().route("/", entrance.clone()).route("/console", entrance);
    FILES.iter().fold(router, |router, &(name, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, format!("{kind}; charset=utf-8")),
            (header::CONTENT_SECURITY_POLICY, POLICY.into()),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff".into()),
            (header::CACHE_CONTROL, "no-cache".into()),
        ];
        router.route(&format!("/console/{}", name.trim_end_matches("index.html")), get((headers, text)))
    })
}
