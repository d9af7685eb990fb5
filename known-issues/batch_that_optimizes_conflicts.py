"""A deferred batch reads, and then writes through a query in a form that the look ahead misses, while another stream commits.

Passes if no batch gets SQLITE_BUSY. `control` has the plain `SELECT optimize(g)`."""

import threading

from lab.engine import Stream, check, failed, told

WRITES = {
    "pragma": "SELECT * FROM pragma_optimize(0x10002)",
    "view": "SELECT * FROM og",
    "quoted": 'SELECT "optimize"(g) FROM g LIMIT 1',
    "temp": "CREATE TEMP TABLE k AS SELECT optimize(g) FROM g LIMIT 1",
    "control": "SELECT optimize(g) FROM g LIMIT 1",
}


def trial(cluster, case):
    cluster.create(
        case,
        "CREATE TABLE n (v)",
        "INSERT INTO n VALUES (0)",
        "CREATE TABLE m (v)",
        "CREATE INDEX mi ON m (v)",
        "CREATE VIRTUAL TABLE g USING fts4 (b)",
        "INSERT INTO g VALUES ('a')",
        "INSERT INTO g VALUES ('b')",
        "CREATE VIEW og AS SELECT optimize(g) FROM g LIMIT 1",
    )
    other = Stream(cluster, case)
    other.must("BEGIN IMMEDIATE", "UPDATE n SET v = v + 1")
    later = threading.Timer(1, other.run, ("COMMIT",))
    later.start()
    answers = Stream(cluster, case).batch("BEGIN", "SELECT v FROM n", WRITES[case], "COMMIT")
    later.join()
    return any(map(failed, answers)), told(answers[2])


check(trial, [case for case in WRITES if case != "control"])
