# One damaged database took all of a page server's memory for records

An independent test of storage flipped a bit in one database's ledger, and went on writing it. Another team's database on that server was never uploaded, and its writes were refused once the log was full.

**Cause.** A database that somebody waited for could take the whole budget, and one whose uploads fail frees nothing. The others were admitted only below three quarters of the total, even when log nodes pleaded for them.

**Fix.** Stuck databases are counted apart. Together they get half of the budget, or three quarters if somebody waits, and the others share the rest as if it were the whole. A log node's plea counts as waiting. Leaving stuck databases out of the total would have broken the budget.

**Cost.** A stuck database's reads of its newest commits fail somewhat sooner. One whose head's own ledger is damaged still uploads nothing until the object is put back.

**Test.** `a_database_whose_uploads_fail_leaves_memory_for_its_neighbours`. The store refuses that database's uploads there, since [a damaged ledger](bug-damaged-ledger-stops-its-uploads.md) doesn't stop them.
