// Queues a transfer's credit as a batch, behind a query that times out. It prints the codes of both errors.

import { connect } from "@tursodatabase/serverless";
import { authToken, url } from "./script.js";

const db = connect({ url, authToken });
await db.exec("BEGIN");
await db.run("UPDATE accounts SET n = n - 10 WHERE id = 1");
const endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n";
const outcomes = await Promise.allSettled([
  db.get(endless, { queryTimeout: 100 }),
  db.batch(["UPDATE accounts SET n = n + 10 WHERE id = 2"], "write"),
]);
console.log(outcomes.map((outcome) => outcome.reason?.code).join(" "));
await db.exec("ROLLBACK");
