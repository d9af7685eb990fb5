# The manual, followed by a newcomer

A reader who had written none of Tidewell, and had not opened its source, followed the manual of 4f0297ed with an optimized build of that day. The source was read only afterwards, to check the facts that were added.

## What was followed

| page | how | result |
| --- | --- | --- |
| the README's "Try it" | with a built binary in place of `cargo run` and `cargo install`, and without the tests | it works as written |
| Getting started | every command | it works as written |
| Deploying | 14 processes on loopback, in three zones, each with its role's credentials, on MinIO. No systemd, Kubernetes, TLS or proxy | healthy within 10 s, once the gaps below were filled from other pages |
| Recovery: after a power cut | every process killed, and all started again but one zone's catalog member and log node | `nodes go-on` ended the wait, with every row |
| Recovery: every catalog disk is lost | the three folders deleted | the rebuild held nothing, and had every row |
| Recovery: only the bucket is left | every folder deleted, after a suspend | the old token got 401 until `rebuild accept`, and then read every row |

A killed process loses no unsynced write, so the first recovery tested the steps, and not the disks.

## What confused the reader

| where | what | now |
| --- | --- | --- |
| Deploying | It never says how the command line reaches the cluster. `tidewell nodes list`, which it names three times, answered "no cluster is running here" | "Checking the cluster" gives the URL, the token and a first query. Recovery links to it |
| Deploying | It shows no command that starts a node. That had to be put together from the systemd unit | the command is there, with what `--machine` means on one computer |
| Deploying | How many nodes to start is said only near the end | it is in the second paragraph |
| Deploying | "To use a role instead" meant an IAM role, among sentences on nodes' roles | it says IAM |
| Deploying | "for both zones' beside a spare" could not be understood without the log's page | the zones' section defines a spare, and gives each wait its reason |
| Recovery | After the power cut, the list showed all 14 nodes as unhealthy though 12 ran. The page said that it "shows which nodes answer" | it says to go by the list's last lines |
| Recovery | "Don't go on if…" came before any word on what going on is | the situation comes first |
| Recovery | "the first with `--rebuild`" could mean the first to be started | it names the first address in `--catalog` |
| Recovery | Nothing said how a report looks when there is nothing to accept, or how to choose between keeping and revoking tokens | both are said |
| Recovery | "Only the bucket is left" was one paragraph, and didn't say to keep the old credentials | it has four steps |
| Check | `tidewell check shop` on the deployed cluster said only "--credentials is needed" | its page has the whole command |
| Getting started | It uses `jq` without saying so, and counts a script of two statements as two transactions without saying so. Its last step would find no compute if the reader had paused for 30 s | each is said, and the last step wakes the database first |

The reader then read the pages under "Using" and "Operating", except the promises and the figures, and rewrote about 200 passages whose subject or reason was missing. The worst were in the pages on local copies, recovery, imports and SQL's guards. Those rewrites were checked against the other pages and, where they add a fact, against the source. They were not tried on a cluster.

## One word for one thing

| word | now means | what else it meant |
| --- | --- | --- |
| mark | how far a local copy has pushed | a URL's *tag*, a `COMMIT /* repeated */`, a *flag* in a catalog row, and a kind of log node's note |
| note | what a log node keeps for the catalog | a verb for recording anything. An import's answer still has the field `notes` |
| seal | the order that stops a segment's writer | the *trailer* of a piece of an object |
| rebuild | making the catalog again | a *table rebuild*, which is now called that, and putting a page together |
| receipt, ledger | one thing each | nothing, in the manual. Both are now in the glossary |

The code keeps its names, so the glossary says that a tag is a mark there, and a trailer a seal. A push has a `receipt` and `notes` of its own in the code too. *Generation* still has two meanings, since one is libSQL's.

## Left as it is

- `tidewell nodes list` shows a node that is down as safe to restart. That is true, but it reads oddly beside the running nodes' "no".
- `tidewell check --help` says "Rebuild a database from the store alone", though it changes nothing.
- The rebuild's report says "Rebuilt 1 databases".
