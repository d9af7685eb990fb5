"""After BEGIN READONLY and commit(), a Python embedded replica reads its old snapshot for ever, though sync() succeeds.

The client runs a read-only transaction in the local file. Its commit() and rollback() look only at the remote connection, find
no transaction there, and do nothing.

Now: after a later commit on the server and a sync() that succeeds, the replica still counts the old rows.
Right: it shows the commit, or reports an error.
`control` ends the transaction with the statement COMMIT. It needs: pip install libsql==0.1.11
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_libsql

a = arguments(["method", "control"], ["method"])
need_libsql()


def case(C, name):
    copy = copy_of(C, name, "CREATE TABLE t (n)", client="py-libsql")
    count = 'db.execute("SELECT count(*) FROM t").fetchall()'
    for step in (
        'db.execute("BEGIN READONLY") and None',
        count,
        "db.commit()" if name == "method" else 'db.execute("COMMIT") and None',
    ):
        copy.ask("eval", step)
    C.must(name, "INSERT INTO t VALUES (1)")
    pulled, rows = copy.tries("pull"), copy.tries("eval", count)
    copy.close()
    print(f"{name}: sync() gave {pulled}; the replica counts {rows}, and the server 1")
    if not pulled and rows == [[0]]:
        return "it counts 0 rows of 1"


judge(a, case, "a replica that has synced reads an old snapshot", "the replica shows the commit")
