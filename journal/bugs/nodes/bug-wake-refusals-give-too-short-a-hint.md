# Refused wakes were told to return too soon

Found by an independent test of teams and limits. Half of the hints were under the promised 3 s.

**Cause.** The wake queue spaces returns out between 3 and 12 s, and the usual jitter then scaled that by 0.5 to 1.5.

**Fix.** The queue's hint is passed on as it is.

**Cost.** None.

**Test.** `isolation::management::a_refused_wake_is_told_to_stay_away_for_three_seconds_or_more`.
