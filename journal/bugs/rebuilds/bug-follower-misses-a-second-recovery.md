# A follower missed a second recovery

An independent tester found it. After two recoveries from copies of one bucket, a team's cursor from the first passed for a current one, and the follower kept rows that were gone.

**Cause.** The cursor knew a rebuild by its era, which is the backup's plus one. So did a page server's tier, and the `number` of `rebuild accept`.

**Fix.** Each rebuild draws a number from the clock and a random part, and keeps it where its report had the era. The leader gives that to all three. The era itself couldn't change, since terms and epochs are computed from it.

Putting the recovery's id in the cursor was the first idea. A gateway's copy of that list can lag, and the cursor would have needed a new form. The number needs neither, and an earlier rebuild's number is still its era, so the upgrade ends no cursor.

**Cost.** The number has 14 digits. While leaders of two releases take turns after a rebuild by the newer, a follower starts afresh at each change.

**Test.** The scene `old_buckets::two_recoveries_of_one_copy_share_no_cursor_and_no_number`. The tier's part has none.
