# A rebuild renamed a database without saying so

An independent test of the operator's tools found it.

**It showed** as a name that led to its old, deleted database again, while the new one was `recovered-ID` and the report had no finding.

**Cause.** A page server's row whose name was taken, or whose team was unknown, was changed silently.

**Fix.** The rebuild ends by comparing each row with the one that was last seen of it, and reports a name or a team that differs. It doesn't move the name,
since the old database may have been undeleted since.

**Cost.** None.

**Test.** `catalog_recovery::names::a_database_whose_name_has_gone_back_to_another_is_reported`.
