# Django's schema editor was refused in a transaction, although keys were off

An independent tester found it, before any release. Django's own error tells a program to turn foreign keys off before `atomic()`. One that did still got that error.

**Cause.** Inside a transaction, the backend reported that it couldn't turn keys off without looking whether they were on.

**Fix.** It looks, for one more request.

**Test.** `test_djangos_schema_editor_runs_in_a_transaction_only_with_keys_off`.
