"""Seeded requests share one connection across threads, pools, generators, forks and tasks, beside a second writer.

Each request adds one to a counter that it has read, and writes two rows. In the end the database must equal a file on
which `sqlite3` has run just the requests that were confirmed. `OWNER_SEEDS` sets how many programs run.
"""

import asyncio
import os
import random
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager, closing, contextmanager, suppress
from itertools import count

import pytest

import tidewell
import tidewell.aio

SEEDS = range(int(os.environ.get("OWNER_SEEDS", "12")))
ADD, READ, COUNT = "INSERT INTO t VALUES (?)", "SELECT n FROM counter", "UPDATE counter SET n = ? + 1"
SCHEMA = "CREATE TABLE counter (n); INSERT INTO counter VALUES (0)"
STATE = "SELECT n FROM t UNION ALL SELECT 'counted ' || n FROM counter ORDER BY n"


class Declined(Exception):
    pass


FAILURES = (Declined, sqlite3.Error)


def work(db, n, fails=False):
    db.execute(COUNT, db.execute(READ).fetchone())
    db.executemany(ADD, [[n], [-n]])
    if fails:
        raise Declined


def check(db, confirmed, lone=()):
    file = sqlite3.connect(":memory:")
    file.executescript(f"CREATE TABLE t (n UNIQUE); {SCHEMA}")
    for n in confirmed:
        work(file, n)
    file.executemany(ADD, [[n] for n in lone])
    assert db.execute(STATE).fetchall() == file.execute(STATE).fetchall()


@contextmanager
def dependency(db):
    with db:
        yield


def on_a_thread(call, *arguments):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(call, *arguments).result()


class Program:
    """Each scene runs requests in one way."""

    def __init__(self, rng, db, rival):
        self.rng, self.db, self.rival, self.confirmed, self.numbers = rng, db, rival, [], count(1)

    def drawn(self):
        return next(self.numbers), self.rng.random() < 0.3

    def request(self, db=None, drawn=None):
        db, (n, fails) = db or self.db, drawn or self.drawn()
        with suppress(*FAILURES):
            with db:
                work(db, n, fails)
            self.confirmed.append(n)

    def crowd(self):
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self.request, [self.db, self.rival] * 3, [self.drawn() for _ in range(6)]))

    def wrapped(self):
        """These blocks really are inside each other, so none may be refused."""
        (outer, fails), inner = self.drawn(), self.drawn()[0]
        with suppress(Declined), ExitStack() as stack:
            stack.enter_context(dependency(self.db))
            with dependency(self.db), self.db:
                work(self.db, inner)
            work(self.db, outer, fails)
            self.confirmed += [inner, outer]

    def interleaved(self, step):
        """Two requests take turns at entering, working and leaving. One may call `rollback()` after a failure."""

        def steps(n, fails, rolls_back):
            block = dependency(self.db)
            try:
                step(block.__enter__)
                yield
                try:
                    step(work, self.db, n, fails)
                    yield
                except FAILURES as error:
                    step(block.__exit__, type(error), error, None)
                    raise
                step(block.__exit__, None, None, None)
                self.confirmed.append(n)
            except FAILURES:
                with suppress(sqlite3.Error):
                    rolls_back and step(self.db.rollback)

        running = [steps(*self.drawn(), self.rng.random() < 0.5) for _ in "ab"]
        while running:
            if next(it := self.rng.choice(running), "ended"):
                running.remove(it)

    def pooled(self):
        with ThreadPoolExecutor(1) as pool:
            self.interleaved(lambda *call: pool.submit(*call).result())

    def outlived(self):
        """A request enters on a thread that ends. It leaves only after others have come."""
        block, n = dependency(self.db), self.drawn()[0]
        on_a_thread(lambda: (block.__enter__(), work(self.db, n)))
        for _ in range(self.rng.randint(0, 2)):
            self.rng.choice([self.request, self.db.rollback])()
        with suppress(sqlite3.Error):
            block.__exit__(None, None, None)
            self.confirmed.append(n)

    def dropped(self):
        def rows():
            with self.db:
                yield from self.db.execute(READ)

        for _ in rows():
            self.request()
            break

    def tasks(self):
        async def request(n, fails):
            with suppress(*FAILURES):
                with self.db:
                    work(self.db, n)
                    await asyncio.sleep(0)
                    if fails:
                        raise Declined
                self.confirmed.append(n)

        async def main():
            await asyncio.gather(*(request(*self.drawn()) for _ in range(3)))

        asyncio.run(main())

    def forked(self):
        """The child is the second writer, and its parent's block has read before it."""
        own, childs, reads = self.drawn()[0], self.drawn()[0], self.rng.random() < 0.5
        with suppress(sqlite3.OperationalError):
            with self.db:
                seen = self.db.execute(READ).fetchone() if reads else None
                if (child := os.fork()) == 0:
                    try:
                        with pytest.raises(sqlite3.OperationalError, match="forked"):
                            self.db.execute(ADD, [0])
                        self.db.rollback()
                        with self.db:
                            work(self.db, childs)
                        os._exit(0)
                    finally:
                        os._exit(1)
                assert os.waitpid(child, 0)[1] == 0
                self.confirmed.append(childs)
                self.db.execute(COUNT, seen or self.db.execute(READ).fetchone())
                self.db.executemany(ADD, [[own], [-own]])
            self.confirmed.append(own)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_confirmed_blocks_are_stored_and_no_others(place, db, seed):
    rng = random.Random(seed)
    db.executescript(SCHEMA)
    options = {"check_same_thread": seed % 2 == 0, "autocommit": rng.choice([None, True, False])}
    with closing(tidewell.connect(*place, **options)) as shared, closing(tidewell.connect(*place)) as rival:
        program = Program(rng, shared, rival)
        for scene in rng.sample(["crowd", "wrapped", "pooled", "outlived", "dropped", "tasks", "forked"] * 2, 10):
            getattr(program, scene)()
            shared.rollback()
            program.request(drawn=(n := next(program.numbers), False))
            assert n in program.confirmed, f"a block was refused after {scene}"
            check(db, program.confirmed)


