# Uploads by age stopped after the clock was set back

Found by an independent tester. Commits stayed only in the log for as long as the step was.

**Cause.** A database's deadlines are times of the cluster's clock.

**Fix.** One that is further off than its longest delay falls due.

**Test.** `an_upload_falls_due_when_the_clock_goes_back`.
