//! `tidewell db`: the management calls on databases.

mod command;
mod trash;

use std::io::IsTerminal;

use anyhow::{Result, ensure};
use reqwest::Method;
use serde_json::{Value, json};

use self::command::NewSettings;
pub use self::command::{Command, Point};
use super::client::Refused;
use super::print::Report;
use super::token::token;
use super::{Client, files, losses};

/// The options that were given. Null lifts a size limit.
fn given(settings: &impl serde::Serialize) -> Value {
    let mut body = json!(settings);
    if let Some(fields) = body.as_object_mut() {
        fields.retain(|name, value| !value.is_null() || name == "size_limit_bytes");
    }
    body
}

fn with_source(settings: &NewSettings, from: Value) -> Value {
    let mut body = given(settings);
    body["from"] = given(&from);
    body
}

pub async fn run(command: Command, client: &Client) -> Result<Report> {
    let has_source = matches!(command, Command::Branch { .. } | Command::Copy { .. });
    let client = &match command.subject() {
        Some(name) => match client.bound_to(name).await {
            // A token for previews may branch a database that it can't see.
            Err(error) if has_source && Refused::is_not_found(&error) => client.clone(),
            bound => bound?,
        },
        None => client.clone(),
    };
    let create = async |name: &str, mut body: Value| {
        body["name"] = name.into();
        body["team"] = json!(client.team);
        located(
            client,
            name,
            "Created",
            client.json(client.api(Method::POST, &["databases"])?.json(&body)).await?,
        )
    };
    Ok(match command {
        Command::Create { name, settings } => create(&name, given(&settings)).await?,
        Command::Branch { source, name, point, settings } => {
            let mut from = json!(point);
            from["database"] = client.full_name(&source).into();
            create(&name, with_source(&settings, from)).await?
        }
        Command::Copy { source, name, settings } => {
            create(
                &name,
                with_source(&settings, json!({"database": client.full_name(&source), "copy": true})),
            )
            .await?
        }
        Command::Import { name, file, real_digits, real_literals, group } => located(
            client,
            &name,
            "Imported",
            files::import(client, &name, &file, real_digits, real_literals, group).await?,
        )?,
        Command::Export { name, file, point, force } => {
            let file = file.unwrap_or_else(|| format!("{name}.db").into());
            files::export(client, &name, &file, &point, force).await?
        }
        Command::List { prefix, group, after, limit } => {
            let list = client
                .list(
                    ["databases"; 2],
                    &[
                        ("prefix", Some(&prefix)),
                        ("group", group.as_deref()),
                        ("team", client.team.as_deref()),
                    ],
                    after,
                    limit.map_or(usize::MAX, usize::from),
                )
                .await?;
            let has_loss = list["databases"].as_array().into_iter().flatten().any(|it| !it["loss"].is_null());
            let columns = ["name", "state", "size_bytes", "loss"];
            Report::list(list, "databases", &columns[..if has_loss { 4 } else { 3 }])
        }
        Command::Show { name } => Report::fields(client.get(&["databases", &name]).await?),
        Command::Url { name } => {
            client.get(&["databases", &name]).await?;
            let url = client.url(&["db", &name, ""])?;
            Report::new(json!({"url": url.as_str()}), url)
        }
        Command::Configure { name, settings } => Report::fields(
            client.json(client.api(Method::PATCH, &["databases", &name])?.json(&given(&settings))).await?,
        ),
        Command::Suspend { name, evict } => {
            let evict = evict.map_or(json!(false), |how| how.map_or(json!(true), Into::into));
            let answer = client.post(&["databases", &name, "suspend"], json!({"evict": evict})).await?;
            Report::new(answer, format!("{name} is idle"))
        }
        Command::Rename { name, new_name } => {
            let answer = client.post(&["databases", &name, "rename"], json!({"name": new_name})).await?;
            located(client, &new_name, &format!("Renamed {name} to"), answer)?
        }
        Command::Warm { name } => {
            let answer = client.post(&["databases", &name, "warm"], json!({})).await?;
            Report::new(answer, format!("{name} is warm"))
        }
        Command::Reinstate { name } => {
            let answer = client.post(&["databases", &name, "reinstate"], json!({})).await?;
            Report::new(answer, format!("{name} is in service"))
        }
        Command::AcceptLoss { name: Some(name), .. } => losses::accept(client, &name).await?,
        Command::AcceptLoss { name: None, .. } => losses::accept_all(client).await?,
        Command::Restore { name, point } => {
            let answer = client.post(&["databases", &name, "restore"], json!(point)).await?;
            let text = format!("Restored {name}, as position {}", answer["position"]);
            Report::new(answer, text)
        }
        Command::Reset { name } => {
            located(client, &name, "Reset", client.post(&["databases", &name, "reset"], json!({})).await?)?
        }
        Command::Diff { name, against } => super::diff::diff(client, &name, against).await?,
        Command::Expire { name, seconds } => {
            let request = client.api(Method::PUT, &["databases", &name, "expiry"])?;
            Report::fields(client.json(request.json(&json!({"expires_in_s": seconds}))).await?)
        }
        Command::Token { name, terms } => {
            token(client.post(&["databases", &name, "tokens"], terms.body()).await?)
        }
        Command::RevokeTokens { name } => {
            let answer = client.json(client.api(Method::DELETE, &["databases", &name, "tokens"])?).await?;
            Report::new(answer, format!("Revoked the tokens of {name}"))
        }
        Command::Usage { name } => Report::fields(client.get(&["databases", &name, "usage"]).await?),
        Command::Delete { name, erase, yes } => {
            confirm_deletion(&name, erase, yes)?;
            let request = client.api(Method::DELETE, &["databases", &name])?.query(&[("erase", erase)]);
            Report::new(client.json(request).await?, format!("Deleted {name}"))
        }
        Command::Statements { name } => {
            let columns = ["calls", "cpu_ms", "pages_ms", "lock_ms", "log_ms", "rows_read", "sql"];
            Report::list(client.get(&["databases", &name, "statements"]).await?, "statements", &columns)
        }
        Command::Running { name } => {
            let columns = ["id", "state", "age_ms", "holds_lock", "sql"];
            Report::list(client.get(&["databases", &name, "running"]).await?, "running", &columns)
        }
        Command::Slow { name, request_id } => {
            let list = client.get(&["databases", &name, "slow"]).await?;
            let Some(id) = request_id else {
                let columns =
                    ["id", "time", "outcome", "cpu_ms", "pages_ms", "lock_ms", "log_ms", "other_ms", "sql"];
                let suggestions: Option<Vec<String>> = serde_json::from_value(list["suggestions"].clone())?;
                return Ok(
                    Report::list(list, "requests", &columns).with_notes(&suggestions.unwrap_or_default())
                );
            };
            let mut requests = list["requests"].as_array().into_iter().flatten();
            let request = requests.find(|it| it["id"] == id.trim().to_lowercase());
            let request =
                request.ok_or_else(|| anyhow::anyhow!("no slow request of {name} has the id {id:?}"))?;
            let columns = ["start_ms", "queued_ms", "store_ms", "bytes", "reason", "succeeded"];
            Report::list(request.clone(), "store_reads", &columns)
        }
        Command::Cancel { name, id } => {
            let answer =
                client.json(client.api(Method::DELETE, &["databases", &name, "running", &id])?).await?;
            Report::new(answer, format!("Cancelled {id}"))
        }
        Command::Deleted => {
            let list =
                client.list(["deleted"; 2], &[("team", client.team.as_deref())], None, usize::MAX).await?;
            Report::list(list, "deleted", &["name", "id", "size_bytes", "deleted_at", "erased_at", "team"])
        }
        Command::Undelete { name, new_name, id } => {
            let (_, ids) = trash::find(client, &name, id).await?;
            let answer = client.post(&["deleted", &ids[0], "undelete"], json!({"name": new_name})).await?;
            located(client, new_name.as_ref().unwrap_or(&name), "Undeleted", answer)?
        }
        Command::Erase { name, id, yes } => {
            let (full_name, ids) = trash::find(client, &name, id).await?;
            confirm_deletion(&full_name, true, yes)?;
            for id in &ids {
                client.json(client.api(Method::DELETE, &["deleted", id])?).await?;
            }
            Report::new(json!({"erased": ids}), format!("Erased {name}"))
        }
    })
}

fn confirm_deletion(name: &str, is_final: bool, yes: bool) -> Result<()> {
    if yes || !std::io::stdin().is_terminal() {
        return Ok(());
    }
    let way_back = if is_final {
        "This can't be undone"
    } else {
        "`db undelete` works for as long as its history window"
    };
    eprint!("Delete {name}? {way_back}. [y/N] ");
    let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(["y", "yes"].contains(&&*answer.trim().to_lowercase()), "{name} was not deleted");
    Ok(())
}

fn located(client: &Client, name: &str, verb: &str, mut answer: Value) -> Result<Report> {
    // The admin's name for it ends in its team's, if another team had the name first.
    let url = client.url(&["db", answer["name"].as_str().unwrap_or(name), ""])?;
    answer["url"] = url.as_str().into();
    Ok(Report::new(answer, format!("{verb} {name}, at {url}")))
}
