# A late cascade reached the rebuilt table

An independent tester found it. A migration saved two tables that refer to each other, dropped one and put both back. It committed with every team's owner set to NULL.

**Cause.** The actions of the drop ran when the children were put back, and so against the new parents.

**Fix.** No action runs late. The drop is refused. [Dropping a table](../../decisions/sql/table-rebuilds.md#no-more-guessing) has the design.

**Cost.** A migration that saves its children and counts on the cascade must run `DELETE FROM` the parent before the drop.

**Test.** `random_migrations` and `kept_rows::saved_rows_are_not_put_back_beside_the_kept_ones`, in the engine's tests.
