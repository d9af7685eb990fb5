# The systemd unit named machines by their short host names

An independent tester found it, with [the displacement that it led to](bug-new-machines-displace-running-nodes.md).

**It showed** on `db1.east` and `db1.west`. The second's nodes were refused their names, and once renamed they still counted as one machine with the first's.

**Fix.** The unit uses the whole host name, `%H`. Folders keep the names that they have.

**Cost.** The release before would rename its node, so the new unit goes in only once the upgrade is final.

**Test.** `runbooks::the_unit_tells_machines_of_one_short_name_apart`.
