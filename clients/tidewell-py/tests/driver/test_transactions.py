import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

import tidewell

ADD = "INSERT INTO t VALUES (?)"


@pytest.mark.parametrize("sql", ["REPLACE INTO t VALUES (1)", "--\nINSERT INTO t VALUES (1)"])
def test_a_write_begins_a_transaction(db, stored, sql):
    assert db.execute(sql).rowcount == 1
    db.rollback()
    assert stored() == []


def test_a_write_that_starts_with_with_is_stored_at_once_but_in_a_block(db, stored):
    sql = "WITH c AS (SELECT ?) INSERT INTO t SELECT * FROM c"
    with suppress(KeyError), db:
        db.execute(sql, [1])
        raise KeyError
    assert db.execute(sql, [2]).rowcount == 1
    assert stored() == [2]


def test_autocommit_outranks_the_level_and_has_no_other_values(place, stored):
    db = tidewell.connect(*place, autocommit=False, isolation_level=None)
    db.execute(ADD, [1])
    db.rollback()
    assert stored() == []
    assert tidewell.connect(*place, autocommit=-1).autocommit is None
    for options in {"autocommit": 1}, {"autocommit": 0}, {"timeout": -1}, {"detect_types": 4}:
        with pytest.raises(ValueError, match=next(iter(options))):
            tidewell.connect(*place, **options)
    with pytest.raises(ValueError, match="autocommit"):
        db.autocommit = "yes"
    with pytest.raises(tidewell.NotSupportedError):
        db.text_factory = bytes


@pytest.mark.parametrize("sql", ["PRAGMA foreign_keys = OFF", "/* ; */ pragma main.'foreign_keys'(0)"])
def test_a_pragma_holds_or_raises(db, stored, sql):
    def keys():
        return db.execute("PRAGMA foreign_keys").fetchone()[0]

    with db:
        db.execute("SELECT * FROM t")
        db.execute("PRAGMA foreign_keys = ON")
        for call, text in (db.execute, sql), (db.executescript, f"INSERT INTO t VALUES (1); {sql}"):
            with pytest.raises(tidewell.OperationalError, match="inside a transaction"):
                call(text)
    with pytest.raises(tidewell.OperationalError, match="inside a transaction"):
        db.executescript(f"BEGIN; {sql}; INSERT INTO t VALUES (2); COMMIT")
    assert keys() == 1
    with suppress(KeyError), db:
        db.executescript(f"{sql}; INSERT INTO t VALUES (3)")
        raise KeyError
    assert (keys(), stored()) == (0, [])


def test_a_script_outside_a_block_turns_keys_off_and_on_again(db):
    db.execute("CREATE TABLE c (n REFERENCES t (n) ON DELETE CASCADE)")
    db.execute(ADD, [1])
    db.execute("INSERT INTO c VALUES (1)")
    db.executescript("PRAGMA foreign_keys = OFF; DELETE FROM t; PRAGMA foreign_keys = ON")
    assert db.execute("SELECT n, foreign_keys FROM c, pragma_foreign_keys").fetchall() == [(1, 1)]


def test_a_write_that_does_not_compile_leaves_all_as_it_was(db):
    db.execute("SELECT * FROM t")
    db.execute("PRAGMA defer_foreign_keys = ON")
    with pytest.raises(tidewell.OperationalError, match="no such table"):
        db.execute("DELETE FROM missing")
    assert (db.in_transaction, db.execute("PRAGMA defer_foreign_keys").fetchone()) == (False, (1,))


def test_a_refused_script_is_not_repeated_over_temporary_rows(relay, code):
    db = tidewell.connect(*relay.place)
    db.execute("CREATE TEMP TABLE staged (n)")
    relay.faults = ["refused"]
    assert code(db.executescript, "INSERT INTO staged VALUES (1); INSERT INTO t SELECT * FROM staged") == "OVERLOADED"


def test_a_query_is_repeated_once_if_its_kept_connection_closes(relay, code):
    db = tidewell.connect(*relay.place)
    db.execute("SELECT 1")
    relay.faults = ["lost request"]
    assert db.execute("SELECT 2").fetchone() == (2,)
    relay.faults = ["lost request"] * 2
    assert code(db.execute, "SELECT 3") == "CONNECTION_FAILED"


def test_a_block_holds_all_its_statements(db, stored):
    with suppress(KeyError), db:
        db.execute("SELECT 1")
        assert db.in_transaction
        db.executescript("INSERT INTO t VALUES (1); DROP TABLE t")
        raise KeyError
    with db:
        db.execute(ADD, [2])
        with suppress(KeyError), db:
            db.execute(ADD, [3])
            raise KeyError
        with db:
            db.execute(ADD, [4])
        assert stored() == []
    assert stored() == [2, 4]


