"""`retry_transaction`, by itself and under each framework."""

import asyncio
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext, suppress

import django
import pytest
from cluster import for_sqlalchemy
from django.conf import settings
from django.db import connections, transaction
from sqlalchemy import create_engine, text
from sqlalchemy.ext.asyncio import async_sessionmaker, create_async_engine
from sqlalchemy.orm import sessionmaker
from sqlalchemy.util import await_only, greenlet_spawn

import tidewell
import tidewell.aio
import tidewell.django
from tidewell.sqlalchemy import retry_async_transaction, retry_transaction

COUNT = "SELECT count(*) FROM t"

# Each gives `work` a function that runs a statement, and gives its first value.


def first(result):
    return next(iter(result), [None])[0]


def in_driver(place, work):
    with closing(tidewell.connect(*place)) as db:
        return tidewell.retry_transaction(db, lambda db: work(lambda sql: first(db.execute(sql))))


def in_asyncio(place, work):
    async def main():
        async with tidewell.aio.connect(*place) as db:
            return await tidewell.aio.retry_transaction(
                db, lambda db: greenlet_spawn(work, lambda sql: first(await_only(db.execute(sql))))
            )

    return asyncio.run(main())


def through(opened):
    return lambda sql: opened.scalar(text(sql)) if sql == COUNT else opened.execute(text(sql))


def in_engine(place, work, wrap=lambda engine: engine):
    return retry_transaction(wrap(create_engine(for_sqlalchemy(*place))), lambda opened: work(through(opened)))


def in_session(place, work):
    return in_engine(place, work, sessionmaker)


def in_async_engine(place, work, wrap=lambda engine: engine):
    async def main():
        engine = create_async_engine(for_sqlalchemy(*place))
        try:
            return await retry_async_transaction(wrap(engine), lambda it: it.run_sync(lambda it: work(through(it))))
        finally:
            await engine.dispose()

    return asyncio.run(main())


def in_async_session(place, work):
    return in_async_engine(place, work, async_sessionmaker)


def in_django(place, work):
    url, token = place
    connections.settings[url] = {**connections.settings["default"], "NAME": url, "PASSWORD": token}
    connections[url].cursor().execute(COUNT)
    return tidewell.django.retry_transaction(
        lambda: work(lambda sql: first(connections[url].cursor().execute(sql))), url
    )


each = pytest.mark.parametrize(
    "retrying", [in_driver, in_asyncio, in_engine, in_session, in_async_engine, in_async_session, in_django]
)


@pytest.fixture(scope="module", autouse=True)
def configured():
    settings.configure(DATABASES={"default": {"ENGINE": "tidewell.django", "NAME": ":memory:"}})
    django.setup()


@pytest.fixture(params=[False, True])
def place(cluster, request):
    url, token = cluster.create(concurrent_transactions=request.param)
    with closing(tidewell.connect(url, token)) as db:
        db.execute("CREATE TABLE t (n UNIQUE)")
    return url, token


def overtake(place, n):
    with closing(tidewell.connect(*place, autocommit=True)) as db:
        db.execute("INSERT INTO t VALUES (?)", [n])


@each
@pytest.mark.parametrize("catches", [False, True])
def test_the_third_try_takes_the_lock(retrying, catches, place, relay, stored):
    def work(run):
        seen = run(COUNT)
        if seen < 2:
            overtake(place, seen)
        with suppress(Exception) if catches else nullcontext():
            run(f"INSERT INTO t VALUES (100 + {seen})")
        return seen

    assert retrying(relay.place, work) == 2
    assert stored() == [0, 1, 102]
    assert ["BEGIN EXCLUSIVE" in body for body in relay.seen if "BEGIN" in body] == [False, False, True]


@each
def test_no_other_failure_leads_to_another_try(retrying, relay, stored):
    tries = []

    def work(run):
        tries.append(run("INSERT INTO t VALUES (1)"))
        relay.faults = ["lost answer"] * 4

    with pytest.raises(Exception, match="OUTCOME_UNKNOWN"):
        retrying(relay.place, work)
    relay.faults = []
    with pytest.raises(Exception, match="UNIQUE"):
        retrying(relay.place, lambda run: (tries.append(None), run("INSERT INTO t VALUES (1)")))
    assert (len(tries), stored()) == (2, [1])


@each
def test_no_conflict_reaches_a_crowd(retrying, place, stored):
    def add(_):
        retrying(place, lambda run: run(f"INSERT INTO t VALUES ({run(COUNT)})"))

    with ThreadPoolExecutor(6) as threads:
        list(threads.map(add, range(30)))
    assert stored() == [*range(30)]


def test_a_pragma_or_a_scripts_end_is_no_commit(place, db, stored):
    def work(db):
        db.execute("PRAGMA table_info(t)")
        if (seen := first(db.execute(COUNT))) == 0:
            overtake(place, 0)
        db.executescript(f"INSERT INTO t VALUES (CASE WHEN 1 THEN 100 + {seen} END)")

    tidewell.retry_transaction(db, work)
    assert stored() == [0, 101]


def test_django_learns_that_keys_stay_on_inside_a_transaction(place):
    assert in_django(place, lambda _: connections[place[0]].disable_constraint_checking()) is False
    assert connections[place[0]].disable_constraint_checking() is True


def test_a_function_that_has_committed_a_part_is_not_run_again(place, db, stored):
    def work(db):
        db.execute("INSERT INTO t VALUES (random())")
        db.commit()
        overtake(place, db.execute(COUNT).fetchone()[0])
        db.execute("INSERT INTO t VALUES (-1)")

    with pytest.raises(sqlite3.OperationalError, match="conflicts"):
        tidewell.retry_transaction(db, work)
    assert len(stored()) == 2
    with db, pytest.raises(sqlite3.ProgrammingError, match="inside a transaction"):
        tidewell.retry_transaction(db, work)


def test_a_conflict_in_djangos_hook_does_not_repeat_the_commit(place, stored):
    def work(run):
        def hook():
            with transaction.atomic(place[0]):
                overtake(place, run(COUNT))
                run("INSERT INTO t VALUES (-1)")

        run("INSERT INTO t VALUES (random())")
        transaction.on_commit(hook, place[0])

    with pytest.raises(django.db.OperationalError, match="conflicts"):
        in_django(place, work)
    assert len(stored()) == 2
