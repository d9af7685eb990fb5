# Failed uploads left their packs in the store

An independent test of storage had the store refuse a database's heads for a while. Each attempt left a whole checkpoint, for as long as the database stayed awake.

**Cause.** Each attempt drew new ids, and a sweep deletes only the strays of earlier generations.

**Fix.** An attempt notes the keys that it writes. If it fails they are deleted at once, and again after the grace time in case one lands late, and the head stays due meanwhile. The first plan also deleted the objects of heads that were stored but not recorded. But a rebuilt catalog may choose such a head, so those are still left to the next generation's sweep.

**Cost.** One read and two deletions for each failed attempt.

**Test.** `the_packs_of_uploads_whose_heads_were_refused_go_while_the_database_stays_awake`.
