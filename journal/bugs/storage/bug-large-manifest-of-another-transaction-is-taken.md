# Another large transaction's manifest passed for the right one

A tester of the storage fixes noticed that different heads had the same checksum in their rows. This was then found by reading, and shown in a unit test only.

**It showed** when the store gave, under one large transaction's key, the manifest of another of the same database and length. It was accepted, and names the other's pages.

**Cause.** A reference has the CRC of its object. Bytes that end in their own CRC all have the same one, so that of a manifest is constant, and that of a head depends only on its pieces' lengths. It shows damage, and not
which object it is. A head is told by the id in its root and the nonce in each seal. A manifest had only this check.

**Fix.** A manifest must name the pin that its key does.

**Cost.** None.

**Test.** `another_large_transactions_manifest_is_damage` in `layer-writer/tests/history.rs`.
