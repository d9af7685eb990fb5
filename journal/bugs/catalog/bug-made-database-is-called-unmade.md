# A database that had been made was called unmade

An independent check of the earlier bugs' scripts found it, 3 times of 3. A gateway heard nothing from the catalog for 7 s after it had sent `Create` for an import. Meanwhile the database was written and deleted.
The import then got 503, which says that nothing was committed, though an undelete brought back every row.

**Cause.** The catalog refuses a `Create` in the same way whether it has given the id up, or an earlier copy made a database that has since been deleted. The gateway assumed the first.

**Fix.** The catalog's client says whether an earlier copy of a command may have run. If so, that refusal becomes `OUTCOME_UNKNOWN`. Reading the row instead wouldn't tell an erased database from one that was never made.

**Cost.** A creation that really was given up gets `OUTCOME_UNKNOWN` too, if its command was sent twice.

**Test.** The scene `a_copy_whose_gateway_hears_late_that_it_was_made_keeps_its_objects_though_it_is_deleted`, which had accepted any error.
