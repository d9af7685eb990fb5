// Rolls back its connection's first transaction, and prints the error of a write. Then it writes in a transaction, and outside one.

import { connect } from "./connect.js";

const db = await connect["serverless-shared"]();
const hit = (run) => run("INSERT INTO hits VALUES (1)");
await db
  .transaction((run) => run("UPDATE accounts SET n = 1"))
  .catch(() => hit(db.run))
  .catch((error) => console.log(String(error)));
await db.transaction(hit);
await hit(db.run);
