//! A client that is a program of its own, and runs the ledger's statements through an ORM. `clients/orms/` has two.
//!
//! It reads a line of JSON for each transaction, with each statement's name and arguments. It answers with a line that has
//! how often it ran the transaction, and each statement's one value, or else its count of changed rows.

use std::process::Stdio;

use anyhow::{Context, Result};
use serde_json::{Value as Json, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{Child, ChildStdin, ChildStdout, Command},
};

use super::{Answer, Outcome, Session, Statement, Value};

pub struct Orm {
    name_of: fn(&str) -> Option<&'static str>,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
    _child: Child,
}

impl Orm {
    /// The program gets the database's address and token as `DATABASE_URL` and `DATABASE_TOKEN`.
    pub fn start(
        command: &str,
        (url, token): &(String, String),
        name_of: fn(&str) -> Option<&'static str>,
    ) -> Result<Self> {
        let mut child = Command::new("sh")
            .args(["-c", &format!("exec {command}")])
            .envs([("DATABASE_URL", url), ("DATABASE_TOKEN", token)])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("they are piped");
        Ok(Self { name_of, input, output: BufReader::new(output).lines(), _child: child })
    }

    async fn ask(&mut self, statements: &[Statement]) -> Result<Answer> {
        let step = |Statement { sql, args }: &Statement| {
            let number =
                |arg: &Value| if let Value::Integer(number) = arg { json!(number) } else { Json::Null };
            let name = (self.name_of)(sql).with_context(|| format!("no ORM's program has {sql}"))?;
            Ok(json!([name, Vec::from_iter(args.iter().map(number))]))
        };
        let line = Json::from(statements.iter().map(step).collect::<Result<Vec<_>>>()?);
        self.input.write_all(format!("{line}\n").as_bytes()).await?;
        let line = self.output.next_line().await?.context("the ORM's program has failed")?;
        let (tries, values): (u64, Vec<Json>) = serde_json::from_str(&line)?;
        let outcome = |(value, statement): (Json, &Statement)| {
            let number = value.as_i64().unwrap_or_default();
            let gives_row = statement.sql.starts_with("SELECT") || statement.sql.contains("RETURNING");
            let row = vec![value.as_str().map_or(Value::Integer(number), Value::from)];
            match gives_row {
                true => Outcome { rows: vec![row], changed: 1 },
                false => Outcome { rows: Vec::new(), changed: number as u64 },
            }
        };
        let outcomes = values.into_iter().zip(statements).map(outcome).collect();
        Ok(Answer { outcomes, conflicts: tries - 1, ..Answer::default() })
    }
}

/// Only a lone statement is sent whole.
impl Session for Orm {
    async fn run(&mut self, statements: &[Statement]) -> Result<Answer> {
        self.ask(statements).await
    }

    async fn run_stepwise(&mut self, statements: &[Statement]) -> Result<Answer> {
        self.ask(statements).await
    }
}
