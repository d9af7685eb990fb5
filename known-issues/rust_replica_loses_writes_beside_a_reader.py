"""With no fault, a Rust embedded replica loses acknowledged writes if one connection reads while another begins a transaction.

Tidewell ends a generation every 64 commits, and the client then needs a checkpoint, which any reader of the file makes fail. The
program has one Database and two connections. One is in the middle of a query's rows, and another client has just made commit 65.

- `begin`: the other connection calls transaction(). The server opens one, and the pull that follows fails with "database is
  locked". There is no Transaction to roll back. The reader ends, and the program makes three single writes.
- `write`: it makes one single write instead, and repeats it after that error, as programs do with a locked database.

Now: in `begin` the three writes succeed, and none is stored. In `write` the row is stored twice.
Right: the server has exactly the writes that succeeded.
`control` is `begin` after commit 61. It needs cargo, and builds libsql 0.10.0, in about a minute on four cores (CARGO_TARGET_DIR keeps that).
"""

import os
import shutil
import subprocess
import tempfile
import time

from lab.clients import database
from lab.outcome import arguments, broken
from lab.sync import judge, url_of

a = arguments(["begin", "write", "control"], ["begin", "write"])
if not shutil.which("cargo"):
    broken("it needs cargo")
MANIFEST = '[package]\nname = "replica"\nversion = "0.1.0"\nedition = "2021"\n[dependencies]\nlibsql = "=0.10.0"\ntokio = { version = "1", features = ["full"] }\n[profile.dev]\ndebug = false\n[workspace]\n'
SOURCE = """
#[tokio::main]
async fn main() -> libsql::Result<()> {
    let [_, case, path, url] = &Vec::from_iter(std::env::args())[..] else { panic!() };
    let db = libsql::Builder::new_remote_replica(path, url.clone(), std::env::var("TOKEN").unwrap()).build().await?;
    db.sync().await?;
    let (reader, writer) = (db.connect()?, db.connect()?);
    let mut rows = reader.query("SELECT * FROM other", ()).await?;
    rows.next().await?;
    println!("reading");
    std::io::stdin().read_line(&mut String::new()).unwrap();
    let write = || writer.execute("INSERT INTO t VALUES (1)", ());
    let first = if case == "write" { write().await.map(drop) } else { async { writer.transaction().await?.commit().await }.await };
    drop(rows);
    let mut succeeded = usize::from(case == "write" && first.is_ok());
    for _ in succeeded..if case == "write" { 1 } else { 3 } { succeeded += usize::from(write().await.is_ok()); }
    println!("{succeeded} {first:?}");
    Ok(())
}
"""
project = tempfile.TemporaryDirectory()
os.mkdir(project.name + "/src")
open(project.name + "/Cargo.toml", "w").write(MANIFEST)
open(project.name + "/src/main.rs", "w").write(SOURCE)
target = os.path.abspath(os.environ.get("CARGO_TARGET_DIR", project.name + "/target"))


def case(C, name):
    token = database(C, name, "CREATE TABLE t (n)", "CREATE TABLE other (n)")
    while C.sql(name, "INSERT INTO other VALUES (1)")[2] < 60:
        pass
    with subprocess.Popen(
        [target + "/debug/replica", name, f"{C.root}/{name}.db", url_of(C, name)],
        env={"TOKEN": token},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        if program.stdout.readline() != "reading\n":
            broken("the program did not start")
        while C.sql(name, "INSERT INTO other VALUES (1)")[2] < (61 if name == "control" else 65):
            pass
        succeeded, first = program.communicate("\n", 60)[0].strip().split(" ", 1)
    time.sleep(1)
    stored = C.must(name, "SELECT count(*) FROM t")[0][0]
    print(f"{name}: the first call gave {first}; {succeeded} writes succeeded, and the server has {stored}")
    if stored != int(succeeded):
        return f"{succeeded} succeeded, and {stored} are stored"


with project:
    subprocess.run(["cargo", "build", "-q", "-j4", "--target-dir", target], cwd=project.name, check=True)
    judge(
        a,
        case,
        "the server does not have the writes that succeeded",
        "the server has the writes that succeeded",
    )
