# Unread diffs filled a gateway's memory

Found by an independent tester. A team asked for a diff of 12 MB again and again, and read none. The gateway kept them all, and died.

**Cause.** `diff` dropped the charges for its two schemas on return, and no management answer was charged at all.

**Fix.** A layer around every management route, the Platform API's too, charges any whole answer of over 64 KiB to the team until
its last byte has gone. With no room, a read gets 429 and a change gets `OUTCOME_UNKNOWN`. `diff` moves its texts, and keeps its
sources' charges until the layer takes over.

A charged answer type, with a lint against the plain one, was the other choice. The layer needs nothing of a route, and also covers
CSV and error bodies.

**Cost.** A management call checks its token once more.

**Test.** `isolation::answers::unread_management_answers_draw_on_their_teams_share`.
