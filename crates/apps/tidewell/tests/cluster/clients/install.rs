//! Installs the published clients, at the versions that `clients/` pins. The fault tests use this file too.

use std::path::{Path, PathBuf};

use tokio::process::Command;

pub const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

pub fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new("sh");
    command.arg("-c").arg(format!("exec {line}")).current_dir(dir).kill_on_drop(true);
    command
}

/// Copies a folder of `clients/` to where its packages can be installed beside it, and installs them.
pub async fn install(language: &str) -> PathBuf {
    let lines: &[&str] = match language {
        "node" => &[
            "npm install --ignore-scripts --no-audit --no-fund --prefer-offline",
            "npm install --ignore-scripts --no-audit --no-fund --prefer-offline --no-save --install-links \"$CLIENTS/tidewell-js\"",
            // Generating needs no schema engine. Naming one keeps Prisma from downloading its own.
            "env CHECKPOINT_DISABLE=1 PRISMA_SCHEMA_ENGINE_BINARY=/bin/false node_modules/.bin/prisma generate",
        ],
        "vectors" => &["sh node22.sh", "npm ci --ignore-scripts --no-audit --no-fund --prefer-offline"],
        "sync" => &[
            "npm install --ignore-scripts --no-audit --no-fund --prefer-offline",
            "python3 -m venv .venv",
            ".venv/bin/pip install --quiet -r requirements.txt",
        ],
        "python" => &[
            "python3 -m venv .venv",
            // `libsql-client` would bring all that builds its manual.
            ".venv/bin/pip install --quiet --no-deps -r requirements.txt \"$CLIENTS/tidewell-py\"",
        ],
        _ => &["cargo build --locked --target-dir ."],
    };
    let scratch = Path::new(env!("CARGO_TARGET_TMPDIR")).join("clients");
    let dir = scratch.join(language);
    std::fs::create_dir_all(&scratch).unwrap();
    let mut copy = Command::new("cp");
    copy.arg("-Rp").arg(format!("{ROOT}/clients/{language}")).arg(&scratch);
    for mut step in [copy].into_iter().chain(lines.iter().map(|line| command(&dir, line))) {
        let output = step.env("CLIENTS", format!("{ROOT}/clients")).output().await.unwrap();
        assert!(output.status.success(), "{step:?}: {output:?}");
    }
    dir
}
