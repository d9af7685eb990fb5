//! `tidewell sql`: statements from the command line, from a script or from a prompt, on one stream.
//!
//! Reading and printing block this thread. The runtime has another, which notices Ctrl-C and closed connections.

mod replay;
mod rows;
mod stream;
mod terminal;

use std::io::{BufRead, BufReader, IsTerminal, Read};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail};
use clap::ValueEnum;
use rustyline::error::ReadlineError;
use tidewell_hrana::Value;

use super::Target;
use super::encoding::RECOVERY_OPENING;
use super::print::{line, printable};
use super::source::DATABASE_MAGIC;
use super::statements::{Piece, Script, Splitter};
use replay::{Replay, to_import};
use rows::Mode;
use stream::Stream;
use terminal::{Terminal, next_interrupt};

const HELP: &str = "\
.tables [PATTERN]     list tables and views
.indexes [TABLE]      list indexes
.schema [PATTERN]     show CREATE statements
.mode table|json|csv  choose how rows are shown
.timer on|off         show how long each statement takes
.quit                 leave, and roll back an open transaction
A statement ends with a semicolon. Ctrl-C drops what is typed, and Ctrl-D leaves.";

#[derive(clap::Args)]
pub struct Options {
    /// The database
    name: String,
    /// Statements to run [default: standard input, or a prompt on a terminal]
    #[arg(allow_hyphen_values = true)]
    sql: Option<String>,
    /// Print each result as a JSON array of objects
    #[arg(long, conflicts_with = "csv")]
    json: bool,
    /// Print each result as CSV
    #[arg(long)]
    csv: bool,
    /// Read from a replica
    #[arg(long)]
    replica: bool,
    #[command(flatten)]
    target: Target,
}

struct Shell {
    stream: Stream,
    /// Present while a script runs.
    replay: Option<Replay>,
    mode: Mode,
    timer: bool,
    done: bool,
    /// Where a script began the transaction that it hasn't ended itself.
    began_on_line: Option<usize>,
}

pub async fn run(options: Options) -> Result<()> {
    // SQL may open with a comment, but a mistyped option mustn't pass for one.
    if let Some(option) = options.sql.as_ref().filter(|sql| sql.starts_with('-') && !sql.contains('\n')) {
        bail!("there is no option {option}");
    }
    // Without its name, `tidewell sql "SELECT 1"` would wait for a script, or find none and succeed.
    if options.name.trim().contains(char::is_whitespace) {
        bail!("the database's name comes first, as in: tidewell sql NAME {:?}", options.name);
    }
    if let Some(file) = options.sql.as_ref().filter(|sql| sql.ends_with(".sql") && Path::new(sql).is_file()) {
        bail!("a script comes on standard input, as in: tidewell sql {} < {file}", options.name);
    }
    let stream = Stream::new(options.target.connect()?, &options.name, options.replica);
    let mode = [(options.json, Mode::Json), (options.csv, Mode::Csv)].into_iter().find(|choice| choice.0);
    let mut shell = Shell {
        stream,
        replay: None,
        mode: mode.map_or(Mode::Table, |choice| choice.1),
        timer: false,
        done: false,
        began_on_line: None,
    };
    let ended = match &options.sql {
        Some(sql) => shell.script(sql.as_bytes(), sql.contains('\n')).await,
        None if std::io::stdin().is_terminal() => {
            let ended = shell.prompt(&options.name).await;
            return ended.and(shell.stream.close().await);
        }
        None => shell.script(std::io::stdin(), true).await,
    };
    let committed = (shell.stream.commits > 0).then(|| match shell.began_on_line {
        Some(line) => {
            format!("what came before the transaction that began on line {line} has been committed")
        }
        None => "what came before that has been committed".into(),
    });
    let (error, left_open) = match (ended, shell.stream.close().await) {
        (Ok(()), Ok(())) => return Ok(()),
        (Ok(()), Err(left_open)) => (left_open, None),
        (Err(error), closed) => (error, closed.err().map(|it| it.to_string())),
    };
    Err(left_open.into_iter().chain(committed).fold(error, |error, note| anyhow!("{error:#}\nnote: {note}")))
}

impl Shell {
    /// Stops at the first error.
    async fn script(&mut self, text: impl Read, name_lines: bool) -> Result<()> {
        let mut text = BufReader::new(text);
        if text.fill_buf()?.starts_with(DATABASE_MAGIC) {
            return Err(to_import(anyhow!("this is a database file, not SQL"), ""));
        }
        let mut script = Script::new(text)?;
        self.replay = Some(Replay::default());
        while !self.done
            && let Some((number, piece)) = script.next()?
        {
            if let Some((replay, digits)) = self.replay.as_mut().zip(script.stated_digits()) {
                replay.expect_digits(&mut self.stream, digits).await?;
            }
            let commits = self.stream.commits;
            let result = self.perform(piece).await;
            let is_open = self.stream.in_transaction();
            let has_ended = self.stream.commits > commits || result.is_ok() && !is_open;
            self.began_on_line = self.began_on_line.filter(|_| !has_ended).or(is_open.then_some(number));
            if name_lines { result.with_context(|| format!("line {number}"))? } else { result? }
        }
        self.replay.take().unwrap_or_default().finish(&mut self.stream).await
    }

