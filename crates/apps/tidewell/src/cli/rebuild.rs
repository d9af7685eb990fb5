//! `tidewell rebuild`: the report of a rebuilt catalog, and the end of what it holds.

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::Client;
use super::print::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the latest rebuild's report, and what it still holds
    Show,
    /// End the hold of a rebuild that couldn't prove its backup whole
    #[command(group = clap::ArgGroup::new("choices").required(true).multiple(true))]
    Accept {
        /// Let the tokens from before the rebuild work again
        #[arg(long, group = "choices", conflicts_with = "revoke_tokens")]
        keep_tokens: bool,
        /// Revoke the tokens from before the rebuild
        #[arg(long, group = "choices")]
        revoke_tokens: bool,
        /// Let garbage and erased databases from before the rebuild leave the store
        #[arg(long, group = "choices")]
        allow_deletion: bool,
    },
}

pub async fn run(command: Command, client: &Client) -> Result<Report> {
    let (rebuild, mut lines) = match command {
        Command::Show => {
            let rebuild = client.get(&["rebuild"]).await?;
            let lines = rebuild["report"].as_array().into_iter().flatten().filter_map(Value::as_str);
            let lines = lines.chain([""]).map(String::from).collect();
            (rebuild, lines)
        }
        Command::Accept { keep_tokens, revoke_tokens, allow_deletion } => {
            let tokens = keep_tokens.then_some("keep").or(revoke_tokens.then_some("revoke"));
            let body = json!({"tokens": tokens, "allow_deletion": allow_deletion});
            (client.call(Method::POST, &["rebuild", "accept"], body).await?, Vec::new())
        }
    };
    let holds = match ["tokens_suspended", "deletion_held"].map(|field| rebuild[field] == true) {
        [true, true] => "still suspends tokens, and holds deletion",
        [true, false] => "still suspends tokens",
        [false, true] => "still holds deletion",
        [false, false] => "holds nothing",
    };
    lines.push(format!("Rebuild {} {holds}.", rebuild["number"]));
    Ok(Report::new(rebuild, lines.join("\n")))
}
