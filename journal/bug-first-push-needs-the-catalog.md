# A copy's first push needs the catalog and the store (open)

An independent tester found it. It got 503 in an outage of the catalog, though plain SQL committed. That came with the guard against pushes into namesakes.

**Cause.** A first push lists the trash, and reads a namesake's marks from the store.

No fix has been tried. The row could say whether the database ever had a namesake.

**Test.** The known issue `first_push_needs_the_catalog_and_the_store`.
