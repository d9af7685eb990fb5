"""A deferred batch that reads and then writes gets SQLITE_BUSY_SNAPSHOT, though batches never conflict.

Another stream holds the write lock as the batch arrives, and commits 0.2 s later.
  drop      the write is DROP TABLE IF EXISTS of a full-text table
  copy      it is CREATE TABLE IF NOT EXISTS ... AS SELECT from one
  namesake  it is UPDATE main.c, after the batch has made a temporary table c
  temp      it is an INSERT whose trigger fills a full-text table, on a stream that has a temporary table
  trigger   it is an INSERT into a new temporary table, whose temporary trigger writes to main
  control   as `drop`, without IF EXISTS
Passes if the batch commits, five times of five."""

import threading

from lab.engine import Stream, check, failed

READ, WRITE = "SELECT v FROM c", "UPDATE c SET v = v + 1"
BODIES = {
    "drop": [READ, "DROP TABLE IF EXISTS f"],
    "copy": [READ, "CREATE TABLE IF NOT EXISTS k AS SELECT * FROM f"],
    "namesake": ["CREATE TEMP TABLE c AS SELECT v FROM main.c", READ, "UPDATE main.c SET v = v + 1"],
    "temp": [READ, "INSERT INTO docs VALUES ('a')"],
    "trigger": [
        "CREATE TEMP TABLE s (v)",
        f"CREATE TEMP TRIGGER g AFTER INSERT ON s BEGIN {WRITE}; END",
        READ,
        "INSERT INTO s VALUES (1)",
    ],
    "control": [READ, "DROP TABLE f"],
}


def trial(cluster, case):
    failures = []
    for name in [f"{case}-{n}" for n in range(5)]:
        cluster.create(
            name,
            "CREATE TABLE c (v)",
            "INSERT INTO c VALUES (0)",
            "CREATE VIRTUAL TABLE f USING fts5(a)",
            "CREATE TABLE docs (a)",
            "CREATE TRIGGER indexes AFTER INSERT ON docs BEGIN INSERT INTO f VALUES (new.a); END",
        )
        cluster.evict(name)
        stream, holder = Stream(cluster, name), Stream(cluster, name)
        holder.must("BEGIN IMMEDIATE", WRITE)
        if case == "temp":
            stream.must("CREATE TEMP TABLE s (v)")
        commit = threading.Timer(0.2, holder.must, ["COMMIT"])
        commit.start()
        failures += filter(failed, stream.batch("BEGIN", *BODIES[case], "COMMIT"))
        commit.join()
    return bool(failures), f"{len(failures)} of 5 batches failed" + "".join(
        f", with {it.extended}" for it in failures[:1]
    )


check(trial, [case for case in BODIES if case != "control"])
