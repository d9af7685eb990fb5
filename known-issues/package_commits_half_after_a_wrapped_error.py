"""Tidewell's JavaScript package resolves, and commits half of a transfer.

  wrapped  a task that the block doesn't await (`forEach(async ...)`) runs the debit, and rethrows its credit's failure as
           `new Error("...", { cause })`, as query builders do. Nothing catches that; the program logs unhandled rejections and lives on.
  script   the block runs the debit, `tx.exec("ROLLBACK; BEGIN")`, and the credit.
Right: the transaction fails, and nothing commits. That is so in `control`, where the task rethrows the error itself.

It needs --project, a checkout."""

import os
import shutil

from lab.clients import ACCOUNTS, Program, balances, database, need_node
from lab.clusters import QUICK_STORE, Cluster
from lab.outcome import arguments, broken, verdict

a = arguments(["wrapped", "script", "control"], ["wrapped", "script"], modules=".", project="..")
folder, package = (
    need_node(a.modules, "@tursodatabase/serverless@1.4.1"),
    a.project + "/clients/tidewell-js/index.js",
)
if not os.path.exists(package):
    broken("give --project, the folder that holds clients/")
APP = """
import { connect } from "@tursodatabase/serverless"; import { transaction } from "./tidewell.mjs";
process.on("unhandledRejection", (e) => console.log("unhandled:", text(e)));
const DEBIT = "UPDATE accounts SET n = n - 600 WHERE id = 1", CREDIT = "UPDATE accounts SET n = n + 600 WHERE id = 2";
done(await transaction(connect({ url: A.url, authToken: A.token }), async (tx) => {
  if (A.case === "script") { await tx.run(DEBIT); await tx.exec("ROLLBACK; BEGIN"); await tx.run(CREDIT); return; }
  [600].forEach(async () => {
    await tx.run(DEBIT);
    try { await tx.run("INSERT INTO accounts VALUES (2, 600)"); }
    catch (cause) { throw A.case === "wrapped" ? new Error("the credit failed", { cause }) : cause; }
  });
  for (let i = 0; i < 4; i++) await tx.get("SELECT count(*) FROM accounts");
}).then(() => "it committed", text));
"""
faults = []
with Cluster(a.binary, QUICK_STORE) as C:
    os.symlink(folder + "/node_modules", C.root + "/node_modules")
    shutil.copy(package, C.root + "/tidewell.mjs")
    for case in a.cases:
        token = database(C, case, *ACCOUNTS)
        told = Program.node(C.root, APP, url=f"{C.gateways[0]}/db/{case}/", token=token, case=case)
        stored = balances(C, case)
        print(f"{case}: {told}; the balances are {stored}")
        if sum(stored) != 2000:
            faults.append(f"{case}: {told}, and the balances are {stored}")
verdict(faults, "; ".join(faults) or "the transfer was whole, or absent")
