# A resent `Create` made a gateway delete a database's objects

An independent test of storage held back the catalog's answers to a gateway for 7 s after it had sent `Create` for an import. Meanwhile the database was written, branched and deleted. The branch and the undeleted database then gave `DAMAGED` for good.

**Cause.** The catalog refuses a repeated `Create` once the row is in the trash. The gateway took every refusal for "never created", and deleted the id's whole prefix by itself. A failed import did the same.

**Fix.** Gateways no longer delete objects. An `Intention` that is dropped unfulfilled sends `Purge`, which the catalog refuses for any row that was made and isn't erased, and which otherwise has a page server delete the objects. Sending `Intend` with no time left was the first idea, but it is refused after `NameTaken`, and would make a tombstone for an id that a rebuilt catalog has lost.

**Cost.** The objects of a failed import, copy or branch stay about 5 s longer.

**Test.** The scene `a_copy_whose_gateway_hears_late_that_it_was_made_keeps_its_objects_though_it_is_deleted`.

The finder's script held the catalog's answers back from the import's first upload on. A gateway now asks the catalog for its era before it sends `Create`, so that cut comes too soon, and the script can't set
its case up. A copy that cuts when `Create` itself passes finds every row in the branch and in the undeleted database, and gets `DAMAGED` from both on 73f3dc6. The scene cuts at the same point, and
asserts that the first answer was lost.
