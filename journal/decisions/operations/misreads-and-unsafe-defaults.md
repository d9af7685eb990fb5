# Failed dumps, local time, the bucket's name and the chart

Each of these gave a wrong answer, or took a risk, with no word to the user.

| problem | choice | why not otherwise |
| --- | --- | --- |
| sqlite3 reports an unreadable page only in a comment inside its dump, and such a dump loaded with rows or tables missing | One function knows the four forms of that comment. The import, the shell, migrations and a client's script all ask it | A warning is missed in a pipeline. A check in the import alone leaves the shell and `executescript` open |
| `'localtime'` followed each compute's zone, so a fail-over changed answers | A patch of one line makes SQLite's local time UTC | Setting `TZ` in each node would miss `db import`, which runs a dump's SQL on the user's machine |
| A node's bucket was `tidewell` by default, and Amazon's names are global | Every node but the stand-in must name its bucket. `tidewell up` keeps the default | Sparing nodes that have run before would put off the refusal until a disk is replaced, which is a worse time for it |
| The chart served plain HTTP through a load balancer | It refuses that, and an `http://` URL on a public address | |
| A pod without a zone's label had no zone, beside pods with one | With `zones: true`, the default, such a pod refuses to start. With `false`, no pod has a zone | Helm can't see a pod's labels. A refusal in the catalog would depend on which node came first, and would bar naming zones a node at a time |

**Left.** The shell runs a script as it arrives, so it keeps what a failed dump has committed before the comment, and says so. A client that cuts a dump into statements and drops its comments hides the report from the server.

## The second reading

Three failed dumps were each saved in eight ways, and sent through the import, the shell and a client's script. Two faults showed, and both are fixed:

- The import and the shell looked for a report only at a line's start. So a failed dump with bare carriage returns, or on one line, loaded without a word.
- A client's script or a migration was refused for a comment such as `/****** ERROR: codes ******/` inside a table's or a trigger's definition. Only a comment between statements counts now.

The tests that changed only gained `--store-bucket`, and are as strict as before.