    async fn prompt(&mut self, name: &str) -> Result<()> {
        self.stream.execute("SELECT 1", Vec::new()).await?;
        line(&format!("Connected to {name}. Type .help for help."))?;
        let mut terminal = Terminal::open()?;
        let (mut splitter, mut entry) = (Splitter::default(), String::new());
        while !self.done {
            let mark = if self.stream.in_transaction() { "*" } else { "" };
            let prompt = match splitter.is_between_statements() {
                true => format!("{name}{mark}> "),
                false => format!("{:>1$}> ", "...", name.len() + mark.len()),
            };
            let typed = match terminal.read_line(&prompt) {
                Ok(typed) => typed + "\n",
                Err(ReadlineError::Interrupted) => {
                    (splitter, entry) = Default::default();
                    continue;
                }
                Err(ReadlineError::Eof) => break,
                Err(error) => return Err(error.into()),
            };
            let fed = typed.split_inclusive('\n').try_for_each(|line| splitter.feed(line.as_bytes()));
            entry += &typed;
            if splitter.is_between_statements() {
                terminal.remember(&std::mem::take(&mut entry))?;
            }
            self.stream.interrupt = next_interrupt()?;
            let outcome = if fed.is_ok() { self.perform_all(&mut splitter).await } else { fed };
            if let Err(error) = &outcome {
                eprintln!("error: {}", printable(&format!("{error:#}")));
            }
            // What was pasted or typed after it may depend on it.
            if outcome.is_err() || self.stream.interrupt.is_cancelled() {
                let had_more = !splitter.ready.is_empty() || !splitter.is_between_statements();
                (splitter, entry) = Default::default();
                if terminal.drop_typed_ahead()? || had_more {
                    eprintln!("note: what was entered after that has not been run");
                }
            }
            self.stream.interrupt.cancel();
        }
        Ok(())
    }

    async fn perform_all(&mut self, splitter: &mut Splitter) -> Result<()> {
        while !self.done
            && let Some((_, piece)) = splitter.ready.pop_front()
        {
            self.perform(piece).await?;
        }
        Ok(())
    }

    async fn perform(&mut self, piece: Piece) -> Result<()> {
        match piece {
            // Its statements say what it needs.
            Piece::Command(command) if command == RECOVERY_OPENING => Ok(()),
            Piece::Command(command) => self.command(&command).await,
            Piece::Sql(sql) => {
                let started = Instant::now();
                let result = match &mut self.replay {
                    Some(replay) => replay.execute(&mut self.stream, &sql).await?,
                    None => self.stream.execute(&sql, Vec::new()).await?,
                };
                let took = started.elapsed();
                rows::print(&result, self.mode, &self.stream.interrupt)?;
                if self.timer {
                    eprintln!("{:.1} ms", took.as_secs_f64() * 1e3);
                }
                Ok(())
            }
        }
    }

    async fn command(&mut self, command: &str) -> Result<()> {
        let command = command.trim_end_matches(';');
        let (word, argument) = command.split_once(char::is_whitespace).unwrap_or((command, ""));
        let argument = argument.trim().trim_matches(['"', '\'']);
        let (shown, kinds) = match word {
            ".tables" => ("name", "type IN ('table', 'view') AND name NOT GLOB 'sqlite_*'"),
            ".indexes" | ".indices" => ("name", "type = 'index'"),
            ".schema" => ("sql || ';'", "sql NOTNULL AND name NOT GLOB 'sqlite_*'"),
            ".help" => return line(HELP),
            _ => return self.set(word, argument),
        };
        let order = if word == ".schema" { "rowid" } else { "name" };
        let sql =
            format!("SELECT {shown} FROM sqlite_schema WHERE {kinds} AND tbl_name LIKE ? ORDER BY {order}");
        let pattern = if argument.is_empty() { "%" } else { argument };
        let result = self.stream.execute(&sql, vec![pattern.into()]).await?;
        let mut lines = result.rows.iter().flatten().filter_map(Value::as_text).flat_map(str::lines);
        lines.try_for_each(|text| line(&printable(&text.replace('\t', "    "))))
    }

    fn set(&mut self, word: &str, argument: &str) -> Result<()> {
        match (word, argument) {
            (".mode", _) => {
                self.mode =
                    Mode::from_str(argument, true).ok().context("the modes are table, json and csv")?
            }
            (".timer", "on" | "off") => self.timer = argument == "on",
            (".quit" | ".exit" | ".q", _) => self.done = true,
            (".dump" | ".backup", _) => {
                bail!("`tidewell db export` saves a database, as a file that sqlite3 can dump")
            }
            (".import", _) => bail!("there is no command `.import`. {}", crate::cli::dump::FROM_CSV),
            (".read" | ".restore", _) => {
                return Err(to_import(
                    anyhow!("there is no command `{word}`"),
                    "A script comes on standard input. ",
                ));
            }
            _ => bail!("there is no command `{}`: .help lists them", [word, argument].join(" ").trim_end()),
        }
        Ok(())
    }
}
