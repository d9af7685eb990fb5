# A session's many guesses lost their maps

A trace of fully cold sessions at 8 GiB and 200 MB/s found it, before any release had it. The slowest first page took 4,477 ms, of which its groups queued for 1,500.

**Cause.** To keep cold writers from reading a leaf at a time, no prefetch went [by slots](../../decisions/wakes/slots-first.md) once its database had 128 pages under way. A session's guesses pass that too, and want only a leaf or two of each group.

**Fix.** The room that bounds such reads' memory no longer decides it. A prefetch goes without maps if its own call is that large, or if its database has over 640 pages under way.
A first fix also refused maps to a database that was being filled. But a session whose short scan asks for interior pages counts as that for 2 s, and an import's first page then took 4,448 / 5,874 ms.

**Test.** `on_a_full_link_a_guess_reads_its_page_by_the_slots_unless_it_is_in_bulk`, in `layer-writer`'s `wake`. [The figures](../../decisions/wakes/narrow-links.md#on-a-narrow-link) show the gain.
