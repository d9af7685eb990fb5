# A blocked team filled the trash

An independent tester found it. Twenty imports and deletions left 167 MB on a quota of 10.

**Cause.** A block allowed imports, and the trash counts against no quota.

**Fix.** A block refuses an import, before its file is read and again before it is recorded.

**Test.** `gateway::blocks::a_blocked_team_neither_imports_nor_branches_an_empty_database`.
