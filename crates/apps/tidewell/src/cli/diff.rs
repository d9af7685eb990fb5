//! `tidewell db diff`.

use anyhow::Result;
use reqwest::Method;

use super::Client;
use super::print::{Report, printable};

pub async fn diff(client: &Client, name: &str, against: Option<String>) -> Result<Report> {
    let query = [("against", against.map(|other| client.full_name(&other)))];
    let answer = client.json(client.api(Method::GET, &["databases", name, "diff"])?.query(&query)).await?;
    let mut lines = Vec::new();
    for change in answer["changes"].as_array().into_iter().flatten() {
        for (sign, side) in [('-', "before"), ('+', "after")] {
            let sql = change[side].as_str().unwrap_or_default().replace('\t', "    ");
            lines.extend(sql.lines().map(|line| format!("{sign} {}", printable(line))));
        }
    }
    Ok(Report::new(
        answer,
        if lines.is_empty() { "The schemas are the same".into() } else { lines.join("\n") },
    ))
}
