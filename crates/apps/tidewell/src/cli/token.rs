//! What the commands that make tokens share.

use serde_json::{Value, json};

use super::print::Report;

#[derive(clap::Args)]
pub struct Terms {
    #[arg(long)]
    read_only: bool,
    /// [default: never]
    #[arg(long, value_name = "SECONDS")]
    expires_in_s: Option<u64>,
}

impl Terms {
    pub fn body(&self) -> Value {
        let access = if self.read_only { "read_only" } else { "read_write" };
        json!({"access": access, "expires_in_s": self.expires_in_s})
    }
}

/// The token alone, so that a script can capture it.
pub fn token(answer: Value) -> Report {
    let token = answer["token"].as_str().unwrap_or_default().to_owned();
    Report::new(answer, token)
}
