# A restart of the catalog during a take-over set off a rebuild

[The journal](catalog-fence.md) had it first.

**It showed** when a take-over had copied a record that only one of three running log nodes had, and the catalog's members then restarted.

**Cause.** The `Switch` may have been forgotten, and the next take-over might leave that record out. The fence finished only roll-overs, since a take-over may have been blind, and then has a rewind to record.

**Fix.** The fence also finishes a take-over whose segment ends in an earlier term's record, if the old segment's members that kept their handles meet every quorum.

**Why it is safe.** Those members show every commit of the old segment, and the new one must reach as far as any of them. So nothing is rewound, whatever the take-over heard. Terms never fall along a segment, so all its records are copies, and the two agree at each position as a roll-over's do. The fence's other checks are the same.

**Left.** A rebuild still follows if that record has only one copy in the new segment too, which lasts for one trip. It loses nothing, and needs no operator. Keeping the row would be right only if no second copy ever existed, and a log node can't tell a spare's empty segment from a member's.

**Cost.** None.

**Tests.** The scene `sound_restarts::nor_does_one_during_a_take_over_that_copies_a_record_of_one_trusted_member`. `forgotten::so_is_one_whose_copy_has_reached_one_node` is expected to fail.
