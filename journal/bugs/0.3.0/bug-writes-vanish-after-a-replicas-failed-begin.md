# Writes vanished after a replica's failed BEGIN

An independent tester had the pull after a Python replica's `BEGIN` fail. The next writes succeeded inside the transaction that the server still had open.

**Cause.** The client keeps the stream, and reports the pull's failure as that of `BEGIN`.

**Fix and test.** Where an open cursor failed the pull, this is [the bug of a reader](../open/bug-replica-loses-writes-beside-a-reader.md).

**No fix for a dropped pull.** The server sees `BEGIN`, some writes and no pull, as from any remote client that has yet to commit. Refusing or committing those writes would break that client. When a proxy dropped only the pull's answer, the replica's nine requests were byte for byte those of one whose `BEGIN` had succeeded.
