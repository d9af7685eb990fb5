# Every request built a search for a push

The budget of instructions failed, with 208,845 for a commit against 197,000. Release 0.4.0 took about 195,100.

**Cause.** A gateway looks for a push in each request under a wide token, and built its searcher anew each time, for 11,500 instructions. Teams' tokens paid that in 0.4.0 too. The count uses the admin's token, so it showed only once that token could no longer push. The other 2,200 are spread over the fixes of 0.5.0, and weren't traced.

**Fix.** The searcher is built once. The tokenizer also finds a word's end by a table, which pays for some of the rest. A commit then took 196,525, and the budget is unchanged.

**Test.** `tidewell-sim --budgets`.
