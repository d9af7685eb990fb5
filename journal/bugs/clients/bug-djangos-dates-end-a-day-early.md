# One row dated 9999-12-31 failed Django's queries by date

An independent tester found it. `__date`, `Trunc` and `Extract` gave "the date is out of range" in a zone west of UTC, where a file counts the row.

**Cause.** The server converts through jiff's timestamps, which end on 9999-12-30 at 22:00 UTC.

**Fix.** A time of the last year is converted 400 years earlier, and moved back. The calendar repeats with that period, and so does each zone's last rule.

**Test.** `test_the_last_day_has_its_zones_too`.
