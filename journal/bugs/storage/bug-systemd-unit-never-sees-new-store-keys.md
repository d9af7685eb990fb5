# Under systemd, nodes never saw new keys for the store

Found by an independent test of the operator's tools. Uploads stopped when the old keys expired.

**Cause.** `LoadCredential=` gives a copy that is made once.

**Fix.** The unit passes the file itself, which nodes read through the group `tidewell-keys`. That serves for a TLS key too. The user stays dynamic, so no folder moves. The unit has not been run under systemd.

**Cost.** Each machine needs the group.

**Test.** `the_unit_reads_the_very_file_that_the_operator_installs`.