@pytest.mark.parametrize("autocommit", [None, True])
@pytest.mark.parametrize("is_wrapped", [False, True])
def test_another_task_neither_writes_in_a_block_nor_commits_it(place, stored, autocommit, is_wrapped):
    db = tidewell.connect(*place, autocommit=autocommit)

    async def add(n):
        db.execute(ADD, [n])

    async def request(n, fails):
        with suppress(Declined), dependency(db) if is_wrapped else db:
            db.execute(ADD, [n])
            await asyncio.create_task(add(n + 1))
            if fails:
                raise Declined

    async def bystander():
        assert db.execute("SELECT 1").fetchall() == [(1,)]
        for call, *arguments in [
            (db.execute, ADD, [0]),
            (db.executemany, ADD, [[0]]),
            (db.executescript, "INSERT INTO t VALUES (0)"),
            (db.execute, "COMMIT"),
            (db.commit,),
        ]:
            with pytest.raises(sqlite3.ProgrammingError, match="another task"):
                call(*arguments)

    async def main():
        await asyncio.gather(request(1, True), bystander())
        await asyncio.gather(request(3, False), bystander())

    asyncio.run(main())
    assert stored() == [3, 4]


def test_a_task_is_inside_the_block_of_its_own_dependency(db, stored):
    """FastAPI enters a dependency in a call that has returned before the endpoint runs."""

    async def solve(stack):
        await stack.enter_async_context(asynccontextmanager(provide)())

    async def provide():
        with db:
            yield

    async def endpoint():
        db.execute(ADD, [1])
        db.rollback()
        with db:
            db.execute(ADD, [2])
        with suppress(Declined), db:
            db.execute(ADD, [3])
            raise Declined

    async def main():
        async with AsyncExitStack() as stack:
            await solve(stack)
            await endpoint()
            with pytest.raises(sqlite3.ProgrammingError, match="isn't inside"):
                await asyncio.create_task(solve(AsyncExitStack()))

    asyncio.run(main())
    assert stored() == [2]


def test_a_block_is_held_past_the_helpers_of_a_context_manager(db, stored):
    class Work:
        def __enter__(self):
            self.begin()

        def begin(self):
            self.stack = ExitStack()
            self.stack.enter_context(db)

        def __exit__(self, *failure):
            return self.stack.__exit__(*failure)

    with Work(), Work():
        with db:
            db.execute(ADD, [1])
        with suppress(Declined), Work():
            db.execute(ADD, [2])
            raise Declined
    assert stored() == [1]


class Tasks:
    """Each scene is one task's work."""

    def __init__(self, db):
        self.db, self.confirmed, self.lone = db, [], []

    async def work(self, n, fails=False):
        await self.db.execute(COUNT, (await self.db.execute(READ)).fetchone())
        await self.db.executemany(ADD, [[n], [-n]])
        if fails:
            raise Declined

    async def block(self, n, fails):
        async with self.db.transaction():
            await asyncio.create_task(self.work(n, fails))
        self.confirmed.append(n)

    async def alone(self, n, _=None):
        await self.db.execute(ADD, [n])
        self.lone.append(n)

    async def script(self, n, fails):
        await self.db.executescript(f"BEGIN; INSERT INTO t VALUES ({n}); {'DELETE t' if fails else 'COMMIT'}")
        self.lone.append(n)

    async def begin(self, *_):
        await self.db.execute("BEGIN")

    async def steps(self, n):
        async with self.db.transaction():
            yield
            await self.work(n)
            yield
        self.confirmed.append(n)

    async def dropped(self, n, writes_inside):
        async for _ in self.steps(n):
            if writes_inside:
                await self.alone(n + 0.25)
            break
        await self.alone(n + 0.5)

    async def stepped(self, n, _):
        steps = self.steps(n)
        with suppress(StopAsyncIteration):
            while True:
                await asyncio.ensure_future(anext(steps))

    async def cancelled(self, n, _):
        has_worked = asyncio.Event()

        async def stuck():
            async with self.db.transaction():
                try:
                    await self.work(n)
                finally:
                    has_worked.set()
                await asyncio.Future()

        task = asyncio.create_task(stuck())
        await has_worked.wait()
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_confirmed_work_of_tasks_is_stored_and_no_other(place, db, seed):
    rng, numbers = random.Random(seed), count(1)
    db.executescript(SCHEMA)
    scenes = ["block", "block", "alone", "script", "begin", "dropped", "stepped", "cancelled"]

    async def run(call):
        with suppress(*FAILURES):
            await call(next(numbers), rng.random() < 0.3)

    async def main():
        async with tidewell.aio.connect(*place) as shared, tidewell.aio.connect(*place) as rival:
            tasks, rivals = Tasks(shared), Tasks(rival)
            calls = [getattr(tasks, it) for it in rng.choices(scenes, k=10)] + [rivals.block] * 3
            await asyncio.gather(*map(run, calls))
            await tasks.block(next(numbers), False)
            await tasks.dropped(next(numbers), False)
            return tasks.confirmed + rivals.confirmed, tasks.lone

    check(db, *asyncio.run(main()))
