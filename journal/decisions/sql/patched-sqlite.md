# A patched SQLite

[A real's digits](digits-of-reals.md) needed a change inside SQLite. The engine also reached into six private structures, whose layout it checked as it ran, and kept FTS5's state alive by withholding its frees.

| option | verdict |
| --- | --- |
| a copy of the source in the repository | 9.8 MB that isn't ours, and the changes drown in each upgrade |
| `[patch.crates-io]` for `libsqlite3-sys` | needs that copy too, and a registry ignores it |
| `libsqlite3-sys` with no library, and its source found by `cargo metadata` | a build script that runs Cargo fails offline and in vendored builds |
| **its bundled build, which tells dependants where the source is** | built |

The build script applies the patches with `diffy`, so no tool is needed, and a hunk that doesn't match exactly stops the build. The cost is that SQLite compiles twice in a fresh build.

Two libraries then define the same symbols. Ours comes first, since it depends on the other, and is linked whole, so the linker has no reason to open the other's one object. If it ever did, the link would fail on duplicates.
If ours were left out, the engine's calls would be undefined. So neither mistake can be silent.

Each patch is off until a connection turns it on. The tests' plain connections therefore still behave as plain SQLite, and `tidewell-load` has no engine and links the unpatched library.

The first five patches replaced about 650 lines of `unsafe` Rust with 120.

One replacement went wrong. With the guard inside SQLite's own `LIKE`, connections no longer had definitions of their own. A `PRAGMA case_sensitive_like` that SQLite refuses, beside a running statement,
then set its flag on the built-in function, for every connection in the process. The comparison of twin connections failed because another test did that. The patch now stops at the refusal.
