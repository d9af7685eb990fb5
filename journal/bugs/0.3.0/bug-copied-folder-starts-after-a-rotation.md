# A copy of a folder started beside its cluster after a rotation

An independent tester found it.

**It showed** when a copy from before the secret was rotated rebuilt itself on the live bucket. The original never started again.

**Cause.** Both guards went by the secret. The lock of `up` was named after it, and a rebuild took a failed handshake for a dead member.

**Fix.** `up` also takes locks that are named after the members' disks. A rebuild waits while anything takes connections at a former member's address without saying who it is, unless it has `--take-over-store`. That covers a paused member too.

**Cost.** A rebuild on new addresses needs that option if another program has an old one.

**Test.** `up::so_is_a_copy_from_before_a_rotation_of_the_secret`, and `catalog_recovery::former_members::a_rebuild_waits_while_a_former_member_is_only_paused`.