def test_a_programs_own_begin_never_replaces_a_transaction(place, stored):
    db = tidewell.connect(*place, autocommit=False)
    db.execute("SELECT * FROM t")
    with pytest.raises(tidewell.OperationalError, match="within a transaction"):
        db.execute("BEGIN IMMEDIATE")
    db.executemany(ADD, [[1]])
    db.execute("SELECT * FROM t")
    with pytest.raises(tidewell.OperationalError, match="within a transaction"):
        db.execute("BEGIN")
    db.commit()
    assert stored() == [1]


def test_nothing_follows_a_rollback_that_sqlite_made(db, stored, code):
    db.execute(ADD, [1])
    assert code(db.execute, "INSERT OR ROLLBACK INTO t VALUES (1)") == "SQLITE_CONSTRAINT"
    assert code(db.execute, ADD, [2]) == code(db.commit) == "TRANSACTION_ABORTED"
    db.rollback()
    assert stored() == []


@pytest.mark.parametrize("fault", ["lost request", "lost answer", "bad gateway", "refused"])
@pytest.mark.parametrize("loses_rollback", [False, True])
def test_a_transaction_that_loses_a_statement_can_only_be_rolled_back(relay, stored, code, fault, loses_rollback):
    db = tidewell.connect(*relay.place)
    db.execute("PRAGMA recursive_triggers = ON")
    db.execute(ADD, [1])
    relay.faults = [fault] + ["lost request"] * loses_rollback
    assert code(db.execute, ADD, [2]) == ("OVERLOADED" if fault == "refused" else "CONNECTION_FAILED")
    assert code(db.execute, ADD, [3]) == code(db.commit) == "TRANSACTION_ABORTED"
    db.rollback()
    with db:
        db.execute(ADD, [4])
    assert stored() == [4]
    assert db.execute("PRAGMA recursive_triggers").fetchone() == (1,)


def test_the_next_try_doesnt_join_a_transaction_whose_rollback_was_lost(relay, stored):
    db = tidewell.connect(*relay.place)
    db.execute(ADD, [1])
    relay.faults = ["lost request"]
    db.rollback()
    with db:
        db.execute(ADD, [2])
    assert stored() == [2]


@pytest.mark.parametrize("fault", ["lost request", "lost answer", "bad gateway"])
@pytest.mark.parametrize("later", [[], ["lost answer", "refused"]])
def test_a_lost_commit_is_repeated_and_commits_once(relay, stored, fault, later):
    db = tidewell.connect(*relay.place)
    db.execute("PRAGMA recursive_triggers = ON")
    db.execute(ADD, [1])
    relay.faults = [fault, *later]
    db.commit()
    assert (db.in_transaction, stored()) == (False, [1])
    with db:
        db.execute(ADD, [2])
    assert stored() == [1, 2]
    assert db.execute("PRAGMA recursive_triggers").fetchone() == (1,)


def test_a_commit_that_failed_unheard_is_reported_as_aborted(relay, db, stored, code):
    late = tidewell.connect(*relay.place)
    db.execute("CREATE TABLE other (n)")
    late.execute("BEGIN CONCURRENT")
    late.execute(ADD, [1])
    late.execute("SELECT count(*) FROM other")
    db.executescript("INSERT INTO other VALUES (1)")
    relay.faults = ["lost answer"]
    assert code(late.commit) == "TRANSACTION_ABORTED"
    late.rollback()
    assert stored() == []


@pytest.mark.parametrize(("fault", "rows"), [("lost request", []), ("lost answer", [1]), ("bad gateway", [1])])
def test_a_commit_whose_repeats_are_lost_too_is_in_doubt(relay, stored, code, fault, rows):
    db = tidewell.connect(*relay.place)
    db.execute(ADD, [1])
    relay.faults = [fault] * 4
    assert code(db.commit) == "OUTCOME_UNKNOWN"
    with pytest.raises(tidewell.OperationalError):
        db.commit()
    db.rollback()
    assert sum("COMMIT" in body for body in relay.seen) == 4
    assert stored() == rows == [n for (n,) in db.execute("SELECT n FROM t")]


def test_a_lost_write_that_commits_by_itself_is_not_repeated(relay, stored, code):
    relay.faults = ["lost answer"]
    assert code(tidewell.connect(*relay.place, autocommit=True).execute, ADD, [1]) == "OUTCOME_UNKNOWN"
    assert (len(relay.seen), stored()) == (1, [1])


