# An allow-list for SQL, and fuzzing the engine

The authorizer denied `load_extension`, and SQLite's own switch was meant to turn off `fts3_tokenizer`. SQLite ignores that switch when the argument is a bound
parameter, on the view that the application bound it. Here the tenant binds it. So a read-only token could read a pointer, and plant one that SQLite would call through.

## Where the list is enforced

| option | outcome |
| --- | --- |
| An allow-list in the authorizer | SQLite doesn't ask the authorizer while it loads a schema, so an imported `CHECK`, default or index would pass. The engine's own statements also skip it, and `ALTER COLUMN` evaluates tenants' `CHECK`s |
| Leave the functions out of the build | FTS3 can't be had without `fts3_tokenizer`, and compiler flags don't travel with a published crate |
| Replace every unlisted function with one that fails, and drop every unlisted module | Chosen. It holds wherever the call comes from |

The unlisted functions are found by asking the linked SQLite, once for each process. Today they are six names, so a new connection makes eight more definitions.
A replacement keeps the original's flags, so a schema loads exactly when plain SQLite would load it. The first fuzzing build showed the list at work by accident: its SQLite had the
math functions built in, they weren't listed, and `acos` was refused.

One gap remains. SQLite registers `json_each` and the `pragma_` tables at their first use, so no list shows them and nothing can drop them. A test pins SQLite's version, to make somebody look.

## Fuzzing

[docs/fuzzing.md](../../../docs/fuzzing.md) has the targets and the command. Clang instruments SQLite's C for the runtime of Rust's AddressSanitizer, and `corosensei` has a
feature that announces each switch of stack. Each target had one core of a busy machine. Executions include the replay of the corpus at each restart.

| target | seconds | executions | edges reached, in SQLite and libraries too |
| --- | --- | --- | --- |
| `functions` | 1,504 | 63,836, most with many calls | 23,625 |
| `tokens` | 1,597 | 987,315 | 8,115 |
| `sql` | 1,985 | 154,765 | 29,999 |
| `pages` | 1,987 | 65,022 | 13,442 |

The corpora, replayed under `-Cinstrument-coverage`, reach these lines of the engine:

| folder | lines | what is missed |
| --- | --- | --- |
| `ffi` | 1,250 of 1,295 | mostly failed allocations |
| `prefetch` | 865 of 905 | cursors, writers in line, and trees too wide to fetch whole |
| `sql` | 413 of 441 | named arguments |
| `files` | 467 of 535 | races between writers, and full disks |
| `session` | 924 of 1,170 | batches and cursors, which no target sends |
| the whole crate | 4,368 of 4,896 | |

There was no memory error, leak or hang. The engine's 91 tests also pass under the sanitizer. This was a short run, and `sql` and `pages` were still finding new edges when it ended.

Two differences from SQLite came to light:

- `unhex` turned every byte that isn't UTF-8 into U+FFFD, so any such byte passed for a separator once one was. `functions` found it after 20,611 executions.
- SQLite takes `$a(;)` for one parameter, and the engine split it. Reading SQLite's tokenizer found this, and the target confirmed it. Over 400,000 executions had not, with `$a(` in the dictionary.

With libFuzzer's defaults `pages` ran 15 inputs a second, and after five minutes they were still four bytes long, too short to damage anything. A profile put a fifth of the time in the
entropic schedule and a seventh in tracing comparisons. Those two and the length control went off together, with shorter allocation traces and two statements for three, and it then ran 35 to 75. Their separate gains weren't measured.

Line coverage was worth more than the count of edges: it showed that no statement led the scout to walk a whole tree.

The decoders' property tests were also run with a million cases each, and found nothing.

## Math

Rust's `asinh`, `acosh` and `atanh` are formulas of its own. On 63 evenly spaced arguments each, they differed from the C library's 4, 16 and 3 times, and `acosh(1e308)` overflowed. They now call the C library, as SQLite does.
The fuzzing build compiles SQLite's math functions in, so `functions` compares all 30 with the originals.
