# The last six crates lose their circles

**Problem.** After [the page server](page-server-layers.md), six crates of over 3,000 lines still had a circle among their top-level modules, and the check exempted them by name. It no longer has that list.

Most circles had one of three causes: a central type that holds each feature's state while the features are its methods, a small type that lay in the first module to need it, or options and helpers in the crate's root.

| crate | what moved |
| --- | --- |
| `wire` | `Answer`, the traits of messages, a rebuild's leaps and a row's allowance went below the calls that use them. Three calls went up to the modules of their types. The old public paths still work, but for those three |
| `node` | The state of the clock, the links and the store's check stays below `Node`, and the tasks that keep it went above. Starting and joining went to `start`, at the top |
| `catalog-state` | Every method of `Machine` went to `machine/`. What is left of each subject is rules over the table, above `records`, which has the types and reads that they share. `read` only passes them on, and no rule imports it |
| `catalog` | A member no longer holds the leader: `Slot` does, above both. The backup and the gate are handed the one thing that they asked the leader. The fence, changes of membership and the cutting of the log left `raft` and `disk`, since they need a running member |
| `gateway` | `grant` and `places` went below `auth`, and each feature's state below `Gateway`. Delivery left `routing`. The sorting of a database's URLs went to `server`, so `sql` no longer calls `api` |
| `faults` | `Promise`, `Statement`, `Episode` and the waits each went down |

Two choices had an alternative.

| choice | the alternative |
| --- | --- |
| All of `Machine` is one module | Moving only its struct below the subjects would have passed the check with a tenth of the lines. But `Machine::edit` calls seven subjects, and most of those call it back, so the circle would only have been out of sight |
| Local copies are served by `Copier`, which wraps a gateway and holds their state | Moving that state below `Gateway`, as for the other features, would have taken most of `api/sync`'s types along |

**What the check doesn't see.** It reads paths, so a call of a method that a higher module defines is no import to it. A few remain, such as `Node::vitals` calling `versions`.

**Repeats.** A search for runs of six equal lines found one piece of knowledge written twice: the columns of usage, in the gateway's CSV and the command's table. The other runs in the product's source were signatures of traits, lists of fields and the like.
