# Another task's write was undone with a `with db:` block

An independent tester found it. Under FastAPI, `async` endpoints shared a blocking connection with `autocommit=True`. Some awaited inside a block, and others made lone writes. 22 of 46 confirmed requests lost their rows, and 58 of 80 on 0.4.0. Another task's `commit()` could likewise store half of a block.

**Cause.** A statement joined whatever block its thread had open, and an event loop has one thread.

**Fix.** A block that a coroutine's own `with` statement holds marks that task's context. From the same thread, a write or a commit without the mark raises, and the block goes on. Tasks that the block starts inherit the mark.

**Left.** A block that an asynchronous wrapper holds has no mark, because a server's `lifespan` may hold one around all of its requests. Other tasks' queries still see a block's rows.

**Cost.** That application now gets 11 of its 80 sound requests through. It needs a connection for each request, or `tidewell.aio`.

**Test.** `test_another_task_neither_writes_in_a_block_nor_commits_it`.
