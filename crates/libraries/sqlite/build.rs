//! Applies `patches/`, in the order of their names, to the source that `libsqlite3-sys` carries, and compiles the result.

use std::error::Error;
use std::path::Path;
use std::{env, fs};

/// Those of `libsqlite3-sys`.
const OPTIONS: &[&str] = &[
    "SQLITE_CORE",
    "SQLITE_DEFAULT_FOREIGN_KEYS",
    "SQLITE_ENABLE_API_ARMOR",
    "SQLITE_ENABLE_COLUMN_METADATA",
    "SQLITE_ENABLE_DBSTAT_VTAB",
    "SQLITE_ENABLE_FTS3",
    "SQLITE_ENABLE_FTS3_PARENTHESIS",
    "SQLITE_ENABLE_FTS5",
    "SQLITE_ENABLE_LOAD_EXTENSION",
    "SQLITE_ENABLE_PERCENTILE",
    "SQLITE_ENABLE_RTREE",
    "SQLITE_ENABLE_STAT4",
    "SQLITE_SOUNDEX",
    "SQLITE_THREADSAFE",
    "SQLITE_USE_URI",
    "HAVE_ISNAN",
    "HAVE_LOCALTIME_R",
    "HAVE_USLEEP",
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=patches");
    let mut source = fs::read_to_string(Path::new(&env::var("DEP_SQLITE3_INCLUDE")?).join("sqlite3.c"))?;
    let mut patches =
        fs::read_dir("patches")?.map(|entry| entry.map(|it| it.path())).collect::<Result<Vec<_>, _>>()?;
    patches.retain(|path| path.extension().is_some_and(|it| it == "patch"));
    patches.sort();
    for path in patches {
        let text = fs::read_to_string(&path)?;
        let patch = diffy::Patch::from_str(&text).map_err(|error| format!("{}: {error}", path.display()))?;
        source = diffy::apply(&source, &patch).map_err(|error| format!("{}: {error}", path.display()))?;
    }
    let folder = env::var("OUT_DIR")?;
    let patched = Path::new(&folder).join("sqlite3.c");
    fs::write(&patched, source)?;

    let mut build = cc::Build::new();
    for option in OPTIONS {
        build.define(option, "1");
    }
    // The linker meets this library first and takes all of it, so it needs nothing from the unpatched one.
    build.file(patched).warnings(false).link_lib_modifier("+whole-archive").try_compile("sqlite3_patched")?;
    Ok(())
}
