# The Python driver took one request's block for another's

An independent tester found it. Under FastAPI, 19 of 160 confirmed rows were lost. After a block had outlived its thread, or in a child that was forked inside one, no later block committed and none failed.

**Cause.** The connection counted its open blocks, and knew their owner only by its thread. A pool reuses threads, and a count that was zeroed under an open block fell below zero.

**Fix.** Each block has a record, with the frames that entered and hold it. Where its owner is in doubt, the driver raises and stores nothing. [The decision](../../decisions/clients/who-owns-a-transaction.md) has the rules.

**Test.** `test_the_confirmed_blocks_are_stored_and_no_others`.
