# Usage counted the hour after its end

**Found by** an independent tester. Two months' bills shared an hour.

**Cause.** A span included `to`, and so the hour that began then.

**Fix.** The gateway leaves `to` out. The Platform API takes its default month from the span's last moment, and holds its three calls to one id. Spans that meet within an hour still both list it, since usage is kept by the hour.

**Cost.** None.

**Test.** `beginnings::two_spans_of_usage_that_meet_on_the_hour_share_none`.
