# A page server passes its budget while writers catch up

The project's benchmarks and an independent tester found it. All of these runs had right answers.

| load | budget, MB | peak at a0134f69 | peak since [each group comes once](../../decisions/commits/each-group-once.md) |
| --- | --- | --- | --- |
| ten writers of 8 GiB lose their compute and page server | 2,013 | 2,625 | 1,913 to 2,314 |
| whole shares on real machines lose a zone | 2,013 | about 3,200 | up to 2,409 |
| four writers beside `VACUUM`s, branches and kills | 192 | 279 to 336 | 292 to 393 |

**Cause.** It isn't known, since no heap was profiled. In the last row, the peak is 194 without the `VACUUM`s, branches and kills. A checkpoint of a backlog is the first suspect.

**Test.** None, since it takes that load to show.
