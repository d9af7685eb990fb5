# Stored rows could pass a quota, and deletions could not

Found in a review of [the room for deletions](bug-full-database-cannot-delete-rows.md). A `DELETE`'s trigger could store anything up to twice a quota, and so could an `INSERT` of 'optimize' into a plain table. A bound 'optimize' was refused, and so was each deletion once history had reached twice the quota.

**Cause.** A statement was judged by its first words, and its room by the team's total, which includes history.

**Fix.** The authorizer says whether a statement may insert or update. If so, it gets the room only if each such table is a full-text index, and is given one row whose command removes or merges.
A false 'delete' can still fill an index with words. So the row keeps the size from which deletions began to overdraw, and the catalog grants no more than twice that, until a commit fits the quota again.

**Cost.** A `DELETE` that sets off an insert or an update is prepared twice, and reads the schema. One whose trigger also keeps a counter gets no room. There is none under a quota before the cluster's version 8.

**Tests.** The scenes in `full_databases`, and `a_command_may_be_bound_in_any_way_but_has_no_second_row`.
