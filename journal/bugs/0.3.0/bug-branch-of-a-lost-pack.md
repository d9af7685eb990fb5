# A branch was made of a lost pack

[The journal](../../decisions/storage/cheap-branches.md) had it first. A branch got a 201 though the store had lost one of its template's packs.

**Cause.** Only the template's head was asked for, and only on a page server.

**Fix.** `branch` itself asks for every pack of the snapshot, beside the write of the head. So a gateway's fallback does too, and gives `DAMAGED`.

**Cost.** A request for each pack, 256 at a time, which siblings share for a second. The scene that counts a template's reads now expects three, and not two.

**Test.** `no_branch_is_made_of_a_template_that_has_only_its_head_left`.
