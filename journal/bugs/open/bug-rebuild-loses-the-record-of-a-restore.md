# A rebuild lost the record of a token, an export and a restore

An independent tester found it. The token worked and the restore stood after a rebuild that was proven whole, but the audit log had neither. 7bae59b3 has it too.

**Cause.** Those calls have their effects outside the catalog, and so waited for no backup. That left a second, or all of an outage of the store.

**Fix.** Such a call is answered once log nodes on two machines have its entry, and they keep that until the backup does. Waiting for the backup instead would add a write to the store to every new token, and stop them all in an outage.

The same goes for a query on each database, `accept-loss` and `reinstate`. A suspend, a warm-up and a cancellation leave nothing behind, and don't wait.

A call on a node must work without a catalog, and may be what mends the notes. So it waits up to half a second for the same, and is answered either way.

**Left.** A rebuild can lose the entry of a call that didn't wait. If suspends left notes, a few thousand of them in an outage of the store would use up the room for new tokens.

**Cost.** Four calls to the catalog, and a sync of the notes on three log nodes. If the store is down and the notes are full, at about 5,000 calls, further ones fail.

**Tests.** The scenes `lost_decisions::the_record_of_a_token_an_export_and_a_restore_outlasts_a_stalled_backup` and `the_record_of_a_drain_outlasts_a_stalled_backup`. `so_does_that_of_a_suspend` was expected to fail.

## Suspends, later

The fear was that their notes would crowd out those of new tokens. A log node now takes the note of a suspend, a warm-up or a cancellation only while calls fill less than half of their room, so the other half always stays for tokens, exports and restores. With that, such a call waits for its note as those do. If no note can be left it waits for the backup, and failing that it gets 503, as a suspend does whose upload fails. It starts at version 9, since older log nodes don't keep the share. Its cost wasn't measured: it is one note's sync for each call, which waits up to 20 ms for others.

A call on a node has no such fix. `go-on` and `retire` are how a stalled catalog is brought back, and a drain or an undrain is how log nodes get room again. Refusing them until they can be recorded would make those stalls permanent. That is now a limit among the promises.

`so_does_that_of_a_suspend` passes, and `suspends_leave_room_for_new_tokens` checks the share.

## The second reading

On real processes, with the store refusing writes and then the catalog's disks and one zone's log disks wiped, a rebuild kept the entries of a suspend, a warm-up, a new token and a drain. In a debug build on a busy machine, a suspend of an idle database took 10 to 18 ms.

**A creation's entry is lost (open).** While the backup is stalled, a creation succeeds once log nodes have its row. That note lacks the audit entry, so the rebuilt catalog has the database and no record of who made it. A second note would close the gap, but a long outage's creations would then use up the room of new tokens, and fail when it is gone. The entry should go into the creation's own note, which is a change of format. `so_does_that_of_a_creation` is expected to fail.

## Calls on nodes, and refused calls

A gateway now goes on trying to record a call on a node for an hour after its answer, so the entry is noted as soon as the log nodes are back. The scene is `that_of_a_drain_is_noted_once_the_log_nodes_are_back`. A refused call's entry [reaches the backup within 30 s](../rebuilds/bug-rebuild-forgets-usage-of-any-age.md).

What is left needs the store and the notes both to be unable to take the entry until the catalog's disks are lost. Only refusing the call would close that.
