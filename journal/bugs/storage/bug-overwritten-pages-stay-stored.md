# Values that were overwritten with zeros stayed in the store

An independent test of storage overwrote 40 MB of random values with zeros. The database went on storing 52 times what its pages needed.

**Cause.** A group's dead bytes were estimated by the compressed size of what lay over them.

**Fix.** A checkpoint also estimates how much of the bottom block the changes replace. No stored field could carry that to the next checkpoint, so where it is far more than the changes' size, it brings on the rewrite with a chance in proportion: for certain at the usual threshold, and for smaller overwrites as often as if they added up.

**Cost.** Differences of over 384 bytes are compressed twice.

**Test.** `values_that_are_overwritten_with_zeros_leave_the_store`.
