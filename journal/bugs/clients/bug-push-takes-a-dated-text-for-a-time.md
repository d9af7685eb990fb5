# A push took a text with a date in it for a time

The code that this describes has since given way to [one rule](../../decisions/clients/one-rule-for-pushes.md).

An independent tester's trigger set `'closed on ' || date('now')` in a copy, by a value that another client had changed. The push overwrote that client's status, `returned`.

**Cause.** b2e14c4e took any `||` outside a call for a zone's suffix, and any value for an earlier time. A later time is never stale.

**Fix.** The only suffix is `'Z'`, and an earlier time has a digit other than 0.

**Cost.** If two clients make the same change beside a trigger that sets such a text, the later is refused.

**Still open.** A text that `printf` or `strftime` builds counts as a time, so it [can replace one that has a digit](bug-push-stores-a-time-that-only-its-copy-set.md).

**Test.** `a_text_with_a_date_in_it_is_no_time`, which failed before.
