# Near-duplicates were missed together

[The journal](../../decisions/sql/vector-search.md#rows-that-share-their-error) had it as open. About one distant query in a hundred got the wrong members of a tight group.

**Cause.** They have nearly one code, and so one error. If that made them all seem far, the search stopped after its first ten.

**Fix.** If the rows that it has read are nearer than their estimates by 0.9 deviations on average, it takes the others to be so too. Ten independent errors pass that about once in 450. Bad searches went from 18 in 1,500 to none.

**Cost.** Such a search reads more rows, and may need a second batch. A search for one or two rows does so more often.

**Test.** `search::tests::a_distant_query_finds_the_nearest_among_near_duplicates`, in `tidewell-vector`.
