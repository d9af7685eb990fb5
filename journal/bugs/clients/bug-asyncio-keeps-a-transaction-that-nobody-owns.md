# Under asyncio, writes joined a transaction that nobody owned

An independent tester found it. After a generator was dropped inside `transaction()`, or a script failed after its `BEGIN`, every later write succeeded and none was stored.

**Cause.** asyncio closes a generator in another context, where resetting the context's variable raised before the rollback was sent. And nothing looked at what a lone call had left open.

**Fix.** A block's end needs no token. A lone call that leaves a transaction is rolled back, and raises. A generator shares its consumer's context, so the consumer's writes were lost too if they came before the generator was closed. Only the generator's own frame may now write in its block. A wait for one block ends after `timeout`.

**Test.** `test_the_confirmed_work_of_tasks_is_stored_and_no_other`, and `test_a_call_gives_up_on_a_block_that_waits_for_it`.
