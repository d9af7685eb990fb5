# What the audit log keeps

**Problem.** Each log kept its latest 100,000 calls of any kind. An application that makes a token at each log-in pushed the record of an erasure out in about a minute, and
one team could do that to the cluster's log. Once a log was full, each call also scanned it from its start, across every key that had been deleted since the table's last flush:
a creation cost a follower 0.93 ms in place of 0.15.

| option | verdict |
| --- | --- |
| Don't record tokens | The log should show who made one, and creations, suspends or refused calls flood it just as well |
| Two classes, routine and destructive | `DELETE` of a name that doesn't exist, or revoking tokens in a loop, still flushes an erasure. So does another team, in the cluster's log |
| Keep destructive calls for 92 days whatever their number | One team could fill the catalog's disks. At 1,000 deletions a second that is 86 million entries a day |
| Tell the kind from the stored path, in the catalog | It needs no new command, but the path is cut at 256 bytes and may be percent-encoded, and the catalog would have to know the API |
| **A queue for each team and kind, beside the logs** | Chosen |

The logs keep their keys and values, so reading is unchanged and nothing is migrated. The gateway names the kind from the matched route, and a route that it doesn't list counts as
destructive. The status decides too. A refused call is routine. One with no status waits in a queue of its own, or calls that hang up would push out those that finished.
Entries from earlier releases are in no queue, and leave by age.

Each queue and log remembers where its keys start, and drops 64 at a time. In a test of 101,000 calls that is fewer than 20 scans, none from below a deleted key.
The script that first showed the slowness passed, on a loaded machine.

A full queue of destructive calls now [moves its oldest to the store](../../bugs/0.3.0/bug-erasures-push-out-an-erasure.md).
