# A second rebuild committed a transaction that had been called aborted

An independent test of the catalog found it, by a script and by a random model.

**It showed** when a record had reached one log node only, and the take-over had left it out. After two complete rebuilds with no write between them, that transaction was committed, and neither report had a finding.

**Cause.** A rebuild looked back into earlier lineages' segments for every database that hadn't been written since the last one, in case that had missed commits. There it took the discarded tail for a commit in doubt.

**Fix.** It looks back only if the earlier rebuild pinned the database as one that it couldn't vouch for. The same goes for reporting missed records: a false finding would set that pin, and a third rebuild would act on it.

**Not done.** A database with such a pin can still get a discarded tail from a second rebuild. The first one's report then names it, or says that several log disks were unread. The pin's term is no lower bound for what was missed, so it can't tell the two apart.

**Test.** The scene `rebuilds::a_record_that_a_take_over_left_out_stays_out_however_often_the_catalog_is_rebuilt`.

**Since.** [A second pin](../0.3.0/bug-doubtful-rebuild-lets-an-aborted-transaction-back.md) tells the two apart.
