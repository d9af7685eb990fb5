# A hot writer's checkpoints write and read less

**Problem.** Ten writers of 2 MB/s share a page server's memory, so each gets a checkpoint for about 36 MB of rows. On a table of 8 GiB with an index of random keys, each byte of rows
uploaded 3.4 bytes and had checkpoints read 12, in about one PUT a MB. The goals were 2.5 bytes, 2 bytes and 0.5 PUTs, and the aims 2.0, 0.5 and 0.3.

## Method

`tidewell-replay` (crates/checks/replay) replays a database's stored records on its first snapshot, in memory, with a tenth of a default page server's room for records and kept pages, and 128 MB of cache.
It has no tier, so its reads stand for the tier's and the store's together. The records were 1.4 GB of rows from `tidewell-load hot --size-mb 8192`. Five minutes of writing take a minute, and the bytes repeat to 1%.
The machine's load average was 30 to 70, so CPU times are good to a fifth. About a sixth of them is the faulting in of the store in memory.

The index has about 3,000 groups of 80 leaves and 170 KB. A checkpoint lays 3 KB over each. An import's pages are three quarters full or more, so nearly every group splits within the first 900 MB of rows. **These five minutes are therefore dearer than a month's mean.**

## Each change

For each byte of rows, from 72 to 687 MB:

| | uploaded | read | CPU ms a MB |
| --- | --- | --- | --- |
| 937884c9's rules (48 MB of cache) | 3.35 | 12.1 | 103 to 109 |
| twelve blocks, and three times the waste | 2.38 | 9.9 | 88 to 97 |
| leaves that split are placed from their parents' differences | 2.38 | 2.9 | not seen apart |
| stacks are merged together | 2.37 | 2.1 | 77 |
| a full stack is cut from its bottom up | 2.36 | 1.39 | |
| a difference with nothing beneath it isn't folded; passes go in page order | 2.36 | 1.39 | 66 |

Over all 1.4 GB the last row uploads 2.25 and reads 1.65. The last change to the rules, which counts departed pages at rest and rewrites a busy group that has lost over three fifths of its pages, wasn't replayed.

Two runs of `tidewell-load hot --size-mb 8192` on a saturated machine, once each. The writers didn't get their rate in either, and the PUTs are the whole cluster's.

| | rows, MB/s | uploaded | PUTs a MB | upload lag in the second half, p50 and longest |
| --- | --- | --- | --- | --- |
| ten writers from cold and 100 neighbours, default memory, for under a minute, without the last two changes | 13.2 | 2.03 | 0.44 | 1.8 s, 5.1 s |
| three writers on four shared cores, with three tenths of that memory, which holds packs to 11 MiB, for 290 s | 4.3 | 2.47 | 0.54 | 3.5 s, 12.8 s |

In the second, the compute didn't yet fill its cache, and each leaf that it missed read about 140 KB of the tier. So neither run shows what checkpoints alone read, or their CPU. **Ten writers at their full rate for five minutes remain to be measured.**

**Deep stacks.** With five blocks, small ones were merged again and again. And when a group split, the half that stayed was rewritten at once, since half of its bottom block was waste. Now a busy group fills twelve blocks,
and is rewritten at 75 to 120% of waste. Between 1.1 and 1.4 GB of rows, when few groups split, a checkpoint that merges nothing uploads 1.9. Records are 0.82 of that, new table pages 0.5, and the index's differences and new leaves 0.3.

**Placing without reading.** A leaf's split changes its parent, and the store gives a parent only with all its leaves. Checkpoints left their interior pages to the next, but ten writers' no longer fitted, so every other checkpoint read the whole index.
A parent's difference writes its new children's numbers and its new count of cells. If those agree with the size of its group, it isn't read. Of 2,800 changed parents about 230 still are, and 200 of those have split themselves.

- Wrong guess: that a new leaf would name its sibling as a source. It comes as an image, since half of it is free space that no older page has.
- A number that replaces one near it is written without its upper half. Guessing that half saved 0.2 bytes at first, and 0.05 later.
- A leaf whose header had changed was read in case it had become another kind of page, though its difference tells its kind. Not reading it saved 0.5.

