// Tries each way in which @libsql/client can begin or end a transaction unawares. No debit may commit.

import assert from "node:assert/strict";
import { createClient } from "@libsql/client";
import { authToken, url } from "./script.js";

const debit = "UPDATE accounts SET n = n - 10 WHERE id = 1";
for (const scheme of ["http", "ws"]) {
  const db = createClient({ url: url.replace("http", scheme), authToken });
  for (const begin of ["BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT s"]) {
    await assert.rejects(db.execute(begin), /transaction\(\) or batch\(\)/);
    await assert.rejects(db.executeMultiple(`${begin}; ${debit}`), /transaction\(\) or batch\(\)/);
  }
  await db.executeMultiple("BEGIN; INSERT INTO hits VALUES (1); COMMIT");
  for (const end of ["ROLLBACK", "COMMIT"]) {
    await assert.rejects(db.batch([end, debit], "write"), /did not run/);
    for (const send of [
      (tx) => tx.execute(end),
      (tx) => tx.batch(["SELECT 1", end]),
      (tx) => tx.executeMultiple(end),
    ]) {
      for (const isFirst of [true, false]) {
        const tx = await db.transaction("write");
        if (!isFirst) await tx.execute("SELECT 1");
        await send(tx);
        await assert.rejects(tx.execute(debit), /did not run/);
        await assert.rejects(tx.commit());
      }
    }
  }
  db.close();
}
console.log("ok");
