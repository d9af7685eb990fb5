# One call of `bm25` outran the time limit

The project's own timings found it: a contrived query took 24 s inside one call, and more phrases take longer.

**Cause.** FTS5 lists a row's matches in the square of the phrases times the tokens, and never asks the progress handler.

**Fix.** A patch asks it every 256 matches. `highlight` and `snippet` use the same list.

**Test.** `limits::the_time_limit_stops_a_rank_within_its_call`.
