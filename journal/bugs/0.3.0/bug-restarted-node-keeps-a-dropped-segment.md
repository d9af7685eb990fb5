# A restarted log node keeps a segment that was given up

The journal had it first.

**How it showed.** A take-over on slow disks gives up segments, each with a copy of its tail. A node that had restarted kept those, which could fill a very small log.

**Cause.** A restarted catalog may list a sealed segment without its writer, so the node couldn't go by the writer's word.

**Fix.** The node notes the word, and drops the segment once two reads of the row, in the segment's own term, haven't listed it. The count starts again whenever a catalog asks for the node's segments.

**Why it is safe.** The writer never proposes a segment that it has given up, so only a fence or a rebuild can list it. Polls don't overlap, so the second read began after the last listing. The catalog answers no read until its fence is recorded, and a rebuild changes the term.
A row that the fence has left for later doesn't count. A later fence finds the segment gone, as it would on a node that had kept its handle.

**Cost.** The room comes back after two polls, or about 10 s. No format changes.

**Test.** `a_restarted_node_drops_a_segment_that_its_take_over_has_given_up`. As an expected failure it asked for the drop with no read of the row, which would lose a listed segment's commits. It now has both cases.
