"""`migrate()` of @libsql/client commits statements one by one after it is given ROLLBACK or COMMIT. Drizzle's migrator uses it.

docs/streams.md: a transaction or batch of @libsql/client that is given COMMIT or ROLLBACK as a statement is "ended, and its writes fail".
`migrate` is a batch with `PRAGMA foreign_keys=off` before its BEGIN.
Now: of [debit, ROLLBACK, credit] the credit commits alone, though the call fails with "cannot commit - no transaction is active".
Right: the credit fails, as it does in `batch`, which is `control`."""

from lab.clients import ACCOUNTS, Program, balances, database, need_node
from lab.clusters import QUICK_STORE, Cluster
from lab.outcome import arguments, verdict

a = arguments(["http", "ws", "control"], ["http", "ws"], modules=".")
folder = need_node(a.modules, "@libsql/client@0.18.0")
APP = """
import { createClient } from "@libsql/client";
const db = createClient({ url: A.url, authToken: A.token });
const all = ["UPDATE accounts SET n = n - 600 WHERE id = 1", "ROLLBACK", "UPDATE accounts SET n = n + 600 WHERE id = 2"];
done(await db[A.method](all).then(() => "it succeeded", text));
"""
faults = []
with Cluster(a.binary, QUICK_STORE) as C:
    for case in a.cases:
        token, url = database(C, case, *ACCOUNTS), f"{C.gateways[0]}/db/{case}/"
        told = Program.node(
            folder,
            APP,
            url=url.replace("http", "ws", case == "ws"),
            token=token,
            method="batch" if case == "control" else "migrate",
        )
        stored = balances(C, case)
        print(f"{case}: {told}; the balances are {stored}")
        if stored != [1000, 1000]:
            faults.append(f"{case}: the call failed, and the balances are {stored}")
verdict(faults, "; ".join(faults) or "nothing committed")
