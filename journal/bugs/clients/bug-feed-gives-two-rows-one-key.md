# The feed gave two rows one key

An independent tester found it. With a primary key that is a column named `rowid`, a row with NULL there got the key of another.

**Cause.** Such a row's key was `{"rowid": N}`, with its hidden rowid.

**Fix.** In that one case it is `{"rowid": null, "_rowid_": N}`. No other key can collide, so every other keeps its form.

**Tests.** `a_null_in_a_key_named_rowid_gives_no_other_rows_key`.
