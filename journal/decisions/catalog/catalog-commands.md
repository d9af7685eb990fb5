# Commands that are safe at any time

**Problem.** A sender that gets no answer sends its command again, and a paused one may do so minutes later. Terms and generations cover
the commands of the log and of heads. Going through the others, asking of each what a late copy would do, found these:

| command | a late copy would have | now |
| --- | --- | --- |
| `Create` | revived a purged id; or, after "name taken", made a row whose objects its sender had deleted | the id is spent for good in both cases |
| `Meter`, with a sequence number | needed a record of each sender for ever, and raced with the suspend's last report | it carries a running total, and counts only while its claim is in the row |
| `AddReplica` | brought back a replica that had left, whose usage could then count twice | it names the row version that it read |
| `RevokeTokens`, `Retire`, `Configure` | revoked newer tokens, retired a node's new disk, undone a later setting | each names what it replaces |

A property test applies random histories, and after every step applies again each command that has taken effect so far. Nothing may change.
Pins aren't in it. `Drain`, `Configure` and `ConfigureTeam` at first were not either, and weren't safe: a late `Drain` could undo its lifting, and the other two
named the value that they replaced, which can come back. Each now names a count. One that changes nothing still raises it, or an earlier command that was
still on its way could land afterwards.

**Lost copies.** A restarted log node could ask the catalog which segments name it. Instead a segment's member records the process that
opened it, and a copy counts only while that process runs. Repair and `healthy` then follow from the row and the fleet alone, so a new leader
needs no hand-over, and a `Switch` that lands just after a restart isn't missed.

**The restart gate has teeth.** With the wait for every other member removed, both real-process tests of a forgetful member failed at once: the
cluster listed its databases without one whose creation had been acknowledged.

**Clocks.** Work that the catalog brought forward was first due at the leader's own time. With clocks five minutes apart, a page server then
held the row, and a suspend with it, for minutes. Such work is now due at time zero.
