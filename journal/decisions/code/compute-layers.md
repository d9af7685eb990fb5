# The compute in layers

**Problem.** Twenty of the compute's 28 modules formed one circle of imports, so none could be read without the others. There were three causes.

- `Context` had 19 fields, with every part's shared state. Each database's claim holds it, so pages imported requests through it.
- A commit called up into its request, for the token's last check and for its place among large requests.
- Small types lay beside their one use at the top, and were kept at the bottom: a database's rates, the statements of those that have left, and the wait for the log.

## Options

| option | outcome |
| --- | --- |
| Only sort the files into folders | Not built. It hides the circles and removes none. |
| Make `Context` generic, or give it a map of extensions | Not built. The first puts a parameter on every type, and the second a look-up on every request. |
| Give the primary a `dyn` object for its request | Not built. The check is `async`, so each commit would allocate. |
| Each layer keeps its own shared state, and the primary names its request by a type | Chosen. |

`Context` keeps seven fields. The rest went to `Paging`, `AllStreams`, `Commons`, `Host`, `Desk` and `Surveyor`. The crate's `lib.rs` has the table of layers, and a test reads that table, so the two can't drift apart.

## Counts

An import is a pair of modules, of which one names an item of the other outside its tests. It points up if it does so in today's table, with each old module in the row that its code went to.

| | 3674eee | before | after |
| --- | --- | --- | --- |
| top-level modules, with the root | 26 | 28 | 20 |
| imports between them | 98 | 101 | 71 |
| those that point up | 16 | 16 | 0 |
| those that lie on a circle | 74 | 75 | 0 |
| imports between files | 196 | 186 | 224 |
| those that lie on a circle | 107 | 102 | 2 |
| files in the largest circle | 32 | 31 | 2 |

An earlier count of 3674eee gave 41 of 107 as pointing up. Its method and its order of modules aren't known, and this count doesn't reproduce it.
The last circle is `pages/reader.rs` and `pages/trail.rs`, which hold methods of one type.

## Nothing else changed

Seeds 0 to 11 of the simulator gave the same fingerprints before and after, so every thread ran at the same times and sent as many bytes.
Under Valgrind, a commit took 390,144 instructions before and 389,939 after, and a hot writer's MB 569.5 and 569.4 million.
Those are of a build with less optimization than CI's. They were first taken for an overrun of CI's budget, which they say nothing about.

A wake raises two more counts of references, and an answer of over 256 KiB one more. In return a wake no longer copies its team's name, and a request no longer clones its body.
