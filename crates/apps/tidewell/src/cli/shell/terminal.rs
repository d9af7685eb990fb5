//! The prompt's keyboard: line editing, history, what is typed ahead, and Ctrl-C.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use rustix::io::ioctl_fionbio;
use rustix::termios::{LocalModes, OptionalActions, Termios, tcgetattr, tcsetattr};
use rustyline::error::ReadlineError;
use rustyline::{Cmd, DefaultEditor, KeyEvent};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// A long paste reaches a terminal in pieces, with less than this between them.
const PASTE_GAP: Duration = Duration::from_millis(100);

/// On these the editor leaves all editing to the terminal.
const SELF_EDITING: [&str; 3] = ["dumb", "cons25", "emacs"];

pub struct Terminal {
    /// Its feature `buffer-redux` keeps the lines that were read together with the one that it gives.
    editor: DefaultEditor,
    history: PathBuf,
    /// How the terminal was set before.
    found: Termios,
}

impl Terminal {
    pub fn open() -> Result<Self> {
        let mut editor = DefaultEditor::new()?;
        let history = std::env::home_dir().unwrap_or_default().join(".tidewell_history");
        let _ = editor.load_history(&history);
        editor.bind_sequence(KeyEvent::from('\t'), Cmd::Insert(1, "\t".into()));
        // While a statement runs, the terminal's own line editing would cut a long line short.
        let found = tcgetattr(std::io::stdin())?;
        let kind = std::env::var("TERM").unwrap_or_default().to_lowercase();
        if !SELF_EDITING.contains(&&*kind) {
            let mut unedited = found.clone();
            unedited.local_modes.remove(LocalModes::ICANON);
            tcsetattr(std::io::stdin(), OptionalActions::Now, &unedited)?;
        }
        Ok(Self { editor, history, found })
    }

    pub fn read_line(&mut self, prompt: &str) -> rustyline::Result<String> {
        self.editor.readline(prompt)
    }

    pub fn remember(&mut self, entry: &str) -> Result<()> {
        self.editor.add_history_entry(entry.trim())?;
        let _ = self.editor.append_history(&self.history);
        Ok(())
    }

    /// Drops the lines that are waiting, and gives whether there were any. Only reading them shows what the editor holds.
    pub fn drop_typed_ahead(&mut self) -> Result<bool> {
        let mut has_dropped = false;
        loop {
            std::thread::sleep(PASTE_GAP);
            ioctl_fionbio(std::io::stdin(), true)?;
            let is_input = |read: &_| matches!(read, Ok(_) | Err(ReadlineError::Interrupted));
            let lines = std::iter::repeat_with(|| self.editor.readline("")).take_while(is_input).count();
            ioctl_fionbio(std::io::stdin(), false)?;
            if lines == 0 {
                return Ok(has_dropped);
            }
            has_dropped = true;
        }
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        let _ = tcsetattr(std::io::stdin(), OptionalActions::Now, &self.found);
    }
}

/// A token that the next Ctrl-C cancels, and no earlier one. Cancel it when it is no longer needed.
pub fn next_interrupt() -> Result<CancellationToken> {
    let (mut interrupts, token) = (signal(SignalKind::interrupt())?, CancellationToken::new());
    let watched = token.clone();
    tokio::spawn(async move {
        watched.run_until_cancelled(interrupts.recv()).await;
        watched.cancel();
    });
    Ok(token)
}
