# The page server, and the other large crates, in layers

**Problem.** The page server's top-level modules imported each other in a circle, on which 81 imports lay. Footholds were about to be added to it. There were three causes.

- `server.rs` held the shared state, routed every call, and reported the server's vitals. So it imported most features, and they all imported it.
- `Database` held each feature's state, and also ran the task that drives those features.
- Small things lay beside their first use: `RETRY_PAUSE` in the keeper, and the conversion of errors in `reads`.

## Options

| option | outcome |
| --- | --- |
| Only sort the files into folders | Not built, as in [the compute](compute-layers.md). It hides the circles. |
| Send newly attached databases through a channel to a task above | Not built. A database's task would start a turn later, so a wake's order of events would change. |
| Part each feature's state from its work, and give the server a function that starts a database's task | Chosen. |

`Context` has the node, the store, the disk and the budgets. `Server` adds the list of attached databases. `verdict` and `pupil` have the state that `vouching` and `lessons` work on.

**Footholds** concern databases that are asleep, as residents do. `residency` now needs only `Context`, and can't name an attached database. A module for footholds belongs in its row or the one below it.

## One check for every crate

`crates/checks/layers` reads the table in any crate's `lib.rs`, and also looks for circles in each crate of over 3,000 lines that has no table. It reads the source as text, and builds none of the product.
It sees imports, and not calls of methods. So a file may still call a method that a module above it has added to a type.

| crate | imports on a circle, before | what moved |
| --- | --- | --- |
| `page` | 81 | see above |
| `layer-reader` | 55 | `Store`'s own parts went under `store/`, and `Reader`'s under `reader/`. The warm-up had methods of both, and is now divided between them |
| `layer-format` | 14 | objects' names went below the errors that show them. A manifest's parts and its older version went under `manifest/` |
| `store-client` | 9 | two types and two constants |
| `transfer` | 9 | the error, the threads and the checks of a spool left the crate's root |
| `writer`, `log-state` | 6, 4 | one type, and two |
| `layer-writer`, `load` | 2, 2 | a constant, and a function |

None of them has a circle now. The check first found 47 in `hrana`, which has none: it took the `super` of an inline module for the crate's root.

**Left.** The list `TANGLED` in the check names the crates that still have a circle. `Node` and `Gateway` each hold every feature's state, as `Server` did, and need the same division. In the gateway, `Transfers`, `Pace` and `Copies` belong in a type of the API's own, and `routing`'s methods of `Gateway` belong above it. In `wire`, the row holds types of modules whose calls carry rows.

Those crates have [since been untangled](last-circles.md).
