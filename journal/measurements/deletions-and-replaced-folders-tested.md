# A deletion's retry and a replaced folder, on real processes

## A deletion that meets a change of settings

Someone who hadn't written it deleted 200 databases through one gateway, each while two clients changed its idle timeout through another, as fast as they could. Most deletions also raced one more call. Two thirds of the databases had no history window, and about a third of the calls asked for an erasure.

| the other call | result |
| --- | --- |
| none | all 46 were deleted |
| protection | each of the 22 that got it was kept, with its row |
| a rename | each of the 19 that got it was kept, with its row |
| a history window | 13 were kept. The 6 that got it and were deleted could be undeleted, unless the call had asked for an erasure |
| a restore | all 38 were deleted |

Each answer agreed with what was left, and the slowest took 0.25 s. The retries have no bound, so a deletion was also sent beside a paused compute, under 2 and 100 changes a second. Both ended in 11 s.

## A compute whose folder is replaced

The spill files in memory gave no wrong answer. But after a sort of 100 MB that ran across the replacement, one of 60 MB got `SQLITE_FULL`, far below the stated 256 MiB. Its cause wasn't isolated, since [the helper](../decisions/operations/confinement.md#a-folder-that-is-replaced) has taken their place. Its own author then tried the same steps.

| step | result with the helper |
| --- | --- |
| a sort across the replacement, one of 60 MB, and a transaction of 140 MB | right answers |
| a sort of 330 MB | it met the limit of 20 s of CPU first, on a busy machine |
| no folder at all, and then a new one | `SQLITE_FULL`, and then the right answer |
| the helper is paused, and then runs again | `SQLITE_FULL` after 10 s, and then the right answer |
| the helper is killed | `SQLITE_FULL` at once. Small commits go on |

A helper of the tests' build holds 9 MB. A statement's error says only that the temporary space is used up, and doesn't name the helper.
