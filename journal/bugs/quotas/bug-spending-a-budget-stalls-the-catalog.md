# Spending one team's budget stalled the catalog

An independent tester found it. A team with 30,000 awake databases used up its budget. The leader was voted out, and another team's wake took 3 to 5 s.

**Cause.** Each change of the team's share or halt edited all its awake rows within one op.

**Fix.** From version 10 on, an op renews at most 128 rows, of all teams together. The key `yr` records how far a team's pass has come, and the leader proposes `Op::RenewAllowances` for the rest, one at a time. A change during a pass doesn't restart it, which would starve the last rows. It asks for one more pass.

**Why it is safe.** `apply` still depends only on the table and the op, and does as before below version 10. The key is replicated and backed up, so any leader goes on with the pass. Every edit of a row still gives it the current allowance, and so does every wake. A database that works reports every 2 s and whenever it passes its share, and the answer has the halt. One that the pass hasn't reached can thus work only until its next report. A block or a new limit holds when its call returns, because the gateway sends `Allot` for each awake row.

**Cost.** During a pass, the shares of a team with over 128 awake databases can add up to more than is left. If the catalog goes down just then, the rows that weren't reached keep their older shares.

**Measured.** Each is one run of a debug build, with 30,000 databases on three cores of a loaded machine. The leader stayed in all. Another team's slowest suspend and wake took 2.8 s with renewals at full speed, 2.5 s once those of shares rested between ops, and 1.4 s under a budget that wasn't reached. The aim of 2 s is thus not shown. The pass for the halt, which doesn't rest, is the next suspect.

**Not chosen.** Sending the share and the halt on a lease for each team would edit no rows, but needs a second path to computes and gateways beside the rows, which 0.4.0 reads.

**Also.** The number of each gateway run's last report was kept for ever. It now has a time, and each new run drops those of up to 64 others that are 30 days old. A report that is repeated after 30 days without an answer would count twice.

**Tests.** `no_op_edits_all_of_a_large_team_and_every_row_hears_of_its_last_change` and the three that follow it.
