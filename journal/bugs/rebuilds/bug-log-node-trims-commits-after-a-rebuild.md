# A log node that missed a rebuild trimmed new commits

An independent test of the core suspected it from the code. A scene then showed it.

**How it showed.** One log node was paused while the catalog was rebuilt from an old copy of the bucket, which took a database from position 22 back to 1.
The node came back and acknowledged the new commit at position 2. After one other log disk was lost, that commit was gone, and nothing said so.

**Cause.** The node still remembered that position 21 was uploaded, since only the rebuild's seal reset that. Its next poll of the row dropped every record up to there,
and it then told the take-over, as a trusted member, that it had none. A page server that was paused through the rebuild could do the same to all three nodes, with a late `Trim`.

**Fix.** An uploaded position now travels and is kept with its row's lineage (`Uploaded`). It covers no segment of a later lineage, and any position of a later lineage replaces it.
The uploads that a log node lists for a restarted catalog are compared in the same way, or one from before the rebuild would have passed for proof that the catalog was behind.

Resetting the position when a later lineage's segment is opened needs no new field, but doesn't stop the late `Trim`.

**Cost.** A byte in each `Trim`, and eight for each database on a log node.

**Tests.** The scene `a_log_node_that_misses_a_rebuild_keeps_the_commits_at_positions_that_are_given_out_again`, and the log node's `a_late_trim_from_before_a_rebuild_spares_the_commits_since`.
