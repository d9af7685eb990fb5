# Remnants outlived their history

An independent tester found it. A damaged pack was saved as remnants and put back. After its rows had been deleted and their history had expired, the remnants still had them.

**Cause.** Garbage is deleted by its own key. The sweep of that same visit still found the pack in the ledger, and no later visit fell due.

**Fix.** A sweep takes the remnants of garbage whose grace has ended. It makes no further listing.

**Test.** The scene `remnants_leave_the_store_with_their_pack`.
