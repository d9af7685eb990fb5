# The Python driver refused a block that was inside its own request's

An independent tester found it, before any release. Under FastAPI, each request had its own connection, in an `async` dependency's `with db:`. An endpoint's inner block failed in 80 of 80 requests, which had worked on 0.4.0. So did one inside a context manager that enters its block in a helper.

**Cause.** A block was known only by the frame that held it. In both cases that frame had returned.

**Fix.** A block also encloses all of its own asyncio task, unless a bare generator holds it. It also encloses the `with` statement of every context manager that was being entered.

**Not taken.** Tasks that start inside a block get no inner blocks. A server that runs inside one would confirm requests that are only savepoints.

**Test.** `test_a_task_is_inside_the_block_of_its_own_dependency` and `test_a_block_is_held_past_the_helpers_of_a_context_manager`.
