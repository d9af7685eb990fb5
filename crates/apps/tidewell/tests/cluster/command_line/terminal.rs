//! `tidewell sql shop` on a terminal of its own, behind a relay.

use std::fs::File;
use std::io::{Read, Write};
use std::sync::{Arc, Mutex};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tidewell_relay::Way;
use tidewell_testkit::{Cluster, eventually};
use tokio::process::Child;

use super::wire::Wire;

pub struct Terminal {
    pub wire: Wire,
    screen: Arc<Mutex<Vec<u8>>>,
    keyboard: File,
    shell: Child,
}

impl Terminal {
    pub async fn open(cluster: &Cluster) -> Self {
        Self::of_kind(cluster, "xterm").await
    }

    pub async fn of_kind(cluster: &Cluster, kind: &str) -> Self {
        let (api, pty) = (cluster.api(), nix::pty::openpty(None, None).unwrap());
        let wire = Wire::to(&api.url).await;
        let end = || pty.slave.try_clone().unwrap();
        let mut command = cluster.command(&["sql", "shop", "--url", &wire.url]);
        command.env("TIDEWELL_TOKEN", &api.token).env("HOME", cluster.dir()).env("TERM", kind);
        let shell = command.stdin(end()).stdout(end()).stderr(end()).spawn().unwrap();
        let (keyboard, screen) = (File::from(pty.master), Arc::new(Mutex::new(Vec::new())));
        let (mut output, shown) = (keyboard.try_clone().unwrap(), screen.clone());
        std::thread::spawn(move || {
            let mut bytes = [0; 4096];
            while let Ok(length @ 1..) = output.read(&mut bytes) {
                shown.lock().unwrap().extend(&bytes[..length]);
                // Like a real one, it takes seconds over a long result.
                std::thread::sleep(std::time::Duration::from_millis(length as u64 / 50));
            }
        });
        let terminal = Self { wire, screen, keyboard, shell };
        terminal.prompted().await;
        terminal
    }

    /// What has been shown since the last keys, without escape sequences.
    fn shown(&self) -> String {
        let raw = String::from_utf8_lossy(&self.screen.lock().unwrap()).replace('\r', "");
        let mut parts = raw.split('\x1b');
        let first = parts.next().unwrap_or_default();
        let rest =
            parts.map(|part| part.split_once(|it: char| it.is_ascii_alphabetic()).map_or("", |it| it.1));
        [first].into_iter().chain(rest).collect()
    }

    pub fn press(&self, keys: &str) {
        self.screen.lock().unwrap().clear();
        (&self.keyboard).write_all(keys.as_bytes()).unwrap();
    }

    pub fn interrupt(&self) {
        kill(Pid::from_raw(self.shell.id().unwrap() as i32), Signal::SIGINT).unwrap();
    }

    pub async fn shows(&self, text: &str) {
        eventually(text, async || self.shown().contains(text)).await;
    }

    pub async fn prompted(&self) -> String {
        let waits = async || ["\nshop> ", "\nshop*> "].iter().any(|prompt| self.shown().ends_with(prompt));
        eventually("the shell prompts", waits).await;
        self.shown()
    }

    pub async fn enter(&self, line: &str) -> String {
        self.press(&format!("{line}\r"));
        self.prompted().await
    }

    /// Enters a statement, and returns once the server has run it and its answer is held back.
    pub async fn enter_unanswered(&self, line: &str) {
        self.wire.hold(Way::Back);
        self.press(&format!("{line}\r"));
        self.wire.caught().await;
    }

    /// Whether the shell ends with status 0.
    pub async fn ends_well(&mut self) -> bool {
        self.shell.wait().await.unwrap().success()
    }
}
