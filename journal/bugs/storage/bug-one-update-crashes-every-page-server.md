# One update crashed every page server that was given its database

A tester found plain SQL whose checkpoint panicked, on each page server in turn. A new table's page had been an overflow page, and its long value began on the directory's second sheet.

**Cause.** Placement loaded the sheets of chains' first pages, and then read the changed overflow pages too. One of those could turn out to own a chain, whose sheet was never loaded.

**Fix.** Every read that can find chains now loads their sheets.

**Cost.** Nothing.

**Test.** `a_checkpoint_places_a_chain_whose_owner_was_once_an_overflow_page`.

**Others like it.** Any panic in a checkpoint ends its page server. A later reading of the indexing, assertions and arithmetic in checkpoints, layout, ledgers, manifests, hot sets and routes found none
that pages or stored data can reach. The layers' random model also passed 64 seeds with sheets of 32 pages in place of 16,384, which makes a sheet that wasn't loaded far likelier. Nothing was changed.
