import asyncio
import subprocess
import sys
import threading
from contextlib import suppress

import pytest
from apscheduler.jobstores.sqlalchemy import SQLAlchemyJobStore
from apscheduler.schedulers.background import BackgroundScheduler
from celery import Celery
from celery.contrib.testing.worker import start_worker
from cluster import for_sqlalchemy
from sqlalchemy import create_engine, exc, make_url, text
from sqlalchemy.ext.asyncio import create_async_engine

from tidewell.sqlalchemy import Dialect

ADD = text("INSERT INTO t VALUES (:n)")
has_run = threading.Event()


def test_sqlalchemys_transaction_holds_a_first_savepoint_and_a_change_of_schema(place, stored):
    engine = create_engine(for_sqlalchemy(*place), pool_pre_ping=True)
    for sql in ["INSERT INTO t VALUES (1)", "DROP TABLE t"]:
        with suppress(KeyError), engine.begin() as connection:
            with connection.begin_nested():
                connection.exec_driver_sql(sql)
            raise KeyError
    assert stored() == []


@pytest.mark.parametrize("keeps_snapshot", [False, True])
def test_a_session_has_a_snapshot_only_by_choice(place, db, stored, keeps_snapshot):
    engine = create_engine(for_sqlalchemy(*place), connect_args={"autocommit": False} if keeps_snapshot else {})
    with engine.connect().execution_options(isolation_level="AUTOCOMMIT") as connection:
        connection.execute(ADD, {"n": 1})
    with suppress(exc.OperationalError), engine.begin() as connection:
        connection.execute(text("SELECT count(*) FROM t"))
        db.executescript("INSERT INTO t VALUES (2)")
        connection.execute(ADD, {"n": 3})
    assert stored() == ([1, 2] if keeps_snapshot else [1, 2, 3])


def test_a_migration_keeps_children_with_keys_off_and_gives_the_pool_its_keys_back(place, db):
    db.executescript("CREATE TABLE c (n REFERENCES t (n) ON DELETE CASCADE); INSERT INTO t VALUES (1)")
    db.executescript("INSERT INTO c VALUES (1)")
    engine = create_engine(for_sqlalchemy(*place))
    with engine.begin() as connection:
        for sql in ["SELECT 1", "PRAGMA foreign_keys=OFF", "REPLACE INTO t VALUES (1)", "PRAGMA foreign_keys=ON"]:
            connection.execute(text(sql))
    with pytest.raises(exc.IntegrityError), engine.begin() as connection:
        connection.execute(text("INSERT INTO c VALUES (2)"))
    assert db.execute("SELECT * FROM c").fetchall() == [(1,)]


def test_sqlalchemys_pool_works_after_a_lost_commit(relay, stored):
    engine = create_engine(for_sqlalchemy(*relay.place))
    with engine.connect() as connection:
        connection.execute(ADD, {"n": 1})
        relay.faults = ["lost request"] * 4
        with pytest.raises(exc.OperationalError, match="OUTCOME_UNKNOWN"):
            connection.commit()
    with engine.begin() as connection:
        connection.execute(ADD, {"n": 2})
    assert stored() == [2]


def test_a_token_travels_in_the_clear_only_on_loopback_or_by_choice():
    for rest, address in [
        ("db.example.com/db/a", "https://db.example.com/db/a"),
        ("127.example.com/db/a", "https://127.example.com/db/a"),
        ("gateway:7070/db/a?secure=false", "http://gateway:7070/db/a"),
        ("[::1]:7070/db/a", "http://[::1]:7070/db/a"),
    ]:
        assert Dialect().create_connect_args(make_url(f"sqlite+tidewell://:token@{rest}"))[0] == [address]


def test_the_async_engines_writers_wait_for_each_other(place, stored):
    async def work(engine, n):
        async with engine.begin() as connection:
            await connection.execute(ADD, [{"n": n}, {"n": n + 100}])

    async def main():
        engine = create_async_engine(for_sqlalchemy(*place))
        await asyncio.gather(*(work(engine, n) for n in range(20)))
        async with engine.connect() as connection:
            rows = [n async for (n,) in await connection.stream(text("SELECT n FROM t ORDER BY n"))]
        await engine.dispose()
        return rows

    assert asyncio.run(main()) == stored() == [*range(20), *range(100, 120)]


def test_celery_keeps_its_queue_and_its_results_there(place):
    url = for_sqlalchemy(*place)
    app = Celery(broker=f"sqla+{url}", backend=f"db+{url}")

    @app.task
    def double(n):
        return 2 * n

    with start_worker(app, pool="threads", concurrency=4, perform_ping_check=False, shutdown_timeout=60):
        results = [double.delay(n) for n in range(8)]
        assert [it.get(timeout=60, interval=0.05) for it in results] == [2 * n for n in range(8)]


def job():
    has_run.set()


def test_apscheduler_runs_a_job_that_another_scheduler_has_stored(place):
    first, second = (
        BackgroundScheduler(jobstores={"default": SQLAlchemyJobStore(for_sqlalchemy(*place))}) for _ in "ab"
    )
    first.start(paused=True)
    first.add_job(job, misfire_grace_time=None)
    second.start()
    assert has_run.wait(60)
    first.shutdown()
    second.shutdown()


def manage(tmp_path, database, *arguments):
    apps = ["django.contrib.auth", "django.contrib.contenttypes"]
    (tmp_path / "settings.py").write_text(
        f"SECRET_KEY = 'k'\nINSTALLED_APPS = {apps}\nDATABASES = { {'default': database} }"
    )
    (tmp_path / "test_it.py").write_text(
        "from django.test import TestCase\nfrom django.contrib.auth.models import User\n"
        "class It(TestCase):\n def test(self): User.objects.create(username='a')"
    )
    command = [sys.executable, "-B", "-m", "django", *arguments, "--settings=settings", "--noinput"]
    return subprocess.run(command, check=False, cwd=tmp_path, capture_output=True, text=True)


def test_djangos_schema_editor_runs_in_a_transaction_only_with_keys_off(place, db):
    program = """
import sys, django
from django.conf import settings
from django.db import NotSupportedError, connection, transaction
settings.configure(DATABASES={"default": {"ENGINE": "tidewell.django", "NAME": sys.argv[1], "PASSWORD": sys.argv[2]}})
django.setup()
for table in "refused", "made":
    try:
        with transaction.atomic(), connection.schema_editor() as editor:
            editor.execute(f"CREATE TABLE {table} (n)")
    except NotSupportedError:
        connection.disable_constraint_checking()
assert connection.cursor().execute("PRAGMA foreign_keys").fetchone() == (1,)
"""
    subprocess.run([sys.executable, "-B", "-c", program, *place], check=True)
    assert db.execute("SELECT name FROM sqlite_schema WHERE name IN ('made', 'refused')").fetchall() == [("made",)]


def test_djangos_tests_leave_the_real_database_alone(tmp_path, cluster, place, db):
    real = {"ENGINE": "tidewell.django", "NAME": place[0], "PASSWORD": place[1]}
    assert manage(tmp_path, real, "migrate").returncode == 0
    position = db.execute("SELECT tidewell_position(), count(*) FROM auth_user").fetchone()
    url, token = cluster.create()
    for test, said in [
        ({}, "OK"),
        ({"NAME": url, "PASSWORD": token}, "OK"),
        ({"NAME": place[0].replace("127.0.0.1", "localhost"), "PASSWORD": place[1]}, "of its own"),
    ]:
        assert said in manage(tmp_path, real | {"TEST": test}, "test").stderr
    assert db.execute("SELECT tidewell_position(), count(*) FROM auth_user").fetchone() == position