def test_a_refusal_is_sent_again_after_its_delay(relay, stored, code):
    relay.faults, began = ["refused"], time.monotonic()
    with tidewell.connect(*relay.place) as db:
        db.execute(ADD, [1])
    assert time.monotonic() - began >= 1
    assert stored() == [1]
    relay.faults = ["refused"]
    assert code(tidewell.connect(*relay.place, timeout=0.5).execute, "SELECT 1") == "OVERLOADED"


def test_threads_that_share_a_connection_keep_their_transactions_apart(db, stored):
    def work(n):
        db.execute(ADD, [n])
        db.execute(ADD, [n + 100])
        db.rollback() if n % 2 else db.commit()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(40)))
    assert stored() == [*range(0, 40, 2), *range(100, 140, 2)]


def test_a_child_has_its_parents_settings_but_not_its_transaction(db, stored, code):
    db.execute("PRAGMA recursive_triggers = ON")
    db.execute(ADD, [1])
    if (child := os.fork()) == 0:
        try:
            assert code(db.commit) == "TRANSACTION_ABORTED"
            db.rollback()
            assert db.execute("SELECT count(*) FROM t").fetchone()[0] == 0
            assert db.execute("PRAGMA recursive_triggers").fetchone() == (1,)
            db.close()
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    db.execute(ADD, [2])
    db.commit()
    assert stored() == [1, 2]


def test_a_childs_blocks_commit_though_it_enters_them_as_its_parent_did(db, stored):
    with ExitStack() as parents:
        parents.enter_context(db)
        if (child := os.fork()) == 0:
            try:
                db.rollback()
                with ExitStack() as own:
                    own.enter_context(db).execute(ADD, [1])
                os._exit(0)
            finally:
                os._exit(1)
        assert os.waitpid(child, 0)[1] == 0
    assert stored() == [1]


def test_a_commit_in_doubt_is_never_called_aborted(relay, stored, code):
    db = tidewell.connect(*relay.place)
    db.execute(ADD, [1])
    relay.faults = ["lost answer"] * 4
    assert code(db.commit) == code(db.commit) == code(db.execute, ADD, [2]) == "OUTCOME_UNKNOWN"
    db.rollback()
    assert stored() == [1]


def test_no_commit_follows_a_script_in_doubt(relay, stored, code):
    db = tidewell.connect(*relay.place, autocommit=False)
    db.execute(ADD, [1])
    relay.faults = ["lost request"]
    assert code(db.executescript, "INSERT INTO t VALUES (2)") == code(db.commit) == "OUTCOME_UNKNOWN"
    db.rollback()
    assert stored() == []


def test_a_transaction_that_ends_before_its_commit_is_not_in_doubt(cluster, place, db, stored, code):
    db.execute("CREATE TABLE other (n)")
    db.execute("BEGIN CONCURRENT")
    db.execute("INSERT INTO other VALUES (1)")
    # The next compute can't tell whose commit this was.
    tidewell.connect(*place, autocommit=True).execute(ADD, [2])
    cluster.call(f"databases/{place[0].split('/')[-2]}/suspend", {"evict": True})
    assert code(db.execute, ADD, [3]) == code(db.commit) == "TRANSACTION_ABORTED"
    db.rollback()
    assert (stored(), db.execute("SELECT * FROM other").fetchall()) == ([2], [])


@pytest.mark.parametrize("sql", ["ROLLBACK SAVEPOINT a", 'ROLLBACK "a"', "ROLLBACK; INSERT INTO t VALUES (2)"])
def test_a_malformed_rollback_fails_and_undoes_nothing(db, stored, sql):
    db.execute(ADD, [1])
    db.execute("SAVEPOINT a")
    with pytest.raises(tidewell.DatabaseError):
        db.execute(sql)
    db.commit()
    assert stored() == [1]


def test_a_block_never_becomes_a_savepoint_of_another_threads(place, stored):
    db = tidewell.connect(*place, check_same_thread=False)

    def work(n):
        with suppress(KeyError), db:
            db.execute(ADD, [n])
            db.execute(ADD, [n + 100])
            if n % 2:
                raise KeyError

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(40)))
    assert stored() == [*range(0, 40, 2), *range(100, 140, 2)]


def test_a_transaction_whose_thread_has_ended_can_only_be_rolled_back(place, stored, code):
    db = tidewell.connect(*place, timeout=1)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(db.execute, ADD, [1]).result()
    assert code(db.execute, ADD, [2]) == code(db.commit) == "TRANSACTION_ABORTED"
    db.rollback()
    with db:
        db.execute(ADD, [3])
    assert stored() == [3]