**Merging together.** Groups that had split were out of step with the rest, so each checkpoint merged a few hundred stacks, whose blocks were scattered over eleven packs. Those reads took whole packs. Now all merge when an eighth are full.
Pieces that the tier has are also read with gaps of at most 8 KiB, not 256. The price is a burst: one checkpoint in eleven uploads 95 MB more, and takes twice the CPU.
The first rule merged from the top down for as long as the next block was smaller. Blocks' sizes vary threefold, so it often stopped early, and those stacks were full again at once.

**Larger uploads.** Uploads of 12 MiB had been [taken back](../commits/ten-hot-writers.md#back-to-4-mib), because a lone transaction of 7 MB then waited two minutes. Now the first 4 MiB go at once, and only the next wait, for 16 MiB or 10 s.
A log node that is short of room, or a slow store, brings back the small sizes. Packs have up to 32 MiB when the store is quick.
A server with under 64 MiB for records gathers none, and a checkpoint has no more packs under way than its memory holds.

## Not built

| option | would save | why not |
| --- | --- | --- |
| Both halves of a group that splits share its old blocks | 0.4 uploaded and up to 1.0 read in these five minutes, which would reach both aims | It only puts the rewrite off. It needs a new version, since 937884c9 would count shared bytes twice, and every reader of the table assumes that blocks are disjoint |
| Read a splitting group's moving half page by page | about 0.5 read | Forty reads for one, and none without a tier |
| Store a new table page once, as a part of its record | 0.5 uploaded, and a third of the CPU | Records would have to compress page by page, under the write lock |

The roofline was put at 15 ms a MB. zstd alone takes about that on this machine: a record is expanded, and each new page is compressed by itself, with its own tables. The rest of the profile is flat, with no function over 3%.

## Invariants, and what disturbs them

No format has changed, and 937884c9 reads any depth and any length of pack or chunk. After a roll-back its first checkpoint merges the deep stacks.

- No answer depends on where a page is placed. A leaf that is misplaced costs a cold read a round. It leaves two groups' sizes wrong, so their parents are read when they next gain a child.
- A database at rest has at most three blocks in a stack, and 40% of waste. That now counts the images of pages that have left.
- **A suspend** pays for what was put off. After 1.4 GB it uploaded 790 MB, read 1.2 GB and took 22 s of CPU, which brings 2.25 to 2.8 for that run. With five blocks, a suspend after 0.7 GB uploaded 14 MB. The cost is bounded by the index's size.
- **A fail-over** of the page server reads up to twelve blocks for a group, in one round. Only a head's maker knew that its stacks were deep, so a successor could leave them so for ever. It now looks when it tidies a head that is due at once.
- **A branch** or a **restore** takes its source's stacks as they are, and no checkpoint before it rests merges those that it doesn't touch. A branch that is then written and suspended merges them all, as it did with five blocks. Its source's records may take 0.2 s longer to flush.
- **An erasure** and **a token** are untouched: objects have the same names and owners.
- **Budgets.** Records that wait for their upload count against `--ingest-mb`, as before. A pack takes at most a sixteenth of that, and a checkpoint has no more bytes under way than it had.

A second reader found the replaced tests as strict as before, and [no wrong answer](../../measurements/hot-writers-tested.md) after kills, branches, restores or a return to 937884c9.

**A very small budget.** On a loaded machine, `writers_of_random_keys_fit_in_a_very_small_budget` once peaked at 222 MB, where it allows 192. Four more runs passed, with 160 to 179 in their first half minute.
With no gathering and one pack under way, six passed, and five that were sampled gave 157 to 179, so larger uploads were not the main cause.
With packs of 2.7 MiB, which weren't kept, three of six failed. Those runs took over 50 s, so the first database may have gone idle, been settled and had its foothold copied beside the last one's writes. That is a guess.
The same statements from the command line gave 206 and 219 before those limits, and 162 to 211 in six runs after. A release build from before deep stacks gave 188 and 196. [The excess was whole groups](../../bugs/storage/bug-large-update-passes-a-page-servers-budget.md) that checkpoints had read.
