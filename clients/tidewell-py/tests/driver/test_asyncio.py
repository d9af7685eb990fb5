import asyncio
import subprocess
import sys
from contextlib import suppress

import pytest

import tidewell.aio

ADD = "INSERT INTO t VALUES (?)"


def test_tasks_that_share_a_connection_keep_their_transactions_apart(place, stored):
    async def work(db, n):
        with suppress(KeyError):
            async with db.transaction():
                await asyncio.gather(db.execute(ADD, [n]), db.execute(ADD, [n + 100]))
                if n % 2:
                    raise KeyError

    async def main():
        async with tidewell.aio.connect(*place) as db:
            await asyncio.gather(*(work(db, n) for n in range(10)), db.execute(ADD, [200]))

    asyncio.run(main())
    assert stored() == [*range(0, 10, 2), *range(100, 110, 2), 200]


def test_a_task_writes_nothing_after_its_transactions_end(place, stored):
    async def main():
        db, ended = tidewell.aio.connect(*place), asyncio.Event()

        async def late():
            await ended.wait()
            await db.execute(ADD, [1])

        async with db.transaction():
            task = asyncio.create_task(late())
        ended.set()
        with pytest.raises(tidewell.OperationalError, match="has ended"):
            await task

    asyncio.run(main())
    assert stored() == []


def test_a_cancelled_statement_fails_its_transaction(relay, stored):
    async def main():
        db = tidewell.aio.connect(*relay.place)
        with pytest.raises(tidewell.OperationalError, match="roll it back"):
            async with db.transaction():
                await db.execute(ADD, [1])
                relay.faults = ["silence"]
                task = asyncio.create_task(db.execute(ADD, [3]))
                while relay.faults:
                    await asyncio.sleep(0.01)
                task.cancel()
                await asyncio.wait([task])
        await db.execute(ADD, [2])

    asyncio.run(main())
    assert stored() == [2]


def test_a_call_gives_up_on_a_block_that_waits_for_it(place):
    async def main():
        db = tidewell.aio.connect(*place, timeout=0.1)
        has_entered = asyncio.Event()

        async def outsider():
            await has_entered.wait()
            await db.execute(ADD, [1])

        task = asyncio.create_task(outsider())
        async with asyncio.timeout(60), db.transaction():
            has_entered.set()
            with pytest.raises(tidewell.OperationalError, match="another task"):
                await task

    asyncio.run(main())


def test_a_follower_does_not_hold_up_the_exit(cluster):
    program = """if True:
        import asyncio, sys, tidewell.aio
        async def follow():
            async for _ in tidewell.aio.changes(*sys.argv[1:]):
                loop.call_later(0.2, loop.stop)
        loop = asyncio.new_event_loop()
        task = loop.create_task(follow())
        loop.run_forever()"""
    subprocess.run([sys.executable, "-c", program, *cluster.create(row_changes=True)], check=True, timeout=60)
