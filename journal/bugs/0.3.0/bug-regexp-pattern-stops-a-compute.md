# A pattern stopped a compute

Found by an independent tester. `(?i)` and 2,040 times `[\S]` took 10 to 20 s to compile. One team's 540 such queries took every
spare thread, and another team's `SELECT 1` got no answer.

**Cause.** Every compilation was priced too low to take a seat. But to ignore case, the compiler visits each character of each
class, before its limit on size applies. It was [endless calls](../quotas/bug-endless-calls-stop-a-compute.md) again, through a wrong estimate.

**Fix.** There are two, and either ends the harm.

- The pattern's syntax tree gives a bound on those visits. A costly compilation takes one of its team's seats, and one of over
  2^28 visits is refused as too complex.
- The executor no longer relies on estimates. A team that has twice `--threads` and 8 more threads stuck runs nothing until one
  returns.

**Cost.** A pattern is parsed twice. One with over about 240 wide classes under `(?i)` is refused, and any `\p{..}` counts as wide.
A team's short statements may wait behind its stuck ones.

**Tests.** The executor's `a_group_whose_tasks_all_get_stuck_leaves_threads_for_the_others`, and the engine's
`only_wide_classes_that_ignore_case_are_costly` and its list of refused patterns in `limits`.
