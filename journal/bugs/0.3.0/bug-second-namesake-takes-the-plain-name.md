# An undeleted database took another team's plain name

**Found by** an independent tester. Two teams deleted and undeleted `shop`, and the admin's write then landed in the second's.

**Cause.** An undeletion asked for its name afresh.

**Fix.** A row that comes back as the `NAME.TEAM` that it had keeps that.

**Cost.** None.

**Test.** `isolation::plain_names::a_database_that_came_second_is_undeleted_without_the_plain_name`.
