# One cluster for a bucket

**Problem.** Two new clusters that started within 0.8 s of each other on one empty bucket both came up, with one id and one backup. Each had looked for a marker, found none, and later adopted whichever marker was there. After a restart the first rebuilt itself from the other's backup, served its databases, and could erase them.

## Options

| option | verdict |
| --- | --- |
| write the marker with `If-None-Match: *` | some stores refuse the header and others ignore it, and the second kind would fail silently |
| draw the id first, and put it into the log's first entry | every member would know its own marker. But a member with an id and no era is a new state for the restart gate, the store's check and the nodes' greetings |
| write a name, list the names, and go on only if alone | safe on any store that Tidewell accepts, but two founders can both step back |
| the conditional write, and then the names (chosen) | one round on a store that heeds the header, and still safe on the others |

The claim comes before the log's first entry. So a cluster that loses has no catalog at all, and only a winner ever writes a marker. The marker and its reader are as they were.

## Why it is safe

A founder goes on only after it has written its name and then listed no other, and after that it never removes the name. Take two that both go on. The one whose listing began later began it after the other's write, and so found that name. This needs only that a listing shows every finished write, which the check of the store's calls tests just before.

- **A restart.** A founder goes by its disk's id, so it takes its earlier names for its own. It comes here only while every member's log is empty, so it never withdraws a name under which a catalog exists.
- **A late request.** Each try has a key of its own, so a late deletion can't remove a later try's name. A late write can only make another founder step back.
- **An earlier release** makes no claim. The founder looks for a marker once more after its listing, which narrows that race and doesn't close it.
- **A rebuild** needs a marker, and makes no claim. No token, budget or erasure touches `catalog/claim/`.

No message changes, and only a new cluster writes these objects, so nothing waits for a version.

**Cost.** Five requests in series at a cluster's first start. If a founder's folder is deleted between its claim and its marker, an operator must delete the claim. The error says so.

**Left.** Copies of one founder's folder have one id, and pass for each other, as [copied disks](cluster-identity.md) do. Two clusters that are both told to `--rebuild` from one bucket are kept apart only by the earlier checks.

**Tests.** The unit tests of `identity/claim.rs` race three founders at 20 distances, with the conditional write and without. `a_second_new_cluster_is_refused_before_the_first_has_its_marker` runs real processes.

## The second reading

The argument held. Only the first member founds a catalog, so a cluster never meets a claim of its own under another disk's name.

Three founders raced on real processes ten times: on MinIO, on SeaweedFS, and on a mock that heeds the condition, ignores it, or refuses it with 400 or 501. Each time one came up, and the other two named the claim. A first start was also stopped at each request from the claim to the marker, on each kind of mock, with that request dropped or applied late. Every second start came up.
