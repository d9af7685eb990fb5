# A dump forgot `user_version`

An independent tester found it. It and `application_id` came back as 0, so an application would run its migrations again.

**Cause.** The dump wrote no field of the header.

**Fix.** It reads them in its cursor's transaction, with the page size and the auto-vacuum mode, and writes each that isn't the default. It leaves out the encoding, since its casts of blobs to text are right only in UTF-8. The dump of an empty database now imports too.

**Cost.** None.

**Test.** `dumps::a_dump_carries_what_an_export_does`.
