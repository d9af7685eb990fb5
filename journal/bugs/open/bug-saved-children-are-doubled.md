# Children that were put back after a rebuild were doubled

The journal had it first. A migration saves the children without their own keys, rebuilds their parent, commits, and puts them back.

**Cause.** It counts on a cascade that [a rebuild](../../decisions/sql/table-rebuilds.md#no-more-guessing) doesn't run.

**Fix.** The later `INSERT` has the bytes of an application's next row, so only the rebuild can be refused. It is, if a table without references holds nothing but rows of the child, without their key.

That leaves a program that saves them in its own memory, or with a key that it then leaves out. Up to its commit, it sends just what a tool's rebuild does, with or without a backup. Refusing that would stop every tool.

**Why no fix exists for the rest.** Take a program that reads the children, sends a rebuild, commits, and inserts them again without their keys. Take an application that reads them to show a page, is migrated by the same statements, and then adds a row with the same values, as a second equal fee is. Both send the same bytes. The first is right only if the drop deleted the children, and the second only if it kept them. So any rule either gives one a wrong answer, or refuses both, and refusing the second stops every tool's migration or every later `INSERT`.

Refusing rebuilds under names that no tool uses was weighed again. It would refuse the manual's own example, and a program that is written on a tool's script would still pass. So would one that reads its children before `BEGIN`, if a read within the transaction were the sign.

**Cost.** A rebuild that keeps children reads each table's columns. A table that looks like such a copy stops it, until keys are turned off.

**Test.** `children_that_were_saved_without_their_keys_stop_a_rebuild`. `children_that_a_later_transaction_puts_back_one_by_one_are_not_doubled` is expected to fail.
