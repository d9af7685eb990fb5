# Missing signposts failed every copy

An independent test of storage removed a database's signposts. It read well, but every copy gave `DAMAGED`.

**Cause.** They were copied along with the packs, and failed with them.

**Fix.** They are copied first, and if they are missing the copy gets a head without them.

**Cost.** A copy of a database with signposts but no hot set takes one more round.

**Test.** `a_copy_does_without_missing_signposts`.
