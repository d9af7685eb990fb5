# Sound pushes were refused

An independent tester found four pushes that were whole, and were refused.

**Cause.** An upsert's change of a key ran no action. A guard against one client's garbled keys applied to both. Effects that were due only in the server's newer state counted as lost.

**Fix.** An upsert moves children, and the guard binds only that client. The server [fires its triggers](../../decisions/clients/pushes.md#triggers) for a push with no possible effect. One that has only some is still refused.

**Cost.** An insert into a parent looks for the row that it overwrites.

**Test.** `saving_a_row_that_another_client_has_deleted_holds_up_no_push`, `children_follow_their_own_parent_when_its_key_is_used_again` and `triggers_fire_on_the_server_if_a_push_has_none_of_their_effects`.
