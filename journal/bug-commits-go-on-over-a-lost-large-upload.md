# Commits go on over a large transaction's lost upload (open)

An independent tester found it. An export reported the object missing. A later commit to its rows was acknowledged, and gave `DAMAGED` once the compute had restarted.

**Cause,** by reading. `ObjectName::suspect` gives nothing for a `large/` key, and `present_objects` lacks a closed large span's objects.

No fix has been tried. A checkpoint that meets such damage could mark the row, and `vouch` refuse meanwhile.

**Test.** The known issue `commits_go_on_over_a_lost_large_upload`.
