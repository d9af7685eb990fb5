# A hiccup of half a second moved a compute's warm writers

Fixed. Found by the project's own benchmark `peak`, with whole shares on 21 virtual machines.

**How it showed.** With no fault, fourteen hot writers waited up to 3.6 s, two minutes after their start. All had left one compute, and the other two then had fifteen each.
It happened four times in four minutes of writing, for 0.1 to 1.8 s each. Two of those emptied a compute whose writers were still filling their caches, and the computes then had 21, 9 and none.

**Cause.** That compute's host withheld a third of its CPU time, and its links to three log nodes were slow for 0.46 s. The leader judged it `drained` for that long, which was long enough to suspend every database on it.
A small database loses a wake by that. A large writer loses its whole cache, which costs far more than the slow links did.

**Fix.** A heavy database of over 64 MiB leaves a compute or a page server that is drained for slow links only once that has lasted 20 s in all, which is about as long as hot writers take to fill a cache. On a line that stays slow, its requests pay the delay for that long.
My first choice was 5 s. In the next run a compute's ten cold writers and its host kept its line slow for 5.7 s, so all ten moved just before that ended, and began their fill again.
The first rule held every large database, and began its 20 s afresh with each slow stretch. A second reader saw that this delayed nearly all of a real fleet's databases, and that a line that flaps could keep them for ever.
The runs on real machines had that first rule. A writer that is new has no usage for its first minute, and so doesn't yet wait.
Other databases leave at once, as before, and new wakes go elsewhere. A cut, a death and an operator's drain move everything at once.

| option | verdict |
| --- | --- |
| wait before any drain | a slow compute's small writers would pay for 20 s, where they pay for 1.3 |
| ask the compute which databases are warm | exact, but the question crosses the slow line, and page servers would need it too |
| go by the row's size | the leader has it, but a large database that has little cached waits needlessly |
| go by its size and its usage (chosen) | the leader has both |

**Test.** `only_a_hot_writer_sits_out_slow_links_and_only_for_a_while_even_if_they_flap`, in `tidewell-catalog-state`.
