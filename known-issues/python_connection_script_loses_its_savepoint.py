"""Python libsql: a script that opens a transaction with SAVEPOINT succeeds, its writes are dropped, and the rest of the transaction commits alone.

Right: the accounts sum to 2000 (the server refuses the script, but this call hides every error).
  savepoint  connection.executescript("SAVEPOINT a; UPDATE ..."), then execute("UPDATE ...") and commit()
  control    the same with BEGIN
Needs: python3 -m pip install libsql==0.1.11"""

from lab.clients import ACCOUNTS, Program, balances, database, need_python
from lab.clusters import QUICK_STORE, Cluster
from lab.outcome import arguments, verdict

options = arguments(["savepoint", "control"], ["savepoint"])
need_python("libsql", install="libsql==0.1.11")
APP = """
import libsql
db = libsql.connect(A["url"], auth_token=A["token"])
try:
    db.executescript(A["begin"] + "; UPDATE accounts SET n = n - 10 WHERE id = 1")
    db.execute("UPDATE accounts SET n = n + 10 WHERE id = 2"); db.commit(); done(None)
except ValueError as e: done(str(e))
"""
faults = []
with Cluster(options.binary, QUICK_STORE) as cluster:
    for case in options.cases:
        failure = Program.python(
            APP,
            url=f"{cluster.gateways[0]}/db/{case}/",
            token=database(cluster, case, *ACCOUNTS),
            begin="BEGIN" if case == "control" else "SAVEPOINT a",
        )
        got = balances(cluster, case)
        print(f"{case}: the error was {failure}; balances {got}", flush=True)
        if sum(got) != 2000:
            faults.append(got)
verdict(
    faults,
    f"every call succeeded, and half of the transfer is missing: {faults}" if faults else "the total is 2000",
)
