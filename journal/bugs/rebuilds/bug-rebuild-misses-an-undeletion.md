# A rebuild missed an undeletion that commits showed

Found by an independent tester, in two forms. In both, the undeletion had got `OUTCOME_UNKNOWN` while the backup took no writes, and later commits were acknowledged.

**If the backup had the database in the trash and still awake,** it stayed there unreported, and was erased with those commits. The rebuild couldn't tell them from commits made before its compute had stopped.
It needn't: a deletion is acknowledged only once the backup has the database asleep, so this one never was. A commit that is later than the deletion now brings the database back. After a gap, it stays in the trash for a week and is reported.

**If it was a copy,** its abandoned namesake kept the name. Its page server's row seemed older than its objects, which bear their source's generations. The row is now compared with the heads that the copy itself wrote.

**Tests.** `catalog_recovery::names::a_database_that_the_backup_has_awake_in_the_trash_*` and `a_name_goes_back_to_an_undeleted_copy_*`.
