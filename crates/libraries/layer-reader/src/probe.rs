//! Temporary: switches from the environment, and a trace.

use std::io::Write;
use std::sync::LazyLock;
pub fn knob(name: &str, default: u64) -> u64 {
    std::env::var(format!("K_{name}")).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}
pub fn trace(line: String) {
    static OUT: LazyLock<Option<std::sync::mpsc::Sender<String>>> = LazyLock::new(|| {
        let mut file = std::fs::OpenOptions::new()
            .append(true)
            .create(true)
            .open(std::env::var("K_TRACE").ok()?)
            .ok()?;
        let (tx, rx) = std::sync::mpsc::channel::<String>();
        std::thread::spawn(move || rx.iter().for_each(|line| _ = file.write_all(line.as_bytes())));
        Some(tx)
    });
    if let Some(out) = &*OUT {
        out.send(format!("{} {line}\n", std::time::UNIX_EPOCH.elapsed().unwrap().as_millis())).ok();
    }
}
