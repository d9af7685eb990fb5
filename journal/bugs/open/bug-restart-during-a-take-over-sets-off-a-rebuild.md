# A restart of the catalog during a take-over set off a rebuild

[The journal](../../decisions/catalog/catalog-fence.md) had it first.

**It showed** when a take-over had copied a record that only one of three running log nodes had, and the catalog's members then restarted.

**Cause.** The `Switch` may have been forgotten, and the next take-over might leave that record out. The fence finished only roll-overs, since a take-over may have been blind, and then has a rewind to record.

**Fix.** The fence also finishes a take-over whose segment ends in an earlier term's record, if the old segment's members that kept their handles meet every quorum.

**Why it is safe.** Those members show every commit of the old segment, and the new one must reach as far as any of them. So nothing is rewound, whatever the take-over heard. Terms never fall along a segment, so all its records are copies, and the two agree at each position as a roll-over's do. The fence's other checks are the same.

**A record with one copy in the new segment too** still set off a rebuild, in a roll-over as well. A take-over that trusted two other members could have left it out. The fence now lists such a segment without its handles, so the take-over hears every member and keeps the record.

That is the ruling after a restart of those nodes. They may restart at any moment, so it is safe whenever that ruling is. It is used only if it needs no silent node. Unlike a restart it keeps the listed segment's handles, which are real, so whatever rests on them still holds.

**Cost.** That one take-over waits for all three members.

**Tests.** The scene `sound_restarts::nor_does_one_during_a_take_over_that_copies_a_record_of_one_trusted_member`. For the lone copy, `nor_is_it_if_the_last_record_has_reached_one_node_of_each_segment` and `forgotten::so_is_one_whose_copy_has_reached_one_node`.
